//! Puts a page of rows together from replicas of which none can read it alone.
//!
//! A block of a small run spans much of a shard, and nothing says which keys a bad one had. But each run has the writes
//! of one stretch of the log. So a replica can still give the *layers* above and below a bad run, and layers from any
//! replicas that cover the whole log between them have the last write of every key.

use std::collections::BTreeMap;

use ebb_protocol::store::{Layer, Place, RowPage};

use super::tree::{Run, Tree, memtable_rows, newest_rows};
use crate::memtable;
use crate::row::Row;

impl Tree {
    /// A page of each series of runs that can be read at `from`. The memtables belong to the first.
    pub fn layers(&self, from: &Place, end: u64, max_bytes: usize) -> Vec<Layer> {
        let is_bad = |run: &Run| run.rows_from(from.0, &from.1).next().is_some_and(|row| row.is_err());
        let mut start = 0;
        let layer = |runs: &[Run]| {
            let (is_first, below) = (start == 0, start + runs.len());
            start = below + 1;
            let through = if is_first { self.applied } else { runs.first()?.last_entry.unwrap_or(0) };
            // An earlier release's run doesn't know its last entry. A layer may claim fewer entries than it has, or none.
            let bound = |runs: &[Run]| runs.iter().rev().find_map(|run| run.last_entry);
            let after =
                self.runs.get(..=below).map_or(0, |runs| bound(runs).unwrap_or(self.flushed)).min(through);
            let mut sources = memtable_rows(if is_first { &self.memtables } else { &[] }, from.0);
            sources.extend(runs.iter().map(|run| run.rows_from(from.0, &from.1)));
            let mut deleted = Vec::new();
            let rows = newest_rows(sources).inspect(|row| {
                if let Ok(Row { rank, key, value: None, .. }) = row {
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use ebb_protocol::{BootId, ClusterId, MemberId};

    use super::*;
    use crate::disk::Options;
    use crate::disk::shadow::Shadow;
    use crate::disk::table::{TableCache, TableWriter};
    use crate::disk::volume::Volume;

    /// Entries 1 to 4 each have a run, and write their own key and key 0. The first three are from before an upgrade.
    fn layers_around(bad: u64) -> Vec<Layer> {
        let home = tempfile::tempdir().unwrap();
        let options = Options {
            dir: home.path().into(),
            origin: Default::default(),
            high_water_dir: home.path().into(),
            cluster: ClusterId(1),
            member: MemberId(1),
            boot: BootId(1),
            features: Default::default(),
            cache_bytes: 0,
            wake: Arc::new(|| {}),
        };
        let tables = Arc::new(TableCache::new(
            Arc::new(Volume::open(&options).unwrap()),
            0,
            1 << 20,
            options.features,
        ));
        let run = |entry: u64| {
            let mut writer = TableWriter::new(&tables);
            for rank in [0, entry] {
                writer.push(Row::new(rank, "key".into(), Some(entry.to_string().into()))).unwrap();
            }
            let run = Run::new(writer.finish().unwrap(), Shadow::default(), (entry >= 3).then_some(entry));
            if entry == bad {
                std::fs::write(run.as_ref()?.tables[0].path(), "").unwrap();
            }
            run
        };
        Tree::new((1..=4).rev().filter_map(run).collect(), 4).layers(&(0, Bytes::new()), u64::MAX, 1 << 20)
    }

    fn mended(bad: [u64; 2]) -> Option<Vec<Bytes>> {
        let page = stack(bad.map(layers_around).iter().flatten(), 4)?;
        Some(page.rows.into_iter().map(|(_, value)| value.bytes).collect())
    }

    #[test]
    fn a_bad_run_of_an_earlier_release_is_mended_from_a_tree_whose_bad_run_is_later() {
        [1, 2].into_iter().for_each(|old| assert_eq!(mended([old, 4]).unwrap(), ["4", "1", "2", "3", "4"]));
    }

    /// Nothing stored says how one replica's old runs lie against another's, so only a salvage may use these rows.
    #[test]
    fn the_rows_beneath_a_bad_run_of_an_earlier_release_are_given_as_of_no_entry() {
        let beneath = layers_around(2).pop().unwrap();
        assert_eq!((beneath.after, beneath.through, beneath.page.rows.len()), (0, 0, 2));
        assert!(mended([1, 2]).is_none());
    }
}
