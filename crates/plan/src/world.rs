//! What the orchestrator and the coordinators each know of a cluster, joined member by member.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::words;
use ebb_api::{
    Cluster, Config, Exit, Host, Operation, OperatorState, Pod, PodStatus, Snapshot, Stage, Volume,
};
use ebb_protocol::MemberId;
use ebb_protocol::admin::{Blockage, Hindrance, MemberSpec, MemberView, Observation, Standing};
use ebb_protocol::launch::BAD_CONFIG_EXIT_CODE;
use jiff::Timestamp;

/// A coordinator whose log has stood still for longer is not counted on for a majority.
pub const SHORT_STALL: Duration = Duration::from_secs(2);
/// How long a new member may take to reach the coordinators.
const FIRST_START: Duration = Duration::from_secs(30);

pub struct World<'a> {
    pub snapshot: &'a Snapshot,
    pub cluster: &'a Cluster,
    pub state: &'a OperatorState,
    /// `None` if the coordinators didn't answer.
    pub observation: Option<&'a Observation>,
    pub now: Timestamp,
    pub members: BTreeMap<MemberId, Member<'a>>,
    /// Known to the coordinators, but without a volume: just destroyed, or on a host that has not joined since
    /// the orchestrator's store was lost.
    pub strays: Vec<&'a MemberView>,
}

pub struct Member<'a> {
    pub id: MemberId,
    pub volume: &'a Volume,
    pub host: Option<&'a Host>,
    pub pod: Option<&'a Pod>,
    /// The stage of its removal, if one is open.
    pub stage: Option<Stage>,
    pub view: Option<&'a MemberView>,
    /// `None` if it has not been admitted, or the coordinators didn't answer.
    pub standing: Option<Standing>,
    /// The config that its next pod gets.
    pub assigned: Config,
    pub in_maintenance: bool,
    /// Its host was forgotten, and it has not been back since.
    pub is_given_up: bool,
    /// It should leave its host, but a rollout has yet to come to its cluster, or a cancel has kept it there.
    pub awaits_its_turn: bool,
    /// Its host doesn't match the spec's `hostSelector`, and it isn't to stay there.
    pub is_misplaced: bool,
    /// How long it has been up without taking the coordinators' log that it was sent. For ever if its disk has failed.
    pub stalled_for: Duration,
    /// How long its process has kept ending, if it still does. The coordinators see it up between the exits.
    pub crash_loop: Option<Duration>,
}

/// The size of one copy of all the data. It goes by the copies that are live, so an outage doesn't shrink it.
pub fn data_bytes(seen: &Observation) -> u64 {
    let held: u128 = seen.members.iter().filter(|view| view.up).map(|view| u128::from(view.bytes)).sum();
    let copies: u128 = (0..).zip(seen.shards.by_copies).map(|(copies, shards)| copies * shards as u128).sum();
    (held * seen.shards.total as u128 / copies.max(1)) as u64
}

impl<'a> World<'a> {
    pub fn new(snapshot: &'a Snapshot, observation: Option<&'a Observation>, now: Timestamp) -> Self {
        let cluster = &snapshot.cluster;
        let mut views: BTreeMap<MemberId, &MemberView> =
            observation.iter().flat_map(|seen| &seen.members).map(|view| (view.spec.id, view)).collect();
        // Like time down, a crash loop counts only as far as this leader has seen it. In an outage, all of them loop.
        let watched = views.values().map(|view| Duration::from_millis(view.steady_millis)).max();
        let watched = watched.filter(|watched| *watched >= PodStatus::STEADY);
        let members = snapshot.volumes.iter().map(|(&id, volume)| {
            let (host, pod, view) =
                (snapshot.hosts.get(&volume.host), snapshot.pods.get(&id), views.remove(&id));
            // The coordinators forget only retired members, so this volume comes from an old store. But a new
            // cluster's seed is admitted first, whatever its id.
            let forgotten = observation.is_some_and(|seen| id <= seen.last_member && seen.shards.total > 0);
            let steady_for = Duration::from_millis(view.map_or(0, |view| view.steady_millis));
            let stall = observation.and_then(|seen| seen.quorum.stalls.get(&id)).copied().unwrap_or_default();
            let has_just_ended = |pod: &&Pod| {
                let is_recent = |exit: &Exit| now.duration_since(exit.at).unsigned_abs() < PodStatus::STEADY;
                steady_for < PodStatus::STEADY && pod.status.last_exit.as_ref().is_some_and(is_recent)
            };
            let is_unselected = host.is_some_and(|host| !cluster.spec.selects(host));
            let stays_on = cluster.requests.stays_on.contains(&volume.host);
            let member = Member {
                id,
                volume,
                host,
                pod,
                view,
                stage: snapshot.stage(id),
                standing: view.map(|view| view.standing).or(forgotten.then_some(Standing::Retired)),
                assigned: assigned_config(snapshot, id),
                in_maintenance: host.is_some_and(|host| host.in_maintenance(now)),
                is_given_up: host.is_some_and(|host| cluster.state.forget_covering(id, host).is_some()),
                stalled_for: host.and_then(Host::fault).map_or(stall.min(steady_for), |_| Duration::MAX),
                crash_loop: pod
                    .filter(has_just_ended)
                    .and_then(|pod| Some(pod.status.crash_loop()?.min(watched?))),
                is_misplaced: is_unselected && !stays_on,
                awaits_its_turn: stays_on
                    && host.is_some_and(|it| (it.retiring || is_unselected) && !it.forgotten),
            };
            (id, member)
        });
        let members = members.collect();
        let strays = views.into_values().collect();
        World { snapshot, cluster, state: &cluster.state, observation, now, members, strays }
    }

