//! The high-water mark: how far a disk was synced, kept outside it, so that an old copy of the disk is noticed.

use ebb_protocol::guard::Guard;
use ebb_protocol::{BootId, DiskId};
use serde::{Deserialize, Serialize};

const MAX_BOOTS: usize = 64;

/// How far a disk's log goes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// The last process that wrote to it.
    pub boot: BootId,
    /// Syncs in the life of the disk.
    pub syncs: u64,
}

/// What a starting process finds on its disk.
#[derive(Clone, Copy)]
pub struct Found {
    pub disk: DiskId,
    pub reach: Reach,
    /// The log itself shows that something synced is missing.
    pub damaged: bool,
    /// Its stamp shows that the files are a copy. The disk that they were copied from may still come back.
    pub is_copy: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HighWaterMark {
    pub(crate) disk: DiskId,
    /// Oldest first. Each but the first found all that its predecessors had synced.
    boots: Vec<BootId>,
    pub(crate) synced: Reach,
    /// The last high-water marks of the disks that the member ran on before, any of which may come back. They change
    /// only at a start, so they are stored apart.
    #[serde(skip)]
    pub(crate) former: Vec<HighWaterMark>,
}

impl HighWaterMark {
    fn fresh(disk: DiskId, synced: Reach) -> Self {
        Self { disk, boots: Vec::new(), synced, former: Vec::new() }
    }

    /// The high-water mark for a new boot. If the log or the old mark shows that synced writes are missing, or the files
    /// are a copy, it names a new disk, so that this one never again passes for the disk that had them.
    pub(crate) fn begin(old: Option<Self>, found: Found, boot: BootId) -> Self {
        let mut known = old.map_or_else(Vec::new, Self::into_each_disks);
        let old = known.iter().find(|old| old.disk == found.disk).cloned();
        if found.damaged && old.is_none() {
            // Nothing says how far it went, so no copy of it will do.
            known.push(Self::fresh(found.disk, Reach { boot, syncs: u64::MAX }));
        }
        let is_whole = old.as_ref().and_then(|old| old.is_reached_by(found.reach));
        let fresh = |disk| Self::fresh(disk, Reach { boot, syncs: 0 });
        let mut high_water = match old {
            _ if found.damaged
                || is_whole == Some(false)
                || found.is_copy && Guard::CopiesTakeNewIds.holds() =>
            {
                fresh(DiskId(xxhash_rust::xxh3::xxh3_64_with_seed(&boot.0.to_le_bytes(), found.disk.0)))
            }
            Some(old) if is_whole == Some(true) => old,
            _ => fresh(found.disk),
        };
        // Starts that failed before their first frame must not crowd out the boots that wrote.
        high_water.boots.truncate(high_water.place(found.reach).map_or(0, |last| last + 1));
        high_water.boots.drain(..(high_water.boots.len() + 1).saturating_sub(MAX_BOOTS));
        high_water.boots.push(boot);
        Self { former: known, ..high_water }
    }

    /// The latest high-water mark of each disk.
    fn into_each_disks(mut self) -> Vec<Self> {
        let mut all = std::mem::take(&mut self.former);
        all.retain(|former| former.disk != self.disk);
        all.push(self);
        all
    }

    /// Whether the log's last frame must be written again before anything rests on it. Its sync may have failed,
    /// unless the old high-water mark names it. Each earlier frame was durable before the next was written.
    pub(crate) fn must_rewrite(old: Option<&Self>, found: Found) -> bool {
        let is_proved = old.is_some_and(|old| (old.disk, old.synced) == (found.disk, found.reach));
        !is_proved && Guard::RewriteMemberLog.holds()
    }

    pub(crate) fn is_unbroken_since(&self, boot: BootId) -> bool {
        self.boots.contains(&boot)
    }

    pub(crate) fn continues_an_earlier_boot(&self) -> bool {
        self.boots.len() > 1
    }

    /// `None` if it can't be told. Enough syncs are no proof: a disk that was once put back has two
    /// histories with the same counts.
    fn is_reached_by(&self, found: Reach) -> Option<bool> {
        if found.syncs < self.synced.syncs {
            return Some(false);
        }
        Some(self.place(found)? >= self.place(self.synced)?)
    }

    fn place(&self, reach: Reach) -> Option<usize> {
        self.boots.iter().position(|&boot| boot == reach.boot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_starts_leave_the_high_water_mark_as_good_as_it_was() {
        let reach = Reach { boot: BootId(0), syncs: 5 };
        let found = Found { disk: DiskId(1), reach, damaged: false, is_copy: false };
        let first = HighWaterMark { synced: reach, ..HighWaterMark::begin(None, found, reach.boot) };
        let last = (1..1000)
            .fold(first, |high_water, boot| HighWaterMark::begin(Some(high_water), found, BootId(boot)));
        assert!(last.is_unbroken_since(reach.boot));
        assert_eq!((last.disk, last.synced, last.former.len()), (found.disk, reach, 1));
    }
}
