//! Keeps files that the store no longer uses, but that may be the last copy of something: a replica that a recovery
//! passed over, as a store's folder of its own that holds only that shard, and what a damaged log has lost track of.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use ebb_files::log::file_of;
use ebb_protocol::ShardId;
use ebb_protocol::log::Position;
use ebb_protocol::recovery::SET_ASIDE;

use super::log::frame::{Preface, salt};
use super::log::record::Record;
use super::recovery::Recovered;
use super::replica::Replica;
use super::volume::{Kind, Volume};
use super::{DiskStore, identity};

const SEGMENT: u64 = 1;

/// A start that has lost synced changes goes on from an older state. That lets go of the newer tables, and in time of
/// the frames after the damage. They keep a second name here.
pub fn keep_what_the_log_has_lost(volume: &Volume, found: &Recovered) -> io::Result<()> {
    let mut tables = volume.list(Kind::Table)?;
    found.replicas.values().flat_map(Replica::tables).for_each(|table| _ = tables.remove(&table.meta.number));
    if tables.is_empty() && !found.damaged {
        return Ok(());
    }
    let root = volume.dir().with_file_name(SET_ASIDE);
    let folder = root.join(format!("damaged-log-of-disk-{}", found.disk));
    fs::create_dir_all(&folder)?;
    let files = |number| Kind::OF_THE_LOG.map(|kind| volume.path(kind, number));
    let segments = volume.list(Kind::Segment)?.into_iter().flat_map(files);
    let tables = tables.into_iter().map(|number| volume.path(Kind::Table, number));
    for path in tables.chain(segments).chain(identity::paths(volume.dir())) {
        link_into(&folder, &path)?;
    }
    [&folder.join("identity"), &folder, &root]
        .into_iter()
        .try_for_each(|it| ebb_files::sync_folder_of(it))?;
    tracing::warn!("set aside the log and the tables that it no longer names, in {}", folder.display());
    Ok(())
}

fn link_into(folder: &Path, file: &Path) -> io::Result<()> {
    match fs::hard_link(file, folder.join(file.file_name().unwrap_or_default())) {
        // The rest is still worth keeping.
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) => Ok(()),
        linked => linked,
    }
}

impl DiskStore {
    /// The tables are linked, so only the recent entries are written.
    pub(super) fn copy_aside(&self, shard: ShardId) -> io::Result<()> {
        let (volume, Some(replica)) = (&self.table_cache.volume, self.replicas.get(&shard)) else {
            return Ok(());
        };
        let Position { epoch, index } = replica.state.log.last();
        let kind = if replica.treeless { "log" } else { "copy" };
        let root = volume.dir().with_file_name(SET_ASIDE);
        let folder = root.join(format!("{kind}-of-shard-{shard}-epoch-{epoch}-entry-{index}"));
        if !folder.try_exists()? {
            let unfinished = folder.with_extension("partial");
            if unfinished.try_exists()? {
                fs::remove_dir_all(&unfinished)?;
            }
            fs::create_dir_all(&unfinished)?;
            let place = |path: &Path| unfinished.join(path.file_name().unwrap_or_default());
            for path in replica.tables().map(|table| table.path()).chain(identity::paths(volume.dir())) {
                link_into(&unfinished, &path)?;
            }
            let mut records = Preface::default().encode();
            replica
                .backlog
                .recent(0, u64::MAX)
                .for_each(|it| Record::Repeat(shard, it.encoded()).encode(&mut records));
            Record::Checkpoint(self.high_water.disk, self.sharding, vec![(shard, replica.manifest())])
                .encode(&mut records);
            let segment = file_of(salt(volume.first_disk_id, SEGMENT), 1, &[&records]);
            ebb_files::replace(&place(&volume.path(Kind::Segment, SEGMENT)), &segment)?;
            fs::rename(&unfinished, &folder)?;
        }
        ebb_files::sync_folder_of(&folder)?;
        ebb_files::sync_folder_of(&root)?;
        tracing::warn!(%shard, "set aside a copy that `ebb recover` passed over, in {}", folder.display());
        Ok(())
    }
}
