//! Checks what `status` says against the truth, twice a second and in every kind of trouble.
//!
//! News takes time to travel, so a claim may be untrue for a moment. It may not stay untrue while no process
//! stops or starts, each of which would be new news.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::{Safety, Snapshot, State, Status};
use ebb_plan::Hindsight;
use ebb_protocol::map::ShardRecord;
use ebb_protocol::store::Store;
use ebb_protocol::{BootId, COPIES, MemberId, Time};

use crate::environment::{HostId, Site, Zone};
use crate::member::Process;
use crate::verdict::require;
use crate::world::World;

/// Longer than it takes to miss a member, or an agent, under the worst conditions that are simulated.
const LONGEST_UNTRUTH: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct Reports {
    untrue_since: BTreeMap<&'static str, Time>,
    awake: Vec<(MemberId, BootId)>,
}

impl World {
    pub fn check_status(&mut self) {
        let (now, untrue) = (self.env.now, self.untrue_claims());
        let awake = Vec::from_iter(self.members.values().filter_map(|member| Some(member.awake()?.id)));
        let is_steady = std::mem::replace(&mut self.checks.reports.awake, awake) == self.checks.reports.awake;
        let since = &mut self.checks.reports.untrue_since;
        since.retain(|claim, _| is_steady && untrue.contains(claim));
        for claim in untrue {
            let lasted = now - *since.entry(claim).or_insert(now);
            require!(
                TrueReports,
                lasted < LONGEST_UNTRUTH,
                "for {lasted:?}, status has wrongly said that {claim}"
            );
        }
    }

    fn untrue_claims(&self) -> Vec<&'static str> {
        let Some(snapshot) = self.orchestrator.snapshot() else { return Vec::new() };
        let status = self.ask_for_status(&snapshot);
        let records = &self.checks.records;
        let writable = records.iter().filter(|record| self.takes_writes(record)).count();
        let is_sound = writable == records.len()
            && records.iter().all(|record| self.zones_with_copies(record).len() >= COPIES);
        let suggests_recovery = status.waiting_on.iter().any(|wait| wait.contains("ebb recover"))
            || status.blockers.iter().flat_map(|blocker| &blocker.help).any(|help| help.contains("recover"));
        let claims = [
            ("it has converged", status.converged, is_sound && self.runs_the_spec(&snapshot)),
            ("the data is safe", status.safety == Safety::Safe, is_sound),
            ("more shards take writes than do", true, status.shards.writable as usize <= writable),
            (
                "zones can be lost",
                status.survives_zone_losses > 0,
                self.survives(status.survives_zone_losses),
            ),
            ("the database is down", status.state == State::Down, !self.is_led()),
            ("it needs `ebb recover`", suggests_recovery, self.has_lost_a_disk()),
        ];
        claims.into_iter().filter(|(_, is_made, is_true)| *is_made && !is_true).map(|claim| claim.0).collect()
    }

    /// The operator's newest observation stands in for the orchestrator's own.
    fn ask_for_status(&self, snapshot: &Snapshot) -> Status {
        let says_so = |id: &MemberId| {
            let member = &self.members[id];
            let knows_no_leader =
                member.awake().and_then(|it| it.seat.as_ref()).map(|it| it.core.leader().is_none());
            self.env.connects(Site::Orchestrator, Site::Member(*id))
                && knows_no_leader.unwrap_or(member.process.is_none())
        };
        let leaderless = Vec::from_iter(self.members.keys().copied().filter(says_so));
        let hindsight = Hindsight { leaderless: &leaderless, ..Hindsight::default() };
        let seen = self.story.fresh_observation(self.env.now);
        ebb_plan::status_with(snapshot, seen, hindsight, self.orchestrator.now(&self.env).wall)
    }

    fn runs_the_spec(&self, snapshot: &Snapshot) -> bool {
        let spec = &snapshot.cluster.spec;
        let config = |id| Some(self.members.get(id)?.awake()?.config);
        let is_away = |host: HostId| snapshot.hosts.get(&host.to_string()).is_none_or(|host| !host.ready);
        snapshot.volumes.len() == spec.members as usize
            && self
                .members
                .iter()
                .all(|(id, member)| snapshot.volumes.contains_key(id) || is_away(member.host))
            && snapshot.volumes.keys().all(|id| config(id) == Some(spec.config.into()))
            && self.checks.voters.len() == spec.coordinators as usize
    }

    fn is_led(&self) -> bool {
        let seats = self.members.values().filter_map(|member| member.awake()?.seat.as_ref());
        seats.into_iter().any(|seat| seat.core.serving_term().is_some())
    }

    fn has_lost_a_disk(&self) -> bool {
        self.nemesis.losses.last_at.is_some() || self.nemesis.losses.may_be_stuck || self.checks.are_waived
    }

    fn takes_writes(&self, record: &ShardRecord) -> bool {
        let Some(active) = &record.active else { return false };
        let awake = |member| self.members.get(&member).and_then(|member| member.awake());
        // The leader can't know of this. A real member would miss the pulses too, and open another session.
        let is_deaf = |primary: &Process| primary.has_orders_held(&self.env);
        // In a planned change, the next primary serves before its epoch is activated.
        let primaries = record.proposed.iter().map(|next| next.epoch.primary).chain([active.epoch.primary]);
        let replicas = active.epoch.replicas.iter();
        replicas.filter(|it| awake(it.member).is_some_and(|process| process.id.1 == it.boot)).count()
            >= COPIES
            && primaries
                .filter_map(awake)
                .any(|primary| primary.node.is_serving(record.id) || is_deaf(primary))
    }

    /// Of the replicas whose processes run, with all of the shard's files.
    fn zones_with_copies(&self, record: &ShardRecord) -> BTreeSet<Zone> {
        let is_full = |member: &MemberId| {
            let process = self.members.get(member).and_then(|member| member.awake());
            process.is_some_and(|process| !process.node.store().state(record.id).log_only)
        };
        self.zones_of(self.replicas_of(record.id).into_iter().filter(is_full))
    }

    /// Tries every choice of that many zones.
    fn survives(&self, losses: u32) -> bool {
        let voters = &self.checks.voters;
        let survives_without = |lost: u32| {
            let is_left = |zone: Zone| lost & (1 << zone.0) == 0;
            let votes = |id: &&MemberId| {
                self.members.get(id).is_some_and(|voter| voter.awake().is_some() && is_left(voter.host.zone))
            };
            let has_a_copy = |record| self.zones_with_copies(record).into_iter().any(is_left);
            2 * voters.iter().filter(votes).count() > voters.len()
                && self.checks.records.iter().all(has_a_copy)
        };
        (0..1u32 << self.scenario.zones).filter(|lost| lost.count_ones() == losses).all(survives_without)
    }
}
