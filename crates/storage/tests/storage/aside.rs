//! Copies that a recovery passed over.

use std::fs;

use ebb_protocol::ShardId;
use ebb_protocol::format::Features;
use ebb_protocol::recovery::SET_ASIDE;
use ebb_protocol::store::Store;
use ebb_storage::{Limits, Options, read_folder};

use crate::support::{Home, Running, SHARD, TINY, at, flip_bit, flip_two_bits, layout, spoil_table};

#[test]
fn a_copy_that_was_set_aside_outlives_its_replica_and_opens_as_a_store() {
    let (home, elsewhere) = (Home::new(), Home::new());
    let mut running = home.open(TINY);
    running.write(ShardId(1), 1..=10);
    running.write(SHARD, 1..=600);
    running.eventually(|| !home.files("table").is_empty());
    running.write(SHARD, 601..=605);
    assert!(running.store.set_aside(SHARD) && running.store.set_aside(SHARD));
    running.store.discard(SHARD);
    running.sync();
    drop(running);
    assert_eq!(home.open(TINY).store.shards(), [ShardId(1)]);

    let folders = Vec::from_iter(fs::read_dir(home.data().with_file_name(SET_ASIDE)).unwrap());
    let [Ok(folder)] = &folders[..] else { panic!("{folders:?}") };
    let mut kept = Running::open(Options { dir: folder.path(), ..elsewhere.options() }, TINY).unwrap();
    assert_eq!(kept.store.shards(), [SHARD]);
    kept.until(|store| !store.state(SHARD).log_only);
    kept.assert_holds(SHARD, 1..=605);
}

#[test]
fn a_copy_that_cannot_be_set_aside_says_so() {
    let home = Home::new();
    let mut running = home.open(TINY);
    running.write(SHARD, 1..=10);
    fs::write(home.data().with_file_name(SET_ASIDE), "in the way").unwrap();
    assert!(!running.store.set_aside(SHARD));
}

/// How many keys the folder gives, and whether it says that those are all. It must stay as it is.
fn exported(home: &Home) -> (usize, bool) {
    let (before, mut keys) = (home.image().0, 0);
    let outcome = read_folder(&home.data(), |_, _| {
        keys += 1;
        Ok(())
    });
    assert!(home.image().0 == before);
    (keys, outcome.is_ok())
}

#[test]
fn a_table_is_read_though_every_copy_of_its_manifest_is_lost() {
    let cases = |features: Features| [(0, false), (0, true), (2, false)].map(|case| (case, features.clone()));
    for ((first_bad_frame, holds_log), features) in
        [Features::unfinalized(), Features::default()].map(cases).concat()
    {
        let home = Home::new();
        let mut running = Running::open(Options { features, ..home.options() }, Limits::default()).unwrap();
        running.store.hold_log(SHARD, holds_log);
        running.write(SHARD, 1..=10);
        running.write(SHARD, 11..=600);
        running.flush(SHARD, 600);
        running.write(SHARD, 601..=601);
        drop(running);
        home.lose_mirrors();
        home.lose_manifest_files();
        let segment = home.files("log").remove(0);
        let (frames, _) = layout(&segment);
        frames[first_bad_frame..].iter().for_each(|frame| flip_two_bits(&segment, frame.end - 2));
        assert_eq!(exported(&home), (600, false));
    }
}

#[test]
fn a_folder_is_read_through_parity_and_past_a_hole() {
    let home = Home::new();
    let mut running = home.open(Limits::default());
    running.store.hold_log(SHARD, false);
    running.write(SHARD, 1..=600);
    running.flush(SHARD, 600);
    drop(running);
    let table = home.files("table").remove(0);
    flip_bit(&table, 100, 0);
    assert_eq!(exported(&home), (600, true));
    flip_bit(&table, 100, 0);
    spoil_table(&table, 100);
    assert!(matches!(exported(&home), (530..600, false)));
}

#[test]
fn a_folder_is_read_past_a_gap_in_a_stand_ins_log() {
    let home = Home::new();
    let mut running = home.open(Limits::default());
    running.store.start_log(SHARD, at(1, 100));
    running.write(SHARD, 101..=700);
    drop(running);
    assert_eq!(exported(&home), (600, true));
    home.lose_mirrors();
    let log = home.files("log").remove(0);
    flip_two_bits(&log, layout(&log).0[20].end - 10);
    assert_eq!(exported(&home), (590, false));
}
