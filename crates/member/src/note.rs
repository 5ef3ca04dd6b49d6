//! Small files that outlive the process. Most can expose another machine's old disk. A failure to read or write one is no reason to stop.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::marker::PhantomData;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use ebb_files::BlockFormat;
use ebb_protocol::ShardId;
use ebb_protocol::launch::MemberLaunch;
use ebb_protocol::log::Position;
use ebb_replication::Unsaved;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::core::Pace;

/// The tag ends in the format's version.
const BLOCK: BlockFormat = BlockFormat { tag: *b"Not1", seed: 0 };

pub struct Note<T> {
    path: PathBuf,
    file: Option<File>,
    value: PhantomData<T>,
}

/// Two files with their values. A power cut may spoil the one being written, so that is always the older.
pub struct VersionNote([(Note<u64>, u64); 2]);

impl VersionNote {
    fn open(volume: &Path) -> Self {
        Self(["map-version", "map-version-2"].map(|name| {
            let note = Note::at(volume.join(name));
            let version = note.read();
            (note, version)
        }))
    }

    pub fn read(&self) -> u64 {
        self.0[0].1.max(self.0[1].1)
    }

    /// Returns whether it is synced.
    pub fn write_durably(&mut self, version: u64) -> bool {
        let (note, kept) = &mut self.0[usize::from(self.0[1].1 < self.0[0].1)];
        let is_synced = note.write_durably(&version);
        *kept = if is_synced { version } else { 0 };
        is_synced
    }
}

/// Two files that are written in turn, since a power cut may spoil the one being written.
pub struct NeighboursNote([Note<BTreeMap<ShardId, Position>>; 2]);

impl NeighboursNote {
    pub fn read(&self) -> BTreeMap<ShardId, Position> {
        // In order, so that each shard's higher entry comes last.
        BTreeSet::from_iter(self.0.iter().flat_map(Note::read)).into_iter().collect()
    }

    pub fn write_durably(&mut self, commits: &BTreeMap<ShardId, Position>) {
        if self.0[0].write_durably(commits) {
            self.0.swap(0, 1);
        }
    }
}

/// What the member knows to be committed. It is among the high-water marks, and so outlives the member's disk.
pub struct CommitsNote {
    all: Note<BTreeMap<ShardId, Position>>,
    recent: Note<BTreeMap<ShardId, Position>>,
    has_recent: bool,
}

impl CommitsNote {
    pub fn open(high_water_dir: &Path) -> Self {
        let [all, recent] = ["commits", "recent-commits"].map(|name| Note::at(high_water_dir.join(name)));
        Self { has_recent: recent.path.exists(), all, recent }
    }

    pub fn read(&self) -> BTreeMap<ShardId, Position> {
        let mut all = self.all.read();
        for (shard, committed) in self.recent.read() {
            all.entry(shard).and_modify(|known| *known = committed.max(*known)).or_insert(committed);
        }
        all
    }

    pub fn write(&mut self, unsaved: Unsaved) {
        match unsaved {
            Unsaved::All(all) => {
                self.all.write(all);
                if std::mem::take(&mut self.has_recent) {
                    self.recent.write(&BTreeMap::new());
                }
            }
            Unsaved::Recent(recent) => {
                self.recent.write(recent);
                self.has_recent = true;
            }
        }
    }
}

/// The highest version of the map that the member has been sent. It is on the volume, and so outlives a reboot.
pub fn map_version(launch: &MemberLaunch) -> VersionNote {
    VersionNote::open(&launch.volume)
}

/// How far other members have said that their shards are committed. It is on the volume too.
pub fn neighbours_commits(launch: &MemberLaunch) -> NeighboursNote {
    NeighboursNote(["neighbours", "neighbours-2"].map(|name| Note::at(launch.volume.join(name))))
}

/// What the pace has found out. It is among the high-water marks, since writing it must not wait for the disk.
pub fn pace(launch: &MemberLaunch) -> Note<Pace> {
    Note::at(launch.high_water_dir.join("pace"))
}

/// Where the backups go for which it keeps its logs.
pub fn backups(launch: &MemberLaunch) -> Note<BTreeSet<String>> {
    Note::at(launch.volume.join("backups"))
}

impl<T: Default + Serialize + DeserializeOwned> Note<T> {
    fn at(path: PathBuf) -> Self {
        Self { path, file: None, value: PhantomData }
    }

    pub fn read(&self) -> T {
        let bytes = std::fs::read(&self.path).unwrap_or_default();
        BLOCK.body(&bytes).and_then(|body| postcard::from_bytes(body).ok()).unwrap_or_default()
    }

    pub fn write(&mut self, value: &T) {
        let file = self.file.take().map_or_else(|| ebb_files::open_private(&self.path), Ok);
        self.file = file.and_then(|file| file.write_all_at(&BLOCK.encode(value), 0).map(|()| file)).ok();
    }

    /// Returns whether it is synced.
    pub fn write_durably(&mut self, value: &T) -> bool {
        if self.path.exists() {
            self.write(value);
            self.file.take_if(|file| file.sync_data().is_err());
            if self.file.is_some() {
                return true;
            }
        }
        // A new file needs no bad sector of the old one read, and this syncs the folder too.
        self.file = None;
        let written = ebb_files::replace(&self.path, &BLOCK.encode(value));
        written.inspect_err(|error| tracing::warn!(%error, path = ?self.path, "can't write a note")).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_note_of_a_version_leaves_the_one_before() {
        for (last, torn) in [(3, "map-version"), (4, "map-version-2")] {
            let folder = tempfile::tempdir().unwrap();
            let open = || VersionNote::open(folder.path());
            assert!((1..=last).all(|version| open().write_durably(version)));
            assert_eq!(open().read(), last);
            std::fs::write(folder.path().join(torn), [0xa5; 32]).unwrap();
            assert_eq!(open().read(), last - 1);
        }
    }

    #[test]
    fn every_commit_of_many_shards_is_read_back_though_most_batches_save_few() {
        let folder = tempfile::tempdir().unwrap();
        let (mut commits, mut note) = (ebb_replication::Commits::default(), CommitsNote::open(folder.path()));
        (0..1000).for_each(|shard| commits.note(ShardId(shard), Position { epoch: 1, index: 1 }));
        let mut whole = 0;
        for index in 2..300 {
            commits.note(ShardId((index * 37 % 1100) as u16), Position { epoch: 1, index });
            let unsaved = commits.take_unsaved().unwrap();
            whole += usize::from(matches!(unsaved, Unsaved::All(_)));
            note.write(unsaved);
            assert_eq!(CommitsNote::open(folder.path()).read(), *commits.all());
        }
        assert_eq!((whole, commits.take_unsaved()), (5, None));
    }

    #[test]
    fn the_last_value_is_read_back_though_an_earlier_one_was_longer() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Note::<Vec<u8>>::at(folder.path().join("note"));
        assert!(open().read().is_empty());
        let mut note = open();
        [5, 2].into_iter().for_each(|length| note.write(&vec![7; length]));
        assert_eq!(open().read(), [7, 7]);
    }
}
