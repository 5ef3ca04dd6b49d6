//! What needs nothing from the database: keeping pods in existence, and knowing where they listen.

use ebb_api::{Snapshot, Write};
use ebb_protocol::guard::Guard;
use ebb_protocol::launch::{Directory, LAUNCH_FORMAT};

use crate::world::assigned_config;

/// Recreates deleted pods on their own volumes. Leavers get theirs too: until their volumes are gone they may
/// hold a vote, or data or evidence that is needed.
pub fn missing_pods(snapshot: &Snapshot) -> Vec<Write> {
    if snapshot.cluster.requests.deleted {
        return Vec::new();
    }
    let needs_a_pod = |member| {
        (snapshot.stage(member).is_none() || Guard::RestartMarkedMembers.holds())
            && !snapshot.pods.contains_key(&member)
            && !snapshot.cluster.state.held_back.contains_key(&member)
            && snapshot.host_of(member).is_some_and(|host| !host.is_gone())
    };
    let members = snapshot.volumes.keys().copied().filter(|&member| needs_a_pod(member));
    members.map(|member| Write::CreatePod { member, config: assigned_config(snapshot, member) }).collect()
}

/// Where to look for the coordinators.
pub fn directory(snapshot: &Snapshot) -> Directory {
    let addresses = snapshot.volumes.iter().filter_map(|(&member, volume)| Some((member, volume.address?)));
    Directory {
        format: LAUNCH_FORMAT,
        members: addresses.collect(),
        coordinators: snapshot.cluster.state.coordinators.clone(),
        lineage: snapshot.cluster.state.lineage,
        given_up: Default::default(),
        users: Default::default(),
        booted: None,
        deadlines: Vec::new(),
    }
}
