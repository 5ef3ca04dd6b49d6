//! Reads the log at start-up. The newest segment alone says what each replica holds. Older ones only supply
//! the contents of recent entries, of which the last that was logged at each position counts.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use ebb_protocol::fragments::Fragments;
use ebb_protocol::log::{Entry, LogShape, Position};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::{DiskId, EpochNumber, ShardId};

use super::entry::{Arena, Head, StoredEntry};
use super::log::manifest_file::Abridged;
use super::log::reading::{Reader, Segment, SegmentEnd};
use super::log::record::{self, Manifest, Record, unreadable};
use super::reclaim::Labels;
use super::replay::{Forks, Replay};
use super::replica::{Replica, Stamp};
use super::split::first_ranks;
use super::table::{TableCache, TableMeta};
use super::validate;
use super::volume::Kind;
use crate::high_water::Reach;

pub struct Recovered {
    pub replicas: BTreeMap<ShardId, Replica>,
    pub sharding: Sharding,
    pub disk: DiskId,
    pub reach: Reach,
    /// The segment in which the log ends, if there is a log, and how to go on in it, if it is fit for that.
    pub end: Option<(u64, Option<SegmentEnd>)>,
    /// What its manifest file should have.
    pub abridged: Vec<Abridged>,
    /// The last frame's sync may have failed, and only a new segment makes up for that.
    pub is_unproved: bool,
    pub newest_unfit: u64,
    pub highest_segment: u64,
    pub clock: u64,
    /// Something that was synced is missing.
    pub damaged: bool,
    /// See [`ebb_protocol::launch::BROKEN_END`].
    pub has_broken_end: bool,
    /// Sound entries that the replicas' logs don't reach.
    pub fragments: Fragments,
    /// Entries that no segment is sure to have under their shards' ids.
    pub to_repeat: Vec<(ShardId, StoredEntry)>,
}

