//! The primary's machine is copied while it runs, and both copies reach the followers.

use ebb_protocol::guard::Guard;
use ebb_protocol::operation::Outcome;
use ebb_protocol::store::Store;

use crate::support::{Cluster, Op, SHARD};

/// The original takes an increment. Then its copy, which is left in its place, takes another write at that position.
/// Returns whether that was acknowledged too.
fn write_at_both(cluster: &mut Cluster) -> bool {
    assert_eq!(cluster.ask(1, Op::Increment), Some(Outcome::Done(1)));
    cluster.swap_process(1, &mut Cluster::new());
    let cookies = [Op::Bulk(1), Op::Bulk(2), Op::Read].map(|op| cluster.send(1, op));
    cluster.wait_seconds(2);
    cookies.iter().any(|cookie| matches!(cluster.reply(*cookie), Some(Outcome::Done(_))))
}

#[test]
fn the_second_copy_gets_nothing_answered_and_cannot_lead_on_its_own_log() {
    let mut cluster = Cluster::new();
    assert!(!write_at_both(&mut cluster));
    for members in [[1, 2, 3], [2, 1, 3], [1, 2, 3]] {
        assert!(cluster.change_epoch(&members));
        assert_eq!(cluster.ask(members[0], Op::Read), Some(Outcome::Done(1)));
    }
    assert_eq!(cluster.replies().filter(|reply| matches!(reply, Outcome::Done(_))).count(), 4);

    Guard::switch_off(Some(Guard::ChecksumsAgree));
    assert!(write_at_both(&mut Cluster::new()));
}

#[test]
fn followers_that_took_different_copies_entries_end_with_one_log() {
    let mut cluster = Cluster::new();
    cluster.cut_links.insert((1, 3));
    assert_eq!(cluster.ask(1, Op::Increment), None);
    cluster.cut_links.clear();
    cluster.swap_process(1, &mut Cluster::new());
    assert_eq!(cluster.ask(1, Op::Bulk(1)), None);
    for members in [[2, 3, 1], [3, 1, 2], [1, 2, 3]] {
        assert!(cluster.change_epoch(&members));
        assert_eq!(cluster.ask(members[0], Op::Read), Some(Outcome::Done(1)));
    }
}

#[test]
fn no_follower_takes_the_refused_copys_longer_log() {
    let mut cluster = Cluster::new();
    assert_eq!([1, 2].map(|_| cluster.ask(1, Op::Increment)), [1, 2].map(|count| Some(Outcome::Done(count))));
    cluster.swap_process(1, &mut Cluster::new());
    [Op::Bulk(1), Op::Bulk(2), Op::Increment].into_iter().for_each(|op| _ = cluster.send(1, op));
    for members in [[2, 1, 3], [1, 2, 3]] {
        assert!(cluster.change_epoch(&members));
        assert_eq!(cluster.ask(members[0], Op::Read), Some(Outcome::Done(2)));
    }
}

/// The original takes an increment. Its copy logs another write there, which reaches nobody before the next epoch.
fn diverge_unseen(cluster: &mut Cluster) -> u64 {
    assert_eq!(cluster.ask(1, Op::Increment), Some(Outcome::Done(1)));
    cluster.swap_process(1, &mut Cluster::new());
    cluster.cut_links.extend([(1, 2), (1, 3)]);
    let cookie = cluster.send(1, Op::Bulk(1));
    cluster.cut_links.clear();
    cookie
}

#[test]
fn a_copy_that_nobody_saw_diverge_is_found_out_at_the_next_epoch() {
    for first in [[1, 2, 3], [2, 1, 3], [2, 3, 4], [1, 4, 5]] {
        let mut cluster = Cluster::new();
        let cookie = diverge_unseen(&mut cluster);
        cluster.restart_process(3);
        for members in [first, [2, 1, 3], [1, 2, 3]] {
            if cluster.change_epoch(&members) {
                assert_eq!(
                    cluster.ask(members[0], Op::Read),
                    Some(Outcome::Done(1)),
                    "the increment is lost"
                );
            }
        }
        assert_eq!(cluster.ask(1, Op::Read), Some(Outcome::Done(1)));
        assert!(!matches!(cluster.reply(cookie), Some(Outcome::Done(_))), "{first:?}");
    }
}

#[test]
fn it_is_found_out_after_every_process_has_restarted() {
    for first in [[1, 2, 3], [2, 1, 3]] {
        let mut cluster = Cluster::new();
        diverge_unseen(&mut cluster);
        for members in [first, [1, 2, 3], [3, 1, 2]] {
            (1..=3).for_each(|member| cluster.restart(member));
            assert!(cluster.change_epoch(&members));
            assert_eq!(cluster.ask(members[0], Op::Read), Some(Outcome::Done(1)));
        }
    }
}

