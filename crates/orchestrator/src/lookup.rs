//! Finding objects by the names that people type, with errors that suggest what they meant.

use std::collections::BTreeMap;

use ebb_api::{Cluster, Error, Host, Objects, Pod, Result, Volume, closest, member_name, split_member_name};
use ebb_protocol::MemberId;

fn find<'a, T>(kind: &str, objects: &'a BTreeMap<String, T>, name: &str) -> Result<&'a T> {
    objects.get(name).ok_or_else(|| {
        let name: String = name.chars().take(100).collect();
        // Numbered names are all alike, so only a cluster's is worth guessing.
        let guess = (kind == "cluster").then(|| closest(&name, objects.keys().map(String::as_str))).flatten();
        let hint =
            guess.map_or(format!("`ebb get {kind}s` lists them"), |meant| format!("did you mean {meant}?"));
        Error::not_found(format!("there is no {kind} named {name:?}; {hint}"))
    })
}

pub fn cluster<'a>(objects: &'a Objects, name: &str) -> Result<&'a Cluster> {
    find("cluster", &objects.clusters, name)
}

pub fn running_cluster<'a>(objects: &'a Objects, name: &str) -> Result<&'a Cluster> {
    let cluster = cluster(objects, name)?;
    if cluster.requests.deleted {
        return Err(Error::not_found(format!(
            "{name} was deleted, with its data kept; apply its spec to start it"
        )));
    }
    Ok(cluster)
}

/// One that runs, and is not being restored.
pub fn whole_cluster<'a>(objects: &'a Objects, name: &str) -> Result<&'a Cluster> {
    let cluster = running_cluster(objects, name)?;
    if cluster.requests.restore.is_some() {
        return Err(Error::refused(format!(
            "{name} is still being restored; `ebb wait {name}` follows that"
        )));
    }
    Ok(cluster)
}

pub fn no_endpoint(cluster: &str) -> Error {
    Error::failed(format!("{cluster} has no endpoint yet; `ebb up` starts the process that serves it"))
}

pub fn host<'a>(objects: &'a Objects, name: &str) -> Result<&'a Host> {
    find("host", &objects.hosts, name)
}

pub fn pod<'a>(objects: &'a Objects, name: &str) -> Result<&'a Pod> {
    find("pod", &objects.pods, name)
}

pub fn volume<'a>(objects: &'a Objects, cluster: &str, member: MemberId) -> Result<&'a Volume> {
    find("volume", &objects.volumes, &member_name(cluster, member))
}

/// A member of the cluster, by its name or its number alone.
pub fn member(objects: &Objects, cluster: &str, typed: &str) -> Result<MemberId> {
    let named = split_member_name(typed).filter(|(owner, _)| *owner == cluster).map(|(_, member)| member);
    let member = named.or_else(|| typed.parse().ok().map(MemberId));
    member.filter(|&member| volume(objects, cluster, member).is_ok()).ok_or_else(|| {
        Error::not_found(format!("{cluster} has no member {typed:?}; `ebb status {cluster}` lists them"))
    })
}

/// The keepers that aren't reporting.
pub fn absent_keepers(objects: &Objects) -> std::collections::BTreeSet<&str> {
    let keepers = objects.keepers().into_iter().flat_map(|keepers| keepers.hosts()).map(|(name, _)| name);
    keepers
        .filter(|name| objects.hosts.get(*name).is_some_and(|it| !it.forgotten && (it.unheard || !it.ready)))
        .collect()
}

/// The end of a sentence that says what the keepers haven't done.
pub fn advice_on_keepers(objects: &Objects) -> String {
    match absent_keepers(objects) {
        absent if absent.is_empty() => String::new(),
        absent => format!(
            "; bring back {}, or `ebb forget` any that are gone for good",
            ebb_api::words::list(absent)
        ),
    }
}
