//! A lone controller's entries on disk, in redb.

use std::{path::Path, time::Duration};

use anyhow::{Result, ensure};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use rustix::io::Errno;

use crate::{
    replica::{Edits, Rows},
    store_file::StoreFile,
};

const ENTRIES: TableDefinition<&str, &[u8]> = TableDefinition::new("entries");
const FORMATS: TableDefinition<(), u32> = TableDefinition::new("format");
/// Format 1 had no record of requests.
const FORMAT: u32 = 2;
/// Enough for a whole fleet, since the kernel keeps no copy of what is written.
const CACHE_BYTES: usize = 32 << 20;

/// The free space that a full store waits for. With less, it would only fail again.
const ROOM_TO_GO_ON: u64 = 1 << 20;

/// redb's errors don't give the system's as their source.
pub fn is_full(error: &anyhow::Error) -> bool {
    format!("{error:#}").contains("No space left")
}

/// Unlike damage, a failure of the disk may pass.
pub fn is_of_the_disk(error: &anyhow::Error) -> bool {
    let text = format!("{error:#}");
    let codes = [Errno::NOSPC, Errno::DQUOT, Errno::IO, Errno::ROFS];
    codes.iter().any(|code| text.contains(&code.to_string()))
}

pub fn has_room(path: &Path) -> Result<bool> {
    let space = rustix::fs::statvfs(path)?;
    Ok(space.f_bavail * space.f_frsize >= ROOM_TO_GO_ON)
}

pub struct Store {
    database: Database,
}

impl Store {
    /// Opens or creates the store, and returns all that it holds.
    pub fn open(path: &Path) -> Result<(Store, Rows)> {
        Self::load(path).map_err(|error| Self::explain(path, error))
    }

    pub async fn open_once_the_disk_works(path: &Path) -> Result<(Store, Rows)> {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            match has_room(path)?.then(|| Self::open(path)) {
                Some(Err(error)) if is_of_the_disk(&error) => {}
                Some(opened) => return opened,
                None => {}
            }
        }
    }

    pub fn explain(path: &Path, error: anyhow::Error) -> anyhow::Error {
        let advice = match is_full(&error) {
            true => "the disk is full; free some space and run `ebb up`",
            false => "if it is damaged, move it aside and run `ebb up`, which adopts the volumes again",
        };
        error.context(format!("cannot open {}; {advice}", path.display()))
    }

    /// Under another name until it is whole, since redb refuses a file whose creation was cut short.
    fn create(path: &Path) -> Result<()> {
        let draft = path.with_extension("new");
        // It holds the clusters' secrets, so it must not be created with the default mode.
        ebb_files::open_private(&draft)?.set_len(0)?;
        drop(Database::create(&draft)?);
        Ok(std::fs::rename(draft, path)?)
    }

    fn load(path: &Path) -> Result<(Store, Rows)> {
        if !path.try_exists()? {
            Self::create(path)?;
        }
        let database =
            Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(StoreFile::open(path)?)?;
        let transaction = database.begin_write()?;
        let format = transaction.open_table(FORMATS)?.get(())?.map_or(FORMAT, |stored| stored.value());
        ensure!(format <= FORMAT, "its format is {format}, and this version of ebb reads {FORMAT}");
        transaction.open_table(ENTRIES)?;
        transaction.commit()?;
        ebb_files::sync_folder_of(path)?;
        let store = Store { database };
        let rows = store.read()?;
        Ok((store, rows))
    }

    pub fn read(&self) -> Result<Rows> {
        let table = self.database.begin_read()?.open_table(ENTRIES)?;
        let rows = table
            .iter()?
            .map(|row| row.map(|(key, value)| (key.value().into(), value.value().to_vec().into())));
        Ok(rows.collect::<Result<_, _>>()?)
    }

    /// Atomic and durable.
    pub fn write(&self, edits: Edits) -> Result<()> {
        let transaction = self.database.begin_write()?;
        // No sooner, so that the earlier program still opens a store that this one couldn't convert.
        transaction.open_table(FORMATS)?.insert((), FORMAT)?;
        let mut table = transaction.open_table(ENTRIES)?;
        for (key, value) in edits {
            match value {
                Some(value) => table.insert(key.as_str(), &value[..])?,
                None => table.remove(key.as_str())?,
            };
        }
        drop(table);
        Ok(transaction.commit()?)
    }
}
