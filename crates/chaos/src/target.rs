//! What a fault is aimed at.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use ebb_api::{Error, OPERATOR_POD};
use ebb_host::Settings;
use ebb_host::files;
use ebb_host::host_dir::{HostDir, PodDir};
use ebb_host::process::{Found, Role};
use ebb_install::Installation;
use ebb_protocol::launch::MemberLaunch;

#[derive(Clone, Debug, Default, clap::Args)]
#[group(required = true, multiple = true)]
pub struct Targets {
    /// Members, hosts or zones; or `operator`, `orchestrator`, `endpoint` or `all`. `HOST/gateway` is a gateway alone
    #[arg(value_name = "NAME")]
    pub names: Vec<String>,
    /// A zone, should a host or member have the same name
    #[arg(long, value_delimiter = ',')]
    pub zone: Vec<String>,
}

pub(super) struct Member {
    pub pod: PodDir,
    pub launch: MemberLaunch,
}

impl Member {
    /// `None` unless the pod is a member whose volume is in the same host's folder.
    pub fn of(pod: &PodDir) -> Option<Member> {
        let launch: MemberLaunch = files::read_json(&pod.launch()).ok()?;
        let volumes = HostDir(pod.0.ancestors().nth(2)?.into()).volumes();
        (launch.volume.parent() == Some(&volumes)).then(|| Member { pod: pod.clone(), launch })
    }
}

pub(super) struct Selection<'a> {
    pub installation: &'a Installation,
    /// Whole hosts, with their agents.
    pub hosts: Vec<HostDir>,
    /// Those of `hosts` too.
    pub pods: Vec<PodDir>,
    /// The hosts whose gateways alone are meant.
    pub gateways: Vec<HostDir>,
    /// The orchestrator, the endpoint, or the operator wherever it runs.
    pub roles: Vec<Role>,
}

impl<'a> Selection<'a> {
    fn nothing(installation: &'a Installation) -> Self {
        Selection {
            installation,
            hosts: Vec::new(),
            pods: Vec::new(),
            gateways: Vec::new(),
            roles: Vec::new(),
        }
    }

    pub fn everything(installation: &'a Installation) -> Self {
        let mut all = Selection::nothing(installation);
        all.add_everything();
        all
    }

    pub fn of(installation: &'a Installation, targets: &Targets) -> Result<Self> {
        let mut selection = Selection::nothing(installation);
        for name in &targets.names {
            let found = selection.add_role(name)
                || selection.add_pod(name)
                || selection.add_gateway(name)
                || selection.add_hosts(|host| host.name == *name)
                || selection.add_hosts(|host| host.zone == *name);
            ensure!(
                found,
                "this home has no member, host or zone {name:?} on this machine; see `ebb get pods`"
            );
        }
        for zone in &targets.zone {
            let found = selection.add_hosts(|host| host.zone == *zone);
            ensure!(found, "this home has no zone {zone:?} on this machine; see `ebb get hosts`");
        }
        selection.pods.sort_by(|a, b| a.0.cmp(&b.0));
        selection.pods.dedup();
        Ok(selection)
    }

    fn add_everything(&mut self) {
        self.roles.extend([Role::Orchestrator, Role::Endpoint]);
        self.add_hosts(|_| true);
    }

    fn add_role(&mut self, name: &str) -> bool {
        match name {
            "all" => self.add_everything(),
            "orchestrator" => self.roles.push(Role::Orchestrator),
            "endpoint" => self.roles.push(Role::Endpoint),
            "operator" | OPERATOR_POD => self.roles.push(Role::Operator),
            _ => return false,
        }
        true
    }

    fn add_pod(&mut self, name: &str) -> bool {
        let before = self.pods.len();
        self.pods
            .extend(self.installation.hosts().flat_map(|host| host.pods()).filter(|pod| pod.name() == name));
        self.pods.len() > before
    }

    fn add_gateway(&mut self, name: &str) -> bool {
        let wanted = name.strip_suffix("/gateway");
        let host =
            self.installation.hosts().find(|host| host.0.file_name().and_then(|it| it.to_str()) == wanted);
        host.map(|host| self.gateways.push(host)).is_some()
    }

    fn add_hosts(&mut self, wanted: impl Fn(&Settings) -> bool) -> bool {
        let is_wanted = |host: &HostDir| files::read_json(&host.settings()).is_ok_and(|host| wanted(&host));
        let hosts: Vec<_> = self.installation.hosts().filter(is_wanted).collect();
        self.pods.extend(hosts.iter().flat_map(HostDir::pods));
        self.hosts.extend_from_slice(&hosts);
        !hosts.is_empty()
    }

    fn covers(&self, path: &Path) -> bool {
        self.hosts.iter().any(|host| path.starts_with(&host.0))
            || self.pods.iter().any(|pod| path.parent() == Some(&pod.0))
    }

    pub fn processes(&self) -> Result<Vec<Found>> {
        let mut found = self.installation.processes()?;
        let is_chosen_gateway = |found: &Found| {
            found.role == Role::Gateway && self.gateways.iter().any(|host| found.path.starts_with(&host.0))
        };
        found.retain(|found| {
            self.roles.contains(&found.role) || self.covers(&found.path) || is_chosen_gateway(found)
        });
        Ok(found)
    }

    pub fn has_operator(&self) -> bool {
        self.roles.contains(&Role::Operator)
            || self.pods.iter().any(|pod| pod.name() == OPERATOR_POD && pod.record().exists())
    }

    pub fn members(&self) -> Result<Vec<Member>> {
        let members: Vec<_> = self.pods.iter().filter_map(Member::of).collect();
        ensure!(!members.is_empty(), "this fault is for members, and the targets hold none");
        Ok(members)
    }

    /// The folders of the hosts, and of the pods that are on other hosts.
    pub fn holdable(&self) -> Result<Vec<PathBuf>> {
        if !self.roles.is_empty() || !self.gateways.is_empty() {
            bail!(Error::invalid("only members, hosts and zones can be held down; try `freeze` or `kill`"));
        }
        let pods = self.pods.iter().filter(|pod| !self.hosts.iter().any(|host| pod.0.starts_with(&host.0)));
        Ok(self.hosts.iter().map(|host| host.0.clone()).chain(pods.map(|pod| pod.0.clone())).collect())
    }
}
