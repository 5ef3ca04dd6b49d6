//! Copies a shard between volumes: its memtables as rows, then its tables as they are.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use bytes::Bytes;
use ebb_protocol::ShardId;
use ebb_protocol::log::Position;
use ebb_protocol::slots::{MAX_KEY_BYTES, rank_of};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use super::direct;
use super::governor::Purpose;
use super::jobs::{Report, Reporter};
use super::sealed::{self, invalid, read_array};
use super::shadow::Shadow;
use super::table::{BadTable, Shelf, Table, TableWriter};
use super::tree::{Run, RunMeta, memtable_rows, newest_rows};
use crate::memtable::{Memtable, Row};
use crate::rules::take_bytes;

const FILES_IN_A_SYNC: usize = 8;
const CHUNK_BYTES: usize = 256 << 10;
/// Between machines. Clients' packets queue behind these in the network.
const BYTES_IN_FLIGHT: usize = 512 << 10;
/// Of a table from another machine, only this much is cached: its index and filter, or all of a small table,
/// whose rows are the newest. New pages for the rest would cost more processor time than the copy itself.
/// On one machine the source frees as many pages, and later reads would crowd the disk that all share.
const CACHED_END_BYTES: u64 = 2 << 20;
/// The receiver's answer to each table.
const SOUND: u8 = 1;
const FAILED_CHECKSUM: u8 = 2;

#[derive(Serialize, Deserialize)]
struct Header {
    shard: ShardId,
    position: Position,
    bytes: u64,
    /// Of the memtables.
    shadow: Shadow,
    runs: Vec<RunMeta>,
}

/// An empty one ends the rows.
type RowChunk = Vec<(Bytes, Option<Bytes>)>;

/// A full replica as it was at one position. It keeps its tables from being removed.
pub struct Export {
    pub(super) shard: ShardId,
    pub(super) position: Position,
    pub(super) bytes: u64,
    pub(super) memtables: Vec<Arc<Memtable>>,
    pub(super) runs: Vec<Run>,
    pub(super) reporter: Reporter,
}

impl Export {
    pub fn position(&self) -> Position {
        self.position
    }

