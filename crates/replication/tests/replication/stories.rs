//! One story for each rule of the protocol. The simulator covers their combinations.

use ebb_protocol::MemberId;
use ebb_protocol::control::{Obstacle, ShardNews};
use ebb_protocol::operation::Outcome::{ClusterDown, Done, Moved, TryAgain, Uncertain};
use ebb_protocol::store::{ReplicaState, Store};
use ebb_replication::TICK;

use crate::support::Op::{Bulk, Increment, Read, Scan};
use crate::support::{Cluster, SHARD, address};

fn is_filled(cluster: &Cluster, id: u32) -> bool {
    cluster.news.iter().any(|news| matches!(news, ShardNews::Filled { member, .. } if member.0 == id))
}

#[test]
fn a_write_and_a_read_that_saw_it_wait_for_all_three_disks() {
    for slow in 1..=3 {
        let mut cluster = Cluster::new();
        cluster.hung_disks.insert(slow);
        let (write, read) = (cluster.send(1, Increment), cluster.send(1, Read));
        assert_eq!((cluster.reply(write), cluster.reply(read)), (None, None));
        cluster.hung_disks.clear();
        cluster.run();
        assert_eq!((cluster.reply(write), cluster.reply(read)), (Some(Done(1)), Some(Done(1))));
    }
}

#[test]
fn a_deposed_primary_never_answers_a_stale_read() {
    let mut cluster = Cluster::new();
    cluster.cut_off.insert(1);
    assert!(cluster.change_epoch(&[2, 3, 4]));
    assert_eq!(cluster.ask(2, Increment), Some(Done(1)));
    cluster.cut_off.clear();
    let read = cluster.send(1, Read);
    cluster.wait_seconds(11);
    assert!(matches!(cluster.reply(read), Some(TryAgain(_))));
}

#[test]
fn a_would_be_primary_that_is_never_sent_the_next_record_redirects_its_clients() {
    let mut cluster = Cluster::new();
    cluster.cut_off.extend([1, 2, 3]);
    cluster.propose(&[4, 5, 6]);
    cluster.publish_without_record(4, 1);
    assert_eq!(cluster.ask(4, Read), Some(Moved { slot: 0, to: address(1) }));
}

#[test]
fn an_epoch_that_lacks_an_old_replica_serves_only_once_it_is_activated() {
    let mut cluster = Cluster::new();
    cluster.cut_off.insert(3);
    cluster.propose(&[2, 1, 4]);
    let (at_old, at_new) = (cluster.send(1, Increment), cluster.send(2, Increment));
    assert_eq!((cluster.reply(at_old), cluster.reply(at_new)), (None, None));
    assert!(cluster.activate());
    assert_eq!(cluster.reply(at_old), Some(Moved { slot: 0, to: address(2) }));
    assert_eq!(cluster.reply(at_new), Some(Done(1)));
}

#[test]
fn an_escorted_epoch_serves_at_once_and_its_writes_outlive_it() {
    for primary in [1, 2, 4] {
        let mut cluster = Cluster::new();
        cluster.order_copy(4, 3);
        let mut members = vec![1, 2, 4];
        members.sort_by_key(|&member| member != primary);
        cluster.propose(&members);
        assert_eq!(cluster.ask(primary, Increment), Some(Done(1)));
        if primary != 1 {
            assert_eq!(cluster.ask(1, Read), Some(Moved { slot: 0, to: address(primary) }));
        }
        cluster.cut_off.extend(members);
        assert!(cluster.change_epoch(&[3, 5, 6]));
        assert_eq!(cluster.ask(3, Increment), Some(Done(2)));

        cluster.cut_off.clear();
        let (write, read) = (cluster.send(primary, Increment), cluster.send(primary, Read));
        assert_eq!((cluster.reply(write), cluster.reply(read)), (None, None), "its escort is sealed");
    }
}

#[test]
fn an_escorted_epoch_waits_for_its_escort_until_it_is_activated() {
    let mut cluster = Cluster::new();
    cluster.order_copy(4, 3);
    cluster.propose(&[1, 2, 4]);
    cluster.cut_off.insert(3);
    let (read, write) = (cluster.send(1, Read), cluster.send(1, Increment));
    assert_eq!((cluster.reply(read), cluster.reply(write)), (None, None));
    assert!(cluster.activate());
    assert_eq!((cluster.reply(read), cluster.reply(write)), (Some(Done(0)), Some(Done(1))));
}