#[test]
fn it_takes_a_copy_if_the_followers_have_trimmed_the_entry() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask(1, Op::Increment), Some(Outcome::Done(1)));
    cluster.wait_seconds(1);
    for member in [2, 3] {
        cluster.store(member).flush(SHARD);
        assert!(cluster.state(member).log.ends.is_empty());
    }
    cluster.swap_process(1, &mut Cluster::new());
    cluster.cut_links.extend([(1, 2), (1, 3)]);
    let cookie = cluster.send(1, Op::Bulk(1));
    cluster.cut_links.clear();
    assert!(!cluster.change_epoch(&[1, 2, 3]) && !cluster.change_epoch(&[2, 1, 3]));
    assert!(cluster.change_epoch(&[2, 3, 4]));
    cluster.order_copy(1, 2);
    cluster.wait_seconds(2);
    assert!(cluster.change_epoch(&[1, 2, 3]));
    assert_eq!(cluster.ask(1, Op::Read), Some(Outcome::Done(1)));
    assert_eq!(cluster.reply(cookie), Some(Outcome::Uncertain));
}

#[test]
fn a_copy_that_has_written_nothing_cannot_open_an_epoch_over_the_originals_write() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask(1, Op::Increment), Some(Outcome::Done(1)));
    cluster.swap_process(1, &mut Cluster::new());
    assert!(!cluster.change_epoch(&[1, 2, 3]));
    assert!(cluster.change_epoch(&[1, 2, 3]));
    assert_eq!(cluster.ask(1, Op::Read), Some(Outcome::Done(1)));
}

#[test]
fn logs_that_part_many_batches_after_the_last_commit_become_one() {
    let long = |cluster: &mut Cluster| {
        cluster.hung_disks.insert(3);
        (0..4).for_each(|_| _ = cluster.send(1, Op::Bulk(1 << 20)));
    };
    let (mut cluster, mut copy) = (Cluster::new(), Cluster::new());
    [&mut cluster, &mut copy].into_iter().for_each(long);
    cluster.hung_disks.clear();
    assert_eq!(cluster.ask(1, Op::Increment), Some(Outcome::Done(1)));
    copy.send(1, Op::Bulk(1));
    cluster.swap_process(1, &mut copy);
    cluster.restart_process(1);
    assert!(cluster.change_epoch(&[1, 2, 3]));
    assert_eq!(cluster.ask(1, Op::Read), Some(Outcome::Done(1)));
}

#[test]
fn the_maps_record_of_commits_exposes_a_copy_that_is_the_only_witness() {
    let mut cluster = Cluster::new();
    diverge_unseen(&mut cluster);
    cluster.recorded_commit = Some(cluster.store(2).entries(SHARD, 2, 1).unwrap()[0].id());
    cluster.cut_off.extend([2, 3]);
    assert!(!cluster.change_epoch(&[1, 4, 5]));
    cluster.reconnect_all();
    cluster.wait_seconds(1);
    assert!(cluster.activate());
    assert_eq!(cluster.ask(1, Op::Read), Some(Outcome::Done(1)));
}

#[test]
fn it_is_found_out_by_a_stand_in_whose_log_is_all_in_files() {
    let (mut cluster, mut copy) = (Cluster::new(), Cluster::new());
    for cluster in [&mut cluster, &mut copy] {
        assert_eq!(cluster.ask(1, Op::Increment), Some(Outcome::Done(1)));
        cluster.wait_seconds(1);
        cluster.store(1).flush(SHARD);
        assert!(cluster.change_epoch(&[1, 2, 4]) && cluster.state(4).log_only);
    }
    assert_eq!(cluster.ask(1, Op::Increment), Some(Outcome::Done(2)));
    [&mut cluster, &mut copy].into_iter().for_each(|cluster| cluster.wait_seconds(1));
    cluster.store(4).spill_committed_entries();
    cluster.swap_process(1, &mut copy);
    cluster.cut_links.extend([(1, 2), (1, 4)]);
    let cookie = cluster.send(1, Op::Bulk(1));
    cluster.cut_links.clear();
    cluster.cut_off.insert(2);
    assert!(cluster.change_epoch(&[1, 4, 5]));
    assert_eq!(cluster.ask(1, Op::Read), Some(Outcome::Done(2)), "the increment is lost");
    assert!(!matches!(cluster.reply(cookie), Some(Outcome::Done(_))));
}
