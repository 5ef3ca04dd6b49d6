//! The log, the tables and memory all stay bounded.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use ebb_protocol::ShardId;
use ebb_protocol::store::Store;
use ebb_storage::Limits;

use crate::device::Device;
use crate::support::{Home, Running, SHARD, TINY, at, noise, numbered, put};

fn bytes_in(home: &Home, extension: &str) -> u64 {
    home.files(extension).iter().filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
}

#[test]
fn an_empty_member_takes_little_disk() {
    let home = Home::new();
    home.open(Limits::default()).write(SHARD, 1..=10);
    assert!(bytes_in(&home, "log") < 64 << 10 && home.files("table").is_empty());
}

#[test]
fn no_shard_pins_old_segments() {
    let (stalled, stand_in, held) = (ShardId(1), ShardId(2), ShardId(3));
    let home = Home::in_memory();
    let mut running = home.open(TINY);
    running.store.append(stalled, &[numbered(1), numbered(2)]);
    running.store.start_log(stand_in, at(0, 0));
    running.write(stand_in, 1..=5);
    running.write(held, 1..=5);
    let first_segment = home.files("log")[0].clone();
    running.write(SHARD, 1..=3000);
    running.eventually(|| home.files("log").len() <= 8);
    assert!(!first_segment.exists());

    drop(running);
    let mut running = home.open(TINY);
    assert_eq!(running.store.state(stalled).committed, 0);
    for (shard, last) in [(stalled, 2), (stand_in, 5), (held, 5), (SHARD, 3000)] {
        running.assert_logs(shard, 1..=last);
    }
}

#[test]
fn a_held_log_is_capped_and_a_released_one_is_trimmed() {
    let home = Home::in_memory();
    let mut running = home.open(Limits { held_log_bytes: 32 << 10, ..TINY });
    for index in 1..=3000 {
        running.store.append(SHARD, &[put(at(1, index), "hot", Some(vec![0; 100].into()))]);
        running.store.commit(SHARD, index);
        running.sync();
    }
    assert_eq!(running.store.state(SHARD).log.base.index, 0, "it starts out with no cap");
    running.store.cap_log(SHARD, true);
    running.until(|store| store.usage(SHARD).backlog_bytes < 64 << 10);
    let base = running.store.state(SHARD).log.base.index;
    assert!((1..2900).contains(&base), "{base}");
    running.store.hold_log(SHARD, false);
    running.until(|store| store.state(SHARD).log.base.index > 2900);
}

#[test]
fn a_released_log_keeps_what_a_backup_lacks_through_flushes_and_a_restart() {
    let home = Home::in_memory();
    let mut running = home.open(TINY);
    running.store.hold_log(SHARD, false);
    for backed_up in (0..900).step_by(100) {
        running.store.keep_for_backup(Some([(SHARD, backed_up + 30)].into()));
        running.write(SHARD, backed_up + 1..=backed_up + 100);
        running.flush(SHARD, backed_up + 100);
        assert_eq!(running.store.state(SHARD).log.base.index, backed_up + 30);
    }
    running.sync();
    drop(running);
    let mut running = home.open(TINY);
    running.assert_logs(SHARD, 831..=900);
    running.store.keep_for_backup(Some([].into()));
    running.store.hold_log(SHARD, false);
    running.sync();
    running.assert_logs(SHARD, 831..=900);
    running.store.keep_for_backup(None);
    running.until(|store| store.state(SHARD).log.base.index == 900);
}

#[test]
fn overwrites_and_deletions_give_their_space_back() {
    const KEYS: u64 = 500;
    let home = Home::in_memory();
    let mut running = home.open(Limits { table_bytes: 32 << 10, tick: Duration::from_millis(20), ..TINY });
    running.store.hold_log(SHARD, false);
    for index in 0..KEYS * 11 {
        let value = (index < KEYS * 10 || index % KEYS < 50).then(|| noise(index, 1000).into());
        running.store.append(SHARD, &[put(at(1, index + 1), format!("key {}", index % KEYS), value)]);
        running.store.commit(SHARD, index + 1);
        running.sync();
        if index == KEYS * 10 - 1 {
            running.eventually(|| bytes_in(&home, "table") < 2 * KEYS * 1000);
        }
    }
    running.eventually(|| bytes_in(&home, "table") < KEYS * 1000 / 2);
    assert_eq!(running.store.scan(SHARD, 0, 1000).unwrap().keys.len(), 50);
}

