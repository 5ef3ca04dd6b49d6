//! Work that waits for the disk. Each job has a thread of its own, so an idle store has none.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak, mpsc};
use std::thread::JoinHandle;

use ebb_protocol::ShardId;
use ebb_protocol::expiry::ClockRecord;
use ebb_protocol::log::{Checksum, EntryId, LogShape};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::store::Place;

use super::backlog::spill_row;
use super::digests::Snapshot;
use super::entry::StoredEntry;
use super::governor::Purpose;
use super::large_rows::newest_rows_of_runs;
use super::log::scrub::{self, Extent};
use super::mend::{Mended, Mender};
use super::read_back::{self, Findings, Governed, ReadSpeed, SegmentStart, Throttle};
use super::replica::{Replica, Stamp};
use super::shadow::{ROW_OVERHEAD_BYTES, Shadow};
use super::suspects::Rechecked;
use super::table::label::{Contents, Cover};
use super::table::{BadTable, Fault, Table, TableCache, TableWriter};
use super::tree::{Rows, Run, newest_entry, newest_rows};
use super::upgrade::Upgraded;
use super::volume::spawn;
use crate::memtable::Memtable;
use crate::passes::Pass;
use crate::row::Row;

/// Compactions and scrubs give way to clients when cores are short. Flushes don't, because writes wait for
/// them, and nor do compactions that writes may soon wait for.
const BACKGROUND_NICENESS: i32 = 10;
const PROGRESS_STEP_BYTES: u64 = 4 << 10;

/// Each lane runs a bounded number of jobs, so that a long compaction holds up neither flushes nor short compactions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Flush,
    SmallCompaction,
    LargeCompaction,
    /// A compaction in its lane would yield to clients, and keep the copy waiting.
    TrimForCopy,
    Scrub,
    Recheck,
    Open,
    Upgrade,
    LogScrub,
    ReadBack,
    LogReadBack,
    Digest,
    /// It has no bound, since a mend may wait for ever.
    Mend,
}

/// A replica as it was when a job began.
#[derive(Clone)]
pub struct Subject {
    pub shard: ShardId,
    pub ranks: Range<u64>,
    pub incarnation: u64,
    pub sharding: Sharding,
    /// As committed.
    pub clock: Option<ClockRecord>,
}

impl Subject {
    pub fn of(shard: ShardId, replica: &Replica, sharding: Sharding) -> Self {
        let (ranks, clock) = (sharding.ranks(shard), replica.tree.clock.clone());
        Self { shard, ranks, incarnation: replica.incarnation, sharding, clock }
    }

    fn cover(&self, contents: Contents) -> Cover {
        Cover { shard: self.shard, sharding: self.sharding, ranks: self.ranks.clone(), contents }
    }

    pub fn cover_of_rows(&self, (after, through): (EntryId, EntryId)) -> Cover {
        self.cover(Contents::Rows { after, through, clock: self.clock.clone() })
    }

    /// Of rows in order, leaves out those that a split has given to other shards, and deletes those that have expired.
    fn own(
        &self,
        rows: impl Iterator<Item = Result<Row, BadTable>>,
    ) -> impl Iterator<Item = Result<Row, BadTable>> {
        let rank = |row: &Result<Row, BadTable>| row.as_ref().ok().map(|row| row.rank);
        let millis = self.clock.as_ref().map_or(0, ClockRecord::millis);
        rows.skip_while(move |row| rank(row).is_some_and(|rank| rank < self.ranks.start))
            .take_while(move |row| rank(row).is_none_or(|rank| rank < self.ranks.end))
            .map(move |row| Ok(row?.at(millis)))
    }
}

/// What a flush takes out of memory.
#[derive(Clone, Copy)]
pub struct FlushPlan {
    pub memtables: usize,
    pub cost: u64,
    pub applied: u64,
    pub checksum: Checksum,
    pub committed: u64,
    /// Its spill files leave out the entries up to this one.
    pub spilled_after: u64,
    /// Every entry after `committed` is in the log at or after this point.
    pub started: Stamp,
}

pub struct CompactionPlan {
    /// The next older run. Without one, deletions needn't be kept.
    pub base: Option<Run>,
    pub is_urgent: bool,
    /// Writes may come to wait for it, and a thread can't win back a priority that it has given up.
    pub is_paid_for: bool,
    /// No table is to have rows on both sides of this rank.
    pub boundary: Option<u64>,
}