#[test]
fn an_old_primary_learns_which_writes_in_flight_survived() {
    let mut cluster = Cluster::new();
    cluster.hung_disks.insert(1);
    let (read, kept) = (cluster.send(1, Read), cluster.send(1, Increment));
    cluster.cut_off.insert(1);
    let discarded = cluster.send(1, Increment);
    assert!(cluster.change_epoch(&[2, 3, 4]));
    cluster.reconnect_all();
    assert_eq!((cluster.reply(read), cluster.reply(kept)), (Some(Done(0)), Some(Done(1))));
    assert_eq!(cluster.reply(discarded), Some(Moved { slot: 0, to: address(2) }));
    assert_eq!(cluster.ask(2, Read), Some(Done(1)));
}

#[test]
fn with_two_zones_reads_go_on_and_no_write_is_acknowledged() {
    let mut cluster = Cluster::new();
    cluster.cut_off.insert(3);
    let in_flight = cluster.send(1, Increment);
    assert!(cluster.change_epoch(&[1, 2]));
    assert_eq!(cluster.reply(in_flight), Some(Uncertain));
    cluster.wait_seconds(2);
    assert!(matches!(cluster.ask(1, Increment), Some(ClusterDown(_))));
    assert_eq!(cluster.ask(1, Read), Some(Done(1)));
}

#[test]
fn a_primary_whose_ticks_are_all_late_still_reports_a_silent_replica_but_not_for_its_own_pause() {
    let mut cluster = Cluster::new();
    cluster.wait_seconds(1);
    cluster.cut_off.insert(3);
    cluster.send(1, Increment);
    cluster.wait_with_ticks(4, std::time::Duration::from_secs(4));
    assert!(!cluster.news.contains(&ShardNews::Stalled(MemberId(3))));
    cluster.wait_with_ticks(3, std::time::Duration::from_millis(510));
    assert!(cluster.news.contains(&ShardNews::Stalled(MemberId(3))));
}

#[test]
fn a_silent_replica_is_reported_and_a_stand_in_takes_its_place() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.cut_off.insert(3);
    let write = cluster.send(1, Increment);
    cluster.wait_seconds(2);
    assert!(cluster.news.contains(&ShardNews::Stalled(MemberId(3))));
    assert!(cluster.change_epoch(&[1, 2, 4]));
    assert_eq!(cluster.reply(write), Some(Done(2)));
    assert!(cluster.state(4).log_only);

    cluster.prove(7);
    assert!(!cluster.news.contains(&ShardNews::Proved { nonce: 7 }), "a stand-in counts in no proof");
    cluster.order_copy(4, 2);
    assert!(is_filled(&cluster, 4));
    cluster.prove(8);
    assert!(cluster.news.contains(&ShardNews::Proved { nonce: 8 }));
}

#[test]
fn a_replica_vouches_while_the_nonce_is_being_committed_and_the_proof_waits_for_both() {
    let (mut cluster, proved) = (Cluster::new(), ShardNews::Proved { nonce: 7 });
    cluster.hung_disks.insert(1);
    cluster.prove(7);
    cluster.wait_seconds(1);
    assert!(!cluster.news.contains(&proved), "the primary has not synced the nonce");
    // Nothing that is asked from now on is answered.
    cluster.cut_links.extend([(1, 2), (1, 3)]);
    cluster.hung_disks.clear();
    cluster.run();
    assert!(cluster.news.contains(&proved));
}

#[test]
fn a_replica_whose_clock_is_out_of_reach_is_reported_though_nothing_is_logged() {
    let mut cluster = Cluster::new();
    cluster.wait_seconds(1);
    cluster.cut_links.insert((1, 3));
    cluster.wait_seconds(6);
    assert!(!cluster.news.contains(&ShardNews::Stalled(MemberId(3))), "it owes nothing yet");
    assert!(matches!(cluster.ask(1, crate::support::Op::Clock), Some(ClusterDown(_))));
    cluster.wait_seconds(2);
    let is_reported = |member| cluster.news.contains(&ShardNews::Stalled(MemberId(member)));
    assert_eq!([2, 3].map(is_reported), [false, true]);
}

