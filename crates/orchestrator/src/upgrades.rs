//! Shows the core the controllers, again and again while an upgrade may yet be rolled back.

use std::time::Duration;

use ebb_api::{ControllerRow, Objects, Reply, Request, Result, UpgradeRow, UpgradeStage};
use tokio::time::sleep;

use crate::{Observations, service::Service};

const INTERVAL: Duration = Duration::from_millis(100);
const INTERVAL_AT_REST: Duration = Duration::from_millis(500);

impl Service {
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
        Ok(row)
    }
}

/// For `status`.
pub fn warning(objects: &Objects) -> Option<String> {
    let upgrade = objects.upgrade()?;
    let why = upgrade.failure.as_ref()?;
    Some(format!(
        "the upgrade to {} was rolled back: {why}; `ebb upgrade --rollback` clears this",
        upgrade.to
    ))
}
