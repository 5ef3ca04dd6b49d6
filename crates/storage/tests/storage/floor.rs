//! A disk keeps the room that it needs to free itself.

use std::time::Duration;

use ebb_protocol::ShardId;
use ebb_protocol::store::{Store, Taker};
use ebb_storage::{CLAIMS_FILE, Claim, Claims, Limits};

use crate::support::{Home, Running, TINY, at, noise, put};

const RESERVE: u64 = 8 << 20;
const LIMITS: Limits = Limits {
    reserve_bytes: RESERVE,
    segment_bytes: 512 << 10,
    window_bytes: 5 << 20,
    table_bytes: 16 << 20,
    ..TINY
};
const VALUE_BYTES: usize = 64 << 10;
const SHARDS: u16 = 8;
const KEYS: u16 = 10 * SHARDS;

/// Other threads write, rename and remove files during a listing, so only two equal ones show the disk at one instant.
fn used(home: &Home) -> u64 {
    let list = || {
        let files = std::fs::read_dir(home.data()).unwrap().flatten();
        Vec::from_iter(files.map(|file| (file.file_name(), file.metadata().ok().map(|it| it.len()))))
    };
    loop {
        let files = list();
        if files == list() {
            return files.iter().filter_map(|(_, bytes)| *bytes).sum();
        }
    }
}

fn shard_of(key: u16) -> ShardId {
    ShardId(key % SHARDS)
}

/// Returns the value.
fn write(running: &mut Running, key: u16) -> Vec<u8> {
    let (shard, store) = (shard_of(key), &mut running.store);
    let index = store.state(shard).log.last().index + 1;
    let value = noise(index << 16 | u64::from(key), VALUE_BYTES);
    store.hold_log(shard, false);
    store.append(shard, &[put(at(1, index), key.to_string(), Some(value.clone().into()))]);
    store.commit(shard, index);
    value
}

fn flush_all(running: &mut Running) {
    for shard in (0..SHARDS).map(ShardId) {
        running.flush(shard, running.store.state(shard).committed);
    }
    running.until(|store| !(0..SHARDS).any(|shard| store.is_flushing(ShardId(shard))));
}

