//! A gateway's folder, and the file there in which it remembers its clusters and their ports.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use ebb_api::Home;
use ebb_gateway::block::ports_from;
use ebb_gateway::server::{Access, Members};
use ebb_protocol::users::Users;
use serde::{Deserialize, Serialize};

use crate::files;
use crate::format::FORMAT;
use crate::host_dir::{HostDir, children};

pub fn endpoint_folder(home: &Home) -> PathBuf {
    home.root().join("endpoint")
}

/// A host's gateway is given the agent's settings, and its folder lies beside them.
pub(crate) fn folder_beside(settings_file: &Path) -> PathBuf {
    settings_file.with_file_name("gateway")
}

#[derive(Serialize, Deserialize)]
pub(super) struct Remembered {
    pub format: u32,
    pub clusters: BTreeMap<String, Served>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Served {
    /// `None` until it first has one.
    pub port: Option<u16>,
    /// `None` until it has looked for them.
    #[serde(default)]
    pub has_side_ports: Option<bool>,
    pub access: Access,
    pub members: Members,
    pub is_deleted: bool,
}

impl Served {
    pub(super) fn is_listed(&self, name: &str, objects: &ebb_api::Objects) -> bool {
        objects.clusters.get(name).is_some_and(|it| it.id == self.access.cluster)
    }

    pub(super) fn ports(&self) -> impl Iterator<Item = u16> {
        self.port
            .into_iter()
            .flat_map(|main| if self.has_side_ports == Some(true) { ports_from(main) } else { main..=main })
    }
}

pub(super) fn remembered_file(folder: &Path) -> PathBuf {
    folder.join("served.json")
}

pub(crate) fn remembered(folder: &Path) -> BTreeMap<String, Served> {
    let file = remembered_file(folder);
    let read = files::read_json(&file).ok().filter(|it: &Remembered| it.format == FORMAT);
    let mut clusters = read.map(|it| it.clusters).unwrap_or_default();
    // Earlier releases kept a password in place of the users.
    for (name, served) in clusters.iter_mut().filter(|(_, it)| it.members.users == Users::default()) {
        let json: serde_json::Value = files::read_json(&file).unwrap_or_default();
        let password = json["clusters"][name]["access"]["password"].as_str();
        served.members.users = password.map(Users::only_default).unwrap_or_default();
    }
    clusters
}

pub(super) fn port_owners(folder: &Path) -> PathBuf {
    folder.join("ports")
}

pub(crate) fn folders_of_hosts(home: &Home) -> impl Iterator<Item = PathBuf> + use<> {
    children(&home.hosts_dir()).map(|host| folder_beside(&HostDir(host).settings()))
}

/// The ports that a home's gateways and endpoints have, whether or not they have started, with their owners.
pub(crate) fn remembered_ports(home: &Home) -> Vec<(u16, PathBuf)> {
    let mut ports = Vec::new();
    for folder in folders_of_hosts(home).chain([endpoint_folder(home)]) {
        ports.extend(remembered_metrics_port(&folder));
        for (cluster, served) in remembered(&folder).into_iter().filter(|(_, it)| it.port.is_some()) {
            let owner = port_owners(&folder).join(&cluster);
            // A power cut may have taken it.
            if ebb_api::validate_name("cluster", &cluster).is_ok()
                && files::create_private_dir(&owner).is_ok()
            {
                ports.extend(served.ports().map(|port| (port, owner.clone())));
            }
        }
    }
    ports
}

/// With its owner.
pub(super) fn remembered_metrics_port(gateway_folder: &Path) -> Option<(u16, PathBuf)> {
    let folder = metrics_folder(gateway_folder);
    Some((files::read_json(&folder.join("port")).ok()?, folder))
}

/// It holds the files, and the port is reserved for as long as it exists.
pub(super) fn metrics_folder(gateway_folder: &Path) -> PathBuf {
    gateway_folder.join("metrics")
}
