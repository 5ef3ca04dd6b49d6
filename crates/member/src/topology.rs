//! What clients are told about the cluster.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use ebb_protocol::store::Store;
use ebb_protocol::{MemberId, ShardId};
use ebb_resp::{Server, Topology};

use crate::member::Member;

/// Longer than an election, so that a change of leader moves no connection.
const CUT_OFF_AFTER: Duration = Duration::from_secs(2);

/// Clients ask for the topology on every redirect, so it is built once for each change.
#[derive(Default)]
pub struct TopologyCache(RefCell<Option<Arc<Topology>>>);

impl Server for Member {
    fn password(&self) -> &str {
        &self.launch.password
    }

    fn id(&self) -> MemberId {
        self.launch.member
    }

    fn topology(&self) -> Arc<Topology> {
        let node = self.node.borrow();
        let routing = node.routing();
        let mut cached = self.topology.0.borrow_mut();
        cached.take_if(|topology| topology.version() != routing.changes());
        let build = || {
            let primaries = (0..routing.shard_count()).map(|shard| {
                let primary = routing.primary(ShardId(shard as u16))?;
                Some(ebb_resp::Node { id: primary.id, address: primary.address? })
            });
            Arc::new(Topology::new(self.launch.cluster, routing.changes(), primaries.collect()))
        };
        cached.get_or_insert_with(build).clone()
    }

    fn is_cut_off(&self) -> bool {
        !self.control.has_heard_within(CUT_OFF_AFTER)
    }

    fn estimated_keys(&self) -> u64 {
        let node = self.node.borrow();
        let led = node.store().shards().into_iter().filter(|&shard| node.is_serving(shard));
        led.map(|shard| node.store().usage(shard).keys).sum()
    }
}
