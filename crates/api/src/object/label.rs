//! What a volume's folder says about itself.

use std::{collections::BTreeMap, net::SocketAddr};

use ebb_protocol::{ClusterId, Lineage};
use serde::{Deserialize, Serialize};

use super::{Cluster, Host, Layout, Requests, Secret, Volume};
use crate::{ClusterSpec, Config};

/// What an agent keeps on disk with a volume: all that people have asked of its cluster and its host, so that both
/// can be adopted again if the orchestrator's store is lost or old. It holds the cluster's secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct VolumeLabel {
    pub volume: Volume,
    pub secret: Secret,
    pub generation: u64,
    pub spec: ClusterSpec,
    pub layout: Layout,
    pub endpoint: Option<SocketAddr>,
    pub deleted: bool,
    pub initialised: bool,
    // Labels from the first release lack the rest.
    #[serde(default)]
    pub requests: Requests,
    #[serde(default)]
    pub labels: BTreeMap<String, String>,
    #[serde(default)]
    pub annotations: BTreeMap<String, String>,
    #[serde(default)]
    pub predecessors: Vec<ClusterId>,
    #[serde(default)]
    pub host: Option<Host>,
    #[serde(default)]
    pub lineage: Lineage,
    /// With `usual_micros`, what a config on trial is judged by.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settled_config: Option<Config>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub usual_micros: Option<u64>,
}

impl VolumeLabel {
    /// Leaves out what changes at each start of a pod or an agent, since a label is synced whenever it changes.
    pub fn new(volume: &Volume, cluster: &Cluster, secret: &Secret, host: Option<&Host>) -> Self {
        let mut volume = Volume { address: None, new_address: false, ..volume.clone() };
        volume.metadata.resource_version = 0;
        let lasting = |host: &Host| {
            let mut host = Host {
                pid: 0,
                ready: false,
                disk: None,
                contest: None,
                set_aside: Vec::new(),
                ..host.clone()
            };
            host.metadata.resource_version = 0;
            host
        };
        VolumeLabel {
            volume,
            secret: secret.clone(),
            generation: cluster.metadata.generation,
            spec: cluster.spec.clone(),
            layout: cluster.layout.clone(),
            endpoint: cluster.endpoint,
            deleted: cluster.requests.deleted,
            initialised: cluster.state.initialised && !cluster.state.presumed,
            requests: Requests {
                adopted: false,
                pause_unchecked: false,
                claims: Default::default(),
                ..cluster.requests.clone()
            },
            labels: cluster.metadata.labels.clone(),
            annotations: cluster.metadata.annotations.clone(),
            predecessors: cluster.predecessors.clone(),
            host: host.map(lasting),
            lineage: cluster.state.lineage,
            settled_config: cluster.state.settled_config,
            usual_micros: cluster.state.usual_micros(),
        }
    }
}
