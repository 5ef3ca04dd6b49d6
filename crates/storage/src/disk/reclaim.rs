//! Gives replicas back the tables whose manifests a damaged log has lost, going by their [labels](super::table::label).
//!
//! A *chain* is a series of runs from the empty log on, of which each begins at exactly the entry where the one before
//! ends. So it is the shard as it was at its last entry, which was committed. It counts like any copy that ends there,
//! and a disk that has lost writes is no witness. So the tables of a copy that was discarded come back as an older copy.
//!
//! A table's checksum is lost with its manifest, so each one that is taken is read whole first.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use ebb_protocol::ShardId;
use ebb_protocol::expiry::ClockRecord;
use ebb_protocol::log::{EntryId, LogShape, Position};
use ebb_protocol::sharding::Sharding;

use super::backlog::Backlog;
use super::replica::Replica;
use super::shadow::Shadow;
use super::table::label::{Contents, Label};
use super::table::{Table, TableCache, TableMeta, TablesByNumber};
use super::tree::{Run, RunMeta, newest_entry};
use super::validate;
use super::volume::Kind;
use crate::rules;

/// The tables in a store's folder.
pub struct Labels<'a> {
    table_cache: &'a Arc<TableCache>,
    present: BTreeSet<u64>,
    by_number: BTreeMap<u64, Label>,
    /// Those whose labels still lack a length and checksums.
    unread: BTreeSet<u64>,
}

#[derive(Clone, Default)]
struct Chain {
    through: EntryId,
    /// Whether the runs lie on the replica's own tree.
    has_base: bool,
    /// Oldest first, each as the numbers of its tables.
    runs: Vec<Vec<u64>>,
}

impl<'a> Labels<'a> {
    /// Reads none if the manifests name every table.
    pub fn read(table_cache: &'a Arc<TableCache>, named: BTreeMap<u64, TableMeta>) -> io::Result<Self> {
        let present = table_cache.volume.list(Kind::Table)?;
        let unread = BTreeSet::from_iter(present.iter().copied().filter(|it| !named.contains_key(it)));
        let label = |&number: &u64| {
            let label =
                Table::label_of(table_cache, number, named.get(&number)).inspect_err(warn(number)).ok()??;
            validate::check_label(&label).inspect_err(warn(number)).ok()?;
            let meta = named.get(&number).copied().unwrap_or(TableMeta { number, ..label.meta });
            Some((number, Label { meta, ..label }))
        };
        let by_number = present.iter().filter(|_| !unread.is_empty()).filter_map(label).collect();
        Ok(Self { table_cache, present, by_number, unread })
    }

    /// The latest that a table without a manifest has seen.
    pub fn sharding(&self) -> Option<Sharding> {
        let labels = self.unread.iter().filter_map(|number| self.by_number.get(number));
        labels.map(|label| label.cover.sharding).max_by_key(|sharding| sharding.count())
    }

    /// `may_add` says whether the log may have lost a whole replica. Returns the shards whose logs were replaced.
    pub fn give_back(
        mut self,
        replicas: &mut BTreeMap<ShardId, Replica>,
        tables: &mut TablesByNumber,
        sharding: Sharding,
        may_add: bool,
    ) -> BTreeSet<ShardId> {
        let mut by_shard = BTreeMap::<ShardId, Vec<u64>>::new();
        for (&number, Label { cover, .. }) in &self.by_number {
            for shard in sharding.descendants(cover.shard, cover.sharding.count()).chain([cover.shard]) {
                by_shard.entry(shard).or_default().push(number);
            }
        }
        by_shard.retain(|_, numbers| numbers.iter().any(|number| self.unread.contains(number)));
        let mut replaced = BTreeSet::new();
        for (shard, numbers) in by_shard {
            let replica = replicas.entry(shard).or_default();
            if replica.state == rules::UNKNOWN && !may_add {
                continue;
            }
            let last = replica.state.log.last();
            let has_tree = self.give_tree(replica, &numbers, sharding.ranks(shard), tables);
            if self.give_spills(replica, &numbers, tables) || has_tree {
                let now = replica.state.log.last();
                tracing::warn!(%shard, "found tables that the log no longer names, which reach entry {}", now.index);
                replica.logged_tables = replica.tables().cloned().collect();
                replaced.extend((now != last).then_some(shard));
            }
        }
        replaced
    }

