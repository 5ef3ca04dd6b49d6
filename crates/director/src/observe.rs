//! The cluster's state as the operator is told it.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::admin::{Hindrance, MemberView, Observation, Quorum, ShardCounts};
use ebb_protocol::map::{Proposal, Replica};
use ebb_protocol::{COPIES, MemberId, ShardId};

use crate::map::{Member, named};
use crate::situation::Situation;
use crate::transfers::Transfers;
use crate::{ClusterMap, Director};

/// How many shards or members a sentence names.
const NAMED_AT_MOST: usize = 5;

fn list<T>(items: &[T], name: impl Fn(&T) -> String) -> String {
    let names = items.iter().take(NAMED_AT_MOST).map(name).collect::<Vec<_>>().join(", ");
    match items.len().saturating_sub(NAMED_AT_MOST) {
        0 => names,
        more => format!("{names} and {more} more"),
    }
}

pub(crate) fn list_shards(shards: &[ShardId]) -> String {
    format!("{} {}", if shards.len() == 1 { "shard" } else { "shards" }, list(shards, ShardId::to_string))
}

pub(crate) fn list_members(members: &[MemberId]) -> String {
    list(&Vec::from_iter(BTreeSet::from_iter(members)), |member| named(**member))
}

impl Situation<'_> {
    /// What its copies still have to ship, including those that have no destination yet.
    fn bytes_left(&self, transfers: &Transfers) -> u64 {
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

    /// Whether it takes writes, and no failover has begun or is about to.
    fn is_in_order(&self, silent: &BTreeSet<MemberId>) -> bool {
        let fails = |replica: &Replica| silent.contains(&replica.member) || self.has_stalled(replica.member);
        let weakens = |next: &Proposal| {
            let mut replicas = next.epoch.replicas.iter();
            !next.epoch.takes_writes() || replicas.any(|it| !it.full && self.replica(it.member).is_none())
        };
        self.is_writable() && !self.replicas().iter().any(fails) && !self.record.proposed.iter().any(weakens)
    }
}

impl Director {
    pub fn has_clients(&self) -> bool {
        self.pace.requests_per_second >= 1.0
    }

    /// `silent` members count as down.
    pub(crate) fn observe(&self, map: &ClusterMap, silent: &BTreeSet<MemberId>) -> Observation {
        let mut short_shards = BTreeMap::new();
        let mut shards = ShardCounts { total: map.shards.len(), ..ShardCounts::default() };
        let (mut bytes_left, mut moving) = (0, self.planning.is_outdated());
        let blocked = self.blocked(map);
        let full = blocked.iter().filter(|blockage| blockage.kind == Hindrance::Full);
        let full: BTreeSet<ShardId> = full.flat_map(|blockage| &blockage.shards).copied().collect();
        for situation in map.records().map(|record| self.situation(map, record.id)) {
            let writable = situation.is_in_order(silent);
            let copies = situation.sources().filter(|member| !silent.contains(member)).count();
            if !writable || copies < COPIES {
                let misses = |member: &MemberId| silent.contains(member) || !self.roster.is_up(*member);
                short_shards
                    .insert(situation.record.id, situation.home.iter().copied().filter(misses).collect());
            }
            shards.writable += usize::from(writable && !full.contains(&situation.record.id));
            shards.fully_replicated += usize::from(writable && copies == COPIES);
            shards.by_copies[copies] += 1;
            bytes_left += situation.bytes_left(&self.transfers);
            moving |= !situation.record.is_settled()
                || !situation.record.copies.is_empty()
                || situation.owed().next().is_some();
        }

        Observation {
            version: map.version(),
            fence: map.fence,
            exclusion_version: map.exclusion_version,
            last_member: map.last_member(),
            policy: map.policy.clone(),
            quorum: self.quorum(map),
            members: map.members.values().map(|member| self.member_view(map, member, silent)).collect(),
            shards,
            copied_bytes: map.copied_bytes,
            bytes_left,
            copy_bytes_per_second: self.pace.copy_bytes_per_second as u64,
            balanced: !moving,
            requests_per_second: self.pace.requests_per_second as u64,
            mean_request_micros: self.pace.mean_request_micros as u64,
            short_shards,
            blocked,
        }
    }

    fn quorum(&self, map: &ClusterMap) -> Quorum {
        let target = map.voter_target().filter(|target| self.quorum_changing || **target != map.voters);
        Quorum {
            leader: self.leader,
            voters: map.voters.clone(),
            learners: map.learners.clone(),
            target: target.cloned(),
        }
    }

    fn member_view(&self, map: &ClusterMap, member: &Member, silent: &BTreeSet<MemberId>) -> MemberView {
        let (id, presence) = (member.spec.id, &self.roster.members[&member.spec.id]);
        let (answers, steady_for) = (!silent.contains(&id), self.now.saturating_sub(presence.since));
        let records = || presence.shards.iter().map(|shard| &map.shard(*shard).record);
        MemberView {
            spec: member.spec.clone(),
            standing: member.standing,
            address: member.start.map(|start| start.address),
            up: presence.is_up() && answers,
            steady_millis: if answers { steady_for.as_millis() as u64 } else { 0 },
            config: presence.live_session().map(|session| session.config),
            bytes: self.bytes_on(map, id),
            largest_shard: records()
                .filter(|it| it.names(id))
                .map(|it| self.known(it.id).bytes)
                .max()
                .unwrap_or(0),
            disk: presence.disk,
            replicas: records().filter(|record| record.names(id)).count(),
            primaries: records()
                .flat_map(|record| &record.active)
                .filter(|it| it.epoch.primary == id)
                .count(),
            // A shard forgets its former replicas only once it has three full ones.
            drained: presence.is_leaving()
                && map.check_drained(id).is_ok()
                && member.held.iter().all(|shard| !map.shard(*shard).record.former.contains(&id)),
        }
    }

    /// The size of the shards that the member is a full replica of, or is expected back for.
    pub(crate) fn bytes_on(&self, map: &ClusterMap, member: MemberId) -> u64 {
        let shards = self.roster.members[&member].shards.iter().map(|shard| self.situation(map, *shard));
        let held = shards.filter(|it| {
            it.is_full_replica(member) || (it.home.contains(&member) && it.record.former.contains(&member))
        });
        held.map(|situation| situation.known.bytes).sum()
    }
}
