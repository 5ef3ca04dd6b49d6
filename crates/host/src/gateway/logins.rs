//! What a gateway has saved of its clusters' users, and what it does about logins without the orchestrator.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use ebb_api::{Client, Held, Home};
use ebb_gateway::server::Meter;
use ebb_protocol::countdowns::Overlaps;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::folder::Served;
use crate::agent::directories::orchestrators_time;
use crate::host_dir::HostDir;
use crate::runtime::off_thread;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Two reports have failed by then.
const OUT_OF_TOUCH_AFTER: Duration = Duration::from_secs(5);

type Meters = watch::Receiver<BTreeMap<String, Meter>>;

#[derive(Default)]
pub(crate) struct Logins {
    pub(super) held: watch::Sender<BTreeMap<String, Held>>,
    /// When the orchestrator last took a report.
    pub(super) reported_at: Cell<Option<Instant>>,
    pub(super) certificate_problem: RefCell<Option<String>>,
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
    pub fn held(&self) -> BTreeMap<String, Held> {
        self.held.borrow().clone()
    }

    /// Only in memory, since the orchestrator knows better whether a clock has jumped.
    pub(super) async fn end_overlaps(&self, client: &Client, host: HostDir, mut meters: Meters) -> ! {
        let noted = off_thread(move || Ok(orchestrators_time(&host))).await.ok().flatten();
        let (mut overlaps, began) = (BTreeMap::<_, Overlaps>::new(), Instant::now());
        loop {
            let reported_at = self.reported_at.get();
            let is_alone = reported_at.is_none_or(|at| at.elapsed() > OUT_OF_TOUCH_AFTER);
            for (name, meter) in meters.borrow_and_update().iter() {
                // Until its first report it has only its agent's note, or else its own clock.
                let overlaps = overlaps.entry((name.clone(), reported_at.is_some())).or_default();
                let noted = noted.filter(|_| reported_at.is_none()).map(|it| it + began.elapsed());
                let wall = noted.unwrap_or(client.now()).as_duration().unsigned_abs();
                meter.end_passwords(|users| overlaps.ended(users, wall, began.elapsed(), is_alone));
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