#[test]
fn a_returning_replica_takes_only_what_it_missed() {
    let mut cluster = Cluster::new();
    cluster.cut_off.insert(3);
    assert!(cluster.change_epoch(&[1, 2, 4]));
    cluster.ask(1, Increment);
    cluster.restart(3);
    cluster.reconnect_all();
    cluster.order_copy(3, 2);
    assert!(is_filled(&cluster, 3) && cluster.change_epoch(&[3, 1, 2]));
    assert_eq!((cluster.ask(3, Read), cluster.copies_made), (Some(Done(1)), 0));
    assert_eq!(cluster.state(4), ReplicaState::default(), "the stand-in drops its log");
}

#[test]
fn a_learner_is_off_the_write_path_and_can_become_primary() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.hung_disks.insert(4);
    cluster.order_copy(4, 3);
    assert_eq!(cluster.ask(1, Increment), Some(Done(2)));
    assert!(!is_filled(&cluster, 4));
    cluster.hung_disks.clear();
    cluster.run();
    assert!(is_filled(&cluster, 4) && cluster.change_epoch(&[4, 2, 3]));
    assert_eq!((cluster.ask(4, Increment), cluster.copies_made), (Some(Done(3)), 1));
}

#[test]
fn one_restarted_witness_is_not_trusted() {
    let mut cluster = Cluster::new();
    let old_disk = cluster.store(2).disk().clone();
    cluster.ask(1, Increment);
    cluster.restart_on(2, old_disk);
    cluster.restart(3);
    cluster.cut_off.extend([1, 3]);
    cluster.awaited.insert(3);
    assert!(!cluster.change_epoch(&[2, 4, 5]));
    cluster.wait_seconds(2);
    let silent = vec![MemberId(1), MemberId(3)];
    assert!(cluster.news.contains(&ShardNews::Stuck(Obstacle::NoWitness { silent })));
    cluster.cut_off.remove(&3);
    cluster.wait_seconds(1);
    assert!(cluster.activate());
    assert_eq!(cluster.ask(2, Read), Some(Done(1)));
}

#[test]
fn two_wiped_replicas_lose_nothing() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.restart_empty(1);
    cluster.restart_empty(2);
    cluster.restart_process(3);
    assert!(cluster.change_epoch(&[3, 1, 2]));
    assert_eq!(cluster.ask(3, Increment), Some(Done(2)));
}

#[test]
fn a_sole_witness_with_no_high_water_mark_waits_for_a_person_and_then_loses_nothing() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.restart_empty(1);
    cluster.restart_empty(2);
    cluster.restart(3);
    assert!(!cluster.change_epoch(&[3, 1, 2]));
    cluster.wait_seconds(60);
    assert!(cluster.news.contains(&ShardNews::Stuck(Obstacle::NoWitness { silent: Vec::new() })));
    assert!(!cluster.activate() && cluster.force_proposal());
    assert_eq!(cluster.ask(3, Increment), Some(Done(2)));
}

/// Member 1 is away with the only copy of the second write, and a person goes on from member 3's older one.
fn recovered_without_member_1() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.cut_off.insert(3);
    assert!(cluster.change_epoch(&[1, 2, 4]));
    assert_eq!(cluster.ask(1, Increment), Some(Done(2)));
    (cluster.cut_off, cluster.known_down) = ([1].into(), [1].into());
    cluster.restart_empty(2);
    cluster.restart_empty(4);
    assert!(!cluster.change_epoch(&[3, 2, 4]) && cluster.force_proposal());
    assert_eq!(cluster.ask(3, Read), Some(Done(1)));
    cluster.order_copy(2, 3);
    cluster.order_copy(4, 3);
    cluster.wait_seconds(1);
    assert!(cluster.change_epoch(&[3, 2, 4]));
    cluster
}

#[test]
fn a_copy_that_a_recovery_passed_over_is_set_aside_before_it_is_dropped_or_overwritten() {
    for is_learner in [false, true] {
        let mut cluster = recovered_without_member_1();
        let last = cluster.state(1).log.last();
        if is_learner {
            cluster.order_copy(1, 3);
        }
        (cluster.cut_off, cluster.known_down) = Default::default();
        cluster.reconnect_all();
        cluster.order_copy(5, 3);
        cluster.wait_seconds(5);
        assert!(!cluster.state(1).log.contains(last));
        assert_eq!(cluster.store(1).set_aside, [(SHARD, last)]);
    }
}

