//! A segment of a member's log. The store refuses it, or opens it and can read all that it claims to hold.

#![no_main]

use std::fs;

use ebb_fuzz::storage::{Home, Running, TINY};
use ebb_protocol::DiskId;
use ebb_protocol::store::Store;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const DISK: DiskId = DiskId(3);
const SEGMENT: u64 = 1;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let home = Home::in_memory();
    let options = home.options();
    let identity = postcard::to_stdvec(&(options.cluster, options.member, DISK)).unwrap();
    fs::create_dir(home.data()).unwrap();
    fs::write(home.data().join("identity"), ebb_fuzz::storage_value(&identity)).unwrap();
    fs::write(home.data().join(format!("{SEGMENT:016x}.log")), ebb_fuzz::framed(input, frame)).unwrap();
    let Ok(mut running) = Running::open(options, TINY) else { return };
    for shard in running.store.shards() {
        ebb_fuzz::read_everything(&mut running.store, shard);
    }
    running.sync();
});

/// A frame of `docs/internals/storage.md`.
fn frame(records: &[u8], offset: usize) -> Vec<u8> {
    let (length, boot, syncs) = (records.len() as u32, 1u64, offset as u64 + 1);
    let numbers = [boot, syncs, xxh3_64(records)].map(u64::to_le_bytes).concat();
    let header = [b"\xebBL\x01", &length.to_le_bytes()[..], &numbers].concat();
    let salt = xxh3_64_with_seed(&SEGMENT.to_le_bytes(), DISK.0);
    [&header[..], &xxh3_64_with_seed(&header, salt ^ offset as u64).to_le_bytes(), records].concat()
}
