//! Works out each replica's manifest at the log's end, from a checkpoint and the frames after it.
//!
//! A lost frame is no obstacle, since the manifest file has all of it but entries and commits. An entry that doesn't simply
//! go on in its log's last epoch is announced there too. So each log's shape is known, whichever entries are missing.
//!
//! If that file has lost the frame too, or an earlier release wrote none, the gap may hide anything. A record then counts
//! only if it is true whatever was there. An entry that can't be placed becomes a fragment.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use ebb_protocol::fragments::Fragments;
use ebb_protocol::log::Position;
use ebb_protocol::recovery::predates_recovery;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::store::ReplicaState;
use ebb_protocol::{DiskId, EpochNumber, ShardId};

use super::entry::{Head, StoredEntry};
use super::log::manifest_file::Abridged;
use super::log::reading::Segment;
use super::log::record::{self, Manifest, Record, unreadable};
use super::validate;
use crate::high_water::Reach;
use crate::rules;

/// Each new half's parent, and the last epoch that they are known to share.
pub type Forks = BTreeMap<ShardId, (ShardId, EpochNumber)>;

#[derive(Default)]
pub struct Replay {
    pub disk: Option<DiskId>,
    pub sharding: Sharding,
    pub manifests: BTreeMap<ShardId, Manifest>,
    pub fragments: Fragments,
    /// Those of splits whose own records may be lost.
    pub forks: Forks,
    pub reach: Reach,
    pub has_gaps: bool,
    /// What the last segment's manifest file should have.
    pub abridged: Vec<Abridged>,
    doubt: Option<Doubt>,
}

/// What has been seen since the last gap that may hide anything.
#[derive(Default)]
struct Doubt {
    /// No split was in it. Otherwise a half's later epochs and tables would pass for the whole shard's.
    knows_sharding: bool,
    /// Their logs end where they did when the present frame was written.
    current: BTreeSet<ShardId>,
    /// Where the others' ended.
    ends: BTreeMap<ShardId, Position>,
}

impl Replay {
    pub fn add(&mut self, number: u64, segment: &Segment) -> io::Result<()> {
        let mut previous = None;
        self.abridged.clear();
        for frame in &segment.frames.sound {
            let distance =
                previous.replace(frame.number).map_or(u64::MAX, |previous| frame.number - previous);
            let mut awaits_checkpoint = frame.is_first();
            // A frame is written only once the one before it is durable, so a gap is not a torn write.
            if (frame.is_abridged || (distance > 1 && !frame.is_first()))
                && !std::mem::replace(&mut self.has_gaps, true)
            {
                tracing::error!(segment = number, frame = frame.number, "the log is damaged before its end");
            }
            if distance > frame.preface.builds_on.into() && !frame.is_first() {
                self.doubt = Some(Doubt::default());
            }
            self.reach = frame.reach();
            let mut local = Vec::new();
            for record in record::decode(segment.records(frame)) {
                let record = record.map_err(unreadable)?;
                if record.is_local() {
                    record.encode(&mut local);
                }
                awaits_checkpoint &= !matches!(record, Record::Checkpoint(..));
                if !awaits_checkpoint {
                    self.apply(record)?;
                }
            }
            if !local.is_empty() {
                self.abridged.push(Abridged {
                    number: frame.number,
                    payload: [frame.preface.encode(), local].concat(),
                });
            }
        }
        Ok(())
    }

    /// Whether a gap may have hidden manifests.
    pub fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    fn knows_sharding(&self) -> bool {
        self.doubt.as_ref().is_none_or(|doubt| doubt.knows_sharding)
    }

    fn is_current(&self, shard: ShardId) -> bool {
        self.doubt.as_ref().is_none_or(|doubt| doubt.current.contains(&shard))
    }

    fn apply(&mut self, record: Record) -> io::Result<()> {
        match record {
            Record::Checkpoint(disk, sharding, all) => {
                all.iter().try_for_each(|(_, manifest)| validate::check_manifest(manifest))?;
                (self.disk, self.sharding) = (Some(disk), validate::check_sharding(sharding)?);
                self.manifests = BTreeMap::from_iter(all);
            }
            Record::Split(sharding) => {
                validate::check_sharding(sharding)?;
                if self.knows_sharding() {
                    self.sharding = sharding;
                } else if sharding.count() >= self.sharding.count() {
                    self.take_up(sharding);
                }
            }
            Record::Manifest(shard, manifest) => {
                validate::check_manifest(&manifest)?;
                self.note_end(shard, manifest.state.log.last(), self.knows_sharding());
                if self.knows_sharding() {
                    self.manifests.insert(shard, manifest);
                }
            }
            Record::Follows { shard, previous, position } => {
                if !self.extend(shard, previous, position)? {
                    self.note_end(shard, previous, false);
                }
            }
            Record::Append(shard, entry) => self.append(shard, entry)?,
            Record::Commit(shard, index) if self.is_current(shard) => {
                rules::commit(&mut self.manifests.entry(shard).or_default().state, index)
            }
            Record::Commit(..) | Record::Repeat(..) | Record::Fork { .. } => {}
            Record::ManifestV1(..)
            | Record::CheckpointV1(..)
            | Record::ManifestV2(..)
            | Record::CheckpointV2(..)
            | Record::ManifestV3(..)
            | Record::CheckpointV3(..) => {
                unreachable!("they are upgraded as they are read")
            }
        }
        Ok(())
    }

