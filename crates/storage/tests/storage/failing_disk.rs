//! Lost power, a full disk, a failed sync, and a folder taken away.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ebb_protocol::ShardId;
use ebb_protocol::store::Store;
use ebb_storage::{DISK_FAILURE_EXIT_CODE, DiskStore, Limits};

use crate::device::Device;
use crate::support::{Home, Running, SHARD, TINY, at, copy, numbered, options, put, spoil_table};

#[test]
fn losing_power_at_any_sync_loses_nothing_that_was_acknowledged() {
    const HELD: ShardId = ShardId(1);
    const STAND_IN: ShardId = ShardId(2);
    let (home, source_home) = (Home::in_memory(), Home::in_memory());
    let device = Device::under(home.data());
    device.tears_writes.store(true, SeqCst);
    let (mut running, mut source) = (home.open(TINY), source_home.open(TINY));
    let disk = running.store.disk_id();
    running.store.hold_log(SHARD, false);
    running.store.start_log(STAND_IN, at(0, 0));
    source.write(STAND_IN, 1..=150);
    for last in (10..=400).step_by(10) {
        for shard in [SHARD, HELD, STAND_IN] {
            running.write(shard, last - 9..=last);
        }
        device.acknowledged.store(last, SeqCst);
        if last == 250 {
            let copy = copy(&mut source, &mut running, STAND_IN);
            running.store.install(STAND_IN, copy);
        }
    }
    drop(running);

    let after = Home::in_memory();
    let power_cuts = device.power_cuts();
    assert!(power_cuts.len() > 300);
    for (image, acknowledged) in power_cuts.into_iter().filter(|(_, acknowledged)| *acknowledged > 0) {
        after.restore(&image);
        let mut running = after.open(TINY);
        assert_eq!(running.store.disk_id(), disk, "a loss of power is not damage");
        for shard in [SHARD, HELD, STAND_IN] {
            assert!(running.store.state(shard).log.last().index >= acknowledged);
            running.store.commit(shard, acknowledged);
            if shard != STAND_IN || acknowledged > 250 {
                running.until(|store| !store.state(shard).log_only);
                running.assert_holds(shard, 1..=acknowledged);
            }
        }
        running.assert_logs(STAND_IN, 1..=acknowledged);
        assert_eq!(running.damaged, []);
        after.lose_high_water();
    }
}

