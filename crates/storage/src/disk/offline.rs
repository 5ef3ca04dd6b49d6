//! Reads a store's folder that no member runs on, such as one that was set aside.
//!
//! Recovery and repair write to files, so they run in a scratch folder, on copies of those that they may change.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use ebb_protocol::expiry::ClockRecord;
use ebb_protocol::format::Features;
use ebb_protocol::log::{Effect, Entry, dedup_rank};
use ebb_protocol::slots::rank_of;

use super::block::invalid;
use super::fragments;
use super::options::Limits;
use super::recovery::recover;
use super::replica::Replica;
use super::spill_damage::readable_entries;
use super::table::{Table, TableCache, TableKey};
use super::tree::{Rows, Tree, newest_rows};
use super::volume::{Kind, Volume, in_context};
use crate::memtable::Memtable;
use crate::row::{self, Row};

const CACHE_BYTES: u64 = 8 << 20;
const PAGE_BYTES: usize = 1 << 20;

/// Gives each key's value at the end of its shard's log, with that shard's clock. Entries that weren't known to be
/// committed count, since they may have been acknowledged. A shard with only a log gives the keys that it wrote.
///
/// It goes on past damage, and fails only once it has given all that can be read.
pub fn read_folder(
    dir: &Path,
    mut take: impl FnMut(Effect, Option<&ClockRecord>) -> io::Result<()>,
) -> io::Result<()> {
    let scratch = tempfile::tempdir()?;
    let volume = Arc::new(Volume::beside(dir, scratch.path()).map_err(in_context(dir))?);
    let mut damage = Vec::new();
    for file in fs::read_dir(std::path::absolute(dir)?)? {
        let (from, to) = file.map(|file| (file.path(), scratch.path().join(file.file_name())))?;
        match stage(&from, &to) {
            // Only the segment itself shows where its frames end.
            Err(error) if ebb_files::is_device_error(&error) => {
                damage.extend(Kind::Segment.names(&from).then(|| in_context(&from)(error).to_string()))
            }
            staged => staged.map_err(in_context(&from))?,
        }
    }
    let table_cache = Arc::new(TableCache::new(
        volume.clone(),
        CACHE_BYTES,
        Limits::default().table_bytes,
        Features::default(),
    ));
    let mut found = recover(&table_cache)?;
    damage.extend(found.damaged.then(|| "its log is damaged".to_string()));
    let fragments = fragments::add_to_stored(&volume, &found.fragments);
    fragments.shards().for_each(|shard| _ = found.replicas.entry(shard).or_default());
    let (mut unnamed, mut trees) = (volume.list(Kind::Table)?, Vec::new());
    for (shard, mut replica) in found.replicas {
        replica.tables().for_each(|table| _ = unnamed.remove(&table.meta.number));
        let mut note = |cause: String| damage.push(format!("shard {shard}: {cause}"));
        replica.tree.tables().chain(replica.unflushed_spills()).try_for_each(|table| repair(table))?;
        let last = replica.state.log.last();
        let later = fragments.all().filter(|(of, _, entry)| *of == shard && entry.position > last);
        if !apply_whole_log(&mut replica, later.map(|(.., entry)| entry).collect()) {
            note("entries are missing from its log".into());
        }
        let is_known = usize::from(shard.0) < found.sharding.count();
        let (tree, own) = (&replica.tree, if is_known { found.sharding.ranks(shard) } else { 0..u64::MAX });
        let mut next = Some((own.start, Bytes::new()));
        while let Some(from) = next {
            let page = tree.rows(&from, own.end, PAGE_BYTES).map_err(|bad| note(bad.cause)).ok();
            let Some(page) = page.or_else(|| tree.rows_in_hole(&from, own.end, PAGE_BYTES)) else { break };
            for ((rank, key), value) in page.rows {
                if dedup_rank(&key) != Some(rank) {
                    take(Effect { key, value: Some(value) }, tree.clock.as_ref())?;
                }
            }
            next = page.next.filter(|next| *next > from);
        }
        trees.extend(found.damaged.then_some((own, replica.tree)));
    }
    if found.damaged && !unnamed.is_empty() {
        damage.push("tables that it no longer names give the keys that nothing else has".into());
        let tables = unnamed.into_iter().filter_map(|number| Table::unnamed(&table_cache, number).ok());
        read_unnamed(tables.collect(), &trees, take)?;
    }
    damage.dedup();
    match damage.is_empty() {
        true => Ok(()),
        false => Err(invalid(format!("some keys are missing or old: {}", damage.join("; ")))),
    }
}

