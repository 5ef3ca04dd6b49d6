//! One thread's loop: issue what is due, send, wait, check, and retry what is safe to retry.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ebb_protocol::Time;

use super::Shared;
use super::checker::Checker;
use super::keyspace::Key;
use super::meter::{Cause, Sample};
use super::pool::{Dialling, Ending, Limits, Pool};
use super::request::{Action, Chooser, Request, Share};
use super::workload::Pace;
use crate::oracle::Fate;
use crate::wire::Setback;

/// An open loop's requests fall due in bursts this far apart, so that those for one member share a system call.
const BURST_GAP: Duration = Duration::from_millis(1);
const CHORE_GAP: Duration = Duration::from_millis(20);
/// As deep as a gateway's window. A stock client that shares one connection has no limit of its own.
const PIPELINED: Limits =
    Limits { links_to_a_member: 2, requests_on_a_link: 16 << 10, dialling: Dialling::OneAtATime };
const SWEEP_BYTES_IN_FLIGHT: usize = 4 << 20;
/// Two members can point at each other for a moment. After this many attempts, a redirected request waits.
const PROMPT_ATTEMPTS: u32 = 3;
const SLOTS_PARKED_TOGETHER: u16 = 16;

pub(super) struct Worker {
    shared: Arc<Shared>,
    share: Share,
    checker: Checker,
    pool: Pool,
    /// Refused requests. One from each queue is tried at a time, and its success releases the rest, so that a
    /// cluster that is recovering isn't buried in retries.
    parked: BTreeMap<(u16, bool), VecDeque<Request>>,
    unfinished: usize,
    sweeping: bool,
    gave_up: bool,
    next_chores: Time,
    samples: Vec<Sample>,
}

impl Worker {
    pub fn new(shared: Arc<Shared>, share: Share) -> io::Result<Self> {
        Ok(Self {
            checker: Checker::new(&shared.keyspace, share),
            pool: Pool::new(shared.map.clone(), PIPELINED)?,
            shared,
            share,
            parked: BTreeMap::new(),
            unfinished: 0,
            sweeping: false,
            gave_up: false,
            next_chores: Time::ZERO,
            samples: Vec::new(),
        })
    }

    pub fn keys_written(&self) -> u64 {
        let in_groups = self.checker.written_groups().len() * usize::from(self.shared.keyspace.group_size);
        (in_groups + self.checker.written_counters().len()) as u64
    }

    pub fn preload(&mut self) -> io::Result<()> {
        let (groups, size) = (self.shared.keyspace.groups, self.shared.keyspace.group_size);
        self.sweep(self.share.among(groups).map(|group| (Action::Set, group, size)), self.groups_in_flight())
    }

    /// Writes one key in each group, all at once. Returns whether all were acknowledged.
    pub fn probe(&mut self, groups: &[u32]) -> io::Result<bool> {
        self.sweep(groups.iter().map(|&group| (Action::Set, group, 1)), usize::MAX)?;
        Ok(!self.gave_up)
    }

    pub fn read_back(&mut self) -> io::Result<()> {
        let size = self.shared.keyspace.group_size;
        let groups = self.checker.written_groups().into_iter().map(|group| (Action::Get, group, size));
        let counters =
            self.checker.written_counters().into_iter().map(|counter| (Action::GetCounter, counter, 1));
        self.sweep(groups.chain(counters), self.groups_in_flight())
    }

    /// Sends the workload until told to stop.
    pub fn run(&mut self, began: Time) -> io::Result<()> {
        let chooser = Chooser::new(&self.shared.workload, &self.shared.keyspace, self.share);
        self.sweeping = false;
        match self.shared.workload.pace {
            Pace::Open { rate } => self.run_open(chooser, rate, began)?,
            Pace::Closed { clients, pipeline } => {
                self.run_closed(chooser, self.share.among(clients as u32).count(), pipeline)?;
            }
        }
        self.drain()
    }

    fn run_open(&mut self, mut chooser: Chooser, rate: u64, began: Time) -> io::Result<()> {
        let due_at = |request: u64| began + BURST_GAP * (request * 1000 / rate) as u32;
        if let Some(connections) = self.shared.workload.connections {
            let links_to_a_member = self.share.among(connections as u32).count().max(1);
            self.pool.limits = match self.shared.workload.is_pooled {
                true => Limits {
                    links_to_a_member,
                    requests_on_a_link: 1,
                    dialling: Dialling::ForEachWaitingRequest,
                },
                false => Limits { links_to_a_member, dialling: Dialling::AllAtOnce, ..PIPELINED },
            };
        }
        let mut drawn = 0;
        while !self.shared.stopping.load(Ordering::Relaxed) {
            let now = self.shared.now();
            while due_at(drawn) <= now {
                chooser.draw(due_at(drawn)).into_iter().for_each(|request| self.issue(request));
                drawn += 1;
            }
            self.turn(due_at(drawn))?;
        }
        Ok(())
    }

