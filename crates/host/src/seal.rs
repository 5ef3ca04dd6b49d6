//! A host's gateway obeying the orchestrator's requests to hand clients over, and reporting how far it has come.
//!
//! Its seal is kept in a file, so that it starts sealed without the orchestrator.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ebb_api::{Client, GatewayStatus, Home, HostGateway, Request, Seal, Uid};
use ebb_gateway::server::{Meter, Service};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tracing::warn;

use crate::files;
use crate::gateway::logins::Logins;
use crate::gateway::maintenance::awaits_endpoint;
use crate::runtime::off_thread;
use crate::seal_file::{FORMAT, SealFile, saved_in, seal_file};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOK_WHILE_SEALING: Duration = Duration::from_millis(50);
/// Each report is a write to the store, so a count of connections that has hardly changed waits this long.
const SMALL_NEWS_EVERY: Duration = Duration::from_secs(15);

#[derive(Clone, Default)]
struct Known {
    /// The one that the gateway obeys, and the one in its file.
    seal: Option<Seal>,
    saved: Option<Seal>,
    /// `None` until the orchestrator has been heard.
    stored: Option<HostGateway>,
}

#[derive(Clone)]
pub(crate) struct Sealer {
    boot: Uid,
    known: watch::Sender<Known>,
}

fn boot_file(folder: &Path) -> PathBuf {
    folder.join("boot.json")
}

/// For an agent that starts, and finds no gateway running.
pub(crate) fn note_host_restart(folder: &Path) {
    let _ = std::fs::remove_file(boot_file(folder));
}

impl Sealer {
    /// Call it inside a Tokio runtime.
    pub fn start(folder: &Path) -> Self {
        let boot = files::read_json(&boot_file(folder)).unwrap_or_else(|_| Uid(rand::random()));
        let _ = files::write_json(&boot_file(folder), &boot);
        let seal = saved_in(folder);
        let known = watch::Sender::new(Known { seal, saved: seal, stored: None });
        tokio::spawn(keep_saved(seal_file(folder), known.clone()));
        Self { boot, known }
    }

    pub fn has_a_seal(&self) -> bool {
        self.known.borrow().seal.is_some()
    }

    pub fn is_saved(&self) -> bool {
        let known = self.known.borrow();
        known.seal == known.saved
    }

    pub fn obey(&self, stored: &HostGateway, services: &BTreeMap<String, Service>) {
        self.known.send_if_modified(|known| {
            let before = known.stored.replace(stored.clone());
            if before.as_ref() == Some(stored) {
                return false;
            }
            known.seal = stored.next_seal(known.seal);
            services.values().for_each(|service| service.meter().set_sealing(known.seal.is_some()));
            // One from before this process began was about other clients.
            if let Some(spread) = &stored.spread
                && before.is_some_and(|before| before.spread != stored.spread)
            {
                spread
                    .clusters
                    .iter()
                    .filter_map(|name| services.get(name))
                    .for_each(Service::spread_clients);
            }
            true
        });
    }

    pub async fn keep_reporting(
        &self,
        client: &Client,
        (home, host, ip): (Home, &str, IpAddr),
        mut meters: watch::Receiver<BTreeMap<String, Meter>>,
        logins: &Logins,
    ) -> ! {
        let (mut changes, mut reported_at) = (self.known.subscribe(), Instant::now());
        // The seal that the endpoint was last seen to have followed.
        let mut vouched = None;
        loop {
            let (served, mut clients) = (meters.borrow_and_update().clone(), BTreeMap::new());
            let held = logins.held();
            for (name, meter) in &served {
                clients.extend(meter.read().await.map(|metrics| (name.clone(), metrics.connections)));
            }
            let Known { seal, saved, stored } = changes.borrow_and_update().clone();
            // A service that was opened meanwhile counts too.
            let has_handed_over = seal.is_some() && meters.borrow().values().all(Meter::is_sealed);
            let has_handed_over =
                has_handed_over && (vouched == seal || !awaits_endpoint(home.clone()).await);
            vouched = seal.filter(|_| has_handed_over && seal == saved);
            let status = GatewayStatus {
                boot: self.boot,
                seal,
                has_handed_over,
                is_saved: seal == saved,
                clients,
                held,
            };
            let is_due = |stored: HostGateway| {
                stored.status.is_none_or(|old| {
                    old != status && (is_big_news(&old, &status) || reported_at.elapsed() > SMALL_NEWS_EVERY)
                })
            };
            if stored.is_some_and(is_due) {
                // One that is lost is sent again, since the store still differs.
                let _ = client.request(Request::GatewayStatus { host: host.into(), ip, status }).await;
                reported_at = Instant::now();
            }
            tokio::select! {
                () = sleep(if seal.is_some() && !has_handed_over { LOOK_WHILE_SEALING } else { LOOK_EVERY }) => {}
                _ = changes.changed() => sleep(LOOK_WHILE_SEALING).await,
                _ = meters.changed() => {}
            }
        }
    }
}

fn is_big_news(old: &GatewayStatus, new: &GatewayStatus) -> bool {
    let stage = |it: &GatewayStatus| (it.boot, it.seal, it.has_handed_over, it.is_saved);
    let is_far = |(old, new): (&u64, &u64)| old.abs_diff(*new) > old / 8;
    stage(old) != stage(new)
        || old.held != new.held
        || !old.clients.keys().eq(new.clients.keys())
        || old.clients.values().zip(new.clients.values()).any(is_far)
}

async fn keep_saved(file: PathBuf, known: watch::Sender<Known>) {
    let (mut changes, mut has_warned) = (known.subscribe(), false);
    while let Ok(seal) = changes.wait_for(|it| it.seal != it.saved).await.map(|it| it.seal) {
        let file = file.clone();
        match off_thread(move || files::save_json(&file, &SealFile { format: FORMAT, seal })).await {
            Ok(()) => known.send_modify(|known| known.saved = seal),
            Err(error) => {
                if !std::mem::replace(&mut has_warned, true) {
                    warn!("{error:#}");
                }
                sleep(LOOK_EVERY).await;
            }
        }
    }
}

#[cfg(test)]
ebb_pins::pin! { json: SealFile; }
