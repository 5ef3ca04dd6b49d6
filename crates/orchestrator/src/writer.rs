//! The thread that owns the core and the store. Requests that queue up during one sync share the next.

use std::{
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use ebb_api::{Error, Reply, Request, Result};
use tokio::sync::oneshot;

use crate::{Core, Now, Observations, feed::Feed, store::Store};

const TICK: Duration = Duration::from_millis(500);
/// Its log may be on the same full disk, so these replies may be the only word of why it stopped.
const TIME_FOR_LAST_REPLIES: Duration = Duration::from_secs(1);
const LARGEST_GROUP: usize = 512;

#[derive(Clone, Copy)]
pub struct Clock(Instant);

impl Clock {
    pub fn start() -> Self {
        Clock(Instant::now())
    }

    pub fn now(self) -> Now {
        Now { wall: jiff::Timestamp::now(), monotonic: self.0.elapsed() }
    }
}

/// The reply, and the store's version after it.
type Answer = oneshot::Sender<Result<(Reply, u64)>>;

struct Job {
    request: Request,
    observed: Observations,
    answer: Answer,
}

pub struct Writer {
    jobs: mpsc::Sender<Job>,
}

impl Writer {
    /// The receiver gets the error that stopped the thread. After a failed write the core is ahead of the disk, so
    /// the process must end.
    pub fn spawn(
        core: Core,
        store: Store,
        feed: Arc<Feed>,
        clock: Clock,
    ) -> (Writer, oneshot::Receiver<anyhow::Error>) {
        let (jobs, queue) = mpsc::channel();
        let (stopped, failure) = oneshot::channel();
        std::thread::spawn(move || {
            if let Err(error) = work(core, &store, &feed, clock, &queue) {
                let _ =
                    stopped.send(error.context("cannot write the store; check its disk, then run `ebb up`"));
            }
        });
        (Writer { jobs }, failure)
    }

    /// Returns once the writes are stored and visible to watches.
    pub async fn submit(&self, request: Request, observed: Observations) -> Result<(Reply, u64)> {
        let (answer, answered) = oneshot::channel();
        let _ = self.jobs.send(Job { request, observed, answer });
        answered
            .await
            .unwrap_or_else(|_| Err(Error::failed("the orchestrator cannot write its store; see its log")))
    }
}

fn work(
    mut core: Core,
    store: &Store,
    feed: &Feed,
    clock: Clock,
    queue: &mpsc::Receiver<Job>,
) -> anyhow::Result<()> {
    let mut next_tick = Instant::now();
    let mut unsynced = false;
    loop {
        let first = match queue.recv_timeout(next_tick.saturating_duration_since(Instant::now())) {
            Err(mpsc::RecvTimeoutError::Disconnected) => return Ok(()),
            received => received.ok(),
        };
        let (mut entries, mut answers, mut sync) = (Vec::new(), Vec::new(), false);
        for Job { request, observed, answer } in first.into_iter().chain(queue.try_iter()).take(LARGEST_GROUP)
        {
            // An agent says all of its report again when it joins a restarted orchestrator.
            let repeatable = matches!(request, Request::Report(_));
            let result = core.handle(request, &observed, clock.now()).map(|(reply, written)| {
                sync |= !repeatable && !written.is_empty();
                entries.extend(written);
                (reply, core.objects().version)
            });
            answers.push((answer, result));
        }
        if Instant::now() >= next_tick {
            next_tick = Instant::now() + TICK;
            entries.extend(core.tick(clock.now()));
            sync |= unsynced;
        }
        if sync || !entries.is_empty() {
            if let Err(error) = store.write(&entries, sync) {
                refuse_for_a_while(&error, answers.into_iter().map(|(answer, _)| answer), queue);
                return Err(error);
            }
            unsynced = !sync;
            feed.publish(entries);
        }
        for (answer, result) in answers {
            let _ = answer.send(result);
        }
    }
}

fn refuse_for_a_while(
    error: &anyhow::Error,
    waiting: impl Iterator<Item = Answer>,
    queue: &mpsc::Receiver<Job>,
) {
    let message = format!(
        "the orchestrator cannot write its store, and stops: {error:#}; check its disk, then run `ebb up` and see \
         whether this request took effect"
    );
    let end = Instant::now() + TIME_FOR_LAST_REPLIES;
    let later = std::iter::from_fn(|| queue.recv_timeout(end.checked_duration_since(Instant::now())?).ok());
    for answer in waiting.chain(later.map(|job| job.answer)) {
        let _ = answer.send(Err(Error::failed(&message)));
    }
}
