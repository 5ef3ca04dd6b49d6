//! The cluster's state as the operator is told it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::{Hindrance, MemberView, Observation, Quorum, ShardCounts};
use ebb_protocol::map::{Proposal, Replica};
use ebb_protocol::{COPIES, MemberId, ShardId};

use crate::copies::Copies;
use crate::copies::Transfers;
use crate::facts::View;
use crate::map::member::Member;
use crate::ping::Confirmed;
use crate::planning::Planning;
use crate::proposer::Proposer;
use crate::read_back::ReadBacks;
use crate::room::Rooms;
use crate::situation::{Condition, Situation};

/// An epoch change may hold writes back, so a shard doesn't count as taking any once one has lasted this long.
const PROMPT_EPOCH_CHANGE: Duration = Duration::from_secs(1);

impl Situation<'_> {
    /// The shard's condition, as far as the leader knows. `silent` members count as down.
    pub fn condition(&self, silent: &BTreeSet<MemberId>) -> Condition {
        let copies = self.sources().filter(|member| !silent.contains(member)).count();
        Condition { is_writable: self.is_in_order(silent), copies }
    }

    /// What its copies still have to ship, including those that have no destination yet.
    pub(crate) fn bytes_left(&self, transfers: &Transfers) -> u64 {
        let left = |&member: &MemberId| {
            let has_data = self.is_full_replica(member) || self.record.former.contains(&member);
            match self.record.copies.iter().find(|order| order.to == member) {
                _ if has_data && !self.is_leaving(member) => 0,
                Some(order) if !self.is_leaving(member) => transfers.bytes_left(*self, *order),
                _ => self.known.bytes,
            }
        };
        self.home.iter().map(left).sum::<u64>() + (COPIES - self.home.len()) as u64 * self.known.bytes
    }

    /// A sidelined member's trial is no move: the shard is whole without it, and no operation should wait for that.
    fn is_moving(&self) -> bool {
        let mut targets = self.record.copies.iter().map(|copy| copy.to).chain(self.owed());
        !self.record.is_settled() || targets.any(|member| !self.is_sidelined(member))
    }

    /// Whether it takes writes, and no failover has begun or is about to.
    fn is_in_order(&self, silent: &BTreeSet<MemberId>) -> bool {
        let fails = |replica: &Replica| silent.contains(&replica.member) || self.has_stalled(replica.member);
        let weakens = |next: &Proposal| {
            let mut replicas = next.epoch.replicas.iter();
            !next.epoch.takes_writes() || replicas.any(|it| !it.full && self.replica(it.member).is_none())
        };
        let drags_on = self.known.timeouts > 0 || self.now >= self.known.attempt.since + PROMPT_EPOCH_CHANGE;
        let is_held = self.record.proposed.iter().any(|next| drags_on || weakens(next));
        self.is_writable() && !self.replicas().iter().any(fails) && !is_held
    }
}

/// Every part that has something to report.
pub(crate) struct Observer<'a> {
    pub view: View<'a>,
    pub planning: &'a Planning,
    pub copies: &'a Copies,
    pub rooms: &'a Rooms,
    pub read_backs: &'a ReadBacks,
    pub proposer: &'a Proposer,
}

