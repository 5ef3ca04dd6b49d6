//! The threads that own the core and the store. The core goes on while the store syncs, and whatever it decides
//! meanwhile shares the next sync.

use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use ebb_api::{Error, Reply, Request, Result};
use tokio::sync::oneshot;

use crate::{
    Core, Entry, Now, Observations,
    clock::WallClock,
    core::Author,
    feed::Feed,
    replica::{Edits, edits_of},
};

const TICK: Duration = Duration::from_millis(500);
/// Its log may be on the same full disk, so these replies may be the only word of why it stopped.
const TIME_FOR_LAST_REPLIES: Duration = Duration::from_secs(1);
const LARGEST_GROUP: usize = 512;
/// What nobody was promised is saved at a tick, once this many times the last write's duration has passed. A slow
/// disk then seldom holds up the news of pods.
const UNPROMISED_PATIENCE: u32 = 20;
const SLOW_WRITE: Duration = Duration::from_secs(1);

/// Makes edits durable, all or none.
pub type Save = Box<dyn Fn(Edits) -> anyhow::Result<()> + Send>;

pub struct Clock(Instant, WallClock);

impl Clock {
    pub fn start(wall: WallClock) -> Self {
        Clock(Instant::now(), wall)
    }

    pub fn now(&self) -> Now {
        Now { wall: self.1.now(), monotonic: self.0.elapsed() }
    }
}

/// The reply, and the store's version after it.
type Answer = oneshot::Sender<Result<(Reply, u64)>>;

struct Job {
    request: Request,
    author: Option<Author>,
    observed: Observations,
    answer: Answer,
}

struct Decided {
    entries: Vec<Entry>,
    /// Due once the entries, and all that were promised before, are on disk.
    reply: Option<(Answer, Result<(Reply, u64)>)>,
}

pub struct Writer {
    jobs: mpsc::Sender<Job>,
    /// When the core's monotonic clock read zero.
    pub started: Instant,
}

impl Writer {
    /// The receiver gets the error that stopped the thread. After a failed write the core is ahead of the disk, so
    /// its term must end.
    pub fn spawn(
        core: Core,
        save: Save,
        feed: Arc<Feed>,
        clock: Clock,
    ) -> (Writer, oneshot::Receiver<anyhow::Error>) {
        let (jobs, queue) = mpsc::channel();
        let (decisions, unstored) = mpsc::channel();
        let ((stopped, failure), started) = (oneshot::channel(), clock.0);
        std::thread::spawn(move || decide(core, clock, &queue, &decisions));
        std::thread::spawn(move || {
            if let Err(error) = persist(&save, &feed, &unstored) {
                let _ =
                    stopped.send(error.context("cannot write the store; check its disk, then run `ebb up`"));
            }
        });
        (Writer { jobs, started }, failure)
    }

    /// Returns once the writes are stored and visible to watches, unless the request is one that promises nothing.
    pub async fn submit(&self, request: Request, observed: Observations) -> Result<(Reply, u64)> {
        self.submit_for(None, request, observed).await
    }

    pub async fn submit_for(
        &self,
        author: Option<Author>,
        request: Request,
        observed: Observations,
    ) -> Result<(Reply, u64)> {
        let (answer, answered) = oneshot::channel();
        let _ = self.jobs.send(Job { request, author, observed, answer });
        answered
            .await
            .unwrap_or_else(|_| Err(Error::failed("the orchestrator cannot write its store; see its log")))
    }
}

