//! What each call asks of its caller. No match here has a wildcard, so a new call doesn't compile until it has a line.

use std::collections::BTreeMap;

use ebb_protocol::traffic::Grouping;
use serde::{Deserialize, Serialize};

use super::Right::{self, *};
use super::{TokenCommand, UserChange};
use crate::{
    Action, ClusterSpec, Command, ControllerCall, Daemon, Filter, GatewayName, Manifest, Objects,
    PodSelection, Query, Request, Resize, Selection, StepChange, UpgradeCommand, selects, split_member_name,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Need {
    pub right: Right,
    /// As the command is typed, such as `token create`.
    pub action: String,
    pub detail: String,
    pub extent: Extent,
    /// It is in the audit even if it isn't denied: it changes something, or reads a secret.
    pub is_audited: bool,
}

/// What a token's selector must cover.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Extent {
    /// No selector does.
    Installation,
    Clusters(Selection),
    /// These clusters as they are, and with these labels.
    Specs(Vec<(String, BTreeMap<String, String>)>),
    /// Nothing, since the answer leaves out the clusters that it doesn't cover.
    Filtered,
}

impl Need {
    pub fn new(right: Right, action: &str) -> Need {
        let (action, detail) = (action.into(), String::new());
        Need { right, action, detail, extent: Extent::Installation, is_audited: false }
    }

    pub fn on(self, cluster: &str) -> Need {
        self.on_all(&Selection::Named(vec![cluster.into()]))
    }

    fn on_all(self, clusters: &Selection) -> Need {
        Need { extent: Extent::Clusters(clusters.clone()), ..self }
    }

    /// Pods or volumes. The operator's pod is the whole installation's.
    pub fn on_members(self, names: &[String]) -> Need {
        let clusters = names.iter().map(|name| Some(split_member_name(name)?.0.into()));
        let extent = clusters.collect::<Option<_>>().map(Selection::Named).map(Extent::Clusters);
        Need { extent: extent.unwrap_or(Extent::Installation), ..self.of(names.join(", ")) }
    }

    pub fn filtered(self) -> Need {
        Need { extent: Extent::Filtered, ..self }
    }

    pub fn of(self, detail: impl ToString) -> Need {
        Need { detail: detail.to_string(), ..self }
    }

    pub fn audited(self) -> Need {
        Need { is_audited: true, ..self }
    }
}

impl Request {
    pub fn need(&self, objects: &Objects) -> Need {
        match self {
            Request::User { command, .. } => command.need(objects),
            Request::Join(join) => Need::new(Host(join.host.clone()), "join"),
            Request::Report(crate::Report { host, .. })
            | Request::GatewayStatus { host, .. }
            | Request::MayDelete { host, .. } => Need::new(Host(host.clone()), "report"),
            Request::Daemon(report) => match &report.daemon {
                Daemon::Agent(host) | Daemon::Gateway(host) => Need::new(Host(host.clone()), "report"),
                Daemon::Controller(_) | Daemon::Endpoint(_) => Need::new(Controller, "report"),
            },
            Request::AcquireLease { .. }
            | Request::RaiseLease { .. }
            | Request::Operate(_)
            | Request::TakeTicket { .. }
            | Request::Destroy { .. } => Need::new(OperatorHost, "operate"),
            Request::SetEndpoint { .. }
            | Request::AdvanceRollouts
            | Request::Review(_)
            | Request::PublishTrust { .. }
            | Request::AdvanceUpgrade(_)
            | Request::NoteState { .. }
            | Request::NoteMoved { .. }
            | Request::NoteShown { .. }
            | Request::NoteUsersSaved { .. }
            | Request::Audit { .. }
            | Request::ShowStranger(..)
            | Request::KeepSalvage { .. }
            | Request::BeginCopy(_)
            | Request::Convert(_)
            | Request::CheckRecords => Need::new(Controller, "control"),
        }
    }
}

