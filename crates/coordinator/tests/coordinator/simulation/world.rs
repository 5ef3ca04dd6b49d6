//! Coordinators on a simulated clock, network and disks, with the safety checks that always apply.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ebb_consensus::model;
use ebb_coordinator::quorum::{
    Coordinator, Input, LogPosition, Output, RaftInput, RaftOutput, Settings, Write,
};
use ebb_director::ClusterMap;
use ebb_net::admin::DirectCall;
use ebb_protocol::admin::{AdminReply, AdminRequest, Change, MemberSpec, Policy};
use ebb_protocol::{DiskId, MemberId, Time};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub const MEMBERS: u32 = 10;

pub fn ids(members: impl IntoIterator<Item = u32>) -> BTreeSet<MemberId> {
    members.into_iter().map(MemberId).collect()
}

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn spec(id: MemberId) -> MemberSpec {
    MemberSpec { id, zone: format!("zone-{id}"), host: format!("host-{id}"), capacity_bytes: 1 << 30 }
}

#[derive(Default)]
pub struct Machine {
    pub core: Option<Coordinator>,
    pub disk: DiskId,
    pub log: Vec<u8>,
    pub high_water: Vec<u8>,
    /// Its host's list lacks these members.
    pub unlisted: BTreeSet<MemberId>,
    pub frozen_until: Time,
    pub disk_hangs_until: Time,
    pub unwritten: VecDeque<(Time, Write)>,
}

impl Machine {
    fn next_write_at(&self) -> Time {
        self.unwritten.front().map_or(Time::MAX, |(at, _)| self.disk_hangs_until.max(*at))
    }
}

enum Pending {
    Write(MemberId),
    /// The writes acknowledged before it began.
    Read(BTreeSet<MemberId>),
    Other,
}

pub struct World {
    pub now: Time,
    pub random: StdRng,
    pub machines: BTreeMap<MemberId, Machine>,
    pub cuts: BTreeSet<(MemberId, MemberId)>,
    /// The chance that a message is lost, and again that it is doubled, and that it is very late.
    pub mishap: f64,
    /// A write admits one more member.
    pub acknowledged: BTreeSet<MemberId>,
    pub reads_answered: usize,
    pub messages_sent: usize,
    /// By lineage and term.
    pub leaders: BTreeMap<(u64, u64), MemberId>,
    /// By lineage and index.
    history: BTreeMap<(u64, u64), (LogPosition, ClusterMap)>,
    in_flight: BTreeMap<(Time, u64), (MemberId, Input)>,
    requests: BTreeMap<u64, Pending>,
    counter: u64,
}

impl World {
    /// Member 1 is the sole voter, and its log names no other member.
    pub fn founded(seed: u64) -> Self {
        let mut world = Self {
            now: Time::ZERO,
            random: StdRng::seed_from_u64(seed),
            machines: (1..=MEMBERS).map(|id| (MemberId(id), Machine::default())).collect(),
            cuts: BTreeSet::new(),
            mishap: 0.0,
            acknowledged: BTreeSet::new(),
            reads_answered: 0,
            messages_sent: 0,
            leaders: BTreeMap::new(),
            history: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            requests: BTreeMap::new(),
            counter: 0,
        };
        world.start_all();
        world.call(MemberId(1), DirectCall::Bootstrap { seed: spec(MemberId(1)), fence: 1 });
        world.run_until("the seed leads", |world| world.leader().is_some());
        world
    }

    /// Member 1 is the sole voter.
    pub fn seeded(seed: u64) -> Self {
        let mut world = Self::founded(seed);
        world.admit_all();
        world
    }

    pub fn admit_all(&mut self) {
        self.change(Change::Admit(ids(1..=MEMBERS).into_iter().map(spec).collect()), Pending::Other);
        self.run_for(millis(50));
    }

