//! `apply`, `scale` and `delete`. Each becomes the command that `ebb` would send, so it meets the same refusals.

use axum::{
    Extension, Json,
    body::Bytes,
    extract::{Path, Query},
    http::{HeaderMap, header},
};
use ebb_api::{
    Action, Command, Error, LAST_APPLIED, Manifest, Need, PodSelection, Right, Scale, Selection, Terms,
    UNDO_ANNOTATION,
};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::answer::{Answer, Warned, not_found, warning_headers};
use crate::backend::Backend;
use crate::gateway_pod::GATEWAY;
use crate::render::Kind;
use crate::{conditions, patch};

const SET_BY_SERVER: [&str; 4] = ["uid", "resourceVersion", "generation", "creationTimestamp"];

#[derive(Deserialize, Default)]
#[serde(rename_all = "camelCase", default)]
pub struct WriteOptions {
    pub dry_run: Option<String>,
    field_manager: String,
    force: bool,
    /// What the handler has found out about the request.
    #[serde(skip)]
    pub terms: Terms,
}

impl WriteOptions {
    /// Returns the request's warnings.
    pub async fn run(&self, app: &impl Backend, command: Command) -> Answer<HeaderMap> {
        let is_by_an_editor = ["kubectl-edit", "kubectl-patch"].contains(&self.field_manager.as_str());
        let terms = Terms { is_edit: self.terms.is_edit || is_by_an_editor, ..self.terms.clone() };
        let command = if self.force && !is_by_an_editor { Command::Forced(command.into()) } else { command };
        let command = if terms == Terms::default() {
            command
        } else {
            Command::With { command: command.into(), terms }
        };
        let outcome = app.command(command, self.dry_run.is_some()).await?;
        let warnings = outcome.warnings.iter().chain(outcome.clusters.iter().flat_map(|it| &it.warnings));
        outcome.unsaved.map_or(Ok(warning_headers(warnings)), |why| Err(Error::failed(why).into()))
    }
}

pub fn current(app: &impl Backend, kind: Kind, name: &str) -> Answer<Value> {
    Ok(kind.get(&app.objects(), name).ok_or_else(|| not_found(kind, name))?.object)
}

fn invalid(error: impl ToString) -> Error {
    Error::invalid(error.to_string())
}

/// The object after a PUT or any kind of PATCH.
pub fn updated(mut object: Value, headers: &HeaderMap, body: &[u8]) -> Answer<Value> {
    let (version, before) = (object["metadata"]["resourceVersion"].clone(), object.clone());
    let content_type =
        headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok()).unwrap_or_default();
    if content_type.contains("apply-patch") {
        let patch: Value = serde_saphyr::from_slice(body).map_err(invalid)?;
        json_patch::merge(&mut object, &patch);
        take_zones_from(&patch, &before, &mut object);
    } else if content_type.contains("json-patch") {
        patch::apply(&mut object, &serde_json::from_slice(body).map_err(invalid)?)?;
    } else if content_type.contains("merge-patch") {
        json_patch::merge(&mut object, &serde_json::from_slice(body).map_err(invalid)?);
        let file = Some(last_applied(&object)).filter(|file| *file != last_applied(&before));
        if let Some(file) = file.and_then(|text| serde_json::from_str(text.as_str()?).ok()) {
            take_zones_from(&file, &before, &mut object);
        }
    } else {
        object = serde_json::from_slice(body).map_err(invalid)?;
    }
    match object.pointer("/metadata/resourceVersion") {
        Some(given) if *given != version => {
            Err(Error::conflict("the object has changed; read it again").into())
        }
        _ => Ok(object),
    }
}

fn last_applied(object: &Value) -> &Value {
    &object["metadata"]["annotations"][LAST_APPLIED]
}

/// An apply leaves the fields that its file doesn't name as they are. But the zones are one field, and those that a scale
/// chose belong to its size.
fn take_zones_from(file: &Value, before: &Value, after: &mut Value) {
    let is_resized = before["spec"]["members"] != after["spec"]["members"];
    match (file.pointer("/spec/zones"), after.pointer_mut("/spec/zones")) {
        (Some(named), Some(zones)) => *zones = named.clone(),
        (None, Some(zones)) if is_resized => *zones = Value::Null,
        _ => {}
    }
}

fn manifest(object: Value) -> Answer<Manifest> {
    Ok(serde_json::from_value(object).map_err(invalid)?)
}

