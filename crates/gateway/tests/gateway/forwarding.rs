//! The forwarding core, with the test playing clients and members. The simulator runs it against real shards.

use std::time::Duration;

use bytes::Bytes;
use ebb_gateway::forward::{
    ClientId, Forwarder, PATIENCE, Patience, REPLY_DROPPED, Reply, ReplyRoom, Shell, Submission, Tag, Unread,
};
use ebb_gateway::moves::FREEZE;
use ebb_gateway::wire::{Answer, Forward, Verdict};
use ebb_protocol::operation::{Keys, Operation, Serials, Session, TOO_FEW_ZONES};
use ebb_protocol::store::ReadError;
use ebb_protocol::{MemberId, Time};
use serde::Serialize;

const HERE: MemberId = MemberId(1);
const THERE: MemberId = MemberId(2);
/// A client whose requests are carried rather than redirected.
const UNWILLING: ClientId = 99;
/// The members' clocks, of the gateway's.
const AHEAD: Duration = Duration::from_secs(1000);
const OK: Bytes = Bytes::from_static(b"+OK\r\n");

/// With a slot, and for a write a value.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
enum Op {
    Get(u16),
    Set(u16, u32),
    GetDel(u16),
}

impl Operation for Op {
    type Reply = ();

    fn slot(&self) -> u16 {
        let (Op::Get(slot) | Op::Set(slot, _) | Op::GetDel(slot)) = self;
        *slot
    }

    fn may_write(&self) -> bool {
        !matches!(self, Op::Get(_))
    }

    fn may_return_values(&self) -> bool {
        !matches!(self, Op::Set(..))
    }

    fn run(&self, _: &mut dyn Keys) -> Result<(), ReadError> {
        unreachable!("a gateway runs nothing")
    }
}

#[derive(Default)]
struct Outside {
    primary: MemberId,
    dials: Vec<MemberId>,
    sent: Vec<(MemberId, Forward<Op>)>,
    replies: Vec<Reply>,
}

impl Shell<Op> for Outside {
    fn primary(&self, _: u16) -> Option<MemberId> {
        Some(self.primary)
    }

    fn dial(&mut self, member: MemberId) {
        self.dials.push(member);
    }

    fn hang_up(&mut self, _: MemberId) {}

    fn send(&mut self, member: MemberId, &Forward { id, stamp, age_micros, sent, operation }: &Forward<&Op>) {
        self.sent.push((member, Forward { id, stamp, age_micros, sent, operation: operation.copied() }));
    }

    fn reply(&mut self, _: ClientId, _: Tag, reply: Reply) {
        self.replies.push(reply);
    }
}

/// With serials that rise with the request's number.
fn answer_to(forward: &Forward<Op>, verdict: Verdict, now: Time) -> Answer {
    let serials = Serials { arrived: 10 * forward.id.request, wanted: 10 * forward.id.request + 1 };
    Answer { id: forward.id, verdict, clock: now + AHEAD, serials, queued: Duration::ZERO }
}

struct Gateway {
    core: Forwarder<Op>,
    outside: Outside,
    now: Time,
    due: Option<Time>,
}

impl Gateway {
    fn new() -> Self {
        let mut core = Forwarder::new(Session { generation: 5, id: 0x1234_5678_9abc });
        [HERE, THERE].into_iter().for_each(|member| core.link_opened(member));
        Self { core, outside: Outside { primary: HERE, ..Outside::default() }, now: Time::ZERO, due: None }
    }

    fn flush(&mut self) {
        self.due = self.core.flush(&mut self.outside);
    }

    /// `elsewhere` lists the slots that belong to another gateway.
    fn submit(&mut self, client: ClientId, ops: impl IntoIterator<Item = Op>, elsewhere: &[u16]) {
        let submission = |op: Op| Submission {
            is_elsewhere: elsewhere.contains(&op.slot()),
            is_redirectable: client != UNWILLING,
            ..Submission::new(0, op, self.now)
        };
        self.core.submit(client, &mut ops.into_iter().map(submission).collect());
        self.flush();
    }

    /// Answers all that has been sent, and returns it.
    fn answer(&mut self, verdict: Verdict) -> Vec<(MemberId, Forward<Op>)> {
        let sent = std::mem::take(&mut self.outside.sent);
        for (member, forward) in &sent {
            self.core.receive(*member, answer_to(forward, verdict.clone(), self.now));
        }
        self.flush();
        sent
    }

