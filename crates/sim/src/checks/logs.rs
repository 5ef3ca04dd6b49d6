//! Promises 1 and 2, judged from what is really on the disks, whatever any process believes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use ebb_protocol::backup::ShardSnapshot;
use ebb_protocol::log::{Entry, Position};
use ebb_protocol::map::ShardRecord;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::slot_of;
use ebb_protocol::store::{ReplicaState, Store};
use ebb_protocol::{COPIES, EpochNumber, MemberId, ShardId, Time};
use ebb_replication::Cookie;
use ebb_storage::{MemoryDisk, MemoryStore};

use super::survival::Survival;
use crate::clients::Version;
use crate::environment::Zone;
use crate::verdict::{Promise, fail, require};

/// Longer than any ticket lasts.
const PROOFS_KEPT: Duration = Duration::from_secs(40);

/// How much of one replica has been looked at.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    last: Position,
    committed: u64,
}

/// An entry, and who has had it on disk.
struct Tracked {
    /// A write's own, or all that a proof covers. They say which shard has it, however shards split.
    slots: RangeInclusive<u16>,
    position: Position,
    written_at: Time,
    holders: BTreeMap<MemberId, Zone>,
}

impl Tracked {
    fn shard(&self, sharding: Sharding) -> ShardId {
        sharding.shard_of(*self.slots.start()).expect("there are shards")
    }
}

pub struct Logs {
    /// As far as the map or any member has come. What a member does before its own split counts for each half.
    sharding: Sharding,
    /// For each shard, the epoch of each index that anyone has committed or acknowledged.
    decided: Vec<BTreeMap<u64, EpochNumber>>,
    survival: Vec<Survival>,
    zones: BTreeMap<MemberId, Zone>,
    /// The last entry seen of each epoch.
    newest: BTreeMap<(ShardId, EpochNumber), u64>,
    /// A write has an entry in each epoch that ran a copy of it.
    unanswered: BTreeMap<Cookie, Vec<Tracked>>,
    answered: BTreeSet<Cookie>,
    /// Only full replicas count as holders.
    proofs: Vec<Tracked>,
}

/// How far every log had come at one moment.
#[derive(Clone)]
pub struct Instant {
    sharding: Sharding,
    decided: Vec<u64>,
    newest: BTreeMap<(ShardId, EpochNumber), u64>,
}

impl Logs {
    pub fn new(shards: usize) -> Logs {
        let (newest, unanswered, answered, proofs) = Default::default();
        Logs {
            sharding: Sharding::even(shards),
            decided: vec![BTreeMap::new(); shards],
            survival: vec![Survival::default(); shards],
            zones: BTreeMap::new(),
            newest,
            unanswered,
            answered,
            proofs,
        }
    }

    /// Takes in what a member has appended and committed since the last call.
    pub fn watch(
        &mut self,
        member: MemberId,
        now: Time,
        store: &mut MemoryStore,
        progress: &mut Vec<Progress>,
    ) {
        let theirs = self.sharding.with_count(store.sharding().count());
        self.split(theirs.count());
        self.watch_survival(member, store, progress.is_empty());
        // A new shard's log begins as its parent's, which has been judged this far.
        while !progress.is_empty() && progress.len() < theirs.count() {
            let parent = theirs.with_count(progress.len()).next_to_split();
            progress.push(parent.map_or_else(Progress::default, |it| progress[usize::from(it.0)]));
        }
        progress.resize(theirs.count(), Progress::default());
        for (shard, seen) in (0..).map(ShardId).zip(progress) {
            let sharding = self.sharding;
            let family = || sharding.descendants(shard, theirs.count()).chain([shard]);
            let ReplicaState { log, committed, .. } = store.state(shard);
            for index in (seen.committed + 1).max(log.base.index)..=*committed {
                let position = log.position_at(index).expect("it is within the log");
                for shard in family() {
                    if self.binds(shard, log.last().epoch) {
                        self.decide(shard, position, format_args!("member {member} commits"));
                    }
                }
            }
            let (base, last) = (log.base.index, log.last());
            if std::mem::replace(seen, Progress { last, committed: *committed }).last != last {
                let from = self.newest.get(&(shard, last.epoch)).map_or(base, |newest| base.max(*newest)) + 1;
                for shard in family() {
                    let newest = self.newest.entry((shard, last.epoch)).or_default();
                    *newest = last.index.max(*newest);
                }
                if from <= last.index {
                    let entries = store.entries(shard, from, usize::MAX).expect("memory doesn't fail");
                    let fresh = entries.iter().filter(|entry| entry.position.epoch == last.epoch);
                    fresh.for_each(|entry| self.track(theirs.slots(shard), entry, now));
                }
            }
        }
        (0..).map(ShardId).zip(&mut self.survival).for_each(|(shard, survival)| survival.check(shard));
    }

