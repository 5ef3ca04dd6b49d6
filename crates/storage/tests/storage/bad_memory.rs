//! A bit flips in a process's memory. Whatever would use it ends the process instead, and the next has the right value.

use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::ShardId;
use ebb_protocol::comparison::{Digest, Marker};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::store::Store;
use ebb_storage::{Limits, Options};

use crate::support::{Home, Running, at, copy, noise, options, put};

const SHARD: ShardId = ShardId(0);
const KEY: &[u8] = b"balance";
const NOTICED: i32 = 3;

/// Large enough that a read gives the store's own bytes, and no copy.
fn value() -> Bytes {
    noise(1, 100_000).into()
}

#[allow(unsafe_code)]
fn flip(bytes: &[u8]) {
    // SAFETY: the byte is on the heap. Nothing may write to it, which is the fault that these tests act.
    unsafe { bytes.as_ptr().cast_mut().write_volatile(bytes[0] ^ 1) }
}

fn flip_value(running: &mut Running) {
    flip(&running.store.get(SHARD, KEY).unwrap().unwrap());
}

/// Runs the calling test again in a process of its own, in which one write is synced before the `fault`.
fn assert_noticed(fault: impl FnOnce(&mut Running)) {
    const HOME: &str = "EBB_STORAGE_TEST_HOME";
    if let Some(home) = std::env::var_os(HOME) {
        std::panic::set_hook(Box::new(|panic| {
            eprintln!("{panic}");
            std::process::exit(if panic.to_string().contains("changed in memory") { NOTICED } else { 1 })
        }));
        let options = Options { cache_bytes: 256 << 20, ..options(home.as_ref()) };
        let mut running = Running::open(options, Limits::default()).unwrap();
        running.store.hold_log(SHARD, false);
        running.store.append(SHARD, &[put(at(1, 1), KEY, Some(value()))]);
        running.sync();
        running.store.commit(SHARD, 1);
        fault(&mut running);
        panic!("it went unnoticed");
    }
    let (home, test) = (tempfile::tempdir().unwrap(), std::thread::current());
    let mut child = Command::new(std::env::current_exe().unwrap());
    let output = child.args([test.name().unwrap(), "--exact", "--nocapture"]).env(HOME, home.path()).output();
    let output = output.unwrap();
    assert_eq!(output.status.code(), Some(NOTICED), "{}", String::from_utf8_lossy(&output.stderr));
    let mut store = Running::open(options(home.path()), Limits::default()).unwrap().store;
    store.commit(SHARD, u64::MAX);
    assert_eq!(store.get(SHARD, KEY).unwrap(), Some(value()));
}

#[test]
fn a_changed_value_is_not_read() {
    assert_noticed(|running| {
        flip_value(running);
        _ = running.store.get(SHARD, KEY);
    });
}

#[test]
fn a_row_whose_key_has_changed_is_not_passed_over() {
    assert_noticed(|running| {
        flip(&running.store.entries(SHARD, 1, 1).unwrap()[0].effects().next().unwrap().key);
        _ = running.store.get(SHARD, KEY);
    });
}

#[test]
fn a_changed_key_is_not_listed() {
    assert_noticed(|running| {
        flip(&running.store.scan(SHARD, 0, 10).unwrap().keys[0]);
        _ = running.store.scan(SHARD, 0, 10);
    });
}

#[test]
fn a_changed_value_is_not_flushed() {
    assert_noticed(|running| {
        flip_value(running);
        running.flush(SHARD, 1);
    });
}

#[test]
fn a_changed_value_is_not_copied() {
    assert_noticed(|running| {
        flip_value(running);
        copy(running, &mut Home::new().open(Limits::default()), SHARD);
    });
}

#[test]
fn a_changed_value_is_not_backed_up() {
    assert_noticed(|running| {
        flip_value(running);
        running.store.export(SHARD, 1).unwrap().by_table().flatten().count();
    });
}

#[test]
fn a_changed_value_is_not_compared() {
    assert_noticed(|running| {
        flip_value(running);
        let marker = Marker { index: 2, millis: 0, end_rank: running.store.sharding().ranks(SHARD).end };
        running.store.append(SHARD, &[put(at(1, 2), "other", None)]);
        running.store.digest(SHARD, marker);
        running.store.commit(SHARD, 2);
        while running.store.digest(SHARD, marker) == Digest::Pending {
            std::thread::yield_now();
        }
    });
}

#[test]
fn a_changed_entry_is_not_sent() {
    assert_noticed(|running| {
        flip_value(running);
        _ = running.store.entries(SHARD, 1, 1);
    });
}

#[test]
fn a_changed_entry_is_not_logged_again_by_a_split() {
    assert_noticed(|running| {
        flip_value(running);
        running.store.split(Sharding::even(1).with_count(2));
    });
}

#[test]
fn a_changed_entry_is_not_applied() {
    assert_noticed(|running| {
        let entry = put(at(1, 2), KEY, Some(value()));
        running.store.append(SHARD, std::slice::from_ref(&entry));
        running.sync();
        flip(&entry.effects().next().unwrap().value.unwrap().bytes);
        running.store.commit(SHARD, 2);
    });
}

#[test]
fn an_entry_that_changes_while_it_waits_for_the_disk_is_not_logged() {
    assert_noticed(|running| {
        running.store.set_sync_drag(Duration::from_secs(3600));
        let entry = put(at(1, 2), KEY, Some(value()));
        running.store.append(SHARD, std::slice::from_ref(&entry));
        running.store.maintain();
        flip(&entry.effects().next().unwrap().value.unwrap().bytes);
        running.store.set_sync_drag(Duration::ZERO);
        running.sync();
    });
}

#[test]
fn a_block_that_has_changed_in_the_cache_is_not_read() {
    assert_noticed(|running| {
        running.flush(SHARD, 1);
        flip_value(running);
        _ = running.store.get(SHARD, KEY);
    });
}

#[test]
fn a_block_that_has_changed_in_the_cache_mends_no_other_replica() {
    assert_noticed(|running| {
        running.flush(SHARD, 1);
        flip_value(running);
        _ = running.store.rows(SHARD, &(0, Bytes::new()), 1);
    });
}
