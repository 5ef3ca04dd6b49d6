//! One shard on a few members, with the test playing network, disks and coordinators.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use bytes::Bytes;
use ebb_protocol::control::{Order, Report, ShardNews};
use ebb_protocol::copy::CopyFailure;
use ebb_protocol::format::Features;
use ebb_protocol::log::EntryId;
use ebb_protocol::map::{
    ActiveEpoch, CopyOrder, Epoch, Forced, MapUpdate, Peer, Proposal, Replica, ShardRecord,
};
use ebb_protocol::operation::{DedupRecords, Keys, Operation, Outcome, Recall, Session, Stamp, Turn};
use ebb_protocol::read_back::Exclusion;
use ebb_protocol::recovery::{Decision, Survey, best_copy, next_era};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::store::{Ranks, ReadError, ReplicaState, Store};
use ebb_protocol::token::Token;
use ebb_protocol::{BootId, DiskId, MemberId, ShardId, Time};
use ebb_replication::{Cookie, Message, Node, Output, TICK};
use ebb_storage::{MemoryDisk, MemoryStore};

pub const SHARD: ShardId = ShardId(0);

/// On one counter. Both reply with its value afterwards.
pub enum Op {
    Read,
    Increment,
    /// An increment with a token, which replies with 0 if that may have been lost.
    Named(u8),
    /// Writes this many bytes to another key, and leaves the counter alone.
    Bulk(usize),
    /// Gives each of these keys a value, and replies with 0.
    Set(Vec<Bytes>),
    /// Reads the shard's clock, as a command on a key with a deadline does, and replies with 0.
    Clock,
    /// Counts the keys instead.
    Scan,
    /// Reads that other key, and replies with 0.
    ReadBulk,
    /// A gateway's request with this number, which leaves only a deduplication record.
    Numbered(u64),
    /// A gateway's increment, which replies with 0 if it isn't due.
    IncrementOnce {
        number: u64,
        is_repeat: bool,
    },
}

impl Operation for Op {
    type Reply = u8;

    fn slot(&self) -> u16 {
        0
    }

    fn may_write(&self) -> bool {
        !matches!(self, Op::Read | Op::Clock | Op::Scan | Op::ReadBulk)
    }

    fn run_once(&self, shard: &mut dyn DedupRecords) -> Result<u8, ReadError> {
        let turn = match *self {
            Op::Numbered(number) => Turn { number, ..Turn::default() },
            Op::IncrementOnce { number, is_repeat } => Turn { number, is_repeat, ..Turn::default() },
            _ => return self.run(shard),
        };
        let stamp = Stamp { slot: 0, session: Session { generation: 1, id: 1 }, after: 0, turn: Some(turn) };
        let reply = match self {
            Op::Numbered(_) => 0,
            _ if shard.recall(&stamp)? == Recall::Due => self.run(shard)?,
            _ => return Ok(0),
        };
        shard.keep(&stamp, turn, None).map(|()| reply)
    }

    fn run(&self, keys: &mut dyn Keys) -> Result<u8, ReadError> {
        if let Op::Named(name) = *self {
            let token = Token { slot: 0, name: [name; 16] };
            if let Some(reply) = keys.token(&token)? {
                return Ok(reply.first().map_or(0, |it| *it));
            }
            let reply = Op::Increment.run(keys)?;
            return keys.keep_token(&token, vec![reply].into()).map(|()| reply);
        }
        if let Op::ReadBulk = self {
            return keys.get(b"bulk").map(|_| 0);
        }
        if let Op::Clock = self {
            return keys.now().map(|_| 0);
        }
        if let Op::Scan = self {
            return Ok(keys.scan(0, 100)?.keys.len() as u8);
        }
        if let Op::Set(named) = self {
            named.iter().for_each(|key| keys.set(key.clone(), Some(vec![0; 100].into())));
            return Ok(0);
        }
        if let Op::Bulk(bytes) = self {
            keys.set(Bytes::from_static(b"bulk"), Some(vec![0; *bytes].into()));
            return Ok(0);
        }
        let value = keys.get(b"counter")?.map_or(0, |value| value[0]) + u8::from(self.may_write());
        if self.may_write() {
            keys.set(Bytes::from_static(b"counter"), Some(vec![value].into()));
        }
        Ok(value)
    }
}

pub fn address(member: u32) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], member as u16))
}