async fn apply(
    app: &impl Backend,
    options: &WriteOptions,
    manifest: Manifest,
    if_generation: Option<u64>,
) -> Answer<Warned> {
    let command = Command::Apply { manifests: vec![manifest.clone()], if_generation };
    store(app, options, manifest, command).await
}

async fn store(
    app: &impl Backend,
    options: &WriteOptions,
    manifest: Manifest,
    command: Command,
) -> Answer<Warned> {
    let warnings = options.run(app, command).await?;
    let stored =
        conditions::complete(app, Kind::Cluster, &manifest.metadata.name).await.map(|item| item.object);
    if options.dry_run.is_none() {
        return Ok((warnings, Json(stored?)));
    }
    // `kubectl diff` compares this with the stored object, so only what the manifest sets may differ.
    let mut object = json!(manifest);
    if let Ok(stored) = stored {
        object["status"] = stored["status"].clone();
        for key in SET_BY_SERVER {
            object["metadata"][key] = stored["metadata"][key].clone();
        }
    }
    Ok((warnings, Json(object)))
}

pub async fn create_cluster<B: Backend>(
    Extension(app): Extension<B>,
    Query(options): Query<WriteOptions>,
    body: Bytes,
) -> Answer<Warned> {
    let manifest = manifest(serde_json::from_slice(&body).map_err(invalid)?)?;
    let generation = match app.objects().clusters.get(&manifest.metadata.name) {
        Some(kept) if kept.requests.deleted => kept.metadata.generation,
        Some(live) => return Err(Error::conflict(format!("cluster {} already exists", live.name())).into()),
        None => 0,
    };
    apply(&app, &options, manifest, Some(generation)).await
}

pub async fn update_cluster<B: Backend>(
    Extension(app): Extension<B>,
    Path(name): Path<String>,
    Query(mut options): Query<WriteOptions>,
    headers: HeaderMap,
    body: Bytes,
) -> Answer<Warned> {
    let creates =
        headers.get(header::CONTENT_TYPE).is_some_and(|value| value == "application/apply-patch+yaml");
    let before = current(&app, Kind::Cluster, &name)
        .or_else(|missing| if creates { Ok(Value::Null) } else { Err(missing) })?;
    if !before.is_null() {
        app.permit(&Need::new(Right::Operate, "apply").on(&name)).await?;
    }
    let generation = before["metadata"]["generation"].as_u64();
    let after = updated(before.clone(), &headers, &body)?;
    let sent: Value = serde_saphyr::from_slice(&body).unwrap_or_default();
    // `kubectl label` sends a patch even if it has nothing to change. Applying the live object would ask for its spec.
    if after == before && sent.is_object() && sent["spec"].is_null() {
        return Ok((HeaderMap::new(), Json(before)));
    }
    // A server-side apply that names no size is no whole file, and takes the rest from the live spec.
    options.terms.is_edit = creates && sent["spec"]["members"].is_null();
    let is_relabelling = only_relabels(&headers, &before, &after);
    let manifest = manifest(after)?;
    if manifest.metadata.name != name {
        return Err(Error::invalid("a cluster cannot be renamed").into());
    }
    if let Some(number) = manifest.metadata.annotations.get(UNDO_ANNOTATION).filter(|_| is_relabelling) {
        let number = number.parse().map_err(|_| {
            invalid(format!("{UNDO_ANNOTATION} is {number:?}; give a number from status.history"))
        })?;
        let (clusters, action) =
            (Selection::Named(vec![name.clone()]), Action::Undo { change: Some(number) });
        let warnings = options.run(&app, Command::Each { clusters, action }).await?;
        return Ok((warnings, Json(current(&app, Kind::Cluster, &name)?)));
    }
    if is_relabelling {
        let command = Command::Relabel { manifest: Box::new(manifest.clone()), if_generation: generation };
        return store(&app, &options, manifest, command).await;
    }
    apply(&app, &options, manifest, generation).await
}

/// A whole file asks for its spec, even if only its annotations are new.
fn only_relabels(headers: &HeaderMap, before: &Value, after: &Value) -> bool {
    let content_type = headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok());
    content_type.is_some_and(|it| it.contains("-patch+json"))
        && (&before["spec"], last_applied(before)) == (&after["spec"], last_applied(after))
        && before["metadata"] != after["metadata"]
}

