//! Machines, the leader and the events between them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

use bytes::Bytes;
use ebb_director::{Action, ClusterMap, Command, Director, SessionId, Settings};
use ebb_gateway::wire::{CopyId, Forward, Verdict as Answer};
use ebb_member::core::{self, Core, Identity, Measured, Outputs};
use ebb_protocol::admin::{AdminReply, AdminRequest, Change, MemberSpec, Observation};
use ebb_protocol::capacity::DiskSpace;
use ebb_protocol::control::{HEARTBEAT_INTERVAL, Order, Report};
use ebb_protocol::copy::CopyFailure;
use ebb_protocol::operation::{Keys, Operation, Session, Stamp};
use ebb_protocol::store::{Damage, Store, SyncId};
use ebb_protocol::waits::Load;
use ebb_protocol::{BootId, DiskId, MemberId, ShardId, Time, slots};
use ebb_replication::{CopyRequest, CopyStream, Message, Output, Verdict};
use ebb_storage::{MemoryCopy, MemoryDisk, MemoryStore};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use crate::bandwidth::{Demand, share};
use crate::job::Job;

/// What a byte that is sent takes of a machine, in parts of one that is received.
pub const SENDING_COST: f64 = 0.7;
/// The same for one that is read back from the disk and hashed.
const CHECKING_COST: f64 = 0.15;
/// What the streams between two machines carry together, in bytes a second. The slow pairs are the more common.
const PAIR_SPEEDS: std::ops::Range<f64> = 50e6..230e6;
/// A machine's speed wanders by about this share, and forgets where it was in this time.
const DRIFT: (f64, Duration) = (0.12, Duration::from_secs(5));
const LATENCY: Duration = Duration::from_millis(1);
/// For a copy's connection and the source's flush, and for its last sync.
const COPY_OPENS: Duration = Duration::from_millis(80);
const COPY_CLOSES: Duration = Duration::from_millis(40);
/// A receiver counts what has arrived only once it is synced.
const COPY_SYNCS: Duration = Duration::from_millis(500);
const PLAIN_COPY_STREAMS: usize = 8;
const SYNC: Duration = Duration::from_millis(3);
const COMMIT: Duration = Duration::from_millis(20);
/// Bandwidth is shared out this often.
const STEP: Duration = Duration::from_millis(50);
const RESTART_SECONDS: std::ops::Range<f64> = 0.5..2.5;
const ELECTION: Duration = Duration::from_millis(1200);
pub const ZONES: u32 = 5;
const DISK_BYTES: u64 = 4 << 40;

/// Overwrites the one key of a slot.
struct Put(u16);

impl Operation for Put {
    type Reply = ();

    fn slot(&self) -> u16 {
        self.0
    }

    fn may_write(&self) -> bool {
        true
    }

    fn run(&self, keys: &mut dyn Keys) -> Result<(), Damage> {
        keys.set(Bytes::from_static(b"key"), Some(Bytes::from_static(b"value")));
        Ok(())
    }
}

impl core::Command for Put {
    fn bytes(&self) -> usize {
        256
    }

    fn may_add_data(&self) -> bool {
        true
    }

    fn encode(&self, (): ()) -> Bytes {
        Bytes::new()
    }
}

enum Input {
    Peer(MemberId, BootId, Message),
    /// `None` closes the session.
    Order(SessionId, Option<Order>),
    Write(u16),
    Wanted(MemberId, CopyRequest, Duration),
    Finished(CopyRequest, Result<MemoryCopy, CopyFailure>),
    Synced(SyncId),
    Heartbeat,
    Flush,
}

enum Event {
    Member(MemberId, BootId, Input),
    Start(MemberId),
    /// For the leader of this term, like the next two.
    Leader(u64, ebb_director::Event),
    Commit(u64, Command),
    Poll(u64),
    Election,
    Step,
    Client,
}

pub struct Machine {
    /// These three are in bytes a second.
    pub speed: f64,
    pub most_sent: f64,
    pub most_received: f64,
    pub sent_bytes: u64,
    drift: f64,
    /// The part of its speed that copies use.
    load: f64,
    disk: (MemoryDisk, Option<ebb_storage::Mark>),
    process: Option<Process>,
}