/// Whether writes are held back after `keys` keys have been written in turn, 800 times, and no compaction has ended.
fn is_held_back_with_compactions_stalled(keys: u64) -> bool {
    let home = Home::in_memory();
    let device = Device::under(home.data());
    device.stalls_compactions.store(true, SeqCst);
    let limits = Limits { window_bytes: 128 << 10, segment_bytes: 1 << 20, table_bytes: 1 << 20, ..TINY };
    let mut running = home.open(limits);
    running.store.hold_log(SHARD, false);
    let write = |running: &mut Running, indexes: std::ops::Range<u64>| {
        let entry =
            |index| put(at(1, index + 1), format!("key {}", index % keys), Some(noise(index, 1000).into()));
        running.store.append(SHARD, &indexes.map(entry).collect::<Vec<_>>());
        running.store.commit(SHARD, u64::MAX);
        running.until(|store| store.usage(SHARD).backlog_bytes == 0);
    };
    // Each batch is flushed as a run, and 16 runs are too few to hold anything back.
    (0..800).step_by(50).for_each(|first| write(&mut running, first..first + 50));
    let was_held_back = running.store.back_pressure() == 1.0;
    device.stalls_compactions.store(false, SeqCst);
    running.until(|store| store.back_pressure() == 0.0 && store.usage(SHARD).bytes < 2 * keys * 1000);
    was_held_back
}

#[test]
fn overwrites_wait_for_the_compactions_that_free_their_garbage_and_new_keys_do_not() {
    assert!(is_held_back_with_compactions_stalled(200));
    assert!(!is_held_back_with_compactions_stalled(800));
}

#[test]
fn a_little_garbage_is_compacted_only_once_writes_pause() {
    const KEYS: u64 = 20;
    let home = Home::in_memory();
    let limits = Limits { window_bytes: 128 << 10, segment_bytes: 1 << 20, table_bytes: 1 << 20, ..TINY };
    let mut running = home.open(limits);
    running.store.hold_log(SHARD, false);
    let entry =
        |index| put(at(1, index + 1), format!("key {}", index % KEYS), Some(noise(index, 1000).into()));
    for first in (0..200).step_by(50) {
        running.store.append(SHARD, &(first..first + 50).map(entry).collect::<Vec<_>>());
        running.store.commit(SHARD, u64::MAX);
        running.until(|store| store.usage(SHARD).backlog_bytes == 0);
    }
    running.sync();
    assert!(running.store.usage(SHARD).bytes > 4 * KEYS * 1000);
    drop(running);
    let mut running = home.open(Limits { tick: Duration::from_millis(10), ..limits });
    running.until(|store| store.usage(SHARD).bytes < 2 * KEYS * 1000);
}

#[test]
fn long_keys_and_long_runs_are_read_back_from_tables_with_coarse_indexes() {
    let key = |index: u64| format!("{index:0>0$}", if index.is_multiple_of(100) { 8 } else { 16 << 10 });
    let home = Home::in_memory();
    let limits = Limits { window_bytes: 96 << 20, ..Limits::default() };
    let mut running = home.open(limits);
    running.store.hold_log(SHARD, false);
    let entry = |index| put(at(1, index), key(index), Some(index.to_string().into()));
    running.store.append(SHARD, &(1..=4000).map(entry).collect::<Vec<_>>());
    running.store.commit(SHARD, u64::MAX);
    running.until(|store| store.usage(SHARD).backlog_bytes == 0);
    assert!(home.files("table").len() > 1, "a table ends once its index is large");
    for index in 1..=4000 {
        assert_eq!(running.store.get(SHARD, key(index).as_bytes()).unwrap(), Some(index.to_string().into()));
    }
}

