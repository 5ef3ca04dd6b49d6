//! Which clusters a request is about.

use ebb_api::{Error, Objects, Result, Rollout, Selection};

use crate::lookup;

pub(super) fn rollout_named<'a>(objects: &'a Objects, name: &str) -> Option<&'a Rollout> {
    objects.rollouts.get(name).filter(|_| !objects.clusters.contains_key(name))
}

/// The names of the selected clusters, those that a rollout has yet to create included.
pub fn select(objects: &Objects, selection: &Selection) -> Result<Vec<String>> {
    let running = objects.clusters.values().filter(|cluster| !cluster.requests.deleted);
    let mut names: Vec<String> = Vec::new();
    match selection {
        Selection::Named(given) => {
            for name in given {
                match rollout_named(objects, name) {
                    Some(rollout) => names.extend(rollout.open_steps().map(|step| step.cluster.clone())),
                    None if objects.step_of(name).is_some() => names.push(name.clone()),
                    None => names.push(lookup::cluster(objects, name)?.name().into()),
                }
            }
        }
        Selection::All => {
            names.extend(running.map(|cluster| cluster.name().into()));
            names
                .extend(objects.rollouts.values().flat_map(Rollout::open_steps).map(|it| it.cluster.clone()));
        }
        Selection::Labelled(selector) => {
            for cluster in running {
                names.extend(
                    ebb_api::selects(selector, &cluster.metadata.labels)?.then(|| cluster.name().into()),
                );
            }
            if names.is_empty() {
                let advice = "`ebb get clusters -o yaml` shows their labels";
                return Err(Error::not_found(format!("no cluster matches {selector:?}; {advice}")));
            }
        }
    }
    let mut seen = std::collections::BTreeSet::new();
    names.retain(|name| seen.insert(name.clone()));
    Ok(names)
}
