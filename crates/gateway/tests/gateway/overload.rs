//! The forwarding core between a pool of clients and a member that serves one request at a time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ebb_gateway::forward::{ClientId, Forwarder, Patience, Reply, Sending, Shell, Submission, Tag};
use ebb_gateway::wire::{Answer, CopyId, Forward, Verdict};
use ebb_protocol::operation::{HOLD, Keys, Operation, Session};
use ebb_protocol::store::ReadError;
use ebb_protocol::{MemberId, Time};
use serde::Serialize;

/// The member serves one request in each.
const TICK: Duration = Duration::from_millis(1);
const PEAK: usize = 1000;
/// Slots from here on need nothing of which the member is short.
const EASY: u16 = 10_000;

#[derive(Serialize)]
struct Write(u16);

impl Operation for Write {
    type Reply = ();

    fn slot(&self) -> u16 {
        self.0
    }

    fn may_write(&self) -> bool {
        true
    }

    fn run(&self, _: &mut dyn Keys) -> Result<(), ReadError> {
        unreachable!("a gateway runs nothing")
    }
}

#[derive(Debug, Default)]
struct Tally {
    served: usize,
    refused: usize,
    slowest: Duration,
    slowest_refusal: Duration,
}

#[derive(Default)]
struct Outside {
    now: Time,
    primary: MemberId,
    is_stalled: bool,
    /// What each answer takes beside its time in the queue.
    delay: Duration,
    queue: VecDeque<(Time, CopyId)>,
    answers: BTreeMap<Time, Vec<(CopyId, Duration)>>,
    /// As it does with requests that wait for its disk.
    gives_back: bool,
    /// As it does when it only waits for a processor.
    reports_no_queue: bool,
    tally: Tally,
}

impl Outside {
    fn serve(&mut self, came: Time, id: CopyId) {
        self.answers
            .entry(self.now + self.delay + TICK)
            .or_default()
            .push((id, (self.now - came) * u32::from(!self.reports_no_queue)));
    }
}

impl Shell<Write> for Outside {
    fn primary(&self, _: u16) -> Option<MemberId> {
        Some(self.primary)
    }

    fn dial(&mut self, _: MemberId) {}

    fn hang_up(&mut self, _: MemberId) {}

    fn send(&mut self, _: MemberId, forward: &Forward<&Write>) {
        match forward.stamp.slot {
            EASY.. => self.serve(self.now, forward.id),
            _ => self.queue.push_back((self.now, forward.id)),
        }
    }

    fn reply(&mut self, _: ClientId, came: Tag, reply: Reply) {
        let (count, slowest) = match reply {
            Reply::Done(_) => (&mut self.tally.served, &mut self.tally.slowest),
            Reply::Overloaded => (&mut self.tally.refused, &mut self.tally.slowest_refusal),
            other => panic!("{other:?}"),
        };
        (*count, *slowest) = (*count + 1, (*slowest).max(self.now - Time::from_millis(came)));
    }
}

struct Gateway {
    core: Forwarder<Write>,
    outside: Outside,
    clients: ClientId,
    /// For each request that queues.
    easy_requests: u16,
    /// How long each client has waited for its login.
    connecting: Duration,
}

impl Gateway {
    fn new() -> Self {
        let mut core = Forwarder::new(Session { generation: 5, id: 7 });
        [0, 1].into_iter().for_each(|member| core.link_opened(MemberId(member)));
        Self { core, outside: Outside::default(), clients: 0, easy_requests: 0, connecting: Duration::ZERO }
    }

    fn submit(&mut self, slots: impl Iterator<Item = u16>, sending: Sending) {
        let now = self.outside.now;
        let began = now.saturating_sub(self.connecting).as_millis() as Tag;
        let submission = |slot| Submission { sending, ..Submission::new(began, Write(slot), now) };
        self.clients += 1;
        self.core.note_login(self.clients, self.connecting);
        self.core.set_patience(self.clients, Patience::of(Duration::from_secs(30)));
        self.core.submit(self.clients, &mut slots.map(submission).collect());
    }

