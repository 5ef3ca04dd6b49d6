//! A copy reaches the primary late: after a later write to another slot, during a consistent snapshot, or after a
//! recovery. Or it comes from a guest whose clock is far ahead.

use bytes::Bytes;
use ebb_gateway::wire::{Answer, CopyId, Forward, Verdict};
use ebb_member::core::{Command, Core, Guest, Identity, Outputs};
use ebb_protocol::backup::Hold;
use ebb_protocol::control::{Order, Report, ShardNews};
use ebb_protocol::format::Features;
use ebb_protocol::guests::{GuestKeys, Rights, TokenId};
use ebb_protocol::map::{ActiveEpoch, Epoch, Forced, MapUpdate, Proposal, Replica, ShardRecord};
use ebb_protocol::operation::{Keys, Lifetime, Operation, Serials, Session, Stamp, Turn};
use ebb_protocol::recovery::{Decision, next_era};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::first_rank;
use ebb_protocol::store::{Ranks, ReadError, Store};
use ebb_protocol::{BootId, DiskId, MemberId, ShardId, Time};
use ebb_replication::{MachineClock, Output};
use ebb_storage::{MemoryDisk, MemoryStore};

const BOOT: BootId = BootId(1);
const EXPIRES: Time = Time::from_secs(4);
const HOLD_LIMIT: Time = Time::from_millis(400);

/// On the one key of its slot. The reply is the value before.
struct Op {
    slot: u16,
    writes: Option<&'static str>,
}

impl Operation for Op {
    type Reply = Bytes;

    fn slot(&self) -> u16 {
        self.slot
    }

    fn may_write(&self) -> bool {
        self.writes.is_some()
    }

    fn run(&self, keys: &mut dyn Keys) -> Result<Bytes, ReadError> {
        let key = Bytes::from(self.slot.to_string());
        let before = keys.get(&key)?.unwrap_or_default();
        self.writes.into_iter().for_each(|value| keys.set(key.clone(), Some(value.into())));
        Ok(before)
    }
}

impl Command for Op {
    fn bytes(&self) -> usize {
        1
    }

    fn is_blind_write(&self) -> bool {
        true
    }

    fn encode(&self, reply: Bytes) -> Bytes {
        reply
    }
}

/// One shard, which the first member leads. The last two are spare.
struct Cluster {
    members: [Core<MemoryStore, Op>; 5],
    record: ShardRecord,
}

impl Cluster {
    fn new() -> Self {
        let members = [0, 1, 2, 3, 4].map(|id| {
            let (member, address) = (MemberId(id), ([127, 0, 0, 1], 1).into());
            let store = MemoryStore::open(MemoryDisk::empty(DiskId(1)), None, BOOT);
            let identity = Identity { member, boot: BOOT, address, config: Default::default() };
            Core::new(identity, store, Features::default())
        });
        let replica = |id| Replica { member: MemberId(id), boot: BOOT, disk: DiskId(1), full: true };
        let epoch = Epoch { number: 1, primary: MemberId(0), replicas: (0..3).map(replica).collect() };
        let record =
            ShardRecord { proposed: Some(Proposal { epoch, forced: Forced::No }), ..Default::default() };
        let mut cluster = Self { members, record };
        cluster.publish();
        cluster.run();
        cluster
    }

    fn publish(&mut self) {
        let map = MapUpdate {
            sharding: Sharding::even(1),
            shards: vec![self.record.clone()],
            ..Default::default()
        };
        self.members.iter_mut().for_each(|member| member.obey(Order::Map(map.clone())));
    }

    fn run(&mut self) -> Vec<Answer> {
        let mut outputs = Outputs::default();
        for from in (0..5).cycle().take(100) {
            self.members[from].store_mut().sync_all();
            self.members[from].flush(&mut outputs);
            for output in std::mem::take(&mut outputs.others) {
                match output {
                    Output::Send(to, message) => {
                        self.members[to.0 as usize].receive(MemberId(from as u32), BOOT, message)
                    }
                    Output::Report(Report::Shard {
                        news: ShardNews::Prepared { activation, .. }, ..
                    }) => {
                        let epoch = self.record.proposed.take().unwrap().epoch;
                        self.record.active = Some(ActiveEpoch { epoch, activation });
                        self.publish();
                    }
                    _ => {}
                }
            }
        }
        outputs.answers.into_iter().map(|(_, answer)| answer).collect()
    }

    /// In ticks, so that nobody takes another for silent.
    fn pass_time_until(&mut self, end: Time) {
        while self.members[0].now() < end {
            let now = end.min(self.members[0].now() + Time::from_millis(50));
            self.members.iter_mut().for_each(|member| member.set_time(now));
            self.run();
        }
    }