#[derive(Default)]
pub struct Cluster {
    nodes: BTreeMap<u32, (BootId, Node<MemoryStore, Op>)>,
    record: ShardRecord,
    features: Features,
    splits: usize,
    counter: u64,
    now: Time,
    replies: BTreeMap<Cookie, Outcome<u8>>,
    /// Members that hear nothing and aren't heard, by peers or coordinators.
    pub cut_off: BTreeSet<u32>,
    /// A person has given up any other member that is cut off.
    pub awaited: BTreeSet<u32>,
    /// Pairs that can't reach each other, the lower id first.
    pub cut_links: BTreeSet<(u32, u32)>,
    /// Those that the map says are down.
    pub known_down: BTreeSet<u32>,
    pub without_maps: BTreeSet<u32>,
    pub hung_disks: BTreeSet<u32>,
    /// Of a link that all members share. With none, messages arrive at once.
    pub bytes_per_second: Option<u32>,
    in_transit: VecDeque<(Time, u32, (MemberId, BootId), Message)>,
    /// What these members send to peers waits in `held`.
    pub held_up: BTreeSet<u32>,
    held: Vec<(u32, (MemberId, BootId), Message)>,
    pub news: Vec<ShardNews>,
    pub copies_made: usize,
    pub caveats: Vec<ebb_protocol::map::Caveat>,
    pub recorded_commit: Option<EntryId>,
    /// With one, members sweep at each tick.
    pub once_window: Option<Time>,
}

impl Cluster {
    /// Members 1 to 6, with the shard on 1 (the primary), 2 and 3.
    pub fn new() -> Self {
        Self::with_features(Features::default())
    }

    pub fn with_features(features: Features) -> Self {
        let mut cluster = Self { features, ..Self::default() };
        (1..=6).for_each(|member| cluster.restart_empty(member));
        assert!(cluster.change_epoch(&[1, 2, 3]));
        cluster
    }

