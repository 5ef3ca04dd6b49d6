//! Ebb's objects in the shapes that Kubernetes tools expect.

use ebb_api::{Change, Cluster, Host, Metadata, Objects, Pod, Size, Volume, ZONE_LABEL, in_member_order};
use jiff::Timestamp;
use serde_json::{Value, json};

const CLUSTER_LABEL: &str = "ebb/cluster";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Pod,
    Node,
    Volume,
    Cluster,
}

/// An object, and its row in `kubectl get`.
pub struct Rendered {
    pub object: Value,
    cells: Vec<Value>,
}

/// A watch's event: its type, and its object.
pub type Event = (&'static str, Rendered);

/// A change in the store.
pub struct Logged<'a> {
    pub version: u64,
    pub change: &'a Change,
    pub created: bool,
    /// For a removal, the object that was removed, as a change that sets it.
    pub removed: Option<&'a Change>,
}

impl Rendered {
    pub fn name(&self) -> &str {
        self.object["metadata"]["name"].as_str().unwrap_or_default()
    }

    /// The one that it is, or belongs to.
    pub fn cluster(&self) -> Option<&str> {
        let is_cluster = self.object["kind"] == "Cluster";
        if is_cluster { Some(self.name()) } else { self.object["metadata"]["labels"][CLUSTER_LABEL].as_str() }
    }

    /// Sets a cluster's phase, in its object and its row.
    pub fn set_phase(&mut self, phase: String) {
        self.object["status"]["phase"] = phase.clone().into();
        self.set_cell(Kind::Cluster, "Phase", phase.into());
    }

    pub fn set_cell(&mut self, kind: Kind, heading: &str, value: Value) {
        let column = kind.columns().split(' ').position(|column| column == heading);
        self.cells[column.expect("its kind has that column")] = value;
    }
}

impl Kind {
    pub fn name(self) -> String {
        format!("{self:?}")
    }