pub fn recover(table_cache: &Arc<TableCache>) -> io::Result<Recovered> {
    let volume = &table_cache.volume;
    let mut reader = Reader::new(volume)?;
    let segments = reader.numbers.clone();
    let highest_segment = segments.last().copied().unwrap_or(0);
    let (mut damaged, mut synced, mut end, mut is_unproved) = (false, 0, None, false);
    let mut has_broken_end = false;
    for &number in segments.iter().rev() {
        let segment = reader.read(number)?;
        let frames = &segment.frames.sound;
        damaged |= segment.end_is_in_doubt;
        has_broken_end |= segment.has_broken_end;
        synced = synced.max(segment.frames.synced);
        if frames.first().is_some_and(|frame| frame.is_first()) {
            is_unproved = frames.last().is_some_and(|last| segment.is_unproved(last));
            end = Some((number, segment.end()));
            break;
        }
        // Only the segment that was being started can lack its checkpoint by a crash.
        damaged |= number != highest_segment;
    }
    let mut replay = Replay::default();
    for &number in segments.iter().filter(|&number| end.as_ref().is_none_or(|(first, _)| number >= first)) {
        replay.add(number, reader.read(number)?)?;
    }
    damaged |= synced > replay.reach.syncs || (end.is_none() && !volume.list(Kind::Table)?.is_empty());
    let may_lack_manifests = damaged || replay.is_in_doubt();
    let labels =
        may_lack_manifests.then(|| Labels::read(table_cache, named_tables(&replay.manifests))).transpose()?;
    if let Some(later) =
        labels.iter().filter_map(Labels::sharding).find(|it| it.count() > replay.sharding.count())
    {
        replay.take_up(later);
    }
    let Replay { disk, sharding, manifests, mut fragments, forks, reach, has_gaps, abridged, .. } = replay;
    damaged |= has_gaps;
    let mut tables = BTreeMap::new();
    let replica = |(shard, manifest)| (shard, Replica::from_manifest(table_cache, manifest, &mut tables));
    let mut replicas = BTreeMap::from_iter(manifests.into_iter().map(replica));

    let mut contents = Contents::wanted_by(&replicas, forks);
    for &number in segments.iter().rev() {
        if contents.missing > 0 {
            contents.search(number, reader.read(number)?)?;
        }
    }
    for &number in &segments {
        if (contents.missing > 0 || !fragments.is_empty()) && sharding.has_split() {
            contents.note_epochs(reader.read(number)?)?;
        }
    }
    for &number in segments.iter().rev() {
        if contents.missing > 0 && sharding.has_split() {
            contents.inherit(number, reader.read(number)?, sharding)?;
        }
    }
    let halves = contents.halves(sharding);
    for ((shard, replica), wanted) in replicas.iter_mut().zip(contents.wanted) {
        if !fill(replica, wanted, &mut fragments) {
            tracing::error!(%shard, "entries are missing from the log, so the shard's log is cut before them");
            damaged = true;
        }
        // However many these are, their rows share their memory. A replica that put them off would register as no copy.
        if !replica.treeless && replica.backlog.is_recent(replica.tree.applied + 1) {
            replica.commit(replica.state.committed);
        }
    }
    share_fragments(&mut fragments, &halves, sharding);
    if damaged {
        // A crash may have come between a table and its manifest, which matters now if the log has lost those entries.
        let named = || tables.iter().map(|(number, table)| (*number, table.meta)).collect();
        let labels = labels.map_or_else(|| Labels::read(table_cache, named()), Ok)?;
        let replaced = labels.give_back(&mut replicas, &mut tables, sharding, may_lack_manifests);
        contents.to_repeat.retain(|(shard, _)| !replaced.contains(shard));
    }
    // One that wasn't read may have failed under the last process.
    let newest_unread = segments.into_iter().rfind(|number| *number < reader.oldest_read);
    Ok(Recovered {
        replicas,
        sharding,
        disk: disk.unwrap_or(volume.first_disk_id),
        reach,
        end,
        abridged,
        is_unproved,
        newest_unfit: reader.newest_unfit.max(newest_unread).unwrap_or(0),
        highest_segment,
        clock: contents.clock,
        damaged,
        has_broken_end,
        fragments,
        to_repeat: contents.to_repeat,
    })
}

fn named_tables(manifests: &BTreeMap<ShardId, Manifest>) -> BTreeMap<u64, TableMeta> {
    let tables =
        manifests.values().flat_map(|it| it.runs.iter().flat_map(|run| &run.tables).chain(&it.spills));
    tables.map(|meta| (meta.number, *meta)).collect()
}

/// Each shard's descendants, with the last epoch that each is known to share with it.
type Halves = BTreeMap<ShardId, Vec<(ShardId, EpochNumber)>>;

/// A half whose manifest is lost wants no entries, but another member's copy of it may.
fn share_fragments(fragments: &mut Fragments, halves: &Halves, sharding: Sharding) {
    for (shard, previous, entry) in fragments.clone().all() {
        for &(half, _) in halves.get(&shard).into_iter().flatten().filter(|it| entry.position.epoch <= it.1) {
            fragments.add(half, previous, entry.within(&first_ranks(sharding, half)));
        }
    }
}

/// One shard's recent entries, as far as they have been found.
struct Wanted {
    shard: ShardId,
    log: LogShape,
    first_index: u64,
    entries: Vec<Option<StoredEntry>>,
    /// The segment that each was found in.
    found_in: Vec<u64>,
    oldest: Option<Stamp>,
    arena: Arena,
}

impl Wanted {
    fn count(&self) -> u64 {
        (self.log.last().index + 1).saturating_sub(self.first_index)
    }
}

/// Segments are searched newest first, so that each entry's latest copy counts and old ones needn't be read.
struct Contents {
    /// In the order of the shards.
    wanted: Vec<Wanted>,
    missing: u64,
    /// The cost of the entries in the segments searched so far.
    clock: u64,
    forks: Forks,
    /// The last epoch that each shard is seen to have had while there were so many shards. It stands in for a lost fork.
    epochs: BTreeMap<(ShardId, usize), EpochNumber>,
    to_repeat: Vec<(ShardId, StoredEntry)>,
}

