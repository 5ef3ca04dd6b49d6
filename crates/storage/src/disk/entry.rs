//! Log entries as the log, spill files and memory all hold them: encoded, in one piece.

use bytes::{Bytes, BytesMut};
use ebb_protocol::log::{Effect, Entry, Position};

const ARENA_BYTES: usize = 16 << 10;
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
pub struct StoredEntry(pub Bytes);

impl StoredEntry {
    pub fn head(&self) -> Head {
        Head::of(&self.0).expect(CHECKED)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Keys and values are slices of this entry, not copies.
    pub fn decode(&self) -> Entry {
        let mut rest = &self.0[..];
        let (position, count): (Position, u32) = take(&mut rest);
        let effect = |(key, value): (&[u8], Option<&[u8]>)| Effect {
            key: self.0.slice_ref(key),
            value: value.map(|value| self.0.slice_ref(value)),
        };
        let effects = (0..count).map(|_| effect(take(&mut rest))).collect();
        Entry { position, effects, proof_nonce: take(&mut rest) }
    }
}

fn take<'a, T: serde::Deserialize<'a>>(bytes: &mut &'a [u8]) -> T {
    let (value, rest) = postcard::take_from_bytes(bytes).expect(CHECKED);
    *bytes = rest;
    value
}

/// Packs one shard's entries together, so that they cost no allocation each and are freed together.
#[derive(Default)]
pub struct Arena(BytesMut);

impl Arena {
    pub fn encode(&mut self, entry: &Entry) -> StoredEntry {
        // `Entry::size` leaves out only the longest forms of some numbers.
        self.store(entry.size() + 32 + 8 * entry.effects.len(), |room| {
            postcard::to_io(entry, bytes::BufMut::writer(room)).expect("memory takes any entry");
        })
    }

    pub fn copy(&mut self, encoded: &[u8]) -> StoredEntry {
        self.store(encoded.len(), |room| room.extend_from_slice(encoded))
    }

    fn store(&mut self, max_bytes: usize, write: impl FnOnce(&mut BytesMut)) -> StoredEntry {
        if self.0.capacity() < max_bytes {
            self.0 =
                BytesMut::with_capacity(if max_bytes > ARENA_BYTES / 8 { max_bytes } else { ARENA_BYTES });
        }
        write(&mut self.0);
        let entry = StoredEntry(self.0.split().freeze());
        if max_bytes > ARENA_BYTES {
            // Or the arena would keep a large entry alive for the sake of the few bytes after it.
            self.0 = BytesMut::new();
        }
        entry
    }
}
