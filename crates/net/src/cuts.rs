//! Network partitions for `ebb chaos`, without root: a file names who may not send to whom.
//!
//! A cut holds a sender's bytes back, as a real one does, and they flow again once it heals.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use ebb_protocol::MemberId;
use serde::{Deserialize, Serialize};

pub const CUTS_FORMAT: u32 = 1;

/// The file is looked for at most this often, and only by a process that is sending.
const RECHECK: Duration = Duration::from_millis(200);

/// The content of the file, as JSON. Replace it atomically, and remove it to heal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cuts {
    pub format: u32,
    pub cuts: Vec<Cut>,
}

/// Nothing that one of `from` sends reaches one of `to`. [`OPERATOR`](crate::OPERATOR) may be in either.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub from: BTreeSet<MemberId>,
    pub to: BTreeSet<MemberId>,
}

impl Cuts {
    /// Where members that read this directory file look for cuts.
    pub fn path_beside(directory: &Path) -> PathBuf {
        directory.with_extension("cuts")
    }
}

#[derive(Debug)]
pub(crate) struct CutsFile {
    path: PathBuf,
    seen: Mutex<Option<(Instant, Vec<Cut>)>>,
}

impl CutsFile {
    pub(crate) fn beside(directory: &Path) -> Self {
        Self { path: Cuts::path_beside(directory), seen: Mutex::new(None) }
    }

    fn cuts(&self, from: MemberId, to: MemberId) -> bool {
        let mut seen = self.seen.lock().unwrap_or_else(PoisonError::into_inner);
        seen.take_if(|(at, _)| at.elapsed() >= RECHECK);
        let (_, cuts) = seen.get_or_insert_with(|| (Instant::now(), self.read()));
        cuts.iter().any(|cut| cut.from.contains(&from) && cut.to.contains(&to))
    }

    fn read(&self) -> Vec<Cut> {
        let file = std::fs::read(&self.path).ok().and_then(|json| serde_json::from_slice::<Cuts>(&json).ok());
        file.filter(|file| file.format == CUTS_FORMAT).map(|file| file.cuts).unwrap_or_default()
    }
}

/// One direction between two processes. Whoever writes to a peer's socket without a
/// [`FrameWriter`](crate::FrameWriter) asks it first. The default gate is always open.
#[derive(Clone, Debug, Default)]
pub struct Gate {
    pub(crate) file: Option<Arc<CutsFile>>,
    pub(crate) from: MemberId,
    pub(crate) to: MemberId,
}

impl Gate {
    pub fn is_open(&self) -> bool {
        !self.file.as_ref().is_some_and(|file| file.cuts(self.from, self.to))
    }

    pub async fn opened(&self) {
        while !self.is_open() {
            tokio::time::sleep(RECHECK).await;
        }
    }

    /// The opposite direction.
    pub fn reversed(&self) -> Self {
        Self { file: self.file.clone(), from: self.to, to: self.from }
    }
}
