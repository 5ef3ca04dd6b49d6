//! A table's last bytes: its format's version, a hash that tells it from other tables, and the trailer by which
//! `lsm-tree` finds its table of contents.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::Buf;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::meta::TableMeta;
use crate::disk::direct::BLOCK_BYTES;

/// Tables of version 1 end with the trailer alone, and have no parity and no compression.
const VERSION: &[u8; 8] = b"ebbtbl\0\x02";
const TRAILER_BYTES: usize = 38;
pub const FOOTER_BYTES: usize = VERSION.len() + size_of::<u128>() + TRAILER_BYTES;
const TAIL_BYTES: u64 = 1024;

/// A file's last [`TAIL_BYTES`].
pub struct Tail(Vec<u8>);

impl Tail {
    pub fn read(file: &File, file_bytes: u64) -> io::Result<Self> {
        let mut tail = vec![0; file_bytes.min(TAIL_BYTES) as usize];
        file.read_exact_at(&mut tail, file_bytes.saturating_sub(TAIL_BYTES))?;
        Ok(Self(tail))
    }

    pub fn checked(file: &File, meta: &TableMeta) -> io::Result<Self> {
        let tail = Some(Self::read(file, meta.bytes)?);
        tail.filter(|tail| tail.checksum() == meta.tail_checksum && tail.0.len() >= FOOTER_BYTES)
            .ok_or_else(|| io::Error::other("its end fails its checksum"))
    }

    /// It leaves the parity out, without which a table can still be read.
    pub fn checksum(&self) -> u64 {
        xxh3_64(if self.is_outdated() { &self.0 } else { self.last(FOOTER_BYTES) })
    }

    pub fn is_outdated(&self) -> bool {
        !self.last(FOOTER_BYTES).starts_with(VERSION)
    }

    /// `lsm-tree` allocates by a count in the table of contents before it checks that.
    pub fn check_contents(&self, file: &File) -> io::Result<()> {
        let mut fields = self.last(32);
        let (checksum, offset, bytes) = (fields.get_u128_le(), fields.get_u64_le(), fields.get_u64_le());
        let mut contents = vec![0; bytes.min(TAIL_BYTES) as usize];
        file.read_exact_at(&mut contents, offset)?;
        let is_sound = xxh3_128(&contents) == checksum;
        is_sound.then_some(()).ok_or_else(|| io::Error::other("its table of contents fails its checksum"))
    }

    /// Zeros, the label and the footer, which make whole pages of the `file_bytes` that `lsm-tree` has written.
    pub fn padded_footer(&self, file_bytes: u64, label: &[u8], hash: u128) -> Vec<u8> {
        let unpadded = file_bytes as usize + label.len() + FOOTER_BYTES;
        [
            &vec![0; unpadded.next_multiple_of(BLOCK_BYTES) - unpadded],
            label,
            &VERSION[..],
            &hash.to_le_bytes(),
            self.last(TRAILER_BYTES),
        ]
        .concat()
    }

    fn last(&self, bytes: usize) -> &[u8] {
        &self.0[self.0.len().saturating_sub(bytes)..]
    }
}