#[test]
fn a_store_that_has_gone_quiet_gives_its_memory_back() {
    let home = Home::new();
    let mut running = home.open(Limits { tick: Duration::from_millis(10), ..TINY });
    running.store.hold_log(SHARD, false);
    running.write(SHARD, 1..=10);
    running.until(|store| store.usage(SHARD).backlog_bytes == 0);
    running.assert_holds(SHARD, 1..=10);
}

#[test]
fn a_store_that_has_gone_quiet_keeps_no_old_segments_to_write_over() {
    let home = Home::in_memory();
    let mut running = home.open(TINY);
    running.write(SHARD, 1..=200);
    running.flush(SHARD, 200);
    running.write(SHARD, 201..=201);
    running.eventually(|| bytes_in(&home, "spare") > TINY.segment_bytes);
    drop(running);
    let mut running = home.open(Limits { tick: Duration::from_millis(10), ..TINY });
    running.store.commit(SHARD, 201);
    running.eventually(|| bytes_in(&home, "spare") < TINY.segment_bytes);
}

#[test]
fn the_count_of_keys_allows_for_overwrites() {
    const KEYS: u64 = 3000;
    let home = Home::in_memory();
    let mut running = home.open(Limits { tick: Duration::from_millis(20), table_bytes: 1 << 20, ..TINY });
    running.store.hold_log(SHARD, false);
    for index in 1..=KEYS * 7 / 5 {
        running
            .store
            .append(SHARD, &[put(at(1, index), format!("key {}", index % KEYS), Some("value".into()))]);
        running.store.commit(SHARD, index);
        running.sync();
    }
    running.until(|store| store.usage(SHARD).backlog_bytes < 500);
    let keys = running.store.usage(SHARD).keys;
    assert!(keys.abs_diff(KEYS) < KEYS / 10, "{keys}");
}

#[test]
fn deleted_data_stops_counting_while_small_writes_go_on() {
    const KEYS: u64 = 400;
    for replacement in [None, Some(bytes::Bytes::from("small"))] {
        let home = Home::in_memory();
        let (window_bytes, tick) = (8 << 20, Duration::from_millis(100));
        let mut running = home.open(Limits { window_bytes, tick, ..Limits::default() });
        running.store.hold_log(SHARD, false);
        let mut index = 0;
        let mut write = |running: &mut Running, key: u64, value| {
            index += 1;
            running.store.append(SHARD, &[put(at(1, index), format!("key {key}"), value)]);
            running.store.commit(SHARD, index);
            running.sync();
        };
        (0..KEYS).for_each(|key| write(&mut running, key, Some(noise(key, 8 << 10).into())));
        let full = running.store.usage(SHARD).bytes;
        (0..KEYS * 9 / 10).for_each(|key| write(&mut running, key, replacement.clone()));
        // All of these together are far too little to fill the window.
        let has_fallen = (0..5000).any(|_| {
            write(&mut running, KEYS, Some("trickle".into()));
            std::thread::sleep(Duration::from_millis(2));
            running.store.usage(SHARD).bytes < full / 5
        });
        assert!(has_fallen, "{} of {full} bytes still count", running.store.usage(SHARD).bytes);
    }
}

#[test]
fn a_few_large_values_among_many_small_ones_stop_counting_once_they_are_replaced() {
    const LARGE: u64 = 100;
    const LARGE_BYTES: u64 = LARGE * (8 << 10);
    let home = Home::in_memory();
    let (window_bytes, tick) = (8 << 20, Duration::from_millis(100));
    let mut running = home.open(Limits { window_bytes, tick, ..Limits::default() });
    running.store.hold_log(SHARD, false);
    let mut index = 0;
    let mut write = |running: &mut Running, keys: std::ops::Range<u64>, bytes: &dyn Fn(u64) -> usize| {
        let entry = |key| {
            index += 1;
            put(at(1, index), format!("key {key}"), Some(noise(index, bytes(key)).into()))
        };
        running.store.append(SHARD, &keys.map(entry).collect::<Vec<_>>());
        running.store.commit(SHARD, u64::MAX);
        running.sync();
    };
    write(&mut running, 0..LARGE * 10, &|key| if key < LARGE { 8 << 10 } else { 5 });
    running.until(|store| store.usage(SHARD).backlog_bytes == 0);
    write(&mut running, 0..LARGE, &|_| 5);
    let has_fallen = (0..5000).any(|_| {
        write(&mut running, 0..1, &|_| 5);
        std::thread::sleep(Duration::from_millis(2));
        running.store.usage(SHARD).bytes < LARGE_BYTES / 4
    });
    assert!(has_fallen, "{} bytes still count", running.store.usage(SHARD).bytes);
}

