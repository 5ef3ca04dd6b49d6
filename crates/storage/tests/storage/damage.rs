//! Cut logs and flipped bits.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use ebb_protocol::DiskId;
use ebb_protocol::format::Features;
use ebb_protocol::recovery::SET_ASIDE;
use ebb_protocol::store::Store;
use ebb_storage::{DiskStore, Limits, Options, Unlimited};

use crate::support::{
    EXCLUSION, Home, Image, Running, SHARD, TINY, at, flip_bit, flip_two_bits, frames_in, layout, numbered,
    spoil_table, transfer, zero,
};

/// One segment with no other file, and an entry in each of its last five frames, and the offset at which each of those ends.
fn short_log(home: &Home) -> (Image, DiskId, Vec<usize>) {
    // An odd number of frames ends in the file's first block.
    drop(home.open(Limits::default()));
    let mut running = home.open(Limits::default());
    (1..=5).for_each(|index| running.write(SHARD, index..=index));
    let disk = running.store.disk_id();
    drop(running);
    let (frames, _) = layout(&home.files("log")[0]);
    assert_eq!(frames[0].start, 0);
    home.lose_mirrors();
    home.lose_manifest_files();
    (home.image(), disk, frames[2..].iter().map(|frame| frame.end).collect())
}

fn is_damaged(store: &DiskStore) -> bool {
    store.state(SHARD).log_only || store.has_holes(SHARD)
}

fn entries_kept(running: &mut Running) -> usize {
    let last = running.store.state(SHARD).log.last().index;
    running.assert_logs(SHARD, 1..=last);
    last as usize
}

#[test]
fn a_log_cut_at_any_byte_keeps_its_whole_frames_and_goes_on() {
    let home = Home::in_memory();
    let (image, disk, ends) = short_log(&home);
    for cut in 0..=ends[4] {
        home.restore(&image);
        home.lose_high_water();
        fs::File::options().write(true).open(&home.files("log")[0]).unwrap().set_len(cut as u64).unwrap();
        let mut running = home.open(Limits::default());
        let kept = entries_kept(&mut running);
        assert_eq!(kept, ends.partition_point(|&end| end <= cut), "cut at {cut}");
        assert_eq!(running.store.disk_id(), disk, "a torn tail is not damage");

        running.write(SHARD, kept as u64 + 1..=7);
        drop(running);
        let mut running = home.open(Limits::default());
        assert_eq!((entries_kept(&mut running), running.store.disk_id()), (7, disk));
    }
}

#[test]
fn an_unsynced_frame_that_keeps_any_of_its_sectors_is_no_damage() {
    const SECTOR: usize = 512;
    let home = Home::in_memory();
    let mut running = home.open(Limits::default());
    running.write(SHARD, 1..=5);
    let (path, disk) = (&home.files("log")[0], running.store.disk_id());
    let (image, old) = (home.image(), fs::read(path).unwrap());
    running.store.append(SHARD, &(6..=20).map(numbered).collect::<Vec<_>>());
    running.sync();
    drop(running);
    let (frames, trailer) = layout(path);
    let (mut new, after_the_sync) =
        (fs::read(path).unwrap(), trailer.start..trailer.start + ebb_files::BLOCK_BYTES);
    new[after_the_sync.clone()].copy_from_slice(&old[after_the_sync]);
    let sector = |number: usize| number * SECTOR..(number + 1) * SECTOR;
    let changed =
        Vec::from_iter((0..new.len() / SECTOR).map(sector).filter(|it| old[it.clone()] != new[it.clone()]));
    assert!((3..10).contains(&changed.len()), "{changed:?}");
    for subset in 0..1usize << changed.len() {
        let mut torn = old.clone();
        let kept = changed.iter().enumerate().filter(|(place, _)| subset >> place & 1 == 1);
        kept.for_each(|(_, bytes)| torn[bytes.clone()].copy_from_slice(&new[bytes.clone()]));
        home.restore(&image);
        home.lose_high_water();
        let frame = frames.last().unwrap();
        let entries = if torn[frame.clone()] == new[frame.clone()] { 20 } else { 5 };
        fs::write(path, torn).unwrap();
        let mut running = home.open(Limits::default());
        assert_eq!((entries_kept(&mut running), running.store.disk_id()), (entries, disk));
    }
}

