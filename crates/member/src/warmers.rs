//! Threads that wait for the disk so that the event loop doesn't.
//!
//! They take every read while many are cold. In a deep store they also take as many others as cost little to hand
//! over, since one read that waits for the disk holds up all of the member's requests.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_protocol::expiry::Now;
use ebb_protocol::operation::{HOLD, Keys, Operation};
use ebb_protocol::slots::rank_of;
use ebb_protocol::store::{Damage, KeyPage};
use ebb_protocol::token::Token;
use ebb_protocol::value::Value;
use ebb_resp::Request;
use ebb_storage::Warming;
use tokio::sync::oneshot;

use crate::member::Core;

const THREADS: usize = 16;
const LINGER: Duration = Duration::from_secs(10);
/// Handing a read over once in this time takes about a twentieth of the event loop.
const CHEAP_GAP: Duration = Duration::from_micros(250);
const CHEAP_BURST: u32 = 64;
/// A request reads any more on the event loop.
const KEYS_OF_A_REQUEST: usize = 256;

/// Closes when its request's last warming has been dropped, unless one was skipped.
pub type Warmed = oneshot::Receiver<Skipped>;
type Job = (Warming, Arc<Waiter>);

/// It was queued for so long that nobody may await it.
pub struct Skipped;

struct Waiter {
    since: Instant,
    done: Mutex<Option<oneshot::Sender<Skipped>>>,
}

#[derive(Default)]
pub struct Warmers {
    pool: Arc<Pool>,
    /// When the warmings so far will have been paid for, at the cheap rate.
    paid_at: Cell<Time>,
}

#[derive(Default)]
struct Pool {
    queue: Mutex<Queue>,
    has_work: Condvar,
}

#[derive(Default)]
struct Queue {
    warmings: VecDeque<Job>,
    threads: usize,
    idle_threads: usize,
}

impl Warmers {
    /// `None` if the request may as well run at once.
    pub fn warm(&self, node: &Core, request: &Request) -> Option<Warmed> {
        let (now, store) = (node.now(), node.store());
        let is_cheap = self.paid_at.get() < now + CHEAP_GAP * CHEAP_BURST;
        if !(store.reads_are_cold() || is_cheap && store.is_deep()) {
            return None;
        }
        let shard = node.routing().shard_of(request.slot()).filter(|&shard| node.may_serve(shard))?;
        let mut warmings = Vec::new();
        let mut note_read = |rank: u64, key: &[u8]| {
            if warmings.len() < KEYS_OF_A_REQUEST {
                warmings.extend(store.warming(shard, rank, key));
            }
        };
        request.run(&mut Rehearsal(&mut note_read)).ok()?;
        if is_cheap {
            self.paid_at.update(|paid_at| paid_at.max(now) + CHEAP_GAP * warmings.len() as u32);
        }
        (!warmings.is_empty()).then(|| self.start(warmings))
    }

    fn start(&self, warmings: Vec<Warming>) -> Warmed {
        let (done, warmed) = oneshot::channel();
        let done = Arc::new(Waiter { since: Instant::now(), done: Mutex::new(Some(done)) });
        for warming in warmings {
            let mut queue = self.pool.queue();
            queue.warmings.push_back((warming, done.clone()));
            let (waiting, idle) = (queue.warmings.len(), queue.idle_threads);
            if waiting > idle && queue.threads < THREADS {
                let pool = self.pool.clone();
                let started = thread::Builder::new().name("ebb-warm".into()).spawn(move || pool.work());
                queue.threads += usize::from(started.is_ok());
            }
            if queue.threads == 0 {
                // The request can do without, and must not wait for a thread that never came.
                queue.warmings.clear();
            }
            drop(queue);
            if waiting <= idle {
                self.pool.has_work.notify_one();
            }
        }
        warmed
    }
}

impl Pool {
    fn work(&self) {
        while let Some((warming, waiter)) = self.next() {
            if waiter.since.elapsed() < HOLD {
                warming.run();
            } else if let Some(done) = waiter.done.lock().unwrap_or_else(PoisonError::into_inner).take() {
                let _ = done.send(Skipped);
            }
        }
    }

    /// A thread that gets `None` no longer counts.
    fn next(&self) -> Option<Job> {
        let mut queue = self.queue();
        queue.idle_threads += 1;
        let waited = self.has_work.wait_timeout_while(queue, LINGER, |queue| queue.warmings.is_empty());
        let (mut queue, _) = waited.unwrap_or_else(PoisonError::into_inner);
        let next = queue.warmings.pop_front();
        queue.idle_threads -= 1;
        queue.threads -= usize::from(next.is_none());
        next
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// An empty shard that tells which rows a request reads, and forgets what it writes.
struct Rehearsal<'a>(&'a mut dyn FnMut(u64, &[u8]));

impl Keys for Rehearsal<'_> {
    fn value(&mut self, key: &[u8]) -> Result<Option<Value>, Damage> {
        (self.0)(rank_of(key), key);
        Ok(None)
    }

    fn put(&mut self, _: Bytes, _: Option<Value>) {}

    fn now(&mut self) -> Result<Now, Damage> {
        Ok(Now::default())
    }

    fn watch(&mut self, _: &[u8]) -> u64 {
        0
    }

    fn token(&mut self, token: &Token) -> Result<Option<Bytes>, Damage> {
        (self.0)(token.rank(), &token.key());
        Ok(None)
    }

    fn keep_token(&mut self, _: &Token, _: Bytes) -> Result<(), Damage> {
        Ok(())
    }

    fn scan(&mut self, _: u64, _: usize) -> Result<KeyPage, Damage> {
        Ok(KeyPage::default())
    }
}
