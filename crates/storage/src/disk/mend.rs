//! Writes a tree's runs anew, with another replica's rows wherever its own can't be read.
//!
//! The runs reach some entry, and the other replica's rows are as of that entry or a later one that is committed here.
//! Every key that changed in between is in a newer run or a memtable, which hides what the mend writes for it.
//!
//! A mend takes from those rows only the keys that it can't look up itself. A person may have chosen this replica over the other.
//!
//! The old runs stay in use until the new one is whole. So a mend that waits for rows which nobody has costs nothing.
//!
//! A *salvage* is a mend of the memtables too, whose result is handed out as a copy. Its caller may leave keys out of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use ebb_protocol::ShardId;
use ebb_protocol::log::{EntryId, Position};
use ebb_protocol::store::{Layer, Place, RowPage, SalvageProgress, Store};

use super::jobs::{Report, Reporter, Subject};
use super::layers;
use super::replica::Replica;
use super::shadow::Shadow;
use super::table::label::Cover;
use super::table::{Fault, TableCache, TableKey, TableWriter};
use super::tree::{Run, Tree, newest_value};
use super::{DiskCopy, DiskStore};
use crate::row::Row;

const PAGE_BYTES: usize = 1 << 20;

pub struct Mend {
    incarnation: u64,
    is_salvage: bool,
    /// A salvage's end.
    result: Option<Result<Option<Run>, ()>>,
    /// The last entry in what it rewrites.
    flushed: u64,
    wanted: Option<Place>,
    /// This replica's layers that start there, once they are read, and other replicas'.
    own_layers: Option<Vec<Layer>>,
    layers: Vec<Layer>,
    /// Dropping it ends the job at its next hole.
    pages: mpsc::Sender<RowPage>,
}

pub type Mends = BTreeMap<ShardId, Mend>;

/// The job's part.
pub struct Mender {
    pub subject: Subject,
    pub tree: Tree,
    cover: Option<Cover>,
    pages: mpsc::Receiver<RowPage>,
}

/// The new run, or `None` if the mend was called off.
pub type Mended = Result<Option<Option<Run>>, Fault>;

impl Mender {
    pub fn run(
        &self,
        table_cache: &Arc<TableCache>,
        reporter: &Reporter,
        is_closing: impl Fn() -> bool,
    ) -> Mended {
        let mut writer = TableWriter::new(table_cache).covering(self.cover.clone());
        let mut next = Some((self.subject.ranks.start, Bytes::new()));
        while let Some(from) = next {
            let page = self.tree.rows(&from, self.subject.ranks.end, PAGE_BYTES).or_else(|bad| {
                reporter.report(None, Report::Damaged(bad));
                reporter.report(None, Report::ReachedHole(self.subject.clone(), from));
                self.pages.recv().map(|page| self.with_own_rows(page))
            });
            let Some(page) = page.ok().filter(|_| !is_closing()) else { return Ok(None) };
            let rows = page.rows.into_iter().map(|((rank, key), value)| Row::new(rank, key, Some(value)));
            for row in Vec::from_iter(rows) {
                row.check();
                writer.push(row).map_err(Fault::Output)?;
            }
            next = page.next;
        }
        Ok(Some(Run::new(
            writer.finish().map_err(Fault::Output)?,
            Shadow::default(),
            Some(self.tree.flushed),
        )))
    }

