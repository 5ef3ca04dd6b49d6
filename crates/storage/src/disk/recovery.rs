//! Reads the log at start-up. The newest segment alone says what each replica holds. Older ones only supply
//! the contents of recent entries, and since a position names one entry for good, any copy of it will do.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use ebb_protocol::log::{LogShape, Position};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::{DiskId, ShardId};

use super::backlog;
use super::block::invalid;
use super::entry::{Arena, Head, StoredEntry};
use super::lineage::{Heirs, Lineage};
use super::log::reading::{Reader, Segment, SegmentEnd};
use super::log::record::{self, Manifest, Record};
use super::replica::{Replica, Stamp};
use super::split::first_ranks;
use super::table::TableCache;
use super::validate;
use super::volume::Kind;
use crate::mark::Reach;
use crate::rules;

#[derive(Default)]
pub struct Recovered {
    pub replicas: BTreeMap<ShardId, Replica>,
    pub sharding: Sharding,
    pub disk: DiskId,
    pub reach: Reach,
    /// The segment in which the log ends, if there is a log, and how to go on in it, if it is fit for that.
    pub end: Option<(u64, Option<SegmentEnd>)>,
    /// The last frame's sync may have failed, and only a new segment makes up for that.
    pub is_unproved: bool,
    pub newest_unfit: Option<u64>,
    pub highest_segment: u64,
    pub clock: u64,
    /// Something that was synced is missing.
    pub damaged: bool,
    /// New halves that lack entries under their own ids.
    pub heirs: Heirs,
    /// Entries that no segment is sure to have under their shards' ids.
    pub to_repeat: Vec<(ShardId, StoredEntry)>,
}

pub fn recover(table_cache: &Arc<TableCache>) -> io::Result<Recovered> {
    let volume = &table_cache.volume;
    let mut reader = Reader::new(volume)?;
    let segments = reader.numbers.clone();
    let mut recovered = Recovered {
        disk: volume.first_disk_id,
        highest_segment: segments.last().copied().unwrap_or(0),
        ..Recovered::default()
    };
    let mut synced = 0;
    for &number in segments.iter().rev() {
        let segment = reader.read(number)?;
        recovered.damaged |= segment.end_is_in_doubt;
        synced = synced.max(segment.frames.synced);
        if let Some(mut manifests) = replay(number, segment, &mut recovered)? {
            recovered.damaged |= synced > recovered.reach.syncs;
            recovered.is_unproved = segment.frames.sound.last().is_some_and(|it| segment.is_unproved(it));
            recovered.end = Some((number, segment.end()));
            let mut past_damage =
                PastDamage { sharding: &mut recovered.sharding, manifests: &mut manifests, split: None };
            for &later in segments.iter().filter(|&&later| later >= number && recovered.damaged) {
                let from = if later == number { recovered.reach.syncs } else { 0 };
                past_damage.replay(reader.read(later)?.records_after(from))?;
            }
            let mut tables = BTreeMap::new();
            let replicas = manifests
                .into_iter()
                .map(|(shard, it)| (shard, Replica::from_manifest(table_cache, it, &mut tables)));
            recovered.replicas = replicas.collect();
            break;
        }
        // Only the segment that was being started can lack its checkpoint by a crash.
        recovered.damaged |= number != recovered.highest_segment;
    }
    recovered.damaged |= recovered.end.is_none() && (synced > 0 || !volume.list(Kind::Table)?.is_empty());

    let mut found = Contents::wanted_by(&recovered.replicas);
    for &number in segments.iter().rev() {
        if found.missing == 0 {
            break;
        }
        found.search(number, reader.read(number)?, &mut recovered.to_repeat)?;
    }
    // Even if a half inherits all that it lacks, since only a start that finds damage logs those entries again.
    recovered.damaged |= found.missing > 0;
    let mut lineage = Lineage::default();
    for &number in segments.iter().filter(|_| found.missing > 0 && recovered.sharding.has_split()) {
        lineage.search(reader.read(number)?.records_after(0)).map_err(unreadable)?;
    }
    let lacks_entries = |half| found.of(half).is_some_and(|it| found.wanted[it].lacks_entries());
    recovered.heirs = lineage.heirs(recovered.sharding, lacks_entries);
    for &number in segments.iter().rev().filter(|_| !recovered.heirs.is_empty()) {
        let segment = reader.read(number)?;
        recovered.to_repeat.extend(found.inherit(number, segment, &recovered.heirs, recovered.sharding)?);
    }
    // One that wasn't read may have failed under the last process.
    recovered.newest_unfit =
        reader.newest_unfit.max(segments.into_iter().rfind(|it| *it < reader.oldest_read));
    recovered.clock = found.clock;
    for ((shard, replica), wanted) in recovered.replicas.iter_mut().zip(found.wanted) {
        if !fill(replica, wanted) {
            tracing::error!(%shard, "entries are missing from the log, so the shard's log is cut before them");
            recovered.damaged = true;
        }
        // However many these are, their rows share their memory. A replica that put them off would register as no copy.
        if replica.backlog.is_recent(replica.tree.applied + 1) {
            replica.catch_up(usize::MAX).expect("recent entries are in memory");
        }
    }
    Ok(recovered)
}