    pub fn members(&self) -> impl Iterator<Item = &Member<'a>> {
        self.members.values()
    }

    /// The hosts that match the spec's `hostSelector`.
    pub fn selected_hosts(&self) -> impl Iterator<Item = &'a Host> + use<'a> {
        let spec = &self.cluster.spec;
        self.snapshot.hosts.values().filter(|host| spec.selects(host))
    }

    pub fn staying(&self) -> impl Iterator<Item = &Member<'a>> {
        self.members().filter(|member| member.stage.is_none())
    }

    pub fn name(&self, member: MemberId) -> String {
        self.snapshot.member_name(member)
    }

    pub fn names(&self, members: impl IntoIterator<Item = MemberId>) -> Vec<String> {
        members.into_iter().map(|member| self.name(member)).collect()
    }

    pub fn list(&self, members: impl IntoIterator<Item = MemberId>) -> String {
        words::list(self.names(members))
    }

    /// What the coordinators say is held up. Nothing if they didn't answer.
    pub fn blockages(&self) -> impl Iterator<Item = &Blockage> {
        self.observation.iter().flat_map(|seen| &seen.blocked)
    }

    /// What the coordinators have to say of this kind about the member.
    pub fn reported(&self, kind: Hindrance, member: MemberId) -> Option<&Blockage> {
        self.blockages().find(|it| it.kind == kind && it.members.contains(&member))
    }

    /// The voters as observed now, or else as last recorded.
    pub fn voters(&self) -> BTreeSet<MemberId> {
        let recorded = || self.state.coordinators.iter().copied().collect();
        self.observation.map_or_else(recorded, |seen| seen.quorum.voters.clone())
    }

    pub fn data_bytes(&self) -> Option<u64> {
        self.observation.map(data_bytes)
    }

    /// Every shard has 3 full live replicas, and none of them is about to be left out for being slow.
    pub fn is_whole(&self) -> bool {
        self.observation
            .is_some_and(|seen| seen.shards.total > 0 && seen.shards.fully_replicated == seen.shards.total)
            && self.blockages().all(|blockage| blockage.kind != Hindrance::InDoubt)
    }

    /// A stray that has been away for so long that it is given up on, like any dead member, or that was destroyed
    /// and is back only because the coordinators were restarted from an old log.
    pub fn is_lost(&self, stray: &MemberView) -> bool {
        stray.standing == Standing::Active && self.is_overdue(stray)
    }

    pub fn is_overdue(&self, stray: &MemberView) -> bool {
        self.snapshot.destroyed.contains(&stray.spec.id)
            || down_for(stray) > self.cluster.spec.replace_after.0
    }

    /// How long the member may be down. A replacement for one that is only slow to start would be as slow, and so
    /// would the next, so a short `replaceAfter` doesn't cut a first start short.
    pub fn replace_after(&self, member: &Member) -> Duration {
        let least = if member.is_in_its_first_start() { FIRST_START } else { Duration::ZERO };
        self.cluster.spec.replace_after.0.max(least)
    }

    /// A replacement would reject the same config, so that is not a reason for one.
    pub fn is_dead(&self, member: &Member) -> bool {
        let too_long =
            member.down_for().max(member.crash_loop.unwrap_or_default()) > self.replace_after(member);
        too_long && !member.in_maintenance && !member.rejects_its_config()
    }

    /// Whether the member is up, or may yet come back.
    pub fn may_serve(&self, member: &Member) -> bool {
        !self.is_dead(member) && !member.host.is_some_and(Host::is_gone)
    }

    /// Some copy waits for space.
    pub fn lacks_room(&self) -> bool {
        self.observation.is_some_and(|seen| seen.blocked.iter().any(|it| it.kind == Hindrance::NoRoom))
    }

    pub fn running_operation(&self) -> Option<&'a Operation> {
        self.state.operation.as_ref().filter(|operation| operation.finished_at.is_none())
    }

    /// An old store may not know of every id that was used.
    pub fn first_unused_id(&self) -> u32 {
        self.state.next_member.0.max(self.observation.map_or(0, |seen| seen.last_member.0) + 1)
    }

    pub fn is_newcomer(&self, member: &Member) -> bool {
        self.running_operation().is_some_and(|operation| member.id >= operation.first_member)
    }

    /// The leaver goes at a person's request for that very member, and comes back if that is taken back.
    pub fn is_displaced(&self, member: &Member) -> bool {
        let recorded = self.cluster.requests.leavers.get(&member.id);
        member.is_leaver()
            && (self.state.displaced.contains(&member.id)
                || recorded.is_some_and(|it| it.cause.is_displacement()))
    }

    /// A growth isn't over until the new members have their share. Any other rebalancing goes on after convergence.
    pub fn is_filling_newcomers(&self) -> bool {
        let moving = self.observation.is_some_and(|seen| !seen.balanced);
        moving && self.staying().any(|member| self.is_newcomer(member))
    }

    /// A request has been accepted that the operator has not yet taken up.
    pub fn has_new_request(&self) -> bool {
        self.state
            .operation
            .as_ref()
            .is_none_or(|operation| operation.request != self.cluster.requests.latest.number)
    }

    /// A clock that was set back ends a wait early, rather than drawing it out.
    pub fn since(&self, then: Timestamp) -> Duration {
        self.now.duration_since(then).unsigned_abs()
    }
}