#[test]
fn a_flipped_bit_in_any_frame_is_damage_and_not_a_torn_tail() {
    let home = Home::in_memory();
    let (image, disk, ends) = short_log(&home);
    let first_entry = layout(&home.files("log")[0]).0[2].start;
    for offset in 0..ends[4] {
        home.restore(&image);
        home.lose_high_water();
        flip_bit(&home.files("log")[0], offset, offset);
        // One bit in the last frame would be put right.
        if offset >= ends[3] {
            flip_bit(&home.files("log")[0], offset, offset + 1);
        }
        let mut running = home.open(Limits::default());
        let found = (entries_kept(&mut running), running.store.disk_id());
        let kept = if offset < first_entry { 5 } else { ends.partition_point(|&end| end <= offset) };
        assert_eq!(found.0, kept, "flip at {offset}");
        assert_ne!(found.1, disk, "flip at {offset}");

        drop(running);
        let mut running = home.open(Limits::default());
        assert_eq!((entries_kept(&mut running), running.store.disk_id()), found);
    }
}

/// The power failed before the trailer, and the mirror's copy of the frame, had reached the disk.
#[test]
fn a_flipped_bit_in_a_last_frame_whose_trailer_was_lost_is_put_right() {
    let home = Home::in_memory();
    let (image, disk, ends) = short_log(&home);
    let path = &home.files("log")[0];
    for offset in ends[3]..ends[4] {
        home.restore(&image);
        zero(path, layout(path).1);
        flip_bit(path, offset, offset);
        for _ in 0..2 {
            home.lose_high_water();
            let mut running = home.open(Limits::default());
            assert_eq!((entries_kept(&mut running), running.store.disk_id()), (5, disk));
            zero(path, ends[3]..ends[4]);
        }
    }
}

#[test]
fn the_high_water_mark_exposes_damage_in_the_last_frame() {
    let home = Home::new();
    let (_, disk, ends) = short_log(&home);
    let path = &home.files("log")[0];
    zero(path, layout(path).1);
    flip_two_bits(path, ends[4] - 1);
    assert_ne!(home.open(Limits::default()).store.disk_id(), disk);
}

#[test]
fn a_broken_last_frame_that_no_high_water_mark_explains_is_reported() {
    for is_broken in [false, true] {
        let home = Home::new();
        let (_, disk, ends) = short_log(&home);
        let path = &home.files("log")[0];
        zero(path, layout(path).1);
        if is_broken {
            flip_two_bits(path, ends[4] - 1);
        }
        home.lose_high_water();
        assert_eq!(home.open(Limits::default()).store.disk_id(), disk);
        assert_eq!(home.options().high_water_dir.join(ebb_protocol::launch::BROKEN_END).exists(), is_broken);
    }
}

#[test]
fn whatever_is_damaged_the_store_is_right_or_says_what_it_lost() {
    const LAST: u64 = 600;
    let home = Home::in_memory();
    let limits = Limits { window_bytes: 256 << 10, ..TINY };
    let mut running = home.open(limits);
    running.write(SHARD, 1..=LAST);
    running.sync();
    let disk = running.store.disk_id();
    drop(running);
    home.lose_mirrors();
    let (image, high_water_path) = (home.image(), home.options().high_water_dir.join("storage"));
    let high_water = fs::read(&high_water_path).unwrap();
    let files: Vec<_> = [home.files("log"), home.files("table")].concat();
    let mut losses = 0;
    for (file, round) in files.iter().flat_map(|file| (0..12).map(move |round| (file, round))) {
        home.restore(&image);
        fs::write(&high_water_path, &high_water).unwrap();
        match round {
            0 => fs::remove_file(file).unwrap(),
            1 => fs::write(file, []).unwrap(),
            _ => flip_bit(file, (round - 2) * 397 % fs::read(file).unwrap().len(), round),
        }
        let mut running = home.open(limits);
        let log = running.store.state(SHARD).log.clone();
        assert!(log.last().index == LAST || running.store.disk_id() != disk, "{file:?} {round}");
        running.store.commit(SHARD, LAST);
        for index in 1..=log.last().index {
            let entry = numbered(index);
            let effect = entry.effects().next().unwrap();
            match running.store.value(SHARD, &effect.key) {
                Ok(value) => assert_eq!(value, effect.value),
                Err(_) => assert!(is_damaged(&running.store)),
            }
            if index > log.base.index
                && let Ok(entries) = running.store.entries(SHARD, index, 1)
            {
                assert_eq!(entries, [entry]);
            }
        }
        losses += usize::from(is_damaged(&running.store) || log.last().index < LAST);
    }
    assert!(losses > files.len());
}

