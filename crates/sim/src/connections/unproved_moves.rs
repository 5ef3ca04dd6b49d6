//! Moves in which a gateway lacks a fact that it needs, and so must refuse, redirect or wait.

use ebb_protocol::format::Features;
use ebb_protocol::guard::Guard;

use super::gateway::Gateway;
use super::line::{Line, NAMELESS, STOPOVER};
use super::single_move::Move;
use super::{NEW, OLD};
use crate::environment::millis;

const READ: (&[&str], Option<u64>) = (&["GET", "counter"], Some(0));

#[test]
fn only_a_gateway_that_is_cut_off_redirects_with_no_answer_from_its_successor() {
    for is_cut_off in [false, true] {
        let (mut it, mut old) = Move::begin(NAMELESS, false, 60_000);
        it.gateways[OLD].moves.borrow_mut().is_cut_off = is_cut_off;
        let mut redirects = Vec::new();
        for request in [(&["INCR", "counter"][..], Some(2)), (&["INCR", "counter"], Some(3)), READ] {
            old.send(&[request], it.now);
            it.wait(1600);
            redirects.push(it.read(&mut old).len());
        }
        assert_eq!((old.awaited.len(), redirects), (0, vec![0, is_cut_off.into(), is_cut_off.into()]));
    }
}

#[test]
fn a_call_may_have_waited_for_its_connection_since_the_seal_began() {
    let (mut it, _) = Move::begin("redis-rs", false, 1);
    let mut new = it.open(NEW);
    it.call(&mut new, 1);
    it.wait(10_000);
    let mut old = it.open(OLD);
    it.wait(200);
    it.call(&mut old, 1);
    it.wait(200);
    let (redirects, mut stopover) = (it.read(&mut old), it.open(STOPOVER));
    it.follow(&mut stopover, &redirects);
    it.wait(2000);
    it.read(&mut stopover);
    assert_eq!((it.counts, stopover.awaited.len()), (vec![], 0));
}

#[test]
fn redis_rs_that_wakes_after_a_seal_has_each_call_redirected_until_it_has_a_map() {
    let (mut it, _) = Move::begin("redis-rs", false, 1);
    it.wait(10_000);
    let (mut old, mut stopover) = (it.open(OLD), it.open(STOPOVER));
    it.wait(200);
    for _ in 0..5 {
        it.call(&mut old, 1);
        it.wait(50);
        let redirects = it.read(&mut old);
        assert_eq!(redirects.len(), 1, "call {} was refused", it.last_place);
        it.follow(&mut stopover, &redirects);
        it.wait(20);
    }
    it.read(&mut stopover);
    assert_eq!(it.counts, Vec::from_iter((2..=6).map(|it| (it, it))));
}

#[test]
fn a_redirect_that_is_followed_long_after_its_hand_over_ended_stays_ahead_of_later_calls() {
    let run = |library, target| {
        let (mut it, mut old) = Move::begin(library, false, 1);
        it.call(&mut old, 1);
        it.wait(1000);
        let redirects = it.read(&mut old);
        it.end_the_hand_over();
        it.wait(1000);
        it.keep_calling(&mut old, 10_000);
        it.read(&mut old);
        let mut new = it.open(target);
        it.follow(&mut new, &redirects);
        it.wait(3000);
        it.read(&mut new);
        assert_eq!(new.awaited.len(), 0);
        it.check(old);
    };
    let clients = [("ioredis", STOPOVER), ("redis-rs", STOPOVER), ("node-redis", NEW), (NAMELESS, NEW)];
    let broken = clients.map(|(library, target)| crate::verdict::catch(|| run(library, target)).err());
    assert!(broken.iter().all(Option::is_none), "{broken:?}");
}

#[test]
fn a_successor_that_started_in_the_move_grants_no_ticket() {
    use ebb_gateway::moves::{Letter, Message};

    let (mut it, mut old) = Move::begin("redis-py", false, 1);
    it.wait(10_000);
    it.letters_take = millis(1000);
    it.call(&mut old, 1);
    it.wait(10);
    let application = it.post.iter().find(|(_, it)| matches!(it.message, Message::Apply { .. })).unwrap();
    for (uptime, is_granted) in [(20_000, true), (5000, false)] {
        let successor = Gateway::new(NEW, Features::default());
        let mut moves = successor.moves.borrow_mut();
        moves.receive(application.1.clone(), millis(uptime));
        let is_the_answer =
            |it: &Letter| matches!(&it.message, Message::Tickets { issued, .. } if issued == &[is_granted]);
        assert!(moves.step(millis(uptime)).letters.iter().any(is_the_answer));
    }
}

