//! The leader's duties in an upgrade: showing the core the controllers, and getting back programs that were lost.

use std::{collections::BTreeMap, sync::Mutex, time::Duration};

use ebb_api::{ControllerRow, Home, Objects, Reply, Request, Result, UpgradeRow, UpgradeStage};
use ebb_protocol::format;
use ebb_release::Programs;
use tokio::time::{Instant, sleep};

use crate::{Observations, service::Service};

const INTERVAL: Duration = Duration::from_millis(100);
const INTERVAL_AT_REST: Duration = Duration::from_millis(500);
/// Only one host at a time is asked for a program.
const ASK_ANOTHER_AFTER: Duration = Duration::from_secs(30);

/// When a host was last asked for each program, by its hash.
pub type AskedFor = Mutex<BTreeMap<String, Instant>>;

impl Service {
    pub async fn wants_program(&self, home: &Home, hash: String) -> bool {
        let (programs, wanted) = (Programs::of(home), hash.clone());
        let is_missing =
            matches!(tokio::task::spawn_blocking(move || programs.file(&wanted)).await, Ok(None));
        let mut asked = self.programs_asked_for.lock().expect("a panic ends the process");
        asked.retain(|_, at| at.elapsed() < ASK_ANOTHER_AFTER);
        is_missing && !asked.contains_key(&hash) && asked.insert(hash, Instant::now()).is_none()
    }

    pub async fn drive_upgrades(&self, controllers: impl Fn() -> Vec<ControllerRow>) -> ! {
        let is_open =
            |stage: &UpgradeStage| !matches!(stage, UpgradeStage::Finalized | UpgradeStage::RolledBack);
        loop {
            let stage =
                self.feed.until(|view| view.objects.upgrade().map(|it| it.stage).filter(is_open)).await;
            let _ = self.advance_upgrade(controllers()).await;
            sleep(if stage.is_at_rest() { INTERVAL_AT_REST } else { INTERVAL }).await;
        }
    }

    pub async fn advance_upgrade(&self, controllers: Vec<ControllerRow>) -> Result<Option<UpgradeRow>> {
        if self.feed.read().objects.upgrade().is_none() {
            return Ok(None);
        }
        let (reply, _) =
            self.writer.submit(Request::AdvanceUpgrade(controllers), Observations::new()).await?;
        let Reply::Upgrade(row) = reply else { unreachable!("that request gets an upgrade") };
        // A person copies the key bundle as soon as they hear of the finalize.
        if row.as_ref().is_some_and(|it| it.stage == UpgradeStage::Finalized) {
            self.issuer.note_format(self).await?;
        }
        Ok(row)
    }
}

/// For `status`.
pub fn warnings(objects: &Objects) -> impl Iterator<Item = String> {
    let failure = objects.upgrade().and_then(|upgrade| {
        let (to, why) = (&upgrade.to, upgrade.failure.as_ref()?);
        Some(format!("the upgrade to {to} was rolled back: {why}; `ebb upgrade --rollback` clears this"))
    });
    let own = format::build();
    let is_unfinalized = match objects.upgrade() {
        // The program was changed by a restart, if at all.
        None => format::committed() < *own.formats.end(),
        Some(it) if it.stage.is_undone() => it.format < *it.from.formats.end() || !it.earlier.is_empty(),
        Some(it) => it.stage != UpgradeStage::Finalized,
    };
    let version = objects.upgrade().map_or(own.version, |it| &it.release(!it.stage.is_undone()).version);
    let unfinalized = is_unfinalized.then(|| {
        format!(
            "the upgrade to {version} is not finalized, so its fixes that need a new format are off; run `ebb upgrade \
             --finalize` once you won't go back"
        )
    });
    failure.into_iter().chain(unfinalized)
}
