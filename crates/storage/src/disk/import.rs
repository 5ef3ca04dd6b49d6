//! The receiving end of a copy's stream. It asks only for what its parts lack, and keeps whatever arrives.
//!
//! Each part is read back from the device while more arrives, and the copy ends only once all have passed.

mod check;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use ebb_protocol::ShardId;
use ebb_protocol::copy::{CopyFailure, End};
use ebb_protocol::expiry::ClockRecord;
use ebb_protocol::log::dedup_rank;
use ebb_protocol::log::{Checksum, EntryId, Position};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::{MAX_KEY_BYTES, rank_of};
use xxhash_rust::xxh3::Xxh3Default;

use self::check::{Extent, check, settle};
use super::block;
use super::copy::{FAILED_CHECKSUM, Offer, Opening, RowChunk, SOUND, row_bytes};
use super::copy_socket::{CopySocket, Incoming, joins_two_machines};
use super::copy_times::Step;
use super::direct::{Appender, BLOCK_BYTES};
use super::governor::Purpose;
use super::parts::{PartialCopy, Parts};
use super::rate_limiter::BULK_WRITES;
use super::table::label::{Contents, Cover};
use super::table::{BadTable, Table, TableCache, TableMeta, TableWriter};
use super::tree::Run;
use super::volume::WRITE_BEHIND_BYTES;
use crate::row::Row;

/// What has arrived is synced this often, or once it fills this many files.
const SYNC_INTERVAL: Duration = Duration::from_millis(500);
const FILES_IN_A_SYNC: usize = 8;
/// Of a table from another machine, only this much is cached: its index and filter, or all of a small table,
/// whose rows are the newest. New pages for the rest would cost more processor time than the copy itself.
/// On one machine the source frees as many pages, and later reads would crowd the disk that all share.
const CACHED_END_BYTES: u64 = 2 << 20;

type Result<T> = std::result::Result<T, CopyFailure>;

fn at_source(error: io::Error) -> CopyFailure {
    match error.kind() {
        io::ErrorKind::UnexpectedEof => CopyFailure::at_source("the source closed the connection"),
        _ => CopyFailure::at_source(error),
    }
}

fn here(error: io::Error) -> CopyFailure {
    CopyFailure::at_receiver(error)
}

/// A shard's files, received whole, synced and read back, but not in use yet.
pub struct DiskCopy {
    pub(super) shard: ShardId,
    pub(super) position: Position,
    pub(super) checksum: Checksum,
    pub(super) clock: Option<ClockRecord>,
    pub(super) runs: Vec<Run>,
    /// The tables that were damaged at the source.
    pub(super) bad_tables: Vec<BadTable>,
    pub(super) is_remote: bool,
}

impl DiskCopy {
    /// Whether all of it went through the kernel's cache.
    pub fn is_cached(&self) -> bool {
        let mut tables = self.runs.iter().flat_map(|run| &run.tables);
        !self.is_remote || tables.all(|table| table.meta.bytes <= CACHED_END_BYTES)
    }

    pub fn bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.bytes).sum()
    }
}

pub struct Import {
    pub(super) shard: ShardId,
    pub(super) sharding: Sharding,
    pub(super) table_cache: Arc<TableCache>,
    pub(super) partial: Arc<PartialCopy>,
}

/// What a copy may take. An error ends the attempt.
pub trait Admission {
    /// Called once by a receiver, with the copy's size, and how much of that earlier attempts have brought.
    fn reserve(&mut self, _bytes: u64, _arrived: u64) -> io::Result<()> {
        Ok(())
    }

    /// How many of `most` bytes may cross now, at least one. It paces the copy by sleeping.
    fn admit(&mut self, most: usize) -> io::Result<usize> {
        Ok(most)
    }

    /// Whether it keeps to the member's rates for bulk reads and writes.
    fn is_paced(&self) -> bool {
        false
    }