    /// Members 1 to 5 are the coordinators.
    pub fn new(seed: u64) -> Self {
        let mut world = Self::seeded(seed);
        world.settle_on(&ids(1..=5));
        world
    }

    pub fn machine(&mut self, member: MemberId) -> &mut Machine {
        self.machines.get_mut(&member).unwrap()
    }

    pub fn core(&mut self, member: MemberId) -> &mut Coordinator {
        self.machine(member).core.as_mut().expect("it is running")
    }

    pub fn call(&mut self, member: MemberId, call: DirectCall) {
        let now = self.now;
        self.core(member).handle(now, Input::Direct { id: 0, call, has_session: false });
    }

    pub fn start(&mut self, member: MemberId) {
        let (now, seed) = (self.now, self.random.random());
        let machine = self.machine(member);
        if machine.core.is_none() {
            let found = model::open(&mut machine.log, &machine.high_water);
            let settings = Settings { compact_after_bytes: 2000, ..Settings::default() };
            let core = machine.core.insert(Coordinator::new(now, member, seed, found, settings).unwrap());
            core.handle(
                now,
                Input::Raft(RaftInput::Directory {
                    members: &ids(1..=MEMBERS) - &machine.unlisted,
                    version: 0,
                    disk: Some(machine.disk),
                }),
            );
        }
    }

    pub fn start_all(&mut self) {
        ids(1..=MEMBERS).into_iter().for_each(|member| self.start(member));
    }

    /// The writes in progress are lost, torn, or whole without their high-water mark.
    pub fn kill(&mut self, member: MemberId) {
        let machine = self.machines.get_mut(&member).unwrap();
        let unwritten = Vec::from_iter(machine.unwritten.drain(..).map(|(_, write)| write));
        if machine.core.take().is_some() {
            let high_water = model::crash(&mut machine.log, &unwritten, &mut self.random);
            high_water.into_iter().for_each(|high_water| machine.high_water = high_water);
        }
        self.in_flight.retain(|_, (to, input)| *to != member || !matches!(input, Input::Admin { .. }));
        for other in ids(1..=MEMBERS) {
            self.deliver(millis(1), other, Input::Raft(RaftInput::PeerLost(member)));
        }
    }

    pub fn cut_power(&mut self, member: MemberId) {
        self.kill(member);
        self.machine(member).high_water.clear();
    }

    pub fn wipe(&mut self, member: MemberId) {
        self.cut_power(member);
        self.machine(member).log.clear();
        self.machine(member).disk.0 += 1;
    }

    pub fn isolate(&mut self, side: &BTreeSet<MemberId>) {
        for (&inside, &outside) in
            side.iter().flat_map(|inside| self.machines.keys().map(move |any| (inside, any)))
        {
            if !side.contains(&outside) {
                self.cuts.extend([(inside, outside), (outside, inside)]);
            }
        }
    }

    fn serving(&self) -> impl Iterator<Item = (u64, MemberId)> {
        self.machines.iter().filter_map(|(id, machine)| Some((machine.core.as_ref()?.serving_term()?, *id)))
    }

    pub fn leader(&self) -> Option<MemberId> {
        self.serving().max().map(|(_, member)| member)
    }

    /// Goes to everyone who believes that it leads.
    fn request(&mut self, request: &AdminRequest, pending: Pending) {
        self.counter += 1;
        let id = self.counter;
        self.requests.insert(id, pending);
        for (_, leader) in self.serving().collect::<Vec<_>>() {
            self.deliver(Duration::ZERO, leader, Input::Admin { id, request: request.clone() });
        }
    }

    fn change(&mut self, change: Change, pending: Pending) {
        self.request(&AdminRequest::Change { fence: 1, change }, pending);
    }

    pub fn write(&mut self) -> MemberId {
        let id = MemberId(100 + self.requests.len() as u32);
        self.change(Change::Admit(vec![spec(id)]), Pending::Write(id));
        id
    }

