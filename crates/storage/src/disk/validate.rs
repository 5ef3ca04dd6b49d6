//! Whether what passed its checksum could have been written by this build. What couldn't is refused as it is
//! read, with a message, and not by an assertion some time later.

use std::io;

use ebb_protocol::log::{Entry, LogShape, Position};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::store::ReplicaState;

use super::block::invalid;
use super::copy::Offer;
use super::log::record::Manifest;
use super::shadow::Shadow;
use super::table::TableMeta;
use super::table::label::{Contents, Label};
use super::tree::RunMeta;

/// No count comes near this, and sums of counts below it don't overflow.
const LARGEST_COUNT: u64 = 1 << 52;

fn require(holds: bool, what: &str) -> io::Result<()> {
    let refusal =
        || invalid(format!("{what} passes its checksum but makes no sense; run the build that wrote it"));
    holds.then_some(()).ok_or_else(refusal)
}

pub fn check_entry(encoded: &[u8]) -> io::Result<()> {
    require(Entry::is_sound(encoded), "an entry")
}

pub fn check_append(state: &ReplicaState, previous: Position, position: Position) -> io::Result<()> {
    let is_next = position.index > state.committed && position.index - 1 == previous.index;
    let is_possible = is_next && position.index < LARGEST_COUNT && previous < position;
    require(is_possible && state.log.contains(previous), "the order of the log")
}

pub fn check_manifest(Manifest { state, flushed, runs, spills, .. }: &Manifest) -> io::Result<()> {
    let (base, last) = (state.log.base, state.log.last());
    let last_index = |spill: &TableMeta| spill.first_rank.saturating_add(spill.rows - 1);
    let is_spill =
        |spill: &TableMeta| is_table(spill) && spill.rows > 0 && last_index(spill) <= state.committed;
    let is_possible = is_log(&state.log)
        && (base.index..=last.index).contains(&state.committed)
        && (state.log_only || (base.index..=state.committed).contains(flushed))
        && runs.iter().all(is_run)
        && spills.iter().all(is_spill)
        && spills.is_sorted_by_key(last_index);
    require(is_possible, "a shard's manifest")
}

pub fn check_label(Label { cover, meta }: &Label) -> io::Result<()> {
    let has_contents = match &cover.contents {
        Contents::Rows { after, through, .. } => {
            after.position < through.position && through.position.index < LARGEST_COUNT
        }
        Contents::Entries(log) => {
            let indexes = log.base.index.saturating_add(1)..=log.last().index;
            let last = meta.first_rank.saturating_add(meta.rows.saturating_sub(1));
            is_log(log) && meta.rows > 0 && indexes.contains(&meta.first_rank) && indexes.contains(&last)
        }
    };
    require(has_contents && cover.sharding.is_sound() && is_table(meta), "a table's label")
}

fn is_log(log: &LogShape) -> bool {
    let mut steps = std::iter::once(&log.base).chain(&log.ends).zip(&log.ends);
    steps.all(|(earlier, later)| earlier.index < later.index && earlier.epoch <= later.epoch)
        && log.last().index < LARGEST_COUNT
}

pub fn check_sharding(sharding: Sharding) -> io::Result<Sharding> {
    require(sharding.is_sound(), "the number of shards").map(|()| sharding)
}

pub fn check_copy(offer: &Offer) -> io::Result<()> {
    let are_tables = offer.runs.iter().all(is_run) && offer.damaged.iter().all(is_table);
    require(offer.position.index < LARGEST_COUNT && is_shadow(offer.shadow) && are_tables, "a copy's header")
}

fn is_run(run: &RunMeta) -> bool {
    is_shadow(run.shadow) && run.tables.iter().all(is_table)
}

fn is_shadow(shadow: Shadow) -> bool {
    shadow.rows.max(shadow.bytes) < LARGEST_COUNT
}

fn is_table(table: &TableMeta) -> bool {
    table.rows < LARGEST_COUNT && table.deletions <= table.rows && table.bytes < LARGEST_COUNT
}

#[cfg(test)]
mod tests {
    use ebb_protocol::log::{Effect, Entry};

    use super::*;

    fn at(epoch: u64, index: u64) -> Position {
        Position { epoch, index }
    }

    fn state() -> ReplicaState {
        ReplicaState { log: LogShape { base: at(1, 2), ends: vec![at(2, 6)] }, committed: 4, log_only: false }
    }

    #[test]
    fn an_entry_may_not_replace_a_committed_one_leave_a_gap_or_go_back_an_epoch() {
        let fits = |next: Position| check_append(&state(), at(2, next.index - 1), next).is_ok();
        assert!([at(2, 7), at(3, 5)].into_iter().all(fits));
        assert!(![at(3, 4), at(2, 8), at(1, 7)].into_iter().any(fits));
    }

    #[test]
    fn an_entry_that_is_cut_short_is_refused() {
        let effects = vec![Effect { key: "key".into(), value: Some("value".into()) }];
        let bytes = Entry::new(at(1, 1), &effects, Some(7)).encoded().clone();
        assert!((0..=bytes.len()).all(|cut| check_entry(&bytes[..cut]).is_ok() == (cut == bytes.len())));
    }

    #[test]
    fn a_manifest_whose_tree_or_spill_files_miss_its_log_is_refused() {
        let sound = Manifest { state: state(), flushed: 3, ..Manifest::default() };
        assert!(check_manifest(&sound).is_ok());
        assert!(
            [1, 5].into_iter().all(|flushed| check_manifest(&Manifest { flushed, ..sound.clone() }).is_err())
        );
        let spills = |ends: [u64; 2]| Manifest {
            spills: ends.map(|first_rank| TableMeta { first_rank, rows: 1, ..TableMeta::default() }).into(),
            ..sound.clone()
        };
        assert!(check_manifest(&spills([3, 4])).is_ok() && check_manifest(&spills([4, 3])).is_err());
        assert!(check_manifest(&Manifest { spills: vec![TableMeta::default()], ..sound }).is_err());
    }
}
