//! What a home's processes are started with: the home's [`Setup`], and each agent's [`Settings`].

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result};
use ebb_api::{Client, ControllerList, Home, Login, validate_name};
use ebb_tls::Keyring;
use serde::{Deserialize, Serialize};

use crate::format::FORMAT;
use crate::{PortRange, files};

const MOST_HOSTS_IN_A_ZONE: u32 = 1000;

/// How many hosts each zone has on this machine, such as `a=3,b=3,c=3`, or `none`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout(pub BTreeMap<String, u32>);

impl Default for Layout {
    fn default() -> Self {
        Layout(["a", "b", "c", "d", "e"].map(|zone| (zone.to_owned(), 3)).into())
    }
}

impl FromStr for Layout {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut zones = BTreeMap::new();
        for part in text.split(',').filter(|_| text != "none") {
            let parsed =
                part.trim().split_once('=').and_then(|(zone, count)| Some((zone, count.parse().ok()?)));
            let Some((zone, count @ 0..=MOST_HOSTS_IN_A_ZONE)) = parsed else {
                return Err(format!(
                    "write ZONE=COUNT, such as a=3,b=3,c=3, with counts up to {MOST_HOSTS_IN_A_ZONE}"
                ));
            };
            validate_name("zone", zone).map_err(|error| error.message)?;
            validate_name("host", &format!("{zone}-{count}")).map_err(|error| error.message)?;
            if zones.insert(zone.to_owned(), count).is_some() {
                return Err(format!("zone {zone} is named twice"));
            }
        }
        Ok(Layout(zones))
    }
}

/// What `ebb up` has been told so far.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Setup {
    pub format: u32,
    pub hosts: Layout,
    pub listen: Option<SocketAddr>,
    pub ip: IpAddr,
    pub ports: PortRange,
    /// On this machine.
    #[serde(default = "one")]
    pub controllers: usize,
    /// Its installation began on another machine, so it never creates a token, and has no hosts.
    #[serde(default)]
    pub has_joined: bool,
}

fn one() -> usize {
    1
}

impl Setup {
    pub fn file(home: &Home) -> PathBuf {
        home.root().join("setup.json")
    }

    pub fn read(home: &Home) -> Result<Option<Setup>> {
        let file = Setup::file(home);
        let setup: Option<Setup> = file.exists().then(|| files::read_json(&file)).transpose()?;
        setup.iter().try_for_each(|setup| crate::format::check_format(setup.format, &file))?;
        Ok(setup)
    }

    pub fn agents(&self) -> Vec<Settings> {
        let agent = |zone: &String, number| Settings {
            format: FORMAT,
            name: format!("{zone}-{number}"),
            zone: zone.clone(),
            ip: self.ip,
            ports: self.ports,
            url: None,
            token_file: None,
        };
        self.hosts.0.iter().flat_map(|(zone, &count)| (1..=count).map(move |n| agent(zone, n))).collect()
    }
}

/// The file that `ebb internal agent` is given. It lies in the host's folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Settings {
    pub format: u32,
    pub name: String,
    pub zone: String,
    pub ip: IpAddr,
    pub ports: PortRange,
    /// `None` for the orchestrator of this same home.
    pub url: Option<String>,
    /// Until the host has joined, after which it has an identity of its own.
    pub token_file: Option<PathBuf>,
}

impl Settings {
    /// For the agent or its gateway. `file` is where these settings are.
    pub fn client(&self, file: &Path) -> Result<Client> {
        self.client_with(file, Login::Identity(Keyring::of_host(&file.with_file_name(""))?))
    }

    pub(crate) fn client_with(&self, file: &Path, login: Login) -> Result<Client> {
        let folder = |up| file.ancestors().nth(up).context("the agent's file is not inside a home");
        Ok(match &self.url {
            Some(url) => Client::for_url_with(url, login, Some(ControllerList::in_folder(folder(1)?)))?,
            None => Client::for_daemon(&Home::new(folder(3)?)?, login)?,
        })
    }
}