#[test]
fn a_store_that_is_short_of_room_frees_the_log_of_what_it_flushes() {
    const DATA: u64 = 2900 * 1000;
    let home = Home::in_memory();
    let limits = Limits { segment_bytes: 1 << 20, tick: TINY.tick, ..Limits::default() };
    let mut running = home.open(limits);
    running.store.hold_log(SHARD, false);
    let value = |index: u64| bytes::Bytes::from(noise(index, 1000));
    for first in (1..=DATA / 1000).step_by(50) {
        let entry = |index| put(at(1, index), format!("key {index}"), Some(value(index)));
        running.store.append(SHARD, &Vec::from_iter((first..first + 50).map(entry)));
        running.sync();
        running.store.commit(SHARD, u64::MAX);
    }
    let log_bytes = || bytes_in(&home, "log") + bytes_in(&home, "spare");
    assert!(log_bytes() > DATA && home.files("table").is_empty());

    // Nothing more is written, as when writes are refused.
    running.store.keep_compact([SHARD].into());
    running.until(|store| store.usage(SHARD).backlog_bytes == 0);
    running.eventually(|| log_bytes() < DATA / 10);

    drop(running);
    let mut running = home.open(limits);
    for index in 1..=DATA / 1000 {
        assert_eq!(running.store.get(SHARD, format!("key {index}").as_bytes()).unwrap(), Some(value(index)));
    }
}

/// Writes or deletes the keys in one batch, and waits for its flush.
fn write_and_flush(running: &mut Running, rows: impl Iterator<Item = (String, Option<usize>)>) {
    let first = running.store.state(SHARD).log.last().index + 1;
    let entry = |((key, bytes), index): ((String, Option<usize>), u64)| {
        put(at(1, index), key, bytes.map(|bytes| noise(index, bytes).into()))
    };
    running.store.hold_log(SHARD, false);
    running.store.append(SHARD, &rows.zip(first..).map(entry).collect::<Vec<_>>());
    running.store.commit(SHARD, u64::MAX);
    running.until(|store| store.usage(SHARD).backlog_bytes == 0);
}

#[test]
fn a_few_large_values_that_go_among_many_small_ones_give_their_space_back() {
    for replacement in [None, Some(10)] {
        let home = Home::in_memory();
        let mut running = home.open(Limits { table_bytes: 64 << 20, segment_bytes: 1 << 20, ..TINY });
        let small = |bytes| (0..5000).map(move |number| (format!("small {number}"), bytes));
        let large = |bytes| (0..8).map(move |number| (format!("photo {number}"), bytes));
        write_and_flush(&mut running, small(Some(100)).chain(large(Some(1 << 20))));
        write_and_flush(&mut running, small(replacement).chain(large(replacement)));
        running.until(|store| store.usage(SHARD).bytes < 1 << 20);
    }
}

#[test]
fn an_idle_shard_that_is_short_of_room_gives_back_even_what_no_estimate_shows() {
    let home = Home::in_memory();
    let limits = Limits { table_bytes: 64 << 20, tick: Duration::from_millis(20), ..TINY };
    let mut running = home.open(limits);
    let rows = |bytes| (0..2000).map(move |number| (format!("key {number}"), bytes));
    write_and_flush(&mut running, rows(Some(1000)));
    let before = running.store.usage(SHARD).bytes;
    running.store.keep_compact([SHARD].into());
    write_and_flush(&mut running, rows(None).take(10));
    running.until(|store| store.usage(SHARD).bytes < before);
}