/// Nothing shows where these tables belong in a shard's history, so they give only keys of which `trees` have no row.
fn read_unnamed(
    mut tables: Vec<Arc<Table>>,
    trees: &[(Range<u64>, Tree)],
    mut take: impl FnMut(Effect, Option<&ClockRecord>) -> io::Result<()>,
) -> io::Result<()> {
    tables.sort_by_cached_key(|table| fs::metadata(table.path()).and_then(|it| it.modified()).ok());
    for Row { rank, key, value, .. } in
        newest_rows(tables.iter().rev().map(|it| rows_of(it)).collect()).flatten()
    {
        let owners = Vec::from_iter(trees.iter().filter(|(own, _)| own.contains(&rank)));
        let has_a_row = |(_, tree): &&(_, Tree)| {
            tree.memtables.iter().any(|memtable| memtable.get(rank, &key).is_some())
                || tree.tables_for(rank).any(|it| matches!(it.get(&TableKey::new(rank, &key)), Ok(Some(_))))
        };
        let is_wanted = dedup_rank(&key) != Some(rank) && !owners.iter().any(has_a_row);
        let Some(mut value) = value.filter(|_| is_wanted) else { continue };
        // A deadline means nothing without its own shard's clock, and in doubt a key lives longer.
        let clock = owners.iter().find(|(own, _)| *own != (0..u64::MAX)).and_then(|it| it.1.clock.as_ref());
        value.header.deadline.take_if(|_| clock.is_none());
        take(Effect { key, value: Some(value) }, clock)?;
    }
    Ok(())
}

/// Up to its first bad block. A spill file gives the rows of its entries.
fn rows_of(table: &Table) -> Rows<'_> {
    let mut rows = table.all_rows().map_while(Result::ok).peekable();
    if rows.peek().is_none_or(|row| !row.key.is_empty() || row.rank == rank_of(&[])) {
        return Box::new(rows.map(Ok));
    }
    let mut applied = Memtable::default();
    for entry in rows.filter_map(|row| Entry::parse(row.value?.bytes)) {
        applied.insert(row::rows_of(&entry, &mut None));
    }
    Box::new(Vec::from_iter(applied.rows_from(0).map(Ok)).into_iter())
}

/// Puts a file in the scratch folder, if a start would read it.
fn stage(from: &Path, to: &Path) -> io::Result<()> {
    if Kind::Table.names(from) {
        return symlink(from, to);
    }
    if !Kind::OF_THE_LOG.iter().any(|kind| kind.names(from)) && !from.ends_with(fragments::FILE) {
        return Ok(());
    }
    let mut bytes = Vec::new();
    let bad_blocks = ebb_files::read_past_bad_sectors(&File::open(from)?, &mut bytes)?;
    // Recovery writes to no segment, and zeros in place of its last blocks would pass for its end.
    if Kind::Segment.names(from) && !bad_blocks.is_empty() { symlink(from, to) } else { fs::write(to, bytes) }
}

/// Puts a repaired copy in place of the link to a damaged table.
fn repair(table: &Table) -> io::Result<()> {
    if table.verify_cached().is_err() {
        table.uncache();
        fs::rename(table.readable_part()?.path(), table.path())?;
        table.repair()?;
        // It finds the blocks without the index, if that is damaged.
        table.bad_ranks();
    }
    Ok(())
}

/// Adds every readable entry to the tree, and then those from `past_a_gap`. Returns whether none is missing.
fn apply_whole_log(replica: &mut Replica, mut past_a_gap: Vec<Entry>) -> bool {
    let (spills, mut is_whole) = (Vec::from_iter(replica.unflushed_spills().cloned()), past_a_gap.is_empty());
    let Replica { tree, backlog, .. } = replica;
    let spilled = spills.iter().flat_map(|spill| {
        let entries = readable_entries(spill);
        is_whole &= entries.len() as u64 == spill.meta.rows;
        entries
    });
    past_a_gap.sort_by_key(|entry| entry.position);
    let logged = spilled.chain(backlog.recent(0, u64::MAX).cloned()).map(|stored| stored.entry());
    let mut rows = Memtable::default();
    for entry in logged.filter(|entry| entry.position.index > tree.applied).chain(past_a_gap) {
        rows.insert(row::rows_of(&entry, &mut tree.clock));
    }
    tree.memtables.insert(0, Arc::new(rows));
    is_whole
}
