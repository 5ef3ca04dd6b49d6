//! A coordinator's log and high-water mark. Cutting off what follows the intact records changes nothing
//! that was read from them. A coordinator then replays the log and starts, or refuses it.

#![no_main]

use ebb_coordinator::quorum::{Coordinator, Integrity, Recovered, Settings};
use ebb_protocol::{MemberId, Time};
use xxhash_rust::xxh3::xxh3_64;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let block = |body: &[u8], _| {
        [&b"EbbQ"[..], &(body.len() as u32).to_le_bytes(), &xxh3_64(body).to_le_bytes(), body].concat()
    };
    let log = ebb_fuzz::framed(input, block);
    for high_water in [&[], &log[..]] {
        let Ok(mut found) = Recovered::read(&log, high_water) else { return };
        let mut again = Recovered::read(&log[..found.intact_bytes], high_water).unwrap();
        // Only damage that is still there shows that something was lost.
        for read in [&mut found, &mut again] {
            (read.integrity, read.is_damaged, read.unproved) = (Integrity::Whole, false, None);
        }
        assert_eq!(found, again);
        let _ = Coordinator::new(Time::ZERO, MemberId(1), 0, found, Settings::default());
    }
});