    fn run_closed(&mut self, mut chooser: Chooser, clients: usize, pipeline: usize) -> io::Result<()> {
        self.pool.limits = Limits {
            links_to_a_member: clients,
            requests_on_a_link: pipeline,
            dialling: Dialling::OneAtATime,
        };
        while !self.shared.stopping.load(Ordering::Relaxed) {
            let now = self.shared.now();
            while self.unfinished < clients * pipeline {
                chooser.draw(now).into_iter().for_each(|request| self.issue(request));
            }
            self.turn(Time::MAX)?;
        }
        Ok(())
    }

    /// Sends each request once, as fast as the cluster answers, and stops early if one fails.
    fn sweep(&mut self, requests: impl Iterator<Item = (Action, u32, u8)>, most: usize) -> io::Result<()> {
        (self.sweeping, self.gave_up, self.pool.limits) = (true, false, PIPELINED);
        for (action, group, keys) in requests {
            while self.unfinished >= most && !self.is_aborted() {
                self.turn(Time::MAX)?;
            }
            if self.gave_up || self.is_aborted() {
                break;
            }
            self.issue(Request::new(
                action,
                Key { group, index: 0 },
                keys,
                self.shared.now(),
                &self.shared.keyspace,
            ));
        }
        self.drain()
    }

    fn groups_in_flight(&self) -> usize {
        let group_bytes = self.shared.keyspace.value_bytes * usize::from(self.shared.keyspace.group_size);
        (SWEEP_BYTES_IN_FLIGHT / group_bytes).clamp(4, 2048)
    }

    fn drain(&mut self) -> io::Result<()> {
        while self.unfinished > 0 && !self.is_aborted() {
            self.turn(Time::MAX)?;
        }
        Ok(())
    }

    fn is_aborted(&self) -> bool {
        self.shared.aborted.load(Ordering::Relaxed)
    }

    fn issue(&mut self, request: Request) {
        self.unfinished += 1;
        self.pool.submit(request);
    }

    fn turn(&mut self, deadline: Time) -> io::Result<()> {
        self.pool.send(&mut self.checker, self.shared.now())?;
        self.pool.wait(deadline.min(self.next_chores), self.shared.now())?;
        let now = self.shared.now();
        self.pool.receive(now);
        if now >= self.next_chores {
            self.next_chores = now + CHORE_GAP;
            self.do_chores(now);
        }
        for (request, ending) in std::mem::take(&mut self.pool.ended) {
            self.handle(request, ending, now);
        }
        self.samples.extend(self.checker.violations.drain(..).map(Sample::Wrong));
        self.shared.meter().record(self.samples.drain(..), self.shared.now());
        Ok(())
    }

    fn do_chores(&mut self, now: Time) {
        let expired = now.saturating_sub(self.shared.workload.give_up_after);
        self.pool.sweep(expired, now);
        self.parked.retain(|_, queue| {
            while let Some(request) = queue.pop_front_if(|request| request.due < expired) {
                self.pool.ended.push((request, Ending::Unsent));
            }
            queue.pop_front().into_iter().for_each(|probe| self.pool.submit(probe));
            !queue.is_empty()
        });
    }

    fn handle(&mut self, request: Request, ending: Ending, now: Time) {
        let (setback, cause) = match ending {
            Ending::Unsent => return self.retry(request, false, now),
            Ending::Lost(cause) => (Setback::Uncertain, cause),
            Ending::Reply(reply) => match reply.setback() {
                Some(setback) => (setback, Cause::Reply),
                None if self.checker.answer(&request, &reply) => return self.succeed(request),
                None => return self.fail(request),
            },
        };
        let fate = if setback == Setback::Uncertain { Fate::Uncertain } else { Fate::Refused };
        self.checker.conclude(&request, fate);
        match setback {
            Setback::Moved(address) => self.pool.redirect(request.slot, address),
            Setback::Refused => self.shared.map.refresh(),
            // A preload follows up with a new write of a new value. The uncertain one stays open in the oracle.
            Setback::Uncertain if request.is_write() && !self.sweeping => {
                return self.finish(Sample::Uncertain(cause));
            }
            Setback::Uncertain => {}
        }
        self.samples.push(Sample::Retried);
        self.retry(request, setback != Setback::Refused && request.attempts < PROMPT_ATTEMPTS, now);
    }

    fn retry(&mut self, request: Request, at_once: bool, now: Time) {
        if now.saturating_sub(request.due) > self.shared.workload.give_up_after {
            self.fail(request);
        } else if at_once {
            self.pool.submit(request);
        } else {
            self.parked.entry(parking_place(&request)).or_default().push_back(request);
        }
    }

    fn succeed(&mut self, request: Request) {
        if request.attempts > 1 {
            let released = self.parked.remove(&parking_place(&request));
            released.into_iter().flatten().for_each(|request| self.pool.submit(request));
        }
        let Request { due, slot, keys, .. } = request;
        self.finish(Sample::Answered { due, slot, write: request.is_write(), keys });
    }

    fn fail(&mut self, request: Request) {
        self.gave_up = true;
        self.finish(Sample::Failed { due: request.due, write: request.is_write() });
    }

    fn finish(&mut self, sample: Sample) {
        self.unfinished -= 1;
        self.samples.push(sample);
    }
}

/// A shard short of zones refuses writes and serves reads, so the two wait apart.
fn parking_place(request: &Request) -> (u16, bool) {
    (request.slot / SLOTS_PARKED_TOGETHER, request.is_write())
}
