//! Tables that have failed a read or a checksum.
//!
//! Nothing tells an error that will pass from one that won't, so no error has anything given up. A *suspect* table
//! stays in its place, where its sound blocks are read as ever and a read of a bad one fails. It isn't compacted, and it
//! is checked, and repaired from its parity, again and again until it passes or is replaced.
//! An empty `*.suspect` file tells the next process of it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use ebb_protocol::ShardId;
use ebb_protocol::store::{ReadError, Store};

use super::jobs::Lane;
use super::replica::Replica;
use super::table::{BadTable, Table, TableCache};
use super::tree::Run;
use super::volume::{Kind, spawn};
use super::{DiskStore, backlog, direct};

/// Between these, a table waits for its next check a quarter of the time that it has been suspect.
const RECHECK_GAPS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(60));

/// Until then, an error that is about to pass must not be given up for good.
const LASTING: Duration = Duration::from_secs(3);

pub enum Rechecked {
    Sound,
    Rebuilt(Vec<Arc<Table>>),
    Bad { ranks: Vec<Range<u64>>, is_unreadable: bool },
}

impl Rechecked {
    /// Reads the whole table, perhaps several times.
    pub fn of(table: &Table, table_cache: &Arc<TableCache>) -> Self {
        let repaired = table.repair();
        if table.recheck().is_ok() && repaired.is_ok() {
            return Self::Sound;
        }
        // Steady errors of this kind can fail the same step of every check, and so pass for a lasting hole.
        if direct::open_past_cache(&table.path()).is_ok_and(|it| direct::is_erratic(&it, table.meta.bytes)) {
            return Self::Bad { ranks: Vec::new(), is_unreadable: true };
        }
        if let Some(tables) = table.rebuild(table_cache) {
            return Self::Rebuilt(tables);
        }
        let mut ranks = table.bad_ranks();
        if let Err(error) = repaired {
            tracing::error!("{} can be repaired once the disk allows: {error}", table.path().display());
            // So that nothing in it is given up.
            ranks.clear();
        }
        Self::Bad { ranks, is_unreadable: table.is_unreadable() }
    }
}

struct Suspect {
    table: Weak<Table>,
    /// From when every check has found the same `bad_ranks`.
    since: Instant,
    /// `None` while it is being checked.
    next_check: Option<Instant>,
    /// `None` until the first check.
    bad_ranks: Option<Vec<Range<u64>>>,
    has_lasted: bool,
    had_io_error: bool,
    is_unreadable: bool,
}

/// By their tables' numbers.
#[derive(Default)]
pub struct Suspects(BTreeMap<u64, Suspect>, NoteWriter);

/// The thread that makes and removes their files, in order. It starts with the first.
#[derive(Default)]
struct NoteWriter(Option<(Notes, JoinHandle<()>)>);
type Notes = mpsc::Sender<(u64, bool)>;

impl Drop for NoteWriter {
    fn drop(&mut self) {
        let _ = self.0.take().map(|(_, thread)| thread).map(JoinHandle::join);
    }
}

impl Suspects {
    pub fn contains(&self, table: &Table) -> bool {
        self.0.contains_key(&table.meta.number)
    }

    pub fn are_in(&self, run: &Run) -> bool {
        !self.0.is_empty() && run.tables.iter().any(|table| self.contains(table))
    }

    pub fn are_unreadable_in(&self, run: &Run) -> bool {
        let has_a_hole = |it: &Suspect| it.has_lasted && it.bad_ranks.iter().any(|ranks| !ranks.is_empty());
        let may_pass = |it: &Suspect| it.is_unreadable || (it.had_io_error && !has_a_hole(it));
        run.tables.iter().any(|table| self.0.get(&table.meta.number).is_some_and(may_pass))
    }

    pub fn holes_in(&self, run: &Run) -> Vec<Range<u64>> {
        let mut holes = Vec::new();
        for (index, table) in run.tables.iter().enumerate() {
            let Some(suspect) = self.0.get(&table.meta.number).filter(|it| it.has_lasted) else { continue };
            let own = run.ranks_of(index);
            holes.extend(
                suspect.bad_ranks.iter().flatten().map(|bad| bad.start.max(own.start)..bad.end.min(own.end)),
            );
        }
        holes
    }

    /// The last entry in the replica's suspect spill files, or 0.
    pub fn last_entry(&self, replica: &Replica) -> u64 {
        let spill = replica.backlog.spills.iter().rfind(|spill| self.contains(spill));
        spill.map_or(0, |spill| backlog::last_index(spill))
    }
}

impl DiskStore {
    /// Takes up the suspects of the last process, and the tables that aren't `present`.
    pub(super) fn find_suspects(&mut self, present: &BTreeSet<u64>) -> io::Result<()> {
        let volume = self.table_cache.volume.clone();
        let noted = volume.list(Kind::Suspect)?;
        let judge = |table: &Arc<Table>| match &table.meta.number {
            number if !present.contains(number) => Some(table.bad(io::ErrorKind::NotFound.into())),
            number => {
                noted.contains(number).then(|| table.bad(io::Error::other("it failed before this start")))
            }
        };
        let bad = Vec::from_iter(self.replicas.values().flat_map(Replica::tables_in_use).filter_map(judge));
        bad.iter().for_each(|bad| self.suspect(bad));
        let outdated = noted.into_iter().filter(|number| !self.suspects.0.contains_key(number));
        outdated.for_each(|number| volume.clear_suspicion(number));
        Ok(())
    }

