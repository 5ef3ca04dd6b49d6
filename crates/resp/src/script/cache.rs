//! The scripts that a gateway knows for one cluster, by their SHA-1.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use ebb_lua::sha1_hex;

/// A script is forgotten only after at least so many bytes of others of its kind have been used.
const LOADED_BYTES: usize = 4 << 20;
const RUN_BYTES: usize = 1 << 20;
const OVERHEAD_BYTES: usize = 128;
const MOST_UNSHARED: usize = 1000;

/// In lower-case hexadecimal.
type Hash = [u8; 40];

/// Those that were only run are kept apart, since some programs put each call's values in its source.
#[derive(Default)]
pub struct Scripts(Mutex<Kinds>);

#[derive(Default)]
struct Kinds {
    loaded: Recent<LOADED_BYTES>,
    run: Recent<RUN_BYTES>,
    /// Those that clients have loaded since they were last taken, and whether each was new here.
    unshared: HashMap<Hash, bool>,
}

/// When the newer half is full, it replaces the older.
#[derive(Default)]
struct Recent<const BYTES: usize> {
    newer: HashMap<Hash, Bytes>,
    newer_bytes: usize,
    older: HashMap<Hash, Bytes>,
}

impl Scripts {
    pub(crate) fn get(&self, hash: &[u8]) -> Option<Bytes> {
        let (hash, mut kinds) = (Hash::try_from(hash).ok()?.map(|it| it.to_ascii_lowercase()), self.kinds());
        kinds.loaded.get(&hash).or_else(|| kinds.run.get(&hash))
    }

    /// Returns its hash.
    pub(crate) fn load(&self, source: &[u8]) -> Vec<u8> {
        let (hash, mut kinds) = (hash_of(source), self.kinds());
        let is_new = kinds.loaded.add(hash, source);
        if kinds.unshared.len() < MOST_UNSHARED {
            *kinds.unshared.entry(hash).or_default() |= is_new;
        }
        hash.into()
    }

    /// Those that clients have loaded since the last call. Some programs load theirs before every use.
    pub fn take_loaded(&self, even_if_known: bool) -> Vec<Bytes> {
        let mut kinds = self.kinds();
        let wanted =
            std::mem::take(&mut kinds.unshared).into_iter().filter(|(_, is_new)| *is_new || even_if_known);
        wanted.filter_map(|(hash, _)| kinds.loaded.get(&hash)).collect()
    }

    pub(crate) fn note_run(&self, source: &[u8]) {
        let hash = hash_of(source);
        self.kinds().run.add(hash, source);
    }

    pub(crate) fn flush(&self) {
        *self.kinds() = Kinds::default();
    }

    /// For the [`Self::inherit`] of the gateway's successor: those that were loaded, and those that were run.
    pub fn sources(&self) -> [Vec<Bytes>; 2] {
        let kinds = self.kinds();
        [kinds.loaded.sources(), kinds.run.sources()]
    }

    pub fn inherit(&self, [loaded, run]: [Vec<Bytes>; 2]) {
        for source in loaded {
            let hash = hash_of(&source);
            self.kinds().loaded.add(hash, &source);
        }
        run.iter().for_each(|source| self.note_run(source));
    }

    fn kinds(&self) -> MutexGuard<'_, Kinds> {
        self.0.lock().expect("no holder panics")
    }
}

impl<const BYTES: usize> Recent<BYTES> {
    fn get(&mut self, hash: &Hash) -> Option<Bytes> {
        let newer = self.newer.get(hash).cloned();
        newer.or_else(|| self.older.remove(hash).inspect(|source| self.insert(*hash, source.clone())))
    }

    /// Returns whether it is new. It is copied, or it would keep the buffer that it came in.
    fn add(&mut self, hash: Hash, source: &[u8]) -> bool {
        let is_new = self.get(&hash).is_none();
        if is_new {
            self.insert(hash, Bytes::copy_from_slice(source));
        }
        is_new
    }

    fn insert(&mut self, hash: Hash, source: Bytes) {
        if self.newer_bytes >= BYTES {
            (self.older, self.newer_bytes) = (std::mem::take(&mut self.newer), 0);
        }
        self.newer_bytes += OVERHEAD_BYTES + source.len();
        self.newer.insert(hash, source);
    }

    fn sources(&self) -> Vec<Bytes> {
        self.older.values().chain(self.newer.values()).cloned().collect()
    }
}

fn hash_of(source: &[u8]) -> Hash {
    sha1_hex(source).as_bytes().try_into().expect("SHA-1 has 20 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_scripts_leaves_those_that_are_loaded_or_in_use() {
        let scripts = Scripts::default();
        let (loaded, used, idle) = (scripts.load(b"loaded"), hash_of(b"used"), hash_of(b"idle"));
        [b"used", b"idle"].into_iter().for_each(|source| scripts.note_run(source));
        for number in 0..5000 {
            scripts.note_run(format!("{number:1000}").as_bytes());
            assert!(scripts.get(&used).is_some());
        }
        assert_eq!((scripts.get(&loaded), scripts.get(&idle)), (Some("loaded".into()), None));
        assert!(scripts.sources()[1].iter().map(Bytes::len).sum::<usize>() <= 2 * RUN_BYTES);
    }
}
