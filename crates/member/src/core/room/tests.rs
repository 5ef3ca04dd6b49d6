use bytes::Bytes;
use ebb_gateway::wire::{Answer, CopyId, Forward, Verdict};
use ebb_protocol::control::{Order, Report, Room, ShardNews};
use ebb_protocol::map::{ActiveEpoch, Epoch, Forced, MapUpdate, Proposal, Replica, ShardRecord};
use ebb_protocol::operation::{Lifetime, Operation, Serials, Session, Stamp, Turn};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::store::{Store, Taker};
use ebb_protocol::{BootId, DiskId, MemberId, ShardId, Time};
use ebb_replication::{MachineClock, Output};
use ebb_resp::Request;
use ebb_storage::{MemoryDisk, MemoryStore};

use crate::core::{Core, Identity, Outputs};

const BOOT: BootId = BootId(1);
const SHARD: ShardId = ShardId(0);

/// One shard, which the first member leads, and one gateway.
struct Cluster {
    members: [Core<MemoryStore, Request>; 3],
    record: ShardRecord,
    sent: u64,
    serials: Serials,
    /// Of the next requests, at their gateway.
    age_micros: u32,
}

impl Cluster {
    fn new() -> Self {
        let members = [0, 1, 2].map(|id| {
            let (member, address) = (MemberId(id), ([127, 0, 0, 1], 1).into());
            let store = MemoryStore::open(MemoryDisk::empty(DiskId(1)), None, BOOT);
            Core::new(
                Identity { member, boot: BOOT, address, config: Default::default() },
                store,
                Default::default(),
            )
        });
        let replica = |id| Replica { member: MemberId(id), boot: BOOT, disk: DiskId(1), full: true };
        let epoch = Epoch { number: 1, primary: MemberId(0), replicas: (0..3).map(replica).collect() };
        let record =
            ShardRecord { proposed: Some(Proposal { epoch, forced: Forced::No }), ..Default::default() };
        let mut cluster = Self { members, record, sent: 0, serials: Serials::default(), age_micros: 0 };
        cluster.publish();
        cluster.run();
        // An epoch's first write is always sent again.
        assert_eq!(cluster.ask(script("del key")), [Verdict::Late]);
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

    fn run(&mut self) -> Vec<Verdict> {
        let mut outputs = Outputs::default();
        for from in (0..3).cycle().take(60) {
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
        let verdict = |(_, Answer { verdict, serials, .. })| {
            self.serials = Serials { arrived: 0, ..serials };
            verdict
        };
        outputs.answers.into_iter().map(verdict).collect()
    }

    fn pass(&mut self, millis: u64) -> Vec<Verdict> {
        let tick = |_| {
            let now = self.members[0].now() + Time::from_millis(50);
            self.members.iter_mut().for_each(|member| member.set_time(now));
            self.run()
        };
        (0..millis / 50).flat_map(tick).collect()
    }

    fn send(&mut self, request: Request) {
        self.sent += 1;
        let now = self.members[0].now();
        let lifetime = Lifetime { sent: now, expires: now + Time::from_secs(4) };
        let turn = Turn { number: self.sent, lifetime, serials: self.serials, ..Turn::default() };
        let (session, turn) = (Session { generation: 1, id: 1 }, request.may_write().then_some(turn));
        let stamp = Stamp { slot: request.slot(), session, after: 0, turn };
        let id = CopyId { request: self.sent, copy: 0 };
        let age_micros = self.age_micros;
        self.members[0].take(1, Forward { id, stamp, age_micros, sent: None, operation: Some(request) });
    }

    /// The verdicts that come without any time passing.
    fn ask(&mut self, request: Request) -> Vec<Verdict> {
        self.send(request);
        self.run()
    }

    fn set_room(&mut self, room: Room) {
        self.members[0].obey(Order::Room([(SHARD, room)].into()));
    }

    fn last_index(&self, member: usize) -> u64 {
        self.members[member].store().state(SHARD).log.last().index
    }
}

/// A script of these commands, whose first key names the slot.
fn script(commands: &str) -> Request {
    let calls = commands.split("; ").map(|command| format!("redis.call('{}') ", command.replace(' ', "','")));
    let key = commands.split([' ', ';']).nth(1).unwrap().to_owned();
    Request::eval((String::from_iter(calls) + "return 1").into(), vec![key.into()], Vec::new())
}

fn set(key: &str, bytes: usize) -> Request {
    Request::set(Bytes::copy_from_slice(key.as_bytes()), vec![b'v'; bytes].into())
}

fn done() -> Vec<Verdict> {
    vec![Verdict::Done(":1\r\n".into())]
}

#[test]
fn a_full_shard_refuses_only_the_writes_that_make_a_value_larger() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.ask(script("set {k}lock mine; rpush {k}list a b c; set {k}count 10")), done());
    cluster.set_room(Room::None);
    let logged = cluster.last_index(0);
    for grows in ["rpush {k}list d", "append {k}lock x", "copy {k}lock {k}2", "del {k}lock; set {k}new 1"] {
        assert_eq!(cluster.ask(script(grows)), [Verdict::NoRoom], "{grows}");
    }
    assert_eq!(cluster.ask(set("{k}lock", 1)), [Verdict::NoRoom], "a plain SET reads nothing");
    assert_eq!(cluster.last_index(0), logged);
    for fits in ["incr {k}count", "lset {k}list 0 x", "ltrim {k}list -10 -1; del {k}lock", "lpop {k}list"] {
        assert_eq!(cluster.ask(script(fits)), done(), "{fits}");
    }
}