struct Process {
    boot: BootId,
    core: Core<MemoryStore, Put>,
    session: Option<SessionId>,
    paused_until: Time,
    is_syncing: bool,
    flush_at: Option<Time>,
    waiting: BTreeSet<CopyStream>,
    cap: Option<u64>,
    pace_percent: u8,
    /// What an earlier process left of each copy, which this one has yet to read again.
    unchecked_bytes: BTreeMap<ShardId, f64>,
    copy_bytes_since_heartbeat: f64,
}

struct Stream {
    to: MemberId,
    request: CopyRequest,
    copy: MemoryCopy,
    /// Bytes a second, for all streams from its source to its receiver.
    most: f64,
    missing_bytes: u64,
    unsynced_bytes: u64,
    synced_at: Time,
}

impl Stream {
    fn ends(&self) -> [(MemberId, CopyStream); 2] {
        let CopyRequest { id, shard, from, .. } = self.request;
        [(self.to, CopyStream::Incoming(id)), (from, CopyStream::Outgoing(shard, self.to))]
    }
}

pub struct World {
    pub now: Time,
    pub random: Random,
    pub moved_bytes: u64,
    job: Job,
    agenda: BinaryHeap<Reverse<(Time, u64)>>,
    events: std::collections::HashMap<u64, Event>,
    last_id: u64,
    machines: Vec<Machine>,
    streams: Vec<Stream>,
    map: ClusterMap,
    term: u64,
    director: Option<Director>,
    poll_at: Option<Time>,
    sessions: BTreeMap<SessionId, MemberId>,
    reply: Option<AdminReply>,
    latencies: Vec<Duration>,
}

impl World {
    pub fn new(job: Job) -> Self {
        let (agenda, events, machines, streams, map, sessions, latencies) = Default::default();
        let mut world = Self {
            now: Time::ZERO,
            random: Random::seed_from_u64(job.seed),
            moved_bytes: 0,
            job,
            agenda,
            events,
            last_id: 0,
            machines,
            streams,
            map,
            term: 0,
            director: None,
            poll_at: None,
            sessions,
            reply: None,
            latencies,
        };
        world.handle(Event::Election);
        world.handle(Event::Step);
        world
    }

    pub fn machine(&self, id: MemberId) -> &Machine {
        &self.machines[id.0 as usize - 1]
    }

    pub fn machine_mut(&mut self, id: MemberId) -> &mut Machine {
        &mut self.machines[id.0 as usize - 1]
    }

    fn process(&mut self, id: MemberId) -> &mut Process {
        self.machine_mut(id).process.as_mut().expect("only a running process takes steps")
    }

    fn ids(&self) -> impl Iterator<Item = MemberId> + use<> {
        (1..=self.machines.len() as u32).map(MemberId)
    }

    /// Each with its speed.
    pub fn add_machines(&mut self, members: &[(MemberId, f64)]) {
        let spec = |&(id, _): &(MemberId, f64)| MemberSpec {
            id,
            zone: format!("zone-{}", id.0 % ZONES),
            host: format!("host-{id}"),
            capacity_bytes: DISK_BYTES,
        };
        self.change(Change::Admit(members.iter().map(spec).collect()));
        for &(id, speed) in members {
            let disk = (MemoryDisk::empty(DiskId(self.random.random())), None);
            let (most_sent, most_received) = (f64::INFINITY, f64::INFINITY);
            let (sent_bytes, drift, load, process) = Default::default();
            self.machines.push(Machine {
                speed,
                most_sent,
                most_received,
                sent_bytes,
                drift,
                load,
                disk,
                process,
            });
            self.start(id);
        }
        self.run_for(HEARTBEAT_INTERVAL);
    }

    pub fn pad_shards(&mut self, mean_bytes: f64) {
        for record in self.map.records().cloned().collect::<Vec<_>>() {
            let bytes = (mean_bytes * self.random.random_range(0.95..1.05)) as u64;
            for replica in &record.active.expect("every shard has been made").epoch.replicas {
                self.process(replica.member).core.store_mut().pad(record.id, bytes);
            }
        }
    }

