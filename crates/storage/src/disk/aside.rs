//! Keeps a replica that a recovery passed over, as a store's folder of its own that holds only that shard.

use std::fs;
use std::io::{self, ErrorKind};

use ebb_protocol::ShardId;
use ebb_protocol::log::Position;
use ebb_protocol::recovery::SET_ASIDE;

use super::DiskStore;
use super::log::frame::{self, Salt};
use super::log::record::Record;
use super::volume::Kind;
use crate::mark::Reach;

const SEGMENT: u64 = 1;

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
            let place = |path: &std::path::Path| unfinished.join(path.file_name().unwrap_or_default());
            for path in replica.tables().map(|table| table.path()).chain([volume.dir().join("identity")]) {
                match fs::hard_link(&path, place(&path)) {
                    // The rest is still worth keeping.
                    Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) => {}
                    linked => linked?,
                }
            }
            let mut records = Vec::new();
            replica
                .backlog
                .recent(0, u64::MAX)
                .for_each(|it| Record::Repeat(shard, &it.0).encode(&mut records));
            Record::Checkpoint(self.mark.disk, self.sharding, vec![(shard, replica.manifest())])
                .encode(&mut records);
            let reach = Reach { syncs: 1, ..Reach::default() };
            let header = frame::header(Salt::new(volume.first_disk_id, SEGMENT), 0, reach, &records);
            ebb_files::replace(&place(&volume.path(Kind::Segment, SEGMENT)), &[header, records].concat())?;
            fs::rename(&unfinished, &folder)?;
        }
        ebb_files::sync_folder_of(&folder)?;
        ebb_files::sync_folder_of(&root)?;
        tracing::warn!(%shard, "set aside a copy that `ebb recover` passed over, in {}", folder.display());
        Ok(())
    }
}
