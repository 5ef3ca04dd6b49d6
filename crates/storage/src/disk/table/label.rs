//! What a table says of itself, for a start that has lost every manifest which names it.
//!
//! A label is a [block](crate::disk::block) and then its length in two bytes. It takes the place of the last zeros before the
//! footer, so parity covers it, and whatever reads rows passes over it. Tables have one from format 3 on.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use ebb_protocol::ShardId;
use ebb_protocol::expiry::ClockRecord;
use ebb_protocol::log::{EntryId, LogShape};
use ebb_protocol::sharding::Sharding;
use serde::{Deserialize, Serialize};

use super::footer::FOOTER_BYTES;
use super::meta::TableMeta;
use super::{Table, parity};
use crate::disk::block;
use crate::disk::direct::{BLOCK_BYTES, open_for_small_reads};

/// So that a label lies in the body's last page.
const MOST_BYTES: usize = BLOCK_BYTES - FOOTER_BYTES;

/// The part of a shard's history that some tables have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cover {
    pub shard: ShardId,
    /// The store's, when they were written. Shards that are split off later share them.
    pub sharding: Sharding,
    /// Those of a run's tables lie end to end, from the start of the shard to its end.
    pub ranks: Range<u64>,
    pub contents: Contents,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contents {
    /// The last write of each row, among the entries after one and through another. The default entry is the empty log's.
    Rows { after: EntryId, through: EntryId, clock: Option<ClockRecord> },
    /// A spill file has some of this log's entries.
    Entries(LogShape),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Label {
    pub cover: Cover,
    /// Its number, length and checksums aren't known when it is written.
    #[serde(with = "crate::disk::expiry::one_table")]
    pub meta: TableMeta,
}

impl Cover {
    /// The entries after and through which it has rows.
    pub fn bounds(&self) -> Option<(EntryId, EntryId)> {
        match self.contents {
            Contents::Rows { after, through, .. } => Some((after, through)),
            Contents::Entries(_) => None,
        }
    }
}

impl Label {
    /// Empty if it would be too long, as for a log of many hundred epochs.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = block::encode(self);
        bytes.extend((bytes.len() as u16).to_le_bytes());
        if bytes.len() <= MOST_BYTES { bytes } else { Vec::new() }
    }

    /// Of a file that should be this long. It fails if the label may be damaged, and gives `None` if there never was one.
    pub fn read(file: &File, file_bytes: u64) -> io::Result<Option<Self>> {
        let Some((offset, sum_offset)) = parity::last_page(file_bytes) else { return Ok(None) };
        let (mut page, mut sum) = ([0; BLOCK_BYTES], [0; 8]);
        file.read_exact_at(&mut page, offset)?;
        let decode = || {
            let (rest, length) = page[..MOST_BYTES].split_last_chunk()?;
            block::read(&mut &rest[rest.len().checked_sub(u16::from_le_bytes(*length).into())?..]).ok()
        };
        if let Some(label) = decode() {
            return Ok(Some(label));
        }
        file.read_exact_at(&mut sum, sum_offset)?;
        (parity::sum_of(&page) == sum)
            .then_some(None)
            .ok_or_else(|| block::invalid("its last page is damaged"))
    }
}

impl Table {
    /// `None` if it has no label, or that can't be read.
    pub fn cover(&self) -> Option<Cover> {
        Some(Label::read(&open_for_small_reads(&self.path()).ok()?, self.meta.bytes).ok()??.cover)
    }
}