pub struct TrimPlan {
    /// The next older run.
    pub base: Option<Run>,
    pub is_urgent: bool,
    /// There is room to write the whole run again, if its labels call for that.
    pub may_relabel: bool,
}

pub struct FlushInput {
    pub memtables: Vec<Arc<Memtable>>,
    /// The last entries in the older runs and in the memtables, unless it has no tree.
    pub entries: Option<(EntryId, EntryId)>,
    pub older_runs: Vec<Run>,
    pub log: LogShape,
    pub spilled: Vec<StoredEntry>,
}

pub struct Flushed {
    pub run: Option<Run>,
    pub spills: Vec<Arc<Table>>,
}

pub enum Report {
    Flushed(Subject, FlushPlan, Result<Flushed, Fault>),
    /// With the ids of the runs that were compacted.
    Compacted(Subject, Vec<u64>, Result<Option<Run>, Fault>),
    Scrubbed(Vec<BadTable>),
    Opened,
    Digested(ShardId),
    LogScrubbed(u64, std::io::Result<u64>),
    ReadBack(Findings),
    Upgraded(Upgraded),
    /// By the suspect tables' numbers.
    Rechecked(Vec<(u64, Rechecked)>),
    /// A mend waits for the rows from this place on.
    ReachedHole(Subject, Place),
    /// With the number of runs that it had.
    Mended(Subject, usize, Mended),
    /// From a copy that was being sent.
    Damaged(BadTable),
    /// A copy's receiver hung up without answering the offer.
    Declined(ShardId),
}

#[derive(Clone)]
pub struct Reporter {
    reports: mpsc::Sender<(Option<Lane>, Report)>,
    wake: Arc<dyn Fn() + Send + Sync>,
}

impl Reporter {
    pub fn report(&self, lane: Option<Lane>, report: Report) {
        // The store may have closed.
        let _ = self.reports.send((lane, report));
        self.wake();
    }

    pub fn wake(&self) {
        (self.wake)();
    }
}

pub struct Jobs {
    table_cache: Arc<TableCache>,
    pub reporter: Reporter,
    reports: mpsc::Receiver<(Option<Lane>, Report)>,
    running: [usize; Lane::Mend as usize + 1],
    threads: Vec<JoinHandle<()>>,
    closing: Arc<AtomicBool>,
    compacted_bytes: Arc<AtomicU64>,
    trimmed_bytes: Arc<AtomicU64>,
    /// For the compactions that are running now.
    is_called_off: Arc<AtomicBool>,
    pub read_speed: Arc<ReadSpeed>,
}

impl Jobs {
    pub fn new(table_cache: Arc<TableCache>, wake: Arc<dyn Fn() + Send + Sync>) -> Self {
        let (sender, reports) = mpsc::channel();
        let reporter = Reporter { reports: sender, wake };
        Self {
            table_cache,
            reporter,
            reports,
            running: Default::default(),
            threads: Vec::new(),
            closing: Arc::default(),
            compacted_bytes: Arc::default(),
            trimmed_bytes: Arc::default(),
            is_called_off: Arc::default(),
            read_speed: Arc::default(),
        }
    }

    pub fn has_room(&self, lane: Lane) -> bool {
        self.running[lane as usize] < if matches!(lane, Lane::Flush | Lane::TrimForCopy) { 2 } else { 1 }
    }

    pub fn is_running(&self, lane: Lane) -> bool {
        self.running[lane as usize] > 0
    }

    pub fn is_compacting(&self) -> bool {
        self.is_running(Lane::SmallCompaction) || self.is_running(Lane::LargeCompaction)
    }

    /// How much all compactions have read, unfinished ones too.
    pub fn compacted_bytes(&self) -> u64 {
        self.compacted_bytes.load(Ordering::Relaxed)
    }

    /// The same for trims, while any runs. Each that does holds the counter.
    pub fn trimmed_bytes(&self) -> Option<u64> {
        (Arc::strong_count(&self.trimmed_bytes) > 1).then(|| self.trimmed_bytes.load(Ordering::Relaxed))
    }

    pub fn next_report(&mut self) -> Option<Report> {
        let (lane, report) = self.reports.try_recv().ok()?;
        if let Some(lane) = lane {
            self.running[lane as usize] -= 1;
        }
        self.threads.retain(|thread| !thread.is_finished());
        Some(report)
    }

    pub fn flush(&mut self, subject: Subject, plan: FlushPlan, input: FlushInput) {
        self.start(Lane::Flush, "ebb-flush", move |writer| {
            Purpose::Flush.adopt();
            let flushed = writer.flush(&subject, input);
            Report::Flushed(subject, plan, flushed)
        });
    }