    pub fn read(&mut self) {
        self.request(&AdminRequest::Observe, Pending::Read(self.acknowledged.clone()));
    }

    /// As the operator does, if the keepers know that the coordinators were never seated.
    pub fn found_again(&mut self, seed: MemberId, lineage: u64) {
        self.call(seed, DirectCall::FoundAgain { seed: spec(seed), fence: 1, lineage });
        self.run_until("the new seed leads", |world| {
            world.machines[&seed].core.as_ref().is_some_and(|core| core.serving_term().is_some())
        });
        self.admit_all();
    }

    pub fn ask_for_voters(&mut self, voters: &BTreeSet<MemberId>) {
        self.change(Change::SetVoters { voters: voters.clone(), zones: 3 }, Pending::Other);
    }

    pub fn rest(&mut self, resting: BTreeSet<MemberId>) {
        self.change(Change::SetPolicy(Policy { resting, ..Policy::default() }), Pending::Other);
    }

    /// Waits until a write is acknowledged and then read back.
    pub fn write_and_read(&mut self) {
        let (writes, reads) = (self.acknowledged.len(), self.reads_answered);
        self.retry(
            "a write is acknowledged",
            |world| _ = world.write(),
            |world| world.acknowledged.len() > writes,
        );
        self.retry("a read is answered", Self::read, |world| world.reads_answered > reads);
    }

    /// Waits until exactly these vote, each under its present disk and with the leader's map.
    pub fn settle_on(&mut self, voters: &BTreeSet<MemberId>) {
        let is_settled = |world: &Self| {
            let core = |member: &MemberId| world.machines[member].core.as_ref().unwrap();
            let Some(leader) = world.leader().as_ref().map(core) else { return false };
            let agrees = |core: &Coordinator| core.applied() == leader.applied() && !core.is_rejoining();
            leader.is_settled() && leader.coordinators() == *voters && voters.iter().map(core).all(agrees)
        };
        let ask = |world: &mut Self| {
            let leader = world.leader().map(|leader| world.machines[&leader].core.as_ref().unwrap());
            if leader.is_some_and(|leader| leader.map().voter_target() != Some(voters)) {
                world.ask_for_voters(voters);
            }
        };
        self.retry("the voters settle", ask, is_settled);
    }

    fn retry(&mut self, goal: &str, act: impl Fn(&mut Self), is_done: impl Fn(&Self) -> bool) {
        for _ in 0..600 {
            act(self);
            self.run_for(millis(50));
            if is_done(self) {
                return;
            }
        }
        panic!("30 s passed before {goal}\n{}", self.describe());
    }

    /// Returns how long it took.
    pub fn run_until(&mut self, goal: &str, is_done: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !is_done(self) {
            assert!(self.now < start + millis(30_000), "30 s passed before {goal}\n{}", self.describe());
            self.run_for(millis(1));
        }
        self.now - start
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        loop {
            let arrival = self.in_flight.keys().next().map_or(Time::MAX, |(at, _)| *at);
            let wakes = self.machines.iter().filter_map(|(id, machine)| {
                let due = machine.core.as_ref()?.deadline().min(machine.next_write_at());
                Some((due.max(machine.frozen_until), *id))
            });
            let (wake, sleeper) = wakes.min().unwrap_or((Time::MAX, MemberId(0)));
            self.now = self.now.max(arrival.min(wake).min(end));
            if arrival <= self.now {
                let (to, input) = self.in_flight.pop_first().unwrap().1;
                self.arrive(to, input);
            } else if wake <= self.now {
                self.wake(sleeper);
            } else {
                return;
            }
        }
    }

    fn arrive(&mut self, to: MemberId, input: Input) {
        let now = self.now;
        let machine = self.machine(to);
        if machine.frozen_until > now {
            let rest = machine.frozen_until - now;
            self.deliver(rest, to, input);
        } else if let Some(core) = &mut machine.core {
            core.handle(now, input);
            // A host passes in all that is waiting before it polls.
            if !self.in_flight.first_key_value().is_some_and(|((at, _), (next, _))| *at <= now && *next == to)
            {
                self.poll(to);
            }
        }
    }

