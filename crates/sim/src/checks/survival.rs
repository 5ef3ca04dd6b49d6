//! Two rules of replication, judged after every step, so that a run needn't go on to lose the write.
//!
//! 1. Nothing is committed, acknowledged or read while a log that lacks it could win a later epoch.
//! 2. Whichever two zones are lost, a full copy and logs that connect to it reach every acknowledged write.
//!
//! What a fault has destroyed still counts here, as if its zone were one of the two. So neither rule is ever excused.
//! A person's decision lets one shard off what came before it. Both rules hold in the era that it begins.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::log::{LogShape, Position};
use ebb_protocol::map::ActiveEpoch;
use ebb_protocol::recovery::next_era;
use ebb_protocol::store::ReplicaState;
use ebb_protocol::{EpochNumber, MemberId, ShardId};

use crate::environment::Zone;
use crate::verdict::require;

#[derive(Clone, Debug)]
struct Holder {
    zone: Zone,
    /// With what isn't synced.
    log: LogShape,
    durable: ReplicaState,
    /// The best log that it has ever synced.
    peak: Position,
}

/// Of one shard.
#[derive(Clone, Default)]
pub struct Survival {
    holders: BTreeMap<MemberId, Holder>,
    destroyed: Vec<(Zone, ReplicaState)>,
    /// The epoch of the first decision in the latest era. Those of earlier eras bind nobody.
    era: EpochNumber,
    active: Option<ActiveEpoch>,
    decided: Position,
    acknowledged: Position,
    has_changed: bool,
}

impl Survival {
    /// A fault may have changed the disk before a start.
    pub fn note_holder(
        &mut self,
        (member, zone): (MemberId, Zone),
        log: &LogShape,
        durable: &ReplicaState,
        is_start: bool,
    ) {
        let (log_then, durable_then, peak) = Default::default();
        let holder =
            self.holders.entry(member).or_insert(Holder { zone, log: log_then, durable: durable_then, peak });
        if holder.log != *log {
            holder.log.clone_from(log);
            self.has_changed = true;
        }
        if holder.durable != *durable {
            let before = std::mem::replace(&mut holder.durable, durable.clone());
            let is_damaged = durable.log_only && !before.log_only;
            self.destroyed.extend((is_start || is_damaged).then_some((zone, before)));
            holder.peak = holder.peak.max(durable.log.last());
            self.has_changed = true;
        }
    }

    /// Returns whether it begins an era.
    pub fn note_decision(&mut self, epoch: EpochNumber) -> bool {
        let is_new = next_era(epoch) > next_era(self.era);
        if is_new {
            *self =
                Survival { holders: std::mem::take(&mut self.holders), era: epoch, ..Survival::default() };
        }
        is_new
    }

    pub fn binds(&self, epoch: EpochNumber) -> bool {
        next_era(epoch) >= next_era(self.era)
    }

    /// Whether the member's log has come into the latest era.
    pub fn binds_member(&self, member: MemberId) -> bool {
        self.binds(self.holders.get(&member).map_or(0, |holder| holder.log.last().epoch))
    }

    pub fn note_active(&mut self, active: &ActiveEpoch) {
        let is_later = self.active.as_ref().is_none_or(|known| known.epoch.number < active.epoch.number);
        if is_later && self.binds(active.epoch.number) {
            (self.active, self.has_changed) = (Some(active.clone()), true);
        }
    }

    pub fn note_decided(&mut self, position: Position) {
        self.has_changed |= position > self.decided;
        self.decided = self.decided.max(position);
    }

    pub fn note_acknowledged(&mut self, position: Position) {
        (self.acknowledged, self.has_changed) = (self.acknowledged.max(position), true);
    }

    pub fn check(&mut self, shard: ShardId) {
        if std::mem::take(&mut self.has_changed) {
            self.check_rivals(shard);
            self.check_reach(shard);
        }
    }

    /// Any replica of the active epoch may be the only witness, and then any log that is as good as its own may win.
    fn check_rivals(&self, shard: ShardId) {
        let Some(ActiveEpoch { epoch, activation }) = &self.active else { return };
        let peaks = epoch.replicas.iter().filter_map(|it| Some(self.holders.get(&it.member)?.peak));
        let weakest = peaks.min().unwrap_or_default().max(activation.start);
        // An active epoch may be read as far as its first entry, committed or not.
        for entry in [self.decided, activation.start] {
            require!(Saved, weakest >= entry, "a witness of shard {shard} has not synced {entry:?}");
            for (member, Holder { log, .. }) in &self.holders {
                require!(
                    Saved,
                    log.last() < weakest || log.contains(entry) || log.base.index > entry.index,
                    "member {member} could win shard {shard} with {log:?}, which lacks {entry:?}"
                );
            }
        }
    }

    fn check_reach(&self, shard: ShardId) {
        let held = self.holders.values().map(|holder| (holder.zone, &holder.durable));
        let all = Vec::from_iter(held.chain(self.destroyed.iter().map(|(zone, state)| (*zone, state))));
        let zones = BTreeSet::from_iter(all.iter().map(|(zone, _)| *zone));
        for lost in zones.iter().flat_map(|&one| zones.range(one..).map(move |&other| [one, other])) {
            let left = all.iter().filter(|(zone, _)| !lost.contains(zone)).map(|(_, state)| *state);
            require!(
                Saved,
                reaches(left, self.acknowledged),
                "without zones {lost:?}, no copy of shard {shard} connects to {:?}",
                self.acknowledged
            );
        }
    }
}

/// Follows the logs back from `entry` until it comes to a full copy.
fn reaches<'a>(replicas: impl Iterator<Item = &'a ReplicaState> + Clone, mut entry: Position) -> bool {
    while entry != Position::default() {
        let has_it = |it: &&ReplicaState| it.log.contains(entry) || (!it.log_only && it.log.base > entry);
        match replicas.clone().filter(has_it).min_by_key(|it| (it.log_only, it.log.base)) {
            Some(copy) if !copy.log_only => break,
            Some(stand_in) if stand_in.log.base < entry => entry = stand_in.log.base,
            _ => return false,
        }
    }
    true
}