#[test]
fn a_copy_that_was_passed_over_catches_up_with_a_recovered_shard_that_can_commit_nothing() {
    for starts_empty in [true, false] {
        let mut cluster = Cluster::new();
        cluster.ask(1, Increment);
        cluster.cut_off.insert(3);
        assert!(cluster.change_epoch(&[1, 2, 4]));
        assert_eq!(cluster.ask(1, Increment), Some(Done(2)));
        let last = cluster.state(1).log.last();
        (cluster.cut_off, cluster.known_down) = ([1].into(), [1].into());
        [2, 4].into_iter().chain(starts_empty.then_some(3)).for_each(|id| cluster.restart_empty(id));
        assert!(!cluster.change_epoch(&[3, 2]) && cluster.force_proposal());

        (cluster.cut_off, cluster.known_down) = Default::default();
        cluster.reconnect_all();
        cluster.order_copy(1, 3);
        cluster.wait_seconds(5);
        assert_eq!(cluster.state(1).log.last(), cluster.state(3).log.last());
        assert_eq!(cluster.store(1).set_aside, [(SHARD, last)]);
        assert!(cluster.change_epoch(&[3, 2, 1]));
        assert_eq!(cluster.ask(3, Increment), Some(Done(if starts_empty { 1 } else { 2 })));
    }
}

#[test]
fn a_copy_that_took_part_in_a_recovery_is_dropped_like_any_other() {
    let mut cluster = recovered_without_member_1();
    cluster.order_copy(5, 3);
    cluster.wait_seconds(1);
    assert!(cluster.change_epoch(&[2, 4, 5]));
    assert_eq!(cluster.state(3), ReplicaState::default());
    assert_eq!(cluster.store(3).set_aside, []);
}

#[test]
fn one_witness_is_enough_for_an_epoch_that_took_no_writes() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    assert!(cluster.change_epoch(&[1, 2]));
    cluster.restart_empty(2);
    cluster.restart(1);
    assert!(cluster.change_epoch(&[1, 2, 4]));
    assert_eq!(cluster.ask(1, Increment), Some(Done(2)));
}

/// Members 1 and 2 have an epoch that takes no writes, and 3 has the files and all but the last write.
fn read_only_without_member_3() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    assert!(cluster.change_epoch(&[1, 2, 4]));
    assert_eq!(cluster.ask(1, Increment), Some(Done(2)));
    assert!(cluster.change_epoch(&[1, 2]));
    cluster
}

#[test]
fn a_learner_outlives_both_disks_of_an_epoch_that_took_no_writes() {
    let mut cluster = read_only_without_member_3();
    cluster.order_copy(3, 2);
    [1, 2, 4].into_iter().for_each(|member| cluster.restart_empty(member));
    assert!(cluster.change_epoch(&[3, 1, 2]));
    assert_eq!(cluster.ask(3, Increment), Some(Done(3)));
}

#[test]
fn a_learner_does_not_take_over_from_replicas_that_may_still_serve_reads() {
    let mut cluster = read_only_without_member_3();
    cluster.order_copy(3, 2);
    cluster.cut_off.extend([1, 2]);
    assert!(!cluster.change_epoch(&[3, 4, 5]));
}

#[test]
fn a_holder_that_never_heard_from_an_epoch_that_took_no_writes_does_not_vouch_for_it() {
    let mut cluster = read_only_without_member_3();
    [1, 2, 4].into_iter().for_each(|member| cluster.restart_empty(member));
    assert!(!cluster.change_epoch(&[3, 1, 2]));
}

#[test]
fn a_learner_does_not_vouch_for_an_epoch_that_took_writes() {
    let mut cluster = Cluster::new();
    cluster.order_copy(4, 2);
    cluster.cut_off.insert(4);
    assert_eq!(cluster.ask(1, Increment), Some(Done(1)));
    (1..=3).for_each(|member| cluster.restart_empty(member));
    cluster.cut_off.clear();
    assert!(!cluster.change_epoch(&[4, 1, 2]));
}