/// The store's own timer stands for the heartbeats and requests that would ask again.
fn wait_for_room(running: &mut Running, key: u16, taker: Taker) {
    let deadline = std::time::Instant::now() + Duration::from_secs(60);
    while !running.store.has_room(shard_of(key), VALUE_BYTES, taker) {
        assert!(std::time::Instant::now() < deadline, "there is never room");
        running.store.set_log_room(0);
        running.store.maintain();
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// With as much free as when the coordinators refuse new data.
fn full(home: &Home) -> (Running, u64) {
    let mut running = home.open(LIMITS);
    running.store.set_log_room(0);
    (0..KEYS).for_each(|key| _ = write(&mut running, key));
    flush_all(&mut running);
    let size = u64::from(KEYS) * VALUE_BYTES as u64 + RESERVE;
    running.eventually(|| used(home) < size - RESERVE * 3 / 4);
    running.store.set_disk_size(size);
    running.store.note_full((0..SHARDS).map(ShardId).collect());
    (running, size)
}

#[test]
fn rewrites_on_a_full_disk_all_get_their_turn_and_leave_room_for_a_compaction() {
    for taker in [Taker::Primary, Taker::Follower] {
        let home = Home::in_memory();
        let (mut running, size) = full(&home);
        for key in (0..KEYS).cycle().take(5 * KEYS as usize) {
            wait_for_room(&mut running, key, taker);
            write(&mut running, key);
            running.store.maintain();
            assert!(used(&home) < size);
        }
    }
}

#[test]
fn a_primary_stops_before_a_follower_and_both_leave_room_to_flush_what_they_took() {
    let home = Home::in_memory();
    let (mut running, size) = full(&home);
    let (shard, store) = (shard_of(0), &mut running.store);
    let (mut taken, free) = ([0, 0], store.free_bytes());
    for (taker, taken) in [Taker::Primary, Taker::Follower].into_iter().zip(&mut taken) {
        while *taken < 1000 && store.has_room(shard, VALUE_BYTES, taker) {
            let index = store.state(shard).log.last().index + 1;
            store.append(shard, &[put(at(1, index), "0", Some(noise(index, VALUE_BYTES).into()))]);
            *taken += 1;
        }
    }
    let unflushed = (taken[0] + taken[1]) * VALUE_BYTES as u64;
    // Each value goes to the log, to its mirror and to a table.
    assert!(taken[0] > 0 && taken[1] > 0 && 3 * unflushed < free, "{taken:?} {free}");
    running.sync();
    // A sweep may have logged the uncommitted entries again, and their first segment goes only afterwards.
    running.eventually(|| used(&home) + unflushed < size);
    running.store.commit(shard, u64::MAX);
    wait_for_room(&mut running, 0, Taker::Primary);
}

#[test]
fn light_writes_pass_the_upper_floor_but_not_the_lower_and_heavy_ones_pass_neither() {
    let taken = |free, taker| {
        let (home, shard) = (Home::in_memory(), shard_of(0));
        let store = &mut home.open(LIMITS).store;
        store.set_disk_size(used(&home) + free);
        // No time passes for a store that doesn't measure its disk again.
        (1..100).find(|&index| {
            let has_room = store.has_room(shard, VALUE_BYTES, taker);
            store.append(shard, &[put(at(1, index), "0", Some(noise(index, VALUE_BYTES).into()))]);
            !has_room
        })
    };
    // The first that is turned away follows a burst of 512 or 768 KiB, or the 256 KiB that pass any floor.
    assert_eq!(taken(RESERVE * 3 / 4, Taker::Primary), Some(9));
    assert_eq!(taken(RESERVE * 3 / 4, Taker::Follower), Some(13));
    assert_eq!(taken(RESERVE * 3 / 8, Taker::Primary), Some(5));
}

#[test]
fn a_store_that_starts_with_no_free_byte_gives_up_its_mirrors_and_frees_itself() {
    let home = Home::in_memory();
    let mut running = home.open(Limits { window_bytes: 80 << 20, ..LIMITS });
    (0..KEYS).for_each(|key| _ = write(&mut running, key));
    flush_all(&mut running);
    let values = Vec::from_iter((0..KEYS).map(|key| (write(&mut running, key), running.sync()).0));
    (0..SHARDS).for_each(|key| running.store.start_log(ShardId(SHARDS + key), at(0, 0)));
    running.sync();
    drop(running);

    let (size, mirrors) = (used(&home), home.files("mirror"));
    let mut running = home.open(LIMITS);
    (0..SHARDS).for_each(|shard| running.store.hold_log(ShardId(shard), false));
    // A start removes files in the background, so only this size is sure to leave no byte free.
    running.store.set_disk_size(1);
    assert!(!running.store.has_room(ShardId(0), VALUE_BYTES, Taker::OverdueFollower));
    running.store.set_disk_size(size);
    assert!(!mirrors.is_empty());
    // Files are removed in no fixed order.
    running.eventually(|| {
        used(&home) < u64::from(KEYS) * VALUE_BYTES as u64 + RESERVE / 2
            && mirrors.iter().all(|mirror| !mirror.exists())
    });
    for (key, value) in (0..KEYS).zip(values) {
        assert!(
            running.store.value(shard_of(key), key.to_string().as_bytes()).unwrap() == Some(value.into())
        );
    }
}

#[test]
fn a_flush_waits_while_it_would_log_far_more_again_than_it_frees() {
    let home = Home::in_memory();
    let mut running = home.open(Limits { segment_bytes: 64 << 20, ..LIMITS });
    // A shortage would start flushes, so what others do to the real disk mustn't count.
    running.store.set_disk_size(1 << 30);
    // After the first sweep, the next waits for half of the window.
    (0..KEYS).for_each(|key| _ = write(&mut running, key));
    flush_all(&mut running);
    write(&mut running, 0);
    let (shard, log) = (shard_of(0), running.store.state(shard_of(0)).log.clone());
    let entry = |index| put(at(1, index), "key", Some(noise(index, VALUE_BYTES).into()));
    // This is a third of the window, at which a shard is flushed.
    running.store.append(shard, &Vec::from_iter((log.last().index + 1..).take(28).map(entry)));
    running.sync();
    assert!(!running.store.is_flushing(shard) && running.store.state(shard).log.base == log.base);
}

/// Returns the place of another member on the same disk.
fn share_its_disk(running: &mut Running, memory: &tempfile::TempDir) -> Claims {
    let open = |place| Claims::open(&memory.path().join(CLAIMS_FILE), place, 0, Duration::MAX).unwrap();
    running.store.set_claims(Some(open(0)));
    open(1)
}

#[test]
fn room_on_a_shared_disk_goes_to_the_member_that_claims_it_first() {
    for taker in [Taker::Primary, Taker::Follower, Taker::OverdueFollower] {
        let (home, memory, shard) = (Home::in_memory(), tempfile::tempdir().unwrap(), shard_of(0));
        let mut running = home.open(LIMITS);
        let (neighbor, store) = (share_its_disk(&mut running, &memory), &mut running.store);
        store.set_disk_size(used(&home) + RESERVE);
        store.note_full([shard].into());
        // The store doesn't measure its disk again between these claims and its answers.
        let before = neighbor.exchange(Claim::default());
        for claim in [Claim { log: RESERVE, ..Claim::default() }, Claim { jobs: RESERVE, ..Claim::default() }]
        {
            neighbor.exchange(claim);
            assert!(!store.has_room(shard, VALUE_BYTES, taker));
            assert_eq!(neighbor.exchange(Claim::default()), before);
        }
        // A flush can wait, and a follower mustn't wait for it.
        neighbor.exchange(Claim { unflushed: RESERVE, ..Claim::default() });
        assert_eq!(store.has_room(shard, VALUE_BYTES, taker), taker != Taker::Primary);
        neighbor.exchange(Claim::default());
        assert!(store.has_room(shard, VALUE_BYTES, taker));
        assert_eq!(neighbor.exchange(Claim::default()).log, before.log + 2 * VALUE_BYTES as u64);
    }
}

#[test]
fn a_short_rewrite_passes_the_floor_of_a_shared_disk_as_it_does_on_a_lone_one() {
    let (home, memory, shard) = (Home::in_memory(), tempfile::tempdir().unwrap(), shard_of(0));
    let mut running = home.open(LIMITS);
    share_its_disk(&mut running, &memory);
    running.store.set_disk_size(used(&home) + RESERVE * 42 / 128);
    running.store.note_full([shard].into());
    assert!(running.store.has_room(shard, 6000, Taker::Primary));
}

#[test]
fn a_flush_on_a_short_disk_waits_for_the_room_that_another_members_job_has_claimed() {
    let (home, memory, shard) = (Home::in_memory(), tempfile::tempdir().unwrap(), shard_of(0));
    let mut running = home.open(LIMITS);
    let neighbor = share_its_disk(&mut running, &memory);
    running.store.set_disk_size(used(&home) + RESERVE);
    // The claim on the tables' room keeps the store short.
    neighbor.exchange(Claim { log: 0, unflushed: RESERVE, jobs: RESERVE });
    running.store.set_log_room(0);
    (0..4).for_each(|key| _ = write(&mut running, key * SHARDS));
    running.sync();
    assert!(!running.store.is_flushing(shard) && home.files("table").is_empty());
    neighbor.exchange(Claim { unflushed: RESERVE, ..Claim::default() });
    running.eventually(|| !home.files("table").is_empty());
}

#[test]
fn an_overdue_follower_leaves_a_running_flush_its_room() {
    let (home, shard) = (Home::in_memory(), shard_of(0));
    let mut running = home.open(Limits { segment_bytes: 64 << 20, window_bytes: 80 << 20, ..LIMITS });
    running.store.set_disk_size(1 << 30);
    (0..16).for_each(|key| _ = write(&mut running, key * SHARDS));
    running.sync();
    running.store.set_disk_size(used(&home) + 28 * VALUE_BYTES as u64);
    running.store.set_log_room(0);
    // The store measured its disk just before the flush began, and hears no more of either.
    running.until(|store| store.is_flushing(shard));
    assert!(running.store.has_room(shard, VALUE_BYTES, Taker::OverdueFollower));
    assert!(!running.store.has_room(shard, 16 * VALUE_BYTES, Taker::OverdueFollower));
}