    fn watch_survival(&mut self, member: MemberId, store: &MemoryStore, is_start: bool) {
        let (sharding, holder) = (self.sharding, (member, self.zones[&member]));
        for (shard, survival) in (0..).map(ShardId).zip(&mut self.survival) {
            let replica = |theirs| replica_with(sharding, shard, theirs);
            let durable = store.disk().state(replica(store.disk().sharding()));
            survival.note_holder(holder, &store.state(replica(store.sharding())).log, durable, is_start);
        }
    }

    /// A person has let the shard go on in this epoch, from whatever is left. A restarted quorum, which has only `count`
    /// shards, may not know of all its parts.
    pub fn note_decision(&mut self, shard: ShardId, count: usize, epoch: EpochNumber) {
        for shard in self.sharding.descendants(shard, count).chain([shard]).map(|it| usize::from(it.0)) {
            if self.survival[shard].note_decision(epoch) {
                self.decided[shard].clear();
            }
        }
    }

    /// Whether no decision has passed over the epoch.
    pub fn binds(&self, shard: ShardId, epoch: EpochNumber) -> bool {
        self.survival[usize::from(shard.0)].binds(epoch)
    }

    pub fn note_record(&mut self, record: &ShardRecord) {
        record.active.iter().for_each(|active| self.survival[usize::from(record.id.0)].note_active(active));
    }

    /// Each new shard starts with its parent's history.
    pub fn split(&mut self, count: usize) {
        while let Some(parent) = self.sharding.next_to_split().filter(|_| self.decided.len() < count) {
            let child = ShardId(self.decided.len() as u16);
            self.decided.push(self.decided[usize::from(parent.0)].clone());
            self.survival.push(self.survival[usize::from(parent.0)].clone());
            let epochs = self.newest.range((parent, 0)..=(parent, EpochNumber::MAX));
            self.newest.extend(Vec::from_iter(epochs.map(|(&(_, epoch), &index)| ((child, epoch), index))));
            self.sharding = self.sharding.with_count(self.decided.len());
        }
    }

    fn track(&mut self, slots: RangeInclusive<u16>, entry: &Entry, now: Time) {
        let tracked =
            |slots| Tracked { slots, position: entry.position, written_at: now, holders: BTreeMap::new() };
        let writer =
            entry.effects().find_map(|effect| Some(Version::decode(Some(effect.value?.bytes)).writer));
        if let Some(writer) = writer.filter(|writer| !self.answered.contains(writer)) {
            let slot = entry.effects().map(|effect| slot_of(&effect.key)).next().expect("it has a writer");
            self.unanswered.entry(writer).or_default().push(tracked(slot..=slot));
        }
        if entry.proof_nonce().is_some() {
            self.proofs.retain(|proof| now < proof.written_at + PROOFS_KEPT);
            self.proofs.push(tracked(slots));
        }
    }

    fn decide(&mut self, shard: ShardId, Position { epoch, index }: Position, who: std::fmt::Arguments) {
        let decided = *self.decided[usize::from(shard.0)].entry(index).or_insert(epoch);
        require!(
            Saved,
            decided == epoch,
            "{who} entry {index} of shard {shard} from epoch {epoch}, in place of epoch {decided}'s"
        );
        self.survival[usize::from(shard.0)].note_decided(Position { epoch, index });
    }

    pub fn note_durable(&mut self, member: MemberId, zone: Zone, disk: &MemoryDisk) {
        self.zones.insert(member, zone);
        let writes = self.unanswered.values_mut().flatten();
        let proofs = self.proofs.iter_mut();
        let theirs = self.sharding.with_count(disk.sharding().count());
        for tracked in writes.chain(proofs.filter(|proof| !disk.state(proof.shard(theirs)).log_only)) {
            let (state, Position { epoch, index }) = (disk.state(tracked.shard(theirs)), tracked.position);
            let holds = match index > state.log.base.index {
                true => state.log.contains(tracked.position),
                false => {
                    !state.log_only
                        && self.decided[usize::from(tracked.shard(self.sharding).0)].get(&index)
                            == Some(&epoch)
                }
            };
            if holds {
                tracked.holders.insert(member, zone);
            }
        }
    }

    /// The last index that anyone has committed or acknowledged.
    pub fn last_decided(&self, slot: u16) -> u64 {
        let shard = self.sharding.shard_of(slot).expect("there are shards");
        self.decided[usize::from(shard.0)].last_key_value().map_or(0, |(index, _)| *index)
    }

    pub fn instant(&self) -> Instant {
        let decided = self.decided.iter().map(|it| it.keys().next_back().copied().unwrap_or(0)).collect();
        Instant { sharding: self.sharding, decided, newest: self.newest.clone() }
    }

