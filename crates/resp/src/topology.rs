//! The shard map as Redis Cluster clients see it. They are told of primaries only, since only those answer.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::net::SocketAddr;
use std::sync::OnceLock;

use bytes::Bytes;
use ebb_protocol::slots::{SLOTS, shard_of, slots_of};
use ebb_protocol::{ClusterId, MemberId, ShardId};

use crate::reply::{Protocol, Reply};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Node {
    pub id: MemberId,
    pub address: SocketAddr,
}

/// One version of the map.
#[derive(Debug, Default)]
pub struct Topology {
    cluster: ClusterId,
    version: u64,
    primaries: Vec<Option<Node>>,
    led_here: BTreeSet<ShardId>,
    /// Clients ask for this again after each `MOVED`, so during a shrink they ask all the time.
    encoded_slots: OnceLock<Bytes>,
}

/// Neighbouring slots with one primary.
struct Run {
    first: u16,
    last: u16,
    node: Node,
}

impl Topology {
    /// `primaries` has an entry for each shard, in order, or none before the cluster has shards.
    pub fn new(cluster: ClusterId, version: u64, primaries: Vec<Option<Node>>) -> Self {
        Self { cluster, version, primaries, ..Self::default() }
    }

    /// The shards that were ever led from this member's address.
    pub fn with_led_here(self, led_here: BTreeSet<ShardId>) -> Self {
        Self { led_here, ..self }
    }

    pub(crate) fn was_led_here(&self, shard: ShardId) -> bool {
        self.led_here.contains(&shard)
    }

    /// `Err` until there is a map.
    pub(crate) fn shard_of(&self, slot: u16) -> Result<ShardId, Reply> {
        match self.primaries.len() {
            0 => Err(Reply::error("CLUSTERDOWN this member has not heard from the coordinators yet")),
            count => Ok(shard_of(slot, count)),
        }
    }

    /// Each shard with its first slot, from `first` on.
    pub(crate) fn shards_from(&self, first: ShardId) -> impl Iterator<Item = (ShardId, u16)> {
        let count = self.primaries.len();
        (first.0..count as u16).map(ShardId).map(move |shard| (shard, *slots_of(shard, count).start()))
    }

    /// Clients expect 40 hexadecimal digits.
    pub(crate) fn node_name(&self, member: MemberId) -> String {
        format!("{:024x}{:016x}", self.cluster.0, member.0)
    }

    /// `CLUSTER SLOTS`
    pub(crate) fn slots(&self) -> Reply {
        let describe = |run: Run| {
            let node = vec![
                Reply::bulk(run.node.address.ip().to_string()),
                Reply::Integer(run.node.address.port().into()),
                Reply::bulk(self.node_name(run.node.id)),
            ];
            Reply::Array(vec![
                Reply::Integer(run.first.into()),
                Reply::Integer(run.last.into()),
                Reply::Array(node),
            ])
        };
        let encode =
            || Reply::Array(self.runs().into_iter().map(describe).collect()).to_bytes(Protocol::Resp2);
        Reply::Encoded(self.encoded_slots.get_or_init(encode).clone())
    }

    /// `CLUSTER SHARDS`. What Redis calls a shard is everything that one primary leads.
    pub(crate) fn shards(&self) -> Reply {
        let describe = |(node, runs): (Node, Vec<Run>)| {
            let bounds = runs.iter().flat_map(|run| [run.first, run.last]);
            let ip = Reply::bulk(node.address.ip().to_string());
            let node = Reply::Map(vec![
                ("id", Reply::bulk(self.node_name(node.id))),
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

    /// `CLUSTER NODES`
    pub(crate) fn nodes(&self, me: MemberId) -> Reply {
        let mut text = String::new();
        for (node, runs) in self.runs_by_node() {
            let (name, ip, port) = (self.node_name(node.id), node.address.ip(), node.address.port());
            let flags = if node.id == me { "myself,master" } else { "master" };
            let _ = write!(text, "{name} {ip}:{port}@{port} {flags} - 0 0 {} connected", node.id);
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
            self.primaries.len()
        ))
    }

    fn runs(&self) -> Vec<Run> {
        let mut runs: Vec<Run> = Vec::new();
        for (shard, primary) in self.primaries.iter().enumerate() {
            let Some(node) = *primary else { continue };
            let (first, last) = slots_of(ShardId(shard as u16), self.primaries.len()).into_inner();
            match runs.last_mut() {
                Some(run) if run.node == node && run.last + 1 == first => run.last = last,
                _ => runs.push(Run { first, last, node }),
            }
        }
        runs
    }

    fn runs_by_node(&self) -> BTreeMap<Node, Vec<Run>> {
        let mut by_node = BTreeMap::<_, Vec<_>>::new();
        for run in self.runs() {
            by_node.entry(run.node).or_default().push(run);
        }
        by_node
    }
}
