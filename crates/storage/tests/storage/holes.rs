//! A tree with a table that can't be read: what it still serves, what it never hides, and how it gets whole again.

use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use ebb_protocol::ShardId;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::{rank_of, slot_of};
use ebb_protocol::store::{Place, Ranks, SalvageProgress, Store, end_rank};
use ebb_storage::{DiskStore, Limits};

use crate::support::{EXCLUSION, Home, Running, SHARD, TINY, at, copy, end_of_rows, noise, put, spoil_table};

const KEYS: u64 = 40;
const LIMITS: Limits = Limits { table_bytes: 1 << 20, ..TINY };

fn key(number: u64) -> String {
    format!("key {number}")
}

/// It fills a block.
fn value(number: u64, version: u8) -> Bytes {
    [format!("<{number} v{version}>").into(), noise(number, 4100)].concat().into()
}

/// Returns once all of it is in tables.
fn write(running: &mut Running, shard: ShardId, rows: impl IntoIterator<Item = (String, Option<Bytes>)>) {
    running.store.hold_log(shard, false);
    let mut last = running.store.state(shard).log.last().index;
    for (key, value) in rows {
        last += 1;
        running.store.append(shard, &[put(at(1, last), key, value)]);
    }
    running.store.commit(shard, last);
    running
        .until(|store| store.state(shard).log.base.index == last && store.synced() == store.pending_sync());
}

/// Every key has an old value in one table, and its present one in another.
fn filled(home: &Home, shard: ShardId) -> Running {
    let mut running = home.open(LIMITS);
    running.store.hold_files(shard, true);
    for version in [1, 2] {
        write(&mut running, shard, (0..KEYS).map(|number| (key(number), Some(value(number, version)))));
        // Holds the new run too, so that none is compacted.
        drop(running.store.export(shard, 0));
    }
    running
}

/// The table with the key's present value, and where that is.
fn place_of(home: &Home, number: u64) -> (PathBuf, usize) {
    let wanted = format!("<{number} v2>");
    let find = |table: PathBuf| {
        let offset = memchr::memmem::find(&fs::read(&table).ok()?, wanted.as_bytes())?;
        Some((table, offset))
    };
    home.files("table").into_iter().find_map(find).unwrap()
}

fn damaged(home: &Home, shard: ShardId, number: u64) -> Running {
    drop(filled(home, shard));
    let (table, offset) = place_of(home, number);
    spoil_table(&table, offset);
    let mut running = home.open(LIMITS);
    assert!(running.store.get(shard, key(number).as_bytes()).is_err());
    running
}

/// The keys that get an error. All others have their present value.
#[track_caller]
fn unreadable(store: &mut DiskStore, shard_of: impl Fn(&str) -> ShardId) -> Vec<u64> {
    let fails = |&number: &u64| {
        let found = store.get(shard_of(&key(number)), key(number).as_bytes());
        found.map(|found| assert_eq!(found, Some(value(number, 2)), "key {number}")).is_err()
    };
    (0..KEYS).filter(fails).collect()
}

fn other_rows(round: u64) -> impl Iterator<Item = (String, Option<Bytes>)> {
    (0..KEYS).map(move |number| (format!("other {number}"), Some(value(round, 0))))
}