#[test]
fn a_former_holder_is_rebuilt_from_a_stand_ins_log() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.cut_off.insert(3);
    assert!(cluster.change_epoch(&[1, 2, 4]));
    cluster.ask(1, Increment);
    cluster.restart_empty(1);
    cluster.restart_empty(2);
    cluster.reconnect_all();
    assert!(cluster.change_epoch(&[3, 4, 5]));
    assert_eq!(cluster.ask(3, Read), Some(Done(2)));
}

#[test]
fn old_files_are_not_given_up_for_a_stand_ins_log() {
    let mut cluster = Cluster::new();
    cluster.cut_off.insert(3);
    assert!(cluster.change_epoch(&[1, 2, 4]));
    cluster.ask(1, Increment);
    cluster.store(1).overflow_log(SHARD);
    cluster.reconnect_all();
    assert!(!cluster.change_epoch(&[1, 2, 3]));
    assert!(cluster.news.contains(&ShardNews::Stuck(Obstacle::Unconnected(MemberId(3)))));
    assert!(!cluster.state(3).log_only);
}

#[test]
fn a_damaged_primary_refuses_and_reports() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.store(1).flush(SHARD);
    cluster.store(1).damage(SHARD);
    assert!(matches!(cluster.ask(1, Read), Some(TryAgain(_))));
    assert!(cluster.news.contains(&ShardNews::HasHoles));
    assert!(cluster.change_epoch(&[2, 1, 3]));
    cluster.order_copy(1, 3);
    assert!(is_filled(&cluster, 1));
}

#[test]
fn the_last_copy_keeps_its_log_for_former_holders_before_it_knows_of_a_hole() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.cut_off.extend([2, 3]);
    assert!(cluster.change_epoch(&[1, 4, 5]));
    cluster.ask(1, Bulk(1));
    cluster.store(1).overflow_log(SHARD);
    cluster.store(1).damage(SHARD);
    cluster.store(1).scrub();
    cluster.reconnect_all();
    cluster.order_copy(2, 1);
    assert!(is_filled(&cluster, 2) && cluster.change_epoch(&[2, 1, 4]));
    assert_eq!(cluster.ask(2, Read), Some(Done(1)));
}

#[test]
fn a_copy_with_holes_replaces_no_sound_tree_however_old() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.cut_off.insert(3);
    assert!(cluster.change_epoch(&[1, 2, 4]));
    cluster.ask(1, Bulk(1));
    cluster.store(1).overflow_log(SHARD);
    cluster.store(1).damage(SHARD);
    cluster.store(1).scrub();
    cluster.reconnect_all();
    cluster.order_copy(3, 1);
    cluster.wait_seconds(5);
    assert!(cluster.copies_made > 0);
    assert_eq!(cluster.store(3).get(SHARD, b"counter"), Ok(Some(vec![1].into())));
}

#[test]
fn a_follower_hears_of_the_last_commit_though_its_answers_were_reordered() {
    for is_the_late_answer_lost in [false, true] {
        let mut cluster = Cluster::new();
        cluster.wait_seconds(1);
        // A probe overtakes the write.
        cluster.held_up = [1].into();
        let write = cluster.send(1, Increment);
        cluster.wait(6 * TICK, TICK);
        cluster.held_up = [2].into();
        cluster.deliver_reversed(|_| {});
        // Its answer, which lacks the write, comes after the acknowledgement.
        cluster.held_up.clear();
        cluster.deliver_reversed(|cluster| match is_the_late_answer_lost {
            true => cluster.cut_off = [2].into(),
            false => cluster.store(1).flush(SHARD),
        });
        cluster.cut_off.clear();
        assert_eq!(cluster.reply(write), Some(Done(1)));
        cluster.wait_seconds(1);
        assert_eq!(cluster.store(2).get(SHARD, b"counter"), Ok(Some(vec![1].into())));
    }
}

#[test]
fn a_follower_that_is_damaged_while_its_shard_is_idle_gets_a_copy() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.wait_seconds(1);
    cluster.store(2).flush(SHARD);
    cluster.store(2).damage(SHARD);
    cluster.store(2).scrub();
    // Its word to the primary is lost.
    cluster.cut_off.insert(2);
    cluster.wait_seconds(1);
    cluster.cut_off.clear();
    assert!(cluster.store(2).has_holes(SHARD));
    cluster.order_copy(2, 3);
    cluster.wait_seconds(1);
    assert!(is_filled(&cluster, 2) && !cluster.store(2).has_holes(SHARD));
}

