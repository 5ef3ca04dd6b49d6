//! What [`io`](crate::io) and a loss of power do to a log's bytes, for the simulators.

use rand::Rng;

use crate::log::trailer;
use crate::{Recovered, Write};

/// Far smaller than a device's, so that short records tear too.
const SECTOR_BYTES: usize = 32;

/// Opens the log as a start does.
pub fn open(log: &mut Vec<u8>, high_water: &[u8]) -> Recovered {
    let found = Recovered::read(log, high_water).expect("it is the node's own log");
    if let Some(unproved) = &found.unproved {
        log.truncate(unproved.end);
        note_sync(log);
    }
    found
}

pub fn store(log: &mut Vec<u8>, write: &Write) {
    if write.replaces_log {
        log.clear();
    }
    log.extend(&write.bytes);
}

/// All that was stored has been synced.
pub fn note_sync(log: &mut Vec<u8>) {
    log.extend(trailer());
}

/// Stores appends whose sync never finished. The device keeps all that it hadn't synced, its start, or any of its sectors.
fn tear(log: &mut Vec<u8>, appends: &[Write], random: &mut impl Rng) {
    let synced = log.strip_suffix(&trailer()[..]).unwrap_or(log).len();
    appends.iter().for_each(|write| store(log, write));
    match random.random_range(0..3) {
        0 => {}
        1 => log.truncate(random.random_range(synced..=log.len())),
        _ => log[synced..]
            .chunks_mut(SECTOR_BYTES)
            .filter(|_| random.random_bool(0.3))
            .for_each(|it| it.fill(0)),
    }
}

/// Loses, tears or keeps what a process was writing when it stopped. Returns the high-water mark, if that had moved on.
pub fn crash(log: &mut Vec<u8>, unwritten: &[Write], random: &mut impl Rng) -> Option<Vec<u8>> {
    let begun = &unwritten[..random.random_range(0..=unwritten.len())];
    let Some(new_file) = begun.iter().rposition(|write| write.replaces_log) else {
        let is_damaged = |log: &[u8]| Recovered::read(log, &[]).is_ok_and(|found| found.is_damaged);
        let was_damaged = is_damaged(log);
        tear(log, begun, random);
        assert!(was_damaged || !is_damaged(log), "a torn write never passes for damage");
        return None;
    };
    begun[new_file..].iter().for_each(|write| store(log, write));
    // Only appends share a sync, so the write before a new file was finished, high-water mark and all.
    begun[..new_file].last().map(|finished| finished.high_water.clone())
}
