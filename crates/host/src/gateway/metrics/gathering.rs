//! One scrape of a host.

use std::time::Duration;

use ebb_api::member_name;
use ebb_monitor::{Sheet, families};
use ebb_net::{Channel, Endpoint, OPERATOR, usage};
use ebb_protocol::metrics::vitals::Reading;
use ebb_protocol::traffic::Inquiry;
use ebb_protocol::{BootId, MemberId};
use futures::future::join_all;
use tokio::time::timeout;

use super::HostMetrics;
use crate::gateway::folder::Served;

/// For a member or an event loop.
const PATIENCE: Duration = Duration::from_secs(2);

impl HostMetrics {
    pub(super) async fn gather(&self) -> String {
        let (clusters, meters) = (self.clusters.borrow().clone(), self.meters.borrow().clone());
        let ask = async |(name, served): (&String, &Served)| {
            let gateway = async {
                let meter = meters.get(name)?;
                meter.read().await.zip(meter.inquire(&Inquiry::Traffic).await)
            };
            let members =
                served.members.local.iter().map(async |id| (*id, self.ask_member(served, *id).await));
            tokio::join!(timeout(PATIENCE, gateway), join_all(members))
        };
        let running = Vec::from_iter(clusters.iter().filter(|(_, served)| !served.is_deleted));
        let answers = join_all(running.iter().copied().map(ask)).await;

        let (mut sheet, place) = (Sheet::default(), [("host", self.host.as_str()), ("zone", &self.zone)]);
        if let Some(process) = usage::with_loops_named("gateway") {
            sheet.labelled(&place, |sheet| families::gateway_process(sheet, &process));
        }
        for ((cluster, _), (gateway, members)) in running.into_iter().zip(answers) {
            sheet.labelled(&[("cluster", cluster), place[0], place[1]], |sheet| {
                if let Ok(Some((metrics, findings))) = gateway {
                    families::gateway(sheet, &metrics, Some(&findings.traffic.times()));
                }
                for (id, reading) in members {
                    sheet.labelled(&[("member", &member_name(cluster, id))], |sheet| {
                        families::member(sheet, reading.as_ref());
                        reading.iter().for_each(|it| families::links(sheet, cluster, it));
                    });
                }
            });
        }
        sheet.into_text()
    }

    async fn ask_member(&self, served: &Served, member: MemberId) -> Option<Reading> {
        let (access, address) = (&served.access, *served.members.addresses.get(&member)?);
        let endpoint =
            Endpoint::new(access.cluster, OPERATOR, BootId(rand::random()), &access.peer_key, &self.keyring);
        let ask = async {
            usage::receive_reading(endpoint.dial(member, address, Channel::Metrics).await.ok()?.1).await
        };
        timeout(PATIENCE, ask).await.ok()?
    }
}
