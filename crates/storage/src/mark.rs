//! The mark: how far a disk was synced, kept outside it, so that an old copy of the disk is noticed.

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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub(crate) disk: DiskId,
    /// Oldest first. Each but the first found all that its predecessors had synced.
    boots: Vec<BootId>,
    pub(crate) synced: Reach,
}

impl Mark {
    /// The mark for a new boot. If the log or the old mark shows that synced writes are missing, it names a
    /// new disk, so that this one never again passes for the disk that had them.
    pub(crate) fn begin(old: Option<Self>, found: Found, boot: BootId) -> Self {
        let old = old.filter(|old| old.disk == found.disk);
        let is_whole = old.as_ref().and_then(|old| old.is_reached_by(found.reach));
        let fresh = |disk| Self { disk, boots: Vec::new(), synced: Reach { boot, syncs: 0 } };
        let mut mark = match old {
            _ if found.damaged || is_whole == Some(false) => {
                fresh(DiskId(xxhash_rust::xxh3::xxh3_64_with_seed(&boot.0.to_le_bytes(), found.disk.0)))
            }
            Some(old) if is_whole == Some(true) => old,
            _ => fresh(found.disk),
        };
        mark.boots.drain(..(mark.boots.len() + 1).saturating_sub(MAX_BOOTS));
        mark.boots.push(boot);
        mark
    }

    /// Whether the log's last frame must be written again before anything rests on it. Its sync may have failed,
    /// unless the old mark names it. Each earlier frame was durable before the next was written.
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
        let place = |reach: Reach| self.boots.iter().position(|&boot| boot == reach.boot);
        Some(place(found)? >= place(self.synced)?)
    }
}