#[test]
fn a_full_shard_refuses_to_add_to_a_hash_or_a_set_and_removes_from_each() {
    for (fills, grows, shrinks) in [
        ("hset key a 1 b 2", "hset key c 3", "hdel key a"),
        ("sadd key a b", "sadd key c", "srem key a"),
        ("zadd key 1 a 2 b", "zadd key 3 c", "zrem key a"),
    ] {
        let mut cluster = Cluster::new();
        assert_eq!(cluster.ask(script(fills)), done());
        cluster.set_room(Room::None);
        let logged = cluster.last_index(0);
        assert_eq!(cluster.ask(script(grows)), [Verdict::NoRoom], "{grows}");
        assert_eq!(cluster.last_index(0), logged, "{grows}");
        assert_eq!(cluster.ask(script(shrinks)), done(), "{shrinks}");
        assert_eq!(cluster.last_index(0), logged + 1, "{shrinks}");
    }
}

#[test]
fn a_full_shard_gives_a_deadline_to_a_hash_whose_fields_have_some_and_makes_no_room_by_that() {
    let mut cluster = Cluster::new();
    let clock = MachineClock { unix: Time::from_secs(1 << 31), ..Default::default() };
    cluster.members.iter_mut().for_each(|member| member.set_machine_clock(clock));
    // The first request for the time has the primary ask for the others' clocks.
    cluster.ask(script("expire key 99"));
    cluster.pass(100);
    assert_eq!(cluster.ask(script("hset key a 1 b 2; hexpire key 999 fields 1 a")), done());
    cluster.set_room(Room::None);
    assert_eq!(cluster.ask(script("expire key 99")), done());
    for grows in ["hset key b 22", "persist key; hset key b 22"] {
        assert_eq!(cluster.ask(script(grows)), [Verdict::NoRoom], "{grows}");
    }
}

#[test]
fn a_slot_of_an_outsized_shard_is_charged_what_it_adds() {
    let mut cluster = Cluster::new();
    cluster.ask(set("{k}", 30 << 10));
    cluster.set_room(Room::Outsized);
    let copies = [1, 1, 2, 3].map(|to| cluster.ask(script(&format!("copy {{k}} {{k}}{to} replace"))));
    assert_eq!(copies, [done(), done(), done(), vec![Verdict::NoRoom]]);
    assert_eq!(cluster.ask(script("set other 1")), done());
}

#[test]
fn copies_count_as_under_way_by_what_they_log() {
    let mut cluster = Cluster::new();
    for tag in 0..8 {
        cluster.ask(set(&format!("{{{tag}}}"), 1 << 20));
    }
    let logged = cluster.last_index(0);
    for tag in 0..8 {
        let copies = Vec::from_iter((0..13).map(|to| format!("copy {{{tag}}} {{{tag}}}{to}")));
        cluster.send(script(&copies.join("; ")));
    }
    assert_eq!(cluster.last_index(0), logged + 2);
    assert_eq!(cluster.run().len(), 8);
}

