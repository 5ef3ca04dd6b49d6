//! A gateway's event loops, as one cluster uses them.
//!
//! Each loop has its own forwarder, session and links, and a connection stays in its loop. One connection can fill
//! a loop, and nothing says beforehand which will, so a cluster's connections share none while another is free. A crowd
//! is spread evenly over as many loops as the machine can spare. It takes others once those have their own part of the
//! limit on connections.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};

use ebb_protocol::metrics::GatewayMetrics;
use mio::{Poll, Waker};
use tokio::sync::{Notify, oneshot};

use super::budget::{Budget, USUAL_LOOPS};
use super::event_loop::{self, EventLoop};
use super::strain::Totals;
use super::{Event, Limits, ServiceId};

/// Each loop sends packets of its own to the members, so connections count as a crowd once each usual loop has this many.
const FEW: usize = 4;

/// A loop's place among the gateway's.
pub type LoopId = usize;

struct Handle {
    queue: mpsc::Sender<(ServiceId, Event)>,
    waker: Arc<Waker>,
    connections: AtomicUsize,
}

pub struct Threads {
    handles: Vec<Handle>,
    logins_in_each: usize,
    loops_for_a_crowd: usize,
    last_connection: AtomicU64,
}

impl Threads {
    pub fn start(limits: Limits) -> io::Result<Self> {
        let polls = (0..limits.loops).map(|_| Poll::new()).collect::<io::Result<Vec<_>>>()?;
        let wakers = polls.iter().map(|poll| event_loop::waker(poll).map(Arc::new));
        let wakers = wakers.collect::<io::Result<Vec<_>>>()?;
        let all = wakers.clone();
        let budgets = Budget::shared(limits.buffer_bytes, move || all.iter().for_each(|waker| wake(waker)));
        let mut handles = Vec::new();
        for (id, ((poll, waker), budget)) in polls.into_iter().zip(wakers).zip(budgets).enumerate() {
            let (queue, arrivals) = mpsc::channel();
            let run = move || EventLoop::new(id, poll, limits, budget, arrivals).run();
            std::thread::Builder::new().name("gateway".into()).spawn(run)?;
            handles.push(Handle { queue, waker, connections: AtomicUsize::new(0) });
        }
        Ok(Self {
            handles,
            logins_in_each: limits.of_one_loop().logged_in(),
            loops_for_a_crowd: limits.loops_for_a_crowd,
            last_connection: 0.into(),
        })
    }

    /// Returns what it was.
    pub fn raise_last_connection(&self, number: u64) -> u64 {
        self.last_connection.fetch_max(number, SeqCst)
    }
}

fn wake(waker: &Waker) {
    waker.wake().expect("an eventfd takes a write");
}

#[derive(Default)]
struct Part {
    connections: AtomicUsize,
    metrics: Mutex<GatewayMetrics>,
}

impl Part {
    fn metrics(&self) -> MutexGuard<'_, GatewayMetrics> {
        self.metrics.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub struct Loops {
    threads: Arc<Threads>,
    service: ServiceId,
    parts: Vec<Part>,
    placed: Notify,
    pub arrivals: Notify,
}

/// A connection's place in a loop, which counts until this is dropped.
pub struct Placement {
    loops: Arc<Loops>,
    pub in_loop: LoopId,
    /// Never reused in this process.
    pub number: u64,
}

impl Loops {
    pub fn new(threads: Arc<Threads>, service: ServiceId) -> Self {
        let parts = threads.handles.iter().map(|_| Part::default()).collect();
        Self { threads, service, parts, placed: Notify::new(), arrivals: Notify::new() }
    }

    /// The first has the listener. Clusters begin at different loops.
    pub fn all(&self) -> impl Iterator<Item = LoopId> + Clone {
        (0..self.parts.len()).map(|step| (self.service as usize + step) % self.parts.len())
    }

    /// The first, and those that have connections. The others needn't be woken for news.
    pub fn in_use(&self) -> impl Iterator<Item = LoopId> {
        self.all().take(1).chain(self.all().skip(1).filter(|&id| self.parts[id].connections.load(SeqCst) > 0))
    }

    /// The others needn't be woken for an inquiry.
    pub fn ever_used(&self) -> impl Iterator<Item = LoopId> {
        self.all().filter(|&id| self.in_use().any(|used| used == id) || self.parts[id].metrics().requests > 0)
    }

    pub fn place(self: &Arc<Self>, has_links_to_spare: bool) -> Placement {
        let Threads { handles, logins_in_each, loops_for_a_crowd, last_connection } = &*self.threads;
        let total = |id: &LoopId| handles[*id].connections.load(SeqCst);
        let own = |id: &LoopId| self.parts[*id].connections.load(SeqCst);
        let with_room = |count| self.all().take(count).filter(|id| total(id) < *logins_in_each);
        let affordable = if has_links_to_spare { handles.len() } else { USUAL_LOOPS };
        let in_loop = with_room(USUAL_LOOPS)
            .filter(|id| own(id) < FEW)
            .min_by_key(own)
            .or_else(|| with_room(affordable.min(*loops_for_a_crowd)).min_by_key(total))
            .or_else(|| self.all().min_by_key(total))
            .expect("there is a loop");
        handles[in_loop].connections.fetch_add(1, SeqCst);
        self.parts[in_loop].connections.fetch_add(1, SeqCst);
        self.placed.notify_one();
        self.arrivals.notify_waiters();
        Placement { loops: self.clone(), in_loop, number: last_connection.fetch_add(1, SeqCst) + 1 }
    }

