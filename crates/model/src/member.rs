//! A member: a disk in memory, and a process that runs the shipped core on it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_director::SessionId;
use ebb_gateway::wire::Verdict;
use ebb_member::core::{Core, Identity, Measured, Notes, Outputs, Pace};
use ebb_protocol::admin::{Change, MemberSpec};
use ebb_protocol::capacity::DiskSpace;
use ebb_protocol::control::{COMMITS_LAG_AFTER, HEARTBEAT_INTERVAL, Heartbeat, Order, Registration, Report};
use ebb_protocol::copy::CopyFailure;
use ebb_protocol::format::Features;
use ebb_protocol::log::Position;
use ebb_protocol::read_back::ReadBackOrder;
use ebb_protocol::store::{ReplicaState, Store, SyncId};
use ebb_protocol::waits::{Load, Sidelined};
use ebb_protocol::{BootId, DiskId, MemberId, ShardId, Time};
use ebb_replication::{CopyRequest, CopyStream, Message, Output};
use ebb_storage::{HighWaterMark, MemoryCopy, MemoryDisk, MemoryStore};
use rand::Rng;

use crate::client::Request;
use crate::world::Event;
use crate::{Hardware, World};

pub(crate) enum Input {
    Peer(MemberId, BootId, Message),
    /// `None` closes the session.
    Order(SessionId, Option<Order>),
    Request(Request),
    Wanted(MemberId, CopyRequest, Duration),
    Finished(CopyRequest, Result<MemoryCopy, CopyFailure>),
    Synced(SyncId),
    Heartbeat,
    Flush,
}

pub struct Member {
    pub spec: MemberSpec,
    /// These four are as its last process left them.
    pub disk: MemoryDisk,
    pub high_water: Option<HighWaterMark>,
    pub commits: BTreeMap<ShardId, Position>,
    pub map_version: u64,
    pub neighbours_commits: BTreeMap<ShardId, Position>,
    /// What a power cut is sure to leave of `map_version`.
    pub synced_map_version: u64,
    saved_pace: Pace,
    pub notes_hang: bool,
    pub disk_free_bytes: u64,
    pub process: Option<Process>,
    pub frozen: bool,
    /// It reaches the coordinators, and no other member.
    pub cut_off: bool,
    /// Another member carries the sessions that it opens.
    pub is_relayed: bool,
    /// Bytes a second, if that limits the copies into it.
    pub slow_disk: Option<u64>,
    /// The same for the copies out of it.
    pub slow_to_send: Option<u64>,
    /// It takes no order to compare, as if each comparison took for ever.
    pub withholds_comparisons: bool,
    /// Shards whose files it can't offer yet, as after a split.
    pub trimming: Vec<ShardId>,
}

pub struct Process {
    pub boot: BootId,
    pub core: Core<MemoryStore, Request>,
    pub session: Option<SessionId>,
    pub heartbeat_at: Time,
    had_session_at: Time,
    pub told: Told,
    is_syncing: bool,
    flush_at: Option<Time>,
    /// What came while it was frozen.
    held: Vec<Input>,
}

/// What the leader has told a process.
#[derive(Default)]
pub struct Told {
    pub routes: BTreeMap<ShardId, MemberId>,
    pub gateways: BTreeMap<MemberId, Option<ebb_protocol::map::GatewayAddress>>,
    pub records: BTreeSet<ShardId>,
    pub pace: Option<u64>,
    pub sidelined: Option<Sidelined>,
    pub read_back: ReadBackOrder,
    pub drain_left: Option<Duration>,
    pub clients: ebb_protocol::clients::ClientTable,
}

impl Told {
    fn note(&mut self, order: &Order) {
        match order {
            Order::Map(update) => {
                self.routes.extend(update.routes.iter().copied());
                self.gateways.extend(update.gateways.iter().copied());
                self.records.extend(update.shards.iter().map(|record| record.id));
            }
            Order::Pace(pace) => self.pace = pace.bytes_per_second,
            Order::Sidelined(sidelined) => self.sidelined = *sidelined,
            Order::ReadBack(order) => self.read_back = order.clone(),
            Order::Clients(changes) => self.clients.apply(changes),
            Order::DrainLeft(left) => self.drain_left = *left,
            _ => {}
        }
    }
}

impl Member {
    pub fn runs(&self) -> bool {
        self.process.is_some() && !self.frozen
    }

    pub fn state(&self, shard: ShardId) -> &ReplicaState {
        self.process.as_ref().map_or(self.disk.state(shard), |process| process.core.store().state(shard))
    }

    /// Whether it has the shard's log, with or without its files.
    pub fn holds(&self, shard: ShardId) -> bool {
        self.state(shard).log.last() != Position::default()
    }

    pub fn is_full(&self, shard: ShardId) -> bool {
        self.holds(shard) && !self.state(shard).log_only
    }
}

impl<H: Hardware> World<H> {
    pub fn member(&mut self, id: MemberId) -> &mut Member {
        self.members.get_mut(&id).expect("it has been admitted")
    }

    pub fn process(&self, id: MemberId) -> &Process {
        self.members[&id].process.as_ref().expect("it is running")
    }