#[test]
fn a_learner_that_is_damaged_while_its_shard_is_busy_gets_a_copy() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.order_copy(4, 3);
    cluster.ask(1, Increment);
    cluster.store(4).flush(SHARD);
    cluster.store(4).damage(SHARD);
    cluster.store(4).scrub();
    let gap = std::time::Duration::from_millis(50);
    for _ in 0..40 {
        cluster.ask(1, Increment);
        cluster.wait(gap, gap);
    }
    assert!(is_filled(&cluster, 4) && !cluster.store(4).has_holes(SHARD));
}

#[test]
fn writes_that_outrun_a_learner_are_slowed_until_it_has_caught_up_and_never_stop() {
    let mut cluster = Cluster::new();
    cluster.hung_disks.insert(4);
    cluster.cut_off.insert(4);
    cluster.order_copy(4, 3);
    let old_files = cluster.store(1).export(SHARD, 1).unwrap();
    cluster.store(4).install(SHARD, old_files);
    (0..32).for_each(|_| assert_eq!(cluster.ask(1, Bulk(1 << 20)), Some(Done(0))));
    cluster.reconnect_all();

    // The learner syncs its window of 16 MiB once a second. The client would write 20.
    let (mut write, mut written) = (cluster.send(1, Bulk(1 << 20)), 0);
    for second in 1.. {
        assert!(second < 15, "the learner doesn't catch up");
        for _ in 0..20 {
            cluster.wait(TICK, TICK);
            if cluster.reply(write) == Some(Done(0)) {
                (write, written) = (cluster.send(1, Bulk(1 << 20)), written + 1);
            }
        }
        let learner = cluster.store(4);
        let unsynced = learner.state(SHARD).log.last().index - learner.disk().state(SHARD).log.last().index;
        assert!(unsynced <= 18, "the learner was sent {unsynced} MiB that it hasn't synced");
        learner.sync_all();
        cluster.run();
        assert!(written >= 10 * second, "{written} writes in {second} s");
        if is_filled(&cluster, 4) {
            break;
        }
    }
    assert_eq!(cluster.copies_made, 0);
}

#[test]
fn a_primary_that_has_not_heard_of_a_split_gets_nothing_confirmed_by_a_replica_that_has() {
    let mut cluster = Cluster::new();
    cluster.without_maps.extend([1, 2]);
    cluster.split(&[1, 2, 3]);
    let (write, read) = (cluster.send(1, Increment), cluster.send(1, Read));
    assert_eq!((cluster.reply(write), cluster.reply(read)), (None, None));
    cluster.reconnect_all();
    assert!(cluster.activate());
    assert_eq!((cluster.reply(write), cluster.reply(read)), (Some(Done(1)), Some(Done(1))));
}

#[test]
fn a_seal_that_overtakes_the_news_of_a_split_need_not_be_sent_again() {
    let mut cluster = Cluster::new();
    cluster.without_maps.insert(3);
    cluster.split(&[1, 2, 3]);
    assert!(!cluster.activate());
    cluster.reconnect_all();
    assert!(cluster.activate());
}

#[test]
fn a_scan_that_is_open_at_a_split_is_not_answered_on_the_word_of_one_half() {
    let mut cluster = Cluster::new();
    cluster.hung_disks.insert(3);
    let cookies = [Increment, Scan, Increment].map(|op| cluster.send(1, op));
    cluster.hung_disks.clear();
    cluster.split(&[1, 2, 3]);
    assert!(cluster.activate());
    let replies = cookies.map(|cookie| cluster.reply(cookie));
    assert!(matches!(replies, [Some(Done(1)), Some(TryAgain(_)), Some(Done(2))]), "{replies:?}");
}

#[test]
fn a_new_primary_gets_the_best_log_over_a_link_that_is_slower_than_its_resends() {
    let mut cluster = Cluster::new();
    cluster.cut_off.insert(2);
    cluster.send(1, Bulk(500_000));
    cluster.cut_off.clear();
    cluster.bytes_per_second = Some(1_000_000);
    cluster.propose(&[2, 1, 3]);
    cluster.wait_seconds(5);
    assert!(cluster.activate());
}

