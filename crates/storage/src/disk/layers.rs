//! Puts a page of rows together from replicas of which none can read it alone.
//!
//! A block of a small run spans much of a shard, and nothing says which keys a bad one had. But each run has the writes
//! of one stretch of the log. So a replica can still give the *layers* above and below a bad run, and layers from any
//! replicas that cover the whole log between them have the last write of every key.

use std::collections::BTreeMap;

use ebb_protocol::store::{Layer, Place, RowPage};

use super::tree::{Run, Tree, memtable_rows, newest_rows};
use crate::memtable::{self, Row};

impl Tree {
    /// A page of each series of runs that can be read at `from`. The memtables belong to the first.
    pub fn layers(&self, from: &Place, end: u64, max_bytes: usize) -> Vec<Layer> {
        let is_bad = |run: &Run| run.rows_from(from.0, &from.1).next().is_some_and(|row| row.is_err());
        let mut start = 0;
        let layer = |runs: &[Run]| {
            let (is_first, below) = (start == 0, self.runs.get(start + runs.len()));
            start += runs.len() + 1;
            let through = if is_first { self.applied } else { runs.first()?.last_entry? };
            let after = below.map_or(Some(0), |run| run.last_entry)?;
            let mut sources = memtable_rows(if is_first { &self.memtables } else { &[] }, from.0);
            sources.extend(runs.iter().map(|run| run.rows_from(from.0, &from.1)));
            let mut deleted = Vec::new();
            let rows = newest_rows(sources).inspect(|row| {
                if let Ok(Row { rank, key, value: None }) = row {
                    deleted.push((*rank, key.clone()));
                }
            });
            let page = memtable::row_page(rows, (self.applied, from), end, max_bytes).ok()?;
            Some(Layer { after, through, page, deleted })
        };
        self.runs.split(is_bad).filter_map(layer).collect()
    }
}

/// The rows as of entry `index` or a later one, if the layers, which start at one place, leave out no entry up to it.
pub fn stack<'a>(layers: impl Iterator<Item = &'a Layer> + Clone, index: u64) -> Option<RowPage> {
    let (mut newest_first, mut needed) = (Vec::new(), index);
    while needed > 0 {
        let has_it = |layer: &&Layer| layer.after < needed && needed <= layer.through;
        let layer = layers.clone().filter(has_it).min_by_key(|layer| layer.after)?;
        newest_first.push(layer);
        needed = layer.after;
    }
    let from = newest_first.first()?.page.from.clone();
    let next = newest_first.iter().filter_map(|layer| layer.page.next.clone()).min();
    let mut rows = BTreeMap::new();
    for layer in newest_first.into_iter().rev() {
        layer.deleted.iter().for_each(|place| _ = rows.remove(place));
        rows.extend(layer.page.rows.iter().cloned());
    }
    rows.retain(|place, _| next.as_ref().is_none_or(|next| place < next));
    Some(RowPage { index, from, rows: rows.into_iter().collect(), next })
}