    pub fn api_version(self) -> &'static str {
        match self {
            Kind::Pod | Kind::Node => "v1",
            Kind::Volume | Kind::Cluster => "ebb/v1",
        }
    }

    /// Those before the bar are always shown, and the rest with `-o wide`.
    fn columns(self) -> &'static str {
        match self {
            Kind::Pod => "Name Ready Status Restarts Zone Age | Address Node Pid",
            Kind::Node => "Name Status Zone Age Members Clients Safe-To-Stop Version | IP Pid",
            Kind::Volume => "Name Cluster Node Zone Size Age | Path",
            Kind::Cluster => "Name Desired Members Generation Phase Age | Endpoint",
        }
    }

    pub fn list(self, objects: &Objects) -> Vec<Rendered> {
        match self {
            Kind::Pod => in_member_order(&objects.pods).map(|it| pod(objects, it)).collect(),
            Kind::Volume => in_member_order(&objects.volumes).map(volume).collect(),
            Kind::Node => objects.hosts.keys().filter_map(|name| self.get(objects, name)).collect(),
            Kind::Cluster => objects.clusters.keys().filter_map(|name| self.get(objects, name)).collect(),
        }
    }

    pub fn get(self, objects: &Objects, name: &str) -> Option<Rendered> {
        match self {
            Kind::Pod => objects.pods.get(name).map(|it| pod(objects, it)),
            Kind::Volume => objects.volumes.get(name).map(volume),
            Kind::Node => objects.hosts.get(name).filter(|host| !host.forgotten).map(node),
            Kind::Cluster => objects
                .clusters
                .get(name)
                .filter(|found| !found.requests.deleted)
                .map(|found| cluster(objects, found)),
        }
    }

    /// A pod's phase follows its host's readiness, so a host's change is one of its pods too.
    pub fn events(self, objects: &Objects, logged: &Logged) -> Vec<Event> {
        let (Kind::Pod, Change::Host(host, _)) = (self, logged.change) else {
            return Vec::from_iter(self.event(objects, logged));
        };
        // One that has changed since comes in its turn.
        let is_due = |it: &&Pod| it.host == *host && it.metadata.resource_version < logged.version;
        let modified = |it| {
            let mut rendered = pod(objects, it);
            rendered.object["metadata"]["resourceVersion"] = logged.version.to_string().into();
            ("MODIFIED", rendered)
        };
        objects.pods.values().filter(is_due).map(modified).collect()
    }

    /// The type and the object of the watch event for a change, if it is one of this kind.
    fn event(self, objects: &Objects, logged: &Logged) -> Option<Event> {
        let (mut rendered, hidden) = match (self, logged.removed.unwrap_or(logged.change)) {
            (Kind::Pod, Change::Pod(_, Some(changed))) => (pod(objects, changed), false),
            (Kind::Volume, Change::Volume(_, Some(changed))) => (volume(changed), false),
            (Kind::Node, Change::Host(_, Some(changed))) => (node(changed), changed.forgotten),
            (Kind::Cluster, Change::Cluster(_, Some(changed))) => {
                (cluster(objects, changed), changed.requests.deleted)
            }
            _ => return None,
        };
        rendered.object["metadata"]["resourceVersion"] = logged.version.to_string().into();
        let gone = hidden || logged.removed.is_some();
        Some((
            if gone {
                "DELETED"
            } else if logged.created {
                "ADDED"
            } else {
                "MODIFIED"
            },
            rendered,
        ))
    }

    pub fn as_list(self, items: Vec<Rendered>, version: u64) -> Value {
        let items: Vec<_> = items.into_iter().map(|item| item.object).collect();
        let metadata = json!({"resourceVersion": version.to_string()});
        json!({"kind": self.name() + "List", "apiVersion": self.api_version(), "metadata": metadata, "items": items})
    }

    pub fn as_table(self, items: Vec<Rendered>, version: u64) -> Value {
        let columns = self.columns().split('|').enumerate().flat_map(|(priority, names)| {
            names.split_whitespace().map(move |name| {
                let format = if name == "Name" { "name" } else { "" };
                json!({"name": name, "type": "string", "format": format, "description": "", "priority": priority})
            })
        });
        let rows = items.into_iter().map(|item| json!({"cells": item.cells, "object": item.object}));
        json!({
            "kind": "Table",
            "apiVersion": "meta.k8s.io/v1",
            "metadata": {"resourceVersion": version.to_string()},
            "columnDefinitions": columns.collect::<Vec<_>>(),
            "rows": rows.collect::<Vec<_>>(),
        })
    }

    fn render(
        self,
        metadata: &Metadata,
        labels: &[(&str, &str)],
        spec: Value,
        status: Value,
        cells: Value,
    ) -> Rendered {
        let mut shown = json!(metadata);
        shown["resourceVersion"] = metadata.resource_version.to_string().into();
        shown["creationTimestamp"] = format!("{:.0}", metadata.creation_timestamp).into();
        labels.iter().for_each(|&(key, value)| shown["labels"][key] = value.into());
        if self == Kind::Pod {
            shown["namespace"] = "default".into();
        }
        let object = json!({"apiVersion": self.api_version(), "kind": self.name(), "metadata": shown, "spec": spec, "status": status});
        Rendered { object, cells: cells.as_array().cloned().unwrap_or_default() }
    }
}

fn condition(name: &str, holds: bool) -> Value {
    json!([{"type": name, "status": if holds { "True" } else { "False" }}])
}

fn age(metadata: &Metadata) -> String {
    match Timestamp::now().duration_since(metadata.creation_timestamp).as_secs().max(0) {
        seconds @ ..120 => format!("{seconds}s"),
        seconds @ ..7_200 => format!("{}m", seconds / 60),
        seconds @ ..172_800 => format!("{}h", seconds / 3_600),
        seconds => format!("{}d", seconds / 86_400),
    }
}