    pub fn process_mut(&mut self, id: MemberId) -> &mut Process {
        self.member(id).process.as_mut().expect("it is running")
    }

    pub fn store(&mut self, id: MemberId) -> &mut MemoryStore {
        self.process_mut(id).core.store_mut()
    }

    pub fn ids(&self) -> Vec<MemberId> {
        self.members.keys().copied().collect()
    }

    /// Gives each an empty disk, and starts none.
    pub fn add_members(&mut self, specs: Vec<MemberSpec>) {
        for spec in specs.iter().cloned() {
            let member = Member {
                disk: MemoryDisk::empty(DiskId(self.random.random())),
                high_water: None,
                commits: BTreeMap::new(),
                map_version: 0,
                synced_map_version: 0,
                saved_pace: Pace::default(),
                notes_hang: false,
                neighbours_commits: BTreeMap::new(),
                disk_free_bytes: spec.capacity_bytes,
                process: None,
                frozen: false,
                cut_off: false,
                is_relayed: false,
                slow_disk: None,
                slow_to_send: None,
                withholds_comparisons: false,
                trimming: Vec::new(),
                spec,
            };
            self.members.insert(member.spec.id, member);
        }
        self.change(Change::Admit(specs));
    }

    /// Makes the shard's full replicas this much larger than their keys.
    pub fn pad(&mut self, shard: ShardId, bytes: u64) {
        let holders = self.members.values_mut().filter(|member| member.is_full(shard));
        holders.flat_map(|member| &mut member.process).for_each(|it| it.core.store_mut().pad(shard, bytes));
    }

    /// Unless it is running.
    pub fn start(&mut self, id: MemberId) {
        let (boot, member) = (BootId(self.random.random()), &self.members[&id]);
        if member.process.is_some() {
            return;
        }
        let address = self.hardware.address(id, boot);
        let store = MemoryStore::open(member.disk.clone(), member.high_water.clone(), boot);
        let identity = Identity { member: id, boot, address, config: Default::default() };
        let mut core = Core::new(identity, store, Features::default());
        let (commits, neighbours_commits) = (member.commits.clone(), member.neighbours_commits.clone());
        core.recall(Notes { commits, neighbours_commits, map_version: member.map_version });
        *core.pace() = member.saved_pace.clone();
        self.member(id).process = Some(Process {
            boot,
            core,
            had_session_at: Time::ZERO,
            session: None,
            heartbeat_at: Time::ZERO,
            told: Told::default(),
            is_syncing: false,
            flush_at: None,
            held: Vec::new(),
        });
        let delay = H::started(self, id);
        self.heartbeat_after(id, delay);
    }

    pub fn start_after(&mut self, id: MemberId, delay: Duration) {
        self.after(delay, Event::Start(id));
    }

    /// Ends its process without closing its connections.
    pub fn stop(&mut self, id: MemberId) {
        self.end_streams_into(id);
        let member = self.member(id);
        member.frozen = false;
        if let Some(mut process) = member.process.take() {
            member.commits = process.core.commits().all().clone();
            member.neighbours_commits = process.core.neighbours().heard().clone();
            member.map_version = process.core.map_version();
            member.saved_pace = process.core.pace().after_restart();
            let (disk, high_water) = process.core.store().clone().crash(0);
            (member.disk, member.high_water) = (disk, Some(high_water));
        }
    }

    /// Ends its process, and the leader and its receivers notice at once.
    pub fn kill(&mut self, id: MemberId) {
        if let Some(session) = self.members[&id].process.as_ref().and_then(|process| process.session) {
            self.tell_leader(ebb_director::Event::SessionClosed(session));
        }
        self.stop(id);
        self.break_streams_from(id);
    }

    pub fn pause(&mut self, id: MemberId, length: Duration) {
        self.member(id).frozen = true;
        self.after(length, Event::Resume(id));
    }

    /// In place of the one that was due.
    pub fn heartbeat_after(&mut self, id: MemberId, delay: Duration) {
        self.process_mut(id).heartbeat_at = self.now + delay;
        self.send(id, delay, Input::Heartbeat);
    }

    /// The heartbeat that the member's core makes.
    pub fn measure(&mut self, id: MemberId, load: Load) -> Heartbeat {
        let free = self.members[&id].disk_free_bytes;
        let disk = DiskSpace { id: id.0, size: free, free, ..DiskSpace::default() };
        let (now, process) = (self.now, self.process_mut(id));
        if process.session.is_some() {
            process.had_session_at = now;
        }
        let has_leader = now < process.had_session_at + COMMITS_LAG_AFTER;
        let report = process.core.heartbeat(Measured { disk, load, has_leader });
        let Report::Heartbeat(heartbeat) = report else { unreachable!() };
        heartbeat
    }

    pub fn registration(&mut self, id: MemberId) -> Registration {
        let Report::Register(registration) = self.process_mut(id).core.register() else { unreachable!() };
        registration
    }