fn scale_of(app: &impl Backend, name: &str) -> Answer<Value> {
    let cluster = current(app, Kind::Cluster, name)?;
    let metadata = &cluster["metadata"];
    Ok(json!({
        "apiVersion": "autoscaling/v1",
        "kind": "Scale",
        "metadata": {"name": name, "resourceVersion": metadata["resourceVersion"], "generation": metadata["generation"]},
        "spec": {"replicas": cluster["spec"]["members"]},
        "status": {"replicas": cluster["status"]["members"]},
    }))
}

pub async fn get_scale<B: Backend>(Extension(app): Extension<B>, Path(name): Path<String>) -> Answer {
    scale_of(&app, &name).map(Json)
}

pub async fn update_scale<B: Backend>(
    Extension(app): Extension<B>,
    Path(name): Path<String>,
    Query(options): Query<WriteOptions>,
    headers: HeaderMap,
    body: Bytes,
) -> Answer<Warned> {
    let before = scale_of(&app, &name)?;
    let if_generation = before["metadata"]["generation"].as_u64();
    let wanted = updated(before, &headers, &body)?;
    // Go leaves a count of zero out.
    let members = wanted.pointer("/spec/replicas").map_or(Ok(0), u32::deserialize).map_err(invalid)?;
    let scale = Scale { members, if_generation, ..Default::default() };
    let warnings = options.run(&app, Command::Scale { cluster: name.clone(), scale }).await?;
    Ok((warnings, Json(scale_of(&app, &name)?)))
}

pub async fn delete<B: Backend>(
    kind: Kind,
    Extension(app): Extension<B>,
    Path(name): Path<String>,
    Query(mut options): Query<WriteOptions>,
    body: Bytes,
) -> Answer {
    if kind == Kind::Pod && name.starts_with(GATEWAY) {
        let advice = "a gateway goes only with its node's data; drain the node without --disable-eviction";
        return Err(Error::refused(advice).into());
    }
    let object = current(&app, kind, &name)?;
    // A deletion's options come in its body.
    let in_body: Value = serde_json::from_slice(&body).unwrap_or_default();
    options.dry_run = options.dry_run.or(in_body["dryRun"][0].as_str().map(Into::into));
    if in_body["preconditions"].get("uid").is_some_and(|uid| *uid != object["metadata"]["uid"]) {
        return Err(Error::conflict(format!("{name} has another uid now")).into());
    }
    let command = match kind {
        Kind::Pod => Command::DeletePods { pods: PodSelection::Named(vec![name]), new_addresses: false },
        Kind::Cluster => Command::DeleteCluster { cluster: name, destroy_data: None },
        Kind::Node | Kind::Volume => return read_only(kind, Path(name)).await,
    };
    options.run(&app, command).await?;
    Ok(Json(object))
}

pub async fn read_only(kind: Kind, Path(name): Path<String>) -> Answer {
    let cluster = ebb_api::split_member_name(&name).map_or("CLUSTER", |(cluster, _)| cluster);
    let reason = match kind {
        Kind::Volume => format!(
            "volume {name} is destroyed only after a fresh proof that its data has 3 full replicas elsewhere; \
             use `ebb replace {cluster} {name}`, or scale the cluster down"
        ),
        Kind::Node => format!("nodes belong to their agents; use `ebb retire {name}` or `ebb forget {name}`"),
        Kind::Pod | Kind::Cluster => "pods follow their cluster's spec; change that instead".into(),
    };
    Err(Error::refused(reason).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_patch_of_nothing_but_metadata_is_a_relabelling() {
        let object = |members: u32, note: &str, file: &str| {
            let annotations = json!({"note": note, LAST_APPLIED: file});
            json!({"metadata": {"annotations": annotations}, "spec": {"members": members}})
        };
        let relabels = |content_type: &str, after| {
            let headers = HeaderMap::from_iter([(header::CONTENT_TYPE, content_type.parse().unwrap())]);
            only_relabels(&headers, &object(5, "old", "old"), &after)
        };
        let patch = "application/merge-patch+json";
        assert!(relabels(patch, object(5, "new", "old")));
        assert!(!relabels(patch, object(5, "new", "new")) && !relabels(patch, object(6, "new", "old")));
        for whole in ["application/json", "application/apply-patch+yaml"] {
            assert!(!relabels(whole, object(5, "new", "old")));
        }
    }
}