    fn next(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    pub fn node(&mut self, member: u32) -> &mut Node<MemoryStore, Op> {
        &mut self.nodes.get_mut(&member).unwrap().1
    }

    pub fn store(&mut self, member: u32) -> &mut MemoryStore {
        self.node(member).store_mut()
    }

    pub fn state(&mut self, member: u32) -> ReplicaState {
        self.store(member).state(SHARD).clone()
    }

    /// As after a power loss: no high-water mark vouches for the disk.
    pub fn restart_on(&mut self, member: u32, disk: MemoryDisk) {
        self.start(member, disk, None);
    }

    /// Only the process restarts, so its high-water mark vouches for the disk.
    pub fn restart_process(&mut self, member: u32) {
        let (disk, high_water) = self.store(member).clone().crash(0);
        self.start(member, disk, Some(high_water));
    }

    fn start(&mut self, member: u32, disk: MemoryDisk, high_water: Option<ebb_storage::HighWaterMark>) {
        let boot = BootId(self.next());
        let node = Node::new(
            MemberId(member),
            boot,
            MemoryStore::open(disk, high_water, boot),
            self.features.clone(),
            self.now,
        );
        self.nodes.insert(member, (boot, node));
    }

    /// Two clusters that have had the same history have the same processes, so this stands for a copied machine.
    pub fn swap_process(&mut self, member: u32, other: &mut Cluster) {
        std::mem::swap(self.node(member), other.node(member));
    }

    pub fn restart(&mut self, member: u32) {
        let disk = self.store(member).disk().clone();
        self.restart_on(member, disk);
    }

    pub fn restart_empty(&mut self, member: u32) {
        let disk = MemoryDisk::empty(DiskId(self.next()));
        self.restart_on(member, disk);
    }

    pub fn send(&mut self, member: u32, op: Op) -> Cookie {
        let cookie = self.next();
        self.node(member).request(cookie, op);
        self.run();
        cookie
    }

    pub fn reply(&self, cookie: Cookie) -> Option<Outcome<u8>> {
        self.replies.get(&cookie).cloned()
    }

    pub fn replies(&self) -> impl Iterator<Item = &Outcome<u8>> {
        self.replies.values()
    }

    pub fn ask(&mut self, member: u32, op: Op) -> Option<Outcome<u8>> {
        let cookie = self.send(member, op);
        self.reply(cookie)
    }

    /// The first member is the primary.
    pub fn propose(&mut self, members: &[u32]) {
        self.propose_with(members, Forced::No);
    }

    fn propose_with(&mut self, members: &[u32], forced: Forced) {
        let replica = |member: &u32| {
            let (boot, node) = &self.nodes[member];
            Replica { member: MemberId(*member), boot: *boot, disk: node.store().disk_id(), full: false }
        };
        let replicas = members.iter().map(replica).collect();
        let epoch = Epoch { number: self.next(), primary: MemberId(members[0]), replicas };
        self.record.proposed = Some(Proposal { epoch, forced });
        self.news.clear();
        self.publish();
    }

    /// Only the lower half, which has the counter, is followed from then on.
    pub fn split(&mut self, members: &[u32]) {
        self.splits += 1;
        self.propose(members);
    }

    /// Returns false if the proposal isn't prepared.
    pub fn activate(&mut self) -> bool {
        let proposed = self.record.proposed.as_ref().map(|it| it.epoch.number);
        let prepared = self.news.iter().find_map(|news| match news {
            ShardNews::Prepared { activation, full } if Some(activation.start.epoch) == proposed => {
                Some((*activation, full.clone()))
            }
            _ => None,
        });
        let Some((activation, full)) = prepared else { return false };
        let mut epoch = self.record.proposed.take().unwrap().epoch;
        epoch.replicas.iter_mut().for_each(|replica| replica.full = full.contains(&replica.member));
        let old = self.record.active.iter().flat_map(|old| &old.epoch.replicas);
        self.record.former.extend(old.map(|replica| replica.member));
        self.record.copies.clear();
        self.record.active = Some(ActiveEpoch { epoch, activation });
        self.publish();
        true
    }

    pub fn change_epoch(&mut self, members: &[u32]) -> bool {
        self.propose(members);
        self.activate()
    }

    /// As `ebb recover` does.
    pub fn force_proposal(&mut self) -> bool {
        self.counter = next_era(self.counter);
        let number = self.counter;
        let proposal = self.record.proposed.as_mut().unwrap();
        (proposal.epoch.number, proposal.forced) = (number, Forced::From(Default::default()));
        self.publish();
        self.activate()
    }

    /// As `ebb recover` does when it gives up keys.
    pub fn salvage(&mut self, members: &[u32], lost: Ranks) {
        let decision = self.permit_salvage(members[0], lost);
        self.decide(members, decision);
        assert!(self.activate());
    }

    pub fn permit_salvage(&mut self, source: u32, lost: Ranks) -> Decision {
        self.publish();
        let decision = Decision { source: Some(MemberId(source)), position: self.state(source).log.last() };
        self.node(source).order(Order::Salvage { shard: SHARD, decision, lost });
        self.run();
        decision
    }

    pub fn decide(&mut self, members: &[u32], decision: Decision) {
        self.counter = next_era(self.counter);
        self.propose_with(members, Forced::From(decision));
        self.wait_seconds(2);
    }

    /// As `ebb recover` does, with the source that it would choose as the primary.
    pub fn recover(&mut self, members: &[u32]) -> Decision {
        let surveys = Vec::from_iter(members.iter().map(|&it| (MemberId(it), Survey::of(self.store(it)))));
        let copies = surveys.iter().filter_map(|(member, it)| Some((*member, it.copies.get(&SHARD)?)));
        let decision = best_copy(&Vec::from_iter(copies)).decision();
        let mut members = members.to_vec();
        members.sort_by_key(|&member| decision.source != Some(MemberId(member)));
        self.counter = next_era(self.counter);
        self.propose_with(&members, Forced::From(decision));
        assert!(self.activate());
        decision
    }

    pub fn order_copy(&mut self, to: u32, from: u32) {
        self.record.copies.push(CopyOrder { to: MemberId(to), from: MemberId(from) });
        self.publish();
    }

    pub fn prove(&mut self, nonce: u64) {
        let epoch = self.record.active.clone().unwrap().epoch;
        self.node(epoch.primary.0)
            .order(Order::Prove { nonce, shards: vec![(SHARD, epoch.number, Exclusion(nonce))] });
        self.run();
    }

    fn publish(&mut self) {
        let version = self.next();
        let peers = self.nodes.iter().map(|(&id, (boot, _))| Peer {
            id: MemberId(id),
            address: Some(address(id)),
            boot: Some(*boot),
            given_up: self.cut_off.contains(&id) && !self.awaited.contains(&id),
            up: !self.known_down.contains(&id),
            leaving: false,
            weighs_in: None,
        });
        let shards = vec![self.record.clone()];
        let update = MapUpdate {
            version,
            sharding: Sharding::even(1).with_count(1 + self.splits),
            peers: peers.collect(),
            shards,
            commits: Vec::from_iter(self.recorded_commit.map(|id| (SHARD, id))),
            caveats: self.caveats.iter().map(|caveat| (SHARD, *caveat)).collect(),
            ..MapUpdate::default()
        };
        for (_, (_, node)) in self
            .nodes
            .iter_mut()
            .filter(|(it, _)| !self.cut_off.contains(it) && !self.without_maps.contains(it))
        {
            node.order(Order::Map(update.clone()));
        }
        self.run();
    }

    /// The first map of a new session, for a member that the shard's record doesn't name and that has no data.
    pub fn publish_without_record(&mut self, member: u32, primary: u32) {
        let peer = Peer {
            id: MemberId(primary),
            address: Some(address(primary)),
            boot: None,
            up: true,
            given_up: false,
            leaving: false,
            weighs_in: None,
        };
        let update = MapUpdate {
            version: self.next(),
            complete: true,
            sharding: Sharding::even(1),
            peers: vec![peer],
            routes: vec![(SHARD, MemberId(primary))],
            ..MapUpdate::default()
        };
        self.node(member).order(Order::Map(update));
    }

    pub fn reconnect_all(&mut self) {
        self.cut_off.clear();
        self.without_maps.clear();
        self.publish();
    }

    pub fn wait_seconds(&mut self, seconds: u64) {
        self.wait_with_ticks(seconds, TICK);
    }

    pub fn wait_with_ticks(&mut self, seconds: u64, gap: Time) {
        self.wait(Time::from_secs(seconds), gap);
    }

    pub fn wait(&mut self, length: Time, gap: Time) {
        let until = self.now + length;
        while self.now < until {
            self.now += gap;
            for (_, node) in self.nodes.values_mut() {
                node.set_time(self.now);
                node.tick();
                if let Some(window) = self.once_window {
                    node.order(Order::OnceWindow(window));
                    node.sweep_dedup_records(|| true);
                }
            }
            let now = self.now;
            while let Some((_, to, (from, boot), message)) = self.in_transit.pop_front_if(|it| it.0 <= now) {
                self.node(to).receive(from, boot, message);
            }
            self.run();
        }
    }

    /// Delivers what has been held up so far, the latest first.
    pub fn deliver_reversed(&mut self, mut after_each: impl FnMut(&mut Self)) {
        for (to, (from, boot), message) in std::mem::take(&mut self.held).into_iter().rev() {
            if !self.cut_off.contains(&from.0) {
                self.node(to).receive(from, boot, message);
            }
            self.run();
            after_each(self);
        }
    }

    /// As for a heartbeat.
    pub fn take_waits(&mut self, member: u32) -> ebb_protocol::waits::Waits {
        let now = self.now;
        let waits = self.node(member).take_waits(now);
        self.run();
        waits
    }

    /// Until nothing more happens.
    pub fn run(&mut self) {
        let members: Vec<u32> = self.nodes.keys().copied().collect();
        while members.iter().filter(|&&member| self.step(member)).count() > 0 {}
    }

    fn step(&mut self, member: u32) -> bool {
        let outputs: Vec<_> = self.node(member).flush().collect();
        let synced = !self.hung_disks.contains(&member) && self.store(member).finish_sync();
        let was_busy = synced || !outputs.is_empty();
        let boot = self.nodes[&member].0;
        for output in outputs {
            match output {
                Output::Reply(cookie, outcome) => assert!(self.replies.insert(cookie, outcome).is_none()),
                _ if self.cut_off.contains(&member) => {}
                Output::Send(to, _) if self.cut_links.contains(&(member.min(to.0), member.max(to.0))) => {}
                Output::Send(to, message) if self.held_up.contains(&member) => {
                    self.held.push((to.0, (MemberId(member), boot), message));
                }
                Output::Send(to, message) if let Some(rate) = self.bytes_per_second => {
                    let sent = self.in_transit.back().map_or(self.now, |earlier| earlier.0);
                    let takes = Time::from_secs(postcard::to_stdvec(&message).unwrap().len() as u64) / rate;
                    self.in_transit.push_back((sent + takes, to.0, (MemberId(member), boot), message));
                }
                Output::Send(to, message) if !self.cut_off.contains(&to.0) => {
                    self.node(to.0).receive(MemberId(member), boot, message);
                }
                Output::Report(Report::Shard { news, .. }) => self.news.push(news),
                Output::StartCopy(request) => {
                    // Like a real source, it first takes in what it has been sent.
                    self.step(request.from.0);
                    let copy = self.store(request.from.0).export(SHARD, request.min_index);
                    self.copies_made += usize::from(copy.is_ok());
                    self.node(member).copy_finished(request, copy.map_err(CopyFailure::at_source));
                }
                _ => {}
            }
        }
        was_busy
    }
}
