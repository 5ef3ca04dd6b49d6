//! Copies that a recovery passed over.

use std::fs;

use ebb_protocol::ShardId;
use ebb_protocol::recovery::SET_ASIDE;
use ebb_protocol::store::Store;
use ebb_storage::Options;

use crate::support::{Home, Running, SHARD, TINY};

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
