//! Threads that wait for the disk, so that the event loop doesn't.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::store::{BackgroundRead, ReadQuota};

use super::volume::stop;

const THREADS: usize = 16;
const LINGER: Duration = Duration::from_secs(3);
/// While results of this size wait to be used, each thread rests between two reads. It can't stop, since their callers
/// may need another result first.
const MOST_UNUSED_BYTES: usize = 32 << 20;
/// The same before a read that is hurried. It leaves room for the values of the largest reply.
const MOST_UNUSED_IN_A_HURRY: usize = MOST_UNUSED_BYTES + (72 << 20);
const REST: Duration = Duration::from_millis(2);
const MOST_RESTS: usize = 100;

pub struct Readers {
    queue: Mutex<Queue>,
    has_work: Condvar,
    unused_bytes: Arc<AtomicUsize>,
    wake: Arc<dyn Fn() + Send + Sync>,
}

#[derive(Default)]
struct Queue {
    /// By when their callers began to wait, and then in the order of arrival.
    reads: BTreeMap<(Time, u64), Queued>,
    arrivals: u64,
    threads: usize,
    idle_threads: usize,
    is_starting_one: bool,
}

type Queued = (Weak<Read>, Option<ReadQuota>);

/// Gives a result and its size.
type Work = Box<dyn FnOnce() -> (Box<dyn Any + Send>, usize) + Send>;

pub struct Read {
    readers: Arc<Readers>,
    work: Mutex<Option<Work>>,
    found: Mutex<Option<Found>>,
    is_done: AtomicBool,
    is_hurried: AtomicBool,
}

struct Found {
    result: Box<dyn Any + Send>,
    bytes: usize,
    counted_in: Arc<AtomicUsize>,
}

impl Drop for Found {
    fn drop(&mut self) {
        self.counted_in.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

impl Readers {
    pub fn new(wake: Arc<dyn Fn() + Send + Sync>) -> Arc<Self> {
        Arc::new(Self {
            queue: Mutex::default(),
            has_work: Condvar::new(),
            unused_bytes: Arc::default(),
            wake,
        })
    }

    /// `work` gives a result and its size.
    pub fn prepare<T: Any + Send>(
        self: &Arc<Self>,
        work: impl FnOnce() -> (T, usize) + Send + 'static,
    ) -> Arc<Read> {
        let work: Work = Box::new(|| {
            let (result, bytes) = work();
            (Box::new(result), bytes)
        });
        Arc::new(Read {
            readers: self.clone(),
            work: Some(work).into(),
            found: None.into(),
            is_done: false.into(),
            is_hurried: false.into(),
        })
    }

    fn serve(self: &Arc<Self>) {
        self.queue.lock().unwrap().is_starting_one = false;
        while let Some((read, quota)) = self.next() {
            // Another caller that waits for the same read has queued it too.
            if quota.as_ref().is_some_and(ReadQuota::is_spent) {
                continue;
            }
            let work = read.upgrade().and_then(|read| read.work.lock().unwrap().take());
            let Some(((result, bytes), read)) = work.map(|work| work()).zip(read.upgrade()) else { continue };
            *read.found.lock().unwrap() = quota.is_none_or(|quota| quota.take(bytes)).then(|| {
                self.unused_bytes.fetch_add(bytes, Ordering::Relaxed);
                Found { result, bytes, counted_in: self.unused_bytes.clone() }
            });
            read.is_done.store(true, Ordering::Release);
            drop(read);
            (self.wake)();
            (0..MOST_RESTS).take_while(|_| self.holds_too_much()).for_each(|_| std::thread::sleep(REST));
        }
    }

    fn holds_too_much(&self) -> bool {
        let is_next_hurried = || {
            let next = self.queue.lock().unwrap().reads.values().next().and_then(|(read, _)| read.upgrade());
            next.is_some_and(|read| read.is_hurried.load(Ordering::Relaxed))
        };
        let unused = self.unused_bytes.load(Ordering::Relaxed);
        unused > MOST_UNUSED_IN_A_HURRY || unused > MOST_UNUSED_BYTES && !is_next_hurried()
    }

    /// A thread that gets `None` no longer counts.
    fn next(self: &Arc<Self>) -> Option<Queued> {
        let mut queue = self.queue.lock().unwrap();
        queue.idle_threads += 1;
        let (mut queue, _) =
            self.has_work.wait_timeout_while(queue, LINGER, |it| it.reads.is_empty()).unwrap();
        let next = queue.reads.pop_first().map(|(_, read)| read);
        queue.idle_threads -= 1;
        queue.threads -= usize::from(next.is_none());
        self.add_thread_if_needed(queue);
        next
    }

    /// Threads start one after another, so a burst of quick reads is over before there are many.
    fn add_thread_if_needed(self: &Arc<Self>, mut queue: MutexGuard<Queue>) {
        if queue.reads.len() <= queue.idle_threads || queue.threads == THREADS || queue.is_starting_one {
            return;
        }
        let readers = self.clone();
        match std::thread::Builder::new().name("ebb-read".into()).spawn(move || readers.serve()) {
            Ok(_) => (queue.threads, queue.is_starting_one) = (queue.threads + 1, true),
            Err(_) if queue.threads > 0 => {}
            Err(error) => stop("a thread can't start (check the limit on processes, ulimit -u)", error),
        }
    }
}

impl Read {
    pub fn result<T: Any + Clone>(&self) -> Option<T> {
        self.found.lock().unwrap().as_ref()?.result.downcast_ref().cloned()
    }

    pub fn free(&self) {
        *self.found.lock().unwrap() = None;
    }

    fn enqueue(self: Arc<Self>, waiting_since: Time, quota: Option<ReadQuota>) {
        let mut queue = self.readers.queue.lock().unwrap();
        queue.arrivals += 1;
        let place = (waiting_since, queue.arrivals);
        queue.reads.insert(place, (Arc::downgrade(&self), quota));
        let has_idle_thread = queue.idle_threads > 0;
        self.readers.add_thread_if_needed(queue);
        if has_idle_thread {
            self.readers.has_work.notify_one();
        }
    }
}

impl BackgroundRead for Read {
    fn start(self: Arc<Self>, waiting_since: Time) {
        self.enqueue(waiting_since, None);
    }

    fn start_within(self: Arc<Self>, waiting_since: Time, quota: &ReadQuota) {
        self.enqueue(waiting_since, Some(quota.clone()));
    }

    fn hurry(&self) {
        self.is_hurried.store(true, Ordering::Relaxed);
    }

    fn held_bytes(&self) -> usize {
        self.found.lock().unwrap().as_ref().map_or(0, |found| found.bytes)
    }

    fn is_queued(&self) -> bool {
        self.work.lock().unwrap().is_some()
    }

    fn is_done(&self) -> bool {
        self.is_done.load(Ordering::Acquire)
    }
}
