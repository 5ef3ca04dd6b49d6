//! What `ebb up --from-copy` does to clusters' places for backups.

use super::*;

const PLACE: &str = "file:///backups";

fn begin_backup(story: &mut Story) {
    story.write([Write::BeginBackup { to: PLACE.into(), lineages: [0].into() }]).unwrap();
}

fn may_back_up(story: &Story) -> bool {
    !story.cluster().requests.backup_places.lineages(PLACE).unwrap().is_empty()
}

/// The zone's host joins with members that were started in that second.
fn join(story: &mut Story, zone: &str, disks: &Objects, started: i64) {
    let mut join = join_with(zone, disks);
    join.pods.iter_mut().for_each(|pod| pod.status.started_at = jiff::Timestamp::from_second(started).ok());
    story.send(Request::Join(join)).unwrap();
}

fn join_all(story: &mut Story, disks: &Objects, started: i64) {
    ZONES.iter().for_each(|zone| join(story, zone, disks, started));
}

fn production() -> (Story, Objects) {
    let mut story = Story::with_cluster();
    begin_backup(&mut story);
    let disks = story.objects().clone();
    join_all(&mut story, &disks, 1);
    (story, disks)
}

fn start_copy(story: &mut Story, copied: Copied) {
    story.restart();
    story.send(Request::BeginCopy(copied)).unwrap();
}

#[test]
fn a_store_remembers_that_it_is_a_copy_for_clusters_that_hosts_bring_later() {
    let ((_, disks), mut story) = (production(), Story::empty());
    start_copy(&mut story, Copied::Files);
    story.take_lease();
    story.restart();
    for zone in ZONES {
        join(&mut story, zone, &disks, 1);
        assert!(!may_back_up(&story));
    }
}

#[test]
fn only_a_member_that_outlived_a_copy_of_the_stores_files_keeps_the_backup_going() {
    for (copied, started, goes_on) in
        [(Copied::Files, 1, true), (Copied::Files, 2, false), (Copied::Anything, 1, false)]
    {
        let (mut story, disks) = production();
        start_copy(&mut story, copied);
        ZONES[..4].iter().for_each(|zone| join(&mut story, zone, &disks, 2));
        assert!(story.write([]).is_err(), "the operator opens no place meanwhile");
        join(&mut story, ZONES[4], &disks, started);
        assert_eq!(may_back_up(&story), goes_on);
        story.write([]).unwrap();
    }
}

#[test]
fn a_member_that_outlived_the_copy_counts_after_a_restart_too() {
    for joined_before in [0, 2] {
        let (mut story, disks) = production();
        start_copy(&mut story, Copied::Files);
        ZONES[..joined_before].iter().for_each(|zone| join(&mut story, zone, &disks, 2));
        story.restart();
        ZONES[..4].iter().for_each(|zone| join(&mut story, zone, &disks, 2));
        join(&mut story, ZONES[4], &disks, 1);
        assert!(may_back_up(&story));
    }
}

#[test]
fn a_trials_own_members_prove_nothing_after_an_interrupted_start() {
    for is_repeated in [false, true] {
        let (mut story, disks) = production();
        start_copy(&mut story, Copied::Files);
        join(&mut story, ZONES[0], &disks, 2);
        if is_repeated {
            start_copy(&mut story, Copied::Files)
        } else {
            story.restart()
        }
        join_all(&mut story, &disks, 2);
        assert!(!may_back_up(&story));
    }
}

#[test]
fn a_place_that_was_taken_over_outlives_an_old_store_but_not_another_copy() {
    for is_copied_again in [false, true] {
        let (mut story, disks) = production();
        start_copy(&mut story, Copied::Anything);
        join_all(&mut story, &disks, 2);
        let old_store = story.disk.clone();
        begin_backup(&mut story);
        let disks = story.objects().clone();
        story.disk = old_store;
        if is_copied_again {
            start_copy(&mut story, Copied::Anything)
        } else {
            story.restart()
        }
        join_all(&mut story, &disks, 3);
        assert_eq!(may_back_up(&story), !is_copied_again);
    }
}

#[test]
fn a_cluster_that_is_created_in_a_copy_is_no_copy() {
    let mut story = Story::with_hosts();
    start_copy(&mut story, Copied::Anything);
    story.rejoin();
    story.apply("db", ClusterSpec::new(10)).unwrap();
    assert!(!story.cluster().requests.backup_places.is_copy);
}
