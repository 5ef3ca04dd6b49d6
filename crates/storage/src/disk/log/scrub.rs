//! Finds damage in the log while its entries are still in memory, and has them written again.
//!
//! Otherwise only a start reads the log, and on a quiet member it may be the only place of a write for good.

use std::io;

use ebb_files::log::Scan;

use super::frame::salt;
use super::reading::Frames;
use crate::disk::jobs::Lane;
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

/// The frame before which one is missing, as the device has the segment.
fn find_gap(volume: &Volume, number: u64) -> io::Result<Option<u64>> {
    let file = direct::open_past_cache(&volume.path(Kind::Segment, number))?;
    let mut bytes = Vec::new();
    direct::read(file, |piece| bytes.extend_from_slice(piece))?;
    let frames = Frames::of(volume, number, &Scan::of(salt(volume.first_disk_id, number), &bytes), &bytes);
    Ok(frames.first_gap().or(frames.sound.is_empty().then_some(0)))
}

/// Returns the bytes that it has.
pub fn check(volume: &Volume, number: u64) -> io::Result<u64> {
    let mut earlier = None;
    // A read that a write overtakes shows a gap too, but not twice in one place.
    while let Some(gap) = find_gap(volume, number)? {
        if earlier.replace(gap) == Some(gap) {
            return Err(io::Error::other(format!("the frame before number {gap} fails its checksum")));
        }
    }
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
