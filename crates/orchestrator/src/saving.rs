//! Waiting for the keepers to save a request, and saying so when they can't.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ebb_api::{Error, HEARTBEAT, Objects, RecordKey, Reply, Request, Serial, Uid, highest_serial};
use ebb_protocol::COPIES;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{
    lookup::{absent_keepers, advice_on_keepers},
    service::Service,
};

/// For keepers whose disks are slow, or that are about to be replaced.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long a request waits for a keeper that doesn't report.
const SILENCE: Duration = Duration::from_secs(3);
const LOOK_AGAIN: Duration = Duration::from_millis(50);
/// How long an agent's question about a folder waits for the keepers. The proof that it rests on lapses meanwhile.
const DELETION_PATIENCE: Duration = Duration::from_secs(1);

impl Service {
    /// Returns once a request outlives the store, or else with what to tell the person who made it.
    pub async fn await_saving(&self, serial: Option<Serial>) -> Result<(), String> {
        // A new installation makes tokens for its first hosts, which will then save them.
        let has_no_host = self.feed.read().objects.hosts.is_empty();
        if has_no_host && self.writer.submit(Request::CheckRecords, Default::default()).await.is_ok() {
            return Ok(());
        }
        let unsaved = |why: String| format!("the request has taken effect, but is not saved: {why}");
        let serial = serial.ok_or_else(|| {
            unsaved(format!(
                "hosts that have yet to rejoin after the restart may know of a request that overrules it{}",
                advice_on_keepers(&self.feed.read().objects)
            ))
        })?;
        let (began, reports, mut saved) =
            (Instant::now(), self.relay.reports(), self.relay.saved.subscribe());
        let may_yet_be_saved = |objects: &Objects| {
            let is_up = |name: &str| {
                objects.hosts.get(name).is_some_and(|host| host.ready)
                    && (began.elapsed() < SILENCE || self.relay.has_reported_since(name, &reports))
            };
            can_save(objects, is_up)
        };
        while !self.feed.read().objects.is_saved(serial, &saved.borrow_and_update()) {
            if began.elapsed() >= PATIENCE || !may_yet_be_saved(&self.feed.read().objects) {
                return Err(unsaved(format!(
                    "it outlives the orchestrator's store only once hosts in {COPIES} zones have saved this{}",
                    advice_on_laggards(&self.feed.read().objects, serial, &saved.borrow())
                )));
            }
            let _ = timeout(LOOK_AGAIN, saved.changed()).await;
        }
        self.issuer.note_hosts().await.map_err(|error| unsaved(error.message))
    }

    /// Fails unless the keepers have saved every request so far, and enough of them report now to save another. That takes up
    /// to a heartbeat, so a yes stands for as long again.
    pub async fn check_keepers_can_save(&self) -> ebb_api::Result<()> {
        let last_yes = || self.keepers_answered_at.lock().expect("a panic ends the process");
        let (began, reports) = (Instant::now(), self.relay.reports());
        let is_fresh = last_yes().is_some_and(|at| at.elapsed() < HEARTBEAT);
        let serial = highest_serial(self.feed.read().objects.records.values());
        loop {
            {
                let (objects, saved) = (&self.feed.read().objects, self.relay.saved.borrow());
                let is_up = |name: &str| is_fresh || self.relay.has_reported_since(name, &reports);
                let do_answer = can_save(objects, is_up);
                if do_answer && self.currency.is_established() && objects.is_saved(serial, &saved) {
                    if !is_fresh {
                        *last_yes() = Some(Instant::now());
                    }
                    return Ok(());
                }
                if began.elapsed() >= if do_answer { PATIENCE } else { SILENCE } {
                    return Err(Error::failed(format!(
                        "too few of the hosts that keep requests answer, so this would not be saved{}",
                        advice_on_keepers(objects)
                    )));
                }
            }
            sleep(LOOK_AGAIN).await;
        }
    }

