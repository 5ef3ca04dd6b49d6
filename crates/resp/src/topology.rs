//! The slot map as Redis Cluster clients see it. Its nodes are gateways, and no slot has replicas.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::net::SocketAddr;
use std::sync::OnceLock;

use bytes::Bytes;
use ebb_protocol::ClusterId;
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::SLOTS;

use crate::reply::{Protocol, Reply};

/// Neighbouring slots at one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotRange {
    pub first: u16,
    pub last: u16,
    pub node: SocketAddr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    address: SocketAddr,
    is_alias: bool,
}

#[derive(Clone, Copy, Debug)]
struct Run {
    first: u16,
    last: u16,
    node: Node,
}

/// One version of the map, as one node shows it.
#[derive(Debug)]
pub struct Topology {
    cluster: ClusterId,
    version: u64,
    myself: SocketAddr,
    sharding: Sharding,
    runs: Vec<Run>,
    standby: Option<Node>,
    /// Clients ask for this again after each `MOVED`, so during a shrink they ask all the time.
    encoded_slots: OnceLock<Bytes>,
}

impl Topology {
    /// `ranges` come in order, and may leave gaps. `sharding` is empty until there is a map.
    pub fn new(
        cluster: ClusterId,
        version: u64,
        myself: SocketAddr,
        sharding: Sharding,
        ranges: impl IntoIterator<Item = SlotRange>,
    ) -> Self {
        let mut runs: Vec<Run> = Vec::new();
        for SlotRange { first, last, node } in ranges {
            match runs.last_mut() {
                Some(run) if run.node.address == node && run.last + 1 == first => run.last = last,
                _ => runs.push(Run { first, last, node: Node { address: node, is_alias: false } }),
            }
        }
        Self { cluster, version, myself, sharding, runs, standby: None, encoded_slots: OnceLock::new() }
    }

    /// Has `CLUSTER SLOTS` give its first range again, with this address as a replica. redis-py goes by a slot's first
    /// mention, so it sends no keys there, but may load its next map from there.
    pub fn with_standby(self, address: Option<SocketAddr>) -> Self {
        // A primary that is also named as a replica would be left out of scans.
        let address = address.filter(|&address| self.runs.iter().all(|run| run.node.address != address));
        Self { standby: address.map(|address| Node { address, is_alias: false }), ..self }
    }

    /// Every slot is at `myself`, which has two names, because `redis-benchmark --cluster` wants two nodes.
    pub fn of_one_server(cluster: ClusterId, version: u64, myself: SocketAddr, sharding: Sharding) -> Self {
        const HALF: u16 = SLOTS as u16 / 2;
        let half = |first| Run {
            first,
            last: first + HALF - 1,
            node: Node { address: myself, is_alias: first > 0 },
        };
        Self { runs: vec![half(0), half(HALF)], ..Self::new(cluster, version, myself, sharding, []) }
    }

    pub fn node_of(&self, slot: u16) -> Option<SocketAddr> {
        let run = self.runs.get(self.runs.partition_point(|run| run.last < slot))?;
        (run.first <= slot).then_some(run.node.address)
    }

    fn own_node(&self) -> Node {
        Node { address: self.myself, is_alias: false }
    }

    /// `Err` until there is a map.
    pub(crate) fn sharding(&self) -> Result<Sharding, Reply> {
        let no_map = || Reply::error("CLUSTERDOWN this gateway has no slot map yet; see `ebb status`");
        self.sharding.shard_of(0).map(|_| self.sharding).ok_or_else(no_map)
    }

    /// Clients expect 40 hexadecimal digits.
    fn node_name(&self, node: Node) -> String {
        format!(
            "{:024x}{:016x}",
            self.cluster.0,
            xxhash_rust::xxh3::xxh3_64_with_seed(node.address.to_string().as_bytes(), node.is_alias.into())
        )
    }

    /// `CLUSTER MYID`
    pub(crate) fn own_name(&self) -> String {
        self.node_name(self.own_node())
    }