    /// On the caller's thread.
    pub fn flush_now(&self, subject: &Subject, input: FlushInput) -> Result<Flushed, Fault> {
        self.writer().flush(subject, input)
    }

    pub fn compact(&mut self, lane: Lane, subject: Subject, runs: Vec<Run>, plan: CompactionPlan) {
        let CompactionPlan { base, is_urgent, is_paid_for, boundary } = plan;
        let is_oldest = base.is_none();
        let compacted_bytes = self.compacted_bytes.clone();
        let is_called_off = if is_urgent { Arc::default() } else { self.is_called_off.clone() };
        self.start(lane, "ebb-merge", move |writer| {
            match (is_urgent, is_paid_for) {
                (true, _) => {}
                (false, true) => Purpose::Compaction.adopt(),
                (false, false) => give_way(),
            }
            let rows =
                newest_rows_of_runs(Vec::new(), &runs, |run| counted(run.all_rows(), &compacted_bytes));
            let after = entry_under(&runs[runs.len() - 1], base);
            let cover =
                after.zip(runs[0].bounds().map(|it| it.1)).map(|bounds| subject.cover_of_rows(bounds));
            let compacted =
                Writer { boundary, is_called_off, ..writer }.write(subject.own(rows), is_oldest, cover);
            let output = compacted.map(|tables| {
                let mut run = Run::new(tables, Shadow::default(), runs[0].last_entry)?;
                if !is_oldest {
                    run.shadow = Shadow::after_compaction(&runs, &run);
                }
                Some(run)
            });
            Report::Compacted(subject, runs.iter().map(|run| run.id).collect(), output)
        });
    }

    /// Ends those that aren't urgent. They report [`Fault::CalledOff`].
    pub fn call_off_compactions(&mut self) {
        std::mem::take(&mut self.is_called_off).store(true, Ordering::Relaxed);
    }

    /// Writes the shard's own part of each table that a clipped run shares, and each table whose label no longer meets its
    /// neighbours'. It reports as a compaction of that one run.
    pub fn trim(&mut self, lane: Lane, subject: Subject, run: Run, plan: TrimPlan) {
        let trimmed_bytes = self.trimmed_bytes.clone();
        self.start(lane, "ebb-trim", move |writer| {
            if !plan.is_urgent {
                give_way();
            }
            let rewrite = |table: &Table, cover| {
                let rows = counted(Box::new(table.all_rows()), &trimmed_bytes);
                writer.write(subject.own(newest_rows(vec![rows])), false, cover)
            };
            let trimmed = trim_tables(&subject, &run, plan, rewrite);
            Report::Compacted(
                subject,
                vec![run.id],
                trimmed.map(|it| Run::new(it, run.shadow, run.last_entry)),
            )
        });
    }

    pub fn scrub(&mut self, tables: Vec<Arc<Table>>) {
        let speed = self.read_speed.clone();
        self.start(Lane::Scrub, "ebb-scrub", move |_| {
            give_way();
            let mut pacer = Governed::default();
            let damage = |table: &Arc<Table>| speed.pass_over(table, &mut pacer).err();
            Report::Scrubbed(tables.iter().filter_map(damage).collect())
        });
    }

    pub fn digest(&mut self, snapshot: Snapshot) {
        self.start(Lane::Digest, "ebb-digest", move |writer| {
            if !snapshot.is_awaited() {
                give_way();
            }
            snapshot.hash(&writer.closing).map_or_else(Report::Damaged, |()| Report::Digested(snapshot.shard))
        });
    }

    /// Any that fails is left for a read or a scrub to find.
    pub fn open(&mut self, tables: Vec<Weak<Table>>) {
        self.start(Lane::Open, "ebb-open", move |writer| {
            let tables = tables.iter().take_while(|_| !writer.closing.load(Ordering::Relaxed));
            tables.filter_map(Weak::upgrade).for_each(|table| drop(table.open()));
            Report::Opened
        });
    }

    /// Writes the first of these that is outdated again.
    pub fn upgrade(&mut self, tables: Vec<Weak<Table>>) {
        self.start(Lane::Upgrade, "ebb-upgrade", move |mut writer| {
            give_way();
            let mut upgrade = |table: Arc<Table>| {
                if !table.is_outdated().map_err(Fault::Input)? {
                    return Ok(None);
                }
                writer.boundary = Some(table.meta.first_rank);
                Ok(Some((
                    table.meta.number,
                    writer.write(newest_rows(vec![Box::new(table.all_rows())]), false, None)?,
                )))
            };
            let mut tables = tables.iter().filter_map(Weak::upgrade);
            Report::Upgraded(tables.find_map(|table| upgrade(table).transpose()).transpose())
        });
    }

