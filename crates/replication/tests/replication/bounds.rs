//! What requests leave in a primary stays bounded where no admission counts it.

use ebb_protocol::operation::Outcome::{Done, TryAgain, Uncertain};

use crate::support::Cluster;
use crate::support::Op::{Bulk, Numbered, ReadBulk};

#[test]
fn requests_that_waited_for_a_primary_read_only_so_much_in_one_go() {
    let mut cluster = Cluster::new();
    cluster.ask(1, Bulk(8 << 20));
    cluster.cut_off.insert(3);
    cluster.propose(&[2, 1, 4]);
    let reads = Vec::from_iter((0..20).map(|_| cluster.send(2, ReadBulk)));
    assert!(cluster.activate());
    let replies = Vec::from_iter(reads.into_iter().map(|read| cluster.reply(read).unwrap()));
    assert_eq!(replies.iter().filter(|reply| **reply == Done(0)).count(), 3);
    assert!(matches!(replies[19], TryAgain(_)));
    assert_eq!(cluster.ask(2, ReadBulk), Some(Done(0)));
}

#[test]
fn a_log_that_cannot_commit_stops_growing_once_its_requests_are_given_up() {
    let mut cluster = Cluster::new();
    cluster.hung_disks.insert(3);
    let first = cluster.send(1, Numbered(1));
    cluster.wait_seconds(11);
    assert_eq!(cluster.reply(first), Some(Uncertain));
    assert!(matches!(cluster.ask(1, Numbered(2)), Some(TryAgain(_))));
    cluster.hung_disks.clear();
    cluster.run();
    assert_eq!(cluster.ask(1, Numbered(2)), Some(Done(0)));
}

/// The primary's window is larger than the learner reckons with, as if several primaries sent to it.
#[test]
fn a_learner_with_a_hung_disk_takes_only_so_much_and_catches_up_afterwards() {
    let mut cluster = Cluster::new();
    cluster.order_copy(4, 1);
    cluster.wait_seconds(1);
    cluster.node(4).set_window(1 << 20);
    cluster.hung_disks.insert(4);
    let before = cluster.state(4).log.last().index;
    (0..12).for_each(|_| assert_eq!(cluster.ask(1, Bulk(1 << 20)), Some(Done(0))));
    cluster.wait_seconds(10);
    assert_eq!(cluster.state(4).log.last().index - before, 4);
    cluster.hung_disks.clear();
    cluster.wait_seconds(3);
    assert_eq!(cluster.state(4).log.last(), cluster.state(1).log.last());
}

#[test]
fn a_replica_takes_all_that_it_is_sent() {
    let mut cluster = Cluster::new();
    cluster.node(3).set_window(1 << 20);
    cluster.hung_disks.insert(3);
    (0..12).for_each(|_| _ = cluster.send(1, Bulk(1 << 20)));
    assert_eq!(cluster.state(3).log.last(), cluster.state(1).log.last());
}
