//! Replicas that return on old disks, with no marks to show it.

mod support;

use ebb_protocol::MemberId;
use ebb_protocol::control::{Obstacle, ShardNews};

use ebb_protocol::operation::Outcome::Done;
use support::Cluster;
use support::Op::{Increment, Read};

#[test]
fn two_witnesses_with_no_marks_wait_for_the_third() {
    let mut cluster = Cluster::new();
    let old_disks = [2, 3].map(|member| (member, cluster.store(member).disk().clone()));
    cluster.ask(1, Increment);
    old_disks.into_iter().for_each(|(member, disk)| cluster.restart_on(member, disk));
    (cluster.cut_off, cluster.awaited) = ([1].into(), [1].into());
    assert!(!cluster.change_epoch(&[2, 3, 4]));
    cluster.wait_seconds(60);
    assert!(cluster.news.contains(&ShardNews::Stuck(Obstacle::NoWitness { silent: vec![MemberId(1)] })));
    cluster.cut_off.clear();
    cluster.wait_seconds(1);
    assert!(cluster.activate());
    assert_eq!(cluster.ask(2, Read), Some(Done(1)));
}