/// A busy log names its next segment early, and retires old ones without waiting for the manifest file.
#[test]
fn losing_power_at_any_sync_of_a_busy_log_loses_nothing_that_was_acknowledged() {
    let (home, after) = (Home::in_memory(), Home::in_memory());
    let device = Device::under(home.data());
    *device.spoils_blocks.lock().unwrap() = Some(rand::SeedableRng::seed_from_u64(1));
    let mut running = home.open(Limits { segment_bytes: 12 << 10, ..TINY });
    let disk = running.store.disk_id();
    running.store.hold_log(SHARD, false);
    for last in (5..=600).step_by(5) {
        let earlier = running.store.pending_sync();
        running.store.append(SHARD, &Vec::from_iter((last - 4..=last).map(crate::support::numbered)));
        running.until(|store| store.synced() >= earlier);
        device.acknowledged.store(last - 5, SeqCst);
        running.store.commit(SHARD, last - 5);
        // So that the log's thread takes this batch alone, and the next one waits during its sync.
        running.store.set_sync_drag(std::time::Duration::from_millis(3));
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    drop(running);

    for (image, acknowledged) in device.power_cuts().into_iter().filter(|(_, acknowledged)| *acknowledged > 0)
    {
        after.restore(&image);
        let mut running = after.open(TINY);
        assert_eq!(running.store.disk_id(), disk, "a loss of power is not damage");
        running.store.commit(SHARD, acknowledged);
        running.assert_holds(SHARD, 1..=acknowledged);
        assert_eq!(running.damaged, []);
        after.lose_high_water();
    }
}

#[test]
fn a_table_whose_rows_are_sound_offers_none_to_a_salvage_while_it_cannot_be_written_again() {
    rebuild_a_table_on_a_full_disk(true);
}

/// Only the log's alarm wakes this test.
#[test]
fn a_table_is_checked_again_while_the_log_waits_for_room() {
    rebuild_a_table_on_a_full_disk(false);
}

fn rebuild_a_table_on_a_full_disk(is_flushed: bool) {
    let home = Home::in_memory();
    let device = Device::under(home.data());
    let mut running = home.open(TINY);
    running.store.hold_log(SHARD, false);
    running.write(SHARD, 1..=500);
    if is_flushed {
        running.flush(SHARD, 500);
    } else {
        running
            .until(|store| store.state(SHARD).log.base.index > 0 && store.synced() == store.pending_sync());
    }
    drop(running);
    for table in home.files("table") {
        spoil_table(&table, table.metadata().unwrap().len() as usize - 20);
    }
    let mut running = home.open(TINY);
    device.is_full.store(true, SeqCst);
    if !is_flushed {
        running.store.append(SHARD, &Vec::from_iter((501..=2500).map(numbered)));
    }
    assert!(running.store.scan(SHARD, 0, 1000).is_err());
    // Holes are shown once they have lasted 3 s.
    let start = Instant::now();
    running.until(|store| {
        assert!(store.has_holes(SHARD) && store.holes(SHARD).is_empty(), "{:?}", store.holes(SHARD));
        start.elapsed() > Duration::from_secs(6)
    });

    device.is_full.store(false, SeqCst);
    running.store.commit(SHARD, 500);
    while running.store.scan(SHARD, 0, 1000).is_err() {
        running.until(|store| !store.has_holes(SHARD));
    }
    running.assert_holds(SHARD, 1..=500);
}

#[test]
fn a_full_disk_delays_writes_and_loses_none() {
    let home = Home::in_memory();
    let device = Device::under(home.data());
    let limits = Limits { segment_bytes: 1 << 20, ..TINY };
    let mut running = home.open(limits);
    running.write(SHARD, 1..=100);

    device.is_full.store(true, SeqCst);
    running.store.append(SHARD, &(101..=2000).map(numbered).collect::<Vec<_>>());
    running.store.commit(SHARD, 1000);
    let sync = running.store.pending_sync();
    running.eventually(|| device.refused_writes.load(SeqCst) >= 4);
    assert!(running.store.synced() < sync);
    running.assert_holds(SHARD, 1..=1000);

    device.is_full.store(false, SeqCst);
    running.store.hold_log(SHARD, false);
    running
        .until(|store| store.state(SHARD).log.base.index == 1000 && store.synced() == store.pending_sync());
    drop(running);
    let mut running = home.open(limits);
    running.store.commit(SHARD, 2000);
    running.assert_holds(SHARD, 1..=2000);
}

#[test]
fn a_start_whose_first_frame_finds_no_room_serves_reads_and_waits_with_it() {
    let home = Home::in_memory();
    let device = Device::under(home.data());
    let mut running = home.open(Limits::default());
    running.store.append(SHARD, &(1..=2000).map(numbered).collect::<Vec<_>>());
    running.store.commit(SHARD, 2000);
    running.sync();
    drop(running);

    device.is_full.store(true, SeqCst);
    let mut running = home.open(Limits::default());
    running.assert_holds(SHARD, 1..=2000);
    assert!(running.store.synced() < running.store.pending_sync());
    device.is_full.store(false, SeqCst);
    running.sync();
    drop(running);
    assert_later_writes_are_durable(&home, &device, 2001);
}

#[test]
fn a_store_whose_log_was_waiting_for_room_starts_again_while_the_disk_is_full() {
    let home = Home::in_memory();
    let device = Device::under(home.data());
    let mut running = home.open(Limits::default());
    let log = home.files("log").remove(0);
    device.is_full.store(true, SeqCst);
    let last_block = log.metadata().unwrap().len() as usize - ebb_files::BLOCK_BYTES;
    let mut last = 0;
    while crate::support::layout(&log).1.start < last_block {
        last += 1;
        running.write(SHARD, last..=last);
    }
    let refused = device.refused_writes.load(SeqCst);
    running.store.append(SHARD, &[numbered(last + 1)]);
    running.eventually(|| device.refused_writes.load(SeqCst) > refused);
    drop(running);

    home.open(Limits::default()).assert_logs(SHARD, 1..=last);
    device.is_full.store(false, SeqCst);
    assert_later_writes_are_durable(&home, &device, last + 1);
}

#[test]
fn a_segment_ends_early_only_if_the_disk_has_room_for_the_next() {
    let reasons: [fn(&mut DiskStore); 2] = [|it| it.keep_compact([SHARD].into()), |it| it.set_log_room(0)];
    for (reason, has_room) in reasons.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (home, roll_room_bytes) = (Home::in_memory(), if has_room { 0 } else { u64::MAX });
        let mut running = home.open(Limits { segment_bytes: 1 << 20, roll_room_bytes, ..Limits::default() });
        let (log, mut last) = (home.files("log").remove(0), 0);
        while crate::support::layout(&log).1.start < 512 << 10 {
            running.write(SHARD, last + 1..=last + 200);
            last += 200;
        }
        reason(&mut running.store);
        running.write(SHARD, last + 1..=last + 30);
        assert_eq!(home.files("log") != [log], has_room);
    }
}