    fn wake(&mut self, member: MemberId) {
        let now = self.now;
        let machine = self.machine(member);
        if machine.next_write_at() <= now {
            let (_, write) = machine.unwritten.pop_front().unwrap();
            model::store(&mut machine.log, &write);
            model::note_sync(&mut machine.log);
            machine.high_water = write.high_water;
            self.core(member).handle(now, Input::Raft(RaftInput::Written(write.id)));
        }
        self.poll(member);
    }

    fn poll(&mut self, member: MemberId) {
        let now = self.now;
        for output in self.core(member).poll(now) {
            match output {
                // The stories admit members that have no machine, as a way to write.
                Output::Raft(RaftOutput::Send { to, .. }) if !self.machines.contains_key(&to) => {}
                Output::Raft(RaftOutput::Send { to, message }) if !self.cuts.contains(&(member, to)) => {
                    self.messages_sent += 1;
                    let copies = 1 + self.has_mishap() as u32 - self.has_mishap() as u32;
                    for _ in 0..copies {
                        let longest = if self.has_mishap() { 3_000_000 } else { 1_000 };
                        let delay = Duration::from_micros(self.random.random_range(100..longest));
                        self.deliver(
                            delay,
                            to,
                            Input::Raft(RaftInput::Peer { from: member, message: message.clone() }),
                        );
                    }
                }
                Output::Raft(RaftOutput::Write(write)) => {
                    let longest = if self.has_mishap() { 200 } else { 4 };
                    let done_at = now + millis(self.random.random_range(1..longest));
                    self.machine(member).unwritten.push_back((done_at, write));
                }
                Output::Reply { id, reply } => self.check_reply(id, reply),
                _ => {}
            }
        }
        self.check_agreement(member);
    }

    fn has_mishap(&mut self) -> bool {
        self.random.random_bool(self.mishap)
    }

    fn deliver(&mut self, delay: Duration, to: MemberId, input: Input) {
        self.counter += 1;
        self.in_flight.insert((self.now + delay, self.counter), (to, input));
    }

    fn check_reply(&mut self, id: u64, reply: AdminReply) {
        match (&self.requests[&id], reply) {
            (Pending::Write(member), AdminReply::Done) => drop(self.acknowledged.insert(*member)),
            (Pending::Read(expected), AdminReply::Observation(seen)) => {
                let seen = seen.members.iter().map(|member| member.spec.id).collect();
                assert!(expected.is_subset(&seen), "a read missed an acknowledged write");
                self.reads_answered += 1;
            }
            _ => {}
        }
    }

    fn check_agreement(&mut self, member: MemberId) {
        let core = self.machines[&member].core.as_ref().unwrap();
        let (at, lineage) = (core.applied(), core.survivor().map_or(0, |survivor| survivor.lineage));
        if let Some(term) = core.serving_term() {
            assert_eq!(
                *self.leaders.entry((lineage, term)).or_insert(member),
                member,
                "two leaders in term {term}"
            );
        }
        let (first_at, first_map) =
            self.history.entry((lineage, at.index)).or_insert_with(|| (at, core.map().clone()));
        assert!(*first_at == at && first_map == core.map(), "two histories at index {}", at.index);
    }

    fn describe(&self) -> String {
        let line = |(id, machine): (&MemberId, &Machine)| {
            let core = machine.core.as_ref()?;
            let (leader, rejoin, applied) = (core.leader(), core.is_rejoining(), core.applied());
            Some(format!("{id}: leader {leader:?}, rejoining {rejoin}, {applied:?}, {:?}\n", core.survivor()))
        };
        self.machines.iter().filter_map(line).collect()
    }
}
