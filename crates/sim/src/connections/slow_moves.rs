//! Moves that outlast their timers, as they were captured on a slow link.

use ebb_gateway::connection::Socket;

use super::line::{Line, STOPOVER};
use super::single_move::{Move, SOURCE};
use super::{NEW, OLD, address};
use crate::environment::millis;
use crate::verdict;

impl Move {
    fn assert_order(self, line: Line) {
        verdict::catch(|| self.check(line)).unwrap();
    }

    fn keeps_old_gateway_in_map(&self, asked: usize) -> bool {
        let moves = self.gateways[asked.min(NEW)].moves.borrow();
        moves.origins_of_stopovers(SOURCE, asked == STOPOVER, self.now).iter().any(|it| it.1 == address(OLD))
    }
}

#[test]
fn a_notified_client_may_follow_its_redirects_after_any_time() {
    for (library, pause) in [("node-redis", 600), ("node-redis", 60_000), ("", 600)] {
        let (mut it, mut old) = Move::begin(library, true, 5);
        for _ in 0..3 {
            it.call(&mut old, 1);
            it.wait(4);
        }
        it.wait(100);
        let mut new = it.open(NEW);
        for _ in 0..2 {
            it.call(&mut new, 3);
            it.wait(pause);
        }
        let redirects = it.read(&mut old);
        it.follow(&mut new, &redirects);
        it.keep_calling(&mut new, 5000);
        it.assert_order(new);
    }
}

#[test]
fn a_notified_client_that_awaits_its_replies_gets_no_error() {
    let (mut it, mut old) = Move::begin("node-redis", true, 5);
    it.call(&mut old, 1);
    it.wait(60_000);
    let (redirects, mut new) = (it.read(&mut old), it.open(NEW));
    it.follow(&mut new, &redirects);
    it.wait(100);
    it.read(&mut new);
    assert_eq!(it.counts, [(1, 1), (2, 2)]);
    it.assert_order(new);
}

#[test]
fn a_redirected_call_that_arrives_with_new_ones_is_refused_however_long_it_waits() {
    let (mut it, mut before_the_seal) = Move::begin("node-redis", false, 1);
    it.read(&mut before_the_seal);
    it.wait(5000);
    let mut old = it.open(OLD);
    it.wait(200);
    it.call(&mut old, 1);
    it.wait(100);
    let (redirects, mut new) = (it.read(&mut old), it.open(NEW));
    it.call(&mut new, 2);
    // These fill its window.
    new.send(&[(&["GET", "other"][..], None); 1100], it.now);
    it.follow(&mut new, &redirects);
    it.is_store_stalled = true;
    it.wait(5000);
    it.is_store_stalled = false;
    it.keep_calling(&mut new, 5000);
    it.assert_order(new);
}

#[test]
fn maps_name_the_gateway_that_ioredis_is_leaving_though_its_pilot_was_given_up() {
    let (mut it, mut old) = Move::begin("ioredis", false, 1);
    for _ in 0..20 {
        it.call(&mut old, 1);
        it.wait(300);
    }
    assert_eq!([OLD, STOPOVER, NEW].map(|at| it.keeps_old_gateway_in_map(at)), [true, true, false]);
    let (redirects, mut stopover) = (it.read(&mut old), it.open(STOPOVER));
    it.follow(&mut stopover, &redirects);
    it.wait(2000);
    assert_eq!([OLD, STOPOVER].map(|at| it.keeps_old_gateway_in_map(at)), [false, true]);
    stopover.send(&[(&["READONLY"], None)], it.now);
    it.wait(10);
    assert!(!it.keeps_old_gateway_in_map(STOPOVER));
}

#[test]
fn ioredis_gets_every_reply_of_a_stopover_that_it_has_ended() {
    let (mut it, mut old) = Move::begin("ioredis", false, 1);
    it.call(&mut old, 1);
    it.wait(50);
    it.letters_take = millis(1000);
    let (redirects, mut stopover) = (it.read(&mut old), it.open(STOPOVER));
    it.follow(&mut stopover, &redirects);
    it.call(&mut stopover, 3);
    it.wait(900);
    stopover.socket.end_stream().unwrap();
    it.wait(500);
    it.read(&mut stopover);
    assert_eq!(stopover.awaited, [], "it would send these again, behind later calls");
    assert!(stopover.socket.has_ended());
    let new = it.open(NEW);
    it.assert_order(new);
}

#[test]
fn ioredis_gets_no_second_redirect_for_calls_that_crossed_the_first() {
    let (mut it, mut old) = Move::begin("ioredis", false, 1500);
    for _ in 0..600 {
        it.call(&mut old, 1);
        it.wait(10);
    }
    it.wait(5000);
    assert_eq!(it.read(&mut old).len(), 1);
}

#[test]
fn new_calls_cannot_use_up_the_refusals_of_a_pilot_that_was_given_up() {
    for has_loaded_a_map in [false, true] {
        let (mut it, mut old) = Move::begin("ioredis", false, 1);
        it.call(&mut old, 3);
        it.wait(5000);
        let (redirects, mut stopover, mut new) = (it.read(&mut old), it.open(STOPOVER), it.open(NEW));
        it.follow(&mut stopover, &redirects[..1]);
        it.call(&mut stopover, 3);
        if has_loaded_a_map {
            stopover.send(&[(&["READONLY"], None)], it.now);
            it.wait(10);
            it.call(&mut new, 1);
            it.wait(5000);
            stopover.send(&[(&["READWRITE"], None)], it.now);
        }
        it.follow(&mut stopover, &redirects[1..]);
        stopover.send(&[(&["READONLY"], None)], it.now);
        it.wait(100);
        it.read(&mut stopover);
        it.assert_order(new);
    }
}

#[test]
fn the_end_of_a_pilot_that_has_since_grown_lets_no_call_pass_the_rest() {
    for letters_take in (60..160).step_by(10) {
        let (mut it, mut old) = Move::begin("redis-rs", false, letters_take);
        let mut stopover = it.open(STOPOVER);
        it.call(&mut old, 2);
        it.wait(10);
        it.call(&mut old, 1);
        for _ in 0..1000 {
            it.wait(1);
            let redirects = it.read(&mut old);
            if !redirects.is_empty() {
                it.follow(&mut stopover, &redirects);
            }
        }
        it.wait(5000);
        it.read(&mut old);
        it.read(&mut stopover);
        let new = it.open(NEW);
        it.assert_order(new);
    }
}

#[test]
fn a_stream_that_is_cut_off_before_its_pilot_is_still_sent_on() {
    for library in ["ioredis", "node-redis", "redis-rs", "unheard-of"] {
        let (mut it, mut old) = Move::at_rest(library, false, 1);
        // The pilot must wait for this reply.
        it.is_store_stalled = true;
        it.seal();
        let mut is_redirected = false;
        for step in 0..1200 {
            it.is_store_stalled &= step < 380;
            it.call(&mut old, 1);
            it.wait(10);
            is_redirected |= std::iter::from_fn(|| old.next_reply()).any(|it| it.starts_with("-MOVED"));
        }
        assert!(is_redirected, "{library}");
    }
}
