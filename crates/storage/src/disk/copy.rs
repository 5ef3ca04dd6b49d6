//! The stream that carries a shard between volumes, and its sending end.
//!
//! The source offers its tables, and the receiver answers with how much it has of each. Then come the source's
//! memtables as rows, and the missing ends of the tables as they are, oldest first, since those change least.
//!
//! A suspect table goes with its damage, under the checksum that it has now, and is suspect at the receiver too.
//! Zeros go in place of what can't be read at all.
//!
//! The offer or a refusal, the receiver's answer and each lot of rows are checksummed blocks, and an empty lot ends the
//! rows. The receiver answers each table with one byte: 2 if it came whole and fails its checksum, and otherwise 1.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use ebb_protocol::ShardId;
use ebb_protocol::expiry::ClockRecord;
use ebb_protocol::log::{Checksum, Position};
use ebb_protocol::slots::rank_of;
use ebb_protocol::value::Value;
use serde::{Deserialize, Serialize};

use super::block::{self, invalid, read_array};
use super::copy_socket::{CopySocket, FileSender};
use super::copy_times::Step;
use super::direct::open_for_small_reads;
use super::import::Admission;
use super::jobs::{Report, Reporter};
use super::rate_limiter::BULK_READS;
use super::residency::Residency;
use super::shadow::Shadow;
use super::table::{BadTable, Table, TableMeta};
use super::tree::{Run, RunMeta, memtable_rows, newest_rows};
use crate::memtable::Memtable;
use crate::rules::take_bytes;

const CHUNK_BYTES: usize = 256 << 10;
const PIECE_BYTES: u64 = 512 << 10;
/// The disk reads this much more while a piece is sent, on one machine and to another.
const READ_AHEAD_BYTES: [u64; 2] = [512 << 10, 1 << 20];
/// Pages are dropped in steps of this, and this far behind, since sockets hold on to those that were sent last.
const UNCACHE_BYTES: u64 = 8 << 20;
/// The receiver's answer to each table.
pub(super) const SOUND: u8 = 1;
pub(super) const FAILED_CHECKSUM: u8 = 2;

#[derive(Serialize, Deserialize)]
pub(super) struct Offer {
    pub shard: ShardId,
    pub position: Position,
    pub checksum: Checksum,
    pub clock: Option<ClockRecord>,
    pub row_bytes: u64,
    /// Of the memtables.
    pub shadow: Shadow,
    pub runs: Vec<RunMeta>,
    /// What the damaged ones among those tables should be.
    pub damaged: Vec<TableMeta>,
}

/// A source's first messages: `None` while it prepares, and then its offer, or why it makes none.
pub(super) type Opening = Result<Option<Offer>, String>;
/// Each row says first whether it is a deduplication record, which has another rank. An empty chunk ends the rows.
pub(super) type RowChunk = Vec<(bool, Bytes, Option<Value>)>;

/// A full replica as it was at one position. It keeps its tables from being removed.
pub struct Export {
    pub(super) shard: ShardId,
    pub(super) position: Position,
    pub(super) checksum: Checksum,
    pub(super) clock: Option<ClockRecord>,
    pub(super) bytes: u64,
    pub(super) memtables: Vec<Arc<Memtable>>,
    pub(super) runs: Vec<Run>,
    pub(super) suspects: Vec<Arc<Table>>,
    pub(super) reporter: Reporter,
}

impl Export {
    pub fn position(&self) -> Position {
        self.position
    }

    /// About how much `send` sends to a receiver that has nothing.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// What to send in place of an export.
    pub fn refusal(why: &str) -> Vec<u8> {
        block::encode(&Opening::Err(why.into()))
    }

    /// What to send now and then before an export, so that the receiver goes on waiting for it.
    pub fn sign_of_progress() -> Vec<u8> {
        block::encode(&Opening::Ok(None))
    }

