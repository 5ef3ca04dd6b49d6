//! What clients do and see, as the gateways tell it. None of it is stored.

mod diagnosis;
mod examination;
mod history;
mod inquiries;

use std::collections::BTreeSet;
use std::time::Instant;

use ebb_api::words::list;
use ebb_api::{GatewayName, Serving, Snapshot, Status, member_name};
use jiff::SignedDuration;

pub use self::examination::Examinations;
pub use self::history::History;
use self::history::Overload;
pub use self::inquiries::Inquiries;
use crate::service::Service;

/// A host's gateway starts with its first member, and has reported by then.
const GATEWAY_STARTS_WITHIN: SignedDuration = SignedDuration::from_secs(15);

impl Service {
    pub fn serving(&self, snapshot: &Snapshot, status: &Status) -> Serving {
        if status.deleted || status.creating {
            return Serving::default();
        }
        let (cluster, now) = (&snapshot.cluster, self.feed.now());
        let change = status.operation.as_ref().filter(|it| it.finished_at.is_none()).map(|it| it.started_at);
        let (mut measured, recent) = self.history.recent(&status.name, change, Instant::now());
        // A host that is down altogether is no news of its gateway.
        let hosts = {
            let objects = &self.feed.read().objects;
            let volumes = objects.volumes_of(&status.name).map(|(_, volume)| volume);
            let settled = volumes.filter(|it| it.metadata.creation_timestamp + GATEWAY_STARTS_WITHIN < now);
            let is_ready = |host: &String| objects.hosts.get(host).is_some_and(|it| it.ready);
            BTreeSet::from_iter(settled.map(|volume| volume.host.clone()).filter(is_ready))
        };
        let staying = status.members.iter().filter(|member| member.stage.is_none() && member.up);
        let disks = staying
            .filter_map(|member| snapshot.hosts.get(&member.host).filter(|it| it.ready)?.disk.as_ref());
        measured.fullness = disks.map(|disk| disk.space.fullness_with(0)).reduce(f64::max);
        let is_silent = |host: &&String| self.collector.is_silent(&GatewayName::Host((*host).clone()));
        if cluster.requests.restore.is_none() {
            measured.silent_gateways = hosts.iter().filter(is_silent).cloned().collect();
        }
        let objective = cluster.spec.max_p99.and_then(|it| it.0).map(|it| it.0.as_micros() as u64);
        ebb_monitor::serving::judge(measured, &recent, hosts.len(), status, objective)
    }

    pub fn overload_warning(&self, cluster: &str) -> Option<String> {
        let Overload { by_reads, by_writes, refused_per_second } = self.history.overload(cluster);
        let kind = match (by_reads.is_empty(), by_writes.is_empty()) {
            (true, true) => return None,
            (false, true) => "reads",
            (true, false) => "writes",
            (false, false) => "reads and writes",
        };
        let members = Vec::from_iter(by_reads.union(&by_writes).map(|member| member_name(cluster, *member)));
        let effect = match refused_per_second.ceil() as u64 {
            0 => "hold them back".into(),
            refused => format!("refuse {refused} a second"),
        };
        Some(format!(
            "overloaded: clients send more {kind} than {} can serve, so gateways {effect}; try `ebb top {cluster} --by client`",
            list(&members)
        ))
    }
}