    /// Flushes only when the core asks for it. Every dial fails.
    fn wait(&mut self, length: Duration, mut meanwhile: impl FnMut(&mut Self)) -> usize {
        let (end, mut dials) = (self.now + length, 0);
        loop {
            meanwhile(self);
            if let Some(member) = self.outside.dials.pop() {
                dials += 1;
                self.core.link_closed(member);
            } else {
                self.now = self.due.unwrap_or(end).min(end);
                self.core.set_time(self.now);
            }
            self.flush();
            if self.now == end {
                return dials;
            }
        }
    }

    fn refuse_for(&mut self, length: Duration) {
        self.wait(length, |gateway| {
            while !gateway.outside.sent.is_empty() {
                gateway.answer(Verdict::Unavailable("no primary".into()));
            }
        });
    }

    fn replies(&mut self) -> Vec<Reply> {
        std::mem::take(&mut self.outside.replies)
    }
}

#[test]
fn a_write_follows_its_shard_to_another_member_under_the_same_number() {
    let mut gateway = Gateway::new();
    gateway.submit(1, [Op::Set(7, 1)], &[]);
    let first = gateway.outside.sent.remove(0).1;
    gateway.outside.primary = THERE;
    gateway.core.routes_changed();
    gateway.flush();
    let [(THERE, second)] = &gateway.answer(Verdict::Done(OK))[..] else { panic!("it is sent once more") };
    let (first, second) = (first.stamp.turn.unwrap(), second.stamp.turn.unwrap());
    assert!(first.number == second.number && !first.is_repeat && second.is_repeat);
    assert_eq!(gateway.replies(), [Reply::Done(OK)]);
    gateway.wait(2 * PATIENCE, |_| {});
    assert_eq!(gateway.due, None, "an idle gateway needs no timer");
}

#[test]
fn a_write_waits_for_no_small_read_which_is_sent_anew_ahead_of_it() {
    let mut gateway = Gateway::new();
    gateway.submit(1, [Op::Get(7), Op::Get(7)], &[]);
    gateway.submit(1, [Op::Set(7, 1)], &[]);
    let numbered = gateway.outside.sent.split_off(2);
    let order =
        numbered.iter().map(|(_, it)| (it.operation.unwrap(), it.stamp.turn.unwrap().number, it.stamp.after));
    assert_eq!(Vec::from_iter(order), [(Op::Get(7), 1, 0), (Op::Get(7), 2, 1), (Op::Set(7, 1), 3, 2)]);
    gateway.answer(Verdict::Done("may have seen the write".into()));
    assert!(gateway.replies().is_empty() && gateway.outside.sent.is_empty());
    let large = Bytes::from(vec![0; 1 << 20]);
    gateway.outside.sent = numbered;
    gateway.answer(Verdict::Done(large.clone()));
    assert!(gateway.replies() == vec![Reply::Done(large); 3]);

    gateway.submit(1, [Op::Get(7)], &[]);
    gateway.submit(1, [Op::Set(7, 2)], &[]);
    assert_eq!(gateway.answer(Verdict::Done(OK)).len(), 1, "this client's replies are too large to log");
}

#[test]
fn a_member_that_the_map_shows_to_be_back_is_dialled_at_once() {
    let mut gateway = Gateway::new();
    gateway.core.link_closed(HERE);
    gateway.submit(1, [Op::Set(7, 1)], &[]);
    gateway.wait(PATIENCE / 4, |_| {});
    assert_eq!(gateway.outside.dials, []);
    gateway.core.member_returned(HERE);
    gateway.flush();
    assert_eq!(gateway.outside.dials, [HERE]);
}

#[test]
fn no_request_gets_a_refusal_on_which_clients_resend() {
    let mut gateway = Gateway::new();
    gateway.submit(1, [Op::Set(7, 1)], &[]);
    gateway.refuse_for(PATIENCE);
    assert_eq!(gateway.replies(), [Reply::Dropped("no primary".into())]);

    gateway.submit(1, (0..1100).map(|value| Op::Set(7, value)), &[]);
    gateway.refuse_for(PATIENCE);
    let replies = gateway.replies();
    assert!(replies.len() == 1100 && replies.iter().all(|reply| matches!(reply, Reply::Dropped(_))));

    gateway.submit(1, [Op::Set(7, 1)], &[]);
    gateway.answer(Verdict::Uncertain);
    gateway.refuse_for(PATIENCE);
    assert_eq!(gateway.replies(), [Reply::Uncertain]);
}

