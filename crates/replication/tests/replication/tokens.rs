//! A token of `ONCE` goes wherever its write does, lasts for its window of serving, and then gives its room back.

use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::operation::Outcome::Done;
use ebb_protocol::store::Store;
use ebb_protocol::token::Token;

use crate::support::Op::{Named, Read, Scan};
use crate::support::{Cluster, SHARD};

fn with_window(seconds: u64) -> Cluster {
    let mut cluster = Cluster::new();
    cluster.once_window = Some(Duration::from_secs(seconds));
    assert_eq!(cluster.ask(1, Named(0)), Some(Done(1)));
    cluster
}

fn tokens(cluster: &mut Cluster, member: u32) -> usize {
    let page = cluster.store(member).rows(SHARD, &(0, Bytes::new()), usize::MAX).unwrap();
    page.rows.iter().filter(|((_, key), _)| Token::from_key(key).is_some()).count()
}

#[test]
fn a_repeat_waits_for_the_commit_of_the_first_and_finds_it_on_any_later_primary() {
    let mut cluster = Cluster::new();
    cluster.hung_disks.insert(3);
    let copies = [Named(0), Named(0)].map(|copy| cluster.send(1, copy));
    assert_eq!(copies.map(|copy| cluster.reply(copy)), [None, None]);
    cluster.hung_disks.clear();
    cluster.order_copy(4, 2);
    assert_eq!(copies.map(|copy| cluster.reply(copy)), [Some(Done(1)), Some(Done(1))]);
    assert!(cluster.change_epoch(&[4, 2, 3]));
    assert_eq!([Named(0), Read, Scan].map(|op| cluster.ask(4, op)), [1, 1, 1].map(|it| Some(Done(it))));
}

#[test]
fn a_slot_whose_tokens_were_given_up_takes_no_unknown_one_for_a_window() {
    let mut cluster = with_window(60);
    cluster.wait_seconds(1);
    for member in 1..=3 {
        cluster.store(member).damage_ranks(SHARD, Token::ranks(0));
        cluster.store(member).scrub();
        cluster.store(member).overflow_log(SHARD);
    }
    cluster.salvage(&[1, 4, 5], FromIterator::from_iter(Some(Token::ranks(0))));
    cluster.order_copy(4, 1);
    cluster.wait_seconds(55);
    assert!(cluster.change_epoch(&[4, 1, 5]));
    assert_eq!([Named(0), Read].map(|op| cluster.ask(4, op)), [0, 1].map(|it| Some(Done(it))));
    cluster.wait_seconds(20);
    assert_eq!(cluster.ask(4, Named(1)), Some(Done(2)));
}

#[test]
fn no_copy_of_a_salvaged_tree_lacks_the_note_of_its_lost_tokens() {
    let mut cluster = with_window(60);
    cluster.wait_seconds(1);
    for member in 1..=3 {
        cluster.store(member).damage_ranks(SHARD, Token::ranks(0));
        cluster.store(member).scrub();
        cluster.store(member).overflow_log(SHARD);
    }
    // So the epoch commits nothing. A copy has only what is committed.
    cluster.hung_disks.insert(5);
    let decision = cluster.permit_salvage(1, FromIterator::from_iter(Some(Token::ranks(0))));
    cluster.decide(&[1, 4, 5], decision);
    assert!(!cluster.store(1).has_holes(SHARD));
    let page = cluster.store(1).rows(SHARD, &(0, Bytes::new()), usize::MAX).unwrap();
    assert!(page.rows.iter().any(|((_, key), _)| *key == Token::of_a_loss(0).key()));
}

#[test]
fn a_token_goes_soon_after_its_window_and_the_shard_then_writes_nothing_more() {
    let mut cluster = with_window(60);
    cluster.wait_seconds(30);
    (1..200).for_each(|name| _ = cluster.ask(1, Named(name)));
    cluster.wait_seconds(29);
    assert_eq!((cluster.ask(1, Named(0)), tokens(&mut cluster, 2)), (Some(Done(1)), 200));
    cluster.wait_seconds(6);
    assert_eq!([0, 1].map(|name| cluster.ask(1, Named(name))), [Some(Done(201)), Some(Done(2))]);
    cluster.wait_seconds(60 + 2 * 20);
    assert_eq!(tokens(&mut cluster, 2), 0);
    let last = cluster.state(1).log.last();
    cluster.wait_seconds(60);
    assert_eq!(cluster.state(1).log.last(), last);
}

#[test]
fn neither_outages_nor_pauses_nor_jumps_of_the_clock_count() {
    let mut cluster = with_window(60);
    for _ in 0..25 {
        cluster.wait_seconds(2);
        cluster.hung_disks.insert(3);
        cluster.wait_seconds(9);
        cluster.hung_disks.clear();
        cluster.wait(Duration::from_hours(1), Duration::from_hours(1));
    }
    assert_eq!(cluster.ask(1, Named(0)), Some(Done(1)));
}

#[test]
fn the_window_goes_on_from_one_primary_to_the_next() {
    let mut cluster = with_window(60);
    let mut members = [1, 2, 3];
    for turn in 0..12 {
        members.rotate_left(1);
        assert!(cluster.change_epoch(&members));
        assert!(turn >= 6 || tokens(&mut cluster, members[0]) == 1);
        cluster.wait_seconds(10);
    }
    assert_eq!(tokens(&mut cluster, 1), 0);
}

#[test]
fn a_sweep_goes_on_as_soon_as_the_disk_has_given_its_page() {
    let mut cluster = with_window(10);
    for _ in 0..300 {
        cluster.store(1).miss_after(0);
        cluster.wait(ebb_replication::TICK, ebb_replication::TICK);
    }
    assert_eq!(tokens(&mut cluster, 1), 1);
    cluster.store(1).finish_reads();
    cluster.run();
    assert_eq!(tokens(&mut cluster, 1), 0);
}