#[test]
fn a_full_shard_gives_back_what_is_deleted_while_a_copy_holds_its_files() {
    let home = Home::in_memory();
    let mut running = home.open(Limits { table_bytes: 64 << 20, tick: Duration::from_millis(20), ..TINY });
    let rows = |bytes| (0..2000).map(move |number| (format!("key {number}"), bytes));
    write_and_flush(&mut running, rows(Some(1000)));
    let before = running.store.usage(SHARD).bytes;
    running.store.hold_files(SHARD, true);
    running.store.note_full([SHARD].into());
    running.store.keep_compact([SHARD].into());
    write_and_flush(&mut running, rows(None).take(1500));
    running.until(|store| store.usage(SHARD).bytes < before / 2);
}

#[test]
fn what_is_read_keeps_no_large_neighbour_in_memory() {
    let home = Home::in_memory();
    let mut running = home.open(Limits { table_bytes: 64 << 20, ..TINY });
    let rows = (0..100).map(|number| (format!("key {number}"), Some([30, 1 << 20][number % 2])));
    write_and_flush(&mut running, rows);
    // What is part of a block can't grow in place to the block's size.
    let is_its_own = |bytes: bytes::Bytes| bytes.try_into_mut().is_ok_and(|it| it.capacity() < 4096);
    for number in (0..100).step_by(2) {
        assert!(is_its_own(running.store.get(SHARD, format!("key {number}").as_bytes()).unwrap().unwrap()));
    }
    let page = running.store.scan(SHARD, 0, 1000).unwrap();
    assert!(page.keys.len() < 100 && page.next_rank.is_some(), "a page read all 50 MiB");
    assert!(page.keys.into_iter().all(is_its_own));
}

#[test]
fn no_write_is_synced_while_memory_is_full_and_a_flush_is_under_way() {
    let home = Home::in_memory();
    let device = Device::under(home.data());
    device.stalls_flushes.store(true, SeqCst);
    let mut running = home.open(TINY);
    running.store.append(SHARD, &(1..=1000).map(numbered).collect::<Vec<_>>());
    running.store.commit(SHARD, u64::MAX);
    for _ in 0..50 {
        running.store.maintain();
        std::thread::sleep(Duration::from_millis(2));
    }
    let has_waited = running.store.synced() < running.store.pending_sync();
    device.stalls_flushes.store(false, SeqCst);
    assert!(has_waited);
    running.sync();
}

#[test]
fn a_member_with_many_replicas_keeps_less_unflushed() {
    let home = Home::in_memory();
    let mut running = home.open(Limits { window_bytes: 32 << 20, ..Limits::default() });
    (0..16_384).for_each(|shard| running.store.hold_log(ShardId(shard), false));
    running.store.append(SHARD, &[put(at(1, 1), "key", Some(noise(0, 3 << 20).into()))]);
    running.store.commit(SHARD, 1);
    running.store.maintain();
    assert!(running.store.is_flushing(SHARD));
}

#[test]
fn a_log_keeps_to_the_room_that_it_is_given() {
    const ROOM: u64 = 1 << 20;
    let home = Home::in_memory();
    let mut running = home.open(Limits { segment_bytes: ROOM / 4, tick: TINY.tick, ..Limits::default() });
    running.store.hold_log(SHARD, false);
    running.store.set_log_room(ROOM);
    for first in (1..=6000).step_by(50) {
        let entry = |index| put(at(1, index), format!("key {index}"), Some(noise(index, 1000).into()));
        running.store.append(SHARD, &Vec::from_iter((first..first + 50).map(entry)));
        running.sync();
        running.store.commit(SHARD, u64::MAX);
        running.until(|store| store.usage(SHARD).backlog_bytes < ROOM);
    }
    running.eventually(|| bytes_in(&home, "log") + bytes_in(&home, "spare") < 3 * ROOM);
}

