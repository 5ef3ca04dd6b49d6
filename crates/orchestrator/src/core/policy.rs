//! Whether a grant meets a need.

use std::collections::BTreeMap;

use ebb_api::{
    CallerRole, Error, ErrorKind, Extent, Grant, Need, OPERATOR_POD, Objects, Result, Right, Selection,
    StepChange,
};

use super::clusters_in;

/// What any controller can tell without the store.
pub fn check_right(grant: &Grant, need: &Need) -> Result<()> {
    if grant.has(&need.right) {
        return Ok(());
    }
    let needed = match &need.right {
        Right::Connect | Right::Page | Right::View => "a viewer's token".into(),
        Right::Operate => "an operator's token".into(),
        Right::Administer | Right::Entrust => "an admin's token".into(),
        Right::Join => "a token with the role join".into(),
        Right::AnyHost | Right::OperatorHost => "a host's identity".into(),
        Right::Host(name) => format!("the identity of host {name}"),
        Right::Serve => {
            "a token from `ebb token create NAME --role gateway --cluster CLUSTER --user USER`".into()
        }
        Right::Controller => "a control machine's identity".into(),
    };
    let Grant { name, role, .. } = grant;
    // Outside the page, its key is no credential at all.
    let kind = if *role == CallerRole::Page { ErrorKind::Unauthorized } else { ErrorKind::Refused };
    Err(Error::new(kind, format!("{name} has the role {role}, and this `{}` needs {needed}", need.action)))
}

pub fn check(grant: &Grant, need: &Need, objects: &Objects) -> Result<()> {
    check_right(grant, need)?;
    let has_operator = || objects.pods.get(OPERATOR_POD).is_some_and(|pod| pod.host == grant.name);
    if need.right == Right::OperatorHost && grant.role == CallerRole::Host && !has_operator() {
        return Err(Error::new(ErrorKind::Fenced, "this operator's pod has been deleted"));
    }
    let Some(selector) = &grant.selector else { return Ok(()) };
    let excess = match &need.extent {
        Extent::Filtered => None,
        Extent::Installation => Some("the whole installation".into()),
        Extent::Clusters(selection) => {
            let other =
                clusters_in(objects, &need.extent).into_iter().find(|name| !covers(grant, name, objects));
            let was_named =
                |name: &String| matches!(selection, Selection::Named(names) if names.contains(name));
            other.map(|name| if was_named(&name) { name } else { "others".into() })
        }
        Extent::Specs(specs) => specs.iter().find_map(|(name, labels)| {
            let is_covered = labels_of(name, objects).chain([labels]).all(|it| selects(selector, it));
            (!is_covered).then(|| name.clone())
        }),
    };
    excess.map_or(Ok(()), |excess| {
        Err(Error::refused(format!(
            "{} is only for clusters with {selector}, and this `{}` concerns {excess}",
            grant.name, need.action
        )))
    })
}

/// A selector covers no cluster that is gone.
pub fn covers(grant: &Grant, cluster: &str, objects: &Objects) -> bool {
    grant.selector.as_ref().is_none_or(|selector| {
        labels_of(cluster, objects).map(|labels| selects(selector, labels)).min() == Some(true)
    })
}

/// Those that it has, and those that a rollout will give it.
fn labels_of<'a>(cluster: &str, objects: &'a Objects) -> impl Iterator<Item = &'a BTreeMap<String, String>> {
    let coming = objects.step_of(cluster).and_then(|(_, step)| match &step.change {
        StepChange::Apply(manifest) => Some(&manifest.metadata.labels),
        _ => None,
    });
    objects.clusters.get(cluster).map(|it| &it.metadata.labels).into_iter().chain(coming)
}

fn selects(selector: &str, labels: &BTreeMap<String, String>) -> bool {
    ebb_api::selects(selector, labels) == Ok(true)
}
