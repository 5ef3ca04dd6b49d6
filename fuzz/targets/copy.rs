//! The stream that carries a shard. A copy is refused, or can be installed and read.

#![no_main]

use std::io::Write;
use std::net::Shutdown;

use ebb_fuzz::storage::{Home, SHARD, TINY};
use ebb_protocol::store::Store;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let home = Home::in_memory();
    let mut running = home.open(TINY);
    let (mut sending, mut receiving) = ebb_fuzz::loopback();
    // Inputs are small enough for the socket's buffer.
    sending.write_all(&ebb_fuzz::framed(input, |body, _| ebb_fuzz::storage_value(body))).unwrap();
    sending.shutdown(Shutdown::Write).unwrap();
    let Ok(copy) = running.store.import(SHARD).receive(&mut receiving, &mut ebb_storage::Unlimited) else { return };
    running.store.install(SHARD, copy);
    ebb_fuzz::read_everything(&mut running.store, SHARD);
    running.sync();
});