#[test]
fn a_primary_that_succeeds_itself_acknowledges_nothing_that_a_superseded_proposals_log_could_replace() {
    let mut cluster = Cluster::new();
    cluster.order_copy(4, 3);
    cluster.cut_off.insert(1);
    cluster.propose(&[4, 2, 3]);
    let write = cluster.send(1, Increment);
    (0..20).for_each(|_| _ = cluster.send(1, Bulk(1 << 20)));

    // The followers sync one window, which has the write but not the entry that opens the epoch.
    (cluster.cut_off, cluster.hung_disks) = ([4].into(), [2, 3].into());
    cluster.propose(&[1, 2, 3]);
    while cluster.state(2).log.last().index < 10 {
        cluster.wait(TICK, TICK);
    }
    [2, 3].into_iter().for_each(|member| cluster.store(member).sync_all());
    cluster.run();
    assert_eq!(cluster.reply(write), None);

    (cluster.cut_off, cluster.hung_disks) = ([1].into(), [].into());
    [2, 3].into_iter().for_each(|member| cluster.restart(member));
    assert!(cluster.change_epoch(&[4, 2, 3]));
    assert_eq!(cluster.ask(4, Read), Some(Done(0)));
}

#[test]
fn a_primary_that_succeeds_itself_does_not_count_a_copy_that_a_superseded_proposal_replaced() {
    let mut cluster = Cluster::new();
    cluster.order_copy(4, 3);
    cluster.cut_off.extend([3, 4]);
    let (write, read) = (cluster.send(1, Increment), cluster.send(1, Read));
    cluster.cut_off = [1, 2].into();
    cluster.propose(&[4, 3, 5]);
    cluster.cut_off = [1].into();
    cluster.propose(&[4, 2, 5]);

    cluster.cut_off = [2, 4].into();
    cluster.propose(&[1, 2, 3]);
    cluster.wait_seconds(1);
    assert_eq!((cluster.reply(write), cluster.reply(read)), (None, None));
    cluster.cut_off.clear();
    cluster.wait_seconds(3);
    assert_eq!((cluster.reply(write), cluster.reply(read)), (Some(Done(1)), Some(Done(1))));
}

#[test]
fn a_stand_in_that_joins_after_read_only_epochs_connects_to_the_holder_that_was_left_out() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.cut_off.insert(3);
    cluster.send(1, Increment);
    for members in [&[1, 2][..], &[2], &[2, 1], &[1, 2, 4]] {
        assert!(cluster.change_epoch(members));
        assert_eq!(cluster.ask(members[0], Read), Some(Done(2)));
        // As much of the log goes as can.
        cluster.wait_seconds(1);
        [1, 2].into_iter().for_each(|member| cluster.store(member).overflow_log(SHARD));
    }
    assert_eq!(cluster.ask(1, Increment), Some(Done(3)));
    [1, 2].into_iter().for_each(|member| cluster.restart_empty(member));
    cluster.reconnect_all();
    assert!(cluster.change_epoch(&[3, 4, 5]));
    assert_eq!(cluster.ask(3, Read), Some(Done(3)));
}

#[test]
fn a_read_only_epoch_does_not_break_a_chain_of_stand_ins() {
    let mut cluster = Cluster::new();
    for (count, left_out, stand_in) in [(1, 3, 4), (2, 4, 5), (3, 5, 6)] {
        cluster.cut_off.insert(left_out);
        assert!(cluster.change_epoch(&[1, 2]) && cluster.change_epoch(&[1, 2, stand_in]));
        assert_eq!(cluster.ask(1, Increment), Some(Done(count)));
    }
    [1, 2].into_iter().for_each(|member| cluster.restart_empty(member));
    cluster.reconnect_all();
    assert!(cluster.change_epoch(&[3, 6]));
    assert_eq!((cluster.ask(3, Read), cluster.ask(3, Scan)), (Some(Done(3)), Some(Done(1))));
    assert_eq!(cluster.state(3).committed, cluster.state(6).committed);
}

#[test]
fn a_read_only_epoch_applies_what_another_replica_knows_to_be_committed() {
    let mut cluster = Cluster::new();
    cluster.cut_off.insert(3);
    assert!(cluster.change_epoch(&[1, 2, 4]));
    (0..10).for_each(|_| _ = cluster.ask(1, Increment));
    cluster.wait_seconds(1);
    cluster.cut_off = [1, 2].into();
    assert!(cluster.change_epoch(&[3, 4]));
    assert_eq!(cluster.state(3).committed, cluster.state(1).committed);
}

