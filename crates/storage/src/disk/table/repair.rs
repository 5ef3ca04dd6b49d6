//! Puts a damaged table right from its parity, durably. It keeps its name and checksum, so no manifest changes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use super::footer::Tail;
use super::label::Label;
use super::{Table, TableCache, TableMeta, parity};
use crate::disk::block::invalid;
use crate::disk::direct::{self, open_for_small_reads};
use crate::disk::volume::Kind;

impl Table {
    /// Repairs all that the parity allows, which may be nothing. An error means that a repair couldn't be written.
    pub fn repair(&self) -> io::Result<()> {
        // In place, it needs no room, and has a drive replace the sector. Not every device can.
        self.repair_in_place().or_else(|error| {
            self.uncache();
            let copy = self.readable_part()?;
            let repaired = copy.repair_in_place();
            File::open(copy.path())?.sync_all()?;
            copy.verify_new().map_err(|_| repaired.err().unwrap_or(error))?;
            fs::rename(copy.path(), self.path())?;
            self.close();
            self.table_cache.volume.sync_folder()
        })
    }

    /// The label of a table that has this manifest, or none. Only one that has none is repaired for it.
    pub fn label_of(
        table_cache: &Arc<TableCache>,
        number: u64,
        named: Option<&TableMeta>,
    ) -> io::Result<Option<Label>> {
        let read = || {
            let file = open_for_small_reads(&table_cache.volume.path(Kind::Table, number))?;
            Label::read(&file, named.map_or(file.metadata()?.len(), |meta| meta.bytes))
        };
        read().or_else(|error| match named {
            Some(_) => Err(error),
            None => {
                Self::identify(table_cache, TableMeta { number, ..TableMeta::default() }).and_then(|_| read())
            }
        })
    }

    /// Adds the length and checksums of a file whose manifest is lost. A damaged one is replaced by a repaired copy, since
    /// it may be a link to a folder that must not change.
    pub fn identify(table_cache: &Arc<TableCache>, meta: TableMeta) -> io::Result<TableMeta> {
        let path = table_cache.volume.path(Kind::Table, meta.number);
        let meta = TableMeta { bytes: fs::metadata(&path)?.len(), checksum: 0, ..meta };
        let measure =
            |path: &Path| direct::open_past_cache(path).map(|file| parity::lost_checksum(&file, meta.bytes));
        let identified = |checksum, path: &Path| {
            let tail_checksum = Tail::read(&File::open(path)?, meta.bytes)?.checksum();
            io::Result::Ok(TableMeta { checksum, tail_checksum, ..meta })
        };
        if let Some((checksum, true)) = measure(&path)? {
            return identified(checksum, &path);
        }
        let mut copy = Self::in_log(table_cache, meta, &mut Default::default()).readable_part()?;
        let repaired = copy.path();
        File::options().write(true).open(&repaired)?.set_len(meta.bytes)?;
        copy.repair_in_place()?;
        (copy.meta.checksum, _) =
            measure(&repaired)?.ok_or_else(|| invalid("it is damaged beyond its parity"))?;
        copy.repair_in_place()?;
        let found = identified(copy.meta.checksum, &repaired)?;
        copy.meta.tail_checksum = found.tail_checksum;
        // Equal errors in a page and in its parity cancel out.
        copy.verify_blocks().map_err(|bad| invalid(bad.cause))?;
        File::open(&repaired)?.sync_all()?;
        fs::rename(&repaired, &path)?;
        table_cache.volume.sync_folder().map(|()| found)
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