#[test]
fn room_for_many_replicas_epochs_goes_to_a_log_that_needs_it_and_is_then_taken_again() {
    let home = Home::in_memory();
    let device = Device::under(home.data());
    let room = || std::fs::metadata(home.data().join("log-room")).map_or(0, |file| file.len());
    let mut running = home.open(Limits::default());
    (1..1024).for_each(|it| running.store.start_log(ShardId(SHARD.0 + it), at(0, 0)));
    running.write(SHARD, 1..=1);
    running.eventually(|| room() == 2 << 20);
    drop(running);

    let mut running = home.open(Limits::default());
    device.is_full.store(true, SeqCst);
    running.store.append(SHARD, &Vec::from_iter((2..=20_000).map(numbered)));
    running.eventually(|| room() == 0);
    device.is_full.store(false, SeqCst);
    running.eventually(|| room() == 2 << 20);
}

#[test]
fn writes_do_not_wait_for_the_manifest_file_but_the_removal_of_a_table_does() {
    let home = Home::in_memory();
    let device = Device::under(home.data());
    let mut running = home.open(Limits::default());
    running.write(SHARD, 1..=10);
    running.flush(SHARD, 10);
    device.stalls_manifests.store(true, SeqCst);
    running.store.discard(SHARD);
    running.write(ShardId(1), 1..=1000);
    let tables = home.files("table");
    device.stalls_manifests.store(false, SeqCst);
    assert!(!tables.is_empty());
    running.eventually(|| home.files("table").is_empty());
}

/// Writes on after whatever went before, cuts the power, and expects every entry.
fn assert_later_writes_are_durable(home: &Home, device: &Device, first: u64) {
    let mut running = home.open(Limits::default());
    let disk = running.store.disk_id();
    running.write(SHARD, first..=first + 99);
    drop(running);

    let after = Home::in_memory();
    after.restore(&device.stored());
    let mut running = after.open(Limits::default());
    assert_eq!((running.store.disk_id(), running.store.state(SHARD).log.last().index), (disk, first + 99));
    running.store.commit(SHARD, u64::MAX);
    running.assert_holds(SHARD, 1..=first + 99);
}

#[test]
fn no_number_of_failed_syncs_leaves_a_hole_before_later_writes() {
    for (failed_starts, loses_high_water) in [(0, false), (1, false), (3, false), (1, true)] {
        let (home, twin) = (Home::in_memory(), Home::in_memory());
        let device = Device::under(home.data());
        home.open(Limits::default()).write(SHARD, 1..=10);

        // A failed sync ends the process, so a twin writes the frame of many blocks that meets the fault.
        twin.restore(&home.image());
        let mut running = twin.open(Limits::default());
        let twins_log = &twin.files("log")[0];
        let before = std::fs::read(twins_log).unwrap();
        running.store.append(SHARD, &(11..=300).map(numbered).collect::<Vec<_>>());
        running.sync();
        drop(running);
        // No trailer follows a failed sync.
        let large_frame = crate::support::layout(twins_log).0.pop().unwrap();
        let file = File::options().write(true).open(&home.files("log")[0]).unwrap();
        file.write_all_at(&before, 0).unwrap();
        file.sync_data().unwrap();
        file.write_all_at(&std::fs::read(twins_log).unwrap()[large_frame.clone()], large_frame.start as u64)
            .unwrap();
        device.fails_syncs.store(true, SeqCst);
        file.sync_data().unwrap_err();

        (0..failed_starts).for_each(|_| assert!(DiskStore::open(home.options()).is_err()));
        device.fails_syncs.store(false, SeqCst);
        if loses_high_water {
            home.lose_high_water();
        }
        assert_later_writes_are_durable(&home, &device, 301);
    }
}