/// A member keeps the config it has, so that recreating pods never spreads a change.
pub fn assigned_config(snapshot: &Snapshot, member: MemberId) -> Config {
    let state = &snapshot.cluster.state;
    let running = || snapshot.pods.get(&member)?.config();
    let recorded = state.configs.get(&member).copied().or_else(running);
    let settled = state.settled_config.or_else(|| config_at_origin(&snapshot.cluster));
    recorded.or(settled).unwrap_or(snapshot.cluster.spec.config)
}

impl<'a> Member<'a> {
    pub fn zone(&self) -> &'a str {
        &self.volume.zone
    }

    pub fn is_up(&self) -> bool {
        self.view.is_some_and(|view| view.up)
    }

    /// Whether a majority of the coordinators can count on it, if it is one of them.
    pub fn can_vote(&self) -> bool {
        self.is_up() && !self.is_stalled()
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled_for > SHORT_STALL
    }

    /// Its agent last reported a process for it.
    pub fn is_running(&self) -> bool {
        self.pod.is_some_and(|pod| pod.status.pid.is_some())
    }

    /// The coordinators have yet to hear from it, and nothing says that it or its host has failed.
    fn is_in_its_first_start(&self) -> bool {
        self.view.is_some_and(|view| view.address.is_none()) && self.host_is_ready() && self.exit().is_none()
    }

    /// Zero if it is up, or if nobody knows.
    pub fn down_for(&self) -> Duration {
        self.view.map_or(Duration::ZERO, down_for)
    }

    pub fn bytes(&self) -> u64 {
        self.view.map_or(0, |view| view.bytes)
    }

    /// What its running process says it has.
    pub fn reported(&self) -> Option<Config> {
        self.view.filter(|view| view.up)?.config.map(Config::from)
    }

    pub fn host_is_ready(&self) -> bool {
        self.host.is_some_and(|host| host.ready)
    }

    /// The member must leave its host now.
    pub fn host_is_leaving(&self) -> bool {
        (self.host.is_some_and(Host::is_leaving) && !self.awaits_its_turn) || self.is_misplaced
    }

    /// It is marked, or the coordinators have it excluded and the ledger was lost.
    pub fn is_leaver(&self) -> bool {
        self.stage.is_some() || self.standing == Some(Standing::Excluded)
    }

    pub fn is_retired(&self) -> bool {
        self.standing == Some(Standing::Retired)
    }

    /// How its process last ended, if it is down.
    pub fn exit(&self) -> Option<&'a Exit> {
        self.pod?.status.last_exit.as_ref().filter(|_| !self.is_up())
    }

    pub fn rejects_its_config(&self) -> bool {
        self.exit().is_some_and(|exit| exit.code == Some(BAD_CONFIG_EXIT_CODE))
    }

    pub fn spec(&self) -> MemberSpec {
        let Volume { zone, host, size, .. } = self.volume;
        MemberSpec { id: self.id, zone: zone.clone(), host: host.clone(), capacity_bytes: *size }
    }
}

pub fn down_for(view: &MemberView) -> Duration {
    Duration::from_millis(if view.up { 0 } else { view.steady_millis })
}

pub fn ids<'a, 'b: 'a>(members: impl IntoIterator<Item = &'a Member<'b>>) -> BTreeSet<MemberId> {
    members.into_iter().map(|member| member.id).collect()
}

/// What the cluster ran before the change that is under way. Labels from earlier releases have only this.
pub fn config_at_origin(cluster: &Cluster) -> Option<Config> {
    let has_run = cluster.state.initialised && !cluster.state.presumed;
    cluster.requests.origin.as_ref().filter(|_| has_run).map(|origin| origin.spec.config)
}
