//! The primary's machine is copied while it runs, and both copies reach the followers.

mod support;

use ebb_protocol::guard::Guard;
use ebb_protocol::operation::Outcome;
use support::{Cluster, Op};

/// The original takes an increment. Then its copy, which is left in its place, takes another write at that position.
/// Returns whether that was acknowledged too.
fn write_at_both(cluster: &mut Cluster) -> bool {
    assert_eq!(cluster.ask(1, Op::Increment), Some(Outcome::Done(1)));
    cluster.swap_process(1, &mut Cluster::new());
    let tickets = [Op::Bulk(1), Op::Bulk(2), Op::Read].map(|op| cluster.send(1, op));
    cluster.wait_seconds(2);
    tickets.iter().any(|ticket| matches!(cluster.reply(*ticket), Some(Outcome::Done(_))))
}

#[test]
fn the_second_copy_gets_nothing_answered_and_cannot_lead_on_its_own_log() {
    let mut cluster = Cluster::new();
    assert!(!write_at_both(&mut cluster));
    assert!(!cluster.change_epoch(&[1, 2, 3]));
    for members in [[2, 1, 3], [1, 2, 3]] {
        assert!(cluster.change_epoch(&members));
        assert_eq!(cluster.ask(members[0], Op::Read), Some(Outcome::Done(1)));
    }
    assert_eq!(cluster.replies().filter(|reply| matches!(reply, Outcome::Done(_))).count(), 3);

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