    /// Another replica's page, with this one's answer for each key that it has one for.
    fn with_own_rows(&self, page: RowPage) -> RowPage {
        let RowPage { from, next, .. } = &page;
        let is_in_page =
            |place: &Place| place.0 < self.subject.ranks.end && next.as_ref().is_none_or(|it| place < it);
        let theirs = BTreeMap::from_iter(page.rows.iter().cloned());
        let mut places = BTreeSet::from_iter(theirs.keys().cloned());
        for memtable in &self.tree.memtables {
            let own = memtable.rows_from(from.0).map(|row| (row.rank, row.key));
            places.extend(own.skip_while(|place| place < from).take_while(is_in_page));
        }
        for run in &self.tree.runs {
            // After a bad block, the other replica's keys show where to go on.
            let mut start = Some(from.clone());
            while let Some(mut reached) = start.take() {
                for row in run.rows_from(reached.0, &reached.1.clone()) {
                    let Ok(row) = row else {
                        start = theirs
                            .range((Excluded(&reached), Unbounded))
                            .next()
                            .map(|(place, _)| place.clone());
                        break;
                    };
                    let place = (row.rank, row.key);
                    if !is_in_page(&place) {
                        break;
                    }
                    places.insert(place.clone());
                    reached = place;
                }
            }
        }
        let row = |place: Place| {
            let in_memory = self.tree.memtables.iter().find_map(|memtable| memtable.get(place.0, &place.1));
            let in_runs = || newest_value(self.tree.tables_for(place.0), &TableKey::new(place.0, &place.1));
            let own = in_memory.map_or_else(in_runs, Ok);
            let value = own.unwrap_or_else(|_| theirs.get(&place).cloned())?;
            Some((place, value))
        };
        RowPage { rows: places.into_iter().filter_map(row).collect(), ..page }
    }
}

impl DiskStore {
    pub(super) fn go_on_mending(&mut self, shard: ShardId) -> Option<Place> {
        self.mends.retain(|id, mend| *id != shard || !mend.is_salvage);
        if self.has_holes(shard) && self.housekeeping.retry_at.is_none() && self.has_room_to_mend(shard) {
            self.start_mend(shard, false);
        }
        self.wanted_by_mend(shard)
    }

    pub(super) fn go_on_salvaging(
        &mut self,
        shard: ShardId,
        position: Position,
    ) -> SalvageProgress<DiskCopy> {
        let checksum = self.replica(shard).tree.applied_checksum;
        let clock = self.replicas[&shard].tree.clock.clone();
        let applied = self.replicas[&shard].tree.applied;
        let Some(mend) = self.mend_of(shard).filter(|mend| mend.is_salvage && mend.flushed == applied) else {
            self.mends.remove(&shard);
            if !self.has_room_to_mend(shard) {
                return SalvageProgress::Impossible;
            }
            self.start_mend(shard, true);
            return SalvageProgress::Writing;
        };
        let Some(result) = mend.result.take() else {
            return self.wanted_by_mend(shard).map_or(SalvageProgress::Writing, SalvageProgress::Needs);
        };
        self.mends.remove(&shard);
        let copy = |run| DiskCopy {
            is_remote: false,
            shard,
            position,
            checksum,
            clock,
            runs: Vec::from_iter(run),
            bad_tables: Vec::new(),
        };
        result.map(copy).map_or(SalvageProgress::Impossible, SalvageProgress::Ready)
    }

    fn has_room_to_mend(&self, shard: ShardId) -> bool {
        self.replicas[&shard].tree.space().live <= self.table_cache.volume.room()
    }

    /// Unless a compaction or an earlier mend is still at work on a run.
    fn start_mend(&mut self, shard: ShardId, is_salvage: bool) {
        if self.replicas[&shard].tree.runs.iter().any(|run| run.compacting) {
            return;
        }
        let Replica { tree: own, incarnation, .. } = self.replicas.change(shard);
        own.runs.iter_mut().for_each(|run| run.compacting = true);
        let tree = match is_salvage {
            true => Tree { memtables: own.memtables.clone(), ..Tree::new(own.runs.clone(), own.applied) },
            false => Tree::new(own.runs.clone(), own.flushed),
        };
        let (incarnation, flushed, (pages, taken)) = (*incarnation, tree.flushed, mpsc::channel());
        let mend = Mend {
            incarnation,
            is_salvage,
            result: None,
            flushed,
            wanted: None,
            own_layers: None,
            layers: Vec::new(),
            pages,
        };
        self.mends.insert(shard, mend);
        let replica = &self.replicas[&shard];
        let subject = Subject::of(shard, replica, self.sharding);
        // A salvage may lack keys, so its tables must never pass for the shard as it was at some entry.
        let through = replica.flushed_entry().filter(|_| !is_salvage);
        let cover = through.map(|through| subject.cover_of_rows((EntryId::default(), through)));
        self.jobs.mend(Mender { subject, tree, cover, pages: taken });
    }