    /// Blocks until the receiver has checked everything. It reads from `stream` as well as writing to it.
    pub fn send(mut self, stream: &mut dyn CopySocket, admission: &mut dyn Admission) -> io::Result<()> {
        let (mut runs, mut damaged) = (Vec::from_iter(self.runs.iter().map(Run::meta)), Vec::new());
        let mut parts = BTreeMap::new();
        for meta in runs.iter_mut().flat_map(|run| &mut run.tables) {
            if let Some(table) = self.suspects.iter().find(|table| table.meta == *meta) {
                *meta = match table.meta_as_it_is() {
                    Ok(meta) => meta,
                    Err(_) => {
                        let part = parts.entry(meta.number).or_insert(table.readable_part()?);
                        let found = part.meta_as_it_is().map_err(|bad| invalid(bad.cause))?;
                        TableMeta { number: meta.number, ..found }
                    }
                };
                damaged.extend((*meta != table.meta).then_some(table.meta));
            }
        }
        let lengths = Vec::from_iter(runs.iter().rev().flat_map(|run| &run.tables).map(|meta| meta.bytes));
        let shadow = Shadow::cast_by(&self.memtables, &self.runs);
        let row_bytes = self.memtables.iter().map(|memtable| memtable.bytes).sum();
        let offer = Offer {
            shard: self.shard,
            position: self.position,
            checksum: self.checksum,
            clock: self.clock.clone(),
            row_bytes,
            shadow,
            runs,
            damaged,
        };
        stream.write_all(&block::encode(&Opening::Ok(Some(offer))))?;
        let held: Vec<u64> =
            block::read(stream).inspect_err(|_| self.reporter.report(None, Report::Declined(self.shard)))?;
        send_rows(&std::mem::take(&mut self.memtables), stream)?;
        let tables = self.runs.iter().rev().flat_map(|run| &run.tables);
        let missing = held.into_iter().zip(lengths).map(|(held, length)| held..length);
        for (table, missing) in tables.zip(missing).filter(|(_, missing)| !missing.is_empty()) {
            let path = parts.get(&table.meta.number).unwrap_or(table).path();
            let file = open_for_small_reads(&path).map_err(|error| self.damaged(table.bad(error)))?;
            if let Err(error) = send_file(&file, missing, stream, admission) {
                // The table is at fault only if it also fails when read here.
                let is_local =
                    error.kind() == io::ErrorKind::UnexpectedEof || error.raw_os_error() == Some(libc::EIO);
                return Err(if is_local { self.suspect(table, error) } else { error });
            }
            if Step::Answer.time(|| read_array(stream))? != [SOUND] {
                return Err(self.suspect(table, invalid("a table was damaged on its way to the receiver")));
            }
        }
        Ok(())
    }

    /// Checks the table both as the device has it and as the kernel's cache, which it was sent from, has it.
    fn suspect(&self, table: &Table, error: io::Error) -> io::Error {
        table.verify().and_then(|()| table.verify_cached()).map_or_else(|bad| self.damaged(bad), |()| error)
    }

    fn damaged(&self, bad: BadTable) -> io::Error {
        let error = invalid(format!("shard {} is damaged at the source: {}", self.shard, bad.cause));
        self.reporter.report(None, Report::Damaged(bad));
        error
    }
}

fn send_rows(memtables: &[Arc<Memtable>], stream: &mut dyn CopySocket) -> io::Result<()> {
    let mut rows = newest_rows(memtable_rows(memtables, 0))
        .flatten()
        .map(|row| (row.rank != rank_of(&row.key), row.key, row.value));
    loop {
        let chunk: RowChunk = take_bytes(&mut rows, CHUNK_BYTES, |(_, key, value)| 8 + row_bytes(key, value));
        stream.write_all(&block::encode(&chunk))?;
        if chunk.is_empty() {
            return Ok(());
        }
    }
}

pub(super) fn row_bytes(key: &Bytes, value: &Option<Value>) -> usize {
    key.len() + value.as_ref().map_or(0, Value::size)
}

/// Leaves the kernel's cache about as it found it, for the sake of the source's own clients.
fn send_file(
    file: &File,
    range: std::ops::Range<u64>,
    stream: &mut dyn CopySocket,
    admission: &mut dyn Admission,
) -> io::Result<()> {
    let mut residency = (range.end > PIECE_BYTES).then(|| Residency::of(file, range.end));
    let mut restore_up_to = |offset| residency.iter_mut().for_each(|it| it.restore_up_to(offset));
    let (mut offset, mut asked_up_to, mut sender) = (range.start, range.start, FileSender::new(stream)?);
    while offset < range.end {
        let piece = admission.admit((range.end - offset).min(PIECE_BYTES) as usize)?;
        if sender.is_remote && admission.is_paced() {
            Step::ReadTurn.time(|| BULK_READS.wait(piece));
        }
        let (wanted_up_to, began) =
            (offset + piece as u64 + READ_AHEAD_BYTES[usize::from(sender.is_remote)], Instant::now());
        if let Some(bytes) = NonZeroU64::new(wanted_up_to.saturating_sub(asked_up_to)) {
            let _ = rustix::fs::fadvise(file, asked_up_to, Some(bytes), rustix::fs::Advice::WillNeed);
            asked_up_to = wanted_up_to;
        }
        let asking = began.elapsed();
        match Step::Send.time(|| sender.send(file, &mut offset, piece))? {
            (0, _) => return Err(io::ErrorKind::UnexpectedEof.into()),
            (sent, reading) if sender.is_remote => BULK_READS.note(sent, asking + reading),
            _ => {}
        }
        restore_up_to((offset / UNCACHE_BYTES).saturating_sub(1) * UNCACHE_BYTES);
    }
    restore_up_to(range.end);
    Ok(())
}