#[test]
fn garbage_does_not_gather_where_room_is_short() {
    const ROOM: u64 = 1 << 20;
    let home = Home::in_memory();
    // No tick comes, so the store never takes the writes to have ended.
    let tick = Duration::from_secs(3600);
    let mut running = home.open(Limits { segment_bytes: ROOM / 4, tick, ..Limits::default() });
    running.store.hold_log(SHARD, false);
    running.store.set_log_room(ROOM);
    for first in (1..=6000).step_by(50) {
        let entry =
            |index| put(at(1, index), format!("key {}", index % 500), Some(noise(index, 1000).into()));
        running.store.append(SHARD, &Vec::from_iter((first..first + 50).map(entry)));
        running.sync();
        running.store.commit(SHARD, u64::MAX);
        running.until(|store| store.usage(SHARD).backlog_bytes < ROOM);
        running.eventually(|| bytes_in(&home, "table") < 3 * ROOM / 2);
    }
}

/// A tenth of the keys are long, and hold nearly all of the bytes.
fn some_long_keys(is_wanted: impl Fn(bool) -> bool) -> impl Iterator<Item = String> {
    let long = |index| noise(index, 16_000).iter().map(|byte| char::from(b'0' + byte % 64)).collect();
    let wanted = (1..=2000u64).filter(move |index| is_wanted(index.is_multiple_of(10)));
    wanted.map(move |index| if index.is_multiple_of(10) { long(index) } else { index.to_string() })
}

fn add_a_table(running: &mut Running, keys: impl Iterator<Item = String>, value: Option<&'static str>) {
    let first = running.store.state(SHARD).log.last().index + 1;
    let entry = |(key, index)| put(at(1, index), key, value.map(Into::into));
    running.store.hold_log(SHARD, false);
    running.store.append(SHARD, &Vec::from_iter(keys.zip(first..).map(entry)));
    running.store.commit(SHARD, u64::MAX);
    running.flush(SHARD, running.store.state(SHARD).committed);
}

#[test]
fn a_few_long_keys_stay_out_of_the_index() {
    let home = Home::in_memory();
    let mut running = home.open(Limits::default());
    add_a_table(&mut running, some_long_keys(|_| true), Some("1"));
    assert!(bytes_in(&home, "table") < 200 * 16_000 * 11 / 10, "{} bytes", bytes_in(&home, "table"));
    for key in some_long_keys(|_| true) {
        assert_eq!(running.store.get(SHARD, key.as_bytes()).unwrap(), Some("1".into()));
    }
}

#[test]
fn long_keys_do_not_count_as_garbage_when_their_neighbours_are_replaced() {
    let home = Home::in_memory();
    let mut running = home.open(Limits::default());
    add_a_table(&mut running, some_long_keys(|_| true), Some("1"));
    add_a_table(&mut running, some_long_keys(|is_long| !is_long), Some("2"));
    running.store.maintain();
    assert_eq!(home.files("table").len(), 2);
    assert!(running.store.vitals().garbage_bytes < 200 * 16_000 / 10);
}

#[test]
fn long_keys_that_are_deleted_among_short_ones_give_their_space_back() {
    let home = Home::in_memory();
    let mut running = home.open(Limits::default());
    add_a_table(&mut running, some_long_keys(|_| true), Some("1"));
    add_a_table(&mut running, some_long_keys(|is_long| is_long), None);
    running.eventually(|| bytes_in(&home, "table") < 100_000);
}

#[test]
fn a_crowded_disk_is_spared_the_compactions_of_a_tree_with_few_runs() {
    let home = Home::in_memory();
    let mut running = home.open(Limits::default());
    running.store.sync_cycle = Duration::from_millis(7);
    let mut add_a_run = |run: u32| add_a_table(&mut running, [run.to_string()].into_iter(), Some("1"));
    (0..15).for_each(&mut add_a_run);
    let tables = home.files("table");
    assert_eq!(tables.len(), 15);
    add_a_run(15);
    running.eventually(|| tables.iter().all(|table| !table.exists()));
}
