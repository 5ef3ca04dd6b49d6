//! A cluster in one thread: the real map and director, model members, and a log that commits after
//! a short delay.

mod member;
mod story;
mod timing;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ebb_director::{Action, ClusterMap, Command, Director, Event, RequestId, SessionId, Settings};
use ebb_protocol::admin::AdminReply;
use ebb_protocol::capacity::DiskSpace;
use ebb_protocol::control::{HEARTBEAT_INTERVAL, Heartbeat, Order, Registration, Report, ShardNews};
use ebb_protocol::{MemberConfig, MemberId, Time};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::member::{Member, Process};
pub use self::story::{GIB, MIB, millis, seconds};
pub use self::timing::Timing;

pub const STEP: Duration = Duration::from_millis(5);

pub struct Cluster {
    pub now: Time,
    pub map: ClusterMap,
    pub members: BTreeMap<MemberId, Member>,
    /// Each shard's bytes.
    pub sizes: Vec<u64>,
    pub random: StdRng,
    /// Bytes a second that a member can receive.
    pub bandwidth: u64,
    /// What every member reports.
    pub pace_percent: u8,
    /// How long members wait for each other, once clients write.
    pub timing: Option<Timing>,
    /// Where members that start from now on listen.
    pub on_one_machine: bool,
    pub leader_paused: bool,
    pub totals: Totals,
    settings: Settings,
    director: Director,
    sessions: BTreeMap<SessionId, MemberId>,
    events: Vec<Event>,
    log: VecDeque<(Time, Command)>,
    replies: BTreeMap<RequestId, AdminReply>,
    next_id: u64,
    last_fault: Time,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    pub copied_bytes: u64,
    pub commands: u64,
    pub orders: u64,
    pub order_bytes: u64,
    /// Real time spent in the director and the map.
    pub deciding: Duration,
}

impl Cluster {
    pub fn empty(seed: u64, settings: Settings) -> Self {
        let map = ClusterMap::default();
        Self {
            now: Time::ZERO,
            director: Director::new(Time::ZERO, &map, MemberId(1), seed, settings.clone()),
            map,
            members: BTreeMap::new(),
            sizes: Vec::new(),
            random: StdRng::seed_from_u64(seed),
            bandwidth: 150 * MIB,
            pace_percent: 100,
            timing: None,
            on_one_machine: true,
            leader_paused: false,
            totals: Totals::default(),
            settings,
            sessions: BTreeMap::new(),
            events: Vec::new(),
            log: VecDeque::new(),
            replies: BTreeMap::new(),
            next_id: 0,
            last_fault: Time::ZERO,
        }
    }

    pub fn member(&mut self, id: MemberId) -> &mut Member {
        self.members.get_mut(&id).unwrap()
    }

    pub fn process(&self, id: MemberId) -> &Process {
        self.members[&id].process.as_ref().unwrap()
    }

    fn process_mut(&mut self, id: MemberId) -> &mut Process {
        self.member(id).process.as_mut().unwrap()
    }

    /// A new term, from a snapshot. A random part of what was proposed turns out to be committed.
    pub fn change_leader(&mut self) {
        let committed = self.random.random_range(0..=self.log.len());
        for (_, command) in self.log.drain(..).take(committed) {
            self.map.apply(command);
        }
        self.map = postcard::from_bytes(&postcard::to_stdvec(&self.map).unwrap()).unwrap();
        self.director =
            Director::new(self.now, &self.map, MemberId(1), self.random.random(), self.settings.clone());
        self.events.clear();
        Vec::from_iter(self.sessions.keys().copied()).into_iter().for_each(|session| self.close(session));
    }

    fn close(&mut self, session: SessionId) {
        let member = self.sessions.remove(&session).and_then(|member| self.members.get_mut(&member));
        if let Some(process) = member.and_then(|member| member.process.as_mut()) {
            process.session.take_if(|open| *open == session);
        }
    }

    pub fn step(&mut self) {
        self.now += STEP;
        let running = self.members.iter().filter(|(_, member)| member.runs());
        let running: Vec<MemberId> = running.map(|(id, _)| *id).collect();
        let mut copied = 0;
        for &id in &running {
            let rate = [self.process(id).pace, self.members[&id].slow_disk]
                .into_iter()
                .flatten()
                .fold(self.bandwidth, u64::min);
            copied += self.receive(id, rate / steps_per_second());
        }
        self.totals.copied_bytes += copied;
        running.into_iter().for_each(|id| self.run_member(id));
        if !self.leader_paused {
            self.run_leader();
        }
    }

