//! Writes a tree's runs anew, with another replica's rows wherever its own can't be read.
//!
//! The runs reach some entry, and the other replica's rows are as of that entry or a later one that is committed here.
//! Every key that changed in between is in a newer run or a memtable, which hides what the mend writes for it.
//!
//! The old runs stay in use until the new one is whole. So a mend that waits for rows which nobody has costs nothing.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use ebb_protocol::ShardId;
use ebb_protocol::store::{Layer, Place, RowPage, Store};

use super::DiskStore;
use super::jobs::{Report, Reporter, Subject};
use super::layers;
use super::shadow::Shadow;
use super::table::{Fault, TableCache, TableWriter};
use super::tree::{Run, Tree};
use crate::memtable::Row;

const PAGE_BYTES: usize = 1 << 20;

pub struct Mend {
    incarnation: u64,
    /// The last entry in the runs.
    flushed: u64,
    wanted: Option<Place>,
    /// Other replicas' layers that start there.
    layers: Vec<Layer>,
    /// Dropping it ends the job at its next hole.
    pages: mpsc::Sender<RowPage>,
}

pub type Mends = BTreeMap<ShardId, Mend>;

/// The job's part.
pub struct Mender {
    pub subject: Subject,
    pub tree: Tree,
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
        let mut writer = TableWriter::new(table_cache).up_to_entry(Some(self.tree.flushed));
        let mut next = Some((self.subject.ranks.start, Bytes::new()));
        while let Some(from) = next {
            let page = self.tree.rows(&from, self.subject.ranks.end, PAGE_BYTES).or_else(|_| {
                reporter.report(None, Report::ReachedHole(self.subject.clone(), from));
                self.pages.recv()
            });
            let Some(page) = page.ok().filter(|_| !is_closing()) else { return Ok(None) };
            for ((rank, key), value) in page.rows {
                writer.push(Row { rank, key, value: Some(value) }).map_err(Fault::Output)?;
            }
            next = page.next;
        }
        Ok(Some(Run::new(writer.finish().map_err(Fault::Output)?, Shadow::default())))
    }
}

impl DiskStore {
    pub(super) fn start_mend(&mut self, shard: ShardId) {
        let tree = &self.replicas[&shard].tree;
        let must_wait = tree.runs.iter().any(|run| run.merging) || self.housekeeping.waits_to_retry;
        if must_wait || tree.space().live > self.table_cache.volume.room() {
            return;
        }
        let replica = self.replicas.change(shard);
        replica.tree.runs.iter_mut().for_each(|run| run.merging = true);
        let (incarnation, flushed) = (replica.incarnation, replica.tree.flushed);
        let (sender, pages) = mpsc::channel();
        self.mends
            .insert(shard, Mend { incarnation, flushed, wanted: None, layers: Vec::new(), pages: sender });
        let subject = Subject { shard, ranks: self.sharding.ranks(shard), incarnation };
        self.jobs.mend(Mender { subject, tree: Tree::new(replica.tree.runs.clone(), flushed), pages });
    }

    /// The mend of the tree that the shard has now.
    fn mend_of(&mut self, shard: ShardId) -> Option<&mut Mend> {
        self.mends.get_mut(&shard).filter(|mend| mend.incarnation == self.replicas[&shard].incarnation)
    }

    pub(super) fn wanted_by_mend(&mut self, shard: ShardId) -> Option<Place> {
        self.mend_of(shard)?.wanted.clone()
    }

    pub(super) fn reached_hole(&mut self, subject: Subject, from: Place) {
        if let Some(mend) = self.mend_of(subject.shard).filter(|it| it.incarnation == subject.incarnation) {
            (mend.wanted, mend.layers) = (Some(from), Vec::new());
            self.damage_news.push(subject.shard);
        }
    }

    pub(super) fn give_to_mend(&mut self, shard: ShardId, page: RowPage) {
        let committed = self.state(shard).committed;
        if let Some(mend) =
            self.mend_of(shard).filter(|mend| (mend.flushed..=committed).contains(&page.index))
            && mend.wanted.take_if(|wanted| *wanted == page.from).is_some()
        {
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
        if let Some(page) = layers::stack(own.iter().chain(&mend.layers), mend.flushed) {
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
        replica.tree.runs[inputs.clone()].iter_mut().for_each(|run| run.merging = false);
        match mended {
            Ok(Some(run)) => {
                replica.tree.runs.splice(inputs, run);
                self.log_manifest(shard);
                tracing::info!(%shard, "mended the shard's damaged tables");
            }
            Ok(None) => {}
            Err(fault) => self.take_fault(fault),
        }
        self.mends.remove(&shard);
        self.damage_news.push(shard);
    }
}
