//! Finds damage in the log while its entries are still in memory, and has them written again.
//!
//! Otherwise only a start reads the log, and on a quiet member it may be the only place of a write for good.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use ebb_files::BLOCK_BYTES;
use ebb_files::log::Scan;

use super::frame::salt;
use super::reading::Frames;
use super::record;
use super::segments::Syncs;
use crate::disk::jobs::Lane;
use crate::disk::read_back::Pacer;
use crate::disk::volume::{Kind, Volume};
use crate::disk::{DiskStore, direct};

/// On average. A tick reads one whole segment, or none.
const BYTES_PER_TICK: u64 = 1 << 20;

#[derive(Default)]
pub struct LogScrub {
    last_segment: u64,
    debt: u64,
    /// The newest segment that failed, or that an earlier release wrote.
    pub newest_unfit: u64,
    is_needed: bool,
    /// Since the last tick.
    pub has_had_a_huge_entry: bool,
}

impl LogScrub {
    pub fn note_unfit(&mut self, segment: u64) {
        (self.newest_unfit, self.is_needed) = (self.newest_unfit.max(segment), true);
    }

    /// Returns whether a segment is due. A check holds all of it in memory, and huge entries make it many times its usual
    /// length. While they keep coming, memory is short, and a few more of them retire the segment anyway.
    fn tick(&mut self) -> bool {
        self.debt = self.debt.saturating_sub(BYTES_PER_TICK);
        !std::mem::take(&mut self.has_had_a_huge_entry) && self.debt == 0
    }
}

/// What a check is for, and so what it may leave unread.
pub enum Extent {
    Scrub,
    /// A mirror that is read is also written out, which most never are. So a proof reads it only where a start would.
    Proof,
    /// The same for the segment that is being written. Beyond its last sync, the file has only what an older one left.
    ProofOfLast(Arc<Syncs>),
}

pub struct Checked {
    pub file_bytes: u64,
    /// The start of the segment, up to the blocks that its writer may yet change.
    pub settled: Vec<u8>,
}

/// Adds the rest of the file to `bytes`, or stops at the piece that `is_enough`.
fn read_from_device(
    volume: &Volume,
    (kind, number): (Kind, u64),
    mut bytes: Vec<u8>,
    is_enough: impl Fn(&[u8]) -> bool,
    pacer: &mut impl Pacer,
) -> io::Result<Vec<u8>> {
    let path = volume.path(kind, number);
    let file = match kind {
        // A direct read would hold up the log's thread until the dirty pages were written.
        Kind::Mirror => direct::open_for_small_reads(&path)
            .inspect(|file| _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)),
        _ => direct::open_past_cache(&path),
    };
    match file {
        Err(error) if error.kind() == io::ErrorKind::NotFound && kind != Kind::Segment => {}
        file => {
            let (file, start) = (file?, bytes.len() as u64);
            let left = file.metadata()?.len().saturating_sub(start);
            pacer.wait_for_disk(left);
            bytes.reserve_exact(left as usize);
            direct::read_until(&file, start, pacer.piece_bytes(), |piece| {
                bytes.extend_from_slice(piece);
                is_enough(piece)
            })?;
            pacer.leave_disk();
        }
    }
    Ok(bytes)
}

/// A file that lacks a frame, as the device has it, and about where.
type Gap = (Kind, u64);

/// Takes and returns what is [settled](Checked::settled).
fn look_for_gap(
    volume: &Volume,
    number: u64,
    extent: &Extent,
    settled: Vec<u8>,
    pacer: &mut impl Pacer,
) -> io::Result<Result<Vec<u8>, Gap>> {
    let salt = salt(volume.first_disk_id, number);
    // Taken first, so that the segment is sure to have had all of it.
    let mirrored = volume.path(Kind::Mirror, number).metadata().map_or(0, |file| file.len() as usize);
    let last_frame = volume.last_frames().get(&number).copied().unwrap_or(0);
    let last_sync = match extent {
        Extent::ProofOfLast(syncs) => Some(syncs.count.load(Ordering::Relaxed).max(1)),
        Extent::Scrub | Extent::Proof => None,
    };
    // A trailer may lie a block ahead of its frame, so one in a piece's last block is no end.
    let is_enough = |piece: &[u8]| {
        let piece = &piece[..piece.len().saturating_sub(BLOCK_BYTES)];
        last_sync.is_some_and(|last| Scan::of(salt, piece).synced >= last)
    };
    let mut bytes = read_from_device(volume, (Kind::Segment, number), settled, is_enough, pacer)?;
    let mut read_whole = |kind| read_from_device(volume, (kind, number), Vec::new(), |_| false, pacer);
    let scan = Scan::of(salt, &bytes);
    let frames = Frames::of(volume, number, &scan, &bytes);
    let is_short = frames.sound.is_empty() || frames.last() < last_frame;
    if let Some(gap) = frames.first_gap().or(is_short.then(|| frames.last())) {
        return Ok(Err((Kind::Segment, gap)));
    }
    let lacks = |copy: &Scan, frame: u64| copy.frames.binary_search_by_key(&frame, |it| it.number).is_err();

    let manifest = Scan::of(salt, &read_whole(Kind::Manifest)?);
    let mut unsaved =
        frames.sound.iter().filter(|it| it.number <= manifest.synced && lacks(&manifest, it.number));
    if let Some(frame) =
        unsaved.find(|it| record::decode(&bytes[it.records.clone()]).flatten().any(|it| it.is_local()))
    {
        return Ok(Err((Kind::Manifest, frame.number)));
    }
    // The open block has two places.
    let blocks = scan.frames.iter().map(|frame| frame.bytes.end / BLOCK_BYTES).max().unwrap_or(0);
    let settled = if last_sync.is_some() { blocks.saturating_sub(2) * BLOCK_BYTES } else { 0 };
    bytes.truncate(settled);
    bytes.shrink_to_fit();

    if !matches!(extent, Extent::Scrub) && mirrored <= scan.frames.iter().map(|it| it.bytes.len()).sum() {
        return Ok(Ok(bytes));
    }
    let mut copy = read_whole(Kind::Mirror)?;
    copy.truncate(mirrored);
    let (mirror, mut end) = (Scan::of(salt, &copy), 0);
    let mut due = scan.frames.iter().take_while(|frame| {
        end += frame.bytes.len();
        end <= copy.len()
    });
    let in_segment = mirror.frames.last().filter(|last| lacks(&scan, last.number));
    let in_mirror = due.find(|frame| lacks(&mirror, frame.number)).map(|frame| (Kind::Mirror, frame.number));
    Ok(in_segment.map(|frame| (Kind::Segment, frame.number)).or(in_mirror).map_or(Ok(bytes), Err))
}

