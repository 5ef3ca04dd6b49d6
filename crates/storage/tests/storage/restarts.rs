//! What a start makes of the disk that it finds.

use ebb_protocol::log::{Checksum, Effect, Entry};
use ebb_protocol::store::Store;
use ebb_protocol::{ClusterId, MemberId, ShardId};
use ebb_storage::{DiskStore, Limits, Options};

use crate::support::{Home, SHARD, TINY, at, copy, flip_bit, numbered};

#[test]
fn another_members_volume_is_refused() {
    let home = Home::new();
    drop(home.open(TINY));
    for options in [
        Options { member: MemberId(3), ..home.options() },
        Options { cluster: ClusterId(9), ..home.options() },
    ] {
        let error = DiskStore::open(options).err().unwrap().to_string();
        assert!(error.contains("belongs to member 2 of cluster 00000000000001"), "{error}");
    }
}

#[test]
fn data_without_a_sound_identity_is_refused_and_left_alone() {
    let home = Home::new();
    home.open(TINY).write(SHARD, 1..=10);
    let identities = ["identity", "identity.spare"].map(|name| home.data().join(name));
    identities.iter().for_each(|identity| flip_bit(identity, 20, 0));
    assert!(DiskStore::open(home.options()).err().unwrap().to_string().contains("fails its checksum"));
    identities.iter().for_each(|identity| std::fs::remove_file(identity).unwrap());
    assert!(DiskStore::open(home.options()).err().unwrap().to_string().contains("no identity file"));
    assert_eq!(home.files("log").len(), 1);
}

#[test]
fn either_identity_file_makes_good_the_other() {
    let home = Home::new();
    home.open(TINY).write(SHARD, 1..=10);
    let disk = home.open(TINY).store.disk_id();
    for (name, is_lost) in itertools::iproduct!(["identity", "identity.spare", "identity"], [false, true]) {
        let file = home.data().join(name);
        if is_lost {
            std::fs::remove_file(file).unwrap()
        } else {
            flip_bit(&file, 20, 0)
        }
        let running = home.open(TINY);
        assert_eq!((running.store.disk_id(), running.store.state(SHARD).log.last().index), (disk, 10));
    }
}

#[test]
fn the_high_water_mark_vouches_for_every_earlier_boot_until_it_is_lost() {
    let home = Home::new();
    let first = home.open(TINY).boot;
    let second = home.open(TINY).boot;
    let third = home.open(TINY);
    assert!([first, second, third.boot].iter().all(|&boot| third.store.is_unbroken_since(boot)));

    let (disk, third_boot) = (third.store.disk_id(), third.boot);
    drop(third);
    home.lose_high_water();
    let after_reboot = home.open(TINY);
    assert!(!after_reboot.store.is_unbroken_since(third_boot));
    assert!(after_reboot.store.is_unbroken_since(after_reboot.boot));
    assert_eq!(after_reboot.store.disk_id(), disk);
}

#[test]
fn an_old_copy_of_the_disk_takes_a_new_id_for_good() {
    let home = Home::new();
    let mut running = home.open(Limits::default());
    running.write(SHARD, 1..=10);
    let old = home.image();
    running.write(SHARD, 11..=11);
    let (disk, boot) = (running.store.disk_id(), running.boot);
    drop(running);

    home.restore(&old);
    let running = home.open(Limits::default());
    let new_disk = running.store.disk_id();
    assert!(new_disk != disk && !running.store.is_unbroken_since(boot));
    assert_eq!(running.store.state(SHARD).log.last().index, 10);
    drop(running);
    home.lose_high_water();
    assert_eq!(home.open(TINY).store.disk_id(), new_disk);
}

#[test]
fn a_disk_is_held_to_its_high_water_mark_whatever_the_member_ran_on_meanwhile() {
    let home = Home::new();
    let mut running = home.open(Limits::default());
    running.write(SHARD, 1..=10);
    let old = home.image();
    running.write(SHARD, 11..=11);
    let (disk, boot) = (running.store.disk_id(), running.boot);
    drop(running);
    let current = home.image();

    for _ in 0..3 {
        std::fs::remove_dir_all(home.data()).unwrap();
        drop(home.open(Limits::default()));
        home.restore(&old);
        assert_ne!(home.open(Limits::default()).store.disk_id(), disk);
    }
    home.restore(&current);
    let running = home.open(Limits::default());
    assert!(running.store.disk_id() == disk && running.store.is_unbroken_since(boot));
}

#[test]
fn a_backup_does_not_pass_for_a_disk_that_was_found_damaged() {
    let home = Home::new();
    let mut running = home.open(Limits::default());
    let (disk, backup) = (running.store.disk_id(), home.image());
    running.write(SHARD, 1..=10);
    drop(running);
    home.lose_high_water();
    home.lose_mirrors();
    let log = &home.files("log")[0];
    flip_bit(log, crate::support::layout(log).0[0].end - 1, 0);
    assert_ne!(home.open(Limits::default()).store.disk_id(), disk);

    home.restore(&backup);
    assert_ne!(home.open(Limits::default()).store.disk_id(), disk);
}