    pub fn scrub_log(&mut self, segment: u64) {
        self.start(Lane::LogScrub, "ebb-scrub", move |writer| {
            give_way();
            let volume = &writer.table_cache.volume;
            let checked = scrub::check(volume, segment, &Extent::Scrub, Vec::new(), &mut Governed::default());
            Report::LogScrubbed(segment, checked.map(|checked| checked.file_bytes))
        });
    }

    pub fn read_tables_back(&mut self, tables: Vec<Arc<Table>>, throttle: Arc<Throttle>) {
        let speed = self.read_speed.clone();
        self.start(Lane::ReadBack, "ebb-read-back", move |writer| {
            let mut pacer = throttle.pacer(&writer.closing);
            let read = |table: &Arc<Table>| (table.meta.number, speed.pass_over(table, &mut pacer));
            Report::ReadBack(Findings::Tables(tables.iter().map(read).collect()))
        });
    }

    pub fn read_segment_back(
        &mut self,
        number: u64,
        extent: Extent,
        known: Option<SegmentStart>,
        throttle: Arc<Throttle>,
    ) {
        // Taken here, since it may no longer be the last once the thread runs.
        let (began, speed) = (read_back::now(), self.read_speed.clone());
        let was_last_at = matches!(extent, Extent::ProofOfLast(_)).then_some(began);
        let (first_began, known) = known.map_or((began, Vec::new()), |start| (start.began, start.bytes));
        self.start(Lane::LogReadBack, "ebb-read-back", move |writer| {
            let is_whole = was_last_at.is_none() && known.is_empty();
            let mut pacer = throttle.pacer(&writer.closing);
            let checked = scrub::check(&writer.table_cache.volume, number, &extent, known, &mut pacer);
            let took = read_back::now() - began;
            checked
                .iter()
                .filter(|_| is_whole)
                .for_each(|it| speed.note(it.file_bytes, Pass { began, took }));
            let pass = Pass { began: first_began, took };
            Report::ReadBack(Findings::Segment { number, was_last_at, pass, checked })
        });
    }

    pub fn recheck(&mut self, tables: Vec<Arc<Table>>) {
        self.start(Lane::Recheck, "ebb-scrub", move |writer| {
            let volume = &writer.table_cache.volume;
            // The disk may be failing this too, and then the next check tries again.
            let _ = tables.iter().try_for_each(|table| volume.note_suspicion(table.meta.number));
            let check = |table: &Arc<Table>| (table.meta.number, Rechecked::of(table, &writer.table_cache));
            Report::Rechecked(tables.iter().map(check).collect())
        });
    }

    pub fn mend(&mut self, mender: Mender) {
        let reporter = self.reporter.clone();
        self.start(Lane::Mend, "ebb-mend", move |writer| {
            let mended =
                mender.run(&writer.table_cache, &reporter, || writer.closing.load(Ordering::Relaxed));
            Report::Mended(mender.subject, mender.tree.runs.len(), mended)
        });
    }

    fn writer(&self) -> Writer {
        Writer {
            table_cache: self.table_cache.clone(),
            closing: self.closing.clone(),
            is_called_off: Arc::default(),
            boundary: None,
        }
    }

    fn start(&mut self, lane: Lane, name: &str, job: impl FnOnce(Writer) -> Report + Send + 'static) {
        self.running[lane as usize] += 1;
        let writer = self.writer();
        let reporter = self.reporter.clone();
        self.threads.push(spawn(name, move || {
            reporter.report(Some(lane), job(writer));
        }));
    }
}

/// The entry after which a run's labels should begin. Whatever lay between it and its base had none of the shard's rows.
fn entry_under(run: &Run, base: Option<Run>) -> Option<EntryId> {
    let Some(base) = base else { return Some(EntryId::default()) };
    base.bounds().map(|(_, through)| through).or_else(|| Some(run.bounds()?.0))
}

