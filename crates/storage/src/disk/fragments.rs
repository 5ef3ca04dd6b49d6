//! Keeps a damaged log's [`Fragments`] in a file until their shards have gone on.
//!
//! The segments themselves are set aside. So a failure here is logged and stops no start, which would cost more.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use bytes::Bytes;
use ebb_files::BlockFormat;
use ebb_files::block::HEADER_BYTES;
use ebb_protocol::ShardId;
use ebb_protocol::fragments::Fragments;
use ebb_protocol::log::Entry;

use super::block::invalid;
use super::volume::Volume;

/// The file is a row of these, each with a shard, an entry's predecessor and the entry. The seed keeps a value that looks
/// like a block from passing for one.
fn block(volume: &Volume) -> BlockFormat {
    BlockFormat { tag: 2u32.to_le_bytes(), seed: volume.first_disk_id.0 }
}

const BLOCK_VERSION_1: BlockFormat = BlockFormat { tag: 1u32.to_le_bytes(), seed: 1 };

pub const FILE: &str = "fragments";

fn path(volume: &Volume) -> PathBuf {
    volume.dir().join(FILE)
}

/// Those of earlier starts, and this one's. It comes before the new disk id, after which no start sees the damage.
pub fn add_to_stored(volume: &Volume, new: &Fragments) -> Fragments {
    let mut all = Fragments::default();
    load(volume, &mut all).unwrap_or_else(warn);
    if !new.is_empty() {
        new.all().for_each(|(shard, previous, entry)| all.add(shard, previous, entry));
        let blocks = all
            .all()
            .flat_map(|(shard, previous, entry)| block(volume).encode(&(shard, previous, entry.encoded())));
        ebb_files::replace(&path(volume), &Vec::from_iter(blocks)).unwrap_or_else(warn);
    }
    all
}

pub fn forget(volume: &Volume, fragments: &mut Fragments, shard: ShardId) {
    fragments.remove(shard);
    if fragments.is_empty() {
        volume.remove(path(volume));
    }
}

fn warn(error: io::Error) {
    tracing::error!("some of what follows the log's damage may be left out of a recovery: {error}");
}

/// Skips any block that is damaged.
fn load(volume: &Volume, fragments: &mut Fragments) -> io::Result<()> {
    let (mut bytes, mut offset, mut is_unbroken) = (Vec::new(), 0, true);
    match File::open(path(volume)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        file => ebb_files::read_past_bad_sectors(&file?, &mut bytes)?,
    };
    while offset < bytes.len() {
        let rest = &bytes[offset..];
        let body = block(volume).body(rest).or_else(|| is_unbroken.then(|| BLOCK_VERSION_1.body(rest))?);
        is_unbroken &= body.is_some();
        offset += body.map_or(1, |body| HEADER_BYTES + body.len());
        if let Some(body) = body {
            let (shard, previous, encoded): (_, _, Bytes) =
                postcard::from_bytes(body).map_err(io::Error::other)?;
            fragments.add(
                shard,
                previous,
                Entry::parse(encoded).ok_or_else(|| invalid("an entry makes no sense"))?,
            );
        }
    }
    Ok(())
}