fn pod(objects: &Objects, pod: &Pod) -> Rendered {
    let Pod { metadata, host, zone, status, .. } = pod;
    let role = if pod.cluster().is_some() { "member" } else { "operator" };
    let mut labels = vec![("ebb/role", role), (ZONE_LABEL, zone)];
    labels.extend(pod.cluster().map(|cluster| (CLUSTER_LABEL, cluster)));
    let is_known = objects.is_attended(pod);
    let pid = status.pid.filter(|_| is_known);
    let running = pid.is_some();
    let (phase, shown) = match &status.last_exit {
        _ if !is_known => ("Unknown", "Unknown"),
        _ if running => ("Running", "Running"),
        Some(_) => ("Running", "CrashLoopBackOff"),
        None => ("Pending", "Pending"),
    };
    let state = if running {
        json!({"running": {"startedAt": status.started_at}})
    } else {
        json!({"waiting": {"reason": shown}})
    };
    let container = json!({
        "name": role, "state": state, "image": "ebb", "imageID": "", "ready": running, "restartCount": status.restarts,
    });
    let ready = format!("{}/1", u8::from(running));
    let mut rendered = Kind::Pod.render(
        metadata,
        &labels,
        json!({"nodeName": host, "containers": [{"name": role, "image": "ebb"}]}),
        json!({
            "phase": phase,
            "podIP": status.address.map(|address| address.ip()),
            "conditions": condition("Ready", running),
            "containerStatuses": [container],
        }),
        json!([metadata.name, ready, shown, status.restarts, zone, age(metadata), status.address, host, pid]),
    );
    // `kubectl drain` refuses a pod that nothing would recreate.
    let cluster = pod.cluster().and_then(|name| objects.clusters.get(name));
    let (kind, owner) = cluster.map_or(("Orchestrator", metadata), |it| ("Cluster", &it.metadata));
    rendered.object["metadata"]["ownerReferences"] = json!([{"apiVersion": "ebb/v1", "kind": kind, "name": owner.name, "uid": owner.uid, "controller": true}]);
    rendered
}

/// A host's gateway, as a pod of this name.
pub fn gateway(host: &Host, name: String) -> Rendered {
    let (Host { metadata: node, zone, ip, .. }, metadata) =
        (host, Metadata { name, ..host.metadata.clone() });
    let mut rendered = Kind::Pod.render(
        &metadata,
        &[("ebb/role", "gateway"), (ZONE_LABEL, zone)],
        json!({"nodeName": node.name, "containers": [{"name": "gateway", "image": "ebb"}]}),
        json!({"phase": "Running", "podIP": ip, "conditions": condition("Ready", true)}),
        json!([metadata.name, "1/1", "Running", 0, zone, age(node), ip, node.name, null]),
    );
    rendered.object["metadata"]["ownerReferences"] =
        json!([{"apiVersion": "v1", "kind": "Node", "name": node.name, "uid": node.uid, "controller": true}]);
    rendered
}

/// Without what only a judgement of the host says.
fn node(host: &Host) -> Rendered {
    let Host { metadata, zone, ip, pid, ready, retiring, .. } = host;
    let mut shown = vec![if *ready { "Ready" } else { "NotReady" }];
    shown.extend(host.cordoned.then_some("SchedulingDisabled"));
    shown.extend(retiring.then_some("Retiring"));
    shown.extend(host.in_maintenance(Timestamp::now()).then_some("Maintenance"));
    Kind::Node.render(
        metadata,
        &[(ZONE_LABEL, zone)],
        json!({"unschedulable": *retiring || host.cordoned}),
        json!({"conditions": condition("Ready", *ready), "addresses": [{"type": "InternalIP", "address": ip}]}),
        json!([metadata.name, shown.join(","), zone, age(metadata), "", "", "", host.version, ip, pid]),
    )
}

fn volume(volume: &Volume) -> Rendered {
    let Volume { metadata, cluster, host, zone, path, .. } = volume;
    let size = Size(volume.size);
    Kind::Volume.render(
        metadata,
        &[(CLUSTER_LABEL, cluster), (ZONE_LABEL, zone)],
        json!({"cluster": cluster, "member": metadata.name, "nodeName": host, "size": size, "path": path}),
        json!({}),
        json!([metadata.name, cluster, host, zone, size, age(metadata), path]),
    )
}

/// Without its phase and conditions, which the store doesn't hold.
fn cluster(objects: &Objects, cluster: &Cluster) -> Rendered {
    let Cluster { metadata, spec, endpoint, .. } = cluster;
    const CHANGES_SHOWN: usize = 5;
    let (members, history) =
        (objects.volumes_of(cluster.name()).count(), ebb_plan::history_rows(objects, cluster));
    // 0.6.0 stored this annotation if a file had it, and the next patch would pass for a request.
    let mut metadata = metadata.clone();
    metadata.annotations.remove(ebb_api::UNDO_ANNOTATION);
    let metadata = &metadata;
    Kind::Cluster.render(
        metadata,
        &[],
        json!(spec),
        json!({"members": members, "history": history[history.len().saturating_sub(CHANGES_SHOWN)..]}),
        json!([metadata.name, spec.members, members, metadata.generation, "", age(metadata), endpoint]),
    )
}
