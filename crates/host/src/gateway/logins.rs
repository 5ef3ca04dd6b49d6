//! What a gateway has saved of its clusters' users, and what it does about logins without the orchestrator.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use ebb_api::{Client, Held, Home, Watch};
use ebb_gateway::server::Meter;
use ebb_protocol::countdowns::Overlaps;
use ebb_protocol::users::{Users, Verifier};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::clock::{OrchestratorClock, uptime};
use super::folder::Served;
use crate::runtime::off_thread;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Two reports have failed by then.
const OUT_OF_TOUCH_AFTER: Duration = Duration::from_secs(5);
/// A predecessor waits longer than this for its successor, and serves meanwhile.
const TIME_WITHIN: Duration = Duration::from_secs(6);
const ASK_EVERY: Duration = Duration::from_millis(50);

type Meters = watch::Receiver<BTreeMap<String, Meter>>;

pub(crate) struct Logins {
    pub(super) held: watch::Sender<BTreeMap<String, Held>>,
    /// When the orchestrator last took a report.
    pub(super) reported_at: Cell<Option<Instant>>,
    pub(super) certificate_problem: RefCell<Option<String>>,
    clock: RefCell<OrchestratorClock>,
    has_heard: Cell<bool>,
    overlaps: RefCell<BTreeMap<String, Overlaps>>,
}

pub(super) fn held_in(clusters: &BTreeMap<String, Served>, host: &str) -> BTreeMap<String, Held> {
    let held = |Served { access, members, .. }: &Served| Held {
        users: members.users.version,
        needs_tls: members.users.need_tls,
        proof: Held::proof(host, &access.peer_key),
    };
    clusters.iter().map(|(name, served)| (name.clone(), held(served))).collect()
}

impl Logins {
    pub(super) fn new(folder: &Path) -> Self {
        let (held, reported_at, certificate_problem, has_heard, overlaps) = Default::default();
        let clock = OrchestratorClock::open(folder).into();
        Self { held, reported_at, certificate_problem, clock, has_heard, overlaps }
    }

    pub fn held(&self) -> BTreeMap<String, Held> {
        self.held.borrow().clone()
    }

    /// Takes the time that the orchestrator has just shown.
    pub(super) fn hear(&self, client: &Client) {
        let Some(now) = client.credential_time() else { return };
        self.clock.borrow_mut().set(now);
        // Counts that began by the note begin again.
        if !self.has_heard.replace(true) {
            self.overlaps.take();
        }
    }

    /// Waits until it knows the time, if it can. An upgrade restarts the orchestrator just as it replaces the endpoint.
    pub(super) async fn await_time(&self, client: &Client, mut watch: Watch) {
        let ask = async {
            while !self.knows_the_time()
                && (watch.refresh().await.is_err() || client.credential_time().is_none())
            {
                sleep(ASK_EVERY).await;
            }
        };
        let _ = timeout(TIME_WITHIN, ask).await;
        self.hear(client);
    }

    /// The orchestrator's, from 1970.
    pub(super) fn time_of_day(&self) -> Option<Duration> {
        self.clock.borrow().now()
    }

    fn knows_the_time(&self) -> bool {
        self.time_of_day().is_some()
    }

    fn is_alone(&self) -> bool {
        self.reported_at.get().is_none_or(|at| at.elapsed() > OUT_OF_TOUCH_AFTER)
    }

    /// Only in memory, since the orchestrator knows better whether a clock has jumped.
    pub(super) fn ended(&self, cluster: &str, users: &Users) -> BTreeSet<Verifier> {
        let (mut overlaps, wall) = (self.overlaps.borrow_mut(), self.clock.borrow().now());
        overlaps.entry(cluster.into()).or_default().ended(users, wall, uptime(), self.is_alone())
    }

    pub(super) async fn end_overlaps(&self, client: &Client, mut meters: Meters) -> ! {
        loop {
            // A late answer makes for a slow clock, until the next one, which may bring no change.
            if !self.is_alone() {
                self.hear(client);
            }
            for (name, meter) in meters.borrow_and_update().iter() {
                meter.end_passwords(|users| self.ended(name, users));
            }
            let _ = timeout(LOOK_EVERY, meters.changed()).await;
        }
    }

    pub(super) async fn keep_certificate(&self, home: &Home) -> ! {
        loop {
            let root = home.root().to_owned();
            let kept = off_thread(move || Ok(ebb_tls::keep_supplied(&root)?)).await;
            self.certificate_problem.replace(kept.err().map(|error| error.to_string()));
            sleep(2 * LOOK_EVERY).await;
        }
    }
}