impl Command {
    /// Every command is audited, but for its dry run.
    pub fn need(&self, objects: &Objects) -> Need {
        let pause = Need::new(Operate, "pause");
        let scale = |size: Option<u32>| {
            Need::new(Operate, "scale").of(size.map_or(String::new(), |it| format!("to {it} members")))
        };
        match self {
            Command::Forced(command) | Command::Rollout { command, .. } | Command::With { command, .. } => {
                command.need(objects)
            }
            Command::Apply { manifests, .. } => need_to_apply(manifests, objects),
            Command::Relabel { manifest, .. } => need_to_apply(std::slice::from_ref(manifest), objects),
            Command::Scale { cluster, scale: to } => scale(Some(to.members)).on(cluster),
            Command::Replace { cluster, members } => {
                Need::new(Operate, "replace").on(cluster).of(members.join(", "))
            }
            Command::Cancel { cluster } => need_to_cancel(&Selection::Named(vec![cluster.clone()]), objects),
            Command::BackUp { cluster, to, take_over: true } => Need::new(Entrust, "backup create")
                .on(cluster)
                .of(format!("--take-over {}", shown(to.as_deref().unwrap_or_default()))),
            Command::DisownBackups { cluster } => Need::new(Administer, "up").on(cluster).of("--from-copy"),
            Command::BackUp { cluster, to: None, .. } => Need::new(Operate, "backup create").on(cluster),
            Command::BackUp { cluster, to: Some(to), .. } => {
                Need::new(Entrust, "backup create").on(cluster).of(shown(to))
            }
            // It reads any cluster's backup, with the hosts' credentials.
            Command::Restore { manifest, restore, .. } => Need::new(Entrust, "restore").of(format!(
                "{} from {}",
                manifest.metadata.name,
                shown(&restore.from)
            )),
            Command::Pause { cluster, paused: true } => pause.on(cluster),
            Command::Pause { cluster, paused: false } => {
                need_to_resume(&Selection::Named(vec![cluster.clone()]), objects)
            }
            Command::Each { clusters, action } => match action {
                Action::Scale(resize) if resize.retire.is_some() => scale(resize.size()),
                Action::Scale(resize) => scale(resize.size()).on_all(clusters),
                Action::Rebalance => Need::new(Operate, "rebalance").on_all(clusters),
                Action::Cancel => need_to_cancel(clusters, objects),
                Action::Undo { change } => need_to_undo(clusters, *change, objects),
                Action::Pause => pause.on_all(clusters),
                Action::Resume => need_to_resume(clusters, objects),
            },
            Command::SpreadClients { clusters } => Need::new(Operate, "rebalance").on_all(clusters),
            Command::Retire { hosts, undo } => {
                Need::new(Operate, if *undo { "retire --undo" } else { "retire" }).of(hosts.join(", "))
            }
            Command::Maintenance { hosts, .. } => Need::new(Operate, "maintenance").of(hosts.join(", ")),
            Command::Label { hosts, .. } => Need::new(Operate, "label").of(hosts.join(", ")),
            Command::Cordon { host } => Need::new(Operate, "cordon").of(host),
            Command::DeletePods { pods, .. } => match pods {
                PodSelection::All => Need::new(Operate, "delete pods").of("all"),
                PodSelection::Named(pods) => Need::new(Operate, "delete pods").on_members(pods),
            },
            Command::Note { cluster, reason, .. } => Need::new(Operate, "note").on(cluster).of(reason),
            Command::Forget { hosts } => Need::new(Administer, "forget").of(hosts.join(", ")),
            Command::KeepVolumes { cluster, .. }
            | Command::RaiseLineage { cluster, .. }
            | Command::Recall { cluster, .. } => Need::new(Administer, "recover").on(cluster).of("a step"),
            Command::DeleteCluster { cluster, destroy_data } => Need::new(Administer, "delete cluster")
                .on(cluster)
                .of(if destroy_data.is_some() { "--destroy-data" } else { "" }),
            Command::Upgrade(command) => match command {
                UpgradeCommand::To { release, .. } => Need::new(Entrust, "upgrade").of(release),
                UpgradeCommand::RollBack => Need::new(Entrust, "upgrade --rollback"),
                UpgradeCommand::Finalize => Need::new(Entrust, "upgrade --finalize"),
            },
            Command::User { cluster, user, change } => {
                let action = match change {
                    UserChange::Add { .. } => "user add",
                    UserChange::Remove => "user remove",
                    UserChange::Rotate { .. } => "user rotate",
                    UserChange::EndOverlap => "user rotate --finish",
                };
                Need::new(Entrust, action).on(cluster).of(user)
            }
            Command::Token(command) => match command {
                TokenCommand::Create { grant, .. } => {
                    Need::new(Entrust, "token create").of(format!("{}, as {}", grant.name, grant.role))
                }
                TokenCommand::CreateForGateways { name, scope, .. } => {
                    let users = crate::words::list(&scope.users);
                    Need::new(Entrust, "token create")
                        .of(format!("{name}, as gateway of {} for {users}", scope.cluster))
                }
                TokenCommand::Revoke { name } => Need::new(Entrust, "token revoke").of(name),
            },
        }
    }
}

/// One that will be refused may have a secret in it.
fn shown(url: &str) -> &str {
    ebb_protocol::backup::Location::parse(url).map_or("a malformed URL", |_| url)
}

