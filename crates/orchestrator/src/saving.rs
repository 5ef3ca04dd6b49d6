//! Waiting for the keepers to save a request, and saying so when they can't.

use std::time::Duration;

use ebb_api::{Objects, RecordKey, Serial};
use ebb_protocol::COPIES;
use tokio::time::{Instant, timeout};

use crate::{
    lookup::{absent_keepers, advice_on_keepers},
    service::Service,
};

/// For keepers that report, but whose disks are slow.
const PATIENCE: Duration = Duration::from_secs(10);
/// For keepers that don't report.
const SILENCE: Duration = Duration::from_secs(3);
const LOOK_AGAIN: Duration = Duration::from_millis(50);

impl Service {
    /// Returns once a request outlives the store, or else with what to tell the person who made it.
    pub async fn await_saving(&self, serial: Option<Serial>) -> Result<(), String> {
        let unsaved = |why: &str| {
            let advice = advice_on_keepers(&self.feed.read().objects);
            format!("the request has taken effect, but is not saved: {why}{advice}")
        };
        let serial = serial.ok_or_else(|| {
            unsaved("hosts that have yet to rejoin after the restart may know of a request that overrules it")
        })?;
        let (began, reports, mut saved) =
            (Instant::now(), self.relay.reports(), self.relay.saved.subscribe());
        let can_save = |objects: &Objects| {
            let is_up = |name: &str| {
                objects.hosts.get(name).is_some_and(|host| host.ready)
                    && (began.elapsed() < SILENCE || self.relay.has_reported_since(name, &reports))
            };
            objects.keepers().is_some_and(|keepers| keepers.have_saved(is_up))
        };
        while !self.feed.read().objects.is_saved(serial, &saved.borrow_and_update()) {
            if began.elapsed() >= PATIENCE || !can_save(&self.feed.read().objects) {
                return Err(unsaved(&format!(
                    "it outlives the orchestrator's store only once hosts in {COPIES} zones have saved this"
                )));
            }
            let _ = timeout(LOOK_AGAIN, saved.changed()).await;
        }
        Ok(())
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