    fn give_tree(
        &mut self,
        replica: &mut Replica,
        numbers: &[u64],
        own: Range<u64>,
        tables: &mut TablesByNumber,
    ) -> bool {
        let chain = loop {
            let Some(chain) = self.best_chain(replica, numbers, &own) else { return false };
            if chain.runs.iter().flatten().all(|number| self.is_sound(*number)) {
                break chain;
            }
        };
        let labels = || chain.runs.iter().flatten().map(|number| &self.by_number[number]);
        let clocks = labels().filter_map(|label| match &label.cover.contents {
            Contents::Rows { clock, .. } => clock.as_ref(),
            Contents::Entries(_) => None,
        });
        // A compaction goes by a later clock than its last entry had.
        let own_clock = replica.tree.clock.iter().filter(|_| chain.has_base);
        let clock: Option<ClockRecord> = clocks.chain(own_clock).max_by_key(|clock| clock.time).cloned();
        let metas = chain.runs.iter().rev().filter_map(|run| self.run_of(run, &own));
        let mut runs = Vec::from_iter(metas.filter_map(|meta| Run::in_log(self.table_cache, meta, tables)));
        let found = runs.len();
        if chain.has_base {
            runs.append(&mut replica.tree.runs);
        } else {
            // These have just got a second name from this replica.
            let is_kept = |table: &&Arc<Table>| {
                runs.iter().flat_map(|run| &run.tables).any(|it| Arc::ptr_eq(it, table))
            };
            replica.tree.tables().filter(is_kept).for_each(|table| table.remove_name());
        }
        // The oldest run hides nothing.
        for age in 0..found.min(runs.len().saturating_sub(1)) {
            runs[age].shadow = Shadow::found_by_reading(&runs[age], &runs[age + 1..], &own);
        }
        replica.install(runs, chain.through.position, chain.through.checksum);
        replica.tree.clock = clock;
        true
    }

    /// The one that reaches furthest, if the replica gains by it.
    fn best_chain(&self, replica: &Replica, numbers: &[u64], own: &Range<u64>) -> Option<Chain> {
        let is_intact = replica.tree.tables().all(|table| self.present.contains(&table.meta.number));
        let base = replica.flushed_entry().map(|flushed| newest_entry(&replica.tree.runs, flushed));
        let mut chains = vec![Chain::default()];
        chains.extend(base.map(|through| Chain { through, has_base: true, runs: Vec::new() }));
        let mut by_bounds = BTreeMap::<(Position, Position), Vec<&Label>>::new();
        for label in numbers.iter().filter_map(|number| self.by_number.get(number)) {
            if let Some((after, through)) = label.cover.bounds() {
                by_bounds.entry((through.position, after.position)).or_default().push(label);
            }
        }
        let merit = |chain: &Chain| (is_intact || !chain.has_base, std::cmp::Reverse(chain.runs.len()));
        for run in by_bounds.values().filter_map(|labels| tile(labels, own.clone(), None)) {
            let (after, through) = run[0].cover.bounds().expect("it has rows");
            let Some(mut chain) =
                chains.iter().filter(|it| it.through == after).max_by_key(|it| merit(it)).cloned()
            else {
                continue;
            };
            chain.through = through;
            chain.runs.push(run.iter().map(|label| label.meta.number).collect());
            chains.push(chain);
        }
        let is_gain = |chain: &Chain| {
            let can_catch_up =
                replica.state.log.contains(chain.through.position) && !replica.contradicts(chain.through);
            chain.through.position > replica.state.log.last()
                || can_catch_up && (replica.treeless || !is_intact && !chain.has_base)
        };
        let gains = chains.into_iter().filter(|chain| !chain.runs.is_empty() && is_gain(chain));
        gains.max_by_key(|chain| (chain.through.position, merit(chain)))
    }