    pub(super) fn found_damage(&mut self, shard: ShardId, bad: BadTable) -> ReadError {
        self.suspect(&bad);
        ReadError::Damaged { shard, cause: bad.cause }
    }

    pub(super) fn suspect(&mut self, bad: &BadTable) {
        if let Some(suspect) = self.suspects.0.get_mut(&bad.number) {
            suspect.had_io_error |= bad.is_io_error;
            return;
        }
        let is_it = |table: &&Arc<Table>| table.meta.number == bad.number;
        let found = self.replicas.values().flat_map(Replica::tables_in_use).find(is_it).map(Arc::downgrade);
        let Some(table) = found else { return };
        let since = Instant::now();
        let suspect = Suspect {
            table,
            since,
            next_check: Some(since + RECHECK_GAPS.0),
            bad_ranks: None,
            has_lasted: false,
            had_io_error: bad.is_io_error,
            is_unreadable: false,
        };
        self.suspects.0.insert(bad.number, suspect);
        self.read_back.note_damage(bad);
        self.note_suspicion(bad.number, true);
        for shard in self.tell_users_of(bad.number) {
            tracing::error!(%shard, "found damage: {}", bad.cause);
            self.partial_copies.suspect(shard);
        }
    }

    /// If a note fails, or a crash takes it, the damage is only found anew.
    fn note_suspicion(&mut self, table: u64, is_suspect: bool) {
        let (notes, _) = self.suspects.1.0.get_or_insert_with(|| {
            let (volume, (notes, taken)) = (self.table_cache.volume.clone(), mpsc::channel());
            let write = move |(table, is_suspect)| match is_suspect {
                true => _ = volume.note_suspicion(table),
                false => volume.clear_suspicion(table),
            };
            (notes, spawn("ebb-suspects", move || taken.into_iter().for_each(write)))
        });
        notes.send((table, is_suspect)).expect("the thread runs until it is told to end");
    }

    fn tell_users_of(&mut self, number: u64) -> Vec<ShardId> {
        let uses_it = |replica: &Replica| replica.tables_in_use().any(|table| table.meta.number == number);
        let users = self.replicas.iter().filter(|(_, replica)| uses_it(replica));
        let users = Vec::from_iter(users.map(|(&shard, _)| shard));
        users.iter().for_each(|&shard| _ = self.replicas.change(shard));
        self.damage_news.extend(&users);
        self.look_again_soon();
        users
    }

    /// A full replica needs no entries that its tree has, and whoever would catch up from them can take a copy.
    /// That isn't so of a copy with holes.
    pub(super) fn drop_suspect_entries(&mut self, shard: ShardId) {
        let index = self.suspects.last_entry(&self.replicas[&shard]);
        if index == 0 || self.replicas[&shard].state.log_only {
            return;
        }
        let has_holes = self.has_holes(shard);
        let replica = self.replicas.change(shard);
        if index > replica.tree.flushed {
            replica.must_flush |= !replica.flushing;
        } else if !has_holes {
            replica.lose_entries(index);
            self.log_manifest(shard);
        }
    }

    pub(super) fn recheck_suspects(&mut self) {
        let replaced = self.suspects.0.extract_if(.., |_, suspect| suspect.table.strong_count() == 0);
        Vec::from_iter(replaced).into_iter().for_each(|(number, _)| self.note_suspicion(number, false));
        let (now, suspects) = (Instant::now(), &mut self.suspects.0);
        if !self.jobs.has_room(Lane::Recheck) {
            return;
        }
        let mut due = Vec::new();
        for suspect in suspects.values_mut() {
            due.extend(suspect.next_check.take_if(|time| *time <= now).and_then(|_| suspect.table.upgrade()));
        }
        if let Some(next) = suspects.values().filter_map(|suspect| suspect.next_check).min() {
            self.log.set_alarm(next - now);
        }
        if !due.is_empty() {
            self.jobs.recheck(due);
        }
    }

    pub(super) fn finish_recheck(&mut self, number: u64, checked: Rechecked) {
        let (bad_ranks, is_unreadable) = match checked {
            Rechecked::Sound => {
                self.suspects.0.remove(&number);
                self.note_suspicion(number, false);
                for shard in self.tell_users_of(number) {
                    tracing::info!(%shard, "table {number:016x} can be read again, and is sound");
                }
                return;
            }
            Rechecked::Rebuilt(tables) => {
                for shard in self.replace_table(number, &tables) {
                    self.damage_news.push(shard);
                    tracing::info!(%shard, "wrote table {number:016x} again from its rows, which are sound");
                }
                (Vec::new(), false)
            }
            Rechecked::Bad { ranks, is_unreadable } => (ranks, is_unreadable),
        };
        if let Some(suspect) = self.suspects.0.get_mut(&number) {
            // Errors that move about show a failing device or path, and no lost block.
            if suspect.bad_ranks.replace(bad_ranks.clone()).is_some_and(|earlier| earlier != bad_ranks) {
                suspect.since = Instant::now();
            }
            let gap = (suspect.since.elapsed() / 4).clamp(RECHECK_GAPS.0, RECHECK_GAPS.1);
            suspect.next_check = Some(Instant::now() + gap);
            suspect.is_unreadable = is_unreadable;
            suspect.had_io_error |= is_unreadable;
            suspect.has_lasted = suspect.since.elapsed() >= LASTING;
        }
    }
}
