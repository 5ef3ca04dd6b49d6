//! Asks clusters' coordinators how they stand, with no orchestrator.
//!
//! It uses the addresses and keys that this machine's gateways remember. So it works on any machine of the installation,
//! for whoever may read its home, and no token is sent anywhere.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_api::{Home, ShardCounts, member_name};
use ebb_net::admin::AdminClient;
use ebb_protocol::admin::{AdminReply, AdminRequest, Observation};
use ebb_protocol::launch::Directory;
use ebb_tls::Keyring;
use futures::future::{join_all, ready};
use futures::{StreamExt, stream};
use serde::Serialize;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::gateway::endpoint_folder;
use crate::gateway::folder::{Served, folders_of_hosts, remembered};

/// The leader waits up to 1.3 s for its members to confirm what they hold.
const PATIENCE: Duration = Duration::from_millis(2500);
const DIAL_PATIENCE: Duration = Duration::from_millis(200);
const DIALS_AT_ONCE: usize = 8;

/// The coordinators know nothing of specs, changes or gateways, so this has counts and no verdict.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Database {
    pub name: String,
    /// Always false. It tells this from a whole status.
    pub orchestrator_up: bool,
    pub database_up: bool,
    #[serde(flatten)]
    pub seen: Option<Seen>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Seen {
    pub shards: ShardCounts,
    pub waiting_on: Vec<String>,
    pub coordinators: Vec<String>,
    pub members: Vec<Member>,
    pub bytes_left: u64,
    pub requests_per_second: u64,
    pub mean_request_micros: u64,
}

#[derive(Serialize)]
pub struct Member {
    pub name: String,
    pub host: String,
    pub zone: String,
    pub up: bool,
    pub bytes: u64,
}

impl Database {
    fn new(name: String, observation: Option<Observation>) -> Self {
        let seen = observation.map(|seen| Seen {
            shards: ebb_plan::shard_counts(&seen),
            waiting_on: seen.blocked.iter().map(|it| ebb_plan::name_members(&name, &it.text)).collect(),
            coordinators: seen.quorum.voters.iter().map(|id| member_name(&name, *id)).collect(),
            members: Vec::from_iter(seen.members.into_iter().map(|it| Member {
                name: member_name(&name, it.spec.id),
                host: it.spec.host,
                zone: it.spec.zone,
                up: it.up,
                bytes: it.bytes,
            })),
            bytes_left: seen.bytes_left,
            requests_per_second: seen.requests_per_second,
            mean_request_micros: seen.mean_request_micros,
        });
        Database { name, orchestrator_up: false, database_up: seen.is_some(), seen }
    }
}

/// The named cluster, or all that this machine knows of.
pub async fn observe(home: &Home, only: Option<&str>) -> Vec<Database> {
    let of_hosts =
        folders_of_hosts(home).map(|folder| (Keyring::of_host(&folder.with_file_name("")), folder));
    let mut known = BTreeMap::new();
    for (keyring, folder) in
        [(Keyring::of_controller(home.root()), endpoint_folder(home))].into_iter().chain(of_hosts)
    {
        let Ok(keyring) = keyring else { continue };
        let is_wanted =
            |(name, served): &(String, Served)| !served.is_deleted && only.is_none_or(|it| it == name);
        for (name, served) in remembered(&folder).into_iter().filter(is_wanted) {
            known.entry(name).or_insert((served, keyring.clone()));
        }
    }
    join_all(
        known
            .into_iter()
            .map(|(name, (served, keyring))| async move { Database::new(name, ask(served, &keyring).await) }),
    )
    .await
}

async fn may_listen(address: std::net::SocketAddr) -> bool {
    !matches!(timeout(DIAL_PATIENCE, TcpStream::connect(address)).await, Ok(Err(_)))
}

async fn ask(Served { access, members, .. }: Served, keyring: &Keyring) -> Option<Observation> {
    // A search for the leader would use up all its time on an installation that is stopped.
    let dials =
        stream::iter(members.addresses.values().copied()).map(may_listen).buffer_unordered(DIALS_AT_ONCE);
    if !dials.any(ready).await {
        return None;
    }
    let directory = Directory { members: members.addresses, ..Directory::default() };
    let mut coordinators = AdminClient::new(access.cluster, &access.peer_key, keyring, directory);
    coordinators.set_timeout(PATIENCE);
    match coordinators.request(&AdminRequest::Ping).await {
        Ok(AdminReply::Observation(observation)) => Some(*observation),
        _ => None,
    }
}