    /// How many bytes a source on another machine may have on their way.
    fn window(&self, _round_trip: Duration) -> Option<usize> {
        None
    }
}

pub struct Unlimited;

impl Admission for Unlimited {}

impl Import {
    /// Blocks until the copy is durable.
    pub fn receive(self, stream: &mut dyn CopySocket, admission: &mut dyn Admission) -> Result<DiskCopy> {
        let is_remote = joins_two_machines(stream).map_err(at_source)?;
        let mut stream = Incoming::new(stream);
        if is_remote {
            stream.limit_window(admission).map_err(here)?;
        } else {
            // Both ends and every other member's log may share one disk, which no one member's pace can protect.
            Purpose::Copy.adopt();
        }
        let offer = Step::Offer.time(|| self.read_offer(stream.socket))?;
        let tables: Vec<TableMeta> = offer.runs.iter().rev().flat_map(|run| run.tables.clone()).collect();
        let mut parts = self.partial.lock();
        if !self.partial.is_wanted() {
            return Err(CopyFailure::at_receiver("cancelled"));
        }
        let held = self.take_stock(&mut parts, &tables);
        let bytes = tables.iter().map(|table| table.bytes).fold(offer.row_bytes, u64::saturating_add);
        admission.reserve(bytes, self.partial.held_bytes.load(Relaxed)).map_err(here)?;
        stream.socket.write_all(&block::encode(&held)).map_err(at_source)?;

        let is_unchecked = |table: &TableMeta| {
            !parts.sound.contains_key(&table.checksum) && self.partial.length(table.checksum) == table.bytes
        };
        let (to_check, unchecked) = mpsc::channel();
        tables
            .iter()
            .copied()
            .filter(is_unchecked)
            .for_each(|it| _ = to_check.send((it.checksum, Extent::Kept)));
        let attempt = Attempt {
            import: &self,
            parts: &mut parts,
            stream,
            admission,
            is_remote,
            unsynced: Vec::new(),
            synced_at: Instant::now(),
            to_check,
        };
        let newest = attempt.run(tables.iter().zip(held), unchecked);
        self.count_held(&parts);
        self.assemble(offer, newest?, &parts, is_remote).map_err(|error| {
            parts.sound.clear();
            here(error)
        })
    }

    fn read_offer(&self, stream: &mut dyn CopySocket) -> Result<Offer> {
        let offer = loop {
            match block::read::<Opening>(stream).map_err(at_source)?.map_err(CopyFailure::at_source)? {
                Some(offer) => break offer,
                None => self.partial.work.fetch_add(1, Relaxed),
            };
        };
        if offer.shard != self.shard {
            let (asked, sent) = (self.shard, offer.shard);
            return Err(CopyFailure::at_source(format!(
                "asked for shard {asked}, and was sent shard {sent}"
            )));
        }
        super::validate::check_copy(&offer).map_err(at_source)?;
        Ok(offer)
    }

    /// Gives up the parts that weren't offered, and returns how much of each table needn't be sent.
    fn take_stock(&self, parts: &mut Parts, tables: &[TableMeta]) -> Vec<u64> {
        let partial = &self.partial;
        let fitting = tables.iter().filter(|table| partial.length(table.checksum) <= table.bytes);
        partial.keep_only(parts, &fitting.map(|table| table.checksum).collect());
        self.count_held(parts);
        partial.total_bytes.store(tables.iter().map(|it| it.bytes).fold(0, u64::saturating_add), Relaxed);
        let mut seen = BTreeSet::new();
        let held = |table: &TableMeta| match partial.length(table.checksum) {
            _ if !seen.insert(table.checksum) => table.bytes,
            length if length == table.bytes => length,
            length => length.min(table.bytes) / BLOCK_BYTES as u64 * BLOCK_BYTES as u64,
        };
        tables.iter().map(held).collect()
    }