#[test]
fn a_longer_history_that_was_abandoned_does_not_match_the_high_water_mark() {
    let home = Home::new();
    drop(home.open(Limits::default()));
    let start = home.image();
    home.open(Limits::default()).write(SHARD, 1..=100);
    let abandoned = home.image();

    home.restore(&start);
    home.lose_high_water();
    let boot = home.open(Limits::default()).boot;
    home.restore(&abandoned);
    assert!(!home.open(Limits::default()).store.is_unbroken_since(boot));
}

#[test]
fn an_emptied_volume_is_a_new_disk() {
    let home = Home::new();
    let disk = home.open(TINY).store.disk_id();
    std::fs::remove_dir_all(home.data()).unwrap();
    assert_ne!(home.open(TINY).store.disk_id(), disk);
}

#[test]
fn every_shard_is_full_at_the_start_however_much_was_unflushed() {
    let (home, shards) = (Home::in_memory(), (0..8).map(ShardId));
    let mut running = home.open(Limits::default());
    for shard in shards.clone() {
        running.write(shard, 1..=200);
        running.store.append(shard, &[numbered(201)]);
    }
    running.sync();
    drop(running);
    let mut running = home.open(TINY);
    shards.for_each(|shard| running.assert_holds(shard, 1..=200));
}

/// A copy has just been installed, and a long log is still to be applied to it.
fn home_with_a_spilled_log() -> Home {
    let (source_home, home) = (Home::in_memory(), Home::in_memory());
    let (mut source, mut target) = (source_home.open(TINY), home.open(TINY));
    source.write(SHARD, 1..=200);
    target.store.start_log(SHARD, at(1, 100));
    target.write(SHARD, 101..=12_000);
    drop(target);
    // With this much memory, it flushes nothing of what it applies.
    let mut target = home.open(Limits::default());
    let copy = copy(&mut source, &mut target, SHARD);
    target.store.install(SHARD, copy);
    target.sync();
    drop(target);
    home
}

#[test]
#[ignore = "an open bug: docs/known-issues.md"]
fn a_replica_with_a_spilled_log_counts_as_a_copy_from_the_start() {
    assert!(!home_with_a_spilled_log().open(TINY).store.state(SHARD).log_only);
}

#[test]
fn a_replica_that_was_still_applying_its_log_at_the_start_says_when_it_is_full() {
    let home = home_with_a_spilled_log();
    let mut target = home.open(TINY);
    assert!(target.store.state(SHARD).log_only);
    target.until(|store| !store.state(SHARD).log_only);
    assert_eq!(target.damaged, [SHARD]);
}

#[test]
fn an_earlier_releases_identity_is_taken_and_raised_so_that_it_refuses_the_volume() {
    for (format, names) in [(1, &["identity"][..]), (2, &["identity", "identity.spare"])] {
        let home = Home::new();
        home.open(TINY).write(SHARD, 1..=10);
        let new = std::fs::read(home.data().join("identity")).unwrap();
        assert_eq!(new[..4], [3, 0, 0, 0]);
        let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&new[16..], format.into()).to_le_bytes();
        let old = [&[format, 0, 0, 0], &new[4..8], &checksum, &new[16..]].concat();
        std::fs::remove_file(home.data().join("identity.spare")).unwrap();
        let same_files = Vec::from_iter(names.iter().map(|name| {
            std::fs::write(home.data().join(name), &old).unwrap();
            std::fs::File::open(home.data().join(name)).unwrap()
        }));
        assert_eq!(home.open(TINY).store.state(SHARD).log.last().index, 10);
        for file in same_files {
            let bytes = Vec::from_iter(std::io::Read::bytes(std::io::BufReader::new(file)).flatten());
            assert_eq!(bytes, new, "a full disk has no room for a new file");
        }
    }
}

#[test]
fn the_later_of_two_entries_at_one_position_counts_and_its_checksum_outlasts_a_trim_and_a_copy() {
    let [first, second] = ["a", "b"].map(|key| {
        Entry::after(
            Checksum::default(),
            at(1, 1),
            &[Effect { key: key.into(), value: Some("v".into()) }],
            None,
            &[],
        )
    });
    let (home, other) = (Home::new(), Home::new());
    let mut running = home.open(TINY);
    [first, second.clone()].into_iter().for_each(|entry| running.store.append(SHARD, &[entry]));
    running.sync();
    drop(running);

    let mut running = home.open(TINY);
    assert_eq!(running.store.entries(SHARD, 1, 1).unwrap()[0], second);
    running.store.commit(SHARD, 1);
    running.store.hold_log(SHARD, false);
    running.flush(SHARD, 1);
    running.sync();
    drop(running);

    let mut running = home.open(TINY);
    assert!(running.store.state(SHARD).log.ends.is_empty());
    assert_eq!(running.store.kept_checksum(SHARD, 1), second.checksum());
    assert_eq!(
        DiskStore::copy_checksum(&copy(&mut running, &mut other.open(TINY), SHARD)),
        second.checksum()
    );
}
