//! The load generator behind `ebb bench` and `ebb demo`.
//!
//! Each thread owns a share of the keys, its own connections, and the oracle for its keys, so checking needs no
//! lock. The stages come in order: preload (optional), run, read back.

mod checker;
mod keyspace;
mod link;
mod map_watch;
mod meter;
mod pool;
pub mod report;
mod request;
mod worker;
pub mod workload;

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use ebb_protocol::Time;
use rustc_hash::FxHashSet;

use self::keyspace::Keyspace;
use self::map_watch::MapWatch;
use self::meter::Meter;
use self::report::{Distribution, Progress, Report, Stage};
use self::request::Share;
use self::worker::Worker;
use self::workload::{Pace, Workload};
use crate::Dialler;

const REQUESTS_A_SECOND_FOR_A_THREAD: u64 = 50_000;
const OPEN_REQUESTS_FOR_A_THREAD: usize = 64;
/// Making and checking large values takes more time than the cluster does.
const OPEN_BYTES_FOR_A_THREAD: usize = 256 << 10;
const SKEW_OF_A_FEW_KEYS: f64 = 2.0;
const KEYS_FOR_A_THREAD: u64 = 4_000_000;

/// One checked run against one cluster. Any thread may call any method.
pub struct Bench {
    shared: Arc<Shared>,
    crew: Mutex<Crew>,
}

struct Shared {
    workload: Workload,
    keyspace: Keyspace,
    map: Arc<MapWatch>,
    origin: Instant,
    meter: Mutex<Meter>,
    stopping: AtomicBool,
    aborted: AtomicBool,
}

#[derive(Default)]
struct Crew {
    idle: Vec<Worker>,
    working: Vec<JoinHandle<io::Result<Worker>>>,
    failure: Option<io::Error>,
}

impl Bench {
    /// `url` is what `ebb endpoint` prints.
    pub fn connect(url: &str, workload: Workload) -> anyhow::Result<Self> {
        Self::connect_with(Dialler::plain(url)?, workload)
    }

    pub fn connect_with(dialler: Dialler, workload: Workload) -> anyhow::Result<Self> {
        workload.validate()?;
        let keyspace = Keyspace::new(&workload);
        let threads = thread_count(&workload, &keyspace);
        let shared = Arc::new(Shared {
            map: MapWatch::start(dialler, workload.reload_map_every)?,
            workload,
            keyspace,
            origin: Instant::now(),
            meter: Mutex::default(),
            stopping: AtomicBool::new(false),
            aborted: AtomicBool::new(false),
        });
        let workers = (0..threads).map(|index| Worker::new(shared.clone(), Share { index, of: threads }));
        let crew = Crew { idle: workers.collect::<Result<_, _>>()?, ..Crew::default() };
        Ok(Self { shared, crew: Mutex::new(crew) })
    }

    /// Writes every key once, and returns when all are acknowledged.
    pub fn preload(&self) -> anyhow::Result<()> {
        let missing = self.sweep(Stage::Preloading, |_| self.shared.keyspace.keys(), Worker::preload)?;
        if missing > 0 {
            let cause = self.shared.meter().report().violations.into_iter().next();
            let cause =
                cause.unwrap_or_else(|| "the cluster took no writes for too long; see `ebb status`".into());
            bail!("{missing} keys could not be loaded: {cause}");
        }
        Ok(())
    }

    /// Starts the load and its first phase, or resumes a stopped one, and returns at once.
    pub fn start(&self, phase: &str) {
        let mut crew = self.crew.lock().unwrap();
        self.shared.stopping.store(false, Ordering::Relaxed);
        let began = self.shared.now();
        self.shared.meter().begin_run(phase, began);
        crew.start(move |worker| worker.run(began));
    }

    /// Starts a new phase, which gets figures of its own in the report.
    pub fn begin_phase(&self, phase: &str) {
        self.shared.meter().begin_phase(phase, self.shared.now());
    }

    pub fn progress(&self) -> Progress {
        self.shared.meter().progress()
    }

    /// One for each phase that has ended.
    pub fn distributions(&self) -> Vec<Distribution> {
        self.shared.meter().distributions()
    }

    /// Ends the load, and returns at once.
    pub fn stop_sending(&self) {
        self.shared.stopping.store(true, Ordering::Relaxed);
    }

    /// Ends the load, and waits for the requests that are still open.
    pub fn stop(&self) {
        self.stop_sending();
        let mut crew = self.crew.lock().unwrap();
        crew.join();
        self.shared.meter().end_stage(self.shared.now());
    }