    /// As `ebb recover` does, when no replica can read the slot's deduplication records.
    fn give_up_dedup_records(&mut self, slot: u16) {
        let (shard, ranks) = (ShardId(0), first_rank(slot)..first_rank(slot + 1));
        self.members.iter_mut().for_each(|member| member.set_time(Time::from_secs(1)));
        self.run();
        for member in &mut self.members[..3] {
            member.store_mut().damage_ranks(shard, ranks.clone());
            member.store_mut().scrub();
        }
        let position = self.members[0].store().state(shard).log.last();
        let decision = Decision { source: Some(MemberId(0)), position };
        self.members[0].obey(Order::Salvage { shard, decision, lost: Ranks::from_iter(Some(ranks)) });
        let replica = |id| Replica { member: MemberId(id), boot: BOOT, disk: DiskId(1), full: false };
        let epoch =
            Epoch { number: next_era(1), primary: MemberId(0), replicas: [0, 3, 4].map(replica).into() };
        self.record.proposed = Some(Proposal { epoch, forced: Forced::From(decision) });
        self.publish();
        self.members.iter_mut().for_each(|member| member.set_time(Time::from_secs(2)));
        self.run();
        assert!(self.record.proposed.is_none(), "the recovery's epoch is active");
    }

    fn send(&mut self, (link, gateway): (u64, u64), op: Op, turn: Option<Turn>) {
        let after = turn.map_or(0, |turn| turn.number - 1);
        let stamp = Stamp { slot: op.slot, session: Session { generation: 1, id: gateway }, after, turn };
        self.members[0].take(
            link,
            Forward {
                id: CopyId { request: 0, copy: 0 },
                stamp,
                age_micros: 0,
                sent: None,
                operation: Some(op),
            },
        );
    }

    fn ask(&mut self, gateway: u64, op: Op, turn: Option<Turn>) -> Answer {
        self.send((gateway, gateway), op, turn);
        self.run().pop().expect("it is answered")
    }

    /// The turn of a gateway's first write, after it has read the slot.
    fn read(&mut self, gateway: u64, slot: u16) -> (Verdict, Turn) {
        let Answer { verdict, clock, serials, .. } = self.ask(gateway, Op { slot, writes: None }, None);
        let (lifetime, serials) =
            (Lifetime { sent: clock, expires: clock + EXPIRES }, Serials { arrived: 0, ..serials });
        (verdict, Turn { number: 1, lifetime, serials, ..Turn::default() })
    }

    /// Of slot 1. Returns `None` if the member would cut the link.
    fn write_as_guest(
        &mut self,
        token: u64,
        session: Session,
        (number, is_repeat): (u64, bool),
    ) -> Option<Verdict> {
        let turn = Some(Turn { number, is_repeat, ..self.read(0, 1).1 });
        let (id, stamp) = (CopyId { request: 0, copy: 0 }, Stamp { slot: 1, session, after: 0, turn });
        let forward = Forward { id, stamp, age_micros: 0, sent: None, operation: Some(write(1)) };
        let mut guest = Guest::new(GuestKeys::new("key"), TokenId(token));
        self.members[0].take_from_guest(token, (&mut guest, Rights::Write), forward).ok()?;
        self.run().pop().map(|answer| answer.verdict)
    }

    /// As a gateway does, it takes the generation that the slot names.
    fn runs_for_guest(&mut self, token: u64, session: Session) -> bool {
        let verdict = match self.write_as_guest(token, session, (1, false)) {
            Some(Verdict::Forgotten { newest }) => {
                self.write_as_guest(token, Session { generation: newest + 1, ..session }, (1, false))
            }
            verdict => verdict,
        };
        matches!(verdict, Some(Verdict::Done(_)))
    }

    /// An epoch's first write is refused once.
    fn write(&mut self, gateway: u64, slot: u16) {
        let is_done = |_| {
            let (_, turn) = self.read(gateway, slot);
            matches!(
                self.ask(gateway, Op { slot, writes: Some("later") }, Some(turn)).verdict,
                Verdict::Done(_)
            )
        };
        assert!((0..2).any(is_done));
    }
}

/// The members' clocks show `clock` by the time that the write has been given up.
fn deliver_a_given_up_write(clock: Time) {
    let mut cluster = Cluster::new();
    cluster.write(9, 9);
    let (_, held) = cluster.read(1, 1);
    cluster.members.iter_mut().for_each(|member| member.set_time(clock));
    cluster.write(2, 2);
    let (before, _) = cluster.read(2, 1);
    cluster.ask(1, Op { slot: 1, writes: Some("given up") }, Some(held));
    assert_eq!(cluster.read(2, 1).0, before, "it took effect after the later write");
}

#[test]
fn a_running_clock_keeps_the_order_across_slots() {
    deliver_a_given_up_write(EXPIRES);
}

