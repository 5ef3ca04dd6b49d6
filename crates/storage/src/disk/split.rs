//! Splits replicas without reading or writing a table.
//!
//! Rows are in slot order, so each side takes the tables that reach into its slots, and shares those that cross the
//! boundary. A run with such a table is *clipped*: its size counts only its own part, and it is later *trimmed*, by
//! writing that part of those tables again. Until then the other side's rows are never seen, since no key of theirs
//! is asked for, a scan stops at the shard's end, and flushes and compactions drop them.
//!
//! A run that has none of the shard's rows is dropped. The [labels](super::table::label) of the run above it must then
//! reach back further, so that run is clipped too, and its trim writes it again.
//!
//! Trims are small, because a compaction whose output is large starts a new table where the shard would split next.
//!
//! Each side logs the recent entries again. A member that has missed many splits would do so a thousand times over, so it
//! first moves them into files, which all sides share. Only then does a split wait for the disk.
//!
//! All that a split logs goes in one frame, so a crash keeps the whole of it or none.

use std::ops::Range;
use std::sync::Arc;

use ebb_protocol::ShardId;
use ebb_protocol::sharding::Sharding;
use serde::{Deserialize, Serialize};

use super::backlog::Backlog;
use super::log::record::{Manifest, Record};
use super::replica::Replica;
use super::shadow::Shadow;
use super::table::{Table, TableMeta};
use super::tree::{Run, RunMeta, Tree};
use super::{DiskStore, push_local};

/// A replica is flushed before it gets more new shards than this at once.
const MOST_UNFLUSHED_FORKS: usize = 7;

/// What a run needs to know if its first or last table has rows of other shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clip {
    /// The shard's ranks.
    pub own: Range<u64>,
    /// The last table's ranks end before this.
    pub end: u64,
}

impl Clip {
    /// For a run that has only the shard's own rows, and whose labels a trim should look at.
    pub fn of_whole(own: &Range<u64>) -> Self {
        Self { own: own.clone(), end: own.end }
    }

    /// About how much of each table is the shard's own. Only a table that is wholly its own has 1.
    pub fn shares(&self, tables: &[Arc<Table>]) -> impl Iterator<Item = f64> {
        spans(tables.iter().map(|table| table.meta.first_rank), self.end).map(|span| {
            if self.own.start <= span.start && span.end <= self.own.end {
                return 1.0;
            }
            let overlap = span.end.min(self.own.end).saturating_sub(span.start.max(self.own.start));
            (overlap as f64 / span.end.saturating_sub(span.start).max(1) as f64).min(1.0_f64.next_down())
        })
    }
}

/// The ranks within which each table's rows lie.
fn spans(starts: impl Iterator<Item = u64> + Clone, end: u64) -> impl Iterator<Item = Range<u64>> {
    starts.clone().zip(starts.skip(1).chain([end])).map(|(start, end)| start..end)
}

/// Those of a run's tables, which end before `end`, that reach into `own`.
fn tables_within<T: Clone>(
    tables: &[T],
    first_rank: fn(&T) -> u64,
    end: u64,
    own: &Range<u64>,
) -> Option<(Vec<T>, Option<Clip>)> {
    let spans = spans(tables.iter().map(first_rank), end);
    let reaches_in = |span: &Range<u64>| span.start < own.end && span.end > own.start;
    let (tables, spans): (Vec<_>, Vec<_>) =
        tables.iter().cloned().zip(spans).filter(|(_, span)| reaches_in(span)).unzip();
    let (start, end) = (spans.first()?.start, spans.last()?.end);
    Some((tables, (start < own.start || end > own.end).then(|| Clip { own: own.clone(), end })))
}

/// What is left of these runs, newest first, within `own`. No run loses a clip, since its labels may still need the trim.
fn runs_within<R>(
    runs: &[R],
    own: &Range<u64>,
    within: impl Fn(&R) -> Option<R>,
    was_clipped: fn(&R) -> bool,
    clip: fn(&mut R) -> &mut Option<Clip>,
) -> Vec<R> {
    let (mut kept, mut is_over_a_gap) = (Vec::new(), false);
    for whole in runs.iter().rev() {
        let mut part = within(whole);
        if let Some(part) = part.as_mut().filter(|_| is_over_a_gap || was_clipped(whole)) {
            clip(part).get_or_insert_with(|| Clip::of_whole(own));
        }
        is_over_a_gap = part.is_none();
        kept.extend(part);
    }
    kept.reverse();
    kept
}

impl Manifest {
    /// What a split logs for the side with the ranks `own`, of a shard whose ranks ended at `old_end`.
    pub fn within(&self, own: &Range<u64>, old_end: u64) -> Self {
        let within = |run: &RunMeta| run.within(own, old_end);
        let runs = runs_within(&self.runs, own, within, |run| run.clip.is_some(), |run| &mut run.clip);
        Self { runs, ..self.clone() }
    }
}