/// Nobody hears of a decision before it is stored, except those that promise nothing: a dry run, a tick, a ticket,
/// which outlives no restart, and an agent's report, which it repeats when it joins a restarted orchestrator.
fn decide(mut core: Core, clock: Clock, queue: &mpsc::Receiver<Job>, decisions: &mpsc::Sender<Decided>) {
    let mut next_tick = Instant::now();
    loop {
        let decision = match queue.recv_timeout(next_tick.saturating_duration_since(Instant::now())) {
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
            Err(mpsc::RecvTimeoutError::Timeout) => None,
            Ok(Job { request, author, observed, answer }) => {
                let is_promise = !matches!(
                    request,
                    Request::Report(_)
                        | Request::NoteState { .. }
                        | Request::TakeTicket { .. }
                        | Request::User { dry_run: true, .. }
                );
                let checked = author.map_or(Ok(()), |it| core.check_author(&it));
                let (result, entries) =
                    match checked.and_then(|()| core.handle(request, &observed, clock.now())) {
                        Ok((reply, entries)) => (Ok((reply, core.objects().version)), entries),
                        Err(error) => (Err(error), Vec::new()),
                    };
                // Whoever hears that the keepers have been read must find their time known.
                clock.1.note_majority(core.majority_of_clocks(), clock.0);
                if is_promise {
                    Some(Decided { entries, reply: Some((answer, result)) })
                } else {
                    let _ = answer.send(result);
                    (!entries.is_empty()).then_some(Decided { entries, reply: None })
                }
            }
        };
        let tick = (Instant::now() >= next_tick).then(|| {
            next_tick = Instant::now() + TICK;
            clock.1.settle(|time| core.has_deadlines_after(time));
            Decided { entries: core.tick(clock.now()), reply: None }
        });
        clock.1.note_majority(core.majority_of_clocks(), clock.0);
        if decision.into_iter().chain(tick).any(|decision| decisions.send(decision).is_err()) {
            return;
        }
    }
}

fn persist(save: &Save, feed: &Feed, decisions: &mpsc::Receiver<Decided>) -> anyhow::Result<()> {
    let (mut unsaved, mut save_by) = (BTreeMap::new(), Instant::now());
    while let Ok(first) = decisions.recv() {
        let (mut entries, mut replies, mut is_promised) = (Vec::new(), Vec::new(), false);
        for decision in [first].into_iter().chain(decisions.try_iter()).take(LARGEST_GROUP) {
            is_promised |= decision.reply.is_some() && !decision.entries.is_empty();
            // The next leader would give an unsaved event's number to another.
            is_promised |= decision.entries.iter().any(|it| it.is_record() || matches!(it, Entry::Event(_)));
            entries.extend(decision.entries);
            replies.extend(decision.reply);
        }
        unsaved.extend(entries.iter().map(|entry| (entry.key(), entry.clone())));
        if is_promised || (entries.is_empty() && !unsaved.is_empty() && Instant::now() >= save_by) {
            let began = Instant::now();
            if let Err(error) = save(edits_of(std::mem::take(&mut unsaved).values())) {
                refuse_for_a_while(&error, replies.into_iter().map(|(answer, _)| answer), decisions);
                return Err(error);
            }
            if began.elapsed() >= SLOW_WRITE {
                tracing::warn!("the store's disk is slow: a write took {:.1?}", began.elapsed());
            }
            save_by = Instant::now() + began.elapsed() * UNPROMISED_PATIENCE;
        }
        if !entries.is_empty() {
            feed.publish(entries);
        }
        for (answer, result) in replies {
            let _ = answer.send(result);
        }
    }
    Ok(())
}

fn refuse_for_a_while(
    error: &anyhow::Error,
    waiting: impl Iterator<Item = Answer>,
    decisions: &mpsc::Receiver<Decided>,
) {
    let message = format!(
        "the orchestrator cannot write its store: {error:#}; check its disk, then run `ebb up` and see \
         whether this request took effect"
    );
    let end = Instant::now() + TIME_FOR_LAST_REPLIES;
    let later =
        std::iter::from_fn(|| decisions.recv_timeout(end.checked_duration_since(Instant::now())?).ok());
    for answer in waiting.chain(later.filter_map(|decision| Some(decision.reply?.0))) {
        let _ = answer.send(Err(Error::failed(&message)));
    }
}

#[test]
fn an_event_is_saved_before_it_is_shown() {
    let feed = Arc::new(Feed::new(Default::default(), Vec::new(), 0, WallClock::default()));
    let now = Clock::start(WallClock::default()).now();
    let note = Request::NoteState { cluster: "db".into(), warning: false, message: String::new() };
    let (_, entries) =
        Core::restore([], Default::default(), 0, now).handle(note, &Observations::new(), now).unwrap();
    let (decisions, unstored) = mpsc::channel();
    decisions.send(Decided { entries, reply: None }).unwrap();
    drop(decisions);
    let fails: Save = Box::new(|_| anyhow::bail!("the term has ended"));
    assert!(persist(&fails, &feed, &unstored).is_err() && feed.read().events.is_empty());
}
