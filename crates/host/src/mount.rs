//! A host's `volumes` may be a disk of its own, which can be mounted late. The bare mount point must not pass for that
//! disk gone empty, so the host's folder remembers that its volumes were on a mount.

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

use crate::host_dir::{HostDir, LABEL, children};

/// An empty file in the host's folder.
const NOTE: &str = "volumes-are-mounted";

impl HostDir {
    /// Fails while the disk that had the volumes is not mounted, and nothing has taken its place.
    pub fn check_mount(&self) -> Result<()> {
        let note = self.0.join(NOTE);
        ensure!(
            !note.exists() || self.is_mounted() || self.has_volumes(),
            "the disk that was at {} is not mounted; mount it or a new one, or remove {} to go on without",
            self.volumes().display(),
            note.display()
        );
        Ok(())
    }

    /// Remembers whether there are volumes on a mount.
    pub(crate) fn note_mount(&self) -> Result<()> {
        let note = self.0.join(NOTE);
        let (is_mounted, has_volumes) = (self.is_mounted(), self.has_volumes());
        let noted = match (is_mounted, has_volumes, note.exists()) {
            _ if is_mounted != self.is_mounted() => Ok(()),
            (true, true, false) => {
                ebb_files::open_private(&note).and_then(|_| ebb_files::sync_folder_of(&note))
            }
            (false, true, true) => std::fs::remove_file(&note),
            _ => Ok(()),
        };
        noted.with_context(|| format!("cannot change {}", note.display()))
    }

    fn is_mounted(&self) -> bool {
        let found = statx(CWD, self.volumes(), AtFlags::empty(), StatxFlags::empty());
        found.is_ok_and(|found| found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
    }

    fn has_volumes(&self) -> bool {
        children(&self.volumes()).any(|folder| folder.join(LABEL).exists())
    }
}
