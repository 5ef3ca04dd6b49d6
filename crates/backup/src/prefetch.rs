//! Reads chunks in order, and fetches ahead. They stay packed until they are needed, since only that size is known.

use std::collections::VecDeque;

use bytes::Bytes;
use ebb_protocol::backup::Row;
use tokio::task::JoinHandle;

use crate::Archive;
use crate::error::Result;
use crate::format::Chunk;

const MOST_CHUNKS: usize = 32;
const MOST_BYTES: u64 = 8 << 20;

pub struct Prefetch {
    archive: Archive,
    chunks: VecDeque<Chunk>,
    /// For the first of them.
    fetches: VecDeque<JoinHandle<Result<Bytes>>>,
}

impl Prefetch {
    pub fn new(archive: &Archive, chunks: impl IntoIterator<Item = Chunk>) -> Self {
        Self { archive: archive.clone(), chunks: chunks.into_iter().collect(), fetches: VecDeque::new() }
    }

    /// The next chunk's rows, or none after the last.
    pub async fn next(&mut self) -> Result<Vec<Row>> {
        let mut bytes = 0;
        for (place, chunk) in self.chunks.iter().take(MOST_CHUNKS).enumerate() {
            if place == self.fetches.len() && bytes < MOST_BYTES {
                let (archive, chunk) = (self.archive.clone(), chunk.clone());
                self.fetches.push_back(tokio::spawn(async move { archive.fetch(&chunk).await }));
            }
            bytes += chunk.bytes;
        }
        let Some(fetch) = self.fetches.front_mut() else { return Ok(Vec::new()) };
        let stored = fetch.await.expect("fetching doesn't panic");
        self.fetches.pop_front();
        self.archive.rows_in(&self.chunks.pop_front().expect("it was fetched"), &stored?)
    }
}

impl Drop for Prefetch {
    fn drop(&mut self) {
        self.fetches.iter().for_each(JoinHandle::abort);
    }
}