fn unreadable(error: postcard::Error) -> io::Error {
    invalid(format!(
        "the log has a sound record that this build can't read ({error}). Was it written by a later one?"
    ))
}

/// The replicas at the end of a segment's unbroken frames, or `None` if it lacks even the first.
fn replay(
    number: u64,
    segment: &Segment,
    recovered: &mut Recovered,
) -> io::Result<Option<BTreeMap<ShardId, Manifest>>> {
    let mut manifests = None;
    for frame in &segment.frames.sound {
        // A frame is written only once the one before it is durable, so the gap is not a torn write.
        if frame.preface.builds_on > 0 && (manifests.is_none() || frame.number - 1 != recovered.reach.syncs) {
            tracing::error!(segment = number, frame = frame.number, "the log is damaged before its end");
            recovered.damaged = true;
            break;
        }
        recovered.reach = frame.reach();
        for record in record::decode(segment.records(frame)) {
            match (record.map_err(unreadable)?, &mut manifests) {
                (Record::Checkpoint(disk, sharding, all), _) => {
                    all.iter().try_for_each(|(_, manifest)| validate::check_manifest(manifest))?;
                    (recovered.disk, recovered.sharding) = (disk, validate::check_sharding(sharding)?);
                    manifests = Some(BTreeMap::from_iter(all));
                }
                (Record::Split(sharding), Some(_)) => {
                    recovered.sharding = validate::check_sharding(sharding)?
                }
                (record, Some(manifests)) => change(manifests, record)?,
                (_, None) => {}
            }
        }
    }
    Ok(manifests)
}

/// Takes each replica up again at its next manifest, since the files that its last one needs may have gone.
struct PastDamage<'a> {
    sharding: &'a mut Sharding,
    manifests: &'a mut BTreeMap<ShardId, Manifest>,
    /// A later sharding and its manifests. They wait until every half has one, or a half's tree would pass for the whole.
    split: Option<(Sharding, BTreeMap<ShardId, Manifest>)>,
}

impl PastDamage<'_> {
    fn replay<'a>(&mut self, frames: impl Iterator<Item = (&'a [u8], bool)>) -> io::Result<()> {
        let (mut knows_sharding, mut taken_up) = (false, BTreeSet::new());
        for (records, follows_a_gap) in frames {
            if follows_a_gap {
                (knows_sharding, taken_up) = (false, BTreeSet::new());
            }
            let mut has_manifest = false;
            for record in record::decode(records) {
                let record = record.map_err(unreadable)?;
                match record {
                    Record::Split(sharding) => {
                        if sharding != self.split.as_ref().map_or(*self.sharding, |(later, _)| *later) {
                            self.finish_split();
                            self.split = Some((validate::check_sharding(sharding)?, BTreeMap::new()));
                            taken_up.clear();
                        }
                        knows_sharding = true;
                        continue;
                    }
                    Record::Manifest(shard, _) if knows_sharding => {
                        taken_up.insert(shard);
                        has_manifest = true;
                    }
                    Record::Append(shard, _) | Record::Commit(shard, _) if taken_up.contains(&shard) => {}
                    _ => continue,
                }
                change(self.split.as_mut().map_or(&mut *self.manifests, |(_, later)| later), record)?;
            }
            if has_manifest {
                self.finish_split();
            }
        }
        Ok(())
    }

    fn finish_split(&mut self) {
        let count = self.sharding.count();
        let is_whole = |(later, halves): &mut (Sharding, BTreeMap<ShardId, Manifest>)| {
            let mut held = self.manifests.iter().filter(|(_, manifest)| manifest.state != rules::UNKNOWN);
            later.count() >= count
                && held.all(|(parent, _)| {
                    later
                        .descendants(*parent, count)
                        .all(|half| halves.contains_key(&half) && halves.contains_key(parent))
                })
        };
        if let Some((later, halves)) = self.split.take_if(is_whole) {
            *self.sharding = later;
            self.manifests.extend(halves);
        }
    }
}

