//! Brings what every lookup needs into memory after a start, in large reads, before clients ask for it page by page.
//!
//! A key's way leads through the filters of a dozen tables, and the index of one. So the tables are opened first, then
//! the filters are read, and then the indexes. Every run is asked about as often, so the smallest go first.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use itertools::{Itertools, iproduct};
use lsm_tree::table::BlockHandle;

use super::{BLOCK_BYTES, BadTable, Table, parity};
use crate::disk::direct::{READ_BYTES, open_for_small_reads};
use crate::disk::residency::Mapping;
use crate::disk::volume::spawn;
use crate::disk::{DiskStore, open_tables};

const THREADS: usize = 8;
/// Each thread gets at least this many tables, so that a few tables need only one.
const TABLES_FOR_A_THREAD: usize = 128;
/// With rows of 100 bytes or more, this part of a table's end has its index and filter.
const END_PART: u64 = 32;

#[derive(Clone, Copy)]
enum Step {
    Open,
    Filter,
    Index,
}

impl Table {
    fn preload(&self, step: Step) -> Result<(), BadTable> {
        let open = self.open()?;
        let region = match step {
            Step::Open => None,
            Step::Filter => open.regions.filter,
            Step::Index => open.regions.index,
        };
        let load = |it: BlockHandle| self.load(*it.offset()..*it.offset() + u64::from(it.size()));
        region.map_or(Ok(()), load).map_err(|error| self.bad(error))
    }

    /// This one read spares an opening several, and leaves nothing else to load of a small table. If it fails, the
    /// opening may not need the bad part.
    pub(super) fn load_end(&self) {
        let Some((last_page, _)) = parity::last_page(self.meta.bytes) else { return };
        let (body, most) = (last_page + BLOCK_BYTES as u64, READ_BYTES as u64);
        let start = body.saturating_sub((body / END_PART + 2 * BLOCK_BYTES as u64).min(most));
        let _ = self.load(start..if self.meta.bytes - start <= most { self.meta.bytes } else { body });
    }

    /// Has the kernel cache these bytes.
    fn load(&self, bytes: Range<u64>) -> io::Result<()> {
        let file = open_for_small_reads(&self.path())?;
        let pages = Mapping::of(&file, bytes.end).and_then(|mapping| mapping.pages(bytes.clone()));
        if pages.is_some_and(|pages| pages.iter().all(|page| page & 1 == 1)) {
            return Ok(());
        }
        let mut piece = vec![0; READ_BYTES];
        bytes.clone().step_by(READ_BYTES).try_for_each(|offset| {
            file.read_exact_at(&mut piece[..(bytes.end - offset).min(READ_BYTES as u64) as usize], offset)
        })
    }
}

impl DiskStore {
    /// A table that fails is left for a read or a scrub to find.
    pub(in crate::disk) fn preload_tables(&self) {
        let runs = self.replicas.values().filter(|it| !it.treeless).flat_map(|it| &it.tree.runs);
        let tables = runs.sorted_by_key(|run| run.bytes).flat_map(|run| &run.tables);
        let tables = Vec::from_iter(tables.take(open_tables::most()).map(Arc::downgrade));
        let steps =
            Vec::from_iter(iproduct!([Step::Open, Step::Filter, Step::Index], tables.iter().cloned()));
        let work = Arc::new((steps, AtomicUsize::new(0)));
        for work in std::iter::repeat_n(work, tables.len().div_ceil(TABLES_FOR_A_THREAD).min(THREADS)) {
            spawn("ebb-open", move || {
                let (steps, next) = &*work;
                while let Some((step, table)) = steps.get(next.fetch_add(1, Relaxed)) {
                    let _ = table.upgrade().map(|table| table.preload(*step));
                }
            });
        }
    }
}