#[test]
fn a_frozen_member_delays_no_reply_past_the_clients_patience() {
    let mut gateway = Gateway::new();
    gateway.core.set_patience(3, Patience::of(2 * PATIENCE));
    [Op::Set(7, 1), Op::Get(7), Op::Get(8)]
        .into_iter()
        .zip(1..)
        .for_each(|(op, id)| gateway.submit(id, [op], &[]));
    gateway.wait(PATIENCE, |_| {});
    assert!(matches!(&gateway.replies()[..], [Reply::Uncertain, Reply::Dropped(_)]));
    gateway.wait(PATIENCE, |_| {});
    assert!(matches!(&gateway.replies()[..], [Reply::Dropped(_)]));
}

#[test]
fn a_client_may_wait_long_for_a_primary_and_still_hear_soon_of_lost_zones() {
    let mut gateway = Gateway::new();
    gateway.core.set_patience(1, Patience { usual: 4 * PATIENCE, ..Patience::of(PATIENCE) });
    gateway.submit(1, [Op::Set(7, 1)], &[]);
    gateway.refuse_for(2 * PATIENCE);
    assert_eq!(gateway.replies(), []);
    gateway.wait(PATIENCE / 4, |gateway| drop(gateway.answer(Verdict::Done(OK))));
    assert_eq!(gateway.replies(), [Reply::Done(OK)]);

    gateway.submit(1, [Op::Set(7, 2)], &[]);
    gateway.wait(PATIENCE, |gateway| {
        while !gateway.outside.sent.is_empty() {
            gateway.answer(Verdict::Unavailable(TOO_FEW_ZONES.into()));
        }
    });
    assert_eq!(gateway.replies(), [Reply::Dropped(TOO_FEW_ZONES.into())]);
}

#[test]
fn a_slow_pipeline_goes_on_for_as_long_as_its_client_gets_replies() {
    let mut gateway = Gateway::new();
    gateway.submit(1, (0..5).map(|value| Op::Set(7, value)), &[]);
    for (member, forward) in std::mem::take(&mut gateway.outside.sent) {
        gateway.wait(PATIENCE / 2, |_| {});
        gateway.core.receive(member, answer_to(&forward, Verdict::Done(OK), gateway.now));
    }
    gateway.flush();
    assert_eq!(gateway.replies(), vec![Reply::Done(OK); 5]);
}

#[test]
fn a_thousand_clients_make_no_more_dials_than_one() {
    let dials = |clients: u16| {
        let mut gateway = Gateway::new();
        gateway.core.link_closed(HERE);
        (0..clients).for_each(|client| gateway.submit(client.into(), [Op::Set(client, 1)], &[]));
        gateway.wait(Duration::from_secs(3), |_| {})
    };
    assert!(dials(1000) == dials(1) && dials(1) < 20, "{}", dials(1));
}

#[test]
fn members_that_redirect_to_each_other_are_asked_little_more_than_once_for_each_request() {
    let (mut gateway, mut forwards) = (Gateway::new(), 0);
    for client in 0..1000 {
        gateway.submit(client, [if client % 2 == 0 { Op::Set(7, 1) } else { Op::Get(7) }], &[]);
        gateway.wait(Duration::from_millis(3), |gateway| {
            for (member, forward) in std::mem::take(&mut gateway.outside.sent) {
                let verdict = Verdict::Moved(Some(if member == HERE { THERE } else { HERE }));
                gateway.core.receive(member, answer_to(&forward, verdict, gateway.now));
                forwards += 1;
            }
        });
    }
    assert!(forwards < 1000, "{forwards}");
    gateway.wait(
        Duration::from_millis(300),
        |gateway| {
            while !gateway.answer(Verdict::Done(OK)).is_empty() {}
        },
    );
    assert_eq!(gateway.replies(), vec![Reply::Done(OK); 1000]);
}

