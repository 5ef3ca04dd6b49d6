//! What requests leave in a primary stays bounded where no admission counts it.

mod support;

use ebb_protocol::operation::Outcome::{Done, TryAgain, Uncertain};
use support::Cluster;
use support::Op::{Bulk, Numbered, ReadBulk};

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