    fn offer(&mut self, rate: usize, millis: usize) -> Tally {
        for tick in 0..millis {
            self.outside.now += TICK;
            let now = self.outside.now;
            self.core.set_time(now);
            for _ in tick * rate / 1000..(tick + 1) * rate / 1000 {
                self.submit([(self.clients % u64::from(EASY)) as u16].into_iter(), Sending::Begins);
                self.submit(EASY..EASY + self.easy_requests, Sending::Begins);
            }
            while let Some((came, id)) =
                self.outside.queue.pop_front_if(|(came, _)| self.outside.gives_back && now >= *came + HOLD)
            {
                self.outside.serve(came, id);
            }
            if let Some((came, id)) = self.outside.queue.pop_front_if(|_| !self.outside.is_stalled) {
                self.outside.serve(came, id);
            }
            for (id, queued) in self.outside.answers.remove(&now).unwrap_or_default() {
                let is_late = self.outside.gives_back && queued >= HOLD;
                let verdict = if is_late { Verdict::Late } else { Verdict::Done("+OK\r\n".into()) };
                let serials = Default::default();
                self.core.receive(self.outside.primary, Answer { id, verdict, clock: now, serials, queued });
            }
            self.core.flush(&mut self.outside);
        }
        std::mem::take(&mut self.outside.tally)
    }
}

#[test]
fn an_overload_is_served_at_the_peak_and_ends_with_its_load() {
    for (times, easy_requests) in [(2, 0), (5, 0), (10, 0), (5, 4)] {
        let mut gateway = Gateway { easy_requests, ..Gateway::new() };
        gateway.offer(PEAK / 2, 1000);
        gateway.offer(times * PEAK, 3000);
        let during = gateway.offer(times * PEAK, 3000);
        assert!(during.served >= 3 * PEAK && during.slowest < Duration::from_secs(1), "{times}: {during:?}");
        assert!(during.refused > 0 && during.slowest_refusal.is_zero(), "{times}: {during:?}");
        gateway.offer(PEAK / 2, 2000);
        let after = gateway.offer(PEAK / 2, 1000);
        assert!(after.refused == 0 && after.slowest <= 2 * TICK, "{times}: {after:?}");
    }
}

#[test]
fn a_crowds_requests_are_served_or_refused_within_a_second_of_their_connections() {
    let mut gateway = Gateway::new();
    gateway.outside.reports_no_queue = true;
    gateway.offer(PEAK / 2, 1000);
    gateway.connecting = Duration::from_millis(300);
    let during = gateway.offer(5 * PEAK, 5000);
    assert!(during.served >= 4 * PEAK && during.refused >= 15 * PEAK, "{during:?}");
    assert!(during.slowest.max(during.slowest_refusal) < Duration::from_millis(800), "{during:?}");
    gateway.connecting = Duration::ZERO;
    gateway.offer(PEAK / 2, 3000);
    assert!(!gateway.core.has_a_crowd() && gateway.offer(PEAK / 2, 1000).refused == 0);
}

#[test]
fn a_crowd_is_not_refused_for_a_stall_or_a_distant_member() {
    for (stall, delay) in [(1500, 0), (0, 300)] {
        let mut gateway = Gateway::new();
        gateway.outside.delay = Duration::from_millis(delay);
        gateway.offer(PEAK / 2, 3000);
        (gateway.connecting, gateway.outside.is_stalled) = (Duration::from_millis(150), true);
        assert_eq!(gateway.offer(PEAK / 2, stall).refused, 0);
        gateway.outside.is_stalled = false;
        let after = gateway.offer(PEAK / 2, 5000);
        assert!(gateway.core.has_a_crowd() && after.refused == 0, "{stall}, {delay}: {after:?}");
    }
}

#[test]
fn a_violent_spike_leaves_no_backlog() {
    let mut gateway = Gateway::new();
    gateway.offer(PEAK / 2, 1000);
    gateway.offer(20 * PEAK, 1000);
    gateway.offer(PEAK / 2, 2000);
    let after = gateway.offer(PEAK / 2, 1000);
    assert!(after.refused == 0 && after.slowest <= 2 * TICK, "{after:?}");
}