    pub fn start_clients(&mut self) {
        if self.job.writes > 0 {
            self.handle(Event::Client);
        }
    }

    pub fn pause(&mut self, id: MemberId, length: Duration) {
        let until = self.now + length;
        self.machine_mut(id).process.iter_mut().for_each(|process| process.paused_until = until);
    }

    /// For good, and without closing its connections.
    pub fn destroy(&mut self, id: MemberId) {
        self.machine_mut(id).process = None;
        self.end_streams(|stream| stream.to == id);
    }

    /// What had arrived is kept, as the kernel keeps what a process has written.
    fn end_streams(&mut self, ends: impl Fn(&Stream) -> bool) {
        for stream in self.streams.extract_if(.., |stream| ends(stream)).collect::<Vec<_>>() {
            if let Some(process) = &mut self.machine_mut(stream.to).process {
                process.core.store_mut().receive(stream.request.shard, &stream.copy, stream.unsynced_bytes);
            }
        }
    }

    /// The coordinators go too, so the leader's knowledge is lost.
    pub fn delete_every_pod(&mut self) {
        self.end_streams(|_| true);
        for id in self.ids() {
            let machine = self.machine_mut(id);
            let Some(process) = machine.process.take() else { continue };
            let (disk, mark) = process.core.store().clone().crash(0);
            machine.disk = (disk, Some(mark));
            let delay = Duration::from_secs_f64(self.random.random_range(RESTART_SECONDS));
            self.after(delay, Event::Start(id));
        }
        (self.director, self.term) = (None, self.term + 1);
        self.sessions.clear();
        self.after(ELECTION, Event::Election);
    }

    fn ask(&mut self, request: AdminRequest) -> AdminReply {
        while self.director.is_none() {
            self.step();
        }
        self.handle(Event::Leader(self.term, ebb_director::Event::Admin { id: 0, request }));
        loop {
            match self.reply.take() {
                Some(reply) => return reply,
                None => self.step(),
            }
        }
    }

    pub fn change(&mut self, change: Change) {
        assert_eq!(self.ask(AdminRequest::Change { fence: 1, change }), AdminReply::Done);
    }

    pub fn observe(&mut self) -> Observation {
        let AdminReply::Observation(seen) = self.ask(AdminRequest::Observe) else { unreachable!() };
        *seen
    }

    pub fn is_at_rest(&mut self) -> bool {
        self.map.records().all(|record| record.is_settled() && record.copies.is_empty()) && {
            let seen = self.observe();
            seen.balanced && seen.shards.fully_replicated == seen.shards.total
        }
    }

    pub fn shards_short_of_copies(&self) -> usize {
        let epochs = self.map.records().filter_map(|record| record.active.as_ref());
        epochs.filter(|active| active.epoch.full_copies() < ebb_protocol::COPIES).count()
    }

    /// How many streams there are, how many members receive them, and the mean pace of those.
    pub fn streams(&self) -> (usize, usize, f64) {
        let receivers: BTreeSet<_> = self.streams.iter().map(|stream| stream.to).collect();
        let paces = receivers.iter().flat_map(|id| &self.machine(*id).process).map(|it| it.pace_percent);
        (
            self.streams.len(),
            receivers.len(),
            paces.map(f64::from).sum::<f64>() / receivers.len().max(1) as f64,
        )
    }

    pub fn bytes_on(&self, members: &BTreeSet<MemberId>) -> u64 {
        let held = |&id: &MemberId| -> u64 {
            let Some(store) = self.machine(id).process.as_ref().map(|it| it.core.store()) else { return 0 };
            self.map
                .records()
                .filter(|record| record.names(id))
                .map(|record| store.usage(record.id).bytes)
                .sum()
        };
        members.iter().map(held).sum()
    }

    /// With how many others the mean member shares a shard.
    pub fn peers(&self) -> f64 {
        let homes = self.map.records().flat_map(|record| &record.active).map(|active| &active.epoch.replicas);
        let pairs = homes.flat_map(|all| all.iter().flat_map(|a| all.iter().map(|b| (a.member, b.member))));
        let pairs = BTreeSet::from_iter(pairs);
        pairs.len() as f64 / pairs.iter().filter(|(a, b)| a == b).count() as f64 - 1.0
    }

