//! Which machine has a host's name.
//!
//! Members keep running while their agent is silent, so silence never frees a name that has volumes. It passes to
//! another machine only if the old one provably runs nothing, or on a person's word. Anything else is a contest:
//! the newcomer is turned away, runs no pod, and is reported for as long as it keeps trying.

use ebb_api::{Error, Host, Join, Pod, Result};
use ebb_protocol::guard::Guard;

use super::Transaction;

impl Transaction<'_> {
    /// The host that the joining machine claims to be.
    pub(super) fn known_host(&self, join: &Join) -> Option<Host> {
        let known = self.objects().hosts.get(&join.host)?.clone();
        // A holder that no volume rests on may be an empty namesake, which only happened to join a new store first.
        let yields = self.volumes_on(&join.host).next().is_none();
        let live =
            join.volumes.iter().filter(|it| it.volume.host == join.host && !self.was_destroyed(&it.volume));
        let mut machines = live.take_while(|_| yields).filter_map(|label| label.machine());
        Some(match machines.next().filter(|_| known.place() != join.place()) {
            Some(machine) => machine.applied_to(known),
            None => known,
        })
    }

    /// Why the machine that is joining can't have this host's name.
    pub(super) fn contest(&self, known: &Host, join: &Join) -> Option<String> {
        let (name, held, claimed) = (&join.host, known.place(), join.place());
        if held == claimed || !Guard::OneMachineForAHost.holds() {
            return None;
        }
        let contest = format!("the machine at {claimed} claims to be host {name}, which is at {held}");
        if known.ready && self.core.heard.contains_key(name) {
            return Some(format!(
                "{contest}. It runs no pod while a live host is already named {name}; stop it, or give it another name"
            ));
        }
        let has_moved = held.ip == claimed.ip && join.vacated.contains(&held.volume_root);
        let is_free = known.forgotten || self.zone_of_data(join).is_none();
        (!(held.is_same(&claimed) || has_moved || is_free || join.takes_over)).then(|| {
            format!(
                "{contest}. It runs no pod, because the members may still be running there. If that machine is off \
                 for good, run `ebb agent` on the new one with --take-over"
            )
        })
    }

    /// An agent that comes back with another network card or address finds its earlier self still counted as live. It
    /// has the very processes that the holder reported, and keeps them unless the holder is heard again.
    pub(super) fn may_be_the_holder_restarted(&self, join: &Join) -> bool {
        let process = |pod: &Pod| (pod.metadata.uid, pod.status.pid, pod.status.started_at);
        let is_the_holders = |pod: &Pod| {
            let stored = self.objects().pods.get(&pod.metadata.name);
            pod.status.pid.is_some()
                && stored.is_some_and(|it| it.host == join.host && process(it) == process(pod))
        };
        let Some(host) = self.objects().hosts.get(&join.host) else { return false };
        let last_refusal = host.contest.as_ref().and(self.core.contested.get(&join.host));
        let is_silent =
            last_refusal.is_none_or(|at| self.core.heard.get(&join.host).is_some_and(|heard| heard <= at));
        host.ready && is_silent && join.pods.iter().any(is_the_holders)
    }

    /// The zone in which the cluster maps have this host's volumes, if it has any.
    fn zone_of_data<'j>(&'j self, join: &'j Join) -> Option<&'j str> {
        let labelled = join.volumes.iter().map(|label| &label.volume);
        let labelled = labelled.filter(|volume| volume.host == join.host && !self.was_destroyed(volume));
        self.volumes_on(&join.host).chain(labelled).next().map(|volume| volume.zone.as_str())
    }

    /// Copies are spread by the zone that a host had when it took them, so it can't change while it holds any.
    pub(super) fn zone_problem(&self, join: &Join) -> Option<String> {
        let held = self.zone_of_data(join).filter(|held| *held != join.zone)?;
        Some(format!(
            "host {} holds volumes in zone {held}, so it cannot join zone {}; keep its zone, or retire it first",
            join.host, join.zone
        ))
    }

    /// Records a refusal where `status` and `events` show it.
    pub(super) fn note_contest(&mut self, host: Host, why: &str) {
        self.core.contested.insert(host.metadata.name.clone(), self.now.monotonic);
        let stored = self.objects().hosts.get(&host.metadata.name);
        if stored.is_some_and(|stored| stored.contest.as_deref() == Some(why)) {
            return;
        }
        let name = &host.metadata.name;
        let clusters = self.volumes_on(name).map(|volume| Some(volume.cluster.clone()));
        let mut clusters = std::collections::BTreeSet::from_iter(clusters);
        clusters.extend(clusters.is_empty().then_some(None));
        clusters.iter().for_each(|cluster| self.warn(cluster.as_deref(), "HostContested", why.into()));
        self.put_host(Host { contest: Some(why.into()), ..host });
    }

    /// A contest ends when the refused agent stops trying.
    pub(super) fn end_contests(&mut self) {
        let is_over = |host: &&Host| {
            host.contest.is_some() && self.is_long_ago(self.core.contested.get(&host.metadata.name))
        };
        for host in Vec::from_iter(self.objects().hosts.values().filter(is_over).cloned()) {
            self.notice(None, "ContestEnded", format!("nothing else claims to be {}", host.metadata.name));
            self.put_host(Host { contest: None, ..host });
        }
    }

    /// A report counts only from the machine that has the name now.
    pub(super) fn check_reporter(&self, name: &str, fingerprint: &str) -> Result<(), Error> {
        let is_holder = |host: &Host| host.fingerprint == fingerprint && !self.must_rejoin(host);
        match self.objects().hosts.get(name).is_some_and(is_holder) {
            true => Ok(()),
            false => Err(super::not_joined(name)),
        }
    }
}