#[test]
fn a_shard_that_refuses_writes_is_still_read() {
    let mut gateway = Gateway::new();
    gateway.submit(1, [Op::Set(7, 1)], &[]);
    gateway.refuse_for(Duration::from_secs(1));
    gateway.submit(2, [Op::Get(7)], &[]);
    let read = gateway.outside.sent.pop().unwrap().1;
    assert_eq!((read.operation, read.stamp.after, read.stamp.turn), (Some(Op::Get(7)), 0, None));
}

#[test]
fn reads_and_writes_of_one_pipeline_go_in_one_round_trip() {
    let mut gateway = Gateway::new();
    gateway.submit(1, [Op::Get(7), Op::Set(7, 1), Op::Get(7)], &[]);
    let stamps =
        gateway.outside.sent.iter().map(|(_, it)| (it.stamp.after, it.stamp.turn.map(|turn| turn.number)));
    assert!(stamps.eq([(0, Some(1)), (1, Some(2)), (2, None)]));
}

#[test]
fn a_forgotten_session_is_renewed_unless_its_write_is_in_doubt() {
    let mut gateway = Gateway::new();
    gateway.submit(1, [Op::Set(7, 1)], &[]);
    gateway.answer(Verdict::Forgotten { newest: 80 });
    assert_eq!(gateway.answer(Verdict::Uncertain)[0].1.stamp.session.generation, 81);
    gateway.wait(Duration::from_millis(50), |_| {});
    gateway.answer(Verdict::Forgotten { newest: 200 });
    assert_eq!(gateway.replies(), [Reply::Uncertain]);
}

#[test]
fn a_generation_that_a_slot_finds_too_high_is_lowered_there_alone() {
    let mut gateway = Gateway::new();
    let generation = |sent: &[(MemberId, Forward<Op>)]| sent[0].1.stamp.session.generation;
    gateway.submit(1, [Op::Set(7, 1)], &[]);
    for newest in [1 << 40, 5000] {
        gateway.answer(Verdict::Forgotten { newest });
        gateway.wait(Duration::from_millis(50), |_| {});
    }
    assert_eq!(generation(&gateway.answer(Verdict::Done("+OK".into()))), 5001);
    gateway.submit(1, [Op::Set(8, 1)], &[]);
    assert!(generation(&gateway.answer(Verdict::Done("+OK".into()))) > 1 << 40);
}

#[test]
fn the_dedup_record_of_a_large_reply_is_dropped_soon() {
    let mut gateway = Gateway::new();
    gateway.submit(1, [Op::Set(7, 1)], &[]);
    gateway.answer(Verdict::Done(vec![0; 1 << 20].into()));
    gateway.wait(Duration::from_secs(2), |_| {});
    let [(HERE, release)] = &gateway.answer(Verdict::Done(Bytes::new()))[..] else { panic!("one is sent") };
    assert!(release.operation.is_none() && release.stamp.turn.unwrap().oldest_open == 2);
    gateway.wait(PATIENCE, |_| {});
    assert!(gateway.outside.sent.is_empty() && gateway.due.is_none());
}

#[test]
fn a_pipeline_is_forwarded_wherever_its_slots_are() {
    let mut gateway = Gateway::new();
    for elsewhere in [&[8][..], &[7, 8]] {
        gateway.submit(1, [Op::Set(7, 1), Op::Set(8, 1)], elsewhere);
        gateway.answer(Verdict::Done(OK));
        assert_eq!(gateway.replies(), vec![Reply::Done(OK); 2]);
    }
}

#[test]
fn a_slot_is_not_redirected_while_a_write_that_was_left_in_doubt_may_still_run() {
    let mut gateway = Gateway::new();
    gateway.submit(1, [Op::Set(7, 1)], &[]);
    gateway.wait(PATIENCE, |_| {});
    gateway.outside.sent.clear();
    gateway.submit(1, [Op::Set(7, 2)], &[7]);
    gateway.answer(Verdict::Done(OK));
    gateway.submit(1, [Op::Set(7, 3)], &[7]);
    assert_eq!(gateway.replies(), [Reply::Uncertain, Reply::Done(OK), Reply::Moved { slot: 7 }]);
}

