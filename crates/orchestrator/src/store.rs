//! The core's entries on disk, in redb.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use redb::{Database, Durability, ReadableTable, TableDefinition};

use crate::Entry;

const ENTRIES: TableDefinition<&str, &[u8]> = TableDefinition::new("entries");
const FORMATS: TableDefinition<(), u32> = TableDefinition::new("format");
const FORMAT: u32 = 1;
/// The store is read once, at the start, so it needs little cache.
const CACHE_BYTES: usize = 8 << 20;

pub struct Store {
    database: Database,
}

impl Store {
    /// Opens or creates the store, and returns all that it holds.
    pub fn open(path: &Path) -> Result<(Store, Vec<Entry>)> {
        Self::load(path).map_err(|error| {
            // redb's errors don't give the system's as their source.
            let advice = match format!("{error:#}").contains("No space left") {
                true => "its disk is full; free some space and run `ebb up`",
                false => "if it is damaged, move it aside and run `ebb up`, which adopts the volumes again",
            };
            error.context(format!("cannot open {}; {advice}", path.display()))
        })
    }

    /// Under another name until it is whole, since redb refuses a file whose creation was cut short.
    fn create(path: &Path) -> Result<()> {
        let draft = path.with_extension("new");
        // It holds the clusters' secrets, so it must not be created with the default mode.
        ebb_files::open_private(&draft)?.set_len(0)?;
        drop(Database::create(&draft)?);
        Ok(std::fs::rename(draft, path)?)
    }

    fn load(path: &Path) -> Result<(Store, Vec<Entry>)> {
        if !path.try_exists()? {
            Self::create(path)?;
        }
        let database = Database::builder().set_cache_size(CACHE_BYTES).create(path)?;
        let transaction = database.begin_write()?;
        let format = transaction.open_table(FORMATS)?.insert((), FORMAT)?.map_or(FORMAT, |old| old.value());
        ensure!(format == FORMAT, "its format is {format}, and this version of ebb reads {FORMAT}");
        let mut entries = Vec::new();
        for row in transaction.open_table(ENTRIES)?.iter()? {
            let (key, value) = row?;
            entries.push(
                serde_json::from_slice(value.value()).with_context(|| format!("entry {}", key.value()))?,
            );
        }
        transaction.commit()?;
        ebb_files::sync_folder_of(path)?;
        Ok((Store { database }, entries))
    }

    /// Writes the entries atomically. Without `sync` they are lost in a crash, unless a later write syncs.
    pub fn write(&self, entries: &[Entry], sync: bool) -> Result<()> {
        let mut transaction = self.database.begin_write()?;
        transaction.set_durability(if sync { Durability::Immediate } else { Durability::None })?;
        let mut table = transaction.open_table(ENTRIES)?;
        for entry in entries {
            if entry.is_removal() {
                table.remove(entry.key().as_str())?;
            } else {
                table.insert(entry.key().as_str(), serde_json::to_vec(entry)?.as_slice())?;
            }
        }
        drop(table);
        Ok(transaction.commit()?)
    }
}