#[test]
fn dear_requests_that_a_wide_window_let_in_do_not_go_round_for_long() {
    let mut gateway = Gateway::new();
    gateway.outside.gives_back = true;
    gateway.submit(EASY..EASY + 5000, Sending::Bulk);
    gateway.offer(0, 100);
    gateway.offer(100 * PEAK, 100);
    gateway.offer(0, 2000);
    assert!(gateway.outside.queue.is_empty());
}

#[test]
fn the_backlog_of_a_stall_is_served_by_the_same_member_or_the_next() {
    for (stall, next) in [(450, 0), (1500, 0), (5000, 0), (1500, 1), (5000, 1)] {
        let mut gateway = Gateway::new();
        gateway.offer(PEAK * 4 / 5, 1000);
        gateway.outside.is_stalled = true;
        assert_eq!(gateway.offer(PEAK * 4 / 5, stall).refused, 0);
        gateway.outside.queue.retain(|_| next == 0);
        (gateway.outside.is_stalled, gateway.outside.primary) = (false, MemberId(next));
        gateway.core.routes_changed();
        let catching_up = gateway.offer(PEAK * 4 / 5, 4 * stall);
        assert!(catching_up.refused == 0 && catching_up.served >= 4 * stall - 50, "{stall}: {catching_up:?}");
    }
}

#[test]
fn the_backlog_of_a_restart_is_served_though_demand_has_just_risen() {
    for (before, is_overload) in [(PEAK * 3 / 5, false), (5 * PEAK, true)] {
        let mut gateway = Gateway::new();
        gateway.offer(PEAK / 5, 8000);
        gateway.offer(before, if is_overload { 3000 } else { 500 });
        gateway.outside.is_stalled = true;
        gateway.outside.queue.clear();
        gateway.outside.answers.clear();
        gateway.core.link_closed(MemberId(0));
        gateway.offer(before, 2000);
        gateway.outside.is_stalled = false;
        gateway.core.link_opened(MemberId(0));
        assert_eq!(gateway.offer(before, 4000).refused > 0, is_overload);
        let after = gateway.offer(before, 1000);
        assert!(after.slowest < Duration::from_secs(1), "{after:?}");
    }
}

#[test]
fn a_bulk_load_is_slowed_down_and_others_pass_it() {
    let mut gateway = Gateway::new();
    gateway.submit(0..8000, Sending::Bulk);
    gateway.offer(0, 3000);
    gateway.submit(0..1000, Sending::Bulk);
    gateway.submit(EASY..EASY + 1, Sending::Begins);
    assert_eq!(gateway.offer(0, 100).served, 101);
    assert!(gateway.outside.queue.len() <= 300);
    assert_eq!(gateway.offer(PEAK / 4, 10_000).refused, 0);
    assert!(gateway.outside.queue.len() <= 1, "all of it was served");
}

#[test]
fn the_requests_of_clients_that_have_left_never_reach_the_member() {
    let mut gateway = Gateway::new();
    (0..10).for_each(|_| gateway.submit(0..1000, Sending::Bulk));
    gateway.offer(0, 3000);
    (1..=10).for_each(|client| gateway.core.close(client));
    gateway.offer(0, 300);
    assert!(gateway.outside.queue.is_empty());
}

#[test]
fn a_member_that_is_slow_without_a_queue_is_not_taken_for_overloaded() {
    let mut gateway = Gateway::new();
    gateway.outside.delay = Duration::from_millis(600);
    let tally = gateway.offer(400, 10_000);
    assert!(tally.refused == 0 && tally.slowest <= gateway.outside.delay + 2 * TICK, "{tally:?}");
}

#[test]
fn a_stalled_shard_that_fills_the_window_holds_up_the_members_others_only_briefly() {
    let mut gateway = Gateway::new();
    gateway.outside.is_stalled = true;
    gateway.submit(0..5000, Sending::Bulk);
    gateway.submit(EASY..EASY + 50, Sending::Begins);
    assert_eq!(gateway.offer(0, 350).served, 50);
}
