//! What clients do and see, as the gateways tell it. None of it is stored.

mod diagnosis;
mod history;
mod inquiries;

use std::collections::BTreeSet;

use ebb_api::member_name;
use ebb_api::words::list;

pub use self::history::History;
pub use self::inquiries::Inquiries;
use crate::service::Service;

impl Service {
    pub fn overload_warning(&self, cluster: &str) -> Option<String> {
        let loads = self.history.loads(cluster);
        let reads = BTreeSet::from_iter(loads.iter().flat_map(|(_, it)| &it.traffic.overloaded_by_reads));
        let writes = BTreeSet::from_iter(loads.iter().flat_map(|(_, it)| &it.traffic.overloaded_by_writes));
        let kind = match (reads.is_empty(), writes.is_empty()) {
            (true, true) => return None,
            (false, true) => "reads",
            (true, false) => "writes",
            (false, false) => "reads and writes",
        };
        let members = Vec::from_iter(reads.union(&writes).map(|member| member_name(cluster, **member)));
        let effect = match loads.iter().map(|(_, load)| load.refused_per_second).sum::<f64>().ceil() as u64 {
            0 => "hold them back".into(),
            refused => format!("refuse {refused} a second"),
        };
        Some(format!(
            "overloaded: clients send more {kind} than {} can serve, so gateways {effect}; try `ebb top {cluster} --by client`",
            list(&members)
        ))
    }
}