    /// About how much `send` sends.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Blocks until the receiver has checked everything. It reads from `stream` as well as writing to it.
    pub fn send(mut self, stream: &mut TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        if joins_two_machines(stream)? {
            // The kernel doubles it.
            rustix::net::sockopt::set_socket_send_buffer_size(&*stream, BYTES_IN_FLIGHT / 2)?;
        }
        let runs = self.runs.iter().map(Run::meta).collect();
        let shadow = Shadow::cast_by(&self.memtables, &self.runs).map_err(|bad| self.damaged(bad))?;
        let header = Header { shard: self.shard, position: self.position, bytes: self.bytes, shadow, runs };
        stream.write_all(&sealed::encode(&header))?;
        send_rows(&std::mem::take(&mut self.memtables), stream)?;
        for table in self.runs.iter().flat_map(|run| &run.tables) {
            let file = File::open(table.path()).map_err(|error| self.damaged(table.bad(error)))?;
            if let Err(error) = send_file(&file, table.meta.bytes, stream) {
                // The table is at fault only if it also fails when read here.
                let is_local =
                    error.kind() == io::ErrorKind::UnexpectedEof || error.raw_os_error() == Some(libc::EIO);
                return Err(if is_local { self.suspect(table, error) } else { error });
            }
            if read_array(stream)? != [SOUND] {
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

fn joins_two_machines(stream: &TcpStream) -> io::Result<bool> {
    let peer = stream.peer_addr()?.ip();
    Ok(!peer.is_loopback() && peer != stream.local_addr()?.ip())
}

fn send_rows(memtables: &[Arc<Memtable>], stream: &mut TcpStream) -> io::Result<()> {
    let mut rows = newest_rows(memtable_rows(memtables, 0)).flatten().map(|row| (row.key, row.value));
    loop {
        let chunk: RowChunk = take_bytes(&mut rows, CHUNK_BYTES, |(key, value)| 8 + row_bytes(key, value));
        stream.write_all(&sealed::encode(&chunk))?;
        if chunk.is_empty() {
            return Ok(());
        }
    }
}

fn row_bytes(key: &Bytes, value: &Option<Bytes>) -> usize {
    key.len() + value.as_ref().map_or(0, Bytes::len)
}

fn send_file(file: &File, bytes: u64, stream: &TcpStream) -> io::Result<()> {
    let mut offset = 0;
    while offset < bytes {
        let left = (bytes - offset) as usize;
        if rustix::io::retry_on_intr(|| rustix::fs::sendfile(stream, file, Some(&mut offset), left))? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

/// A shard's files, received whole, checked and synced, but not in use yet. Dropping it removes them.
pub struct DiskCopy {
    pub(super) shard: ShardId,
    pub(super) position: Position,
    pub(super) runs: Vec<Run>,
}

impl DiskCopy {
    pub fn bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.bytes).sum()
    }
}

pub struct Import {
    pub(super) shard: ShardId,
    pub(super) shelf: Arc<Shelf>,
}

impl Import {
    /// Blocks until the copy is durable. `on_bytes` is told of each piece as it arrives: it can pace the copy
    /// by sleeping, or end it with an error. A copy that fails leaves nothing behind.
    pub fn receive(
        self,
        stream: &mut TcpStream,
        mut on_bytes: impl FnMut(u64) -> io::Result<()>,
    ) -> io::Result<DiskCopy> {
        stream.set_nodelay(true)?;
        Purpose::Copy.adopt();
        let header: Header = sealed::read(stream)?;
        self.check(&header)?;
        let newest = self.receive_rows(stream, &mut on_bytes)?;
        let mut runs = Vec::new();
        let mut unsynced = Vec::new();
        for run in header.runs {
            let mut tables = Vec::new();
            for meta in run.tables {
                if unsynced.len() == FILES_IN_A_SYNC {
                    sync_together(std::mem::take(&mut unsynced))?;
                }
                let table = Table::new(&self.shelf, meta);
                unsynced.push(receive_table(&table, stream, &mut on_bytes)?);
                tables.push(Arc::new(table));
            }
            runs.extend(Run::new(tables, run.shadow));
        }
        sync_together(unsynced)?;
        match Run::new(newest.finish()?, header.shadow) {
            Some(newest) => runs.insert(0, newest),
            None if runs.is_empty() => {}
            None => self.shelf.volume.sync_folder()?,
        }
        for table in runs.iter().flat_map(|run| &run.tables) {
            table.open().map_err(|bad| invalid(bad.cause))?;
        }
        Ok(DiskCopy { shard: self.shard, position: header.position, runs })
    }

    fn check(&self, header: &Header) -> io::Result<()> {
        if header.shard != self.shard {
            return Err(invalid(format!(
                "asked for shard {}, and was sent shard {}",
                self.shard, header.shard
            )));
        }
        super::sense::check_copy(header.position, header.shadow, &header.runs)?;
        if header.bytes > 0 && !self.shelf.volume.has_room_for(header.bytes) {
            let (needed, free) = (header.bytes, self.shelf.volume.free_bytes());
            let message = format!("shard {} needs {needed} bytes, and the disk has {free} free", self.shard);
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(())
    }

    fn receive_rows(
        &self,
        stream: &mut TcpStream,
        on_bytes: &mut impl FnMut(u64) -> io::Result<()>,
    ) -> io::Result<TableWriter> {
        let mut writer = TableWriter::new(&self.shelf);
        let mut last = None;
        loop {
            let chunk: RowChunk = sealed::read(stream)?;
            if chunk.is_empty() {
                return Ok(writer);
            }
            on_bytes(chunk.iter().map(|(key, value)| row_bytes(key, value) as u64).sum())?;
            for (key, value) in chunk {
                let rank = rank_of(&key);
                let place = Some((rank, key.clone()));
                if key.len() > MAX_KEY_BYTES || place <= last {
                    return Err(invalid("rows arrived out of order, or with a key that is too long"));
                }
                last = place;
                writer.push(Row { rank, key, value })?;
            }
        }
    }
}

/// Syncs that wait together share the device's flushes, which are most of their time.
fn sync_together(files: Vec<File>) -> io::Result<()> {
    let Some((first, others)) = files.split_first() else { return Ok(()) };
    std::thread::scope(|scope| {
        let start = |file| std::thread::Builder::new().spawn_scoped(scope, move || File::sync_all(file));
        let others = others.iter().map(start).collect::<io::Result<Vec<_>>>()?;
        first.sync_all()?;
        others.into_iter().try_for_each(|sync| sync.join().expect("a sync doesn't panic"))
    })
}

/// Returns the file, which is on its way to the device but not synced.
fn receive_table(
    table: &Table,
    stream: &mut TcpStream,
    on_bytes: &mut impl FnMut(u64) -> io::Result<()>,
) -> io::Result<File> {
    let file = File::create_new(table.path())?;
    let mut hasher = Xxh3Default::new();
    let cached_end = if joins_two_machines(stream)? { CACHED_END_BYTES } else { u64::MAX };
    direct::write(&file, table.meta.bytes, cached_end, |piece| {
        stream.read_exact(piece)?;
        hasher.update(piece);
        on_bytes(piece.len() as u64)
    })?;
    if hasher.digest128() != table.meta.checksum {
        stream.write_all(&[FAILED_CHECKSUM])?;
        return Err(invalid("a table of the copy fails its checksum"));
    }
    stream.write_all(&[SOUND])?;
    Ok(file)
}
