//! Gathers chunks into objects, each small enough for one request.

use ebb_protocol::backup::Slots;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::Archive;
use crate::error::Result;
use crate::format::{Chunk, Kind, Name, VERSION};
use crate::rows::Batch;

const OBJECT_BYTES: usize = 7 << 20;

pub struct Packer {
    archive: Archive,
    object: Name,
    unsent: Vec<u8>,
}

impl Packer {
    pub fn new(archive: &Archive, kind: Kind, step: u64) -> Self {
        Self {
            archive: archive.clone(),
            object: Name { kind, step, random: rand::random() },
            unsent: Vec::new(),
        }
    }

    /// The chunk is stored only once [`Self::finish`] has succeeded.
    pub async fn add(&mut self, Batch { slots, encoded }: Batch) -> Result<Chunk> {
        if self.unsent.len() >= OBJECT_BYTES {
            let next = Self::new(&self.archive, self.object.kind, self.object.step);
            std::mem::replace(self, next).finish().await?;
        }
        let offset = self.unsent.len();
        self.unsent.push(VERSION);
        self.unsent.extend(lz4_flex::compress_prepend_size(&encoded));
        let stored = &self.unsent[offset..];
        Ok(Chunk {
            object: self.object,
            offset: offset as u64,
            bytes: stored.len() as u64,
            hash: xxh3_64(stored),
            slots,
        })
    }

    pub async fn add_value(&mut self, value: &impl Serialize) -> Result<Chunk> {
        let encoded = postcard::to_stdvec(value).expect("memory takes any value");
        self.add(Batch { slots: Slots::default(), encoded }).await
    }

    pub async fn finish(self) -> Result<()> {
        if self.unsent.is_empty() {
            return Ok(());
        }
        self.archive.make_private(self.object.kind.folder()).await?;
        self.archive.upload(&self.object.to_string(), self.unsent.into()).await
    }
}
