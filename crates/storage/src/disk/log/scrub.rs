//! Finds damage in the log while its entries are still in memory, and has them written again.
//!
//! Otherwise only a start reads the log, and on a quiet member it may be the only place of a write for good.

use std::io;

use ebb_files::log::Scan;

use super::frame::salt;
use super::reading::Frames;
use super::record;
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
}

impl LogScrub {
    pub fn note_unfit(&mut self, segment: u64) {
        (self.newest_unfit, self.is_needed) = (self.newest_unfit.max(segment), true);
    }
}

/// A mirror that is read is also written out, which most never are. So a proof reads it only where a start would.
#[derive(Clone, Copy, PartialEq)]
pub enum ReadMirror {
    Always,
    IfLonger,
}

fn read_from_device(volume: &Volume, kind: Kind, number: u64, pacer: &mut impl Pacer) -> io::Result<Vec<u8>> {
    let (path, mut bytes) = (volume.path(kind, number), Vec::new());
    let file = match kind {
        // A direct read would hold up the log's thread until the dirty pages were written.
        Kind::Mirror => direct::open_for_small_reads(&path)
            .inspect(|file| _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)),
        _ => direct::open_past_cache(&path),
    };
    match file {
        Err(error) if error.kind() == io::ErrorKind::NotFound && kind != Kind::Segment => {}
        file => {
            let file = file?;
            let length = file.metadata()?.len() as usize;
            pacer.wait_for_disk(length as u64);
            bytes.reserve(length);
            direct::read_in_pieces(file, pacer.piece_bytes(), |piece| bytes.extend_from_slice(piece))?;
            pacer.leave_disk();
        }
    }
    Ok(bytes)
}

/// A file that lacks a frame, as the device has it, and about where.
fn find_gap(
    volume: &Volume,
    number: u64,
    read_mirror: ReadMirror,
    pacer: &mut impl Pacer,
) -> io::Result<Option<(Kind, u64)>> {
    let salt = salt(volume.first_disk_id, number);
    // Taken first, so that the segment is sure to have had all of it.
    let mirrored = volume.path(Kind::Mirror, number).metadata().map_or(0, |file| file.len() as usize);
    let last_frame = volume.last_frames().get(&number).copied().unwrap_or(0);
    let bytes = read_from_device(volume, Kind::Segment, number, pacer)?;
    let scan = Scan::of(salt, &bytes);
    let frames = Frames::of(volume, number, &scan, &bytes);
    let is_short = frames.sound.is_empty() || frames.last() < last_frame;
    if let Some(gap) = frames.first_gap().or(is_short.then(|| frames.last())) {
        return Ok(Some((Kind::Segment, gap)));
    }
    let lacks = |copy: &Scan, frame: u64| copy.frames.binary_search_by_key(&frame, |it| it.number).is_err();

    let manifest = Scan::of(salt, &read_from_device(volume, Kind::Manifest, number, pacer)?);
    let mut unsaved =
        frames.sound.iter().filter(|it| it.number <= manifest.synced && lacks(&manifest, it.number));
    if let Some(frame) =
        unsaved.find(|it| record::decode(&bytes[it.records.clone()]).flatten().any(|it| it.is_local()))
    {
        return Ok(Some((Kind::Manifest, frame.number)));
    }
    drop(bytes);

    if read_mirror == ReadMirror::IfLonger && mirrored <= scan.frames.iter().map(|it| it.bytes.len()).sum() {
        return Ok(None);
    }
    let mut bytes = read_from_device(volume, Kind::Mirror, number, pacer)?;
    bytes.truncate(mirrored);
    let (mirror, mut end) = (Scan::of(salt, &bytes), 0);
    let mut due = scan.frames.iter().take_while(|frame| {
        end += frame.bytes.len();
        end <= bytes.len()
    });
    let in_segment = mirror.frames.last().filter(|last| lacks(&scan, last.number));
    let in_mirror = due.find(|frame| lacks(&mirror, frame.number)).map(|frame| (Kind::Mirror, frame.number));
    Ok(in_segment.map(|frame| (Kind::Segment, frame.number)).or(in_mirror))
}

/// Checks a segment, and the identity without which it can't be read. Returns the bytes that the segment has.
pub fn check(
    volume: &Volume,
    number: u64,
    read_mirror: ReadMirror,
    pacer: &mut impl Pacer,
) -> io::Result<u64> {
    let mut earlier = None;
    // A read that a write overtakes shows a gap too, but not twice in one place.
    while let Some((kind, gap)) = find_gap(volume, number, read_mirror, pacer)? {
        if earlier.replace((kind, gap)) == Some((kind, gap)) {
            let path = volume.path(kind, number);
            return Err(io::Error::other(format!("{} fails a checksum near frame {gap}", path.display())));
        }
    }
    volume.check_identity()?;
    Ok(volume.path(Kind::Segment, number).metadata()?.len())
}

impl DiskStore {
    pub(in crate::disk) fn scrub_log(&mut self) {
        let (scrub, needed) =
            (&mut self.housekeeping.log_scrub, self.oldest_pinned_segment..=self.synced_segment);
        scrub.debt = scrub.debt.saturating_sub(BYTES_PER_TICK);
        if scrub.debt == 0 && !needed.is_empty() && self.jobs.has_room(Lane::LogScrub) {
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