/// Checks a segment, and the identity without which it can't be read. What an earlier check found `settled` isn't read
/// again, unless there is a gap.
pub fn check(
    volume: &Volume,
    number: u64,
    extent: &Extent,
    mut settled: Vec<u8>,
    pacer: &mut impl Pacer,
) -> io::Result<Checked> {
    let mut earlier = None;
    loop {
        match look_for_gap(volume, number, extent, std::mem::take(&mut settled), pacer)? {
            Ok(settled) => {
                volume.check_identity()?;
                return Ok(Checked {
                    file_bytes: volume.path(Kind::Segment, number).metadata()?.len(),
                    settled,
                });
            }
            // A read that a write overtakes shows a gap too, but not twice in one place.
            Err(gap) if earlier.replace(gap) != Some(gap) => {}
            Err((kind, frame)) => {
                let path = volume.path(kind, number);
                return Err(io::Error::other(format!(
                    "{} fails a checksum near frame {frame}",
                    path.display()
                )));
            }
        }
    }
}

impl DiskStore {
    pub(in crate::disk) fn scrub_log(&mut self) {
        let (scrub, needed) =
            (&mut self.housekeeping.log_scrub, self.oldest_pinned_segment..=self.synced_segment);
        if scrub.tick() && !needed.is_empty() && self.jobs.has_room(Lane::LogScrub) {
            scrub.last_segment =
                Some(scrub.last_segment + 1).filter(|it| needed.contains(it)).unwrap_or(*needed.start());
            self.jobs.scrub_log(scrub.last_segment);
        }
    }

    pub(in crate::disk) fn finish_log_scrub(&mut self, segment: u64, checked: io::Result<u64>) {
        let housekeeping = &mut self.housekeeping;
        match checked {
            Ok(bytes) => housekeeping.log_scrub.debt = bytes,
            // It was retired meanwhile.
            Err(error) if segment < self.oldest_pinned_segment && error.kind() == io::ErrorKind::NotFound => {
            }
            Err(_) if segment < self.oldest_pinned_segment => housekeeping.log_scrub.note_unfit(segment),
            Err(error) => {
                tracing::error!(
                    segment,
                    "the log is damaged, and what it holds will be written again: {error}"
                );
                housekeeping.log_scrub.note_unfit(segment);
                // The segment before the newest stands in for its checkpoint.
                housekeeping.early_rolls = 2;
            }
        }
    }

    /// A replica vouches for nothing until its entries have left a damaged segment.
    pub(in crate::disk) fn flush_from_damaged_log(&mut self) {
        let LogScrub { newest_unfit, is_needed: true, .. } = self.housekeeping.log_scrub else { return };
        let in_it =
            self.replicas.iter().filter(|(_, it)| it.oldest.is_some_and(|it| it.segment <= newest_unfit));
        let shards = Vec::from_iter(in_it.map(|(&shard, _)| shard));
        self.housekeeping.log_scrub.is_needed = !shards.is_empty();
        for shard in shards {
            let replica = self.replicas.change(shard);
            (replica.must_flush, replica.repair) = (true, u64::MAX);
        }
    }
}

#[test]
fn the_scrub_waits_for_a_tick_without_huge_entries() {
    let mut scrub = LogScrub { debt: 2 * BYTES_PER_TICK, ..LogScrub::default() };
    let due = [true, true, true, false].map(|is_huge| {
        scrub.has_had_a_huge_entry |= is_huge;
        scrub.tick()
    });
    assert_eq!(due, [false, false, false, true]);
}
