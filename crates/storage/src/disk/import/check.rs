//! Reads a copy's parts back from the device, each as far as it is synced. So little is left to read at the copy's end.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use xxhash_rust::xxh3::Xxh3Default;

use super::Import;
use crate::disk::direct::{self, BLOCK_BYTES};
use crate::disk::rate_limiter::BULK_READS;
use crate::disk::read_back::now;
use crate::passes::Pass;

const PIECE_BYTES: usize = 1 << 20;

/// How much of a part is there to be read back.
#[derive(Clone, Copy)]
pub(super) enum Extent {
    /// All that an earlier attempt left.
    Kept,
    /// So many bytes are synced, and more are on their way.
    Start(u64),
    Whole,
}

/// Due for a part that an earlier attempt left. After a failed sync, the kernel's cache holds bytes that the device doesn't.
pub(super) fn settle(part: &File) -> io::Result<()> {
    part.sync_all()?;
    let _ = rustix::fs::fadvise(part, 0, None, rustix::fs::Advice::DontNeed);
    Ok(())
}

/// What has been read of one part.
struct Reading {
    checksum: u128,
    offset: u64,
    hasher: Xxh3Default,
    pass: Pass,
}

impl Reading {
    fn new(checksum: u128) -> Self {
        Self { checksum, offset: 0, hasher: Xxh3Default::new(), pass: Pass::since(now()) }
    }

    fn advance(&mut self, import: &Import, extent: Extent, is_paced: bool) -> io::Result<()> {
        // Each time anew, since that is what empties the cache of a file system without direct reads.
        let file = direct::open_past_cache(&import.partial.path(self.checksum))?;
        if matches!(extent, Extent::Kept) {
            settle(&file)?;
        }
        let end = match extent {
            // The last block will be written again.
            Extent::Start(bytes) => bytes - bytes % BLOCK_BYTES as u64,
            Extent::Kept | Extent::Whole => file.metadata()?.len(),
        };
        let room = |offset: u64| {
            PIECE_BYTES.min((end.saturating_sub(offset) as usize).next_multiple_of(BLOCK_BYTES))
        };
        let mut piece = direct::zeroed(room(self.offset));
        while self.offset < end {
            let began = Instant::now();
            let bytes = direct::fill(&file, self.offset..end, &mut piece[..room(self.offset)])?;
            if bytes == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.hasher.update(&piece[..bytes]);
            self.offset += bytes as u64;
            import.partial.work.fetch_add(1, Relaxed);
            if is_paced {
                BULK_READS.note(bytes, began.elapsed());
                BULK_READS.wait(bytes);
            }
        }
        Ok(())
    }
}

/// Gives each whole part that is sound a pass, and each that isn't `None`. It goes on until `stop` is set.
pub(super) fn check(
    import: &Import,
    parts: Receiver<(u128, Extent)>,
    stop: &AtomicBool,
    is_paced: bool,
) -> BTreeMap<u128, Option<Pass>> {
    let (mut readings, mut verdicts) = (BTreeMap::new(), BTreeMap::new());
    for (checksum, extent) in parts.into_iter().take_while(|_| !stop.load(Relaxed)) {
        if verdicts.contains_key(&checksum) {
            continue;
        }
        let mut reading = readings.remove(&checksum).unwrap_or_else(|| Reading::new(checksum));
        if reading.advance(import, extent, is_paced).is_err() {
            import.table_cache.volume.retire_bad_sectors(&import.partial.path(checksum));
            verdicts.insert(checksum, None);
        } else if matches!(extent, Extent::Start(_)) {
            readings.insert(checksum, reading);
        } else {
            verdicts.insert(checksum, (reading.hasher.digest128() == checksum).then_some(reading.pass));
        }
    }
    verdicts
}