impl RunMeta {
    /// The same for one run, unless it has nothing there.
    pub fn within(&self, own: &Range<u64>, old_end: u64) -> Option<Self> {
        let bytes =
            |tables: &[TableMeta]| tables.iter().map(|table| table.bytes).fold(0, u64::saturating_add);
        let end = self.clip.as_ref().map_or(old_end, |clip| clip.end);
        let (tables, clip) = tables_within(&self.tables, |it| it.first_rank, end, own)?;
        let part = |whole| part_of(whole, bytes(&tables), bytes(&self.tables));
        let shadow = Shadow { rows: part(self.shadow.rows), bytes: part(self.shadow.bytes) };
        Some(Self { tables, shadow, clip, last_entry: self.last_entry })
    }
}

impl Run {
    /// Each table, and whether it has rows of other shards.
    pub fn tables_to_trim(&self) -> Vec<(&Arc<Table>, bool)> {
        let shares = self.clip.iter().flat_map(|clip| clip.shares(&self.tables));
        self.tables.iter().zip(shares.map(|share| share < 1.0)).collect()
    }

    /// The part that a shard with the ranks `own` takes, from one whose ranks ended at `old_end`.
    pub fn within(&self, own: &Range<u64>, old_end: u64) -> Option<Self> {
        let end = self.clip.as_ref().map_or(old_end, |clip| clip.end);
        let (tables, clip) = tables_within(&self.tables, |it| it.meta.first_rank, end, own)?;
        let mut run = Self::clipped(tables, Shadow::default(), clip, self.last_entry)?;
        let part = |whole| part_of(whole, run.bytes, self.bytes);
        run.shadow = Shadow { rows: part(self.shadow.rows), bytes: part(self.shadow.bytes) };
        Some(run)
    }
}

fn part_of(whole: u64, numerator: u64, denominator: u64) -> u64 {
    (u128::from(whole) * u128::from(numerator.min(denominator)) / u128::from(denominator.max(1))) as u64
}

/// The ranks that a shard had when it was split off. Its entries from before then have only those rows.
pub fn first_ranks(sharding: Sharding, child: ShardId) -> Range<u64> {
    sharding.with_count(usize::from(child.0) + 1).ranks(child)
}

impl Replica {
    /// The tree's part within `own`, and about what its memtables cost.
    fn tree_within(&self, own: &Range<u64>, old_end: u64) -> (Tree, u64) {
        let within = |run: &Run| run.within(own, old_end);
        let tree = Tree {
            memtables: self.tree.memtables.iter().map(|memtable| Arc::new(memtable.within(own))).collect(),
            runs: runs_within(&self.tree.runs, own, within, |run| run.clip.is_some(), |run| &mut run.clip),
            own: Some(own.clone()),
            clock: self.tree.clock.clone(),
            ..self.tree
        };
        let bytes = |tree: &Tree| tree.memtables.iter().map(|memtable| memtable.bytes).sum();
        // A side that got no rows still has entries that only a flush lets go.
        let least = self.unflushed_cost.min(1);
        let cost = part_of(self.unflushed_cost, bytes(&tree), bytes(&self.tree)).max(least);
        (tree, cost)
    }
}

impl DiskStore {
    pub(super) fn split_replicas(&mut self, sharding: Sharding) {
        let before = sharding.with_count(self.sharding.count());
        for parent in ebb_protocol::store::Store::shards(self) {
            let forks = sharding.descendants(parent, before.count()).count();
            if forks > MOST_UNFLUSHED_FORKS && self.replicas[&parent].backlog.first_recent().is_some() {
                self.flush_now(parent);
            }
        }
        push_local(&mut self.log, std::mem::replace(&mut self.sharding, sharding), &Record::Split(sharding));
        for parent in ebb_protocol::store::Store::shards(self) {
            let (old, own) = (before.ranks(parent), sharding.ranks(parent));
            if old == own {
                continue;
            }
            sharding.descendants(parent, before.count()).for_each(|child| self.fork(parent, child, old.end));
            let replica = self.replica(parent);
            let (tree, cost) = replica.tree_within(&own, old.end);
            replica.start_over();
            (replica.tree, replica.unflushed_cost) = (tree, cost);
            self.log_manifest(parent);
        }
        self.housekeeping.due = true;
    }

    /// The child's recent entries are logged under its own id, with only the rows that it had when it was made. The
    /// parent's stay whole, so a start can make the child's from them if these are lost.
    fn fork(&mut self, parent: ShardId, child: ShardId, old_end: u64) {
        let last_shared = self.replicas[&parent].state.log.last().epoch;
        self.log.push(&Record::Fork { half: child, parent, last_shared });
        let (now, parent) = (self.now(), &self.replicas[&parent]);
        let first_ranks = first_ranks(self.sharding, child);
        let mut backlog = Backlog::new(parent.backlog.spills.clone());
        for stored in parent.backlog.recent(0, u64::MAX) {
            let stored = backlog.arena.keep(&stored.entry().within(&first_ranks));
            self.log.push(&Record::Repeat(child, stored.encoded()));
            self.clock += backlog.push(stored);
        }
        let (tree, unflushed_cost) = parent.tree_within(&self.sharding.ranks(child), old_end);
        let replica = Replica {
            state: parent.state.clone(),
            tree,
            treeless: parent.treeless,
            oldest: backlog.first_recent().map(|_| now),
            backlog,
            unflushed_cost,
            incarnation: rand::random(),
            ..Replica::default()
        };
        self.replicas.replace(child, replica);
        self.log_manifest(child);
    }
}