#[test]
fn callers_that_await_their_equal_calls_get_no_error_from_a_stopovers_fence() {
    let (mut it, mut old) = Move::begin("ioredis", false, 1);
    it.call(&mut old, 3);
    it.wait(100);
    let (redirects, mut stopover) = (it.read(&mut old), it.open(STOPOVER));
    it.follow(&mut stopover, &redirects);
    it.wait(200);
    it.read(&mut stopover);
    assert_eq!(it.counts.len(), 1, "its callers would go on at the stopover");
    stopover.send(&[(&["READONLY"], None)], it.now);
    let mut new = it.open(NEW);
    it.call(&mut new, 3);
    it.wait(100);
    it.read(&mut stopover);
    it.read(&mut new);
    assert_eq!(it.counts, Vec::from_iter((1..=7).map(|it| (it, it))));
}

#[test]
fn a_seal_leaves_ioredis_open_if_it_started_while_its_maps_had_a_spare() {
    for has_a_spare in [false, true] {
        let (mut it, _) = Move::at_rest("redis-rs", false, 1);
        it.who.1 = "ioredis";
        let mut neighbour = it.open(NEW);
        if has_a_spare {
            it.keep_calling(&mut neighbour, 3000);
        }
        let mut own = it.open(OLD);
        own.send(&[(&["INFO"], None)], it.now);
        it.wait(10_000);
        it.seal();
        it.wait(10_000);
        assert_eq!(own.socket.has_ended(), !has_a_spare);
    }
}

/// The client's own gateway is the new one. Its first replies on each of these connections come from an earlier process.
fn upgrade_under(library: &'static str, earlier: &[&[&str]]) -> (Move, Vec<Line>) {
    let (mut it, _) = Move::at_rest("neighbour", false, 1);
    it.who.1 = library;
    let mut lines = Vec::<Line>::new();
    for request in earlier {
        let mut line = it.open(OLD);
        line.send(&[(request, None)], it.now);
        it.wait(1000);
        it.read(&mut line);
        lines.push(line);
    }
    it.gateways.iter().for_each(|gateway| gateway.hear_of(NEW, it.now));
    it.wait(10_000);
    it.gateways[OLD].upgrade(it.now);
    it.wait(10_000);
    (it, lines)
}

fn next_reply(line: &mut Line) -> String {
    std::iter::from_fn(|| line.next_reply()).find(|it| !it.starts_with('>')).unwrap()
}

#[test]
fn an_inherited_connection_that_has_only_read_may_be_to_a_standby() {
    let (read, write) = (&["GET", "other"][..], &["INCR", "other"][..]);
    let is_redirected = |library, earlier: &[_]| {
        let (mut it, mut lines) = upgrade_under(library, earlier);
        lines[0].send(&[READ], it.now);
        it.wait(1000);
        next_reply(&mut lines[0]).starts_with("-MOVED")
    };
    for library in ["node-redis", "ioredis", "redis-rs", "redis-py"] {
        assert!(is_redirected(library, &[read]), "{library}");
        assert!(!is_redirected(library, &[write]), "{library}");
    }
    assert!(is_redirected("node-redis", &[read, write]));
}

/// A redirect would have it close its writer's connection, and send that write again.
#[test]
fn a_pool_that_has_stayed_through_an_upgrade_gets_no_redirect_while_it_has_a_write_under_way() {
    let (mut it, mut lines) = upgrade_under("redis-py", &[&["GET", "other"], &["INCR", "other"]]);
    it.is_store_stalled = true;
    lines[1].send(&[(&["INCR", "other"], None)], it.now);
    lines[0].send(&[READ], it.now);
    it.wait(1000);
    assert_eq!(lines[0].next_reply(), None);
    it.is_store_stalled = false;
    it.wait(1000);
    assert!(next_reply(&mut lines[1]).starts_with(':') && next_reply(&mut lines[0]).starts_with("-MOVED"));
}

/// Its pipeline is a write and a read of one key, and the network holds up the write.
#[test]
fn a_pools_read_at_a_standby_stays_behind_its_write_though_a_neighbour_writes_there() {
    for is_inherited in [true, false] {
        let (mut it, mut lines) = upgrade_under("redis-py", &[&["GET", "other"], &["INCR", "other"]]);
        if !is_inherited {
            lines[0] = it.open(OLD);
            lines[0].send(&[(&["READONLY"], None)], it.now);
            it.wait(200);
            it.read(&mut lines[0]);
        }
        lines[0].send(&[READ], it.now);
        it.wait(1000);
        let read = next_reply(&mut lines[0]);
        assert!(read.starts_with("-MOVED"), "it read {read:?} ahead of its write");
    }
}

