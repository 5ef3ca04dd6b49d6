//! A coordinator's log and mark. They are refused, or a coordinator starts from them.

#![no_main]

use ebb_coordinator::quorum::{Coordinator, Recovered, Settings};
use ebb_protocol::{MemberId, Time};
use xxhash_rust::xxh3::xxh3_64;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let block = |body: &[u8], _| {
        [&b"EbbQ"[..], &(body.len() as u32).to_le_bytes(), &xxh3_64(body).to_le_bytes(), body].concat()
    };
    let log = ebb_fuzz::sealed(input, block);
    for mark in [&[], &log[..]] {
        let Ok(found) = Recovered::read(&log, mark) else { return };
        assert!(found.intact_bytes <= log.len());
        if let Ok(coordinator) = Coordinator::new(Time::ZERO, MemberId(1), 0, found, Settings::default()) {
            coordinator.survivor();
        }
    }
});