fn wanted(running: &mut Running) -> Option<Place> {
    loop {
        let wanted = running.store.mend(SHARD);
        if wanted.is_some() || !running.store.has_holes(SHARD) {
            return wanted;
        }
        running.store.maintain();
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
}

#[test]
fn a_bad_block_costs_only_its_keys_and_nothing_hides_it() {
    let (home, target_home) = (Home::in_memory(), Home::in_memory());
    let mut running = damaged(&home, SHARD, 7);
    // Flushes and compactions go on above it.
    (0..20).for_each(|round| write(&mut running, SHARD, other_rows(round)));
    drop(running);
    let mut running = home.open(LIMITS);
    assert!(running.store.has_holes(SHARD), "a restart remembers it");

    let mut target = target_home.open(LIMITS);
    let copy = copy(&mut running, &mut target, SHARD);
    assert!(DiskStore::copy_has_holes(&copy));
    target.store.install(SHARD, copy);
    target.sync();
    drop(target);
    for running in [&mut running, &mut target_home.open(LIMITS)] {
        assert!(running.store.has_holes(SHARD) && !running.store.is_on_disk(SHARD, EXCLUSION));
        assert_eq!(unreadable(&mut running.store, |_| SHARD), [7]);
        assert!(running.store.scan(SHARD, 0, 1000).is_err());
        write(running, SHARD, other_rows(0).chain([(key(7), Some(value(7, 2)))]));
        assert_eq!(unreadable(&mut running.store, |_| SHARD), []);
    }
}

#[test]
fn a_mend_takes_from_a_replica_that_differs_only_the_keys_that_it_cannot_read() {
    let (home, other_home) = (Home::in_memory(), Home::in_memory());
    let mut by_place = Vec::from_iter(0..KEYS);
    by_place.sort_by_key(|number| rank_of(key(*number).as_bytes()));
    let (bad, missing) = (by_place[3], by_place[20]);
    let mut running = damaged(&home, SHARD, bad);
    // The other has one key more and one less, and another value for all but the one that is asked for.
    let mut other = other_home.open(LIMITS);
    let theirs = |number| match number == missing {
        true => ("stray".into(), Some(value(0, 3))),
        false => (key(number), Some(value(number, if number == bad { 2 } else { 3 }))),
    };
    write(&mut other, SHARD, (0..KEYS).chain(0..KEYS).map(theirs));
    while let Some(from) = wanted(&mut running) {
        running.store.fill_hole(SHARD, other.store.rows(SHARD, &from, 1 << 20).unwrap());
    }
    assert_eq!(unreadable(&mut running.store, |_| SHARD), []);
    assert_eq!(running.store.get(SHARD, b"stray"), Ok(None));
}

#[test]
fn a_salvage_takes_from_a_replica_that_differs_only_the_keys_that_it_cannot_read() {
    let (home, other_home) = (Home::in_memory(), Home::in_memory());
    let mut running = damaged(&home, SHARD, 7);
    let in_memory = [(key(8), None), (key(9), Some(value(9, 4))), ("new".into(), Some(value(0, 4)))];
    for (index, (key, value)) in (2 * KEYS + 1..).zip(in_memory) {
        running.store.append(SHARD, &[put(at(1, index), key, value)]);
    }
    running.store.commit(SHARD, 2 * KEYS + 3);
    let keys = || (0..KEYS).map(key).chain(["new".into(), "stray".into()]);
    let before = Vec::from_iter(keys().map(|key| running.store.get(SHARD, key.as_bytes())));
    // The other has as many entries, and another value for every key.
    let mut other = other_home.open(LIMITS);
    let theirs = (0..KEYS).chain(0..KEYS).map(|number| (key(number), Some(value(number, 3))));
    write(&mut other, SHARD, theirs.chain(vec![("stray".into(), Some(value(0, 3))); 3]));
    loop {
        match running.store.salvage(SHARD, at(2, 2 * KEYS + 4)) {
            SalvageProgress::Needs(from) => {
                running.store.fill_hole(SHARD, other.store.rows(SHARD, &from, 1 << 20).unwrap())
            }
            SalvageProgress::Writing => drop(running.store.maintain()),
            SalvageProgress::Ready(copy) => break running.store.install(SHARD, copy),
            SalvageProgress::Impossible => panic!("the disk has room"),
        }
    }
    for (key, before) in keys().zip(before) {
        let expected = before.unwrap_or(Some(value(7, 3)));
        assert!(running.store.get(SHARD, key.as_bytes()) == Ok(expected), "{key}");
    }
}

#[test]
fn a_split_leaves_the_hole_with_the_half_that_has_its_keys() {
    let (home, whole) = (Home::in_memory(), ShardId(0));
    let mut running = damaged(&home, whole, 7);
    let sharding = Sharding::even(1).with_count(2);
    running.store.split(sharding);
    running.sync();
    drop(running);
    let mut running = home.open(LIMITS);
    let shard_of = |key: &str| sharding.shard_of(slot_of(key.as_bytes())).unwrap();
    assert!(running.store.has_holes(shard_of(&key(7))));
    assert_eq!(unreadable(&mut running.store, shard_of), [7]);
}

#[test]
fn only_a_table_that_is_there_and_gives_nothing_is_unreadable() {
    let home = Home::in_memory();
    drop(filled(&home, SHARD));
    let (table, offset) = place_of(&home, 7);
    spoil_table(&table, offset);
    let mut running = home.open(LIMITS);
    assert_eq!(unreadable(&mut running.store, |_| SHARD), [7]);
    running.until(|store| !store.holes(SHARD).is_empty());
    assert!(!running.store.is_unreadable(SHARD));

    // Every read of a folder fails.
    fs::remove_file(&table).unwrap();
    fs::create_dir(&table).unwrap();
    running.until(|store| store.is_unreadable(SHARD));
    fs::remove_dir(&table).unwrap();
    running.until(|store| !store.is_unreadable(SHARD));
    assert!(running.store.has_holes(SHARD));
}

#[test]
fn a_hole_counts_only_while_every_check_finds_the_same() {
    let home = Home::in_memory();
    drop(filled(&home, SHARD));
    let (table, offset) = place_of(&home, 7);
    spoil_table(&table, offset);
    let mut running = home.open(LIMITS);
    assert_eq!(unreadable(&mut running.store, |_| SHARD), [7]);
    running.until(|store| !store.holes(SHARD).is_empty());

    fs::remove_file(&table).unwrap();
    fs::create_dir(&table).unwrap();
    running.until(|store| store.is_unreadable(SHARD));
    assert_eq!(running.store.holes(SHARD), []);
}

#[test]
fn a_table_that_is_away_for_a_while_costs_nothing() {
    for is_away_at_the_start in [false, true] {
        let home = Home::in_memory();
        drop(filled(&home, SHARD));
        let (table, _) = place_of(&home, 7);
        let early = (!is_away_at_the_start).then(|| home.open(LIMITS));
        fs::rename(&table, table.with_extension("away")).unwrap();
        let mut running = early.unwrap_or_else(|| home.open(LIMITS));
        assert_eq!(unreadable(&mut running.store, |_| SHARD).len() as u64, KEYS);
        write(&mut running, SHARD, other_rows(0));

        fs::rename(table.with_extension("away"), &table).unwrap();
        running.until(|store| !store.has_holes(SHARD));
        assert_eq!(unreadable(&mut running.store, |_| SHARD), []);
        assert!(running.vouches(SHARD));
        drop(running);
        assert!(!home.open(LIMITS).store.has_holes(SHARD));
    }
}

#[test]
fn a_tree_is_mended_from_one_whose_hole_is_in_any_other_block() {
    let (home, other_home) = (Home::in_memory(), Home::in_memory());
    for theirs in 0..KEYS {
        [&home, &other_home].iter().for_each(|home| _ = fs::remove_dir_all(home.data()));
        let (mut running, mut other) = (damaged(&home, SHARD, 7), damaged(&other_home, SHARD, theirs));
        while let Some(from) = wanted(&mut running) {
            let Ok(page) = other.store.rows(SHARD, &from, 1) else { break };
            running.store.fill_hole(SHARD, page);
        }
        let is_lost = theirs == 7;
        assert_eq!(running.store.has_holes(SHARD), is_lost, "their hole is at {theirs}");
        running.sync();
        drop(running);
        assert_eq!(unreadable(&mut home.open(LIMITS).store, |_| SHARD), Vec::from_iter(is_lost.then_some(7)));
    }
}

#[test]
fn a_mend_from_rows_that_are_older_than_its_files_undoes_no_later_write() {
    let (home, other_home) = (Home::in_memory(), Home::in_memory());
    let (mut running, mut other) = (damaged(&home, SHARD, 7), filled(&other_home, SHARD));
    let deletion = || other_rows(0).chain([(key(7), None)]);
    write(&mut running, SHARD, deletion());
    let from = wanted(&mut running).unwrap();
    running.store.fill_hole(SHARD, other.store.rows(SHARD, &from, 1 << 20).unwrap());

    write(&mut other, SHARD, deletion());
    write(
        &mut running,
        SHARD,
        (0..KEYS)
            .map(|number| (format!("other {number}"), None))
            .chain((8..KEYS).map(|number| (key(number), Some(value(number, 3))))),
    );
    while let Some(from) = wanted(&mut running) {
        running.store.fill_hole(SHARD, other.store.rows(SHARD, &from, 1 << 20).unwrap());
    }
    for number in 0..KEYS {
        let expected = (number != 7).then(|| value(number, if number < 7 { 2 } else { 3 }));
        assert_eq!(running.store.get(SHARD, key(number).as_bytes()), Ok(expected));
    }
    assert_eq!(running.store.scan(SHARD, 0, 1000).unwrap().keys.len() as u64, KEYS - 1);
}

/// Small rows, so that a block spans much of the shard. Each later round deletes some keys and overwrites others.
fn round_of_rows(round: u64) -> Vec<(String, Option<Bytes>)> {
    let row = |number: u64| {
        let is_deleted = round > 0 && number % 5 == round;
        (key(number), (!is_deleted).then(|| format!("<{number} round {round}>").into()))
    };
    (0..KEYS + 5 * round).filter(|number| number % (round + 1) == 0).map(row).collect()
}

/// Has a run for each of three rounds, and a flipped bit in one of them.
fn damaged_in_round(home: &Home, bad_round: u64) -> Running {
    spoilt_in_round(home, bad_round, spoil_table)
}

fn spoilt_in_round(home: &Home, bad_round: u64, spoil: fn(&Path, usize)) -> Running {
    let mut running = home.open(LIMITS);
    running.store.hold_files(SHARD, true);
    for round in 0..3 {
        // Enough log for a flush, which the round then overwrites.
        let filler = (0..KEYS).map(|_| (key(0), Some(value(0, 0))));
        write(&mut running, SHARD, filler.chain(round_of_rows(round)));
        drop(running.store.export(SHARD, 0));
    }
    drop(running);
    let wanted = format!(" round {bad_round}>");
    for table in home.files("table") {
        if let Some(offset) = memchr::memmem::find(&fs::read(&table).unwrap(), wanted.as_bytes()) {
            spoil(&table, offset);
        }
    }
    let mut running = home.open(LIMITS);
    assert!(running.store.scan(SHARD, 0, 1000).is_err());
    running
}

#[test]
fn a_tree_is_mended_from_one_whose_hole_spans_the_same_keys_in_another_run() {
    let expected = std::collections::BTreeMap::from_iter((0..3).flat_map(round_of_rows));
    let spoilers: [fn(&Path, usize); 2] = [spoil_table, |table, _| fs::remove_file(table).unwrap()];
    for (mine, theirs, spoil) in itertools::iproduct!(0..3, 0..3, spoilers) {
        let (home, other_home) = (Home::in_memory(), Home::in_memory());
        let (mut running, mut other) =
            (spoilt_in_round(&home, mine, spoil), spoilt_in_round(&other_home, theirs, spoil));
        while let Some(from) = wanted(&mut running) {
            if let Ok(page) = other.store.rows(SHARD, &from, 1) {
                running.store.fill_hole(SHARD, page);
            } else {
                other
                    .store
                    .layers(SHARD, &from, 1)
                    .unwrap()
                    .into_iter()
                    .for_each(|it| running.store.add_layer(SHARD, it));
            }
            if running.store.mend(SHARD) == Some(from) {
                break;
            }
        }
        assert_eq!(running.store.has_holes(SHARD), mine == theirs, "holes in rounds {mine} and {theirs}");
        for (key, value) in expected.iter().filter(|_| mine != theirs) {
            assert_eq!(
                running.store.get(SHARD, key.as_bytes()).as_ref(),
                Ok(value),
                "{key}, {mine}, {theirs}"
            );
        }
    }
}

#[test]
fn a_tree_with_a_missing_table_is_copied_with_that_hole() {
    let (home, target_home) = (Home::in_memory(), Home::in_memory());
    drop(filled(&home, SHARD));
    fs::remove_file(place_of(&home, 7).0).unwrap();
    let (mut running, mut target) = (home.open(LIMITS), target_home.open(LIMITS));
    write(&mut running, SHARD, other_rows(0));
    let copy = copy(&mut running, &mut target, SHARD);
    assert!(DiskStore::copy_has_holes(&copy));
    target.store.install(SHARD, copy);
    target.sync();
    drop(target);
    let mut target = target_home.open(LIMITS);
    assert_eq!(unreadable(&mut target.store, |_| SHARD).len() as u64, KEYS);
    assert!(other_rows(0).all(|(key, value)| target.store.get(SHARD, key.as_bytes()) == Ok(value)));
}

#[test]
fn a_tree_that_is_far_behind_mends_a_run_that_is_no_newer_than_itself() {
    for has_the_bad_run in [true, false] {
        let (home, other_home) = (Home::in_memory(), Home::in_memory());
        let mut running = damaged(&home, SHARD, 7);
        let mut other = if has_the_bad_run { filled(&other_home, SHARD) } else { other_home.open(LIMITS) };
        if !has_the_bad_run {
            write(&mut other, SHARD, (0..KEYS).map(|number| (key(number), Some(value(number, 1)))));
        }
        let later = |number| (key(number), (number % 2 == 0).then(|| value(number, 3)));
        write(&mut running, SHARD, other_rows(0).chain((0..KEYS).filter(|number| *number != 7).map(later)));
        while let Some(from) = wanted(&mut running) {
            running.store.fill_hole(SHARD, other.store.rows(SHARD, &from, 1 << 20).unwrap());
            if running.store.mend(SHARD) == Some(from) {
                break;
            }
        }
        let found = running.store.get(SHARD, key(7).as_bytes()).ok();
        assert_eq!(found, has_the_bad_run.then(|| Some(value(7, 2))));
        for (key, value) in (0..KEYS).filter(|number| *number != 7).map(later) {
            assert_eq!(running.store.get(SHARD, key.as_bytes()), Ok(value), "{key}");
        }
    }
}

/// Gives up all that it can't read, which must lie in the holes that it has shown.
fn salvage(running: &mut Running) {
    running.until(|store| !store.holes(SHARD).is_empty());
    let shown = Ranks::from_iter(running.store.holes(SHARD));
    let position = at(2, running.store.state(SHARD).committed + 1);
    loop {
        match running.store.salvage(SHARD, position) {
            SalvageProgress::Needs(from) => {
                let page = running.store.rows_in_hole(SHARD, &from, 1).unwrap().unwrap();
                let end = page.next.as_ref().map_or(running.store.sharding().ranks(SHARD).end, end_rank);
                assert!(shown.cover(&(from.0..end)), "{from:?} to {end} isn't in {shown:?}");
                running.store.fill_hole(SHARD, page);
            }
            SalvageProgress::Writing => drop(running.store.maintain()),
            SalvageProgress::Ready(copy) => break running.store.install(SHARD, copy),
            SalvageProgress::Impossible => panic!("the disk has room"),
        }
    }
    running.sync();
}

#[test]
fn a_salvage_loses_the_keys_that_gave_an_error_and_shows_no_older_value() {
    let keys = || (0..KEYS + 10).map(key).chain(["in memory".into()]);
    let check = |case| {
        let home = Home::in_memory();
        let mut running = match case {
            0..3 => damaged_in_round(&home, case),
            3..6 => damaged(&home, SHARD, case),
            _ => {
                drop(filled(&home, SHARD));
                fs::remove_file(place_of(&home, 7).0).unwrap();
                home.open(LIMITS)
            }
        };
        // An ordinary mend is stuck at the hole.
        assert!(wanted(&mut running).is_some());
        let last = running.store.state(SHARD).committed + 1;
        running.store.append(SHARD, &[put(at(1, last), "in memory".to_owned(), Some("kept".into()))]);
        running.store.commit(SHARD, last);
        let before = Vec::from_iter(keys().map(|key| running.store.get(SHARD, key.as_bytes())));
        assert!(before.iter().any(Result::is_err));

        salvage(&mut running);
        drop(running);
        let mut running = home.open(LIMITS);
        assert!(!running.store.has_holes(SHARD) && running.store.scan(SHARD, 0, 1000).is_ok());
        for (key, before) in keys().zip(before) {
            assert_eq!(running.store.get(SHARD, key.as_bytes()), Ok(before.unwrap_or(None)), "{key}, {case}");
        }
    };
    std::thread::scope(|scope| (0..7).for_each(|case| drop(scope.spawn(move || check(case)))));
}

#[test]
fn a_table_with_a_bad_index_and_a_bad_block_loses_only_that_block() {
    let spoilers: [fn(&Path); 3] = [
        |table| {
            fs::File::options()
                .write(true)
                .open(table)
                .unwrap()
                .set_len(end_of_rows(table) as u64 - 9)
                .unwrap()
        },
        |table| {
            let end = end_of_rows(table);
            [end - 9, end + 10].into_iter().for_each(|offset| spoil_table(table, offset));
        },
        |table| {
            spoil_table(table, table.metadata().unwrap().len() as usize - 20);
            spoil_table(table, 100);
        },
    ];
    let check = |spoil: fn(&Path)| {
        let home = Home::in_memory();
        let mut running = home.open(Limits { window_bytes: 1 << 20, ..LIMITS });
        let version = |version| (0..KEYS).map(move |number| (key(number), Some(value(number, version))));
        running.store.hold_files(SHARD, true);
        for round in 0..2 {
            let filler = (0..KEYS * 2).map(|_| (key(0), Some(value(0, 9))));
            write(&mut running, SHARD, filler.chain(version(round)));
            drop(running.store.export(SHARD, 0));
        }
        drop(running);
        let is_newer = |table: &PathBuf| memchr::memmem::find(&fs::read(table).unwrap(), b" v1>").is_some();
        spoil(&home.files("table").into_iter().find(is_newer).unwrap());
        let mut running = home.open(LIMITS);
        assert!(running.store.scan(SHARD, 0, 1000).is_err());
        running.until(|store| !store.holes(SHARD).is_empty());
        let read = |running: &mut Running, lost| {
            let found = version(1).map(|(key, value)| (running.store.get(SHARD, key.as_bytes()).ok(), value));
            Vec::from_iter(found.filter(|(found, value)| found.as_ref() != Some(value)).map(|it| it.0))
                == [lost]
        };
        assert!(read(&mut running, None), "one key gets an error");
        salvage(&mut running);
        assert!(read(&mut running, Some(None)), "one key is gone");
    };
    std::thread::scope(|scope| spoilers.map(|spoil| drop(scope.spawn(move || check(spoil)))));
}

#[test]
fn a_table_that_was_swapped_for_another_gives_none_of_that_ones_rows() {
    let home = Home::in_memory();
    let mut running = spoilt_in_round(&home, 2, |table, _| {
        let is_oldest =
            |other: &PathBuf| memchr::memmem::find(&fs::read(other).unwrap(), b" round 0>").is_some();
        let others = fs::read_dir(table.parent().unwrap()).unwrap().map(|entry| entry.unwrap().path());
        let mut others = others.filter(|other| other.extension().is_some_and(|it| it == "table"));
        fs::copy(others.find(is_oldest).unwrap(), table).unwrap();
    });
    running.until(|store| !store.holes(SHARD).is_empty());
    for (key, value) in round_of_rows(2) {
        assert!(running.store.get(SHARD, key.as_bytes()).ok().is_none_or(|found| found == value), "{key}");
    }
}

#[test]
fn a_table_whose_rows_are_sound_is_written_again_from_them() {
    let expected = std::collections::BTreeMap::from_iter((0..3).flat_map(round_of_rows));
    let flip_in_end = |table: &Path, _| spoil_table(table, table.metadata().unwrap().len() as usize - 20);
    let flip_after_rows = |table: &Path, _| spoil_table(table, end_of_rows(table) + 10);
    let spoilers: [fn(&Path, usize); 2] = [flip_in_end, flip_after_rows];
    for (round, spoil) in itertools::iproduct!(0..3, spoilers) {
        let home = Home::in_memory();
        let mut running = spoilt_in_round(&home, round, spoil);
        running.until(|store| !store.has_holes(SHARD) && store.synced() == store.pending_sync());
        drop(running);
        let mut running = home.open(LIMITS);
        for (key, value) in &expected {
            assert_eq!(running.store.get(SHARD, key.as_bytes()).as_ref(), Ok(value), "{key}, {round}");
        }
    }
}
