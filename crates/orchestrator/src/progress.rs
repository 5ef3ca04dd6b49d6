//! The bytes that each cluster had copied when it last answered, kept in a file so that `bytesMoved` doesn't fall if
//! the orchestrator restarts while the database is down. It is for showing, so a file that is lost is no error.

use std::{collections::BTreeMap, os::unix::fs::FileExt, path::PathBuf};

use ebb_files::BlockFormat;
use ebb_protocol::ClusterId;
use tokio::{sync::watch, task::spawn_blocking};

const FORMAT: BlockFormat = BlockFormat { tag: *b"EBP1", seed: 0 };

#[derive(Default)]
pub struct Progress(watch::Sender<BTreeMap<ClusterId, u64>>);

impl Progress {
    pub fn copied(&self, cluster: ClusterId) -> u64 {
        self.0.borrow().get(&cluster).copied().unwrap_or(0)
    }

    pub fn note(&self, cluster: ClusterId, copied: u64) {
        self.0.send_if_modified(|all| all.insert(cluster, copied) != Some(copied));
    }

    pub fn retain(&self, exists: impl Fn(&ClusterId) -> bool) {
        self.0.send_modify(|all| all.retain(|cluster, _| exists(cluster)));
    }

    /// Reads the file at once. The future keeps it current.
    pub fn keep_in(&self, path: PathBuf) -> impl Future<Output = ()> + use<> {
        let bytes = std::fs::read(&path).unwrap_or_default();
        self.0.send_replace(
            FORMAT.body(&bytes).and_then(|body| postcard::from_bytes(body).ok()).unwrap_or_default(),
        );
        let mut news = self.0.subscribe();
        async move {
            while news.changed().await.is_ok() {
                let (block, path) = (FORMAT.encode(&*news.borrow_and_update()), path.clone());
                // In place, since a rename waits for the disk.
                let _ = spawn_blocking(move || ebb_files::open_private(&path)?.write_all_at(&block, 0)).await;
            }
        }
    }
}