impl Observer<'_> {
    /// Describes the cluster. After a round of pings, it claims no more than that round has confirmed.
    pub fn observe(&self, confirmed: Option<&Confirmed>) -> Observation {
        let silent = &confirmed.map(|it| it.silent.clone()).unwrap_or_default();
        let (mut short_shards, mut last_copies) = (BTreeMap::new(), BTreeMap::new());
        let mut shards = ShardCounts { total: self.view.map.shards.len(), ..ShardCounts::default() };
        let (mut bytes_left, mut moving) =
            (0, self.planning.has_more_to_plan() || self.planning.awaits_recount(self.view));
        let (blocked, weights) = (self.blocked(), self.view.map.weights());
        let has_leases = self.view.has_most_members();
        let full = blocked.iter().filter(|blockage| blockage.kind == Hindrance::Full);
        let full: BTreeSet<ShardId> = full.flat_map(|blockage| &blockage.shards).copied().collect();
        for situation in self.view.map.records().map(|record| self.view.situation(record.id)) {
            let believed = situation.condition(silent);
            let Condition { is_writable: writable, copies } =
                confirmed.map_or(believed, |it| it.limit(situation.record.id, believed));
            let writable = writable && has_leases;
            if !writable || copies < COPIES {
                let misses = |member: &MemberId| silent.contains(member) || !self.view.roster.is_up(*member);
                short_shards
                    .insert(situation.record.id, situation.home.iter().copied().filter(misses).collect());
            }
            if believed.copies < COPIES {
                let holders = situation.sources().filter(|member| !silent.contains(member));
                last_copies.insert(situation.record.id, holders.collect());
            }
            shards.writable += usize::from(writable && !full.contains(&situation.record.id));
            shards.fully_replicated += usize::from(writable && copies == COPIES);
            shards.changing += usize::from(situation.record.proposed.is_some());
            shards.by_copies[copies] += 1;
            bytes_left += situation.bytes_left(self.copies.transfers());
            moving |= situation.is_moving();
        }

        Observation {
            version: self.view.map.version(),
            shard_bytes: Vec::new(),
            shard_members: Vec::new(),
            fence: self.view.map.fence,
            exclusion_version: self.view.map.exclusion_version,
            last_member: self.view.map.last_member(),
            policy: self.view.map.policy.clone(),
            once_window: self.view.map.once_window,
            comparisons: self.view.map.comparisons.clone(),
            clock_jump: self.view.roster.clock_jump(),
            proof_stretch: crate::proof::stretch(self.view),
            rest_limits: self.view.map.rest_limits.clone(),
            given_up: &self.view.map.given_up | &self.view.map.forgets.named,
            awaited_witnesses: self.view.map.awaited_witnesses.clone(),
            passed_over: self.view.map.passed_over.values().flatten().map(|it| it.member).collect(),
            weighed: weights.members().collect(),
            all_know_weights: (self.view.map.member_ids().filter(|id| self.view.map.may_be_serving(*id)))
                .all(|id| self.view.roster.session(id).is_some_and(|it| it.weights == weights.digest())),
            request: self.view.map.request,
            quorum: self.quorum(),
            members: self.view.map.members.values().map(|member| self.member_view(member, silent)).collect(),
            shards,
            copied_bytes: self.view.map.copied_bytes,
            bytes_left,
            copy_bytes_per_second: self.copies.traffic().copy_bytes_per_second as u64,
            in_flight: self.copies.in_flight(),
            pace_percent: self.copies.pace_percent(),
            read_back: self.read_backs.forecast,
            balanced: !moving,
            requests_per_second: self.copies.traffic().requests_per_second as u64,
            mean_request_micros: self.copies.traffic().mean_request_micros as u64,
            short_shards,
            last_copies,
            blocked,
            asked_at: Duration::ZERO,
        }
    }

    fn quorum(&self) -> Quorum {
        let target = self
            .view
            .map
            .voter_target()
            .filter(|target| self.view.quorum_changing || **target != self.view.map.voters);
        Quorum {
            leader: self.view.leader,
            voters: self.view.map.voters.clone(),
            learners: self.view.map.learners.clone(),
            target: target.cloned(),
            // The halves are Raft's to fill in.
            ..Quorum::default()
        }
    }

    fn member_view(&self, member: &Member, silent: &BTreeSet<MemberId>) -> MemberView {
        let (id, presence) = (member.spec.id, &self.view.roster.members[&member.spec.id]);
        let (answers, steady_for) = (!silent.contains(&id), self.view.now.saturating_sub(presence.since));
        let (mut largest_shard, mut replicas, mut primaries) = (0, 0, 0);
        for situation in presence.shards.iter().map(|shard| self.view.situation(*shard)) {
            if situation.record.names(id) {
                (largest_shard, replicas) = (situation.known.bytes.max(largest_shard), replicas + 1);
                primaries += usize::from(situation.active().is_some_and(|epoch| epoch.primary == id));
            }
        }
        MemberView {
            spec: member.spec.clone(),
            standing: member.standing,
            address: member.start.map(|start| start.address),
            up: presence.is_up() && answers,
            steady_millis: if answers { steady_for.as_millis() as u64 } else { 0 },
            config: presence.live_session().map(|session| session.config),
            bytes: self.view.bytes_on(id),
            largest_shard,
            disk: presence.disk,
            replicas,
            primaries,
            drained: presence.is_leaving() && self.view.map.is_drained(id),
        }
    }
}
