//! Times the links to other members, for whoever asks for this member's metrics. Nothing is sent while nobody does.
//!
//! A ping also waits for both event loops. So a link is timed a few times, and its quickest answer counts.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use ebb_protocol::{MemberId, Time};
use ebb_replication::Message;
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::member::Member;

const PINGS: usize = 4;
const PING_GAP: Duration = Duration::from_millis(150);
/// However many are asking.
const ROUND_GAP: Duration = Duration::from_secs(3);
/// A scrape gets what the one before it set off, so this outlasts the usual times between scrapes.
const KEPT: Duration = Duration::from_secs(150);

#[derive(Default)]
pub struct RoundTrips {
    began: Cell<Option<Time>>,
    /// Each after the time at which its ping was sent.
    quickest: RefCell<BTreeMap<MemberId, (Time, Duration)>>,
}

impl RoundTrips {
    pub fn note_echo(&self, peer: MemberId, sent: Time, now: Time) {
        let (took, mut quickest) = (now.saturating_sub(sent), self.quickest.borrow_mut());
        if quickest.get(&peer).is_none_or(|&(at, known)| Some(at) < self.began.get() || took < known) {
            quickest.insert(peer, (sent, took));
        }
    }

    /// What is known so far. It also begins another round, if one is due.
    pub fn ask(member: &Rc<Member>) -> BTreeMap<MemberId, u64> {
        let (trips, now, linked) = (&member.peers.round_trips, member.now(), member.peers.linked());
        let mut quickest = trips.quickest.borrow_mut();
        quickest.retain(|peer, (at, _)| now < *at + KEPT && linked.contains(peer));
        if trips.began.get().is_none_or(|began| now >= began + ROUND_GAP) {
            trips.began.set(Some(now));
            spawn_local(ping(member.clone()));
        }
        quickest.iter().map(|(peer, (_, took))| (*peer, took.as_micros() as u64)).collect()
    }
}

async fn ping(member: Rc<Member>) {
    for _ in 0..PINGS {
        for peer in member.peers.linked() {
            member.peers.send(&member, peer, Message::timing_ping(member.now()));
        }
        sleep(PING_GAP).await;
    }
}

#[test]
fn a_round_keeps_its_quickest_answer_and_replaces_the_round_before() {
    let (trips, peer, millis) = (RoundTrips::default(), MemberId(2), Duration::from_millis);
    let after = |sent, took| {
        trips.began.set(Some(millis(sent / 1000 * 1000)));
        trips.note_echo(peer, millis(sent), millis(sent + took));
        trips.quickest.borrow()[&peer].1.as_millis()
    };
    let seen = [(0, 9), (150, 2), (300, 7), (5000, 40), (5150, 30)].map(|(sent, took)| after(sent, took));
    assert_eq!(seen, [9, 2, 2, 40, 30]);
}
