//! Puts a damaged table right from its parity, durably. It keeps its name and checksum, so no manifest changes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;

use super::{Table, parity};
use crate::disk::direct;

impl Table {
    /// Repairs all that the parity allows, which may be nothing. An error means that a repair couldn't be written.
    pub fn repair(&self) -> io::Result<()> {
        // In place, it needs no room, and has a drive replace the sector. Not every device can.
        self.repair_in_place().or_else(|error| {
            self.uncache();
            let copy = self.readable_part()?;
            copy.repair_in_place()?;
            File::open(copy.path())?.sync_all()?;
            copy.verify().map_err(|_| error)?;
            fs::rename(copy.path(), self.path())?;
            self.close();
            self.table_cache.volume.sync_folder()
        })
    }

    /// The first round repairs the body, the second the parity, and the last must find nothing to do.
    fn repair_in_place(&self) -> io::Result<()> {
        for _ in 0..3 {
            let patches =
                direct::open_past_cache(&self.path()).map(|file| parity::patches(&file, &self.meta));
            let Some(patches) = patches.ok().filter(|patches| !patches.is_empty()) else { return Ok(()) };
            // A cached neighbour could be written back with a patch.
            self.uncache();
            let file = File::options().write(true).open(self.path())?;
            patches.iter().try_for_each(|(offset, bytes)| file.write_all_at(bytes, *offset))?;
            file.set_len(self.meta.bytes)?;
            file.sync_all()?;
            let (path, first) = (self.path(), patches[0].0);
            tracing::warn!(
                places = patches.len(),
                "repaired {} from its parity, from byte {first}",
                path.display()
            );
        }
        Err(io::Error::other("the disk doesn't keep what is written there"))
    }
}