    /// Ends the load, and reads back every key that was ever written.
    pub fn finish(&self) -> anyhow::Result<Report> {
        self.stop();
        self.sweep(
            Stage::ReadingBack,
            |workers| workers.iter().map(Worker::keys_written).sum(),
            Worker::read_back,
        )?;
        Ok(self.shared.meter().report())
    }

    /// Makes every blocked call return soon, without a report.
    pub fn abort(&self) {
        self.shared.aborted.store(true, Ordering::Relaxed);
        self.shared.stopping.store(true, Ordering::Relaxed);
    }

    /// Returns how many keys were left undone.
    fn sweep(
        &self,
        stage: Stage,
        count_keys: impl FnOnce(&[Worker]) -> u64,
        job: fn(&mut Worker) -> io::Result<()>,
    ) -> anyhow::Result<u64> {
        let mut crew = self.crew.lock().unwrap();
        ensure!(crew.working.is_empty(), "the load is still running");
        let keys = count_keys(&crew.idle);
        self.shared.meter().begin_sweep(stage, keys, self.shared.now());
        crew.start(job);
        crew.join();
        let undone = self.shared.meter().end_stage(self.shared.now());
        if let Some(failure) = &crew.failure {
            bail!("the load generator failed: {failure}");
        }
        ensure!(!self.shared.aborted.load(Ordering::Relaxed), "interrupted");
        Ok(undone)
    }
}

/// Writes a key in each of the slots, all at once, and returns as soon as all have been acknowledged.
pub fn probe(url: &str, slots: &[u16], give_up_after: Duration) -> anyhow::Result<()> {
    // Enough keys to fall in every slot. Those that aren't written cost nothing.
    let workload =
        Workload { keys: 1 << 24, value_bytes: 8, threads: Some(1), give_up_after, ..Workload::default() };
    let bench = Bench::connect(url, workload)?;
    let keyspace = &bench.shared.keyspace;
    let mut uncovered: FxHashSet<u16> = slots.iter().copied().collect();
    let count = uncovered.len();
    let groups: Vec<_> = (0..keyspace.groups)
        .filter(|&group| uncovered.remove(&keyspace.slot_of_group(group)))
        .take(count)
        .collect();
    ensure!(uncovered.is_empty(), "there are no keys for the slots {uncovered:?}");
    let acknowledged = bench.crew.lock().unwrap().idle[0].probe(&groups)?;
    ensure!(acknowledged, "some slots took no write within {give_up_after:?}; see `ebb status`");
    Ok(())
}

impl Drop for Bench {
    fn drop(&mut self) {
        self.abort();
    }
}

impl Shared {
    fn now(&self) -> Time {
        self.origin.elapsed()
    }

    fn meter(&self) -> MutexGuard<'_, Meter> {
        self.meter.lock().unwrap()
    }
}

impl Crew {
    fn start(&mut self, job: impl Fn(&mut Worker) -> io::Result<()> + Copy + Send + 'static) {
        for mut worker in self.idle.drain(..) {
            match thread::Builder::new().name("bench".into()).spawn(move || job(&mut worker).map(|()| worker))
            {
                Ok(thread) => self.working.push(thread),
                Err(error) => self.failure = Some(error),
            }
        }
    }

    fn join(&mut self) {
        for thread in self.working.drain(..) {
            match thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)) {
                Ok(worker) => self.idle.push(worker),
                Err(error) => self.failure = Some(error),
            }
        }
    }
}

/// Few threads leave the cores to the cluster, and put more requests in each system call.
fn thread_count(workload: &Workload, keyspace: &Keyspace) -> u32 {
    let (for_the_pace, clients) = match workload.pace {
        Pace::Open { rate } => (rate.div_ceil(REQUESTS_A_SECOND_FOR_A_THREAD) as usize, usize::MAX),
        Pace::Closed { clients, pipeline } => {
            let for_a_thread =
                (OPEN_BYTES_FOR_A_THREAD / workload.value_bytes).clamp(1, OPEN_REQUESTS_FOR_A_THREAD);
            ((clients * pipeline).div_ceil(for_a_thread), clients)
        }
    };
    let for_the_data = workload.keys.div_ceil(KEYS_FOR_A_THREAD).min(4) as usize;
    let affordable = thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(4));
    let wanted = workload.threads.unwrap_or(for_the_pace.max(for_the_data).min(affordable));
    // Every thread needs something to send.
    let only_increments = workload.mix.weights().iter().sum::<u64>() == u64::from(workload.mix.increments);
    let shares = if only_increments { keyspace.counters } else { keyspace.groups };
    let shares = if workload.zipf > SKEW_OF_A_FEW_KEYS { 1 } else { shares };
    wanted.min(clients).min(shares as usize) as u32
}