fn trim_tables(
    subject: &Subject,
    run: &Run,
    TrimPlan { base, may_relabel, .. }: TrimPlan,
    rewrite: impl Fn(&Table, Option<Cover>) -> Result<Vec<Arc<Table>>, Fault>,
) -> Result<Vec<Arc<Table>>, Fault> {
    let after = entry_under(run, base).filter(|_| may_relabel);
    let own_part = |table: &Table| {
        let whole = table.cover()?;
        let (its_after, through) = whole.bounds()?;
        let ranks = whole.ranks.start.max(subject.ranks.start)..whole.ranks.end.min(subject.ranks.end);
        Some((Cover { ranks, ..subject.cover_of_rows((after.unwrap_or(its_after), through)) }, its_after))
    };
    let mut tables = Vec::new();
    for (table, is_shared) in run.tables_to_trim() {
        let cover = own_part(table);
        match is_shared || cover.as_ref().zip(after).is_some_and(|((_, had), wanted)| *had != wanted) {
            true => tables.extend(rewrite(table, cover.map(|(cover, _)| cover))?),
            false => tables.push(table.clone()),
        }
    }
    // A shared table may have had none of the shard's rows, and then its neighbour covers its ranks.
    let Range { start, end } = subject.ranks;
    for is_first in [true, false] {
        let Some(last) = tables.len().checked_sub(1).filter(|_| may_relabel) else { break };
        let place = if is_first { 0 } else { last };
        let Some((cover, _)) = own_part(&tables[place]) else { continue };
        let ranks = if is_first { start..cover.ranks.end } else { cover.ranks.start..end };
        if ranks != cover.ranks {
            let relabelled = rewrite(&tables[place], Some(Cover { ranks, ..cover }))?;
            tables.splice(place..=place, relabelled);
        }
    }
    Ok(tables)
}

fn counted<'a>(rows: Rows<'a>, total: &'a AtomicU64) -> Rows<'a> {
    let mut uncounted = 0;
    Box::new(rows.inspect(move |row| {
        uncounted += ROW_OVERHEAD_BYTES + row.as_ref().map_or(0, Row::bytes);
        if uncounted >= PROGRESS_STEP_BYTES {
            total.fetch_add(std::mem::take(&mut uncounted), Ordering::Relaxed);
        }
    }))
}

fn give_way() {
    Purpose::Compaction.adopt();
    // On Linux this applies to the calling thread alone.
    let _ = rustix::process::nice(BACKGROUND_NICENESS);
}

impl Drop for Jobs {
    fn drop(&mut self) {
        self.closing.store(true, Ordering::Relaxed);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

struct Writer {
    table_cache: Arc<TableCache>,
    closing: Arc<AtomicBool>,
    is_called_off: Arc<AtomicBool>,
    boundary: Option<u64>,
}

impl Writer {
    fn flush(&self, subject: &Subject, input: FlushInput) -> Result<Flushed, Fault> {
        let FlushInput { memtables, entries, older_runs, log, spilled } = input;
        let shadow = Shadow::cast_by(&memtables, &older_runs);
        let sources = memtables.iter().map(|memtable| Box::new(memtable.all_rows().map(Ok)) as Rows);
        let cover = entries
            .map(|(flushed, applied)| subject.cover_of_rows((newest_entry(&older_runs, flushed), applied)));
        let tables = self.write(subject.own(newest_rows(sources.collect())), older_runs.is_empty(), cover)?;
        let cover = Some(subject.cover(Contents::Entries(log)));
        let spills = self.write(spilled.into_iter().map(spill_row).map(Ok), false, cover)?;
        Ok(Flushed {
            run: Run::new(tables, shadow, entries.map(|(_, applied)| applied.position.index)),
            spills,
        })
    }

    fn write(
        &self,
        rows: impl Iterator<Item = Result<Row, BadTable>>,
        drop_deletions: bool,
        cover: Option<Cover>,
    ) -> Result<Vec<Arc<Table>>, Fault> {
        let mut writer = TableWriter::new(&self.table_cache).divided_at(self.boundary).covering(cover);
        for row in rows {
            let row = row.map_err(Fault::Input)?;
            if self.closing.load(Ordering::Relaxed) {
                return Err(Fault::Output(std::io::ErrorKind::Interrupted.into()));
            }
            if self.is_called_off.load(Ordering::Relaxed) {
                return Err(Fault::CalledOff);
            }
            if row.value.is_some() || !drop_deletions {
                writer.push(row).map_err(Fault::Output)?;
            }
        }
        let tables = writer.finish().map_err(Fault::Output)?;
        // So that the event loop doesn't have to.
        tables.iter().try_for_each(|table| table.open().map(drop)).map_err(Fault::Input)?;
        Ok(tables)
    }
}
