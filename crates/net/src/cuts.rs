//! Network partitions for `ebb chaos`, without root: a file names who may not send to whom.
//!
//! A cut holds a sender's bytes back, as a real one does, and they flow again once it heals. The same file
//! names members that are to act slow.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex, PoisonError, Weak, mpsc};
use std::time::Duration;

use ebb_protocol::MemberId;
use ebb_protocol::waits::RETRANSMISSION;
use serde::{Deserialize, Serialize};

pub const CUTS_FORMAT: u32 = 1;

/// The file is looked for at most this often, and only by a process that is sending.
const RECHECK: Duration = Duration::from_millis(200);

/// The content of the file, as JSON. Replace it atomically, and remove it to heal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cuts {
    pub format: u32,
    pub cuts: Vec<Partition>,
    #[serde(default)]
    pub drags: BTreeMap<MemberId, Drag>,
}

impl Default for Cuts {
    fn default() -> Self {
        Self { format: CUTS_FORMAT, cuts: Vec::new(), drags: BTreeMap::new() }
    }
}

/// How much slower than it could be a member is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Drag {
    pub disk: Duration,
    pub link: Duration,
    pub loss_percent: f64,
}

impl Drag {
    fn delay_of_a_packet(&self) -> Duration {
        let is_lost = rand::random_range(0.0..100.0) < self.loss_percent;
        self.link.saturating_add(RETRANSMISSION * is_lost.into())
    }
}

/// Nothing that one of `from` sends reaches one of `to`. [`OPERATOR`](crate::OPERATOR) may be in either.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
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
    seen: Mutex<Cuts>,
}

/// One thread reads them all, so that no event loop waits for a disk.
static FOLLOWED: LazyLock<mpsc::Sender<Weak<CutsFile>>> = LazyLock::new(|| {
    let (sender, new) = mpsc::channel::<Weak<CutsFile>>();
    let follow = move || {
        let mut files = Vec::new();
        loop {
            std::thread::sleep(RECHECK);
            files.extend(new.try_iter());
            files.retain(|file| file.upgrade().inspect(|file| file.refresh()).is_some());
        }
    };
    std::thread::Builder::new().name("cuts".into()).spawn(follow).expect("a process can start a thread");
    sender
});

impl CutsFile {
    pub(crate) fn beside(directory: &Path) -> Arc<Self> {
        let file = Arc::new(Self { path: Cuts::path_beside(directory), seen: Mutex::default() });
        file.refresh();
        FOLLOWED.send(Arc::downgrade(&file)).expect("that thread never ends");
        file
    }

    fn consult<T>(&self, look: impl FnOnce(&Cuts) -> T) -> T {
        look(&self.seen.lock().unwrap_or_else(PoisonError::into_inner))
    }

    fn refresh(&self) {
        let file = std::fs::read(&self.path).ok().and_then(|json| serde_json::from_slice::<Cuts>(&json).ok());
        let cuts = file.filter(|file| file.format == CUTS_FORMAT).unwrap_or_default();
        *self.seen.lock().unwrap_or_else(PoisonError::into_inner) = cuts;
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
        let is_between = |cut: &Partition| cut.from.contains(&self.from) && cut.to.contains(&self.to);
        !self.consult(|file| file.cuts.iter().any(is_between))
    }

    /// How long to hold the next packet back.
    pub fn delay(&self) -> Duration {
        self.consult(|file| {
            let drags = [self.from, self.to].into_iter().filter_map(|member| file.drags.get(&member));
            drags.map(Drag::delay_of_a_packet).max().unwrap_or_default()
        })
    }

    /// Waits out a [`Self::delay`], unless the link is healed meanwhile.
    pub async fn hold_back(&self, mut left: Duration) {
        while !left.is_zero() {
            tokio::time::sleep(left.min(Duration::from_secs(1))).await;
            left = left.saturating_sub(Duration::from_secs(1)).min(self.delay());
        }
    }

    /// What to add to each of the sender's syncs.
    pub(crate) fn disk_drag(&self) -> Duration {
        self.consult(|file| file.drags.get(&self.from).map(|drag| drag.disk).unwrap_or_default())
    }

    fn consult<T: Default>(&self, look: impl FnOnce(&Cuts) -> T) -> T {
        self.file.as_ref().map(|file| file.consult(look)).unwrap_or_default()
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