    fn count_held(&self, parts: &Parts) {
        let held = parts.present.iter().map(|checksum| self.partial.length(*checksum)).sum();
        self.partial.held_bytes.store(held, Relaxed);
    }

    fn assemble(
        &self,
        offer: Offer,
        newest: TableWriter,
        parts: &Parts,
        is_remote: bool,
    ) -> io::Result<DiskCopy> {
        let (mut runs, mut bad_tables) = (Vec::new(), Vec::new());
        for run in offer.runs {
            let link = |meta: TableMeta| {
                // It keeps the checksum that it fails, so that no later check takes it for sound.
                let original = offer.damaged.iter().find(|damaged| damaged.number == meta.number);
                let (bytes, checksum) =
                    original.map_or((meta.bytes, meta.checksum), |it| (it.bytes, it.checksum));
                let table = Table::new(&self.table_cache, TableMeta { bytes, checksum, ..meta });
                if original.is_some() {
                    self.table_cache.volume.note_suspicion(table.meta.number)?;
                    bad_tables.push(table.bad(io::Error::other("it was damaged at the source")));
                } else if let Some(pass) = parts.sound.get(&meta.checksum) {
                    table.note_pass(*pass);
                }
                fs::hard_link(self.partial.path(meta.checksum), table.path()).map(|()| Arc::new(table))
            };
            runs.extend(Run::clipped(
                run.tables.into_iter().map(link).collect::<io::Result<_>>()?,
                run.shadow,
                run.clip,
                run.last_entry,
            ));
        }
        let after = runs.first().map_or(Some(EntryId::default()), |run| Some(run.bounds()?.1));
        let through = EntryId { position: offer.position, checksum: offer.checksum };
        let cover = after.map(|after| Cover {
            shard: self.shard,
            sharding: self.sharding,
            ranks: self.sharding.ranks(self.shard),
            contents: Contents::Rows { after, through, clock: offer.clock.clone() },
        });
        match Run::new(newest.covering(cover).finish()?, offer.shadow, Some(offer.position.index)) {
            Some(newest) => runs.insert(0, newest),
            None if runs.is_empty() => {}
            None => self.table_cache.volume.sync_folder()?,
        }
        let is_sound = |table: &&Arc<Table>| bad_tables.iter().all(|bad| bad.number != table.meta.number);
        for table in runs.iter().flat_map(|run| &run.tables).filter(is_sound) {
            table.open().map_err(|bad| block::invalid(bad.cause))?;
        }
        Ok(DiskCopy {
            shard: self.shard,
            position: offer.position,
            checksum: offer.checksum,
            clock: offer.clock.clone(),
            runs,
            bad_tables,
            is_remote,
        })
    }
}

struct Attempt<'a> {
    import: &'a Import,
    parts: &'a mut Parts,
    stream: Incoming<'a>,
    admission: &'a mut dyn Admission,
    is_remote: bool,
    /// Whole parts that have not failed their checksum as they arrived.
    unsynced: Vec<(u128, File)>,
    synced_at: Instant,
    to_check: mpsc::Sender<(u128, Extent)>,
}