    /// The part of these tables that is the shard's own.
    fn run_of(&self, numbers: &[u64], own: &Range<u64>) -> Option<RunMeta> {
        let last = &self.by_number[numbers.last()?].cover;
        let run = RunMeta {
            tables: numbers.iter().map(|number| self.by_number[number].meta).collect(),
            shadow: Default::default(),
            clip: None,
            last_entry: last.bounds().map(|(_, through)| through.position.index),
        };
        run.within(own, last.ranks.end)
    }

    /// Spill files take the place of the entries in memory, if they go on from the replica's own and reach further.
    fn give_spills(&mut self, replica: &mut Replica, numbers: &[u64], tables: &mut TablesByNumber) -> bool {
        let (log, spills) = loop {
            let Some((log, spills)) = self.longer_log(replica, numbers) else { return false };
            if spills.iter().all(|number| self.is_sound(*number)) {
                break (log, spills);
            }
        };
        if replica.state == rules::UNKNOWN && log.base != Position::default() {
            replica.lose_tree();
        }
        let table = |number| Table::in_log(self.table_cache, self.by_number[number].meta, tables);
        let kept = std::mem::take(&mut replica.backlog.spills);
        replica.backlog = Backlog::new(kept.into_iter().chain(spills.iter().map(table)).collect());
        (replica.state.committed, replica.oldest) = (log.last().index, None);
        (replica.state.log, replica.state.log_only) = (log, true);
        true
    }

    fn longer_log(&self, replica: &Replica, numbers: &[u64]) -> Option<(LogShape, Vec<u64>)> {
        let spills = numbers.iter().filter_map(|number| {
            let Label { cover, meta } = self.by_number.get(number)?;
            if let Contents::Entries(log) = &cover.contents { Some((meta, log)) } else { None }
        });
        let mut spills = Vec::from_iter(spills);
        spills.sort_by_key(|(meta, _)| meta.first_rank);
        let mut log = match replica.state == rules::UNKNOWN {
            true => spills
                .first()
                .and_then(|(meta, its)| its.position_at(meta.first_rank - 1))
                .map(LogShape::starting_after)?,
            false => replica.state.log.clone(),
        };
        let (mut end, mut taken) =
            (log.position_at(replica.last_not_recent().max(log.base.index))?, Vec::new());
        for (meta, its) in spills {
            let indexes = meta.first_rank..meta.first_rank + meta.rows;
            if indexes.contains(&(end.index + 1)) && its.contains(end) {
                for position in (end.index + 1..indexes.end).filter_map(|index| its.position_at(index)) {
                    log.push(position);
                }
                end = log.last();
                taken.push(meta.number);
            }
        }
        (end > replica.state.log.last() && !taken.is_empty()).then_some((log, taken))
    }

    /// One that isn't is forgotten.
    fn is_sound(&mut self, number: u64) -> bool {
        if self.unread.remove(&number) {
            let label = self.by_number.remove(&number).expect("a chain has only tables with labels");
            let meta = Table::identify(self.table_cache, label.meta).inspect_err(warn(number));
            self.by_number.extend(meta.map(|meta| (number, Label { meta, ..label })));
        }
        self.by_number.contains_key(&number)
    }
}

fn warn(number: u64) -> impl Fn(&io::Error) {
    move |error| tracing::warn!("table {number:016x} can't be given back to a shard: {error}")
}

/// Tables with the same bounds that lie end to end over `ranks`. Each begins where the `previous` ends.
fn tile<'a>(labels: &[&'a Label], ranks: Range<u64>, previous: Option<&Label>) -> Option<Vec<&'a Label>> {
    if ranks.is_empty() {
        return Some(Vec::new());
    }
    let fits = |label: &&&Label| {
        let follows = |it: &Label| {
            it.cover.ranks.end == label.cover.ranks.start && it.cover.bounds() == label.cover.bounds()
        };
        label.cover.ranks.contains(&ranks.start) && previous.is_none_or(follows)
    };
    labels.iter().filter(fits).find_map(|&label| {
        Some([vec![label], tile(labels, label.cover.ranks.end..ranks.end, Some(label))?].concat())
    })
}
