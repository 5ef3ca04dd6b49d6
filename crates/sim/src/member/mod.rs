//! A member: the shipped core and coordinator, and stand-ins for the sockets, threads and
//! disks that its real process gives them.

mod copies;
mod disk;
mod lineage;
mod link;
mod requests;
mod search;
mod seat;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::rc::Rc;

use ebb_coordinator::quorum;
use ebb_gateway::wire::Verdict;
use ebb_member::core::{Core, Identity, LinkId, Notes, Outputs};
use ebb_protocol::admin::AdminRequest;
use ebb_protocol::control::{Order, Report, ShardNews};
use ebb_protocol::store::{Store, SyncId};
use ebb_protocol::{BootId, Lineage, MemberConfig, MemberId, ShardId, Time};
use ebb_replication::{CopyStream, Message, Output, WINDOW};
use ebb_storage::MemoryStore;
use rand::Rng;
use tracing::{debug, info, trace};

use self::copies::CopyInput;
pub use self::disk::{Disk, HighWaterMarks};
use self::link::Link;
pub use self::requests::LinkInput;
pub use self::seat::Seat;
use crate::checks::Progress;
use crate::clients::Access;
use crate::environment::{Clock, Environment, HostId, millis};
use crate::faults::{Moment, Slowness};
use crate::operator::Caller;
use crate::world::World;

#[derive(Debug)]
pub enum Input {
    Gateway(LinkId, LinkInput),
    /// Ends [`crate::faults::GatewayFault::NoRoom`].
    RoomAgain,
    Shard(MemberId, BootId, Message),
    /// On a session. `None` closes it.
    Order(u64, Option<Order>),
    Report(u64, Option<Report>),
    Quorum(quorum::Input),
    /// The highest that this other member has heard of.
    Lineage(MemberId, Lineage),
    Admin(Caller, AdminRequest),
    Copy(CopyInput),
    /// For the core's flush that was due at this time.
    Wake(Time),
    Heartbeat,
    SeekLeader(u32),
    /// Every sync up to this one has finished.
    Synced(SyncId),
    LogWritten,
    /// For the coordinator's deadline that was set at this time.
    Deadline(Time),
    EndOfBatch,
}

/// A volume, and the process that runs on it.
pub struct Member {
    pub label: ebb_api::VolumeLabel,
    pub host: HostId,
    /// Its `data` is out of date while the process runs.
    pub disk: Disk,
    pub high_water: HighWaterMarks,
    /// The cluster's members, as its host last heard.
    pub directory: BTreeSet<MemberId>,
    pub backup: Option<Disk>,
    pub disk_hangs_until: Time,
    /// What its next process runs with, in place of its pod's config.
    pub drift: Option<MemberConfig>,
    pub process: Option<Box<Process>>,
}

pub struct Process {
    pub id: (MemberId, BootId),
    pub node: Core<MemoryStore, Access>,
    pub seat: Option<Seat>,
    pub config: MemberConfig,
    pub clock: Clock,
    /// While it is paused: since when, and what has come for it.
    pub paused: Option<(Time, Vec<Input>)>,
    /// The copies of requests that it has yet to answer, by link, request and copy.
    owed: BTreeMap<(LinkId, u64, u32), Option<Rc<()>>>,
    /// The latest [`Order::Room`] of this session.
    room: Order,
    link: Option<Link>,
    heard_leader_at: Time,
    /// Since when it has passed on what its disk says is revoked.
    pub revoked_at: Time,
    seeker: search::Seeker,
    address: SocketAddr,
    copies: BTreeSet<u64>,
    progress: Vec<Progress>,
    wake_at: Option<Time>,
    is_syncing: bool,
    /// No sync starts before this.
    next_sync: Time,
    is_batching: bool,
}

/// How a process stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// Its connections close.
    Killed,
    /// Nobody is told.
    PowerLost,
}

