//! A segment of a member's log. The store refuses it, or opens it and can read all that it claims to hold.

#![no_main]

use std::cell::Cell;
use std::fs;

use ebb_files::log::{Header, Salt};
use ebb_fuzz::storage::{Home, Running, TINY};
use ebb_protocol::DiskId;
use ebb_protocol::store::Store;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const DISK: DiskId = DiskId(3);
const SEGMENT: u64 = 1;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let home = Home::in_memory();
    let options = home.options();
    let identity = postcard::to_stdvec(&(options.cluster, options.member, DISK)).unwrap();
    let (salt, frames) = (Salt(xxh3_64_with_seed(&SEGMENT.to_le_bytes(), DISK.0)), Cell::new(0));
    let frame = |payload: &[u8], _| {
        frames.set(frames.get() + 1);
        [&Header::of(frames.get(), &[payload]).encode(salt), payload].concat()
    };
    fs::create_dir(home.data()).unwrap();
    fs::write(home.data().join("identity"), ebb_fuzz::storage_value(&identity)).unwrap();
    fs::write(home.data().join(format!("{SEGMENT:016x}.log")), ebb_fuzz::framed(input, frame)).unwrap();
    let Ok(mut running) = Running::open(options, TINY) else { return };
    for shard in running.store.shards() {
        ebb_fuzz::read_everything(&mut running.store, shard);
    }
    running.sync();
});