    /// It is lost unless the process that runs now is still running then.
    pub(crate) fn send(&mut self, to: MemberId, delay: Duration, input: Input) {
        if let Some(process) = self.members.get(&to).and_then(|member| member.process.as_ref()) {
            self.after(delay, Event::Member(to, process.boot, input));
        }
    }

    fn send_to_peer(&mut self, from: MemberId, to: MemberId, delay: Duration, input: Input) {
        if [from, to].iter().all(|end| self.members.get(end).is_some_and(|member| !member.cut_off))
            && !self.cut_links.contains(&[from.min(to), from.max(to)])
        {
            self.send(to, delay, input);
        }
    }

    /// Hands those that are no longer frozen what came meanwhile.
    pub(crate) fn wake_members(&mut self) {
        let mut woken = Vec::new();
        for (&id, member) in self.members.iter_mut().filter(|(_, member)| !member.frozen) {
            if let Some(process) = member.process.as_mut().filter(|process| !process.held.is_empty()) {
                woken.push((id, process.boot, std::mem::take(&mut process.held)));
            }
        }
        for (id, boot, held) in woken {
            held.into_iter().for_each(|input| self.deliver(id, boot, input));
        }
    }

    pub(crate) fn deliver(&mut self, id: MemberId, boot: BootId, input: Input) {
        let (now, Some(member)) = (self.now, self.members.get_mut(&id)) else { return };
        let Some(process) = member.process.as_mut().filter(|process| process.boot == boot) else { return };
        if member.frozen || !process.held.is_empty() {
            return process.held.push(input);
        }
        process.core.set_time(now);
        match input {
            Input::Peer(from, boot, message) => process.core.receive(from, boot, message),
            Input::Order(session, _) if process.session != Some(session) => {}
            Input::Order(_, Some(Order::Compare { .. } | Order::ComparePair { .. }))
                if member.withholds_comparisons => {}
            Input::Order(_, Some(order)) => {
                process.told.note(&order);
                let to_note = if let Order::NoteVersion(version) = order { Some(version) } else { None };
                process.core.obey(order);
                if let Some(version) = to_note.filter(|_| !member.notes_hang) {
                    member.synced_map_version = member.synced_map_version.max(version);
                    self.report(id, Report::VersionNoted(version));
                }
            }
            Input::Order(_, None) => process.session = None,
            Input::Request(request) => process.core.take(0, request.forward(now)),
            Input::Wanted(to, request, waited) => self.offer(id, to, request, waited),
            Input::Finished(request, result) => process.core.copy_finished(request, result),
            Input::Synced(sync) => {
                process.is_syncing = false;
                let store = process.core.store_mut();
                while store.synced() < sync && store.finish_sync() {}
            }
            Input::Heartbeat if now < process.heartbeat_at => {}
            Input::Heartbeat => self.heartbeat(id),
            Input::Flush => drop(process.flush_at.take_if(|at| *at <= now)),
        }
        self.flush(id);
    }

    fn heartbeat(&mut self, id: MemberId) {
        self.heartbeat_after(id, HEARTBEAT_INTERVAL);
        if self.process(id).session.is_none() && self.leader.is_elected() {
            let registration = self.registration(id);
            self.process_mut(id).session = Some(self.open_session(registration));
        }
        let heartbeat = H::heartbeat(self, id);
        self.report(id, Report::Heartbeat(heartbeat));
    }

    fn flush(&mut self, id: MemberId) {
        let (now, mut outputs) = (self.now, Outputs::default());
        let process = self.process_mut(id);
        process.core.flush(&mut outputs);
        let (boot, store) = (process.boot, process.core.store());
        let sync = (store.is_syncing() && !process.is_syncing).then(|| store.pending_sync());
        process.is_syncing |= sync.is_some();
        if let Some(due) = process.core.flush_due().filter(|due| process.flush_at.is_none_or(|at| *due < at))
        {
            process.flush_at = Some(due);
            self.send(id, due.saturating_sub(now), Input::Flush);
        }
        if let Some(sync) = sync
            && let Some(took) = H::sync_time(self, id)
        {
            self.send(id, took, Input::Synced(sync));
        }
        let done = outputs.answers.iter().filter(|(_, answer)| matches!(answer.verdict, Verdict::Done(_)));
        self.latencies.extend(done.map(|(_, answer)| now - Duration::from_nanos(answer.id.request)));
        for output in outputs.others {
            match output {
                Output::Send(to, message) => {
                    self.send_to_peer(id, to, H::DELAYS.latency, Input::Peer(id, boot, message));
                }
                Output::Report(report) => {
                    H::delay_report(self, id, report).into_iter().for_each(|report| self.report(id, report));
                }
                Output::StartCopy(request) => {
                    let wanted = Input::Wanted(id, request, Duration::ZERO);
                    self.send_to_peer(id, request.from, H::DELAYS.copy_opens, wanted);
                }
                Output::CancelCopy(CopyStream::Incoming(attempt)) => {
                    self.streams.retain(|stream| (stream.to, stream.request.id) != (id, attempt));
                }
                Output::CancelCopy(CopyStream::Outgoing(..)) | Output::Reply(..) => {}
            }
        }
    }
}