impl Member {
    pub fn new(label: ebb_api::VolumeLabel, host: HostId, env: &mut Environment) -> Member {
        let (high_water, directory, backup, disk_hangs_until, drift, process) = Default::default();
        Member {
            label,
            host,
            disk: Disk::empty(env),
            high_water,
            directory,
            backup,
            disk_hangs_until,
            drift,
            process,
        }
    }

    /// The process, if it is running and not paused.
    pub fn awake(&self) -> Option<&Process> {
        self.process.as_deref().filter(|process| process.paused.is_none())
    }

    /// What a power cut now would be sure to leave.
    pub fn durable(&self) -> Disk {
        let data = self.durable_data().clone();
        Disk {
            neighbours_commits: self.disk.neighbours_commits.clone(),
            data,
            quorum_log: self.disk.quorum_log.clone(),
            revoked: self.disk.revoked.clone(),
            ..self.disk
        }
    }

    pub fn durable_data(&self) -> &ebb_storage::MemoryDisk {
        self.process.as_ref().map_or(&self.disk.data, |process| process.node.store().disk())
    }

    fn sync_time(&self, id: MemberId, env: &mut Environment) -> Time {
        self.disk_hangs_until.saturating_sub(env.now)
            + env.drag(id, Slowness::Disk)
            + env.up_to(env.conditions.sync)
    }
}

impl World {
    pub fn process(&mut self, member: MemberId) -> Option<&mut Process> {
        self.members.get_mut(&member)?.process.as_deref_mut()
    }

    /// For steps of a process that is known to run.
    fn running(&mut self, member: MemberId) -> (&mut Process, &mut Environment) {
        let process = self.members.get_mut(&member).and_then(|member| member.process.as_deref_mut());
        (process.expect("only a running process takes steps"), &mut self.env)
    }

    pub fn start_member(&mut self, id: MemberId, config: MemberConfig, address: SocketAddr) {
        let (env, member) = (&mut self.env, self.members.get_mut(&id).expect("a pod has its volume"));
        let boot = BootId(env.random.random());
        info!("starts member {id} as boot {boot}");
        let store = MemoryStore::open(member.disk.data.clone(), member.high_water.data.clone(), boot);
        self.checks.logs.note_durable(id, member.host.zone, store.disk());
        let features = env.finalize.features(Some(member.host));
        let mut node = Core::new(Identity { member: id, boot, address, config }, store, features);
        node.enter_lineage(member.disk.lineage);
        let (neighbours_commits, map_version) =
            (member.disk.neighbours_commits.clone(), member.disk.map_version);
        node.recall(Notes { commits: member.high_water.commits.clone(), neighbours_commits, map_version });
        node.revoke(&member.disk.revoked);
        member.process = Some(Box::new(Process {
            id: (id, boot),
            node,
            seat: None,
            config,
            clock: Clock::starting(env.now),
            paused: None,
            owed: BTreeMap::new(),
            room: Order::Room(BTreeMap::new()),
            link: None,
            heard_leader_at: Time::ZERO,
            revoked_at: env.now,
            seeker: Default::default(),
            address,
            copies: BTreeSet::new(),
            progress: Vec::new(),
            wake_at: None,
            is_syncing: false,
            next_sync: Time::ZERO,
            is_batching: false,
        }));
        env.remind((id, boot), millis(100), Input::Heartbeat);
        if !member.disk.quorum_log.is_empty() {
            self.take_seat(id);
        }
        self.begin_search(id, 0, Time::ZERO);
    }