impl Attempt<'_> {
    /// Takes what is missing, and meanwhile reads back what is synced. Returns the rows.
    fn run<'t>(
        mut self,
        tables: impl Iterator<Item = (&'t TableMeta, u64)>,
        unchecked: mpsc::Receiver<(u128, Extent)>,
    ) -> Result<TableWriter> {
        let (import, stop, is_paced) = (self.import, &AtomicBool::new(false), self.is_paced());
        std::thread::scope(move |scope| {
            let checker = std::thread::Builder::new().name("ebb-read-back".into());
            let checker = checker
                .spawn_scoped(scope, move || check(import, unchecked, stop, is_paced))
                .map_err(here)?;
            let received = Step::Rows.time(|| self.receive_rows()).and_then(|rows| {
                let mut missing = tables.filter(|(table, held)| *held < table.bytes);
                missing.try_for_each(|(table, held)| self.receive_table(table, held)).map(|()| rows)
            });
            let synced = self.sync(None);
            stop.store(received.is_err(), Relaxed);
            drop(self.to_check);
            let mut checked = Ok(());
            for (checksum, pass) in Step::ReadBack.time(|| checker.join()).expect("a check doesn't panic") {
                if let Some(pass) = pass {
                    self.parts.sound.insert(checksum, pass);
                } else {
                    import.partial.discard(self.parts, checksum);
                    checked = Err(CopyFailure::at_receiver("a file fails its checksum on being read back"));
                }
            }
            received.and_then(|rows| synced.and(checked).map(|()| rows))
        })
    }

    /// Within one machine, no one member's rates can protect the disk.
    fn is_paced(&self) -> bool {
        self.is_remote && self.admission.is_paced()
    }

    fn count(&self, bytes: usize) {
        self.import.partial.received_bytes.fetch_add(bytes as u64, Relaxed);
    }

    fn admit(&mut self, most: usize) -> Result<usize> {
        if self.is_remote {
            self.stream.limit_window(self.admission).map_err(at_source)?;
        }
        let admitted = self.admission.admit(most).map_err(at_source)?;
        if self.is_paced() {
            BULK_WRITES.wait(admitted);
        }
        self.import.partial.work.fetch_add(1, Relaxed);
        Ok(admitted.clamp(1, most))
    }

    fn receive_rows(&mut self) -> Result<TableWriter> {
        let mut writer = TableWriter::new(&self.import.table_cache);
        let mut last = None;
        loop {
            let chunk: RowChunk = block::read(&mut self.stream).map_err(at_source)?;
            if chunk.is_empty() {
                return Ok(writer);
            }
            let mut unpaid: usize = chunk.iter().map(|(_, key, value)| row_bytes(key, value)).sum();
            let mut rows = Vec::with_capacity(chunk.len());
            for (is_dedup_record, key, value) in chunk {
                let rank = if is_dedup_record { dedup_rank(&key) } else { Some(rank_of(&key)) };
                let rank = rank.ok_or_else(|| CopyFailure::at_source("a receipt names no slot"))?;
                let place = Some((rank, key.clone()));
                if key.len() > MAX_KEY_BYTES || place <= last {
                    return Err(CopyFailure::at_source(
                        "rows arrived out of order, or with a key that is too long",
                    ));
                }
                last = place;
                rows.push(Row::new(rank, key, value));
            }
            while unpaid > 0 {
                let paid = self.admit(unpaid)?;
                self.count(paid);
                unpaid -= paid;
            }
            for row in rows {
                row.check();
                writer.push(row).map_err(here)?;
            }
        }
    }

    /// A part is given up if its own disk fails, or its checksum. It is kept if only the stream does.
    fn receive_table(&mut self, table: &TableMeta, held: u64) -> Result<()> {
        self.parts.sound.remove(&table.checksum);
        self.parts.present.insert(table.checksum);
        let written = self.write_part(table, held);
        let is_spoilt = match &written {
            Ok((_, checksum)) => checksum.is_some_and(|it| it != table.checksum),
            Err(failure) => failure.end == End::Receiver,
        };
        if is_spoilt {
            self.import.partial.discard(self.parts, table.checksum);
        }
        let (file, _) = written?;
        if is_spoilt {
            self.stream.socket.write_all(&[FAILED_CHECKSUM]).map_err(at_source)?;
            return Err(CopyFailure::at_source("a table of the copy fails its checksum"));
        }
        self.unsynced.push((table.checksum, file));
        self.stream.socket.write_all(&[SOUND]).map_err(at_source)?;
        if self.unsynced.len() == FILES_IN_A_SYNC { self.sync(None) } else { Ok(()) }
    }

    /// Returns the file, which isn't synced to its end, and its checksum if all of it arrived now. A resumed part is judged
    /// only by its reading back, so that no stream stands still for what is here already. If it fails that, it comes whole
    /// the next time, which shows whether the source is at fault.
    fn write_part(&mut self, table: &TableMeta, held: u64) -> Result<(File, Option<u128>)> {
        let path = self.import.partial.path(table.checksum);
        let mut file = File::options().write(true).create(true).truncate(false).open(path).map_err(here)?;
        if file.metadata().map_err(here)?.len() != held {
            file.set_len(held).map_err(here)?;
        }
        let mut hasher = Xxh3Default::new();
        if held > 0 {
            Step::Resume.time(|| settle(&file)).map_err(here)?;
            let _ = self.to_check.send((table.checksum, Extent::Start(held)));
            file.seek(io::SeekFrom::Start(held)).map_err(here)?;
        }
        let mut left = table.bytes - held;
        let mut appender =
            Appender::new(&file, left, if self.is_remote { CACHED_END_BYTES } else { u64::MAX })
                .map_err(here)?;
        while left > 0 {
            let space = appender.space();
            let most = left.min(space.len() as u64).min(WRITE_BEHIND_BYTES) as usize;
            let piece = match self.read_piece(&mut space[..most]) {
                Ok(piece) => piece,
                Err(failure) => {
                    appender.flush().map_err(here)?;
                    return self.sync(Some(&file)).and(Err(failure));
                }
            };
            hasher.update(&space[..piece]);
            let began = Instant::now();
            Step::Write.time(|| appender.advance(piece)).map_err(here)?;
            if self.is_remote {
                BULK_WRITES.note(piece, began.elapsed());
            }
            left -= piece as u64;
            if self.synced_at.elapsed() >= SYNC_INTERVAL {
                appender.flush().map_err(here)?;
                self.sync(Some(&file))?;
                let synced = Extent::Start(file.metadata().map_err(here)?.len());
                let _ = self.to_check.send((table.checksum, synced));
            }
        }
        appender.flush().map_err(here)?;
        Ok((file, (held == 0).then(|| hasher.digest128())))
    }

    fn read_piece(&mut self, space: &mut [u8]) -> Result<usize> {
        let piece = Step::WriteTurn.time(|| self.admit(space.len()))?;
        Step::Receive.time(|| self.stream.read_exact(&mut space[..piece])).map_err(at_source)?;
        self.count(piece);
        Ok(piece)
    }

    /// Parts whose sync fails are given up, since a later one might succeed without writing them.
    fn sync(&mut self, unfinished: Option<&File>) -> Result<()> {
        let whole = std::mem::take(&mut self.unsynced);
        let files: Vec<&File> = whole.iter().map(|(_, file)| file).chain(unfinished).collect();
        let mut synced = Step::Sync.time(|| sync_together(&files));
        // The end of a copy syncs the folder anyway.
        if unfinished.is_some() {
            synced = synced.and_then(|()| Step::Sync.time(|| self.import.table_cache.volume.sync_folder()));
        }
        for (checksum, _) in whole {
            match synced {
                Ok(()) => _ = self.to_check.send((checksum, Extent::Whole)),
                Err(_) => self.import.partial.discard(self.parts, checksum),
            }
        }
        self.import.count_held(self.parts);
        self.import.partial.work.fetch_add(1, Relaxed);
        self.synced_at = Instant::now();
        synced.map_err(here)
    }
}

/// Syncs that wait together share the device's flushes, which are most of their time.
fn sync_together(files: &[&File]) -> io::Result<()> {
    let Some((first, others)) = files.split_first() else { return Ok(()) };
    std::thread::scope(|scope| {
        let start = |file| std::thread::Builder::new().spawn_scoped(scope, move || File::sync_all(file));
        let others = others.iter().copied().map(start).collect::<io::Result<Vec<_>>>()?;
        first.sync_all()?;
        others.into_iter().try_for_each(|sync| sync.join().expect("a sync doesn't panic"))
    })
}