    /// Asks whether a folder may go, as soon as the keepers have saved what the answer rests on. A destruction that empties
    /// hosts changes the keepers twice, and each "not yet" would make the agent sleep and begin again.
    pub(crate) async fn ask_once_saved<Asking: Future<Output = ebb_api::Result<(Reply, u64)>>>(
        &self,
        host: &str,
        volume: Uid,
        ask: impl Fn() -> Asking,
    ) -> ebb_api::Result<Reply> {
        let (deadline, mut saved) = (Instant::now() + DELETION_PATIENCE, self.relay.saved.subscribe());
        let needed = || needed_for_deletion(&self.feed.read().objects, host, volume);
        loop {
            let is_saved = |saved: &BTreeMap<String, Serial>| {
                needed().is_none_or(|serial| self.feed.read().objects.is_saved(serial, saved))
            };
            let _ = timeout_at(deadline, saved.wait_for(is_saved)).await;
            let before = needed();
            let (reply, _) = ask().await?;
            // The core is ahead of the feed, so it may have had a newer record to wait for.
            if !matches!(reply, Reply::MayDelete(false)) || needed() <= before || Instant::now() >= deadline {
                return Ok(reply);
            }
        }
    }

    /// For `status`, while too many keepers are away for members to be added or removed.
    pub fn lack_of_keepers(&self) -> Option<String> {
        let objects = &self.feed.read().objects;
        let (keepers, absent) = (objects.keepers()?, absent_keepers(objects));
        let is_up = |name: &str| objects.hosts.get(name).is_some_and(|host| host.ready);
        let is_heard =
            |name: &str| objects.hosts.get(name).is_some_and(|it| it.ready || !it.unheard && !it.forgotten);
        let has_term = objects.proof_of_saving(objects.serial(&RecordKey::Term)).is_some();
        let suffice = keepers.is_read_quorum(is_up)
            || has_term && keepers.is_write_quorum(is_up) && keepers.is_read_quorum(is_heard);
        (!suffice && !absent.is_empty()).then(|| {
            format!(
                "too few of the hosts that keep requests are up to change members{}",
                advice_on_keepers(objects)
            )
        })
    }
}

fn can_save(objects: &Objects, is_up: impl Fn(&str) -> bool) -> bool {
    // While enough keepers are left to agree to it, another host of its zone soon replaces a silent one.
    let up = objects.hosts.values().filter(|host| is_up(&host.metadata.name));
    let zones = BTreeSet::from_iter(up.map(|host| &host.zone));
    let has_stand_in = |name: &str| objects.hosts.get(name).is_some_and(|it| zones.contains(&it.zone));
    objects.keepers().is_some_and(|it| it.is_write_quorum(&is_up) && it.have_saved(has_stand_in))
}

/// The newest record that must be saved before a tombstone's folder goes. `None` if saving alone wouldn't let it go.
fn needed_for_deletion(objects: &Objects, host: &str, volume: Uid) -> Option<Serial> {
    let gone = objects.tombstones.get(&volume).filter(|gone| !gone.needs_proof)?;
    let keys = [RecordKey::Cluster(gone.cluster_id), RecordKey::Host(host.into()), RecordKey::Keepers];
    keys.iter().map(|key| objects.serial(key)).max()
}

/// A keeper that has just died, or whose disk fails, still counts as ready.
fn advice_on_laggards(objects: &Objects, serial: Serial, saved: &BTreeMap<String, Serial>) -> String {
    let keepers = objects.keepers().into_iter().flat_map(|it| it.hosts()).map(|(name, _)| name);
    let late = BTreeSet::from_iter(keepers.filter(|name| saved.get(*name).is_none_or(|it| *it < serial)));
    match &late - &absent_keepers(objects) {
        late if late.is_empty() => advice_on_keepers(objects),
        late => format!(", which {} did not{}", ebb_api::words::list(late), advice_on_keepers(objects)),
    }
}
