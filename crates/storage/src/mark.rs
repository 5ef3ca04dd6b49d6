//! The mark: how far a disk was synced, kept outside it, so that an old copy of the disk is noticed.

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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    disk: DiskId,
    /// Oldest first. Each but the first found all that its predecessors had synced.
    boots: Vec<BootId>,
    pub(crate) synced: Reach,
}

impl Mark {
    /// The mark for a new boot that found the disk at `found`, and whether synced writes are known to be
    /// missing, as the log's own `damaged` state or the old mark shows.
    pub(crate) fn begin(
        old: Option<Self>,
        disk: DiskId,
        found: Reach,
        damaged: bool,
        boot: BootId,
    ) -> (Self, bool) {
        let old = old.filter(|old| old.disk == disk);
        let matches = old.as_ref().and_then(|old| old.is_reached_by(found));
        let lost = damaged || matches == Some(false);
        let mut mark = match old {
            Some(old) if matches == Some(true) && !lost => Self { synced: found, ..old },
            _ => Self { disk, boots: Vec::new(), synced: Reach { boot, syncs: 0 } },
        };
        mark.boots.drain(..(mark.boots.len() + 1).saturating_sub(MAX_BOOTS));
        mark.boots.push(boot);
        (mark, lost)
    }

    pub(crate) fn is_unbroken_since(&self, boot: BootId) -> bool {
        self.boots.contains(&boot)
    }

    /// `None` if the disk was last written by a boot that this mark doesn't know. Counts of syncs alone
    /// would not do: a disk that was once put back has two histories with the same counts.
    fn is_reached_by(&self, found: Reach) -> Option<bool> {
        let place =
            |reach: Reach| Some((self.boots.iter().position(|&boot| boot == reach.boot)?, reach.syncs));
        Some(place(found)? >= place(self.synced)?)
    }
}