#[test]
fn a_start_on_a_damaged_log_deletes_no_table_and_writes_over_no_frame() {
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Table {
        Unlabelled,
        Labelled,
        LabelledAndRepairable,
        LabelledAndSpoiled,
    }
    use Table::*;
    for case in [Unlabelled, Labelled, LabelledAndRepairable, LabelledAndSpoiled] {
        let home = Home::new();
        let features = if case == Unlabelled { Features::unfinalized() } else { Features::default() };
        drop(flush_one_table_with(Options { features, ..home.options() }, Limits::default()));
        let (log, table) = (home.files("log").remove(0), home.files("table").remove(0));
        let mirror = log.with_extension("mirror");
        home.lose_manifest_files();
        for file in [&log, &mirror] {
            frames_in(&fs::read(file).unwrap())
                .into_iter()
                .for_each(|frame| flip_two_bits(file, frame.end - 1));
        }
        let sound_table = fs::read(&table).unwrap();
        match case {
            LabelledAndRepairable => flip_bit(&table, 100, 0),
            LabelledAndSpoiled => spoil_table(&table, 100),
            Unlabelled | Labelled => {}
        }
        let files = [&log, &mirror, &table].map(|file| fs::read(file).unwrap());
        let is_given_back = matches!(case, Labelled | LabelledAndRepairable);
        let (mut running, last) = (home.open(TINY), if is_given_back { 60 } else { 0 });
        assert_eq!(running.store.state(SHARD).log.last().index, last, "{case:?}");
        assert!(!is_given_back || fs::read(&table).unwrap() == sound_table, "{case:?}");
        running.store.hold_log(SHARD, false);
        running.write(SHARD, last + 1..=1000);
        running.eventually(|| !log.exists() && !mirror.exists() && (is_given_back || !table.exists()));
        running.assert_holds(SHARD, 1..=1000);

        let mut folders = fs::read_dir(home.data().with_file_name(SET_ASIDE)).unwrap();
        let folder = folders.next().unwrap().unwrap().path();
        let kept = [log, mirror, table].map(|file| fs::read(folder.join(file.file_name().unwrap())).ok());
        // A table that is back in its shard needs no second name.
        let due = if is_given_back { 2 } else { 3 };
        assert!(kept[..due] == files.map(Some)[..due], "{case:?}");
    }
}

/// Leaves entries 1 to 60 in one table and nowhere else.
fn flush_one_table(home: &Home, limits: Limits) -> Running {
    flush_one_table_with(home.options(), limits)
}

fn flush_one_table_with(options: Options, limits: Limits) -> Running {
    let mut running = Running::open(options, Limits { window_bytes: 24 << 10, ..limits }).unwrap();
    running.store.hold_log(SHARD, false);
    running.store.append(SHARD, &(1..=60).map(numbered).collect::<Vec<_>>());
    running.store.commit(SHARD, 60);
    running.until(|store| store.state(SHARD).log.base.index == 60 && store.synced() == store.pending_sync());
    running
}