/// They left in one segment, and it makes a new call after it has read the first.
#[test]
fn ioredis_keeps_the_order_of_three_equal_writes_whose_redirects_a_proxy_cuts() {
    for has_an_old_map in [false, true] {
        let (mut it, mut old) = Move::at_rest("ioredis", false, 1);
        if has_an_old_map {
            it.gateways[OLD].upgrade(it.now);
        }
        it.seal();
        it.wait(900);
        it.call(&mut old, 3);
        it.wait(100);
        let (redirects, mut stopover) = (it.read(&mut old), it.open(STOPOVER));
        it.follow(&mut stopover, &redirects[..1]);
        let moves_only_the_spare_slot = !has_an_old_map && redirects[0].1.starts_with("-MOVED 0 ");
        it.call(if moves_only_the_spare_slot { &mut old } else { &mut stopover }, 1);
        it.follow(&mut stopover, &redirects[1..]);
        stopover.send(&[(&["READONLY"], None)], it.now);
        it.wait(3000);
        it.read(&mut stopover);
        it.read(&mut old);
        assert!(has_an_old_map || it.counts.len() == 5, "only {:?} ran", it.counts);
        let mut new = it.open(NEW);
        it.keep_calling(&mut new, 5000);
        crate::verdict::catch(|| it.check(new)).unwrap();
    }
}

/// It has awaited every reply until then, as `redis-cli` does.
#[test]
fn a_nameless_client_keeps_its_order_if_it_first_sends_ahead_as_it_is_redirected() {
    let (mut it, mut old) = Move::begin(NAMELESS, false, 1);
    it.call(&mut old, 1);
    it.wait(200);
    let (redirects, mut new) = (it.read(&mut old), it.open(NEW));
    it.keep_calling(&mut new, 100);
    it.follow(&mut new, &redirects);
    it.keep_calling(&mut new, 5000);
    crate::verdict::catch(|| it.check(new)).unwrap();
}

/// Makes a call on a new connection to a sealed gateway, and returns its redirect.
fn call_as_a_newcomer(it: &mut Move) -> (Vec<(u64, String)>, Line) {
    let mut old = it.open(OLD);
    it.wait(200);
    it.call(&mut old, 1);
    it.wait(200);
    let redirects = it.read(&mut old);
    let is_at_the_main_port = redirects.iter().all(|it| it.1.contains(&super::address(NEW).to_string()));
    (redirects, it.open(if is_at_the_main_port { NEW } else { STOPOVER }))
}

#[test]
fn each_run_of_a_script_gets_past_a_sealed_gateway_and_a_librarys_fence_ends() {
    for (library, least) in [(NAMELESS, 30), ("unheard-of", 2)] {
        let (mut it, _) = Move::begin(library, false, 1);
        it.wait(10_000);
        for _ in 0..30 {
            let (redirects, mut new) = call_as_a_newcomer(&mut it);
            if !redirects.is_empty() {
                it.follow(&mut new, &redirects);
            }
            it.wait(100);
            it.read(&mut new);
        }
        assert!(it.counts.len() >= least, "{library}: {:?}", it.counts);
    }
}

#[test]
fn a_nameless_newcomer_keeps_its_order_wherever_it_makes_its_next_call() {
    for has_stayed in [false, true] {
        let (mut it, mut old) = Move::begin(NAMELESS, false, 1);
        it.read(&mut old);
        it.wait(10_000);
        let mut next = it.open(if has_stayed { STOPOVER } else { NEW });
        next.send(&[(&["GET", "other"], None)], it.now);
        let (redirects, mut named) = call_as_a_newcomer(&mut it);
        it.keep_calling(&mut next, 1500);
        it.follow(&mut named, &redirects);
        it.keep_calling(&mut next, 5000);
        it.read(&mut named);
        crate::verdict::catch(|| it.check(next)).unwrap();
    }
}

#[test]
fn an_unknown_librarys_stream_that_resends_its_pilot_keeps_its_other_keys() {
    let (mut it, mut old) = Move::at_rest("unheard-of", false, 1);
    it.seal();
    let mut redirects = Vec::new();
    while redirects.is_empty() && it.now.as_secs() < 10 {
        it.call(&mut old, 1);
        it.wait(20);
        redirects = it.read(&mut old);
    }
    let mut new = it.open(NEW);
    it.follow(&mut new, &redirects);
    it.wait(4000);
    it.read(&mut new);
    new.send(&[(&["INCR", "other"], None)], it.now);
    it.wait(1000);
    assert_eq!(new.next_reply().unwrap(), ":1\r\n");
}

/// Their order then rests on no fence, which would refuse their calls.
#[test]
fn neighbours_with_equal_pilots_take_turns() {
    for (guard, are_redirected) in [(None, [true, false]), (Some(Guard::EqualPilotsTakeTurns), [true, true])]
    {
        Guard::switch_off(guard);
        let (mut it, first) = Move::at_rest("ioredis", false, 1);
        let mut lines = [first, it.open(OLD)];
        it.seal();
        it.wait(900);
        lines.iter_mut().for_each(|line| it.call(line, 2));
        it.wait(200);
        assert_eq!(lines.map(|mut line| !it.read(&mut line).is_empty()), are_redirected);
    }
    Guard::switch_off(None);
}