fn change(manifests: &mut BTreeMap<ShardId, Manifest>, record: Record) -> io::Result<()> {
    match record {
        Record::Append(shard, entry) => {
            let state = &mut manifests.entry(shard).or_default().state;
            let position = Head::of(entry).map_err(unreadable)?.position;
            validate::check_append(state, position)?;
            rules::append(state, position)
        }
        Record::Commit(shard, index) => rules::commit(&mut manifests.entry(shard).or_default().state, index),
        Record::Manifest(shard, manifest) => {
            validate::check_manifest(&manifest)?;
            manifests.insert(shard, manifest);
        }
        Record::Repeat(..) | Record::Checkpoint(..) | Record::Split(_) => {}
        Record::ManifestV1(..)
        | Record::CheckpointV1(..)
        | Record::ManifestV2(..)
        | Record::CheckpointV2(..) => {
            unreachable!("they are upgraded as they are read")
        }
    }
    Ok(())
}

/// The index of the last entry that the log doesn't have to supply.
fn last_not_recent(replica: &Replica) -> u64 {
    let spilled = replica.backlog.spills.last().map_or(0, |spill| backlog::last_index(spill));
    spilled.max(replica.state.log.base.index)
}

/// One shard's recent entries, as far as they have been found.
struct Wanted {
    shard: ShardId,
    log: LogShape,
    first_index: u64,
    entries: Vec<Option<StoredEntry>>,
    oldest: Option<Stamp>,
    arena: Arena,
}

impl Wanted {
    fn count(&self) -> u64 {
        (self.log.last().index + 1).saturating_sub(self.first_index)
    }

    fn lacks_entries(&self) -> bool {
        (self.entries.iter().flatten().count() as u64) < self.count()
    }
}

fn entries_in(records: &[u8]) -> impl Iterator<Item = io::Result<(ShardId, Head, &[u8])>> {
    let entries = record::decode(records).filter_map(|record| match record {
        Ok(Record::Append(shard, entry) | Record::Repeat(shard, entry)) => {
            Some(Head::of(entry).map(|head| (shard, head, entry)))
        }
        Ok(_) => None,
        Err(error) => Some(Err(error)),
    });
    entries.map(|entry| entry.map_err(unreadable))
}

/// Segments are searched newest first, so that each entry's latest copy counts and old ones needn't be read.
struct Contents {
    /// In the order of the shards.
    wanted: Vec<Wanted>,
    missing: u64,
    /// The cost of the entries in the segments searched so far.
    clock: u64,
}

impl Contents {
    fn wanted_by(replicas: &BTreeMap<ShardId, Replica>) -> Self {
        let wanted: Vec<_> = (replicas.iter())
            .map(|(&shard, replica)| Wanted {
                shard,
                log: replica.state.log.clone(),
                first_index: last_not_recent(replica) + 1,
                entries: Vec::new(),
                oldest: None,
                arena: Arena::default(),
            })
            .collect();
        Self { missing: wanted.iter().map(Wanted::count).fold(0, u64::saturating_add), wanted, clock: 0 }
    }