#[test]
fn a_flipped_bit_anywhere_in_a_table_is_never_served() {
    let home = Home::in_memory();
    drop(flush_one_table(&home, TINY));
    let image = home.image();
    let length = fs::read(&home.files("table")[0]).unwrap().len();
    for offset in (0..length).filter(|offset| offset % 29 == 0 || offset + 1400 > length) {
        home.restore(&image);
        home.lose_high_water();
        flip_bit(&home.files("table")[0], offset, 7);
        let mut running = home.open(TINY);
        let effects = (1..=60).flat_map(|index| numbered(index).effects().next());
        let reads =
            effects.map(|it| running.store.value(SHARD, &it.key).map(|value| assert_eq!(value, it.value)));
        if reads.filter(Result::is_err).count() == 0 {
            // No read needs this byte, but it is still not passed on.
            let (sent, _) =
                transfer(running.store.export(SHARD, 0).unwrap(), running.store.import(SHARD), Unlimited);
            assert!(sent.is_err(), "flip at {offset} of {length}");
        }
        assert_eq!(running.store.maintain(), [SHARD]);
        assert!(running.store.has_holes(SHARD));
    }
}

#[test]
fn the_scrub_finds_damage_that_nothing_reads_and_a_restart_remembers_it() {
    let home = Home::new();
    let mut running = flush_one_table(&home, Limits { tick: Duration::from_millis(5), ..TINY });
    spoil_table(&home.files("table")[0], 100);
    running.until(|store| store.has_holes(SHARD));
    assert_eq!(running.damaged, [SHARD]);
    running.write(SHARD, 61..=70);
    drop(running);
    let mut running = home.open(TINY);
    assert!(running.store.has_holes(SHARD));
    running.assert_logs(SHARD, 61..=70);
}

#[test]
fn the_scrub_finds_damage_in_the_log_and_has_its_entries_written_again() {
    for entry in [1, 10] {
        let home = Home::new();
        let mut running = home.open(Limits { tick: Duration::from_millis(5), ..Limits::default() });
        (1..=10).for_each(|index| running.write(SHARD, index..=index));
        let (disk, log) = (running.store.disk_id(), home.files("log").remove(0));
        let offset = memchr::memmem::find(&fs::read(&log).unwrap(), numbered(entry).encoded()).unwrap();
        let file = fs::File::options().write(true).open(&log).unwrap();
        file.write_all_at(b"rot", offset as u64).unwrap();
        running.eventually(|| !home.files("table").is_empty());
        assert!(running.vouches(SHARD));
        drop(running);
        home.lose_mirrors();
        let mut running = home.open(Limits::default());
        assert_eq!(running.store.disk_id(), disk);
        running.assert_holds(SHARD, 1..=10);
    }
}

#[test]
fn the_scrub_finds_damage_in_a_mirror_before_the_segment_needs_it() {
    let home = Home::new();
    let mut running = home.open(Limits { tick: Duration::from_millis(5), ..Limits::default() });
    (1..=10).for_each(|index| running.write(SHARD, index..=index));
    let (disk, log) = (running.store.disk_id(), home.files("log").remove(0));
    let rot = |path: &std::path::Path| {
        let offset = memchr::memmem::find(&fs::read(path).ok()?, numbered(3).encoded())?;
        fs::File::options().write(true).open(path).ok()?.write_all_at(b"rot", offset as u64).ok()
    };
    rot(&log.with_extension("mirror")).unwrap();
    running.eventually(|| !home.files("table").is_empty());
    assert!(running.vouches(SHARD));
    drop(running);
    rot(&log);
    let mut running = home.open(Limits::default());
    assert_eq!(running.store.disk_id(), disk);
    running.assert_holds(SHARD, 1..=10);
}