    /// `CLUSTER SLOTS`
    pub(crate) fn slots(&self) -> Reply {
        let describe_node = |node: Node| {
            Reply::Array(vec![
                Reply::bulk(node.address.ip().to_string()),
                Reply::Integer(node.address.port().into()),
                Reply::bulk(self.node_name(node)),
            ])
        };
        let describe = |run: &Run, replica: Option<Node>| {
            let bounds = [run.first, run.last].map(|slot| Reply::Integer(slot.into()));
            let nodes = [run.node].into_iter().chain(replica).map(describe_node);
            Reply::Array(bounds.into_iter().chain(nodes).collect())
        };
        let encode = || {
            let again = self.runs.first().zip(self.standby).map(|(run, node)| describe(run, Some(node)));
            let ranges = self.runs.iter().map(|run| describe(run, None)).chain(again);
            Reply::Array(ranges.collect()).to_bytes(Protocol::Resp2)
        };
        Reply::Encoded(self.encoded_slots.get_or_init(encode).clone())
    }

    /// `CLUSTER SHARDS`. What Redis calls a shard is everything that one primary leads.
    pub(crate) fn shards(&self) -> Reply {
        let describe = |(node, runs): (Node, Vec<Run>)| {
            let bounds = runs.iter().flat_map(|run| [run.first, run.last]);
            let ip = Reply::bulk(node.address.ip().to_string());
            let node = Reply::Map(vec![
                ("id", Reply::bulk(self.node_name(node))),
                ("port", Reply::Integer(node.address.port().into())),
                ("ip", ip.clone()),
                ("endpoint", ip),
                ("role", Reply::bulk("master")),
                ("replication-offset", Reply::Integer(0)),
                ("health", Reply::bulk("online")),
            ]);
            Reply::Map(vec![
                ("slots", Reply::Array(bounds.map(|slot| Reply::Integer(slot.into())).collect())),
                ("nodes", Reply::Array(vec![node])),
            ])
        };
        Reply::Array(self.runs_by_node().into_iter().map(describe).collect())
    }

    /// `CLUSTER NODES`. Some clients need the answering node's own line, even if it has no slots.
    pub(crate) fn nodes(&self) -> Reply {
        let (mut text, mut nodes) = (String::new(), self.runs_by_node());
        nodes.entry(self.own_node()).or_default();
        for (node, runs) in nodes {
            let (name, ip, port) = (self.node_name(node), node.address.ip(), node.address.port());
            let flags = if node == self.own_node() { "myself,master" } else { "master" };
            let _ = write!(text, "{name} {ip}:{port}@{port} {flags} - 0 0 {} connected", self.version);
            for Run { first, last, .. } in runs {
                let _ =
                    if first == last { write!(text, " {first}") } else { write!(text, " {first}-{last}") };
            }
            text.push('\n');
        }
        Reply::Text(text)
    }

    /// `CLUSTER INFO`. Being cut off has a field of its own: ioredis won't connect on `cluster_state:fail`,
    /// and healthy shards serve without the coordinators.
    pub(crate) fn info(&self, is_cut_off: bool) -> Reply {
        let nodes = self.runs_by_node();
        let assigned: usize = nodes.values().flatten().map(|run| usize::from(run.last - run.first) + 1).sum();
        let state = if assigned == SLOTS { "ok" } else { "fail" };
        let (size, version, cut_off) = (nodes.len(), self.version, u8::from(is_cut_off));
        Reply::Text(format!(
            "cluster_state:{state}\r\ncluster_slots_assigned:{assigned}\r\ncluster_slots_ok:{assigned}\r\n\
             cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:{size}\r\n\
             cluster_size:{size}\r\ncluster_current_epoch:{version}\r\ncluster_my_epoch:{version}\r\n\
             ebb_cut_off:{cut_off}\r\nebb_shards:{}\r\n",
            self.sharding.count()
        ))
    }

    fn runs_by_node(&self) -> BTreeMap<Node, Vec<Run>> {
        let mut by_node = BTreeMap::<_, Vec<_>>::new();
        for &run in &self.runs {
            by_node.entry(run.node).or_default().push(run);
        }
        by_node
    }
}
