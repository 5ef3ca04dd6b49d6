//! A controller's machine, and the shell around its replica and cores.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use ebb_api::{ControllerPlace, ControllerRow};
use ebb_consensus::{Write, model};
use ebb_orchestrator::replica::{Call, CallId, Input, Output, Replica, Rows, edits_of, entries_of};
use ebb_orchestrator::{Core, Now, Settings};
use ebb_protocol::Time;
use jiff::SignedDuration;
use rand::Rng;
use tracing::info;

use super::callers::{Answer, Job};
use super::{Event, Group, MachineId, Turn};
use crate::environment::{Clock, millis, wall_clock};

pub fn place_of(id: MachineId) -> ControllerPlace {
    let ip = [10, 0, 0, id].into();
    ControllerPlace { address: SocketAddr::new(ip, 7000), endpoint_ip: ip }
}

fn machine_at(address: SocketAddr) -> MachineId {
    (1..=MachineId::MAX).find(|id| place_of(*id).address == address).expect("no other address is known")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TermId {
    /// Among the terms of all machines.
    pub order: u64,
    /// As its replica counts.
    number: u64,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub log: Vec<u8>,
    /// By its stamp, until the first write.
    pub is_copy: bool,
    /// The home's list of controllers.
    listed: Vec<SocketAddr>,
}

#[derive(Default)]
pub struct Machine {
    pub disk: Disk,
    pub high_water: Vec<u8>,
    pub backups: Vec<Disk>,
    pub paused_until: Time,
    /// Its cores take no job until then, while its replica goes on.
    pub stalled_until: Time,
    pub clock_error: SignedDuration,
    process: Option<Process>,
}

struct Process {
    pid: u32,
    clock: Clock,
    replica: Replica,
    unwritten: VecDeque<Write>,
    wakes_at: Time,
    term: Option<TermId>,
    /// A core's thread outlives its term for as long as it has jobs.
    cores: BTreeMap<TermId, Core>,
    confirming: BTreeMap<CallId, (TermId, Job)>,
    /// Answers that are due once a save is done.
    saving: BTreeMap<CallId, (TermId, Vec<(Job, Answer)>)>,
}

impl Machine {
    pub fn pid(&self) -> Option<u32> {
        Some(self.process.as_ref()?.pid)
    }

    pub fn term(&self) -> Option<TermId> {
        self.process.as_ref()?.term
    }

    pub fn rows(&self, now: Time) -> Vec<ControllerRow> {
        self.process.iter().flat_map(|process| process.replica.rows(process.clock.read(now))).collect()
    }

    pub fn log(&self) -> Option<ebb_api::ControllerLog> {
        self.process.as_ref().map(|process| process.replica.log())
    }

    pub fn jump_clock(&mut self, ahead: Duration) {
        self.process.iter_mut().for_each(|process| process.clock.jump(ahead));
    }

    fn sync(&mut self, write: &Write) {
        model::store(&mut self.disk.log, write);
        model::note_sync(&mut self.disk.log);
        self.high_water.clone_from(&write.high_water);
        self.disk.is_copy = false;
    }
}

impl Group {
    pub(super) fn machine(&mut self, id: MachineId) -> &mut Machine {
        self.machines.get_mut(&id).expect("it exists")
    }

    fn process(&mut self, id: MachineId) -> &mut Process {
        self.machine(id).process.as_mut().expect("it runs")
    }

    fn read_clocks(&mut self, id: MachineId) -> Now {
        let now = self.now;
        Now {
            wall: wall_clock(now, self.machine(id).clock_error),
            monotonic: self.process(id).clock.read(now),
        }
    }

    /// A lone controller moves its store into a replica, and keeps the store until the log is durable.
    pub(super) fn found(&mut self, id: MachineId, rows: Rows) {
        self.start(id);
        self.process(id).replica.found(Time::ZERO, rows);
        self.poll(id);
        let pid = self.process(id).pid;
        self.deliver(id, Event::Written(pid));
        let disk = self.machine(id).disk.clone();
        self.machine(id).backups.push(disk);
    }

    fn start(&mut self, id: MachineId) {
        let (pid, seed, clock) = (self.new_id() as u32, self.random.random(), Clock::starting(self.now));
        let machine = self.machine(id);
        let mut found = model::open(&mut machine.disk.log, &machine.high_water);
        found.is_copy = machine.disk.is_copy;
        let replica = Replica::new(Time::ZERO, place_of(id), pid, seed, found, &machine.disk.listed);
        let (unwritten, term, cores, confirming, saving) = Default::default();
        let (replica, wakes_at) = (replica.expect("its own log"), Time::MAX);
        machine.process =
            Some(Process { pid, clock, replica, unwritten, wakes_at, term, cores, confirming, saving });
    }

    /// The writes in progress are lost, torn, or whole without their high-water mark.
    pub(super) fn kill(&mut self, id: MachineId, restart_after: Duration) {
        self.after(restart_after, Turn::Machine(id, Event::Start));
        let machine = self.machines.get_mut(&id).expect("it exists");
        machine.paused_until = Time::ZERO;
        let Some(mut process) = machine.process.take() else { return };
        let high_water =
            model::crash(&mut machine.disk.log, process.unwritten.make_contiguous(), &mut self.random);
        high_water.into_iter().for_each(|high_water| machine.high_water = high_water);
        for other in Vec::from_iter(self.machines.keys().copied().filter(|other| *other != id)) {
            self.soon(Turn::Machine(other, Event::PeerLost(id)));
        }
    }

    pub(super) fn deliver(&mut self, id: MachineId, event: Event) {
        let Some(machine) = self.machines.get(&id) else { return };
        let is_decision = matches!(event, Event::Decision(..));
        let busy_until =
            machine.paused_until.max(if is_decision { machine.stalled_until } else { Time::ZERO });
        if busy_until > self.now {
            return self.after(busy_until - self.now, Turn::Machine(id, event));
        }
        match (event, machine.pid()) {
            (Event::Start, None) => {
                self.start(id);
                self.poll(id);
            }
            (Event::Start, Some(_)) | (_, None) => {}
            (Event::Mail { from, pid, message }, _) => {
                self.feed(id, Input::Peer { from: place_of(from).address, pid, message });
            }
            (Event::PeerLost(peer), _) => self.feed(id, Input::PeerLost(place_of(peer).address)),
            (Event::Written(writer), Some(pid)) if writer == pid => {
                let Some(write) = self.process(id).unwritten.pop_front() else { return };
                self.machine(id).sync(&write);
                self.feed(id, Input::Written(write.id));
            }
            (Event::Written(_), _) => {}
            (Event::Deadline, _) => {
                let now = self.now;
                if now >= self.process(id).wakes_at {
                    self.process(id).wakes_at = Time::MAX;
                    self.poll(id);
                }
            }
            (Event::Arrival(job), _) => {
                let (Some(term), call) = (self.process(id).term, self.new_id()) else { return };
                self.process(id).confirming.insert(call, (term, job));
                self.feed(id, Input::Call { id: call, call: Call::Confirm { term: term.number } });
            }
            (Event::Decision(term, job), _) => self.decide(id, term, job),
        }
    }

    fn decide(&mut self, id: MachineId, term: TermId, job: Job) {
        let (now, call) = (self.read_clocks(id), self.new_id());
        let process = self.process(id);
        let Some(core) = process.cores.get_mut(&term) else { return };
        let (answer, entries) = job.put_to(core, now);
        let last_save = process.saving.values_mut().rfind(|(saver, _)| *saver == term);
        match last_save {
            _ if !entries.is_empty() => {
                process.saving.insert(call, (term, vec![(job, answer)]));
                let save = Call::Save { term: term.number, edits: edits_of(&entries) };
                self.feed(id, Input::Call { id: call, call: save });
            }
            Some((_, waiting)) => waiting.push((job, answer)),
            None => self.take_answer(term, job, answer),
        }
    }

    pub(super) fn feed(&mut self, id: MachineId, input: Input) {
        let now = self.now;
        if let Some(process) = &mut self.machine(id).process {
            process.replica.handle(process.clock.read(now), input);
            self.poll(id);
        }
    }

    fn poll(&mut self, id: MachineId) {
        let (now, own_now) = (self.now, self.read_clocks(id).monotonic);
        let replica = &mut self.process(id).replica;
        let (lineage, outputs) = (replica.log().lineage, replica.poll(own_now));
        if replica.log().lineage > lineage {
            self.note_unaided_restart(id);
        }
        if let Some(enrolled) = self.process(id).replica.enrolled() {
            self.machine(id).disk.listed = enrolled;
        }
        outputs.into_iter().for_each(|output| self.carry_out(id, output));
        let process = self.process(id);
        let delay = process.replica.deadline().saturating_sub(own_now).max(millis(1));
        if now + delay < process.wakes_at {
            process.wakes_at = now + delay;
            self.after(delay, Turn::Machine(id, Event::Deadline));
        }
    }

    fn carry_out(&mut self, id: MachineId, output: Output) {
        let pid = self.process(id).pid;
        match output {
            Output::Send { to, message } => {
                let is_isolated = |id| self.isolated.get(&id).is_some_and(|until| self.now < *until);
                let to = machine_at(to);
                if is_isolated(id) == is_isolated(to) && !self.random.random_bool(self.mishap) {
                    self.soon(Turn::Machine(to, Event::Mail { from: id, pid, message }));
                }
            }
            Output::Write(write) => {
                self.process(id).unwritten.push_back(write);
                self.soon(Turn::Machine(id, Event::Written(pid)));
            }
            Output::Lead { term: number, rows, is_failover } => {
                info!("{id} leads");
                self.tally.terms += 1;
                let (term, seed, now) =
                    (TermId { order: self.tally.terms, number }, self.random.random(), self.read_clocks(id));
                let core = Core::restore(
                    entries_of(&rows).expect("a core wrote them"),
                    Settings::default(),
                    seed,
                    now,
                );
                self.process(id).cores.insert(term, core.after_failover(is_failover));
                self.process(id).term = Some(term);
            }
            Output::Resigned => self.process(id).term = None,
            Output::Done { id: call, outcome } => {
                let process = self.process(id);
                match (process.confirming.remove(&call), process.saving.remove(&call), outcome) {
                    (Some((term, job)), _, Ok(())) => {
                        self.soon(Turn::Machine(id, Event::Decision(term, job)))
                    }
                    (_, Some((term, answers)), Ok(())) => {
                        answers.into_iter().for_each(|(job, answer)| self.take_answer(term, job, answer));
                    }
                    // The core is now ahead of the store, and its thread ends.
                    (_, Some((term, _)), Err(_)) => drop(process.cores.remove(&term)),
                    _ => {}
                }
            }
        }
    }
}
