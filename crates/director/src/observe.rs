//! The cluster's state as the operator is told it, with what blocks it in words.

use std::collections::BTreeMap;

use ebb_protocol::admin::{MemberView, Observation, Quorum, ShardCounts};
use ebb_protocol::{COPIES, MemberId, ShardId};

use crate::map::{Member, named};
use crate::roster::Presence;
use crate::situation::Situation;
use crate::{ClusterMap, Director};

/// How many shards or members a sentence names, and how many sentences about shards there are.
const NAMED_AT_MOST: usize = 5;
const REASONS_AT_MOST: usize = 8;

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
    list(members, |member| named(*member))
}

impl Situation<'_> {
    /// Copies that the shard still needs, including those that have no destination yet.
    fn copies_left(&self) -> usize {
        let in_place = |member: MemberId| {
            let has_data = self.is_full_replica(member) || self.record.former.contains(&member);
            has_data && !self.is_leaving(member)
        };
        let copied = |member: MemberId| self.is_ordered(member) && self.has_files(member);
        let done = self.home.iter().filter(|member| in_place(**member) || copied(**member));
        COPIES - done.count()
    }

    fn blocker(&self) -> Option<String> {
        if let Some(impasse) = self.impasse() {
            return Some(format!("{impasse} (`ebb recover` goes on without, and may lose writes)"));
        }
        if self.active().is_some_and(|epoch| !epoch.takes_writes()) {
            return Some(match self.roster.live_zones() {
                zones @ ..COPIES => {
                    format!("reads only: writes need {COPIES} live zones, and there are {zones}")
                }
                _ => "reads only, until a replica in a third zone has caught up".into(),
            });
        }
        let is_lost = |member: &MemberId| self.map.members.get(member).is_none_or(|member| member.lost);
        let absent: Vec<MemberId> = self.owed().filter(|member| !self.roster.is_up(*member)).collect();
        if absent.iter().any(|member| self.roster.is(*member, |member| member.resting)) {
            return Some("a replica is on a member that is restarting or in maintenance".into());
        }
        if self.home.len() < COPIES || absent.iter().any(is_lost) {
            return Some("a replica is missing, and no live member in a third zone has room for it".into());
        }
        (!absent.is_empty())
            .then(|| "a member is down; its replicas are rebuilt elsewhere if it stays away".into())
    }
}

impl Director {
    pub(crate) fn observe(&self, map: &ClusterMap) -> Observation {
        let mut shards = ShardCounts { total: map.shards.len(), ..ShardCounts::default() };
        let (mut bytes_left, mut moving) = (0, self.planning.is_outdated());
        for situation in map.records().map(|record| self.situation(map, record.id)) {
            let (writable, copies) = (situation.is_writable(), situation.live_copies());
            shards.writable += usize::from(writable);
            shards.fully_replicated += usize::from(writable && copies == COPIES);
            shards.by_copies[copies] += 1;
            bytes_left += situation.copies_left() as u64 * situation.known.bytes;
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
            members: map.members.values().map(|member| self.member_view(map, member)).collect(),
            shards,
            copied_bytes: map.copied_bytes,
            bytes_left,
            copy_bytes_per_second: self.pace.copy_bytes_per_second as u64,
            balanced: !moving,
            requests_per_second: self.pace.requests_per_second as u64,
            mean_request_micros: self.pace.mean_request_micros as u64,
            blocked: self.blocked(map),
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

    fn member_view(&self, map: &ClusterMap, member: &Member) -> MemberView {
        let (id, presence) = (member.spec.id, &self.roster.members[&member.spec.id]);
        let records = || presence.shards.iter().map(|shard| &map.shard(*shard).record);
        MemberView {
            spec: member.spec.clone(),
            standing: member.standing,
            address: member.start.map(|start| start.address),
            up: presence.is_up(),
            steady_millis: self.now.saturating_sub(presence.since).as_millis() as u64,
            config: presence.live_session().map(|session| session.config),
            bytes: self.bytes_on(map, id),
            disk_free_bytes: presence.disk_free_bytes.unwrap_or(0),
            replicas: records().filter(|record| record.names(id)).count(),
            primaries: records()
                .flat_map(|record| &record.active)
                .filter(|it| it.epoch.primary == id)
                .count(),
            drained: presence.is_leaving() && map.check_drained(id).is_ok(),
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

    fn blocked(&self, map: &ClusterMap) -> Vec<String> {
        if self.roster.roll_call_until().is_some() {
            return vec!["the coordinators have a new leader, and members are still registering".into()];
        }
        let mut by_reason: BTreeMap<String, Vec<ShardId>> = BTreeMap::new();
        let may_be_blocked =
            |shard: &&ShardId| !self.planning.is_outdated() && !self.copies.is_queued(**shard);
        for &shard in self.unfinished.iter().filter(may_be_blocked) {
            if let Some(reason) = self.situation(map, shard).blocker() {
                by_reason.entry(reason).or_default().push(shard);
            }
        }
        let mut by_reason = Vec::from_iter(by_reason);
        by_reason.sort_by_key(|(_, shards)| std::cmp::Reverse(shards.len()));
        let sentences = by_reason.iter().map(|(reason, shards)| format!("{}: {reason}", list_shards(shards)));
        sentences.take(REASONS_AT_MOST).chain(self.drain_blockers(map)).collect()
    }

    fn drain_blockers(&self, map: &ClusterMap) -> impl Iterator<Item = String> {
        let is_leaving = |member: &&MemberId| self.roster.is(**member, Presence::is_leaving);
        let stranded = map.shards.iter().filter(|shard| shard.home.iter().any(|member| is_leaving(&member)));
        let stranded: Vec<ShardId> = stranded.map(|shard| shard.record.id).collect();
        let awaited: Vec<MemberId> = self.awaited(map).collect();
        let drain = if map.shards.is_empty() || self.planning.is_outdated() {
            None
        } else if !awaited.is_empty() {
            Some(format!("moves wait for {} to start", list_members(&awaited)))
        } else if stranded.is_empty() {
            None
        } else if map.policy.paused {
            Some("the drain is paused; `ebb resume` releases it".into())
        } else {
            let shards = list_shards(&stranded);
            Some(format!(
                "{shards}: the drain waits for space, as no live member in a free zone has room; \
                 add members, raise volumeSize or free disk space"
            ))
        };
        let mut short = Vec::from_iter(self.copies.short_of_space.iter().copied());
        short.retain(|member| self.roster.is(*member, |member| member.disk_free_bytes.is_some()));
        let space = (!short.is_empty()).then(|| format!("copies wait for space on {}", list_members(&short)));
        let lagging =
            Some(self.laggards.members()).filter(|it| !it.is_empty() && !self.unfinished.is_empty());
        let lag = lagging.map(|it| {
            format!("copies to {} are slow or stuck; check the disk and network", list_members(&it))
        });
        drain.into_iter().chain(space).chain(lag)
    }
}