    /// The mean share of these machines' speed that copies use.
    pub fn load(&self, members: std::ops::RangeInclusive<u32>) -> f64 {
        members.clone().map(|id| self.machine(MemberId(id)).load).sum::<f64>() / members.count() as f64
    }

    /// Of the writes since the last call.
    pub fn take_p99(&mut self) -> Duration {
        let mut latencies = std::mem::take(&mut self.latencies);
        latencies.sort_unstable();
        latencies.get(latencies.len() * 99 / 100).copied().unwrap_or_default()
    }

    pub fn run_for(&mut self, length: Duration) {
        let end = self.now + length;
        while self.agenda.peek().is_some_and(|Reverse((at, _))| *at <= end) {
            self.step();
        }
        self.now = end;
    }

    fn step(&mut self) {
        let Reverse((at, id)) = self.agenda.pop().expect("steps always recur");
        self.now = at;
        let event = self.events.remove(&id).expect("each event is scheduled once");
        self.handle(event);
    }

    fn after(&mut self, delay: Duration, event: Event) {
        self.last_id += 1;
        self.agenda.push(Reverse((self.now + delay, self.last_id)));
        self.events.insert(self.last_id, event);
    }

    /// It is lost unless the process that runs now is still running then.
    fn send(&mut self, to: MemberId, delay: Duration, input: Input) {
        if let Some(process) = &self.machine(to).process {
            self.after(delay, Event::Member(to, process.boot, input));
        }
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Member(id, boot, input) => match &self.machine(id).process {
                Some(process) if process.boot == boot && process.paused_until > self.now => {
                    self.send(id, process.paused_until - self.now, input);
                }
                Some(process) if process.boot == boot => self.deliver(id, input),
                _ => {}
            },
            Event::Start(id) => self.start(id),
            Event::Leader(term, event) if term == self.term => self.tell_leader(event),
            Event::Commit(term, command) if term == self.term => {
                let outcome = self.map.apply(command);
                self.tell_leader(ebb_director::Event::Applied(outcome));
            }
            Event::Poll(term) if term == self.term && self.poll_at == Some(self.now) => self.poll_leader(),
            Event::Leader(..) | Event::Commit(..) | Event::Poll(_) => {}
            Event::Election => {
                let seed = self.random.random();
                self.director =
                    Some(Director::new(self.now, &self.map, MemberId(1), seed, Settings::default()));
                self.poll_leader();
            }
            Event::Step => {
                self.after(STEP, Event::Step);
                self.move_bytes();
            }
            Event::Client => {
                let gap = self.random.random_range(0.0..2.0) / f64::from(self.job.writes);
                self.after(Duration::from_secs_f64(gap), Event::Client);
                let slot = self.random.random_range(0..slots::SLOTS as u16);
                let record =
                    &self.map.records().nth(slots::shard_of(slot, self.job.shards as usize).0.into());
                let primary =
                    record.and_then(|record| record.active.as_ref()).map(|active| active.epoch.primary);
                primary
                    .into_iter()
                    .for_each(|primary| self.send(primary, Duration::ZERO, Input::Write(slot)));
            }
        }
    }

    fn tell_leader(&mut self, event: ebb_director::Event) {
        self.director.as_mut().expect("its term has begun").handle(self.now, &self.map, event);
        // As in a real leader, events that come close together share a poll.
        self.poll_within(Duration::from_millis(5));
    }

    fn poll_within(&mut self, delay: Duration) {
        if self.poll_at.is_none_or(|at| at > self.now + delay) {
            self.poll_at = Some(self.now + delay);
            self.after(delay, Event::Poll(self.term));
        }
    }

    fn poll_leader(&mut self) {
        let director = self.director.as_mut().expect("its term has begun");
        let (actions, deadline) = (director.poll(self.now, &self.map), director.deadline());
        self.poll_at = None;
        self.poll_within(deadline.saturating_sub(self.now).max(Duration::from_millis(1)));
        for action in actions {
            let (session, order) = match action {
                Action::Send { session, order } => (session, Some(order)),
                Action::Close { session, .. } => (session, None),
                Action::Propose(command) => {
                    self.after(COMMIT, Event::Commit(self.term, command));
                    continue;
                }
                Action::Reply { reply, .. } => {
                    self.reply = Some(reply);
                    continue;
                }
            };
            if let Some(&member) = self.sessions.get(&session) {
                self.send(member, LATENCY, Input::Order(session, order));
            }
        }
    }

    fn start(&mut self, id: MemberId) {
        let boot = BootId(self.random.random());
        let machine = self.machine_mut(id);
        let store = MemoryStore::open(machine.disk.0.clone(), machine.disk.1.clone(), boot);
        let kept = |shard| (shard, store.copy_progress(shard).held_bytes as f64);
        let address = (std::net::Ipv4Addr::from_bits(id.0), 1).into();
        machine.process = Some(Process {
            boot,
            unchecked_bytes: store.partial_copies().into_iter().map(kept).collect(),
            core: Core::new(Identity { member: id, boot, address, config: Default::default() }, store),
            session: None,
            paused_until: Time::ZERO,
            is_syncing: false,
            flush_at: None,
            waiting: BTreeSet::new(),
            cap: None,
            pace_percent: 0,
            copy_bytes_since_heartbeat: 0.0,
        });
        let delay = HEARTBEAT_INTERVAL.mul_f64(self.random.random_range(0.0..0.5));
        self.send(id, delay, Input::Heartbeat);
    }

    fn report(&mut self, member: MemberId, report: Report) {
        if let Some(session) = self.process(member).session {
            self.after(
                LATENCY,
                Event::Leader(self.term, ebb_director::Event::Report { session, member, report }),
            );
        }
    }

    fn heartbeat(&mut self, id: MemberId) {
        self.send(id, HEARTBEAT_INTERVAL, Input::Heartbeat);
        if self.process(id).session.is_none() && self.director.is_some() {
            self.last_id += 1;
            self.sessions.insert(self.last_id, id);
            self.process(id).session = Some(self.last_id);
            let registration = self.process(id).core.register();
            self.report(id, registration);
        }
        // Far more often than a real store does, so that every copy meets some.
        let merges = self.random.random_ratio(1, 20);
        let process = self.process(id);
        let store = process.core.store_mut();
        for shard in if merges { store.shards() } else { Vec::new() } {
            store.flush(shard);
            store.merge(shard);
        }
        let load =
            Load { bytes: std::mem::take(&mut process.copy_bytes_since_heartbeat) as u64, ..Load::default() };
        let disk = DiskSpace { id: id.0, size: DISK_BYTES, free: DISK_BYTES, ..DiskSpace::default() };
        let heartbeat = process.core.heartbeat(Measured { disk, load });
        if let Report::Heartbeat(heartbeat) = &heartbeat {
            process.pace_percent = heartbeat.pace_percent;
        }
        self.report(id, heartbeat);
        let own = self.streams.iter().filter(|stream| stream.request.is_paced).flat_map(Stream::ends);
        let own: BTreeSet<_> = own.filter(|(member, _)| *member == id).map(|(_, end)| end).collect();
        let process = self.process(id);
        process.waiting = process.core.pace().take_turn(own.into_iter());
        process.cap = process.core.pace().bytes_per_second();
    }

    fn deliver(&mut self, id: MemberId, input: Input) {
        let now = self.now;
        let process = self.process(id);
        process.core.set_time(now);
        match input {
            Input::Peer(from, boot, message) => process.core.receive(from, boot, message),
            Input::Order(session, _) if process.session != Some(session) => {}
            Input::Order(_, Some(order)) => process.core.obey(order),
            Input::Order(_, None) => process.session = None,
            Input::Write(slot) => {
                let stamp = Stamp { slot, session: Session { generation: 0, id: 0 }, after: 0, turn: None };
                let id = CopyId { request: now.as_nanos() as u64, copy: 0 };
                process.core.take(0, Forward { id, stamp, operation: Some(Put(slot)) }, false);
            }
            Input::Wanted(to, request, waited) => self.offer(id, to, request, waited),
            Input::Finished(request, result) => process.core.copy_finished(request, result),
            Input::Synced(sync) => {
                process.is_syncing = false;
                let store = process.core.store_mut();
                while store.synced() < sync && store.finish_sync() {}
            }
            Input::Heartbeat => self.heartbeat(id),
            Input::Flush => drop(process.flush_at.take_if(|at| *at <= now)),
        }
        self.flush(id);
    }

    fn flush(&mut self, id: MemberId) {
        let (now, mut outputs) = (self.now, Outputs::default());
        let process = self.process(id);
        process.core.flush(&mut outputs);
        let (boot, store) = (process.boot, process.core.store());
        let sync = (store.is_syncing() && !process.is_syncing).then(|| store.pending_sync());
        process.is_syncing |= sync.is_some();
        if let Some(due) = process.core.flush_due().filter(|due| process.flush_at.is_none_or(|at| *due < at))
        {
            process.flush_at = Some(due);
            self.send(id, due.saturating_sub(now), Input::Flush);
        }
        if let Some(sync) = sync {
            let slowdown = 1.0 + (self.job.queueing - 1.0) * self.machine(id).load.powi(4);
            let took = SYNC.mul_f64(slowdown * self.random.random_range(0.5..1.5));
            self.send(id, took, Input::Synced(sync));
        }
        let done = outputs.answers.iter().filter(|(_, answer)| matches!(answer.verdict, Answer::Done(_)));
        self.latencies.extend(done.map(|(_, answer)| now - Duration::from_nanos(answer.id.request)));
        for output in outputs.others {
            match output {
                Output::Send(to, message) => self.send(to, LATENCY, Input::Peer(id, boot, message)),
                Output::Report(report) => self.report(id, report),
                Output::StartCopy(request) => {
                    self.send(request.from, COPY_OPENS, Input::Wanted(id, request, Duration::ZERO));
                }
                Output::CancelCopy(CopyStream::Incoming(attempt)) => {
                    self.streams.retain(|stream| (stream.to, stream.request.id) != (id, attempt));
                }
                Output::CancelCopy(CopyStream::Outgoing(..)) | Output::Reply(..) => {}
            }
        }
    }

    fn offer(&mut self, id: MemberId, to: MemberId, request: CopyRequest, waited: Duration) {
        let CopyRequest { shard, min_index, .. } = request;
        match self.process(id).core.consider_sending(to, request.wanted(0), waited) {
            Verdict::Wait => self.send(id, STEP, Input::Wanted(to, request, waited + STEP)),
            Verdict::Refuse(why) => {
                self.send(to, LATENCY, Input::Finished(request, Err(CopyFailure::at_source(why))))
            }
            Verdict::Send if self.machine(to).process.is_none() => {}
            Verdict::Send => {
                let core = &mut self.process(id).core;
                let copy = core.store_mut().export(shard, min_index).expect("the core has checked");
                let (most, synced_at) = (self.pair_speed(id, to), self.now);
                let missing_bytes = self.process(to).core.store_mut().receive(shard, &copy, 0);
                self.streams.push(Stream {
                    to,
                    request,
                    copy,
                    most,
                    missing_bytes,
                    unsynced_bytes: 0,
                    synced_at,
                });
            }
        }
    }

    fn pair_speed(&self, from: MemberId, to: MemberId) -> f64 {
        let mut pair = Random::seed_from_u64(self.job.seed << 40 | u64::from(from.0) << 20 | u64::from(to.0));
        pair.random_range(PAIR_SPEEDS.start.ln()..PAIR_SPEEDS.end.ln()).exp()
    }

    /// The bytes a second that all receivers get together, if each reads from a few of the sources with nothing in its way.
    pub fn plain_copy(&mut self, sources: &BTreeSet<MemberId>, receivers: &BTreeSet<MemberId>) -> f64 {
        let mut demands = Vec::new();
        for &to in receivers {
            for &from in sources.iter().choose_multiple(&mut self.random, PLAIN_COPY_STREAMS) {
                let uses = vec![(to.0 as usize - 1, 1.0), (from.0 as usize - 1, SENDING_COST)];
                demands.push(Demand { most: self.pair_speed(from, to), uses });
            }
        }
        share(self.machines.iter().map(|machine| machine.speed).collect(), &demands).iter().sum()
    }

    /// Each machine has three resources: all of its bandwidth, what may come in, and what may go out.
    fn move_bytes(&mut self) {
        let (now, seconds) = (self.now, STEP.as_secs_f64());
        let pull = STEP.div_duration_f64(DRIFT.1);
        for machine in &mut self.machines {
            machine.drift +=
                DRIFT.0 * (6.0 * pull).sqrt() * self.random.random_range(-1.0..1.0) - machine.drift * pull;
        }
        let resource = |id: MemberId, kind: usize| 3 * (id.0 as usize - 1) + kind;
        let capacities = self.machines.iter().flat_map(|machine| {
            let Some(process) = machine.process.as_ref().filter(|it| it.paused_until <= now) else {
                return [0.0; 3];
            };
            let pace = process.cap.map_or(f64::INFINITY, |rate| rate as f64);
            [machine.speed * machine.drift.exp(), machine.most_received.min(pace), machine.most_sent]
        });
        let mut pairs = std::collections::HashMap::new();
        self.streams
            .iter()
            .for_each(|stream| *pairs.entry((stream.to, stream.request.from)).or_insert(0.0) += 1.0);
        let demands =
            self.streams.iter().flat_map(|stream @ Stream { to, request, most, missing_bytes, .. }| {
                let waits =
                    |(id, end)| self.machine(id).process.as_ref().is_some_and(|it| it.waiting.contains(&end));
                let most = if stream.ends().into_iter().any(waits) {
                    0.0
                } else {
                    most / pairs[&(*to, request.from)]
                };
                let (to, from) = (*to, request.from);
                let process = self.machine(to).process.as_ref().expect("its streams end with it");
                let unchecked = process.unchecked_bytes.get(&request.shard).copied().unwrap_or(0.0);
                let uses = [(to, 0, 1.0), (to, 1, 1.0), (from, 0, SENDING_COST), (from, 2, 1.0)];
                let uses = uses.map(|(id, kind, cost)| (resource(id, kind), cost)).into();
                let check =
                    Demand { most: unchecked / seconds, uses: vec![(resource(to, 0), CHECKING_COST)] };
                [Demand { most: most.min(*missing_bytes as f64 / seconds), uses }, check]
            });
        let rates = share(capacities.collect(), &demands.collect::<Vec<_>>());

        self.machines.iter_mut().for_each(|machine| machine.load = 0.0);
        for (mut stream, rates) in std::mem::take(&mut self.streams).into_iter().zip(rates.chunks(2)) {
            let (to, CopyRequest { shard, from, .. }) = (stream.to, stream.request);
            let (shipped, checked) = ((rates[0] * seconds).ceil() as u64, (rates[1] * seconds).ceil());
            for (id, used) in [(to, rates[0] + rates[1] * CHECKING_COST), (from, rates[0] * SENDING_COST)] {
                let machine = self.machine_mut(id);
                machine.load += used / (machine.speed * machine.drift.exp());
                machine.process.iter_mut().for_each(|it| it.copy_bytes_since_heartbeat += shipped as f64);
            }
            let process = self.process(to);
            let unchecked = process.unchecked_bytes.entry(shard).or_default();
            *unchecked = (*unchecked - checked).max(0.0);
            let is_checked = *unchecked == 0.0;
            // Checking counts as work, as it does on a real disk.
            let arrived = shipped.max((checked > 0.0).into()).min(stream.missing_bytes);
            stream.missing_bytes -= arrived;
            stream.unsynced_bytes += arrived;
            if stream.missing_bytes == 0 || now >= stream.synced_at + COPY_SYNCS {
                let work = std::mem::take(&mut stream.unsynced_bytes).max((checked > 0.0).into());
                process.core.store_mut().receive(shard, &stream.copy, work);
                stream.synced_at = now;
            }
            self.moved_bytes += arrived;
            self.machine_mut(from).sent_bytes += arrived;
            if stream.missing_bytes == 0 && is_checked {
                self.send(to, COPY_CLOSES, Input::Finished(stream.request, Ok(stream.copy)));
            } else {
                self.streams.push(stream);
            }
        }
    }
}