/// Lifting a halt lets all of its rollout go on.
fn need_to_resume(clusters: &Selection, objects: &Objects) -> Need {
    let mut names =
        Vec::from_iter(objects.clusters.keys().filter(|it| includes(clusters, it, objects)).cloned());
    let mut need = Need::new(Operate, "resume").on_all(clusters);
    for (name, rollout) in &objects.rollouts {
        let is_named = matches!(clusters, Selection::Named(names) if names.contains(name));
        if is_named || rollout.halt.as_ref().is_some_and(|it| includes(clusters, &it.cluster, objects)) {
            if need_to_cancel(&Selection::Named(vec![name.clone()]), objects).extent == Extent::Installation {
                return Need::new(Operate, "resume").of(name);
            }
            names.push(name.clone());
            need = need.on_all(&Selection::Named(names.clone()));
        }
    }
    need
}

fn includes(clusters: &Selection, cluster: &String, objects: &Objects) -> bool {
    match clusters {
        Selection::All => true,
        Selection::Named(names) => names.contains(cluster),
        Selection::Labelled(selector) => {
            objects.clusters.get(cluster).is_some_and(|it| selects(selector, &it.metadata.labels) == Ok(true))
        }
    }
}

/// Cancelling a rollout takes what it took to begin it.
fn need_to_cancel(clusters: &Selection, objects: &Objects) -> Need {
    let mut need = Need::new(Operate, "cancel").on_all(clusters);
    for (rollout, step) in
        objects.rollouts.iter().flat_map(|(name, it)| it.open_steps().map(move |it| (name, it)))
    {
        let is_selected = includes(clusters, &step.cluster, objects)
            || matches!(clusters, Selection::Named(names) if names.contains(rollout));
        match &step.change {
            _ if !is_selected => {}
            StepChange::Upgrade => return Need::new(Entrust, "cancel").of(rollout),
            StepChange::Scale(Resize { retire: None, .. })
            | StepChange::Apply(_)
            | StepChange::Rebalance
            | StepChange::Undo(_) => {}
            StepChange::Scale(_) | StepChange::Vacate(_) => need = Need::new(Operate, "cancel").of(rollout),
        }
    }
    need
}

/// Taking hosts back concerns every cluster.
fn need_to_undo(clusters: &Selection, number: Option<u64>, objects: &Objects) -> Need {
    let need = Need::new(Operate, "undo");
    let given = match clusters {
        Selection::Named(names) => names.clone(),
        _ => objects.clusters.keys().filter(|it| includes(clusters, it, objects)).cloned().collect(),
    };
    let changes = Vec::from_iter(given.iter().flat_map(|name| objects.changes_to_undo(name, number)));
    if changes.iter().any(|(_, change)| change.is_some_and(|it| !it.retired.is_empty())) {
        return need.of(format!("{}, with retired hosts", given.join(", ")));
    }
    need.on_all(&Selection::Named(changes.into_iter().map(|(name, _)| name.into()).collect()))
}

fn need_to_apply(manifests: &[Manifest], objects: &Objects) -> Need {
    let right = |Manifest { metadata, spec, .. }: &Manifest| {
        right_to_change(
            objects.clusters.get(&metadata.name).map_or(&ClusterSpec::new(0), |it| &it.spec),
            spec,
        )
    };
    let rights = Vec::from_iter(manifests.iter().map(right));
    let highest = [Entrust, Administer].into_iter().find(|it| rights.contains(it)).unwrap_or(Operate);
    let specs = manifests.iter().map(|it| (it.metadata.name.clone(), it.metadata.labels.clone()));
    Need { extent: Extent::Specs(specs.collect()), ..Need::new(highest, "apply") }
}

fn right_to_change(old: &ClusterSpec, new: &ClusterSpec) -> Right {
    let ClusterSpec {
        deletion_protection,
        tls,
        backup,
        // An operator may change the rest.
        members: _,
        zones: _,
        host_selector: _,
        coordinators: _,
        coordinator_zones: _,
        shards: _,
        min_members: _,
        headroom: _,
        volume_size: _,
        drain_rate: _,
        window: _,
        max_p99: _,
        hold: _,
        autoscale: _,
        replace_after: _,
        once_window: _,
        config: _,
    } = new;
    let [was, is] = [&old.backup, backup].map(|it| it.as_ref().map(|it| (&it.to, it.keep)).unzip());
    if was.0 != is.0 {
        Entrust
    } else if is.1 < was.1 || (old.deletion_protection && !deletion_protection || old.tls != *tls) {
        Administer
    } else {
        Operate
    }
}

