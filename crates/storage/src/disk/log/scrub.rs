//! Finds damage in the log while its entries are still in memory, and has them written again.
//!
//! Otherwise only a start reads the log, and on a quiet member it may be the only place of a write for good.

use std::fs::File;
use std::io;

use super::frame::{Salt, sound_frames};
use crate::disk::jobs::Lane;
use crate::disk::volume::{Kind, Volume};
use crate::disk::{DiskStore, direct};

/// On average. A tick reads one whole segment, or none.
const BYTES_PER_TICK: u64 = 1 << 20;

#[derive(Default)]
pub struct LogScrub {
    last_segment: u64,
    debt: u64,
    /// The newest segment that failed, until nothing needs it.
    damaged: Option<u64>,
}

/// Where the segment's frames break off before its last one, as the device has it.
fn find_gap(volume: &Volume, number: u64) -> io::Result<Option<usize>> {
    let file = File::open(volume.path(Kind::Segment, number)).inspect(direct::bypass_cache)?;
    let mut bytes = Vec::new();
    direct::read(file, |piece| bytes.extend_from_slice(piece))?;
    let mut end = 0;
    for frame in sound_frames(Salt::new(volume.first_disk_id, number), &bytes) {
        if frame.offset != end {
            return Ok(Some(end));
        }
        end = frame.end();
    }
    Ok((end == 0).then_some(0))
}

/// Returns the bytes that it has.
pub fn check(volume: &Volume, number: u64) -> io::Result<u64> {
    // A read that a write overtakes shows a gap too, but not twice in one place.
    match find_gap(volume, number)? {
        Some(gap) if find_gap(volume, number)? == Some(gap) => {
            Err(io::Error::other(format!("the frame at byte {gap} fails its checksum")))
        }
        _ => Ok(volume.path(Kind::Segment, number).metadata()?.len()),
    }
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
            Err(_) if segment < self.oldest_pinned_segment => {}
            Err(error) => {
                tracing::error!(
                    segment,
                    "the log is damaged, and what it holds will be written again: {error}"
                );
                housekeeping.log_scrub.damaged = housekeeping.log_scrub.damaged.max(Some(segment));
                // The segment before the newest stands in for its checkpoint.
                housekeeping.early_rolls = 2;
            }
        }
    }

    /// A replica vouches for nothing until its entries have left a damaged segment.
    pub(in crate::disk) fn flush_from_damaged_log(&mut self) {
        let Some(damaged) = self.housekeeping.log_scrub.damaged else { return };
        let in_it = self.replicas.iter().filter(|(_, it)| it.oldest.is_some_and(|it| it.segment <= damaged));
        let shards = Vec::from_iter(in_it.map(|(&shard, _)| shard));
        self.housekeeping.log_scrub.damaged.take_if(|_| shards.is_empty());
        for shard in shards {
            let replica = self.replicas.change(shard);
            (replica.must_flush, replica.repair) = (true, u64::MAX);
        }
    }
}