    /// The mend of the tree that the shard has now.
    fn mend_of(&mut self, shard: ShardId) -> Option<&mut Mend> {
        self.mends.get_mut(&shard).filter(|mend| mend.incarnation == self.replicas[&shard].incarnation)
    }

    /// Nothing is asked for, and so nothing given up, before its own layers are at hand.
    fn wanted_by_mend(&mut self, shard: ShardId) -> Option<Place> {
        let from = self.mend_of(shard)?.wanted.clone()?;
        if self.mend_of(shard)?.own_layers.is_none() {
            let own = self.layers(shard, &from, PAGE_BYTES).ok()?;
            self.mend_of(shard)?.own_layers = Some(own);
        }
        Some(from)
    }

    pub(super) fn reached_hole(&mut self, subject: Subject, from: Place) {
        if let Some(mend) = self.mend_of(subject.shard).filter(|it| it.incarnation == subject.incarnation) {
            (mend.wanted, mend.own_layers, mend.layers) = (Some(from), None, Vec::new());
            self.damage_news.push(subject.shard);
        }
    }

    pub(super) fn give_to_mend(&mut self, shard: ShardId, page: RowPage) {
        let committed = self.state(shard).committed;
        let Some(mend) = self.mend_of(shard).filter(|_| page.index <= committed) else { return };
        if page.index < mend.flushed {
            // The runs above the bad one may have all that has changed since.
            self.give_layer_to_mend(
                shard,
                Layer { after: 0, through: page.index, page, deleted: Vec::new() },
            );
        } else if mend.wanted.take_if(|wanted| *wanted == page.from).is_some() {
            // A job that has failed is about to say so.
            let _ = mend.pages.send(page);
        }
    }

    pub(super) fn give_layer_to_mend(&mut self, shard: ShardId, layer: Layer) {
        let Some(from) = self.wanted_by_mend(shard).filter(|wanted| *wanted == layer.page.from) else {
            return;
        };
        if layer.page.index > self.state(shard).committed {
            return;
        }
        let own = self.layers(shard, &from, PAGE_BYTES);
        let Some(mend) = self.mend_of(shard) else { return };
        mend.layers.retain(|kept| kept.after < layer.after || kept.through > layer.through);
        mend.layers.push(layer);
        mend.own_layers = own.ok().or(mend.own_layers.take());
        if let Some(page) = layers::stack(mend.own_layers.iter().flatten().chain(&mend.layers), mend.flushed)
        {
            self.give_to_mend(shard, page);
        }
    }

    pub(super) fn call_off_needless_mends(&mut self) {
        for shard in Vec::from_iter(self.mends.keys().copied()) {
            if !self.has_holes(shard) || self.mend_of(shard).is_none() {
                self.mends.remove(&shard);
            }
        }
    }

    /// It had the oldest `runs`.
    pub(super) fn finish_mend(&mut self, subject: Subject, runs: usize, mended: Mended) {
        let (shard, Some(replica)) = (subject.shard, self.unchanged(&subject)) else { return };
        let inputs = replica.tree.runs.len() - runs..;
        replica.tree.runs[inputs.clone()].iter_mut().for_each(|run| run.compacting = false);
        self.damage_news.push(shard);
        let result = mended.map_err(|fault| self.take_fault(fault)).transpose();
        match (self.mends.remove(&shard), result) {
            (Some(mend), result @ Some(_)) if mend.is_salvage => {
                self.mends.insert(shard, Mend { result, ..mend });
            }
            (Some(_), Some(Ok(run))) => {
                self.replicas.change(shard).tree.runs.splice(inputs, run);
                self.log_manifest(shard);
                tracing::info!(%shard, "mended the shard's damaged tables");
            }
            _ => {}
        }
    }
}