#[test]
fn a_learner_can_join_a_shard_that_has_never_committed() {
    let mut cluster = Cluster::new();
    (1..=3).for_each(|member| cluster.restart(member));
    assert!(cluster.change_epoch(&[1, 2]));
    assert_eq!(cluster.state(1).committed, 0);
    cluster.order_copy(4, 2);
    assert!(is_filled(&cluster, 4));
}

#[test]
fn a_rebuild_from_a_long_log_commits_as_it_goes_and_keeps_pace_with_its_disk() {
    let mut cluster = Cluster::new();
    cluster.cut_off.insert(3);
    assert!(cluster.change_epoch(&[1, 2, 4]));
    (0..40).for_each(|_| _ = cluster.ask(1, Bulk(512 << 10)));
    cluster.ask(1, Increment);
    [1, 2].into_iter().for_each(|member| cluster.restart_empty(member));
    cluster.reconnect_all();
    cluster.hung_disks.insert(3);
    cluster.propose(&[3, 4, 5]);
    assert!(cluster.state(3).log.last().index < 6, "it took more than a batch without a sync");

    // Each batch takes longer than a message is waited for.
    cluster.bytes_per_second = Some(3 << 20);
    cluster.hung_disks.clear();
    for _ in 0..4 {
        cluster.news.clear();
        cluster.wait_seconds(1);
        let state = cluster.state(3);
        assert!(state.log.last().index - state.committed <= 4, "{state:?}");
        assert!(!cluster.news.is_empty() && cluster.news.iter().all(|it| *it == ShardNews::Rebuilding));
    }
    cluster.wait_seconds(20);
    assert!(cluster.activate());
    let read = cluster.send(3, Read);
    cluster.wait_seconds(1);
    assert_eq!(cluster.reply(read), Some(Done(1)));
}

#[test]
fn a_candidate_that_reported_a_silent_replica_reports_round_trips_once_the_link_heals() {
    let mut cluster = Cluster::new();
    cluster.cut_links.insert((1, 3));
    cluster.restart_process(1);
    cluster.propose(&[1, 2, 3]);
    cluster.wait_seconds(2);
    assert!(cluster.news.contains(&ShardNews::Stalled(MemberId(3))));
    assert!(cluster.change_epoch(&[2, 1, 3]));
    let round_trips_in_20_s = |cluster: &mut Cluster| {
        let heartbeats = (0..20).map(|_| {
            cluster.wait_seconds(1);
            cluster.take_waits(1)
        });
        heartbeats.filter_map(|waits| waits.followers.get(&MemberId(3))?.mean()).count()
    };
    assert_eq!(round_trips_in_20_s(&mut cluster), 0);
    cluster.cut_links.clear();
    assert!(round_trips_in_20_s(&mut cluster) > 1);
    assert_eq!(round_trips_in_20_s(&mut cluster), 0, "a sound link is sent no pings");
}

#[test]
fn a_comparison_of_an_idle_shard_ends_though_word_of_its_commit_is_lost() {
    let mut cluster = Cluster::new();
    let epoch = cluster.state(1).log.last().epoch;
    cluster.node(1).order(ebb_protocol::control::Order::Compare { shard: SHARD, epoch, round: 1 });
    cluster.run();
    cluster.cut_links.insert((1, 3));
    cluster.wait_seconds(1);
    assert!(cluster.state(3).committed < cluster.state(1).committed);
    cluster.cut_links.clear();
    cluster.wait_seconds(10);
    assert!(cluster.news.iter().any(|it| matches!(it, ShardNews::Compared { odd, .. } if odd.is_empty())));
}

#[test]
fn a_copy_of_an_idle_shard_ends_though_its_source_missed_word_of_the_last_commit() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Increment);
    cluster.cut_links.insert((1, 3));
    cluster.wait_seconds(1);
    assert!(cluster.state(3).committed < cluster.state(1).committed);
    cluster.cut_links.clear();
    cluster.order_copy(4, 3);
    cluster.wait_seconds(10);
    assert!(is_filled(&cluster, 4));
}