impl Query {
    pub fn need(&self) -> Need {
        match self {
            Query::Ping | Query::CheckVersion(_) => Need::new(Connect, "connect").filtered(),
            Query::Hosts
            | Query::Pods
            | Query::Volumes
            | Query::Clusters
            | Query::Rollouts
            | Query::Upgrade
            | Query::Fleet
            | Query::EndpointIps
            | Query::Select(Selection::All) => Need::new(View, "get").filtered(),
            Query::Select(clusters) => Need::new(View, "get").on_all(clusters),
            Query::Tokens => Need::new(View, "get tokens"),
            Query::Audit { .. } => Need::new(View, "audit").filtered(),
            Query::Events { cluster: None, .. } => Need::new(View, "events").filtered(),
            Query::Events { cluster: Some(cluster), .. } => Need::new(View, "events").on(cluster),
            Query::Status { cluster } | Query::NextStatus { cluster, .. } => {
                Need::new(View, "status").on(cluster)
            }
            Query::Compare { cluster } => Need::new(Operate, "compare").on(cluster).audited(),
            Query::Shards { cluster } => Need::new(View, "shards").on(cluster),
            Query::Ledger { cluster } => Need::new(View, "ledger").on(cluster),
            Query::History { cluster: Some(cluster) } => Need::new(View, "history").on(cluster),
            Query::History { cluster: None } => Need::new(View, "history").filtered(),
            Query::Plan(Selection::All) => Need::new(View, "plan").filtered(),
            Query::Plan(clusters) => Need::new(View, "plan").on_all(clusters),
            Query::Log { pod, .. } => Need::new(View, "logs").on_members(std::slice::from_ref(pod)),
            Query::Users { cluster } => Need::new(View, "user list").on(cluster),
            Query::Clients { cluster } => Need::new(View, "clients").on(cluster),
            // Keys are data, so a viewer gets these without them.
            Query::Slowlog { cluster, .. } => Need::new(View, "slowlog").on(cluster),
            Query::Diagnose { cluster, .. } => Need::new(View, "diagnose").on(cluster),
            Query::Top { cluster, by } => {
                Need::new(if matches!(by, Grouping::Key | Grouping::Tag) { Operate } else { View }, "top")
                    .on(cluster)
            }
            Query::KillClient { cluster, id } => {
                Need::new(Operate, "clients --kill").on(cluster).of(id).audited()
            }
            Query::UiLink => Need::new(Page, "ui").filtered().audited(),
            Query::Endpoint { cluster } => Need::new(Administer, "endpoint").on(cluster).audited(),
            Query::Export { cluster, .. } => Need::new(Administer, "export").on(cluster).audited(),
            Query::ExportPage { cluster, .. } => Need::new(Administer, "export").on(cluster),
            Query::Recover { cluster, request, .. } => {
                Need { is_audited: !request.dry_run, ..Need::new(Administer, "recover").on(cluster) }
            }
            Query::Changes { filter, .. } => match filter {
                // A token gets it without the secrets.
                Filter::All => Need::new(View, "watch"),
                Filter::Host(host) => Need::new(Host(host.clone()), "watch"),
                Filter::Upgrade => Need::new(AnyHost, "watch"),
                Filter::Endpoints => Need::new(Controller, "watch"),
            },
            Query::LogRequests { host } => Need::new(Host(host.clone()), "report"),
            Query::GatewayMetrics(report) => match &report.from {
                GatewayName::Host(host) => Need::new(Host(host.clone()), "report"),
                GatewayName::Endpoint(_) | GatewayName::Local(_) => Need::new(Controller, "report"),
            },
            Query::LocalGateway(call) => Need::new(Serve, "gateway").on(&call.cluster),
            // An answer's id is random, and only its host was told it.
            Query::WantsProgram(_)
            | Query::Viewers
            | Query::Destroyed(_)
            | Query::LogAnswer { .. }
            | Query::Findings { .. } => Need::new(AnyHost, "report"),
            Query::Metrics(_) => Need::new(OperatorHost, "operate"),
        }
    }
}

impl ControllerCall {
    pub fn need(&self) -> Need {
        match self {
            ControllerCall::AwaitLead { .. } => Need::new(Connect, "connect").filtered(),
            ControllerCall::List => Need::new(View, "get").filtered(),
            ControllerCall::Identity => Need::new(Entrust, "up --join").audited(),
            ControllerCall::Add(place) => Need::new(Entrust, "up --join").of(place.address).audited(),
            ControllerCall::Forget(name) => Need::new(Administer, "forget --controller").of(name).audited(),
            ControllerCall::Inspect | ControllerCall::Recover { .. } => {
                Need::new(Controller, "up --recover-controllers")
            }
            ControllerCall::Admit(..) | ControllerCall::Share => Need::new(Controller, "control"),
        }
    }
}