#[test]
fn a_slot_that_comes_back_is_never_served_ahead_of_its_redirected_requests() {
    let mut gateway = Gateway::new();
    gateway.submit(1, [Op::Set(7, 1)], &[7]);
    gateway.submit(1, [Op::Set(7, 2), Op::Set(7, 3)], &[7]);
    gateway.submit(1, [Op::Set(7, 4), Op::Set(7, 5)], &[]);
    // Nothing tells these from the rest of a pipeline whose sender was held up.
    [1, 1, 4].into_iter().for_each(|value| gateway.submit(1, [Op::Set(7, value)], &[]));
    assert_eq!(gateway.replies(), vec![Reply::Moved { slot: 7 }; 8]);
    gateway.submit(1, [Op::Set(8, 1)], &[]);
    gateway.submit(2, [Op::Set(7, 1)], &[]);
    assert_eq!(gateway.outside.sent.len(), 2);
}

#[test]
fn a_request_behind_a_redirected_one_is_redirected_too() {
    let mut gateway = Gateway::new();
    gateway.submit(UNWILLING, [Op::Set(7, 0)], &[7]);
    assert_eq!(gateway.answer(Verdict::Done(OK)).len(), 1);
    gateway.replies();
    gateway.submit(1, [Op::Set(7, 1)], &[7]);
    gateway.submit(1, [Op::Set(7, 1), Op::Get(7), Op::Get(8)], &[7]);
    assert_eq!(gateway.replies(), vec![Reply::Moved { slot: 7 }; 3]);
}

#[test]
fn redirects_on_many_slots_hold_up_no_other_slot() {
    let mut gateway = Gateway::new();
    (1..2000).for_each(|slot| gateway.submit(1, [Op::Get(slot)], &[slot]));
    gateway.answer(Verdict::Done(OK));
    gateway.replies();
    gateway.submit(1, [Op::Get(1), Op::Set(0, 1), Op::Set(0, 2)], &[1]);
    assert_eq!((gateway.replies(), gateway.outside.sent.len()), (vec![Reply::Moved { slot: 1 }], 2));
}

#[test]
fn a_client_with_one_deadline_for_a_pipeline_has_every_reply_by_then() {
    let mut gateway = Gateway::new();
    gateway.core.set_patience(1, Patience { is_renewed: false, ..Patience::of(PATIENCE) });
    gateway.submit(1, [Op::Get(7), Op::Get(8)], &[]);
    gateway.wait(PATIENCE / 2, |_| {});
    let (member, first) = gateway.outside.sent.remove(0);
    gateway.core.receive(member, answer_to(&first, Verdict::Done(OK), gateway.now));
    gateway.wait(PATIENCE / 2, |_| {});
    assert!(matches!(&gateway.replies()[..], [Reply::Done(_), Reply::Dropped(_)]));
}

#[test]
fn a_slow_reader_gets_its_large_replies_as_it_has_room_and_before_a_later_write_runs() {
    const LARGE: usize = 1 << 20;
    let (mut gateway, large) = (Gateway::new(), Bytes::from(vec![0; LARGE]));
    gateway.core.set_unread_limit(4 * LARGE);
    gateway.submit(1, [Op::Get(7); 100], &[]);
    gateway.submit(1, [Op::Set(7, 1)], &[]);
    let mut asked = 0;
    for _ in 0..25 {
        assert!(gateway.outside.sent.iter().all(|(_, it)| it.operation == Some(Op::Get(7))));
        asked += gateway.answer(Verdict::Done(large.clone())).len();
        assert_eq!(gateway.replies(), vec![Reply::Done(large.clone()); 4]);
        if gateway.outside.sent.is_empty() {
            gateway.wait(2 * PATIENCE, |_| {});
            gateway.core.note_unread(1, Unread::default());
            gateway.flush();
        }
    }
    assert!(asked < 200, "{asked}");
    assert_eq!(gateway.answer(Verdict::Done(OK))[0].1.operation, Some(Op::Set(7, 1)));
    assert_eq!(gateway.replies(), [Reply::Done(OK)]);
}

