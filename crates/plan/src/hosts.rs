//! The one judgement of whether a host can be switched off, which every view shows as it is.
//!
//! Its gateway must be sealed, and its clusters must have no need of it: it is retired and has no volume, or it is in
//! maintenance, leads nothing, and can be spared together with every other such host. What isn't known counts against it.
//! A maintenance that is [overdue](Host::is_overdue) still counts, so that no timer takes the verdict back.

use std::collections::{BTreeMap, BTreeSet};

use ebb_api::words::{count, list};
use ebb_api::{Host, HostRow, Objects, Volume};
use ebb_protocol::admin::Observation;
use ebb_protocol::guard::Guard;
use jiff::Timestamp;

use crate::maintenance;
use crate::world::{Member, World};

/// What the clusters need of each host.
pub struct HostNeeds<'a> {
    objects: &'a Objects,
    now: Timestamp,
    volumes: BTreeMap<&'a str, Vec<&'a Volume>>,
    /// For each host in maintenance that can't be spared, one of the reasons.
    unspared: BTreeMap<String, String>,
}

/// The clusters of which [`HostNeeds`] takes a round of pings.
pub fn clusters_in_maintenance(objects: &Objects, now: Timestamp) -> BTreeSet<String> {
    let rests = |volume: &&Volume| objects.hosts.get(&volume.host).is_some_and(|it| may_stop(it, now));
    let runs = |name: &&String| objects.clusters.get(*name).is_some_and(|it| !it.requests.deleted);
    let folders = objects.volumes.values().chain(objects.tombstones.values());
    folders.filter(rests).map(|volume| &volume.cluster).filter(runs).cloned().collect()
}

fn may_stop(host: &Host, now: Timestamp) -> bool {
    host.in_maintenance(now) || host.is_overdue(now) && !host.is_gone()
}

impl<'a> HostNeeds<'a> {
    pub fn new(objects: &'a Objects, pinged: &BTreeMap<String, Observation>, now: Timestamp) -> Self {
        let mut needs = HostNeeds { objects, now, volumes: BTreeMap::new(), unspared: BTreeMap::new() };
        objects.volumes.values().for_each(|it| needs.volumes.entry(&it.host).or_default().push(it));
        for snapshot in clusters_in_maintenance(objects, now).iter().filter_map(|name| objects.snapshot(name))
        {
            let name = snapshot.cluster.name();
            let mut world = World::new(&snapshot, pinged.get(name), now);
            // A cluster that has no shards yet still needs its members.
            let has_all_copies =
                world.observation.is_some_and(|seen| seen.shards.total > 0 && seen.short_shards.is_empty());
            for member in world.members.values_mut() {
                let is_replaced =
                    has_all_copies && member.view.is_some_and(|view| !view.up && view.replicas == 0);
                member.in_maintenance |= member.host.is_some_and(|host| may_stop(host, now)) && !is_replaced;
            }
            let problem = maintenance::problem(&world).filter(|_| Guard::HostsAreSparedTogether.holds());
            let problem = problem.map(|problem| format!("{name}: {problem}"));
            // A leaver's folder is kept while the cluster may yet need it back.
            for folder in &snapshot.tombstones {
                needs.unspared.extend(problem.clone().map(|why| (folder.host.clone(), why)));
            }
            for member in world.members().filter(|member| member.in_maintenance) {
                let why = problem.clone().or_else(|| lead(&world, member));
                needs.unspared.extend(why.map(|why| (member.volume.host.clone(), why)));
            }
        }
        needs
    }

    /// Why its clusters can't do without the host. It must have shown its volumes since the orchestrator started.
    pub fn of(&self, host: &Host) -> Option<String> {
        let name = host.metadata.name.as_str();
        if let Some(folder) = host.set_aside.iter().find(|folder| folder.namesake.is_some()) {
            return Some(format!("it runs a member of another cluster named {}", folder.cluster));
        }
        if may_stop(host, self.now) && !host.retiring {
            return self.unspared.get(name).cloned();
        }
        if !host.retiring {
            return Some("it is neither retiring nor in maintenance".into());
        }
        // A disk that has failed can remove no folder.
        let folders = self.objects.tombstones.values().filter(|it| it.host == name && host.fault().is_none());
        let left = Vec::from_iter(self.volumes.get(name).into_iter().flatten().copied().chain(folders));
        (!left.is_empty())
            .then(|| format!("it still has the volumes of {}", list(left.iter().map(|it| &it.metadata.name))))
    }

    /// `has_joined` says whether a host has shown its volumes since the orchestrator started.
    pub fn rows(&self, has_joined: impl Fn(&str) -> bool) -> Vec<HostRow> {
        let hosts = self.objects.hosts.values().filter(|host| !host.forgotten);
        hosts.map(|host| self.row(host, host.ready && has_joined(&host.metadata.name))).collect()
    }

    fn row(&self, host: &Host, is_heard: bool) -> HostRow {
        let silent = (!is_heard).then(|| "its agent isn't reporting".into());
        let unsealed =
            || (!host.gateway.is_sealed()).then(|| "its gateway has yet to hand its clients over".into());
        let waiting_on = silent.or_else(|| self.of(host)).or_else(unsealed);
        let disk = host.disk.as_ref().filter(|_| is_heard).map(|disk| disk.space);
        HostRow {
            name: host.metadata.name.clone(),
            zone: host.zone.clone(),
            pid: host.ready.then_some(host.pid),
            ready: host.ready,
            retiring: host.retiring,
            maintenance_until: host.maintenance_until,
            cordoned: host.cordoned,
            labels: host.metadata.labels.clone(),
            version: host.version.clone(),
            members: self.volumes.get(host.metadata.name.as_str()).map_or(0, |volumes| volumes.len() as u32),
            clients: is_heard.then(|| host.gateway.clients()),
            disk_bytes: disk.map(|disk| disk.size),
            free_bytes: disk.map(|disk| disk.free),
            safe_to_stop: waiting_on.is_none(),
            waiting_on,
        }
    }
}

/// What the member leads, or may yet be given to lead.
fn lead(world: &World, member: &Member) -> Option<String> {
    let name = world.name(member.id);
    let Some(seen) =
        world.observation.filter(|it| it.policy.resting.contains(&member.id) && !it.is_registering())
    else {
        return Some(format!("the coordinators have yet to rest {name}"));
    };
    match member.view.map_or(0, |view| view.primaries) {
        0 => (seen.quorum.leader == member.id).then(|| format!("{name} leads its coordinators")),
        shards => Some(format!("{name} leads {}", count(shards, "shard"))),
    }
}