    pub fn check_snapshot(&mut self, then: &Instant, snapshot: &[ShardSnapshot]) {
        for ShardSnapshot { slots, entry, .. } in snapshot {
            let Position { epoch, index } = entry.position;
            let parts =
                self.sharding.shards_from(slots.start).take_while(|(_, it)| slots.contains(it.start()));
            for (part, slots) in Vec::from_iter(parts.filter(|(part, _)| self.binds(*part, epoch))) {
                let shard = then.sharding.shard_of(*slots.start()).expect("there are shards");
                let (decided, newest) =
                    (then.decided[usize::from(shard.0)], then.newest.get(&(shard, epoch)));
                require!(
                    Cuts,
                    decided <= index,
                    "a cut ends shard {shard} at {index}, but {decided} was committed"
                );
                require!(
                    Cuts,
                    newest >= Some(&index),
                    "a cut has entry {index} of shard {shard}, written after it"
                );
                self.decide(part, entry.position, format_args!("a cut has"));
            }
        }
    }

    pub fn has_run(&self, write: Cookie) -> bool {
        self.unanswered.contains_key(&write) || self.answered.contains(&write)
    }

    /// Only the first answer is judged, whether a member gives it or a gateway.
    pub fn answered(&mut self, cookie: Cookie, acknowledged_by: Option<MemberId>) {
        let mut entries = self.unanswered.remove(&cookie).unwrap_or_default();
        let is_first = self.answered.insert(cookie);
        let Some(member) = acknowledged_by.filter(|_| is_first) else { return };
        if let Some(shard) = entries.first().map(|tracked| tracked.shard(self.sharding)) {
            let survival = &self.survival[usize::from(shard.0)];
            entries.retain(|tracked| survival.binds(tracked.position.epoch));
            // It ran before a recovery, or its primary has yet to hear of one.
            if entries.is_empty() || !survival.binds_member(member) {
                return;
            }
        }
        // An old primary may answer before anyone has committed. The entry that is chosen then is decided below.
        let write = entries.into_iter().max_by_key(|tracked @ Tracked { position, holders, .. }| {
            let decided = self.decided[usize::from(tracked.shard(self.sharding).0)].get(&position.index);
            (decided.map_or(1, |epoch| if *epoch == position.epoch { 2 } else { 0 }), holders.len())
        });
        let Some(write @ Tracked { position, holders, .. }) = &write else {
            fail(Promise::Saved, format!("write {cookie} is acknowledged, but in no log"))
        };
        let zones: BTreeSet<_> = holders.values().collect();
        require!(
            Saved,
            zones.len() >= COPIES,
            "write {cookie} is acknowledged, but durable only on {holders:?}"
        );
        let shard = write.shard(self.sharding);
        self.decide(shard, *position, format_args!("write {cookie} is acknowledged as"));
        let survival = &mut self.survival[usize::from(shard.0)];
        survival.note_acknowledged(*position);
        survival.check(shard);
    }

    /// Whether full replicas in 3 zones, all of which `count`, synced a nonce that was written after `since`.
    pub fn is_proved(&self, shard: ShardId, since: Time, counts: impl Fn(MemberId) -> bool) -> bool {
        let slots = self.sharding.slots(shard);
        self.proofs.iter().any(|proof| {
            let holders = proof.holders.iter().filter(|(member, _)| counts(**member));
            let zones: BTreeSet<_> = holders.map(|(_, zone)| zone).collect();
            proof.slots.contains(slots.start())
                && proof.slots.contains(slots.end())
                && proof.written_at >= since
                && zones.len() >= COPIES
        })
    }
}

/// The replica that has the shard's rows, on a disk that has come this far in splitting.
pub fn replica_with(latest: Sharding, shard: ShardId, theirs: Sharding) -> ShardId {
    if theirs.count().max(latest.first()) == latest.count() {
        return shard;
    }
    latest.with_count(theirs.count()).shard_of(*latest.slots(shard).start()).expect("there are shards")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Acknowledges a write that ran in each of these epochs, and is on that many members there.
    fn is_saved(entries: &[(EpochNumber, u8)], decided: Option<EpochNumber>) -> bool {
        let mut logs = Logs::new(1);
        let tracked = |&(epoch, holders): &(EpochNumber, u8)| Tracked {
            slots: 0..=0,
            position: Position { epoch, index: 10 },
            written_at: Time::ZERO,
            holders: (0..holders).map(|holder| (MemberId(holder.into()), Zone(holder))).collect(),
        };
        logs.unanswered.insert(1, entries.iter().map(tracked).collect());
        logs.decided[0].extend(decided.map(|epoch| (10, epoch)));
        crate::verdict::catch(|| logs.answered(1, Some(MemberId(0)))).is_ok()
    }

    #[test]
    fn a_copy_that_a_deposed_primary_ran_neither_fails_a_saved_write_nor_saves_another() {
        assert!(is_saved(&[(5, 3), (3, 1)], None));
        assert!(!is_saved(&[(5, 2), (3, 1)], None));
        assert!(!is_saved(&[(5, 2), (3, 3)], Some(5)));
    }
}
