//! Reads a store's folder that no member runs on, such as one that was set aside.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use ebb_protocol::expiry::ClockRecord;
use ebb_protocol::log::Effect;

use super::backlog::{last_index, read_spill};
use super::block::invalid;
use super::options::Limits;
use super::recovery::recover;
use super::replica::Replica;
use super::table::{BadTable, TableCache};
use super::tree::{Run, memtable_rows, newest_rows};
use super::volume::{Volume, in_context, is_table};

const CACHE_BYTES: u64 = 8 << 20;

/// Gives each key's value at the end of its shard's log, with that shard's clock. Entries that weren't known to be
/// committed count, since they may have been acknowledged. A shard with only a log gives the keys that it wrote.
pub fn read_folder(
    dir: &Path,
    mut take: impl FnMut(Effect, Option<&ClockRecord>) -> io::Result<()>,
) -> io::Result<()> {
    // Recovery may mend a log's files, so it runs on copies of them.
    let scratch = tempfile::tempdir()?;
    let volume = Volume::beside(dir, scratch.path()).map_err(in_context(dir))?;
    for file in fs::read_dir(std::path::absolute(dir)?)? {
        let (from, to) = file.map(|file| (file.path(), scratch.path().join(file.file_name())))?;
        if is_table(&from) {
            std::os::unix::fs::symlink(from, to)?;
        } else if from.is_file() {
            fs::copy(&from, to).map_err(in_context(&from))?;
        }
    }
    let found =
        recover(&Arc::new(TableCache::new(Arc::new(volume), CACHE_BYTES, Limits::default().table_bytes)))?;
    let mut damage = Vec::from_iter(found.damaged.then(|| "its log is damaged".to_string()));
    for (shard, mut replica) in found.replicas {
        let mut note = |bad: BadTable| damage.push(format!("shard {shard}: {}", bad.cause));
        apply_whole_log(&mut replica).unwrap_or_else(&mut note);
        let (tree, own) = (&replica.tree, found.sharding.ranks(shard));
        let mut sources = memtable_rows(&tree.memtables, 0);
        sources.extend(tree.runs.iter().map(Run::all_rows));
        let rows = newest_rows(sources).map_while(|row| row.map_err(&mut note).ok());
        for row in rows.filter(|row| own.contains(&row.rank) && !row.is_receipt()) {
            take(Effect { key: row.key, value: row.value }, tree.clock.as_ref())?;
        }
    }
    match damage.is_empty() {
        true => Ok(()),
        false => Err(invalid(format!("some keys are missing or old: {}", damage.join("; ")))),
    }
}

fn apply_whole_log(Replica { tree, backlog, .. }: &mut Replica) -> Result<(), BadTable> {
    for spill in &backlog.spills {
        if last_index(spill) > tree.applied {
            tree.apply_all(read_spill(spill, tree.applied + 1, usize::MAX)?.iter());
        }
    }
    tree.apply_all(backlog.recent(tree.applied, u64::MAX));
    Ok(())
}
