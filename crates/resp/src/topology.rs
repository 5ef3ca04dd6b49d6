//! The slot map as a Redis Cluster client sees it: one gateway has every slot, and its standbys pass for replicas.

use std::fmt::Write;
use std::net::SocketAddr;
use std::ops::RangeInclusive;

use ebb_protocol::ClusterId;
use ebb_protocol::slots::SLOTS;

use crate::reply::Reply;

/// ioredis has it in a range of its own. So a `MOVED` that names it takes only the redirected call to another node.
pub const SPARE_SLOT: u16 = 0;

/// The map that one node shows to one client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topology {
    pub cluster: ClusterId,
    pub version: u64,
    pub myself: SocketAddr,
    pub ranges: Vec<SlotRange>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotRange {
    pub slots: RangeInclusive<u16>,
    pub primary: SocketAddr,
    /// Where the client can load another map. None of them is `primary`.
    pub standbys: Vec<SocketAddr>,
}

impl SlotRange {
    pub fn all(primary: SocketAddr, standbys: Vec<SocketAddr>) -> Self {
        Self { slots: 0..=SLOTS as u16 - 1, primary, standbys }
    }

    fn ends(&self) -> [Reply; 2] {
        [self.slots.start(), self.slots.end()].map(|slot| Reply::Integer((*slot).into()))
    }

    fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        [self.primary].into_iter().chain(self.standbys.iter().copied())
    }
}

impl Topology {
    fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.ranges.iter().flat_map(SlotRange::addresses)
    }

    fn name(&self, node: SocketAddr) -> String {
        self.nth_name(node, 0)
    }

    /// Clients expect 40 hexadecimal digits.
    fn nth_name(&self, node: SocketAddr, number: u64) -> String {
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(node.to_string().as_bytes(), number);
        format!("{:024x}{hash:016x}", self.cluster.0)
    }

    /// `CLUSTER MYID`
    pub(crate) fn own_name(&self) -> String {
        self.name(self.myself)
    }

    /// `CLUSTER SLOTS`
    pub(crate) fn slots(&self) -> Reply {
        let describe = |node: SocketAddr| {
            let (ip, port) = (Reply::bulk(node.ip().to_string()), Reply::Integer(node.port().into()));
            Reply::Array(vec![ip, port, Reply::bulk(self.name(node))])
        };
        let range = |it: &SlotRange| {
            Reply::Array(it.ends().into_iter().chain(it.addresses().map(describe)).collect())
        };
        Reply::Array(self.ranges.iter().map(range).collect())
    }

    /// The same for ioredis's own use. It keeps its connections to the nodes of every range, but routes a slot by the last
    /// range that has it. So its standbys are in a range that the next one overrides, and `scaleReads` sends them nothing.
    pub(crate) fn slots_for_ioredis(self) -> Reply {
        let [whole] = &self.ranges[..] else { return self.slots() };
        let served = |slots| SlotRange { slots, primary: whole.primary, standbys: Vec::new() };
        let (spare, rest) = (SPARE_SLOT..=SPARE_SLOT, SPARE_SLOT + 1..=*whole.slots.end());
        let overridden = SlotRange { slots: spare.clone(), ..whole.clone() };
        Self { ranges: vec![overridden, served(spare), served(rest)], ..self }.slots()
    }

    /// `CLUSTER SHARDS`. What Redis calls a shard is everything that one primary leads.
    pub(crate) fn shards(&self) -> Reply {
        Reply::Array(self.ranges.iter().map(|range| self.shard(range)).collect())
    }

    fn shard(&self, range: &SlotRange) -> Reply {
        let describe = |node: SocketAddr| {
            let ip = Reply::bulk(node.ip().to_string());
            Reply::Map(vec![
                ("id", Reply::bulk(self.name(node))),
                ("port", Reply::Integer(node.port().into())),
                ("ip", ip.clone()),
                ("endpoint", ip),
                ("role", Reply::bulk(if node == range.primary { "master" } else { "replica" })),
                ("replication-offset", Reply::Integer(0)),
                ("health", Reply::bulk("online")),
            ])
        };
        let nodes = Reply::Array(range.addresses().map(describe).collect());
        Reply::Map(vec![("slots", Reply::Array(range.ends().into())), ("nodes", nodes)])
    }

    /// `CLUSTER NODES`. Some clients need the answering node's own line, even if it isn't in their map. `in_halves`
    /// gives the primary two names, because `redis-benchmark --cluster` wants two nodes.
    pub(crate) fn nodes(&self, in_halves: bool) -> Reply {
        let mut text = String::new();
        let mut line = |name: &str, node: SocketAddr, role: &str, slots: &str| {
            let (ip, port, version) = (node.ip(), node.port(), self.version);
            let myself = if name == self.own_name() { "myself," } else { "" };
            let _ = writeln!(text, "{name} {ip}:{port}@{port} {myself}{role} 0 0 {version} connected{slots}");
        };
        let mut unlisted = self.addresses().all(|node| node != self.myself).then_some(self.myself);
        for SlotRange { slots, primary, standbys } in &self.ranges {
            let parts = slots.len().min(1 + usize::from(in_halves));
            let first = |part| usize::from(*slots.start()) + part * slots.len() / parts;
            for part in 0..parts {
                let slots = format!(" {}-{}", first(part), first(part + 1) - 1);
                line(&self.nth_name(*primary, part as u64), *primary, "master -", &slots);
            }
            for node in standbys.iter().copied().chain(unlisted.take()) {
                line(&self.name(node), node, &format!("slave {}", self.name(*primary)), "");
            }
        }
        Reply::Text(text)
    }

    /// `CLUSTER INFO`. Being cut off has a field of its own: ioredis won't connect on `cluster_state:fail`,
    /// and healthy shards serve without the coordinators. There are no shards until the node has heard of any.
    /// valkey-glide scans a node again if its own epoch has changed.
    pub(crate) fn info(&self, shards: usize, is_cut_off: bool) -> Reply {
        let (state, assigned) = if shards > 0 { ("ok", SLOTS) } else { ("fail", 0) };
        let (known, version, cut_off) = (self.addresses().count(), self.version, u8::from(is_cut_off));
        Reply::Text(format!(
            "cluster_state:{state}\r\ncluster_slots_assigned:{assigned}\r\ncluster_slots_ok:{assigned}\r\n\
             cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:{known}\r\n\
             cluster_size:1\r\ncluster_current_epoch:{version}\r\ncluster_my_epoch:1\r\n\
             ebb_cut_off:{cut_off}\r\nebb_shards:{shards}\r\n"
        ))
    }
}