#[test]
fn a_proof_waits_until_a_bad_manifest_file_or_a_log_that_lost_its_end_is_made_good() {
    for kind in ["manifest", "log"] {
        let home = Home::new();
        let mut running = home.open(Limits::default());
        (1..=60).for_each(|index| running.write(SHARD, index..=index));
        let disk = running.store.disk_id();
        // A start waits for the manifest file.
        drop(running);
        let (mut running, path) = (home.open(Limits::default()), home.files(kind).remove(0));
        running.store.commit(SHARD, 60);
        let bytes = if kind == "log" { 4096..32 << 10 } else { layout(&path).0.remove(0) };
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&vec![0; bytes.len()], bytes.start as u64).unwrap();
        assert!(running.vouches(SHARD));
        drop(running);
        assert!(!home.files("table").is_empty(), "it vouched for a bad {kind}");
        home.lose_mirrors();
        let mut running = home.open(Limits::default());
        assert_eq!(running.store.disk_id(), disk);
        running.assert_holds(SHARD, 1..=60);
    }
}

#[test]
fn a_segment_that_has_failed_is_never_used_again() {
    use std::os::unix::fs::MetadataExt;
    let limits = Limits { window_bytes: 1 << 20, ..TINY };
    for restarts in [false, true] {
        let home = Home::in_memory();
        let mut running = home.open(limits);
        running.write(SHARD, 1..=20);
        let log = home.files("log").remove(0);
        let file = fs::File::options().write(true).open(&log).unwrap();
        running.write(SHARD, 21..=60);
        let offset = memchr::memmem::find(&fs::read(&log).unwrap(), numbered(1).encoded()).unwrap();
        file.write_all_at(b"rot", offset as u64).unwrap();
        if restarts {
            drop(running);
            running = home.open(limits);
        } else {
            assert!(running.vouches(SHARD));
        }
        running.flush(SHARD, 60);
        running.write(SHARD, 61..=250);
        running.eventually(|| file.metadata().unwrap().nlink() == 0);
    }
}

#[test]
fn a_damaged_table_is_not_copied_and_the_source_finds_out() {
    let (home, target_home) = (Home::new(), Home::new());
    let (mut source, mut target) = (flush_one_table(&home, TINY), target_home.open(TINY));
    spoil_table(&home.files("table")[0], 100);
    let (sent, received) =
        transfer(source.store.export(SHARD, 60).unwrap(), target.store.import(SHARD), Unlimited);
    assert!(sent.unwrap_err().to_string().contains("damaged at the source"));
    assert!(received.err().unwrap().to_string().contains("fails its checksum"));
    assert_eq!(source.store.maintain(), [SHARD]);
    target.eventually(|| target_home.files("table").is_empty());
}

#[test]
fn a_proof_finds_a_flipped_bit_in_a_table_that_nothing_has_read() {
    let home = Home::new();
    let mut running = flush_one_table(&home, Limits { tick: Duration::from_secs(3600), ..TINY });
    spoil_table(&home.files("table")[0], 100);
    assert!(!running.vouches(SHARD));
}

#[test]
fn a_proof_has_a_damaged_log_written_again_before_it_passes() {
    let home = Home::new();
    let mut running = home.open(Limits { tick: Duration::from_secs(3600), ..Limits::default() });
    (1..=10).for_each(|index| running.write(SHARD, index..=index));
    let (disk, log) = (running.store.disk_id(), home.files("log").remove(0));
    let offset = memchr::memmem::find(&fs::read(&log).unwrap(), numbered(1).encoded()).unwrap();
    fs::File::options().write(true).open(&log).unwrap().write_all_at(b"rot", offset as u64).unwrap();
    assert!(running.vouches(SHARD));
    drop(running);
    home.lose_mirrors();
    let mut running = home.open(Limits::default());
    assert_eq!(running.store.disk_id(), disk);
    running.assert_holds(SHARD, 1..=10);
}

#[test]
fn a_removed_table_fails_the_proof_though_it_is_still_open() {
    let home = Home::new();
    let mut running = flush_one_table(&home, TINY);
    assert!(running.vouches(SHARD));
    fs::remove_file(&home.files("table")[0]).unwrap();
    assert!(!running.store.is_on_disk(SHARD, EXCLUSION));
    assert_eq!(running.store.maintain(), [SHARD]);
}

