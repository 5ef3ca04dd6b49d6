//! A spill file is part of its shard's log, so a start treats lasting damage in one as it does a gap in a segment.
//!
//! The log is cut before the file, and the entries that can still be read become fragments. The tree could otherwise
//! never reach its log's commit point, and would pass for no copy at all.

use std::io;
use std::sync::Arc;

use ebb_protocol::ShardId;
use ebb_protocol::fragments::Fragments;

use super::backlog::{Backlog, last_index, spilled_entry};
use super::entry::StoredEntry;
use super::recovery::Recovered;
use super::replica::Replica;
use super::table::Table;
use super::volume::Volume;

pub fn cut_logs(volume: &Volume, found: &mut Recovered) -> io::Result<()> {
    let mut has_waited = false;
    for (&shard, replica) in found.replicas.iter_mut().filter(|(_, replica)| !replica.treeless) {
        let first_bad = |replica: &Replica| replica.unflushed_spills().find(|it| !is_whole(it)).cloned();
        let mut bad = first_bad(replica);
        if bad.is_some() && !std::mem::replace(&mut has_waited, true) {
            std::thread::sleep(ebb_files::SECOND_TRY_AFTER);
            bad = first_bad(replica);
        }
        let Some(bad) = bad else { continue };
        if !volume.answers() {
            return Err(io::Error::other(format!("{} can't be read", bad.path().display())));
        }
        tracing::error!(%shard, "found damage in {}, so the shard's log is cut before it", bad.path().display());
        cut_before(shard, replica, &bad, &mut found.fragments);
        found.to_repeat.retain(|(of, _)| *of != shard);
        found.damaged = true;
    }
    Ok(())
}

/// One whose rows are all sound is written again once the store runs.
fn is_whole(spill: &Table) -> bool {
    spill.verify_cached().is_ok()
        || (spill.repair().is_ok() && spill.recheck().is_ok())
        || spill.has_every_row()
}

fn cut_before(shard: ShardId, replica: &mut Replica, bad: &Arc<Table>, fragments: &mut Fragments) {
    let (log, backlog) = (replica.state.log.clone(), std::mem::take(&mut replica.backlog));
    let (kept, rest) =
        backlog.spills.split_at(backlog.spills.partition_point(|it| last_index(it) < last_index(bad)));
    let entries = rest.iter().flat_map(|it| readable_entries(it)).chain(backlog.recent(0, u64::MAX).cloned());
    for entry in entries.map(|stored| stored.entry()) {
        if let Some(previous) = log.position_at(entry.position.index - 1) {
            fragments.add(shard, previous, entry);
        }
    }
    (replica.backlog, replica.oldest) = (Backlog::new(kept.to_vec()), None);
    let (before, flushed) = (bad.meta.first_rank - 1, replica.tree.flushed);
    replica.cut_log_after(before.max(flushed));
    if flushed > before {
        replica.lose_entries(flushed);
    }
    replica.logged_tables = replica.tables().cloned().collect();
}

/// In order, on both sides of any bad blocks.
pub fn readable_entries(spill: &Table) -> Vec<StoredEntry> {
    let (mut entries, mut next, mut holes) = (Vec::new(), spill.meta.first_rank, None);
    while next <= last_index(spill) {
        for row in spill.rows_from(next, &[]).map_while(Result::ok) {
            next = row.rank + 1;
            entries.push(spilled_entry(row));
        }
        match &holes {
            _ if next > last_index(spill) => {}
            // This also makes up for a damaged index, so the same place gets another try.
            None => holes = Some(spill.bad_ranks()),
            Some(holes) => next = holes.iter().find(|it| it.contains(&next)).map_or(next + 1, |it| it.end),
        }
    }
    entries
}