#[test]
fn a_name_whose_sync_failed_is_made_again() {
    for extension in ["", "log"] {
        let home = Home::in_memory();
        let device = Device::under(home.data());
        if extension == "log" {
            drop(home.open(Limits::default()));
            std::fs::remove_file(&home.files("log")[0]).unwrap();
            home.lose_mirrors();
            File::open(home.data()).unwrap().sync_all().unwrap();
        }
        device.fails_folder_syncs.store(true, SeqCst);
        assert!(DiskStore::open(home.options()).is_err());
        if extension == "log" {
            let segment = File::create(home.data().join("0000000000000001.log")).unwrap();
            File::open(home.data()).unwrap().sync_all().unwrap_err();
            drop(segment);
        }
        device.fails_folder_syncs.store(false, SeqCst);
        assert_later_writes_are_durable(&home, &device, 1);
    }
}

#[test]
fn tables_made_by_short_writes_pass_their_checksums() {
    let (home, target) = (Home::in_memory(), Home::in_memory());
    Device::under(home.data()).cuts_writes_short.store(true, SeqCst);
    let mut running = home.open(Limits { table_bytes: 1 << 20, ..TINY });
    running.store.hold_log(SHARD, false);
    // Only a block that is larger than the writer's buffer goes straight to the file.
    let value = Bytes::from(crate::support::noise(7, 200 << 10));
    running.store.append(SHARD, &[put(at(1, 1), "large", Some(value.clone()))]);
    running.store.commit(SHARD, 1);
    running.write(SHARD, 2..=1000);
    running.until(|store| store.state(SHARD).log.base.index > 0);

    let mut receiver = target.open(TINY);
    let copy = copy(&mut running, &mut receiver, SHARD);
    receiver.store.install(SHARD, copy);
    assert_eq!(receiver.store.get(SHARD, b"large").unwrap(), Some(value));
    assert_eq!(running.damaged, []);
}

#[test]
fn a_table_that_is_damaged_while_it_is_written_is_written_again() {
    let home = Home::in_memory();
    let device = Device::under(home.data());
    *device.flips_new_table_at.lock().unwrap() = Some(100);
    let mut running = home.open(Limits { window_bytes: 24 << 10, ..TINY });
    running.store.hold_log(SHARD, false);
    running.store.append(SHARD, &(1..=60).map(numbered).collect::<Vec<_>>());
    running.store.commit(SHARD, 60);
    running.until(|store| store.state(SHARD).log.base.index == 60 && store.synced() == store.pending_sync());
    assert_eq!((*device.flips_new_table_at.lock().unwrap(), &running.damaged[..]), (None, &[][..]));
    drop(running);
    home.open(TINY).assert_holds(SHARD, 1..=60);
}

#[test]
fn a_failed_sync_stops_the_process() {
    assert_stops("a_failed_sync_stops_the_process", "Input/output error", |data| {
        Device::under(data.into()).fails_syncs.store(true, SeqCst);
    });
}

#[test]
fn removing_the_folder_stops_the_process() {
    assert_stops("removing_the_folder_stops_the_process", "removed or replaced", |data| {
        std::fs::remove_dir_all(data).unwrap();
    });
}

#[test]
fn swapping_the_folder_for_a_copy_stops_the_process() {
    assert_stops("swapping_the_folder_for_a_copy_stops_the_process", "removed or replaced", |data| {
        let moved = data.with_extension("moved");
        std::fs::rename(data, &moved).unwrap();
        assert!(Command::new("cp").arg("-a").args([&moved, data]).status().unwrap().success());
    });
}

/// Runs the named test again in a process of its own, which must stop before it acknowledges another write.
fn assert_stops(test: &str, reason: &str, fault: impl Fn(&Path)) {
    const HOME: &str = "EBB_STORAGE_TEST_HOME";
    if let Some(home) = std::env::var_os(HOME) {
        let options = options(home.as_ref());
        let mut running = Running::open(options.clone(), Limits::default()).unwrap();
        running.write(SHARD, 1..=10);
        fault(&options.dir);
        running.write(SHARD, 11..=11);
        panic!("the write was acknowledged");
    }
    let home = tempfile::tempdir().unwrap();
    let mut child = Command::new(std::env::current_exe().unwrap());
    let output = child.args([test, "--nocapture"]).env(HOME, home.path()).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(DISK_FAILURE_EXIT_CODE), "{stderr}");
    assert!(stderr.contains(reason), "{stderr}");
}