#[test]
fn a_write_is_given_up_only_once_its_copies_have_expired() {
    let mut gateway = Gateway::new();
    gateway.core.set_patience(1, Patience::of(4 * PATIENCE));
    gateway.submit(1, [Op::Set(7, 1)], &[]);
    let lifetime = |(_, forward): &(MemberId, Forward<Op>)| forward.stamp.turn.unwrap().lifetime;
    assert_eq!(lifetime(&gateway.answer(Verdict::Late)[0]).expires, Time::ZERO, "the clock was unknown");
    let expires = lifetime(&gateway.outside.sent[0]).expires - AHEAD;
    assert!(expires > 2 * PATIENCE / 3);
    gateway.core.set_patience(1, Patience::of(PATIENCE / 3));
    gateway.wait(expires, |_| {});
    assert_eq!(gateway.replies(), []);
    gateway.wait(PATIENCE, |_| {});
    assert_eq!(gateway.replies(), [Reply::Uncertain]);
}

#[test]
fn nothing_that_was_open_before_a_freeze_is_sent_after_it() {
    let mut gateway = Gateway::new();
    gateway.core.set_patience(1, Patience::of(10 * PATIENCE));
    gateway.submit(1, [Op::Set(7, 1), Op::Set(8, 1), Op::Set(9, 1), Op::Get(10)], &[]);
    let sent = std::mem::take(&mut gateway.outside.sent);
    gateway.now += FREEZE;
    gateway.core.set_time(gateway.now);
    gateway.core.note_freeze();
    for (slot, verdict) in [(7, Verdict::Done(OK)), (8, Verdict::Late)] {
        let (_, forward) = sent.iter().find(|(_, it)| it.stamp.slot == slot).unwrap();
        gateway.core.receive(HERE, answer_to(forward, verdict, gateway.now));
    }
    gateway.flush();
    gateway.outside.primary = THERE;
    gateway.core.routes_changed();
    gateway.wait(PATIENCE / 10, |_| {});
    let unrun = || Reply::Dropped("the gateway stood still".into());
    assert_eq!(gateway.replies(), [unrun(), Reply::Done(OK), unrun(), Reply::Uncertain]);
    assert!(gateway.outside.sent.is_empty());
}

#[test]
fn a_gateway_that_closes_gives_a_write_up_once_its_copies_have_expired() {
    let mut gateway = Gateway::new();
    gateway.core.set_patience(1, Patience::of(4 * PATIENCE));
    gateway.submit(1, [Op::Set(7, 1)], &[]);
    gateway.answer(Verdict::Late);
    let expires = gateway.outside.sent[0].1.stamp.turn.unwrap().lifetime.expires - AHEAD;
    gateway.core.close_within(Some(expires / 2));
    gateway.wait(expires, |_| {});
    assert_eq!(gateway.replies(), []);
    gateway.wait(PATIENCE - expires, |_| {});
    assert_eq!(gateway.replies(), [Reply::Uncertain]);
}

#[test]
fn a_preview_is_the_reply_only_once_its_request_has_run() {
    let mut gateway = Gateway::new();
    gateway.submit(1, [Op::Set(7, 1)], &[]);
    gateway.answer(Verdict::Preview { reply: "old".into(), digest: 1 });
    gateway.answer(Verdict::Preview { reply: "new".into(), digest: 2 });
    assert_eq!(gateway.replies(), []);
    assert_eq!(gateway.answer(Verdict::AsPreviewed(2))[0].1.stamp.turn.unwrap().previewed, Some(2));
    assert_eq!(gateway.replies(), [Reply::Done("new".into())]);
}

#[test]
fn a_write_runs_only_if_there_is_room_for_its_reply() {
    let mut gateway = Gateway::new();
    gateway.core.set_reply_room(ReplyRoom::new(30 << 20));
    gateway.submit(1, [Op::GetDel(1), Op::GetDel(2), Op::Set(3, 1)], &[]);
    let wanted =
        gateway.answer(Verdict::Done(OK)).into_iter().map(|it| it.1.stamp.turn.unwrap().wants_preview);
    assert_eq!((Vec::from_iter(wanted), gateway.replies().len()), (vec![false, true, false], 3));

    let value = Bytes::from(vec![0; 10_000]);
    gateway.core.set_reply_room(ReplyRoom::new(15_000));
    for _ in 0..2 {
        gateway.submit(1, [Op::GetDel(1), Op::GetDel(2)], &[]);
        gateway.answer(Verdict::Preview { reply: value.clone(), digest: 1 });
        assert_eq!(gateway.answer(Verdict::AsPreviewed(1)).len(), 1);
        assert!(matches!(&gateway.replies()[..], [Reply::Dropped(_), Reply::Done(it)] if *it == value));
    }
}