#[test]
fn a_stand_in_keeps_a_damaged_spill_file_and_takes_it_back_if_it_passes() {
    let home = Home::new();
    let mut running = home.open(TINY);
    running.store.start_log(SHARD, at(0, 0));
    running.write(SHARD, 1..=600);
    // That is more than the window holds, so some of it has been spilled by then.
    running.until(|store| store.back_pressure() == 0.0);
    running.sync();
    drop(running);
    home.remove_unclaimed_tables();
    let flip = || home.files("table").iter().for_each(|file| spoil_table(file, 50));
    let mut running = home.open(Limits::default());
    flip();
    assert!(running.store.entries(SHARD, 1, 1).is_err());
    assert_eq!(running.store.maintain(), [SHARD]);
    assert!(running.store.last_unreadable_entry(SHARD) > 0);

    flip();
    running.until(|store| store.last_unreadable_entry(SHARD) == 0);
    running.assert_logs(SHARD, 1..=600);
}

/// With the tag and the length that an entry puts before it. Compression leaves that much as it is.
fn stored_value_of_the_first_entry() -> Vec<u8> {
    let value = numbered(1).effects().find_map(|effect| effect.value).unwrap();
    [&[1, value.size() as u8], &value.bytes[..]].concat()
}

#[test]
fn a_spill_file_whose_entries_are_sound_is_written_again_from_them() {
    for past_the_rows in [10, 50] {
        let home = Home::in_memory();
        let mut running = home.open(TINY);
        running.store.start_log(SHARD, at(0, 0));
        running.write(SHARD, 1..=600);
        running.until(|store| store.back_pressure() == 0.0);
        running.sync();
        drop(running);
        home.remove_unclaimed_tables();
        let mut running = home.open(Limits::default());
        let first = stored_value_of_the_first_entry();
        let has_it = |bytes: Vec<u8>| memchr::memmem::find(&bytes, &first).is_some();
        let spill = home.files("table").into_iter().find(|file| fs::read(file).is_ok_and(has_it)).unwrap();
        spoil_table(&spill, crate::support::end_of_rows(&spill) + past_the_rows);
        assert!(running.store.entries(SHARD, 1, 1).is_err());
        running
            .until(|store| store.last_unreadable_entry(SHARD) == 0 && store.synced() == store.pending_sync());
        running.assert_logs(SHARD, 1..=600);
        drop(running);
        home.open(Limits::default()).assert_logs(SHARD, 1..=600);
    }
}

#[test]
fn a_full_replica_gives_up_its_log_as_far_as_a_damaged_spill_file() {
    let home = Home::new();
    let mut running = home.open(TINY);
    running.write(SHARD, 1..=600);
    running.until(|store| store.back_pressure() == 0.0);
    running.sync();
    drop(running);
    home.remove_unclaimed_tables();
    let mut running = home.open(Limits::default());
    let first = stored_value_of_the_first_entry();
    let find = |file: &std::path::PathBuf| memchr::memmem::find(&fs::read(file).ok()?, &first);
    let (spill, offset) =
        home.files("table").into_iter().find_map(|it| find(&it).map(|at| (it, at))).unwrap();
    spoil_table(&spill, offset);
    assert!(running.store.entries(SHARD, 1, 1).is_err());
    assert_eq!(running.store.state(SHARD).log.base.index, 0, "a read never moves the base");
    running.until(|store| store.state(SHARD).log.base.index > 0);
    assert!(!running.store.has_holes(SHARD));
}

#[test]
fn a_removed_segment_fails_the_proof_until_its_entries_are_written_again() {
    let home = Home::new();
    let limits = Limits { window_bytes: 1 << 20, ..TINY };
    let mut running = home.open(limits);
    running.write(SHARD, 1..=200);
    assert!(running.vouches(SHARD));
    fs::remove_file(&home.files("log")[0]).unwrap();
    assert!(!running.store.is_on_disk(SHARD, EXCLUSION));

    assert!(running.vouches(SHARD));
    drop(running);
    home.lose_mirrors();
    home.open(limits).assert_holds(SHARD, 1..=200);
}
