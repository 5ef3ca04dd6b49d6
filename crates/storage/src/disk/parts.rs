//! The files of unfinished copies, which outlive connections and processes.
//!
//! A *part* is a source's table, or the start of one. It is named by its shard and by the table's checksum, so the
//! folder alone says what has arrived. A finished copy's tables are hard links to its parts. The parts stay until the
//! copy's order ends, in case it needs another pass.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use ebb_protocol::ShardId;
use ebb_protocol::copy::CopyProgress;

use super::volume::{Kind, Volume, spawn};
use crate::passes::Pass;

/// All of a volume's unfinished copies.
pub struct PartialCopies {
    volume: Arc<Volume>,
    by_shard: BTreeMap<ShardId, Arc<PartialCopy>>,
    received_bytes: Arc<AtomicU64>,
}

pub struct PartialCopy {
    shard: ShardId,
    volume: Arc<Volume>,
    /// Locked for the whole of an attempt, since one that was cancelled may still be writing.
    parts: Mutex<Parts>,
    is_wanted: AtomicBool,
    is_suspect: AtomicBool,
    pub held_bytes: AtomicU64,
    pub total_bytes: AtomicU64,
    pub work: AtomicU64,
    /// The bytes received by all of the volume's copies.
    pub received_bytes: Arc<AtomicU64>,
}

/// By checksum.
#[derive(Default)]
pub struct Parts {
    pub present: BTreeSet<u128>,
    /// Whole, and synced and read back by this process.
    pub sound: BTreeMap<u128, Pass>,
}

impl PartialCopies {
    pub fn find(volume: Arc<Volume>) -> io::Result<Self> {
        let mut copies = Self { volume, by_shard: BTreeMap::new(), received_bytes: Arc::default() };
        for file in fs::read_dir(copies.volume.dir())? {
            let file = file?;
            let Some((shard, checksum)) = file.file_name().to_str().and_then(parse_name) else { continue };
            let copy = copies.want(shard);
            copy.lock().present.insert(checksum);
            copy.held_bytes.fetch_add(copy.length(checksum), Relaxed);
        }
        Ok(copies)
    }

    pub fn want(&mut self, shard: ShardId) -> Arc<PartialCopy> {
        let new = || PartialCopy {
            shard,
            volume: self.volume.clone(),
            parts: Mutex::default(),
            is_wanted: true.into(),
            is_suspect: false.into(),
            held_bytes: 0.into(),
            total_bytes: 0.into(),
            work: 0.into(),
            received_bytes: self.received_bytes.clone(),
        };
        let copy = self.by_shard.entry(shard).or_insert_with(|| Arc::new(new()));
        copy.is_wanted.store(true, Relaxed);
        copy.clone()
    }

    fn wanted(&self, shard: ShardId) -> Option<&Arc<PartialCopy>> {
        self.by_shard.get(&shard).filter(|copy| copy.is_wanted())
    }

    pub fn shards(&self) -> Vec<ShardId> {
        self.by_shard.keys().copied().filter(|shard| self.wanted(*shard).is_some()).collect()
    }

    pub fn progress(&self, shard: ShardId) -> CopyProgress {
        self.wanted(shard).map_or_else(CopyProgress::default, |copy| CopyProgress {
            held_bytes: copy.held_bytes.load(Relaxed),
            total_bytes: copy.total_bytes.load(Relaxed),
            work: copy.work.load(Relaxed),
        })
    }

    pub fn received_bytes(&self) -> u64 {
        self.received_bytes.load(Relaxed)
    }

    /// A table of the shard is damaged, and may be a link to a part.
    pub fn suspect(&self, shard: ShardId) {
        self.wanted(shard).inspect(|copy| copy.is_suspect.store(true, Relaxed));
    }

    pub fn remove(&mut self, shard: ShardId) {
        let Some(copy) = self.wanted(shard).cloned() else { return };
        copy.is_wanted.store(false, Relaxed);
        spawn("ebb-unwanted", move || {
            let mut parts = copy.lock();
            if !copy.is_wanted() {
                copy.keep_only(&mut parts, &BTreeSet::new());
                copy.held_bytes.store(0, Relaxed);
                copy.total_bytes.store(0, Relaxed);
            }
        });
    }
}

impl PartialCopy {
    pub fn is_wanted(&self) -> bool {
        self.is_wanted.load(Relaxed)
    }

    pub fn lock(&self) -> MutexGuard<'_, Parts> {
        let mut parts = self.parts.lock().unwrap_or_else(PoisonError::into_inner);
        if self.is_suspect.swap(false, Relaxed) {
            parts.sound.clear();
        }
        parts
    }

    pub fn path(&self, checksum: u128) -> PathBuf {
        self.volume.dir().join(format!("{}-{checksum:032x}.part", self.shard.0))
    }

    pub fn length(&self, checksum: u128) -> u64 {
        self.path(checksum).metadata().map_or(0, |file| file.len())
    }

    pub fn keep_only(&self, parts: &mut Parts, checksums: &BTreeSet<u128>) {
        let others: Vec<u128> = parts.present.difference(checksums).copied().collect();
        others.into_iter().for_each(|checksum| self.discard(parts, checksum));
    }

    /// The name is free at once. The file becomes a table that nothing names, which the next start would remove too.
    pub fn discard(&self, parts: &mut Parts, checksum: u128) {
        parts.present.remove(&checksum);
        parts.sound.remove(&checksum);
        let unnamed = self.volume.path(Kind::Table, rand::random());
        if fs::rename(self.path(checksum), &unnamed).is_ok() {
            self.volume.remove(unnamed);
        }
    }
}

fn parse_name(name: &str) -> Option<(ShardId, u128)> {
    let (shard, checksum) = name.strip_suffix(".part")?.split_once('-')?;
    Some((ShardId(shard.parse().ok()?), u128::from_str_radix(checksum, 16).ok()?))
}
