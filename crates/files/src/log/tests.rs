use std::fs::{self, File};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tempfile::NamedTempFile;

use super::*;
use crate::BLOCK_BYTES;

const SALT: Salt = Salt(7);

struct Log {
    file: NamedTempFile,
    writer: Writer,
    payloads: Vec<Vec<u8>>,
}

impl Log {
    fn open(mut bytes: Vec<u8>) -> Self {
        let file = NamedTempFile::new_in("/dev/shm").or_else(|_| NamedTempFile::new()).unwrap();
        fs::write(&file, &bytes).unwrap();
        let scan = Scan::read(&File::open(&file).unwrap(), SALT, &mut bytes).unwrap();
        let (frames, is_damaged) = scan.unbroken_from(1);
        assert!(!is_damaged);
        let payloads = frames.iter().map(|frame| bytes[frame.payload()].to_vec()).collect();
        Self { writer: Writer::new(file.reopen().unwrap(), SALT, scan.tail).unwrap(), file, payloads }
    }

    fn bytes(&self) -> Vec<u8> {
        fs::read(&self.file).unwrap()
    }

    /// Returns the file as it was before the trailer.
    fn add(&mut self, payload: Vec<u8>) -> Vec<u8> {
        self.writer.append(self.payloads.len() as u64 + 1, &[&payload]).unwrap();
        self.payloads.push(payload);
        let bytes = self.bytes();
        self.writer.sync().unwrap();
        bytes
    }
}

/// Each sector of each block that differs is old, new or scrambled.
fn spoil(old: &[u8], new: &[u8], random: &mut StdRng) -> Vec<u8> {
    let mut left = old.to_vec();
    left.resize(new.len(), 0);
    for (old, new) in
        left.chunks_mut(BLOCK_BYTES).zip(new.chunks(BLOCK_BYTES)).filter(|(old, new)| old != new)
    {
        for (old, new) in old.chunks_mut(512).zip(new.chunks(512)) {
            match random.random_range(0..6) {
                0 => random.fill(old),
                1 => {}
                _ => old.copy_from_slice(new),
            }
        }
    }
    left
}

#[test]
fn power_cuts_in_any_write_or_start_lose_no_synced_frame_and_never_pass_for_damage() {
    for seed in 0..200 {
        let (random, mut log) = (&mut StdRng::seed_from_u64(seed), Log::open(Vec::new()));
        let mut torn = Vec::new();
        for _ in 0..60 {
            let longest = *[100, 700, 700, 3000, 20_000].choose(random).unwrap();
            let (before, synced) = (log.bytes(), log.payloads.len());
            let during = log.add(vec![random.random(); random.random_range(1..longest)]);
            let (mut left, synced) = match random.random_range(0..8) {
                0 => (spoil(&before, &during, random), synced),
                1 => (spoil(&during, &log.bytes(), random), synced + 1),
                _ => continue,
            };
            if random.random() {
                left = spoil(&left, &Log::open(left.clone()).bytes(), random);
            }
            let written = std::mem::replace(&mut log, Log::open(left)).payloads;
            assert!(log.payloads.starts_with(&written[..synced]), "seed {seed}");
            // One torn write may even complete an earlier one in the same place.
            torn.push(written);
            assert!(log.payloads.len() == synced || torn.contains(&log.payloads), "seed {seed}");
        }
    }
}

#[test]
fn any_flipped_bit_in_a_last_frame_that_has_no_trailer_is_put_right_for_good() {
    let mut log = Log::open(Vec::new());
    for length in [30, 30, 30, 5000, 30] {
        let bytes = log.add(vec![9; length]);
        let last = Scan::of(SALT, &bytes).frames.pop().unwrap().bytes;
        for bit in (8 * last.start..8 * last.end).step_by(1 + length / 50) {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            let reopened = Log::open(flipped);
            assert_eq!(reopened.payloads, log.payloads);
            assert_eq!(Scan::of(SALT, &reopened.bytes()).frames.len(), log.payloads.len());
        }
    }
}

#[test]
fn so_is_one_that_follows_a_damaged_copy_of_the_frame_before() {
    let mut log = Log::open(Vec::new());
    log.add(vec![1; 30]);
    for number in 2..=3 {
        let bytes = log.add(vec![number; 30]);
        let last = Scan::of(SALT, &bytes).frames.pop().unwrap().bytes;
        for offset in last.clone() {
            let mut flipped = bytes.clone();
            [last.start - 1, offset].into_iter().for_each(|offset| flipped[offset] ^= 1);
            assert_eq!(Log::open(flipped).payloads, log.payloads);
        }
    }
}

#[test]
fn a_trailer_or_a_later_header_exposes_heavier_damage() {
    let mut log = Log::open(Vec::new());
    log.add(vec![1; 100]);
    for (mut bytes, is_exposed) in
        [(log.add(vec![2; 100]), false), (log.bytes(), true), (log.add(vec![2; 100]), true)]
    {
        let spots = Vec::from_iter(memchr::memmem::find_iter(&bytes, &[2; 100]));
        spots.into_iter().for_each(|spot| bytes[spot + 50] = 255);
        let scan = Scan::mending(SALT, &mut bytes, &[]);
        assert_eq!(scan.unbroken_from(1), (&scan.frames[..1], is_exposed));
    }
}

#[test]
fn a_bad_block_hides_no_frame_unnoticed_and_casts_no_doubt_far_past_the_end() {
    let mut log = Log::open(Vec::new());
    for length in [500; 9].into_iter().chain([4000, 30, 30, 9000]) {
        for bytes in [log.add(vec![1; length]), log.bytes()] {
            for bad in 0..bytes.len() / BLOCK_BYTES {
                let mut bytes = bytes.clone();
                bytes[bad * BLOCK_BYTES..][..BLOCK_BYTES].fill(0);
                let scan = Scan::mending(SALT, &mut bytes, &[bad]);
                let (frames, is_damaged) = scan.unbroken_from(1);
                assert!(frames.len() == log.payloads.len() || is_damaged || scan.may_hide_frames);
                assert!(!scan.may_hide_frames || bad <= log.writer.used_bytes() as usize / BLOCK_BYTES + 3);
            }
        }
    }
}

#[test]
fn small_frames_share_blocks_across_restarts_too() {
    let mut log = Log::open(Vec::new());
    for _ in 0..100 {
        log.add(vec![1; 300]);
        log = Log::open(log.bytes());
    }
    assert_eq!(log.writer.used_bytes() as usize, 9 * BLOCK_BYTES + HEADER_BYTES + 300);
}