/// A client sends 900 `GETDEL`s on one slot, of which the first `small` have small values. Once they have run, another
/// client writes there. Returns the round trips that the other waits, and those that all take.
fn round_trips_beside_a_pipeline(room: usize, small: u64) -> (usize, usize) {
    let mut gateway = Gateway::new();
    gateway.core.set_reply_room(ReplyRoom::new(room));
    gateway.submit(1, [Op::GetDel(7); 900], &[]);
    let (value, mut ran) = (Bytes::from(vec![0; 6000]), 0);
    let (mut trips, mut began, mut ended) = (0, None, 0);
    while gateway.outside.replies.len() < 901 {
        if ran >= small && began.is_none() {
            began = Some(trips);
            gateway.submit(2, [Op::Set(7, 1)], &[]);
        }
        trips += usize::from(!gateway.outside.sent.is_empty());
        for (member, forward) in std::mem::take(&mut gateway.outside.sent) {
            let turn = forward.stamp.turn.unwrap();
            let verdict = match turn.previewed {
                _ if forward.stamp.after > ran => Verdict::Early,
                _ if forward.operation == Some(Op::Set(7, 1)) => {
                    ended = trips;
                    Verdict::Done(OK)
                }
                _ if turn.number <= small => Verdict::Done(OK),
                None if turn.wants_preview => Verdict::Preview { reply: value.clone(), digest: 1 },
                _ => Verdict::Done(value.clone()),
            };
            ran = if matches!(verdict, Verdict::Done(_)) { turn.number } else { ran };
            gateway.core.receive(member, answer_to(&forward, verdict, gateway.now));
        }
        gateway.now += Duration::from_millis(1);
        gateway.core.set_time(gateway.now);
        gateway.flush();
    }
    assert!(gateway.replies().iter().all(|reply| matches!(reply, Reply::Done(_))));
    (ended - began.unwrap(), trips)
}

#[test]
fn a_pipeline_of_writes_with_large_replies_does_not_hold_up_its_slot() {
    // There is room for 20 values of any size, and then for none.
    let (waited, all) = round_trips_beside_a_pipeline(480 << 20, 0);
    assert!(waited <= 2 && all <= 50, "{waited} of {all}");
    let (waited, _) = round_trips_beside_a_pipeline(1 << 20, 0);
    assert!(waited <= 20, "{waited}");
}

#[test]
fn room_for_replies_goes_to_a_slots_earliest_writes() {
    let (_, all) = round_trips_beside_a_pipeline(480 << 20, 400);
    assert!(all <= 60, "{all}");
}

#[test]
fn a_pipeline_of_writes_with_small_replies_needs_no_room() {
    let (_, all) = round_trips_beside_a_pipeline(1 << 20, 900);
    assert!(all <= 7, "{all}");
}

#[test]
fn event_loops_share_one_room_and_only_a_writes_reply_is_read_without_it() {
    let (room, mut loops) = (ReplyRoom::new(150_000), [(); 3].map(|()| Gateway::new()));
    let mut announced = Vec::new();
    for (gateway, operation) in loops.iter_mut().zip([Op::Get(1), Op::Get(1), Op::GetDel(1)]) {
        gateway.core.set_reply_room(room.clone());
        gateway.submit(1, [operation], &[]);
        let (member, forward) = gateway.outside.sent.pop().unwrap();
        announced.push((member, forward.id, gateway.core.announce(forward.id, false, 100_000)));
    }
    assert!(announced.iter().map(|it| it.2.reservation.is_some()).eq([true, false, true]));
    for (gateway, (member, id, long)) in loops.iter_mut().zip(announced) {
        let expected = if long.reservation.is_some() { OK } else { REPLY_DROPPED.into() };
        let (clock, serials, queued) = Default::default();
        gateway.core.receive_long(
            member,
            Answer { id, verdict: Verdict::Done(OK), clock, serials, queued },
            Some(long),
        );
        gateway.flush();
        assert_eq!(gateway.replies(), [Reply::Done(expected)]);
    }
    assert_eq!(room.free(), 150_000);
}

