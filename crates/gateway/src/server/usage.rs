//! Counts each address's requests for the coordinators, and has new addresses wait for their entries in the table.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use ebb_protocol::ClusterId;
use ebb_protocol::clients::{ClientTable, Clients, Usage};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::ranking::Source;

/// The event loop may take 250 ms more to notice, and ioredis gives up on a map after a second.
const LONGEST_WAIT: Duration = Duration::from_millis(450);
/// An address that has waited in vain isn't held up again for this long.
const SPARED_FOR: Duration = Duration::from_secs(10);
/// A library that starts asks one node for no more in the next time. One whose packets are dropped may ask only every 10 s.
const USUAL_ASKS: u32 = 1;
const ASKS_SPAN: Duration = Duration::from_secs(60);
const BETWEEN_REPORTS: Duration = Duration::from_millis(1100);
/// Rates follow a change within about this time.
const SMOOTHING_SECONDS: f64 = 3.0;
/// In requests a second. A lone request keeps the rate above this for some seconds.
const LATELY: f64 = 0.1;
/// The other clusters' rate is rounded to this, so that an idle cluster has little to report.
const OTHER_RATE_STEP: f64 = 250.0;
const OTHER_RATE_LASTS: Duration = Duration::from_secs(5);

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Each of an address's connections keeps a copy.
#[derive(Clone, Default)]
pub struct Counter(Arc<AtomicU64>);

impl Counter {
    pub fn add(&self, requests: u64) {
        self.0.fetch_add(requests, Relaxed);
    }
}

#[derive(Default)]
struct Rate {
    counter: Counter,
    counted: u64,
    per_second: f64,
}

/// The rate of each of a gateway's clusters, with when it was measured.
#[derive(Default)]
pub struct ClusterRates(Mutex<BTreeMap<ClusterId, (f64, Instant)>>);

#[derive(Default)]
pub struct Rates {
    /// `None` stands for the clients that follow no map.
    by_source: Mutex<BTreeMap<Option<Source>, Rate>>,
}

impl Rates {
    pub fn counter(&self, source: Option<Source>) -> Counter {
        locked(&self.by_source).entry(source).or_default().counter.clone()
    }

    pub fn is_empty(&self) -> bool {
        locked(&self.by_source).is_empty()
    }

    /// `None` unless it has sent requests lately.
    pub fn of(&self, source: Source) -> Option<u32> {
        let all = locked(&self.by_source);
        all.get(&Some(source))
            .filter(|it| it.per_second >= LATELY || it.counter.0.load(Relaxed) > it.counted)
            .map(|it| it.per_second as u32)
    }

    /// `span` is the time since the last call.
    pub fn measure(
        &self,
        span: Duration,
        table: &ClientTable,
        cluster: ClusterId,
        all: &ClusterRates,
    ) -> Usage {
        let (seconds, now) = (span.as_secs_f64().max(0.001), Instant::now());
        let weight = 1.0 - (-seconds / SMOOTHING_SECONDS).exp();
        let (mut clients, mut unmoved, mut total) = (BTreeMap::<Clients, u32>::new(), 0.0, 0.0);
        locked(&self.by_source).retain(|source, rate| {
            let count = rate.counter.0.load(Relaxed);
            let added = count - std::mem::replace(&mut rate.counted, count);
            rate.per_second += (added as f64 / seconds - rate.per_second) * weight;
            // A client may make a connection for each request.
            let is_in_use = Arc::strong_count(&rate.counter.0) > 1 || added > 0;
            match source {
                _ if !is_in_use => return false,
                Some(source) => {
                    let entry = table.entry_for(*source).map_or(Clients::at(*source), |(it, _)| it);
                    *clients.entry(entry).or_default() += (rate.per_second as u32).max((count > 0).into());
                }
                None => unmoved = rate.per_second,
            }
            total += rate.per_second;
            true
        });
        let mut all = locked(&all.0);
        all.retain(|id, (_, at)| *id != cluster && now < *at + OTHER_RATE_LASTS);
        let others = unmoved + all.values().map(|(rate, _)| rate).sum::<f64>();
        all.insert(cluster, (total, now));
        Usage {
            table_version: table.version,
            clients: clients.into_iter().collect(),
            other_rate: ((others / OTHER_RATE_STEP).round() * OTHER_RATE_STEP) as u32,
            min_members: None,
            strain: None,
        }
    }
}

/// The addresses that have logged in with no entry in the table, and those whose entry may be of no use to them.
#[derive(Default)]
pub struct Unplaced {
    since: Mutex<BTreeMap<Source, Instant>>,
    asking: Mutex<Asking>,
    pub has_come: Notify,
}

/// Of the last [`ASKS_SPAN`].
#[derive(Default)]
struct Asking {
    since: Option<Instant>,
    /// How often each address has asked, and when that was last worth a report.
    counts: BTreeMap<Source, (u32, Option<Instant>)>,
    unreported: Vec<Source>,
}

impl Unplaced {
    /// A library was shown a map that names another gateway.
    pub fn note_sent_on(&self, source: Source) {
        let (now, Asking { since, counts, unreported }) = (Instant::now(), &mut *locked(&self.asking));
        if since.is_none_or(|since| now > since + ASKS_SPAN) {
            (*since, *counts, *unreported) = (Some(now), BTreeMap::new(), Vec::new());
        }
        let (count, reported) = counts.entry(source).or_default();
        *count += 1;
        if *count > USUAL_ASKS && reported.is_none_or(|at| now > at + BETWEEN_REPORTS) {
            *reported = Some(now);
            unreported.push(source);
            self.has_come.notify_one();
        }
    }

    pub fn must_wait(&self, source: Source) -> bool {
        let (now, mut all) = (Instant::now(), locked(&self.since));
        let since =
            all.get(&source).copied().filter(|since| now < *since + SPARED_FOR).unwrap_or_else(|| {
                all.insert(source, now);
                self.has_come.notify_one();
                now
            });
        now < since + LONGEST_WAIT
    }

    pub fn waiting(&self, table: &ClientTable) -> Vec<Clients> {
        let (now, mut all) = (Instant::now(), locked(&self.since));
        all.retain(|source, since| now < *since + SPARED_FOR && table.entry_for(*source).is_none());
        let waiting = all.iter().filter(|(_, since)| now < **since + LONGEST_WAIT).map(|(source, _)| *source);
        let mut asking = std::mem::take(&mut locked(&self.asking).unreported);
        // One that went by its hash is adopted where it is served.
        asking.retain(|source| table.entry_for(*source).is_some());
        waiting.chain(asking).map(Clients::at).collect()
    }
}
