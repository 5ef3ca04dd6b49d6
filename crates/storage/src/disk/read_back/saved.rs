//! Keeps passes among the high-water marks, so that they outlast the process. Losing them costs only time.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use ebb_files::BlockFormat;
use ebb_protocol::BootId;
use procfs::sys::kernel::random::boot_id as kernel_boot;

use super::File;
use crate::disk::volume::remove_on_failure;
use crate::high_water::HighWaterMark;
use crate::passes::Passes;

/// The tag ends in the format's version.
const BLOCK: BlockFormat = BlockFormat { tag: *b"Pas1", seed: 0 };

pub struct SavedPasses {
    /// With the kernel's name for its boot.
    file: Option<(fs::File, String)>,
    boot: BootId,
}

impl SavedPasses {
    /// Gives back an earlier process's passes, if neither the host nor its disk has changed since.
    pub(super) fn open(
        high_water_dir: &Path,
        high_water: &HighWaterMark,
        boot: BootId,
    ) -> (Self, Passes<File>) {
        let (path, kernel) = (high_water_dir.join("passes"), kernel_boot().ok());
        let bytes = fs::read(&path).unwrap_or_default();
        let found: Option<(String, BootId, _)> =
            BLOCK.body(&bytes).and_then(|body| postcard::from_bytes(body).ok());
        let found = found.filter(|(theirs, writer, _)| {
            Some(theirs) == kernel.as_ref() && high_water.is_unbroken_since(*writer)
        });
        let saved = Self { file: ebb_files::open_private(&path).ok().zip(kernel), boot };
        remove_on_failure(path);
        (saved, found.map(|(.., passes)| passes).unwrap_or_default())
    }

    pub(super) fn write(&self, passes: &Passes<File>) {
        if let Some((file, kernel)) = &self.file {
            // What is there may have been voided.
            let _ = file
                .write_all_at(&BLOCK.encode(&(kernel, self.boot, passes)), 0)
                .or_else(|_| file.set_len(0));
        }
    }
}

#[cfg(test)]
ebb_pins::pin! { postcard: Passes<File>; }
