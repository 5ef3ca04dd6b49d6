//! One shard on this disk: its log's entries, its tree, and the rules that keep the two meeting.

mod hot_keys;

use std::cell::RefCell;
use std::sync::Arc;

use ebb_protocol::log::{Checksum, EntryId, Position};
use ebb_protocol::store::{ReplicaState, SyncId};

use self::hot_keys::HotKeys;
use super::backlog::{self, Backlog};
use super::entry::StoredEntry;
use super::log::record::Manifest;
use super::table::{Table, TableCache, TablesByNumber};
use super::tree::{Run, Tree};
use crate::rules;

/// Runs that a copy may keep from being compacted. The oldest have nearly all the bytes, and more would slow reads.
const MOST_HELD_RUNS: usize = 20;

/// A point in the process's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp {
    pub segment: u64,
    /// The cost of all the entries and manifests logged before it.
    pub clock: u64,
}

#[derive(Default)]
pub struct Replica {
    pub state: ReplicaState,
    pub tree: Tree,
    /// It has no tree that meets its log. Any files that it still has stay until a copy replaces them.
    pub treeless: bool,
    pub backlog: Backlog,
    /// The recent entries were all logged at or after this point.
    pub oldest: Option<Stamp>,
    /// The cost of the entries in the memtables.
    pub unflushed_cost: u64,
    pub released: bool,
    pub is_capped: bool,
    pub holds_files: bool,
    pub flushing: bool,
    /// The newest run was dropped during the flush, so the labels of the flush's tables will leave a gap.
    pub flush_has_lost_its_base: bool,
    /// A copy waits for it, or a segment that may have held recent entries has gone from the folder.
    pub must_flush: bool,
    /// The sync that makes good such a loss.
    pub repair: SyncId,
    /// The sync with its last manifest. Until then a restart needs the files that an earlier one names.
    pub manifest_sync: SyncId,
    /// Changes with the tree or the log as a whole, so that work on the old ones is thrown away.
    pub incarnation: u64,
    /// The tables in the last manifest that was logged.
    pub logged_tables: Vec<Arc<Table>>,
    /// Whether it is on the list of those that have changed.
    pub is_changed: bool,
    /// A read is no change of the replica.
    pub hot_keys: RefCell<HotKeys>,
}

impl Replica {
    /// The replica that a manifest describes, still without its recent entries.
    pub fn from_manifest(
        table_cache: &Arc<TableCache>,
        manifest: Manifest,
        found: &mut TablesByNumber,
    ) -> Self {
        let runs = manifest.runs.into_iter().filter_map(|run| Run::in_log(table_cache, run, found)).collect();
        let spills =
            manifest.spills.into_iter().map(|meta| Table::in_log(table_cache, meta, found)).collect();
        let mut replica = Self {
            treeless: manifest.state.log_only,
            state: manifest.state,
            tree: Tree {
                clock: manifest.clock,
                ..Tree::new(runs, manifest.flushed).with_checksum(manifest.checksum)
            },
            backlog: Backlog::new(spills),
            ..Self::default()
        };
        replica.logged_tables = replica.tables().cloned().collect();
        replica
    }