    /// The first sharding that is shown past a gap. If the gap hid a split, the manifests are split as it split them.
    pub fn take_up(&mut self, later: Sharding) {
        let before = later.with_count(self.sharding.count());
        let has_split = |shard: &ShardId, manifest: &mut Manifest| {
            manifest.state != rules::UNKNOWN
                && usize::from(shard.0) < before.count()
                && before.ranks(*shard) != later.ranks(*shard)
        };
        for (parent, whole) in Vec::from_iter(self.manifests.extract_if(.., has_split)) {
            let side = |shard| (shard, whole.within(&later.ranks(shard), before.ranks(parent).end));
            let (halves, fork) =
                (|| later.descendants(parent, before.count()), (parent, whole.state.log.last().epoch));
            self.manifests.extend(halves().chain([parent]).map(side));
            self.forks.extend(halves().map(|half| (half, fork)));
        }
        self.sharding = later;
        self.doubt.iter_mut().for_each(|doubt| doubt.knows_sharding = true);
    }

    fn append(&mut self, shard: ShardId, entry: &[u8]) -> io::Result<()> {
        let (position, is_current) = (Head::of(entry).map_err(unreadable)?.position, self.is_current(shard));
        let ReplicaState { log, committed, .. } = &self.manifests.entry(shard).or_default().state;
        if log.last() == position {
            return Ok(());
        }
        let index = position.index.saturating_sub(1);
        let shown = match &self.doubt {
            Some(doubt) if !is_current => doubt.ends.get(&shard).copied().filter(|end| end.index == index),
            _ => log.position_at(index),
        };
        // Only a recovery replaces a committed entry, so short of one, whatever has the next index follows it.
        let settled = log
            .position_at(index)
            .filter(|it| index <= *committed && !predates_recovery(*it, position.epoch));
        // If the entry opened its epoch, no log has this position, so none is joined there.
        let previous = shown.or(settled).unwrap_or(if index > 0 {
            Position { index, ..position }
        } else {
            Position::default()
        });
        if !self.extend(shard, previous, position)? {
            validate::check_entry(entry)?;
            self.fragments.add(shard, previous, StoredEntry::new(Bytes::copy_from_slice(entry)).entry());
        }
        Ok(())
    }

    /// Returns whether the shard's log could take the entry.
    fn extend(&mut self, shard: ShardId, previous: Position, position: Position) -> io::Result<bool> {
        let knows_sharding = self.knows_sharding();
        let state = &mut self.manifests.entry(shard).or_default().state;
        let last = state.log.last();
        // All that lies between two entries of one epoch is of that epoch.
        if self.has_gaps && previous.epoch == last.epoch && previous > last {
            state.log.ends.pop();
            state.log.ends.push(previous);
        }
        let fits = match validate::check_append(state, previous, position) {
            Err(error) if self.doubt.is_none() => return Err(error),
            checked => checked.is_ok() && (knows_sharding || position.epoch == last.epoch),
        };
        if fits {
            rules::append(state, position);
        }
        self.note_end(shard, position, fits);
        Ok(fits)
    }

    fn note_end(&mut self, shard: ShardId, end: Position, is_current: bool) {
        if let Some(Doubt { current, ends, .. }) = &mut self.doubt {
            ends.insert(shard, end);
            _ = if is_current { current.insert(shard) } else { current.remove(&shard) };
        }
    }
}

#[cfg(test)]
mod tests {
    use ebb_protocol::log::Entry;
    use ebb_protocol::recovery::next_era;

    use super::*;

    /// The first releases announced no epoch.
    #[test]
    fn an_epoch_that_opens_after_a_gap_is_joined_only_to_an_entry_that_the_gap_cannot_have_replaced() {
        let (shard, at) = (ShardId(0), |epoch, index| Position { epoch, index });
        let follows = |committed, epoch| {
            let mut replay = Replay::default();
            let entry = |position| Entry::new(position, &[], None).encoded().clone();
            (1..=3).for_each(|index| replay.append(shard, &entry(at(1, index))).unwrap());
            replay.apply(Record::Commit(shard, committed)).unwrap();
            (replay.has_gaps, replay.doubt) = (true, Some(Doubt::default()));
            replay.append(shard, &entry(at(epoch, 4))).unwrap();
            replay.fragments.logs(shard)[0].base
        };
        assert_eq!(follows(3, 5), at(1, 3));
        assert_eq!(follows(2, 5), at(5, 3));
        assert_eq!(follows(3, next_era(1)), at(next_era(1), 3));
    }
}
