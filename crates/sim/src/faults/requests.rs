//! What people ask for in the middle of it all. Many of the requests are impossible, and must be refused.

use ebb_api::{
    ClusterSpec, Command, Manifest, OPERATOR_POD, PodSelection, Request, Scale, Size, Snapshot, member_name,
};
use ebb_protocol::MemberId;
use ebb_protocol::map::{Replica, ShardRecord};
use ebb_protocol::store::Store;
use rand::Rng;
use tracing::info;

use crate::agent::HOST_MEMORY;
use crate::environment::{Site, Zone, millis};
use crate::scenario::CLUSTER;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UserRequest {
    Scale,
    Zones,
    Coordinators,
    Replace,
    Retire,
    Cancel,
    Pause,
    Maintenance,
    /// One in three keeps members from starting.
    Config,
    DeletePods,
}

impl World {
    /// Returns whether it was accepted.
    pub fn command(&mut self, command: Command) -> bool {
        info!("a person asks for {command:?}");
        let reply = self.call_orchestrator(Request::User { by: "sim".into(), dry_run: false, command });
        reply.inspect_err(|error| info!("refused: {error}")).is_ok()
    }

    pub fn apply(&mut self, spec: ClusterSpec) -> bool {
        let manifest = Manifest::new(CLUSTER, spec);
        manifest.validate().is_ok()
            && self.command(Command::Forced(
                Command::Apply { manifests: vec![manifest], if_generation: None }.into(),
            ))
    }

    pub fn scale(&mut self, members: u32) -> bool {
        self.command(Command::Scale { cluster: CLUSTER.into(), scale: Scale { members, ..Scale::default() } })
    }

    pub(super) fn replace(&mut self, member: MemberId) {
        self.command(Command::Replace {
            cluster: CLUSTER.into(),
            members: vec![member_name(CLUSTER, member)],
        });
    }

    pub(super) fn cancel(&mut self) {
        self.command(Command::Cancel { cluster: CLUSTER.into() });
    }

    pub(super) fn delete_operator_pod(&mut self) {
        let pods = PodSelection::Named(vec![OPERATOR_POD.into()]);
        self.command(Command::DeletePods { pods, new_addresses: false });
    }

    pub(super) fn make_request(&mut self, request: UserRequest, member: MemberId) {
        let Some(snapshot) = self.orchestrator.snapshot() else { return };
        let (cluster, name, host) =
            (CLUSTER.to_owned(), member_name(CLUSTER, member), self.env.hosts[&member]);
        let (mut spec, random) = (snapshot.cluster.spec, &mut self.env.random);
        let command = match request {
            UserRequest::Scale => {
                let members = random.random_range(3..=spec.members.min(9) + 2);
                Command::Scale { cluster, scale: Scale { members, ..Scale::default() } }
            }
            UserRequest::Zones => {
                let counts =
                    (0..self.scenario.zones).map(|zone| (Zone(zone).to_string(), random.random_range(0..4)));
                let zones: std::collections::BTreeMap<_, _> = counts.collect();
                let (members, coordinator_zones) =
                    (zones.values().sum(), random.random_bool(0.5).then_some(3));
                Command::Scale {
                    cluster,
                    scale: Scale { members, zones: Some(zones), coordinator_zones, ..Scale::default() },
                }
            }
            UserRequest::Coordinators => {
                spec.coordinators = 3 + 2 * random.random_range(0..3);
                spec.coordinator_zones = Some(random.random_range(3..=spec.coordinators.min(5)));
                self.apply(spec);
                return;
            }
            UserRequest::Config => {
                let is_bad = random.random_ratio(1, 3);
                spec.config.cache_size =
                    Size(if is_bad { 2 * HOST_MEMORY } else { random.random_range(32..36) << 20 });
                self.apply(spec);
                return;
            }
            UserRequest::Replace => return self.replace(member),
            UserRequest::Retire => {
                if self.hosts.iter().any(|(id, other)| other.is_destroyed && id.zone == host.zone) {
                    return;
                }
                self.story.retired_in.insert(host.zone);
                let undo = snapshot.hosts.get(&host.to_string()).is_some_and(|host| host.retiring);
                Command::Retire { hosts: vec![host.to_string()], undo }
            }
            UserRequest::Cancel => return self.cancel(),
            UserRequest::Pause => Command::Pause { cluster, paused: !snapshot.cluster.requests.paused },
            UserRequest::Maintenance => {
                let command =
                    Command::Maintenance { hosts: vec![host.to_string()], duration: millis(5000), run: None };
                if self.command(command.clone()) {
                    return;
                }
                Command::Forced(command.into())
            }
            UserRequest::DeletePods => {
                let pods =
                    if random.random_bool(0.7) { PodSelection::All } else { PodSelection::Named(vec![name]) };
                Command::DeletePods { pods, new_addresses: random.random_bool(0.5) }
            }
        };
        self.command(command);
    }

