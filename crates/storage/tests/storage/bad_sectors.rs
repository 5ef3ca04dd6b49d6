//! New tables that land on sectors which take a write and stay unreadable.

use std::os::unix::fs::MetadataExt;

use ebb_protocol::store::Store;
use ebb_storage::{Limits, Unlimited};

use crate::device::Device;
use crate::support::{Home, Running, SHARD, numbered, transfer};

/// A table this small has one stripe, so its parity can't make up for both.
const SECTORS: [u64; 2] = [4096, 3 * 4096];
const ROWS: u64 = 400;

fn add_a_run(running: &mut Running, run: u64) {
    running.store.hold_log(SHARD, false);
    running.store.append(SHARD, &Vec::from_iter((run * ROWS + 1..=(run + 1) * ROWS).map(numbered)));
    running.store.commit(SHARD, u64::MAX);
    running.flush(SHARD, (run + 1) * ROWS);
}

#[track_caller]
fn assert_nothing_is_lost(home: &Home, device: &Device, rows: u64) {
    assert_eq!(device.drop_cache(), SECTORS.len(), "some file has the bad sectors");
    home.open(Limits::default()).assert_holds(SHARD, 1..=rows);
    let kept: u64 = home.files("bad").iter().map(|file| file.metadata().unwrap().blocks() * 512).sum();
    assert!(kept <= 4 * 4096, "{kept} bytes are kept for two sectors");
}

#[test]
fn a_copy_ends_only_on_sectors_that_can_be_read() {
    let (source_home, home) = (Home::new(), Home::new());
    let device = Device::under(home.data());
    let (mut source, mut target) = (source_home.open(Limits::default()), home.open(Limits::default()));
    add_a_run(&mut source, 0);
    device.add_bad_sectors(SECTORS);
    let attempt =
        |_| transfer(source.store.export(SHARD, 0).unwrap(), target.store.import(SHARD), Unlimited).1.ok();
    let copy = (0..2).find_map(attempt).expect("the second attempt gets other sectors");
    target.store.install(SHARD, copy);
    target.sync();
    drop(target);
    assert_nothing_is_lost(&home, &device, ROWS);
}

#[test]
fn a_flush_ends_only_on_sectors_that_can_be_read() {
    let home = Home::new();
    let device = Device::under(home.data());
    device.add_bad_sectors(SECTORS);
    add_a_run(&mut home.open(Limits::default()), 0);
    assert_nothing_is_lost(&home, &device, ROWS);
}

#[test]
fn a_compaction_ends_only_on_sectors_that_can_be_read() {
    let home = Home::new();
    let device = Device::under(home.data());
    let mut running = home.open(Limits::default());
    // No flush writes a table that reaches them.
    device.add_bad_sectors(SECTORS.map(|offset| offset + (96 << 10)));
    (0..9).for_each(|run| add_a_run(&mut running, run));
    running.eventually(|| home.files("table").len() < 6);
    drop(running);
    assert_nothing_is_lost(&home, &device, 9 * ROWS);
}
