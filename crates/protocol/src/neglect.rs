//! A check for the simulator and the model world: a shard that is short of copies has a repair under way, or a blockage
//! that names the true cause. It reads only the map and what the leader reports, and shares no rule with the leader.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::admin::{Blockage, Hindrance, MemberView, Observation, Standing};
use crate::map::ShardRecord;
use crate::{MemberId, ShardId, Time};

/// Several times what the leader takes to plan again and order a copy.
const SETTLED_AFTER: Duration = Duration::from_secs(10);
/// Nothing is known of a longer time between two looks.
const LONGEST_GAP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Neglect {
    since: BTreeMap<ShardId, Time>,
    looked_at: Time,
}

impl Neglect {
    /// Errs once a shard has had neither for too long. `records` are in the order of their ids.
    pub fn check(&mut self, now: Time, seen: &Observation, records: &[&ShardRecord]) -> Result<(), String> {
        let mut earlier = std::mem::take(&mut self.since);
        if now > std::mem::replace(&mut self.looked_at, now) + LONGEST_GAP || seen.is_registering() {
            earlier.clear();
        }
        let is_copying = |record: &ShardRecord| {
            let is_held = seen.policy.paused && record.is_settled();
            !is_held && record.copies.iter().any(|copy| is_up(seen, copy.to) && is_up(seen, copy.from))
        };
        // Any other repair may be waiting its turn.
        if records.iter().any(|record| is_copying(record)) {
            return Ok(());
        }
        for record in seen.short_shards.keys().filter_map(|shard| records.get(usize::from(shard.0))) {
            let mut replicas = record.active.iter().flat_map(|active| &active.epoch.replicas);
            let is_whole = record.is_settled() && replicas.all(|replica| is_up(seen, replica.member));
            if is_whole
                || record.proposed.is_some()
                || seen.blocked.iter().any(|it| explains(it, seen, record))
            {
                continue;
            }
            let since = earlier.get(&record.id).copied().unwrap_or(now);
            if now >= since + SETTLED_AFTER {
                return Err(format!("no repair and no true cause for {record:?}, in {:?}", seen.blocked));
            }
            self.since.insert(record.id, since);
        }
        Ok(())
    }
}

/// Whether the member is in session. One that is only late for a ping has lost no copy.
fn is_up(seen: &Observation, member: MemberId) -> bool {
    seen.members.iter().any(|view| view.spec.id == member && view.config.is_some())
}

fn explains(blockage: &Blockage, seen: &Observation, record: &ShardRecord) -> bool {
    let names_it = blockage.shards.contains(&record.id);
    let mut absent = blockage.members.iter().filter(|member| !is_up(seen, **member));
    match blockage.kind {
        Hindrance::Registering => true,
        // None of these may hold a repair.
        Hindrance::Paused
        | Hindrance::Awaited
        | Hindrance::Full
        | Hindrance::SlowMember
        | Hindrance::SlowLink
        | Hindrance::Comparing
        | Hindrance::InDoubt => false,
        // Another member is to take the copy. If there is none, that is the cause.
        Hindrance::SlowCopies => false,
        // It goes by itself, so it needs a copy that is running.
        Hindrance::CatchingUp => false,
        Hindrance::Sidelined => {
            blockage.members.iter().any(|member| record.former.contains(member) || record.names(*member))
        }
        Hindrance::MemberDown | Hindrance::Minority => names_it && absent.next().is_some(),
        Hindrance::Resting => names_it && absent.any(|member| seen.policy.resting.contains(member)),
        Hindrance::NoRoom => names_it && !seen.members.iter().any(|view| could_take(view, seen, record)),
        Hindrance::Impasse
        | Hindrance::SoleWitness
        | Hindrance::TooFewZones
        | Hindrance::Unresponsive
        | Hindrance::Damaged
        | Hindrance::Disputed
        | Hindrance::Unreadable => names_it,
    }
}

/// Whether the member could surely take a copy: it is sound, in a zone that the shard lacks, and would be under half full.
fn could_take(view: &MemberView, seen: &Observation, record: &ShardRecord) -> bool {
    let replicas = || record.active.iter().flat_map(|active| &active.epoch.replicas);
    let holds = |other: &&MemberView| replicas().any(|it| it.full && it.member == other.spec.id);
    let largest = seen.members.iter().filter(holds).map(|it| it.largest_shard).max().unwrap_or(0);
    view.up
        && view.standing == Standing::Active
        && seen.members.iter().filter(holds).all(|holder| holder.spec.zone != view.spec.zone)
        && !seen.blocked.iter().any(|it| it.kind != Hindrance::InDoubt && it.members.contains(&view.spec.id))
        && view.bytes + largest < view.spec.capacity_bytes / 2
        && view.disk.is_some_and(|disk| disk.usage.data + largest < disk.capacity() / 2)
}
