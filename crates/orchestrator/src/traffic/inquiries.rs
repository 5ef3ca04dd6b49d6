//! Gateways only ever dial out, so an inquiry waits here until its gateway next reports.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use ebb_api::GatewayName;
use ebb_protocol::traffic::{Findings, Inquiry};
use tokio::sync::oneshot;
use tokio::time::timeout;

/// Two gaps between reports.
const PATIENCE: Duration = Duration::from_millis(4500);

#[derive(Default)]
pub struct Inquiries(Mutex<BTreeMap<u64, Open>>);

struct Open {
    gateway: GatewayName,
    uncollected: Option<Inquiry>,
    asker: oneshot::Sender<Findings>,
    cluster: String,
}

impl Inquiries {
    fn open(&self) -> MutexGuard<'_, BTreeMap<u64, Open>> {
        self.0.lock().expect("a panic ends the process")
    }

    pub async fn ask(&self, gateway: GatewayName, cluster: &str, inquiry: Inquiry) -> Option<Findings> {
        let (asker, answer) = oneshot::channel();
        let open = Open { gateway, uncollected: Some(inquiry), asker, cluster: cluster.into() };
        self.open().insert(rand::random(), open);
        timeout(PATIENCE, answer).await.ok()?.ok()
    }

    /// Each after its id and its cluster.
    pub fn collect(&self, gateway: &GatewayName) -> Vec<(u64, String, Inquiry)> {
        let mut open = self.open();
        open.retain(|_, it| !it.asker.is_closed());
        let own = open.iter_mut().filter(|(_, it)| it.gateway == *gateway);
        own.filter_map(|(id, it)| Some((*id, it.cluster.clone(), it.uncollected.take()?))).collect()
    }

    pub fn answer(&self, id: u64, findings: Findings) {
        if let Some(open) = self.open().remove(&id) {
            let _ = open.asker.send(findings);
        }
    }
}