/// A pause that no clock shows can reorder writes to different slots, as the fault model says.
#[test]
fn a_clock_that_stood_still_keeps_the_order_within_a_slot() {
    let mut cluster = Cluster::new();
    cluster.write(9, 9);
    let (_, held) = cluster.read(1, 1);
    cluster.write(2, 1);
    assert_eq!(cluster.ask(1, Op { slot: 1, writes: Some("given up") }, Some(held)).verdict, Verdict::Late);
    assert_eq!(cluster.read(2, 1).0, found("later"));
}

/// Returns the turn of a write that its gateway may give up `left` after the hold began.
fn hold_shortly_before_a_write_expires(left: Time) -> (Cluster, Turn) {
    let mut cluster = Cluster::new();
    cluster.write(9, 9);
    let (_, turn) = cluster.read(1, 1);
    cluster.pass_time_until(EXPIRES - left);
    assert_eq!(
        cluster.members[0].hold(Hold { snapshot: 1, limit: HOLD_LIMIT, is_for_export: false }).len(),
        1
    );
    (cluster, turn)
}

/// Returns whether the snapshot stands.
fn release(cluster: &mut Cluster) -> bool {
    cluster.members[0].release(1);
    cluster.run();
    !cluster.members[0].take_confirmed(1).0.is_empty()
}

/// Its client could go on to a shard that is yet to be held, and the snapshot would have only that later write.
#[test]
fn a_held_shard_runs_no_write_that_may_be_given_up_before_the_snapshots_instant() {
    for (left, expected) in [(HOLD_LIMIT / 10, ""), (HOLD_LIMIT, ""), (2 * HOLD_LIMIT, "new")] {
        let (mut cluster, turn) = hold_shortly_before_a_write_expires(left);
        cluster.send((1, 1), write(1), Some(turn));
        cluster.pass_time_until(EXPIRES - left + HOLD_LIMIT / 2);
        assert!(release(&mut cluster));
        assert_eq!(cluster.read(2, 1).0, found(expected), "with {left:?} left");
    }
}

#[test]
fn a_write_that_a_hold_refused_runs_after_the_release() {
    let (mut cluster, turn) = hold_shortly_before_a_write_expires(HOLD_LIMIT / 2);
    assert_eq!(cluster.ask(1, write(1), Some(turn)).verdict, Verdict::Late);
    assert!(release(&mut cluster));
    assert_eq!(cluster.ask(1, write(1), Some(turn)).verdict, found(""));
}

/// A write that the hold let run may have been given up by then.
#[test]
fn a_release_after_the_holds_limit_voids_the_snapshot_even_before_the_next_tick() {
    let (mut cluster, _) = hold_shortly_before_a_write_expires(2 * HOLD_LIMIT);
    cluster.members[0].set_time(EXPIRES);
    assert!(!release(&mut cluster));
}

/// Request 1's first copy is held up, while its second copy runs and so does request 2, whose answer is lost.
#[test]
fn a_first_copy_that_arrives_after_its_dedup_record_is_given_up_lets_no_write_run_again() {
    for first in [write, read] {
        let mut cluster = Cluster::new();
        cluster.write(9, 9);
        let (_, held) = cluster.read(1, 1);
        let repeat = |cluster: &mut Cluster, number, op| {
            let turn = Turn { number, is_repeat: true, ..cluster.read(1, 1).1 };
            cluster.ask(1, op, Some(turn)).verdict
        };
        assert_eq!(repeat(&mut cluster, 1, first(1)), found(""));
        assert!(matches!(repeat(&mut cluster, 2, write(1)), Verdict::Done(_)));
        cluster.give_up_dedup_records(1);
        cluster.write(8, 8);
        let late = cluster.ask(1, first(1), Some(held)).verdict;
        assert_eq!(repeat(&mut cluster, 2, write(1)), Verdict::Uncertain, "request 2 ran twice");
        assert_eq!(late, Verdict::Late);
    }
}

#[test]
fn a_guests_generation_costs_no_other_gateway_its_dedup_record_or_a_write() {
    let (mut cluster, today) = (Cluster::new(), 1 << 31);
    cluster.members[0].set_machine_clock(MachineClock { unix: Time::from_secs(today), ..Default::default() });
    cluster.write(9, 9);
    let sound = |id| Session { generation: today, id };
    assert!(cluster.runs_for_guest(1, sound(0)));
    // A slot gives away no seat while it has few, and gives away any once it has 4,096.
    for id in 0..4200 {
        assert!(cluster.runs_for_guest(2, Session { generation: 1 << 48, id }));
        if id == 200 {
            assert_eq!(
                cluster.write_as_guest(1, sound(0), (1, true)),
                Some(found("")),
                "the receipt is kept"
            );
        }
    }
    assert!(cluster.runs_for_guest(1, sound(1)), "another token's gateway can write");
}

fn read(slot: u16) -> Op {
    Op { slot, writes: None }
}

fn write(slot: u16) -> Op {
    Op { slot, writes: Some("new") }
}

fn found(value: &'static str) -> Verdict {
    Verdict::Done(value.into())
}
