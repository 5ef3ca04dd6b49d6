//! What `kubectl` asks before anything else: which resources there are, and what can be done to them.

use serde_json::{Value, json};

pub const PODS: &str = "/api/v1/namespaces/default/pods";
pub const CLUSTERS: &str = "/apis/ebb/v1/clusters";

const READ: [&str; 3] = ["get", "list", "watch"];

/// Each path, with what it always answers.
pub fn documents() -> Vec<(&'static str, Value)> {
    // Without `policy`, the `drain` of `kubectl` 1.20 deletes pods instead of evicting them.
    let groups = ["ebb", "policy"].map(|name| {
        let version = json!({"groupVersion": format!("{name}/v1"), "version": "v1"});
        json!({"name": name, "versions": [version], "preferredVersion": version})
    });
    let budgets = resource("poddisruptionbudgets", "PodDisruptionBudget", &["pdb"], &[]);
    let no_budgets = json!({"kind": "PodDisruptionBudgetList", "apiVersion": "policy/v1", "items": []});
    let version = format!("v1.34.0+ebb.{}", ebb_protocol::format::build().version);
    vec![
        ("/version", json!({"major": "1", "minor": "34", "gitVersion": version})),
        ("/api", json!({"kind": "APIVersions", "versions": ["v1"]})),
        ("/apis", json!({"kind": "APIGroupList", "apiVersion": "v1", "groups": groups})),
        ("/api/v1", core_resources()),
        ("/apis/policy/v1", resource_list("policy/v1", &[budgets])),
        ("/apis/policy/v1/poddisruptionbudgets", no_budgets),
        ("/apis/ebb/v1", ebb_resources()),
        (
            "/api/v1/namespaces/default",
            json!({"kind": "Namespace", "apiVersion": "v1", "metadata": {"name": "default"}}),
        ),
        ("/openapi/v3", json!({"paths": {"apis/ebb/v1": {"serverRelativeURL": "/openapi/v3/apis/ebb/v1"}}})),
        ("/openapi/v3/apis/ebb/v1", open_api()),
    ]
}

fn resource(name: &str, kind: &str, short_names: &[&str], writes: &[&str]) -> Value {
    json!({
        "name": name,
        "singularName": kind.to_lowercase(),
        "kind": kind,
        "namespaced": kind == "Pod",
        "shortNames": short_names,
        // `kubectl delete all -n OTHER` would take anything in this category that has no namespace.
        "categories": if kind == "Pod" { ["all"].as_slice() } else { &[] },
        "verbs": ([&READ, writes].concat()),
    })
}

fn resource_list(group_version: &str, resources: &[Value]) -> Value {
    json!({"kind": "APIResourceList", "apiVersion": "v1", "groupVersion": group_version, "resources": resources})
}

fn core_resources() -> Value {
    let log =
        json!({"name": "pods/log", "singularName": "", "kind": "Pod", "namespaced": true, "verbs": ["get"]});
    let eviction = json!({
        "name": "pods/eviction", "singularName": "", "namespaced": true, "verbs": ["create"],
        "group": "policy", "version": "v1", "kind": "Eviction",
    });
    resource_list(
        "v1",
        &[
            resource("pods", "Pod", &["po"], &["delete"]),
            log,
            eviction,
            resource("nodes", "Node", &["no"], &["patch"]),
        ],
    )
}

fn ebb_resources() -> Value {
    let clusters = resource("clusters", "Cluster", &[], &["create", "update", "patch", "delete"]);
    let scale = json!({
        "name": "clusters/scale", "singularName": "", "namespaced": false, "verbs": ["get", "patch", "update"],
        "group": "autoscaling", "version": "v1", "kind": "Scale",
    });
    resource_list("ebb/v1", &[clusters, scale, resource("volumes", "Volume", &[], &[])])
}

/// Just enough to say that the server validates fields itself, and takes merge patches.
fn open_api() -> Value {
    let patch = json!({
        "x-kubernetes-group-version-kind": {"group": "ebb", "version": "v1", "kind": "Cluster"},
        "parameters": [{"name": "fieldValidation", "in": "query", "schema": {"type": "string"}}],
        "requestBody": {"content": {"application/merge-patch+json": {}}},
        "responses": {"200": {"description": "OK"}},
    });
    json!({
        "openapi": "3.0.0",
        "info": {"title": "Ebb", "version": "v1"},
        "paths": {"/apis/ebb/v1/clusters/{name}": {"patch": patch}},
        "components": {"schemas": {}},
    })
}

/// Debian 12's `kubectl`, 1.20, applies nothing without this, and reads only protobuf. It has no schemas, and
/// says that clusters and pods take dry runs. The numbers are fields of gnostic's `OpenAPIv2.proto`.
pub fn open_api_v2() -> Vec<u8> {
    /// `inner`, inside messages that each have one field, the outermost first.
    fn nest(fields: &[u8], inner: impl AsRef<[u8]>) -> Vec<u8> {
        // Postcard writes a length as protobuf does.
        let wrap = |inner: Vec<u8>, field: &u8| {
            postcard::to_extend(&inner, vec![field << 3 | 2]).expect("memory takes any bytes")
        };
        fields.iter().rev().fold(inner.as_ref().to_vec(), wrap)
    }
    let path = |(name, group, kind): (&str, &str, &str)| {
        let dry_run = nest(&[8, 1, 2, 3, 4], "dryRun");
        let subject = json!({"group": group, "version": "v1", "kind": kind}).to_string();
        let extension = [nest(&[1], "x-kubernetes-group-version-kind"), nest(&[2, 2], subject)].concat();
        let patch = nest(&[2, 8], [dry_run, nest(&[13], extension)].concat());
        nest(&[2], [nest(&[1], format!("{name}/{{name}}")), patch].concat())
    };
    let paths = [(CLUSTERS, "ebb", "Cluster"), (PODS, "", "Pod")].map(path);
    [nest(&[1], "2.0"), nest(&[8], paths.concat())].concat()
}