    /// What the person on call does once the faults have stopped. Returns whether there was nothing to do.
    pub fn attend(&mut self) -> bool {
        let Some(snapshot) = self.orchestrator.snapshot() else { return false };
        if self.nemesis.losses.store_was_hit {
            self.correct_hosts(&snapshot);
        }
        let status = self.status_from(&snapshot, self.story.fresh_observation(self.env.now));
        self.give_up_awaited_hosts(&snapshot, &status.waiting_on.concat());
        let is_held =
            status.blockers.iter().flat_map(|it| &it.help).any(|help| help.starts_with("ebb resume"));
        let (mut cluster, now) = (snapshot.cluster, self.orchestrator.now(&self.env).wall);
        let resting = snapshot.hosts.iter().filter(|(_, host)| host.in_maintenance(now));
        let resting: Vec<_> = resting.map(|(name, _)| name.clone()).collect();
        if cluster.requests.adopted {
            // The last config that worked went with the store, so nothing can be rolled back to.
            cluster.spec.config = Default::default();
            self.apply(cluster.spec);
        } else if cluster.requests.paused || is_held {
            self.command(Command::Pause { cluster: CLUSTER.into(), paused: false });
        } else if !resting.is_empty() {
            self.command(Command::Maintenance { hosts: resting, duration: millis(0), run: None });
        } else {
            return true;
        }
        false
    }

    /// Only when `status` says to, and the hosts really are gone.
    pub fn give_up_awaited_hosts(&mut self, snapshot: &Snapshot, advice: &str) -> bool {
        let is_gone = |name: &String| {
            self.hosts.iter().any(|(id, host)| host.is_destroyed && id.to_string() == *name)
                && snapshot.hosts.get(name).is_some_and(|known| !is_given_up(snapshot, known))
        };
        let commands = advice.split("`ebb forget ").skip(1).filter_map(|rest| rest.split('`').next());
        let mut lists = commands.map(|hosts| Vec::from_iter(hosts.split(' ').map(String::from)));
        let Some(hosts) = lists.find(|hosts| hosts.iter().all(is_gone)) else { return false };
        self.command(Command::Forget { hosts });
        true
    }

    /// All that `status` says of what it waits for, and of what helps.
    pub fn advice(&self) -> String {
        let Some(snapshot) = self.orchestrator.snapshot() else { return String::new() };
        let seen = self.story.last_observation();
        let status = ebb_plan::status(&snapshot, seen, self.orchestrator.now(&self.env).wall);
        let help = status.blockers.into_iter().flat_map(|blocker| blocker.help);
        status.waiting_on.into_iter().chain(help).collect()
    }

    /// Whether each shard that doesn't serve has a replica on a host that is gone, and that a lost or old store has no
    /// record of, while the hosts of its others have rebooted. Such a host can't be forgotten, which leaves only
    /// `ebb recover`. `status` must say whom to give up.
    pub fn waits_only_for_an_unknown_host(&mut self) -> bool {
        let Some(snapshot) = self.orchestrator.snapshot() else { return false };
        let advice = self.advice();
        let is_unknown = |replica: &Replica| {
            let host = self.env.hosts[&replica.member];
            self.hosts[&host].is_destroyed
                && !snapshot.hosts.contains_key(&host.to_string())
                && advice.contains(&format!("--give-up {}`", member_name(CLUSTER, replica.member)))
        };
        let has_rebooted = |replica: &Replica| {
            let process = self.members.get(&replica.member).and_then(|member| member.awake());
            process.is_some_and(|it| !it.node.store().is_unbroken_since(replica.boot))
        };
        let stuck = Vec::from_iter(self.checks.records.iter().filter(|record| !self.is_served(record.id)));
        let awaits_it = |record: &ShardRecord| {
            let replicas = || record.active.iter().flat_map(|active| &active.epoch.replicas);
            replicas().any(is_unknown) && replicas().all(|it| is_unknown(it) || has_rebooted(it))
        };
        self.nemesis.losses.store_was_hit
            && !stuck.is_empty()
            && stuck.into_iter().all(awaits_it)
            && self.find_leader(Site::Orchestrator, 0).is_some()
    }

    /// A store that didn't know the cluster may have let too many hosts retire.
    fn correct_hosts(&mut self, snapshot: &Snapshot) {
        for (name, host) in &snapshot.hosts {
            let is_gone = self.hosts.iter().any(|(id, real)| real.is_destroyed && id.to_string() == *name);
            if is_gone && !host.ready && !is_given_up(snapshot, host) {
                self.command(Command::Forget { hosts: vec![name.clone()] });
            } else if host.retiring && !host.forgotten {
                self.command(Command::Retire { hosts: vec![name.clone()], undo: true });
            }
        }
    }
}

/// Forgotten, and none of its members has been back since.
fn is_given_up(snapshot: &Snapshot, host: &ebb_api::Host) -> bool {
    let mut members = snapshot.volumes.iter().filter(|(_, volume)| volume.host == host.metadata.name);
    host.forgotten
        && members.all(|(member, _)| snapshot.cluster.state.forget_covering(*member, host).is_some())
}
