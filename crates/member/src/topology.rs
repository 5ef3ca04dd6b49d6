//! What clients are told about the cluster.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ebb_protocol::store::Store;
use ebb_protocol::{MemberId, ShardId};
use ebb_resp::{Server, Topology};
use tokio::sync::Notify;

use crate::member::{Core, Member};

/// Longer than an election, so that a change of leader moves no connection.
const CUT_OFF_AFTER: Duration = Duration::from_secs(2);

/// From the start of the process.
const FIRST_MAP_WITHIN: Duration = Duration::from_secs(3);

/// Clients ask for the topology on every redirect, so it is built once for each change.
#[derive(Default)]
pub struct TopologyCache {
    built: RefCell<Option<Arc<Topology>>>,
    led_here: RefCell<BTreeSet<ShardId>>,
    changes: Cell<u64>,
    changed: Notify,
}

impl TopologyCache {
    pub fn note_led_here(&self, shards: &[ShardId]) {
        if !shards.is_empty() {
            self.led_here.borrow_mut().extend(shards);
            self.built.take();
        }
    }

    /// Due after each batch, and before each use.
    pub fn follow(&self, node: &Core) {
        let routing = node.routing();
        if self.changes.replace(routing.changes()) != routing.changes() {
            self.built.take();
            self.changed.notify_waiters();
        }
    }
}

impl Member {
    /// A client that is given an empty map fails, or backs off for longer than the map takes to come.
    pub async fn await_first_map(&self) {
        let arrival = async {
            while self.node.borrow().routing().shard_count() == 0 {
                self.topology.changed.notified().await;
            }
        };
        let _ = tokio::time::timeout(FIRST_MAP_WITHIN.saturating_sub(self.now()), arrival).await;
    }
}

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
        self.topology.follow(&node);
        let build = || {
            let primaries = (0..routing.shard_count()).map(|shard| {
                let primary = routing.primary(ShardId(shard as u16))?;
                Some(ebb_resp::Node { id: primary.id, address: primary.address? })
            });
            let topology = Topology::new(self.launch.cluster, routing.changes(), primaries.collect());
            Arc::new(topology.with_led_here(self.topology.led_here.borrow().clone()))
        };
        self.topology.built.borrow_mut().get_or_insert_with(build).clone()
    }

    fn redirect(&self, slot: u16) -> Option<SocketAddr> {
        let node = self.node.borrow();
        let shard = node.routing().shard_of(slot).filter(|&shard| !node.may_serve(shard))?;
        node.routing().primary(shard).filter(|primary| primary.up && primary.id != self.id())?.address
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