    fn run_member(&mut self, id: MemberId) {
        if self.process(id).session.is_none() {
            let session = self.register(id, self.process(id).boot);
            self.sessions.insert(session, id);
            let process = self.process_mut(id);
            (process.session, process.heartbeat_at) = (Some(session), Time::ZERO);
            process.reported.clear();
        }
        for (shard, epoch, news) in self.work(id) {
            self.report(id, Report::Shard { shard, epoch, news });
        }
        let (now, disk_free_bytes) = (self.now, self.members[&id].disk_free_bytes);
        let process = self.process_mut(id);
        if now >= process.heartbeat_at {
            process.heartbeat_at = now + HEARTBEAT_INTERVAL;
            let (answered, copied_bytes) = (process.answered, process.copied_bytes);
            let waits = self.waits(id);
            let disk =
                DiskSpace { id: id.0, size: disk_free_bytes, free: disk_free_bytes, ..DiskSpace::default() };
            let heartbeat = Heartbeat {
                sizes: Vec::new(),
                disk,
                copied_bytes,
                pace_percent: self.pace_percent,
                answered,
                waits,
            };
            self.report(id, Report::Heartbeat(heartbeat));
            self.report(id, Report::Copies(self.copy_reports(id)));
        }
    }

    /// Opens a session as this boot of the member, which need not be the one that is running.
    pub fn register(&mut self, member: MemberId, boot: ebb_protocol::BootId) -> SessionId {
        let registration = Registration {
            sharding: Default::default(),
            member,
            boot,
            disk: self.members[&member].disk,
            address: ([127, 0, 0, if self.on_one_machine { 1 } else { member.0 as u8 }], boot.0 as u16)
                .into(),
            config: MemberConfig::default(),
            holdings: self.members[&member].holdings(&self.sizes),
            sidelined: self.members[&member].process.as_ref().and_then(|process| process.sidelined),
        };
        self.next_id += 1;
        self.events.push(Event::Report {
            session: self.next_id,
            member,
            report: Report::Register(registration),
        });
        self.next_id
    }

    pub fn report(&mut self, member: MemberId, report: Report) {
        self.events.extend(self.process(member).session.map(|session| Event::Report {
            session,
            member,
            report,
        }));
    }

    fn run_leader(&mut self) {
        let started = std::time::Instant::now();
        let mut due = !self.events.is_empty() || self.now >= self.director.deadline();
        for event in self.events.drain(..) {
            self.director.handle(self.now, &self.map, event);
        }
        while let Some((_, command)) = self.log.pop_front_if(|(at, _)| *at <= self.now) {
            let outcome = self.map.apply(command);
            self.director.handle(self.now, &self.map, Event::Applied(outcome));
            due = true;
        }
        let actions = if due { self.director.poll(self.now, &self.map) } else { Vec::new() };
        self.totals.deciding += started.elapsed();
        for action in actions {
            match action {
                Action::Propose(command) => {
                    self.totals.commands += 1;
                    self.log.push_back((self.now + STEP * self.random.random_range(1..=2), command));
                }
                Action::Send { session, order } => self.deliver(session, order),
                Action::Close { session, .. } => self.close(session),
                Action::Reply { id, reply } => drop(self.replies.insert(id, reply)),
            }
        }
    }

    fn deliver(&mut self, session: SessionId, order: Order) {
        self.totals.orders += 1;
        self.totals.order_bytes += postcard::experimental::serialized_size(&order).unwrap() as u64;
        let (now, Some(&id)) = (self.now, self.sessions.get(&session)) else { return };
        match order {
            Order::Map(update) => self.member(id).learn(now, update),
            Order::Room(_) | Order::VolumeSize(_) => {}
            Order::Sidelined(sidelined) => self.process_mut(id).sidelined = sidelined,
            Order::Ping { .. } => unreachable!("no story asks for a round of pings"),
            Order::Pace(order) => {
                let process = self.process_mut(id);
                (process.pace, process.is_paused) = (order.bytes_per_second, order.is_paused);
            }
            Order::Prove { nonce, shards } => {
                for (shard, epoch) in shards {
                    let active = &self.process(id).records[&shard].0.active.as_ref().unwrap().epoch;
                    assert_eq!(
                        active.number, epoch,
                        "a primary learns of an epoch before it is asked about it"
                    );
                    let vouch =
                        active.replicas.iter().all(|replica| self.members[&replica.member].is_full(shard));
                    if vouch && self.members[&id].runs() && self.all_answer(active) {
                        self.report(id, Report::Shard { shard, epoch, news: ShardNews::Proved { nonce } });
                    }
                }
            }
        }
    }
}

fn steps_per_second() -> u64 {
    1000 / STEP.as_millis() as u64
}
