//! Log entries as the log, spill files and memory all hold them: encoded, in one piece.

use bytes::{Bytes, BytesMut};
use ebb_protocol::hashed::HashedBytes;
use ebb_protocol::log::{Entry, Position};

const ARENA_BYTES: usize = 16 << 10;
const LARGEST_PACKED: usize = ARENA_BYTES / 8;
const CHECKED: &str = "entries are encoded here, or pass a checksum";

/// The start of an encoded entry.
#[derive(Clone, Copy)]
pub struct Head {
    pub position: Position,
    /// About what the entry takes in memory, with its rows in a memtable.
    pub cost: u64,
}

impl Head {
    pub fn of(encoded: &[u8]) -> postcard::Result<Self> {
        let (position, effects): (Position, u32) = postcard::from_bytes(encoded)?;
        Ok(Self { position, cost: encoded.len() as u64 + 48 + 96 * u64::from(effects) })
    }
}

#[derive(Clone)]
pub struct StoredEntry(pub HashedBytes);

impl StoredEntry {
    pub fn new(encoded: Bytes) -> Self {
        Self(HashedBytes::new(encoded))
    }

    pub fn head(&self) -> Head {
        Head::of(self.0.unchecked()).expect(CHECKED)
    }

    pub fn len(&self) -> usize {
        self.0.unchecked().len()
    }

    pub fn encoded(&self) -> &Bytes {
        self.0.checked()
    }

    pub fn entry(&self) -> Entry {
        Entry::of_checked(self.encoded().clone())
    }
}

/// Packs one shard's entries together, so that they cost no allocation each and are freed together.
#[derive(Default)]
pub struct Arena {
    room: BytesMut,
    packed_bytes: usize,
}

impl Arena {
    pub fn keep(&mut self, entry: &Entry) -> StoredEntry {
        if entry.size() > LARGEST_PACKED {
            StoredEntry::new(entry.encoded().clone())
        } else {
            self.copy(entry.encoded())
        }
    }

    pub fn copy(&mut self, encoded: &[u8]) -> StoredEntry {
        if encoded.len() > LARGEST_PACKED {
            return StoredEntry::new(Bytes::copy_from_slice(encoded));
        }
        if self.room.capacity() < encoded.len() {
            // Spare room counts toward no limit, and a member may have thousands of shards.
            self.room = BytesMut::with_capacity((self.packed_bytes / 4).clamp(encoded.len(), ARENA_BYTES));
        }
        self.packed_bytes += encoded.len();
        self.room.extend_from_slice(encoded);
        StoredEntry::new(self.room.split().freeze())
    }
}