    /// Some of what wasn't synced survives, and the last write may be torn.
    pub fn stop_member(&mut self, id: MemberId, end: End) {
        let Some(member) = self.members.get_mut(&id) else { return };
        if end == End::PowerLost {
            self.nemesis.clocks.restart(member.host, self.env.now);
        }
        let Some(mut process) = member.process.take() else { return };
        member.high_water.commits = process.node.commits().all().clone();
        member.disk.neighbours_commits = process.node.neighbours().heard().clone();
        member.disk.map_version = process.node.map_version();
        let store = process.node.store();
        let most = store.unsynced_changes();
        let kept = if self.env.chance(0.5) { 0 } else { self.env.random.random_range(0..=most) };
        let (data, high_water) = store.clone().crash(kept);
        (member.disk.data, member.high_water.data) = (data, Some(high_water));
        if let Some(seat) = &mut process.seat {
            member.tear(&seat.unwritten, &mut self.env);
        }
        if end == End::Killed {
            process.hang_up(&mut self.env);
            self.close_links_to(id);
            if let Some(mut seat) = process.seat {
                seat.close_all(id, &mut self.env);
                self.tell_coordinators_of_loss(id);
            }
        }
    }

    pub fn resume_member(&mut self, id: MemberId, clock_stood_still: bool) {
        let now = self.env.now;
        let Some(process) = self.process(id) else { return };
        let Some((since, waiting)) = process.paused.take() else { return };
        if clock_stood_still {
            process.clock.stood_still(now - since);
            self.nemesis.clocks.hidden += now - since;
        }
        waiting.into_iter().for_each(|input| self.deliver(id, None, input));
    }

    pub fn deliver(&mut self, id: MemberId, boot: Option<BootId>, input: Input) {
        let now = self.env.now;
        let Some(process) = self.process(id).filter(|process| boot.is_none_or(|boot| boot == process.id.1))
        else {
            return self.refuse_connection(id, input);
        };
        if let Some((_, waiting)) = &mut process.paused {
            return waiting.push(input);
        }
        process.node.set_time(process.clock.read(now));
        let ends_batch = matches!(input, Input::EndOfBatch);
        self.take_in(id, input);
        self.note_truth(id);

        let (process, env) = self.running(id);
        if ends_batch || (!process.is_batching && env.chance(0.9)) {
            process.is_batching = false;
            self.flush(id);
        } else if !std::mem::replace(&mut process.is_batching, true) {
            let length = env.latency();
            env.remind(process.id, length, Input::EndOfBatch);
        }
    }

    fn refuse_connection(&mut self, id: MemberId, input: Input) {
        match input {
            Input::Gateway(link, LinkInput::Request(..)) if self.process(id).is_some() => {
                self.answer_on(link, None)
            }
            Input::Admin(caller, _) => caller.answer(id, Err("connection refused".into()), &mut self.env),
            Input::Copy(input) => self.refuse_copy(input),
            _ => {}
        }
    }

    fn take_in(&mut self, id: MemberId, input: Input) {
        let (process, _) = self.running(id);
        match input {
            Input::Gateway(link, input) => self.take_from_link(id, link, input),
            Input::RoomAgain => {
                process.node.store_mut().lacks_room_for.clear();
                process.node.obey(process.room.clone());
            }
            Input::Shard(from, boot, message) => {
                trace!("from {from}: {message:?}");
                process.node.receive(from, boot, message);
            }
            Input::Order(session, order) => self.take_order(id, session, order),
            Input::Report(session, report) => self.take_report(id, session, report),
            Input::Quorum(input) => self.take_quorum_input(id, input),
            Input::Lineage(from, lineage) => self.take_lineage(id, from, lineage),
            Input::Admin(caller, request) => self.take_admin_request(id, caller, request),
            Input::Copy(input) => self.take_copy_input(id, input),
            Input::Wake(at) => drop(process.wake_at.take_if(|due| *due == at)),
            Input::Heartbeat => {
                self.heartbeat(id);
                self.do_housekeeping(id);
            }
            Input::SeekLeader(search) => self.seek_leader(id, search),
            Input::Synced(sync) => {
                process.is_syncing = false;
                let store = process.node.store_mut();
                while store.synced() < sync && store.finish_sync() {}
                let member = &self.members[&id];
                let disk = member.process.as_ref().expect("it runs").node.store().disk();
                self.checks.logs.note_durable(id, member.host.zone, disk);
            }
            Input::LogWritten => self.finish_log_writes(id),
            Input::Deadline(at) => process.seat.iter_mut().for_each(|seat| seat.wake(at)),
            Input::EndOfBatch => {}
        }
        self.watch_logs(id);
    }

