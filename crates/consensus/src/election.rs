//! When to stand for election. The library's own timer draws on a global random source and counts in
//! whole ticks, so followers never run it.

use std::time::Duration;

use ebb_protocol::Time;
use rand::Rng;
use rand::rngs::StdRng;

use crate::Machine;
use crate::node::Node;

/// The leader's heartbeat interval.
const TICK: Duration = Duration::from_millis(100);
/// An idle cluster's is this many ticks, since wake-ups are all that its followers cost. They accept no longer a
/// silence for that.
const IDLE_TICKS: u32 = 3;
/// Ticks aren't made up for after a pause, so a stalled follower doesn't blame its leader.
const SILENT_TICKS: u32 = 7;
/// For this long a leader is new, and may be silent for the extra ticks that its machine asks for.
const NEW_LEADER_TICKS: u32 = 50;
/// A leader that is heard after this many ticks is overloaded, and a new one would have more to do. Each such
/// gap, and each leader given up on, earns leaders more patience, which wears off again.
const LATE_TICKS: u32 = 3;
const MOST_EARNED_TICKS: u32 = 40;
const TICKS_TO_WEAR_OFF_ONE: u32 = 5;
/// Voters stand in turn, so that they rarely split the vote.
const TURN: Duration = Duration::from_millis(10);
const QUICKEST_RETRY: Duration = Duration::from_millis(20);
const SLOWEST_RETRY: Duration = Duration::from_millis(200);
/// How long a real vote gets to finish. It doubles each time, to outlast slow disks.
const FIRST_BALLOT: Duration = Duration::from_millis(100);
const MOST_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub(crate) struct Election {
    next_tick: Time,
    /// How many ticks are slept through until then, and count with it.
    skipped_ticks: u32,
    silent_ticks: u32,
    ticks_under_leader: u32,
    earned_ticks: u32,
    leaderless: Option<Leaderless>,
}

struct Leaderless {
    since: Time,
    stand_at: Time,
    ballots: u32,
    voted_in: u64,
}

impl Election {
    /// A vote found on disk is long over.
    pub fn at_start(now: Time, node: &Node<impl Machine>) -> Self {
        Self {
            leaderless: Some(Leaderless { voted_in: node.term(), ..Leaderless::new(now, node) }),
            next_tick: now,
            ..Self::default()
        }
    }

    pub fn heard_leader(&mut self, now: Time, is_idle: bool) {
        let gap = std::mem::take(&mut self.silent_ticks);
        if gap >= LATE_TICKS {
            self.earned_ticks = MOST_EARNED_TICKS.min(self.earned_ticks + gap.min(SILENT_TICKS));
        }
        if is_idle {
            self.earned_ticks = self.earned_ticks.saturating_sub(1);
            self.ticks_under_leader = self.ticks_under_leader.saturating_add(IDLE_TICKS);
            self.skip(now, IDLE_TICKS);
        } else if self.skipped_ticks > 0 {
            self.skip(now, 0);
        }
    }

    fn skip(&mut self, now: Time, ticks: u32) {
        (self.next_tick, self.skipped_ticks) = (now + TICK * (1 + ticks), ticks);
    }

    /// Ticks, if it is time to.
    pub fn keep_time(&mut self, now: Time, node: &mut Node<impl Machine>) {
        if node.leads() && !node.is_idle {
            self.next_tick = self.next_tick.saturating_sub(TICK * std::mem::take(&mut self.skipped_ticks));
        }
        // A follower ticks when its leader's heartbeat wakes it, rather than wake twice.
        let has_just_heard = self.silent_ticks == 0 && !node.leads() && node.leader().is_some();
        let is_prompted = has_just_heard && self.skipped_ticks == 0 && now + TICK / 2 >= self.next_tick;
        if now >= self.next_tick || is_prompted {
            self.tick(node);
            self.skip(now, if node.leads() && node.is_idle { IDLE_TICKS - 1 } else { 0 });
            self.next_tick += if is_prompted { TICK / 5 } else { Duration::ZERO };
        }
    }

    fn tick(&mut self, node: &mut Node<impl Machine>) {
        if node.leads() {
            node.raft.tick(self.skipped_ticks);
        } else if node.leader().is_some() {
            self.silent_ticks += 1 + self.skipped_ticks;
            self.ticks_under_leader = self.ticks_under_leader.saturating_add(1);
            let is_new = self.ticks_under_leader <= NEW_LEADER_TICKS;
            let extra_ticks = if is_new { node.machine().extra_silent_ticks() } else { 0 };
            if self.silent_ticks == 1 && self.ticks_under_leader.is_multiple_of(TICKS_TO_WEAR_OFF_ONE) {
                self.earned_ticks = self.earned_ticks.saturating_sub(1);
            }
            if self.silent_ticks >= SILENT_TICKS + extra_ticks + self.earned_ticks {
                // Harmless if wrong: voters that still hear the leader ignore a request for their vote.
                node.step_down();
            }
        }
    }

    /// Lets another voter's attempt run its course.
    pub fn give_way(&mut self, now: Time) {
        if let Some(leaderless) = &mut self.leaderless {
            leaderless.stand_at = leaderless.stand_at.max(now + 2 * QUICKEST_RETRY);
        }
    }

    pub fn poll(&mut self, now: Time, node: &mut Node<impl Machine>, may_stand: bool, random: &mut StdRng) {
        if node.leader().is_some() {
            if let Some(leaderless) = self.leaderless.take() {
                // Whatever made the election slow will slow its winner too.
                let ticks = now.saturating_sub(leaderless.since).div_duration_f32(TICK) as u32;
                self.earned_ticks =
                    self.earned_ticks.max(ticks.saturating_sub(SILENT_TICKS).min(MOST_EARNED_TICKS / 2));
            }
            return;
        }
        self.ticks_under_leader = 0;
        let leaderless = self.leaderless.get_or_insert_with(|| Leaderless::new(now, node));
        let mut jittered = |wait: Duration| now + random.random_range(wait..2 * wait);
        if node.raft.vote().is_some() && node.term() > leaderless.voted_in {
            leaderless.voted_in = node.term();
            leaderless.stand_at = jittered(FIRST_BALLOT * (1 << leaderless.ballots.min(MOST_DOUBLINGS)));
            leaderless.ballots += 1;
        }
        if now >= leaderless.stand_at {
            leaderless.stand_at =
                jittered(((now - leaderless.since) / 16).clamp(QUICKEST_RETRY, SLOWEST_RETRY));
            if may_stand && node.is_at_rest() && node.membership().votes(node.id()) {
                node.raft.campaign();
            }
        }
    }

    pub fn leaderless_since(&self) -> Option<Time> {
        self.leaderless.as_ref().map(|leaderless| leaderless.since)
    }

    pub fn deadline(&self) -> Time {
        self.leaderless.as_ref().map_or(Time::MAX, |leaderless| leaderless.stand_at).min(self.next_tick)
    }
}

impl Leaderless {
    fn new(now: Time, node: &Node<impl Machine>) -> Self {
        let turn = node.membership().all_voters().take_while(|voter| **voter != node.id()).count();
        // A vote cast for a known candidate that never came to lead is a ballot still under way.
        let has_led = node.last().term == node.term();
        let voted_in = if has_led { node.term() } else { 0 };
        Self { since: now, stand_at: now + TURN * turn as u32, ballots: 0, voted_in }
    }
}
