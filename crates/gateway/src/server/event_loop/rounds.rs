//! Serves the clusters in turn.
//!
//! A cluster's *round* reads once from each of its sockets that has something, lets its forwarder decide, and then writes
//! once to each that is owed something. Where clusters share a loop, a round runs in short *slices*, between which the
//! others have theirs. So a busy cluster keeps its large batches, and a quiet one waits for none of them.

use std::collections::VecDeque;
use std::time::Duration;

use ebb_protocol::Time;
use rustc_hash::FxHashMap;

use super::{EventLoop, LINK_READ_BYTES};
use crate::connection::PAUSE;
use crate::server::ServiceId;
use crate::server::budget::steps_for_each;

const SLICE: Duration = Duration::from_micros(25);
/// No piece of work may take much longer than that.
const SLICED_READ_BYTES: usize = 1 << 10;
const SLICED_STEPS: usize = 32;
/// Slices cost some speed, so they end once one cluster has had the loop to itself for this long.
const SHARED_FOR: Duration = Duration::from_secs(30);
/// The clients that are left come first in the next round.
const REQUESTS_PER_ROUND: u64 = 2048;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Task {
    ReadLink,
    ServeClient,
    WriteLink,
    WriteClient,
}

const TASKS: [Task; 4] = [Task::ReadLink, Task::ServeClient, Task::WriteLink, Task::WriteClient];

#[derive(Default)]
pub struct Rounds {
    all: FxHashMap<ServiceId, Round>,
    order: Vec<ServiceId>,
    last_served: Option<ServiceId>,
    shared_until: Time,
}

#[derive(Default)]
struct Round {
    /// For each task, the sockets' keys and since when they have been due.
    due: [VecDeque<(usize, Time)>; TASKS.len()],
    /// `None` between rounds.
    task: Option<Task>,
    /// How many sockets were due when that task began, and still are.
    left: usize,
    steps: usize,
    requests_before: u64,
    /// From the link that is first.
    bytes_read: usize,
}

impl Round {
    fn has_work(&self) -> bool {
        self.task.is_some() || self.due.iter().any(|keys| !keys.is_empty())
    }
}

impl Rounds {
    pub fn has_work(&self) -> bool {
        self.all.values().any(Round::has_work)
    }

    pub fn is_shared(&self, now: Time) -> bool {
        now < self.shared_until
    }

    pub fn forget(&mut self, service: ServiceId) {
        self.all.remove(&service);
    }
}

impl EventLoop {
    /// Gives a slice to each cluster that has work. Those that finished their last round come first.
    pub(super) fn serve_clusters(&mut self) {
        self.sort_due_sockets();
        let mut order = std::mem::take(&mut self.rounds.order);
        for (id, service) in &self.services {
            let round = self.rounds.all.entry(*id).or_default();
            let has_work = round.has_work() || service.due.is_some_and(|due| due <= self.sockets.now);
            order.extend(has_work.then_some(*id));
        }
        order.sort_unstable_by_key(|id| self.rounds.all[id].task.is_some());
        order.drain(..).for_each(|id| self.run_slice(id));
        self.rounds.order = order;
    }

    pub(super) fn sort_due_sockets(&mut self) {
        let sockets = &mut self.sockets;
        let lists = [
            &mut sockets.due_links,
            &mut sockets.due_clients,
            &mut sockets.unsent_links,
            &mut sockets.unsent_clients,
        ];
        for (task, list) in TASKS.into_iter().zip(lists) {
            for key in list.drain(..) {
                let service = match task {
                    Task::ReadLink | Task::WriteLink => sockets.links.get(key).map(|link| link.service),
                    Task::ServeClient | Task::WriteClient => {
                        sockets.clients.get(key).map(|client| client.service)
                    }
                };
                if let Some(service) = service {
                    self.rounds.all.entry(service).or_default().due[task as usize]
                        .push_back((key, sockets.now));
                }
            }
        }
    }

    fn round(&mut self, id: ServiceId) -> &mut Round {
        self.rounds.all.entry(id).or_default()
    }

    fn run_slice(&mut self, id: ServiceId) {
        let now = self.sockets.now;
        if !self.round(id).due[Task::ServeClient as usize].is_empty()
            && self.rounds.last_served.replace(id).is_some_and(|last| last != id)
        {
            self.rounds.shared_until = now + SHARED_FOR;
        }
        let end = self.rounds.is_shared(now).then(|| self.started.elapsed() + SLICE);
        // After a pause the round goes on in the next turn, which knows who has hung up meanwhile.
        while !self.has_paused_in_this_turn() && self.step(id, end.is_some()) {
            if end.is_some_and(|end| self.started.elapsed() >= end)
                && self.round(id).left > 0
                && !self.has_paused_in_this_turn()
            {
                return self.flush_forwarder(id);
            }
        }
    }

    /// Returns whether the round goes on.
    fn step(&mut self, id: ServiceId, is_sliced: bool) -> bool {
        let requests = self.services[&id].metrics.requests;
        let mut round = self.round(id);
        if round.task == Some(Task::ServeClient) && requests >= round.requests_before + REQUESTS_PER_ROUND {
            round.left = 0;
        }
        while round.left == 0 {
            if round.task == Some(Task::ServeClient) {
                self.flush_forwarder(id);
            }
            self.sort_due_sockets();
            round = self.round(id);
            round.task = TASKS.get(round.task.map_or(0, |task| task as usize + 1)).copied();
            let Some(task) = round.task else { return false };
            round.left = round.due[task as usize].len();
            (round.steps, round.requests_before) = (steps_for_each(round.left), requests);
        }
        let (task, steps) = (round.task.expect("some sockets are left"), round.steps);
        let (key, since) = round.due[task as usize].pop_front().expect("they were counted");
        round.left -= 1;
        match task {
            Task::ReadLink => {
                let bytes = if is_sliced { SLICED_READ_BYTES } else { LINK_READ_BYTES };
                let (has_more, round) = (self.read_link(key, bytes), self.round(id));
                let bytes_read = std::mem::take(&mut round.bytes_read) + bytes;
                if has_more && bytes_read < LINK_READ_BYTES {
                    round.due[task as usize].push_front((key, since));
                    (round.left, round.bytes_read) = (round.left + 1, bytes_read);
                } else if has_more {
                    self.sockets.due_links.push(key);
                }
            }
            Task::ServeClient => {
                self.steps = if is_sliced { steps.min(SLICED_STEPS) } else { steps };
                self.serve_client(key, self.sockets.now > since + PAUSE);
            }
            Task::WriteLink => self.write_link(key),
            Task::WriteClient => self.write_client(key),
        }
        true
    }
}