impl Contents {
    fn wanted_by(replicas: &BTreeMap<ShardId, Replica>, forks: Forks) -> Self {
        let wanted: Vec<_> = (replicas.iter())
            .map(|(&shard, replica)| Wanted {
                shard,
                log: replica.state.log.clone(),
                first_index: replica.last_not_recent() + 1,
                entries: Vec::new(),
                found_in: Vec::new(),
                oldest: None,
                arena: Arena::default(),
            })
            .collect();
        let missing = wanted.iter().map(Wanted::count).fold(0, u64::saturating_add);
        Self { missing, wanted, clock: 0, forks, epochs: BTreeMap::new(), to_repeat: Vec::new() }
    }

    fn search(&mut self, number: u64, segment: &Segment) -> io::Result<()> {
        let mut clock = 0;
        for frame in &segment.frames.sound {
            let may_be_lacking = segment.may_lack(frame);
            for record in record::decode(segment.records(frame)) {
                if let Record::Append(shard, entry) | Record::Repeat(shard, entry) =
                    record.map_err(unreadable)?
                {
                    let Head { position, cost } = Head::of(entry).map_err(unreadable)?;
                    let is_replaced = |found: &StoredEntry, segment| {
                        segment == number && found.encoded() != entry && has_other_checksum(found, entry)
                    };
                    if let Some(vacancy) = self.vacancy(shard, position, is_replaced) {
                        validate::check_entry(entry)?;
                        self.take(vacancy, entry, Stamp { segment: number, clock }, may_be_lacking);
                    }
                    clock += cost;
                }
            }
        }
        let stamps = self.wanted.iter_mut().flat_map(|wanted| &mut wanted.oldest);
        stamps.filter(|stamp| stamp.segment > number).for_each(|later| later.clock += clock);
        self.clock += clock;
        Ok(())
    }

