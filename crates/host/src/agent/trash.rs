//! Frees the space of destroyed volumes in the background. Removing 36 volumes at once from one disk held
//! the other members' syncs for 50 to 125 ms each, for several seconds.

use std::path::PathBuf;
use std::sync::mpsc;

use anyhow::{Context, Result};
use tracing::warn;

use crate::host_dir::{HostDir, TRASH_PREFIX, children, is_trash};

/// Pauses are this many times as long as the steps, so that 15 hosts on one disk free about one file at a time.
const PATIENCE: u32 = 12;

pub(super) struct Trash {
    folder: PathBuf,
    filled: mpsc::SyncSender<()>,
}

impl Trash {
    /// Begins with whatever an earlier agent left.
    pub fn start(host: &HostDir) -> Result<Trash> {
        let (filled, wakes) = mpsc::sync_channel(1);
        let (trash, host) = (Trash { folder: host.volumes(), filled }, host.clone());
        let contents = move || {
            children(&host.volumes()).filter(|path| is_trash(path)).chain(children(&host.old_trash()))
        };
        let empty = move || {
            for volume in wakes.iter().flat_map(|()| contents()) {
                if let Err(error) = ebb_storage::remove_gently(&volume, PATIENCE) {
                    warn!("cannot remove {}: {error}", volume.display());
                }
            }
        };
        std::thread::Builder::new().name("trash".into()).spawn(empty).context("cannot start a thread")?;
        trash.empty_soon();
        Ok(trash)
    }

    /// A path to move a folder to, which nothing else in the trash has.
    pub fn place_for(&self, name: &str) -> PathBuf {
        self.folder.join(format!("{TRASH_PREFIX}{name}.{:08x}", rand::random::<u32>()))
    }

    pub fn empty_soon(&self) {
        // If the channel is full, a pass is due already.
        let _ = self.filled.try_send(());
    }
}