#[test]
fn a_primary_with_no_room_holds_a_pop_and_runs_deletions_and_reads() {
    let mut cluster = Cluster::new();
    cluster.ask(script("rpush list a b c"));
    cluster.ask(set("key", 10));
    cluster.members[0].store_mut().lacks_room_for = vec![Taker::Primary];
    assert_eq!(cluster.ask(script("lpop list")), []);
    assert_eq!(cluster.ask(script("del key")), done());
    assert_eq!(cluster.ask(Request::get("key".into())), [Verdict::Done("$-1\r\n".into())]);
    cluster.members[0].store_mut().lacks_room_for.clear();
    assert_eq!(cluster.run(), done());
}

#[test]
fn large_writes_that_wait_for_room_leave_their_link_open_and_the_oldest_keep_their_places() {
    let mut cluster = Cluster::new();
    cluster.members[0].store_mut().lacks_room_for = vec![Taker::Primary];
    for (key, given_back) in [("a", 0), ("b", 0), ("c", 0), ("d", 1), ("e", 1)] {
        cluster.send(set(key, 8 << 20));
        assert_eq!(cluster.pass(150), vec![Verdict::Late; given_back], "{key}");
        assert!(
            cluster.members[0].has_room_for(1) && cluster.members[0].has_room_for_large(8 << 20),
            "{key}"
        );
    }
    cluster.members[0].store_mut().lacks_room_for.clear();
    assert_eq!(cluster.pass(150), vec![Verdict::Done("+OK\r\n".into()); 3]);
}

#[test]
fn a_read_is_not_given_back_for_having_lain_behind_a_large_write() {
    for (bytes, verdict) in [(100, Verdict::Late), (1 << 20, Verdict::Done("$-1\r\n".into()))] {
        let mut cluster = Cluster::new();
        cluster.pass(1000);
        cluster.ask(set("key", bytes));
        cluster.members[0].note_unread_for(Time::from_millis(900));
        assert_eq!(cluster.ask(Request::get("other".into())), [verdict]);
    }
}

#[test]
fn no_huge_request_is_read_while_another_is_under_way() {
    let mut cluster = Cluster::new();
    let has_room = |cluster: &Cluster| [8, 20].map(|mib| cluster.members[0].has_room_for_large(mib << 20));
    cluster.send(set("key", 20 << 20));
    assert_eq!(has_room(&cluster), [true, false]);
    cluster.run();
    assert_eq!(has_room(&cluster), [true, true]);
}

#[test]
fn room_goes_first_to_the_write_that_has_waited_longest_at_any_place() {
    let mut cluster = Cluster::new();
    cluster.pass(100);
    cluster.members[0].store_mut().lacks_room_for = vec![Taker::Primary];
    cluster.send(script("set young 1"));
    cluster.age_micros = 50_000;
    cluster.send(set("old", 1));
    cluster.members[0].store_mut().lacks_room_for.clear();
    assert_eq!(cluster.run(), [vec![Verdict::Done("+OK\r\n".into())], done()].concat());
}

#[test]
fn a_follower_with_no_room_turns_values_away_and_still_confirms_reads() {
    let mut cluster = Cluster::new();
    cluster.ask(set("key", 10));
    cluster.members[1].store_mut().lacks_room_for = vec![Taker::Follower, Taker::OverdueFollower];
    assert_eq!(cluster.ask(script("del key")), done());
    let taken = cluster.last_index(1);
    assert_eq!(cluster.ask(script("set key 1")), []);
    assert_eq!(cluster.ask(Request::get("other".into())), [Verdict::Done("$-1\r\n".into())]);
    assert_eq!((cluster.pass(1000), cluster.last_index(1)), (vec![], taken));

    // It is still short, but the value fits.
    cluster.members[1].store_mut().lacks_room_for = vec![Taker::Follower];
    assert_eq!(cluster.pass(2000), done());
}