    /// Returns once there is one. Only one caller may wait.
    pub async fn any_connection(&self) {
        while self.parts.iter().all(|part| part.connections.load(SeqCst) == 0) {
            self.placed.notified().await;
        }
    }

    pub fn tell(&self, id: LoopId, event: Event) {
        let Handle { queue, waker, .. } = &self.threads.handles[id];
        queue.send((self.service, event)).expect("an event loop runs as long as the process");
        wake(waker);
    }

    /// `None` once the service is closed. A loop that is stuck keeps the caller waiting.
    pub async fn ask<T>(
        &self,
        loops: impl Iterator<Item = LoopId>,
        question: impl Fn(oneshot::Sender<T>) -> Event,
    ) -> Option<Vec<T>> {
        let answers = Vec::from_iter(loops.map(|id| {
            let (asker, answer) = oneshot::channel();
            self.tell(id, question(asker));
            answer
        }));
        futures::future::try_join_all(answers).await.ok()
    }

    pub fn publish(&self, id: LoopId, metrics: GatewayMetrics) {
        *self.parts[id].metrics() = metrics;
    }

    /// The sum of what the loops last published.
    pub fn metrics(&self) -> GatewayMetrics {
        let parts = Vec::from_iter(self.parts.iter().map(|part| *part.metrics()));
        let sum = |count: fn(&GatewayMetrics) -> u64| parts.iter().map(count).sum();
        let first = parts[self.all().next().expect("there is a loop")];
        GatewayMetrics {
            connections: self.parts.iter().map(|part| part.connections.load(SeqCst) as u64).sum(),
            most_connections: first.most_connections,
            buffered_bytes: first.buffered_bytes,
            refused: sum(|it| it.refused),
            displaced: sum(|it| it.displaced),
            over_budget: sum(|it| it.over_budget),
            requests: sum(|it| it.requests),
            sent_away: sum(|it| it.sent_away),
            moved: sum(|it| it.moved),
            cluster_down: sum(|it| it.cluster_down),
            uncertain: sum(|it| it.uncertain),
            no_room: sum(|it| it.no_room),
            overloaded: sum(|it| it.overloaded),
        }
    }

    /// The same, once each loop that is in use has shown that it runs.
    pub async fn measure(&self) -> Option<GatewayMetrics> {
        self.totals().await.map(|_| self.metrics())
    }

    /// Has each loop that is in use publish its figures, and say how it has kept up.
    pub async fn totals(&self) -> Option<BTreeMap<LoopId, Totals>> {
        self.ask(self.in_use(), Event::Measure).await.map(BTreeMap::from_iter)
    }
}

impl Drop for Placement {
    fn drop(&mut self) {
        self.loops.threads.handles[self.in_loop].connections.fetch_sub(1, SeqCst);
        self.loops.parts[self.in_loop].connections.fetch_sub(1, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start(loops: usize, loops_for_a_crowd: usize) -> Arc<Threads> {
        let limits = Limits { loops, loops_for_a_crowd, connections: 4096, ..Limits::of_process() };
        Arc::new(Threads::start(limits).unwrap())
    }

    #[test]
    fn on_a_small_machine_a_crowd_keeps_to_one_loop_until_that_is_full() {
        let threads = start(4, 1);
        let loops = Arc::new(Loops::new(threads.clone(), 0));
        for (count, expected) in [(500, [488, 4, 4, 4]), (1196, [896, 100, 100, 100])] {
            let _placed = Vec::from_iter((0..count).map(|_| loops.place(true)));
            assert_eq!(
                Vec::from_iter(threads.handles.iter().map(|it| it.connections.load(SeqCst))),
                expected
            );
        }
    }

    #[test]
    fn a_few_connections_get_a_loop_each_and_a_crowd_is_spread_evenly() {
        let threads = start(4, 4);
        let [one, other] = [1, 2].map(|service| Arc::new(Loops::new(threads.clone(), service)));
        let place = |loops: &Arc<Loops>, count| Vec::from_iter((0..count).map(|_| loops.place(true)));
        let _few = [place(&one, 1), place(&other, 3)];
        assert!(one.in_use().eq([1]) && other.in_use().eq([2, 3, 0]));

        let crowd = place(&one, 996);
        assert!(threads.handles.iter().all(|handle| handle.connections.load(SeqCst) == 250));
        drop(crowd);
        assert!(one.in_use().eq([1]) && one.metrics().connections == 1);
    }

    #[test]
    fn only_a_crowd_with_links_to_spare_uses_more_than_the_usual_loops() {
        let loops = Arc::new(Loops::new(start(8, 8), 1));
        for (connections, has_links_to_spare, used) in [(16, true, 4), (100, false, 4), (100, true, 8)] {
            let _placed = Vec::from_iter((0..connections).map(|_| loops.place(has_links_to_spare)));
            assert_eq!(loops.in_use().count(), used);
        }
    }
}