    fn search(
        &mut self,
        number: u64,
        segment: &Segment,
        to_repeat: &mut Vec<(ShardId, StoredEntry)>,
    ) -> io::Result<()> {
        let mut clock = 0;
        for frame in &segment.frames.sound {
            let may_be_lacking = segment.may_lack(frame);
            for found in entries_in(segment.records(frame)) {
                let (shard, Head { position, cost }, entry) = found?;
                if let Some(vacancy) = self.vacancy(shard, position) {
                    validate::check_entry(entry)?;
                    let taken = self.take(vacancy, entry, Stamp { segment: number, clock });
                    to_repeat.extend(may_be_lacking.then(|| (shard, taken.clone())));
                }
                clock += cost;
            }
        }
        let stamps = self.wanted.iter_mut().flat_map(|wanted| &mut wanted.oldest);
        stamps.filter(|stamp| stamp.segment > number).for_each(|later| later.clock += clock);
        self.clock += clock;
        Ok(())
    }

    /// Gives new halves their parts of their parents' entries, as the split did, and returns those.
    fn inherit(
        &mut self,
        number: u64,
        segment: &Segment,
        heirs: &Heirs,
        sharding: Sharding,
    ) -> io::Result<Vec<(ShardId, StoredEntry)>> {
        let mut inherited = Vec::new();
        for found in segment.records_after(0).flat_map(|(records, _)| entries_in(records)) {
            let (parent, Head { position, .. }, entry) = found?;
            for half in heirs.of(parent, position) {
                let Some(vacancy) = self.vacancy(half, position) else { continue };
                validate::check_entry(entry)?;
                let part =
                    StoredEntry(Bytes::copy_from_slice(entry)).entry().within(&first_ranks(sharding, half));
                let stamp = Stamp { segment: number, clock: 0 };
                inherited.push((half, self.take(vacancy, part.encoded(), stamp).clone()));
            }
        }
        Ok(inherited)
    }

    fn of(&self, shard: ShardId) -> Option<usize> {
        self.wanted.binary_search_by_key(&shard, |wanted| wanted.shard).ok()
    }

    /// The places of a shard and of its entry, if that is still wanted.
    fn vacancy(&self, shard: ShardId, position: Position) -> Option<(usize, usize)> {
        let found = self.of(shard)?;
        let wanted = &self.wanted[found];
        let place = position.index.checked_sub(wanted.first_index)? as usize;
        (wanted.log.contains(position) && wanted.entries.get(place).is_none_or(Option::is_none))
            .then_some((found, place))
    }

    fn take(&mut self, (found, place): (usize, usize), entry: &[u8], stamp: Stamp) -> &StoredEntry {
        let wanted = &mut self.wanted[found];
        if place >= wanted.entries.len() {
            wanted.entries.resize(place + 1, None);
        }
        wanted.oldest = Some(wanted.oldest.map_or(stamp, |oldest| oldest.min(stamp)));
        self.missing -= 1;
        wanted.entries[place].insert(wanted.arena.copy(entry))
    }
}

/// Gives a replica its recent entries. Returns false if its log had to be cut at one that is missing.
fn fill(replica: &mut Replica, Wanted { mut entries, oldest, .. }: Wanted) -> bool {
    let mut last = last_not_recent(replica);
    let covered = replica.tree.flushed.saturating_sub(last) as usize;
    let mut whole = true;
    if !replica.treeless && (0..covered).any(|place| entries.get(place).is_none_or(Option::is_none)) {
        entries.drain(..covered.min(entries.len()));
        last = replica.tree.flushed;
        replica.lose_entries(last);
        whole = false;
    }
    replica.backlog.reserve(entries.len());
    for entry in entries.into_iter().map_while(|entry| entry) {
        last += 1;
        replica.backlog.push(entry);
        replica.oldest = oldest;
    }
    let state = &mut replica.state;
    if last == state.log.last().index {
        return whole;
    }
    let end = state.log.position_at(last).expect("the cut is within the log");
    let earlier_epochs = state.log.ends.iter().copied().filter(|run_end| run_end.index < last);
    let ends = earlier_epochs.chain((end != state.log.base).then_some(end)).collect();
    state.log = LogShape { base: state.log.base, ends };
    state.committed = state.committed.min(last);
    false
}
