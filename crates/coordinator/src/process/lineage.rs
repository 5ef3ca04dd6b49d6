//! The file in which a member keeps the highest lineage that it has heard of. It outlives a coordinator's log.

use std::io::ErrorKind;
use std::path::PathBuf;

use ebb_files::BlockFormat;
use ebb_protocol::Lineage;
use ebb_protocol::launch::MemberLaunch;

/// The tag ends in the format's version.
const BLOCK: BlockFormat = BlockFormat { tag: *b"Lin1", seed: 0 };

pub(super) struct LineageFile {
    path: PathBuf,
    pub kept: Lineage,
}

impl LineageFile {
    /// A member that has lost the file learns the lineage again from any other.
    pub fn open(launch: &MemberLaunch) -> Self {
        let path = launch.volume.join("lineage");
        let kept = match std::fs::read(&path) {
            Ok(bytes) => BLOCK.body(&bytes).and_then(|body| postcard::from_bytes(body).ok()),
            Err(error) => (error.kind() == ErrorKind::NotFound).then_some(0),
        };
        if kept.is_none() {
            tracing::warn!(?path, "can't read the lineage");
        }
        Self { path, kept: kept.unwrap_or(0) }
    }

    /// A full disk doesn't keep a member from its cluster, so a failure is left for the next call.
    pub async fn keep(&mut self, lineage: Lineage) {
        if lineage <= self.kept {
            return;
        }
        let path = self.path.clone();
        let write = tokio::task::spawn_blocking(move || ebb_files::replace(&path, &BLOCK.encode(&lineage)));
        match write.await.unwrap_or_else(|error| Err(error.into())) {
            Ok(()) => self.kept = lineage,
            Err(error) => tracing::warn!(%error, path = ?self.path, "can't write the lineage"),
        }
    }
}
