//! Whom a search for the leader asks, and when.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use ebb_net::search::{Contact, Search, Whereabouts};
use ebb_protocol::launch::Directory;
use ebb_protocol::{MemberId, Time};

fn contact(member: u32, generation: u16) -> Contact {
    (MemberId(member), SocketAddr::from(([127, 0, 0, 1], generation * 1000 + member as u16)))
}

fn directory(generation: u16) -> Directory {
    let members = (1..=20).map(|member| contact(member, generation)).collect();
    Directory { format: 1, members, coordinators: (1..=3).map(MemberId).collect(), ..Directory::default() }
}

fn search() -> Search {
    let mut search = Search::new(&Whereabouts::default(), 0);
    search.read_directory(directory(1));
    search
}

#[test]
fn all_coordinators_are_asked_at_once_and_none_twice() {
    let mut search = search();
    assert_eq!(search.due(Time::ZERO), [contact(1, 1), contact(2, 1), contact(3, 1)]);
    assert_eq!(search.due(Time::from_millis(50)), []);
}

#[test]
fn new_addresses_are_tried_while_the_old_ones_hang() {
    let mut search = search();
    search.due(Time::ZERO);
    search.read_directory(directory(2));
    assert_eq!(search.due(Time::ZERO), [contact(1, 2), contact(2, 2), contact(3, 2)]);
}

#[test]
fn a_hint_is_followed_at_once_and_a_bystander_is_let_go() {
    let mut search = search();
    search.due(Time::ZERO);
    let hint = Whereabouts { leader: Some(contact(9, 1)), ..Whereabouts::default() };
    assert!(!search.heard(contact(15, 1), &hint));
    assert!(search.heard(contact(1, 1), &hint));
    assert_eq!(search.due(Time::ZERO), [contact(9, 1)]);
}

#[test]
fn every_member_is_asked_in_the_end_at_a_modest_rate() {
    let (mut search, mut now, mut asked) = (search(), Time::ZERO, Vec::new());
    while now < Time::from_secs(60) {
        for contact in search.due(now) {
            search.ended(contact, now);
            asked.push(contact);
        }
        now = search.next_wake(now);
    }
    assert!(asked.len() < 1000);
    assert_eq!(asked.into_iter().collect::<BTreeSet<_>>().len(), 20);
}

#[test]
fn dead_addresses_are_asked_ever_less_often_and_not_once_their_members_have_moved() {
    let (mut search, mut now) = (search(), Time::ZERO);
    let mut ask_for_a_second = |search: &mut Search| {
        let (end, mut times) = (now + Time::from_secs(1), 0);
        while now < end {
            for asked in search.due(now) {
                search.ended(asked, now);
                times += usize::from(asked == contact(1, 1));
            }
            now = search.next_wake(now);
        }
        times
    };
    assert!((5..=8).contains(&ask_for_a_second(&mut search)));
    search.read_directory(directory(2));
    assert_eq!(ask_for_a_second(&mut search), 0);
}