    /// A gap may hide a split, so nothing after one counts until the sharding is shown.
    fn note_epochs(&mut self, segment: &Segment) -> io::Result<()> {
        let (mut previous, mut shards) = (None, None);
        for frame in &segment.frames.sound {
            if previous.replace(frame.number) != frame.number.checked_sub(1) {
                shards = None;
            }
            for record in record::decode(segment.records(frame)) {
                match (record.map_err(unreadable)?, shards) {
                    (Record::Split(sharding) | Record::Checkpoint(_, sharding, _), _) => {
                        shards = Some(sharding.count())
                    }
                    (Record::Append(shard, entry) | Record::Repeat(shard, entry), Some(shards)) => {
                        let last = self.epochs.entry((shard, shards)).or_default();
                        *last = Head::of(entry).map_err(unreadable)?.position.epoch.max(*last);
                    }
                    (Record::Fork { half, parent, last_shared }, _) if parent < half => {
                        self.forks.insert(half, (parent, last_shared));
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn halves(&self, sharding: Sharding) -> Halves {
        let mut halves = Halves::new();
        for (&half, &fork) in &self.forks {
            let earlier = |(shard, _): &(ShardId, EpochNumber)| self.forks.get(shard).copied();
            for (ancestor, last_shared) in std::iter::successors(Some(fork), earlier) {
                halves.entry(ancestor).or_default().push((half, last_shared.min(fork.1)));
            }
        }
        for (&(ancestor, shards), &epoch) in &self.epochs {
            halves
                .entry(ancestor)
                .or_default()
                .extend(sharding.descendants(ancestor, shards).map(|half| (half, epoch)));
        }
        halves
    }

    /// Gives new halves their parts of their ancestors' entries, as the split did.
    fn inherit(&mut self, number: u64, segment: &Segment, sharding: Sharding) -> io::Result<()> {
        let halves = self.halves(sharding);
        for record in segment.frames.sound.iter().flat_map(|frame| record::decode(segment.records(frame))) {
            let (Record::Append(shard, entry) | Record::Repeat(shard, entry)) = record.map_err(unreadable)?
            else {
                continue;
            };
            let position = Head::of(entry).map_err(unreadable)?.position;
            for &(half, _) in halves.get(&shard).into_iter().flatten().filter(|it| position.epoch <= it.1) {
                let Some(vacancy) = self.vacancy(half, position, |_, _| false) else { continue };
                validate::check_entry(entry)?;
                let part = StoredEntry::new(Bytes::copy_from_slice(entry))
                    .entry()
                    .within(&first_ranks(sharding, half));
                self.take(vacancy, part.encoded(), Stamp { segment: number, clock: 0 }, true);
            }
        }
        Ok(())
    }

    /// The places of a shard and of its entry, if that is still wanted.
    fn vacancy(
        &self,
        shard: ShardId,
        position: Position,
        is_replaced: impl Fn(&StoredEntry, u64) -> bool,
    ) -> Option<(usize, usize)> {
        let found = self.wanted.binary_search_by_key(&shard, |wanted| wanted.shard).ok()?;
        let wanted = &self.wanted[found];
        let place = position.index.checked_sub(wanted.first_index)? as usize;
        let known = wanted.entries.get(place).and_then(Option::as_ref);
        (wanted.log.contains(position)
            && known.is_none_or(|known| is_replaced(known, wanted.found_in[place])))
        .then_some((found, place))
    }

    fn take(&mut self, (found, place): (usize, usize), entry: &[u8], stamp: Stamp, must_repeat: bool) {
        let wanted = &mut self.wanted[found];
        if place >= wanted.entries.len() {
            wanted.entries.resize(place + 1, None);
            wanted.found_in.resize(place + 1, 0);
        }
        wanted.found_in[place] = stamp.segment;
        wanted.oldest = Some(wanted.oldest.map_or(stamp, |oldest| oldest.min(stamp)));
        self.missing -= u64::from(wanted.entries[place].is_none());
        let stored = wanted.entries[place].insert(wanted.arena.copy(entry));
        self.to_repeat.extend(must_repeat.then(|| (wanted.shard, stored.clone())));
    }
}

/// As when the log had an entry from one copy of a primary, and then took the other's.
fn has_other_checksum(found: &StoredEntry, later: &[u8]) -> bool {
    Entry::parse(Bytes::copy_from_slice(later))
        .is_some_and(|later| later.checksum() != found.entry().checksum())
}

/// Gives a replica its recent entries. Returns false if its log had to be cut at one that is missing, which leaves fragments.
fn fill(replica: &mut Replica, wanted: Wanted, fragments: &mut Fragments) -> bool {
    let Wanted { shard, log, mut entries, oldest, .. } = wanted;
    let mut leave_out = |stored: StoredEntry| {
        let previous = log.position_at(stored.head().position.index - 1).expect("the log names it");
        fragments.add(shard, previous, stored.entry());
    };
    let mut last = replica.last_not_recent();
    let covered = replica.tree.flushed.saturating_sub(last) as usize;
    let mut whole = true;
    if !replica.treeless && (0..covered).any(|place| entries.get(place).is_none_or(Option::is_none)) {
        entries.drain(..covered.min(entries.len())).flatten().for_each(&mut leave_out);
        last = replica.tree.flushed;
        replica.lose_entries(last);
        whole = false;
    }
    replica.backlog.reserve(entries.len());
    let mut entries = entries.into_iter();
    for entry in entries.by_ref().map_while(|entry| entry) {
        last += 1;
        replica.backlog.push(entry);
        replica.oldest = oldest;
    }
    entries.flatten().for_each(leave_out);
    if last == replica.state.log.last().index {
        return whole;
    }
    replica.cut_log_after(last);
    false
}