    fn watch_logs(&mut self, id: MemberId) {
        let process = self.members.get_mut(&id).and_then(|member| member.process.as_mut()).expect("it runs");
        self.checks.logs.watch(id, self.env.now, process.node.store_mut(), &mut process.progress);
        self.checks.check_replicas_of(process);
    }

    /// What a real store does in the background.
    fn do_housekeeping(&mut self, id: MemberId) {
        let fails_reads = self.nemesis.losses.reads_fail_until.get(&id).is_some_and(|it| self.env.now < *it);
        let is_stormy = self.story.is_stormy();
        let (process, env) = self.running(id);
        process.node.set_window(env.conditions.window.filter(|_| is_stormy).unwrap_or(WINDOW));
        let store = process.node.store_mut();
        store.fail_reads(fails_reads);
        for shard in store.shards() {
            if env.chance(env.conditions.trim / 20.0) {
                store.overflow_log(shard);
            } else if env.chance(env.conditions.trim) {
                store.flush(shard);
                store.compact(shard);
            }
        }
        if env.chance(0.2) {
            store.scrub();
        }
    }

    fn flush(&mut self, id: MemberId) {
        let mut outputs = Outputs::default();
        self.running(id).0.node.flush(&mut outputs);
        self.watch_logs(id);
        outputs.answers.into_iter().for_each(|(link, answer)| self.give_answer(id, link, answer));
        outputs.others.into_iter().for_each(|output| self.carry_out(id, output));
        self.poll_seat(id);

        let (env, member) = (&mut self.env, self.members.get_mut(&id).expect("it runs"));
        let starts_sync = |process: &Process| process.node.store().is_syncing() && !process.is_syncing;
        let sync_time = member.process.as_deref().is_some_and(starts_sync).then(|| member.sync_time(id, env));
        let (process, env) = self.running(id);
        if let Some(sync_time) = sync_time {
            process.is_syncing = true;
            let begins = process.next_sync.max(env.now);
            process.next_sync = begins + process.node.sync_cycle().length();
            let synced = Input::Synced(process.node.store().pending_sync());
            env.remind(process.id, begins - env.now + sync_time, synced);
        }
        if let Some(due) = process.node.flush_due().filter(|due| process.wake_at != Some(*due)) {
            process.wake_at = Some(due);
            env.remind(process.id, due.saturating_sub(process.clock.read(env.now)), Input::Wake(due));
        }
    }

    fn carry_out(&mut self, id: MemberId, output: Output<Verdict>) {
        if let Output::Report(Report::Pong(pong)) = &output {
            self.checks.proof_ages.note_pong(id, pong, self.env.now);
        }
        let (process, env) = self.running(id);
        match output {
            Output::Reply(..) => unreachable!("the core makes answers of them"),
            Output::Send(to, message) => env.send(id, to, || Input::Shard(id, process.id.1, message.clone())),
            Output::Report(report) => {
                debug!("{report:?}");
                let is_prepared = matches!(report, Report::Shard { news: ShardNews::Prepared { .. }, .. });
                process.report(report, env);
                if is_prepared {
                    self.notice(Moment::EpochPrepared, id);
                }
            }
            Output::StartCopy(request) => process.start_copy(request, env),
            Output::CancelCopy(stream) => process.copies.retain(|id| CopyStream::Incoming(*id) != stream),
        }
    }

    /// Members that would take a request for the shard, rightly or not.
    pub fn would_serve(&self, shard: ShardId) -> Vec<MemberId> {
        let would =
            |member: &Member| member.process.as_ref().is_some_and(|process| process.node.may_serve(shard));
        self.members.iter().filter(|(_, member)| would(member)).map(|(id, _)| *id).collect()
    }
}