    pub fn manifest(&self) -> Manifest {
        Manifest {
            state: ReplicaState { log_only: self.treeless, ..self.state.clone() },
            flushed: self.tree.flushed,
            checksum: self.tree.flushed_checksum,
            clock: self.tree.clock.clone(),
            runs: self.tree.runs.iter().map(Run::meta).collect(),
            spills: self.backlog.spills.iter().map(|spill| spill.meta).collect(),
        }
    }

    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.tree.tables().chain(&self.backlog.spills)
    }

    pub fn tables_in_use(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.tree.tables().filter(|_| !self.treeless).chain(&self.backlog.spills)
    }

    /// The tables without which a restart would lack some of its writes. It also needs the log's segments from
    /// [`Self::oldest`] on, and the volume's identity.
    pub fn needed_tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.tree.tables().filter(|_| !self.treeless).chain(self.unflushed_spills())
    }

    /// Those with entries that no other file has.
    pub fn unflushed_spills(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.backlog.spills.iter().filter(|spill| backlog::last_index(spill) > self.tree.flushed)
    }

    /// The index of the last entry that the process's log doesn't have to supply.
    pub fn last_not_recent(&self) -> u64 {
        let spilled = self.backlog.spills.last().map_or(0, |spill| backlog::last_index(spill));
        spilled.max(self.state.log.base.index)
    }

    /// The last entry in its runs, unless it has no tree.
    pub fn flushed_entry(&self) -> Option<EntryId> {
        let position = self.state.log.position_at(self.tree.flushed).filter(|_| !self.treeless)?;
        Some(EntryId { position, checksum: self.tree.flushed_checksum })
    }

    /// Whether its next entry in memory shows that its log has another entry at that position.
    pub fn contradicts(&self, EntryId { position, checksum }: EntryId) -> bool {
        let mut next = self.backlog.recent(position.index, position.index + 1);
        next.any(|next| next.entry().previous().contradicts(checksum))
    }

    /// For a start that finds the next entry missing.
    pub fn cut_log_after(&mut self, last: u64) {
        let ReplicaState { log, committed, .. } = &mut self.state;
        let end = log.position_at(last).expect("the cut is within the log");
        log.ends.retain(|earlier| earlier.index < last);
        log.ends.extend((end != log.base).then_some(end));
        *committed = last.min(*committed);
    }

    pub fn memory(&self) -> u64 {
        self.backlog.memory().max(self.unflushed_cost)
    }

    /// A flush logs the uncommitted entries again, so it waits until it would free a fair part of what it writes.
    pub fn is_worth_a_flush(&self) -> bool {
        let uncommitted = self.backlog.memory_after(self.state.committed);
        let freed = self.unflushed_cost.max(self.backlog.memory() - uncommitted);
        !self.flushing && freed > 0 && 2 * freed >= uncommitted
    }

    pub fn commit(&mut self, index: u64) {
        rules::commit(&mut self.state, index);
        if !self.state.log_only {
            self.unflushed_cost +=
                self.tree.apply_all(self.backlog.recent(self.tree.applied, self.state.committed));
        }
    }

    /// Whether the tree is behind the commit point, as it is for a while after a copy is installed.
    pub fn is_catching_up(&self) -> bool {
        self.state.log_only && !self.treeless
    }

    /// Applies those of the backlog's next entries that are committed. The replica is full if that was all.
    pub fn catch_up(&mut self, entries: &[StoredEntry]) {
        let lacking = self.state.committed - self.tree.applied;
        self.unflushed_cost += self.tree.apply_all(entries.iter().take(lacking as usize));
        self.state.log_only = self.tree.applied < self.state.committed;
    }

    pub fn install(&mut self, runs: Vec<Run>, position: Position, checksum: Checksum) {
        if !rules::install(&mut self.state, position) {
            self.backlog = Backlog::default();
            self.oldest = None;
        }
        self.tree = Tree::new(runs, position.index).with_checksum(checksum);
        self.treeless = false;
        self.state.log_only = true;
        self.start_over();
    }

    pub fn lose_tree(&mut self) {
        self.treeless = true;
        self.state.log_only = true;
        self.tree.memtables.clear();
        self.start_over();
    }

    /// Gives up the log as far as `index`, and the tree too if it can't do without those entries.
    pub fn lose_entries(&mut self, index: u64) {
        if !self.treeless && index > self.tree.flushed {
            self.lose_tree();
        }
        // A spill file lies below the base if the log was released while it was being written.
        self.trim_up_to(index.max(self.state.log.base.index));
    }

    pub fn start_over(&mut self) {
        self.incarnation = rand::random();
        self.flushing = false;
        self.unflushed_cost = 0;
    }

    pub fn hold_offered_runs(&mut self) {
        for (age, run) in self.tree.runs.iter_mut().rev().enumerate() {
            run.held = self.holds_files && age < MOST_HELD_RUNS;
        }
    }

    /// The index after which entries are kept, even once the replica's files cover them.
    pub fn keeps_entries_after(&self, backed_up: u64) -> u64 {
        if self.state.log_only || !self.released { 0 } else { backed_up }
    }

    /// Drops the entries that the tree's files cover, as far as they aren't held. Returns whether any went.
    pub fn trim(&mut self, held_log_bytes: u64, backed_up: u64) -> bool {
        if self.state.log_only {
            return false;
        }
        let (mut up_to, kept_after) = (self.tree.flushed, self.keeps_entries_after(backed_up));
        if kept_after < up_to {
            let cap = ebb_protocol::store::held_log_room(held_log_bytes, self.tree.bytes());
            let mut kept = 0;
            let newest_over_cap = self.backlog.spills.iter().rev().find(|spill| {
                kept += spill.meta.bytes;
                self.is_capped && kept > cap
            });
            up_to = up_to.min(newest_over_cap.map_or(0, |spill| backlog::last_index(spill)).max(kept_after));
        }
        let trims = up_to > self.state.log.base.index;
        if trims {
            self.trim_up_to(up_to);
        }
        trims
    }

    fn trim_up_to(&mut self, index: u64) {
        self.state.log.trim_up_to(index);
        self.backlog.trim_up_to(index);
        self.oldest.take_if(|_| self.backlog.first_recent().is_none());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn losing_entries_that_the_log_has_already_dropped_changes_nothing() {
        let mut replica = Replica::default();
        replica.install(Vec::new(), Position { epoch: 1, index: 9 }, Checksum::default());
        let before = replica.manifest();
        replica.lose_entries(4);
        assert_eq!(replica.manifest(), before);
    }
}
