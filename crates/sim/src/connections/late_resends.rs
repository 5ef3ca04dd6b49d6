//! Clients whose new calls get ahead of what they have to send again. Each seed tells one story, with pauses of its own.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::line::{Line, NAMELESS, STOPOVER};
use super::single_move::{CALL, Move};
use super::{NEW, Random};
use crate::verdict::{self, require};
use crate::{Broken, Summary};

/// It returns the client's line to its successor.
type Story = fn(&mut Random) -> (Move, Line);

const STORIES: [Story; 6] = [
    equal_calls_pass_a_redirected_one,
    ioredis_reads_its_redirects_in_parts,
    ioredis_stands_still_before_a_redirect,
    a_call_crosses_the_close,
    redis_rs_cannot_reach_its_stopover,
    a_paced_pipeline_is_sent_again_whole,
];

pub fn run(seed: u64) -> Result<Summary, Broken> {
    verdict::catch(|| {
        let (mut it, mut new) = STORIES[seed as usize % STORIES.len()](&mut Random::seed_from_u64(seed));
        it.keep_calling(&mut new, 5000);
        let (length, acknowledged_writes) = (it.now, it.store.values().sum());
        it.check(new);
        Summary { length, acknowledged_writes, ..Summary::default() }
    })
}

/// It may also stand still for a long time in between.
fn equal_calls_pass_a_redirected_one(random: &mut Random) -> (Move, Line) {
    let library = *["unheard-of", "node-redis", NAMELESS].choose(random).expect("there are some");
    let (mut it, mut old) = Move::at_rest(library, false, random.random_range(1..20));
    if random.random() {
        send_ahead(&mut it, &mut old);
    }
    it.seal();
    it.wait(900);
    it.call(&mut old, random.random_range(1..4));
    it.wait(200);
    let (redirects, mut new) = (it.read(&mut old), it.open(NEW));
    it.keep_calling(&mut new, random.random_range(100..2500));
    it.wait(random.random_range(0..2) * random.random_range(0..20_000));
    it.follow(&mut new, &redirects);
    (it, new)
}

/// It shows itself to be one that doesn't await its replies.
fn send_ahead(it: &mut Move, line: &mut Line) {
    it.is_store_stalled = true;
    it.keep_calling(line, 200);
    it.is_store_stalled = false;
    it.wait(10);
}

/// Either a stream's redirects are cut, or more than fill a segment, or there are just two.
fn ioredis_reads_its_redirects_in_parts(random: &mut Random) -> (Move, Line) {
    let (mut it, mut old) = Move::at_rest("ioredis", false, 1);
    send_ahead(&mut it, &mut old);
    it.seal();
    let count = *[2, 5, 55].choose(random).expect("there are some");
    let mut redirects = Vec::new();
    if count != 5 {
        it.wait(900);
    }
    while redirects.is_empty() && it.now.as_secs() < 10 {
        it.call(&mut old, count);
        it.wait(50);
        redirects = it.read(&mut old);
    }
    let mut stopover = it.open(STOPOVER);
    let (first, rest) = redirects.split_at(random.random_range(1..redirects.len().max(2)));
    it.follow(&mut stopover, first);
    it.call(&mut stopover, random.random_range(1..3));
    it.wait(random.random_range(0..1500));
    it.follow(&mut stopover, rest);
    stopover.send(&[(&["READONLY"], None)], it.now);
    it.wait(3000);
    it.read(&mut stopover);
    it.read(&mut old);
    let new = it.open(NEW);
    (it, new)
}

/// As it wakes, it makes a call before it reads.
fn ioredis_stands_still_before_a_redirect(random: &mut Random) -> (Move, Line) {
    let (mut it, mut old) = Move::begin("ioredis", false, random.random_range(1..300));
    it.call(&mut old, 1);
    it.wait(random.random_range(1000..10_000));
    it.call(&mut old, 1);
    let (redirects, mut stopover) = (it.read(&mut old), it.open(STOPOVER));
    let is_closed = old.socket.has_ended();
    it.follow(&mut stopover, &redirects);
    stopover.send(&[(&["READONLY"], None)], it.now);
    let mut new = it.open(NEW);
    it.keep_calling(&mut new, 100);
    if is_closed {
        resend_unanswered(&it, &mut old, &mut new);
    }
    it.wait(8000);
    it.read(&mut stopover);
    it.read(&mut old);
    require!(Convergence, old.socket.has_ended(), "its old connection is never closed");
    (it, new)
}

/// It had no call out, and has yet to see that its connection is closed.
fn a_call_crosses_the_close(random: &mut Random) -> (Move, Line) {
    let (mut it, mut old) = Move::begin("ioredis", false, random.random_range(1..20));
    it.wait(random.random_range(3500..10_000));
    it.read(&mut old);
    require!(Convergence, old.socket.has_ended(), "an idle connection is never closed");
    it.call(&mut old, random.random_range(1..4));
    let mut new = it.open(NEW);
    it.keep_calling(&mut new, 100);
    resend_unanswered(&it, &mut old, &mut new);
    (it, new)
}

/// It stands still until its connect has timed out, and then retries by its new map.
fn redis_rs_cannot_reach_its_stopover(random: &mut Random) -> (Move, Line) {
    let (mut it, mut old) = Move::begin("redis-rs", false, 1);
    it.call(&mut old, 1);
    it.wait(random.random_range(1000..10_000));
    let (redirects, mut new) = (it.read(&mut old), it.open(NEW));
    it.keep_calling(&mut new, random.random_range(100..2500));
    it.follow(&mut new, &redirects);
    (it, new)
}

fn resend_unanswered(it: &Move, old: &mut Line, new: &mut Line) {
    new.send(&Vec::from_iter(old.awaited.drain(..).map(|place| (CALL, place))), it.now);
}

/// Its start has run, and only the rest is redirected.
fn a_paced_pipeline_is_sent_again_whole(random: &mut Random) -> (Move, Line) {
    let (mut it, mut old) = Move::at_rest("unheard-of", false, 1);
    it.seal();
    let amounts = Vec::from_iter((0..random.random_range(40..140)).map(|it| it.to_string()));
    let writes = Vec::from_iter(amounts.iter().map(|amount| ["INCRBY", "paced", amount]));
    for write in &writes {
        old.send(&[(write, None)], it.now);
        it.wait(20);
    }
    let mut replies = Vec::new();
    while replies.len() < old.awaited.len() && it.now.as_secs() < 20 {
        replies.extend(std::iter::from_fn(|| old.next_reply()));
        it.wait(1);
    }
    let mut new = it.open(NEW);
    if replies.iter().any(|it| it.starts_with("-MOVED")) {
        let before = it.store.clone();
        new.send(&Vec::from_iter(writes.iter().map(|write| (&write[..], None))), it.now);
        it.wait(3000);
        require!(Linearizable, it.store == before, "a pipeline ran twice in part");
    }
    // Its first call was answered among the pipeline's.
    it.counts.push((1, 1));
    (it, new)
}