#[test]
fn a_link_stays_for_as_long_as_a_long_answer_keeps_arriving() {
    let mut gateway = Gateway::new();
    gateway.core.set_patience(1, Patience::of(Duration::from_secs(30)));
    gateway.submit(1, [Op::Get(1)], &[]);
    assert_eq!(gateway.wait(Duration::from_secs(15), |gateway| gateway.core.link_heard(HERE)), 0);
    assert!(gateway.wait(Duration::from_secs(7), |_| ()) > 0);
}

#[test]
fn a_gateway_that_lives_long_keeps_up_with_newer_ones() {
    let mut gateway = Gateway::new();
    [1, 3600].into_iter().for_each(|seconds| _ = gateway.wait(Duration::from_secs(seconds), |_| {}));
    gateway.submit(1, [Op::Set(7, 1)], &[]);
    assert_eq!(gateway.answer(Verdict::Done(OK))[0].1.stamp.session.generation, 3605);
    gateway.wait(Duration::from_secs(3600), |_| {});
    gateway.submit(1, [Op::Set(7, 2)], &[]);
    assert_eq!(gateway.answer(Verdict::Done(OK))[0].1.stamp.session.generation, 7205);
}

#[test]
fn news_of_other_shards_sends_no_write_back_to_a_former_primary_unless_the_map_goes_on_naming_it() {
    let mut gateway = Gateway::new();
    let receivers = |gateway: &Gateway| Vec::from_iter(gateway.outside.sent.iter().map(|(to, _)| *to));
    gateway.submit(1, [Op::Set(7, 1)], &[]);
    gateway.answer(Verdict::Moved(Some(THERE)));
    gateway.core.routes_changed();
    gateway.flush();
    assert_eq!(receivers(&gateway), [THERE]);
    gateway.wait(Duration::from_millis(1200), |_| {});
    assert_eq!(receivers(&gateway), [THERE, HERE]);
}

#[test]
fn a_copy_names_only_serials_of_the_connection_that_it_goes_on() {
    let mut gateway = Gateway::new();
    let serials = |gateway: &Gateway| gateway.outside.sent.last().unwrap().1.stamp.turn.unwrap().serials;
    gateway.submit(1, [Op::Set(7, 1)], &[]);
    gateway.answer(Verdict::Late);
    assert_eq!(serials(&gateway), Serials { arrived: 10, wanted: 11 });
    gateway.core.link_closed(HERE);
    gateway.core.link_opened(HERE);
    gateway.flush();
    assert_eq!(serials(&gateway), Serials::default());
    gateway.answer(Verdict::Late);
    gateway.outside.primary = THERE;
    gateway.core.routes_changed();
    gateway.flush();
    assert_eq!(serials(&gateway), Serials::default());
}

#[test]
fn no_write_runs_behind_one_of_its_pipeline_that_was_given_up_unless_it_is_in_doubt() {
    let mut gateway = Gateway::new();
    gateway.core.set_patience(1, Patience { is_for_all: true, ..Patience::of(PATIENCE) });
    for value in [1, 2] {
        gateway.submit(1, [Op::Set(7, value)], &[]);
        gateway.refuse_for(PATIENCE / 2);
    }
    assert_eq!(gateway.replies(), vec![Reply::Dropped("no primary".into()); 2]);
    gateway.submit(1, [Op::Set(7, 3)], &[]);
    gateway.answer(Verdict::Done(OK));
    assert_eq!(gateway.replies(), [Reply::Done(OK)]);
}

#[test]
fn the_answer_to_one_part_of_a_command_does_not_renew_the_wait_for_the_others() {
    let mut gateway = Gateway::new();
    let part =
        |slot| Submission { is_a_later_part: slot > 7, ..Submission::new(0, Op::Set(slot, 1), Time::ZERO) };
    gateway.core.submit(1, &mut vec![part(7), part(8)]);
    gateway.flush();
    gateway.outside.sent.truncate(1);
    gateway.wait(Duration::from_millis(400), |_| {});
    gateway.answer(Verdict::Done(OK));
    gateway.wait(PATIENCE - gateway.now, |_| {});
    assert_eq!(gateway.replies(), [Reply::Done(OK), Reply::Uncertain]);
}
