//! A rollout's step, or its undoing, is made for one generation of its cluster. If it finds another, it is rebased:
//! whatever differs between the two is somebody else's doing, and stays.

use ebb_api::{Cluster, Revision, RolloutStep, StepChange, StepStage};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};

/// What a waiting step asks for, now that its turn has come.
pub(super) fn change_for(step: &RolloutStep, cluster: Option<&Cluster>) -> StepChange {
    let mut change = step.change.clone();
    if let (StepChange::Apply(manifest), Some(expected), Some(cluster)) = (&mut change, &step.before, cluster)
        && cluster.metadata.generation != expected.generation
    {
        let (planned, found) = (&mut manifest.metadata, &cluster.metadata);
        planned.labels = rebase(&planned.labels, &expected.labels, &found.labels);
        planned.annotations = rebase(&planned.annotations, &expected.annotations, &found.annotations);
    }
    change
}

/// What a cancel of the step goes back to. `None` once the operation that it began is over.
pub(super) fn undoing_for(step: &RolloutStep, cluster: &Cluster) -> Option<Revision> {
    let (origin, made) = (step.origin.as_ref()?, step.made.as_ref()?);
    let is_its_cluster = step.before.as_ref().is_none_or(|before| before.id == cluster.id);
    if !is_its_cluster || cluster.requests.origin.as_ref()?.generation >= made.generation {
        return None;
    }
    let found = cluster.revision();
    if found.generation == made.generation {
        return Some(origin.clone());
    }
    // The members and their zones are one setting.
    let size = if found.layout.zones == made.layout.zones { origin } else { &found };
    let mut spec = rebase(&origin.spec, &made.spec, &found.spec);
    (spec.members, spec.zones) = (size.spec.members, size.spec.zones.clone());
    // So are the bounds, which could otherwise cross.
    spec.autoscale = if found.spec.autoscale == made.spec.autoscale { origin } else { &found }.spec.autoscale;
    Some(Revision { generation: origin.generation, spec, layout: size.layout.clone() })
}

/// Due before each further request, which could otherwise hide an earlier one by setting its keys back.
pub(super) fn rebase_step(step: &mut RolloutStep, cluster: &Cluster) {
    if step.stage == StepStage::Waiting {
        step.change = change_for(step, Some(cluster));
        if let Some(before) = &mut step.before {
            before.labels.clone_from(&cluster.metadata.labels);
            before.annotations.clone_from(&cluster.metadata.annotations);
        }
    } else if let Some(origin) = undoing_for(step, cluster) {
        (step.origin, step.made) = (Some(origin), Some(cluster.revision()));
    }
}

/// `wanted`, but as `found` in every key in which that is not as `expected`.
fn rebase<T: Serialize + DeserializeOwned>(wanted: &T, expected: &T, found: &T) -> T {
    serde_json::from_value(rebase_json(&json!(wanted), &json!(expected), &json!(found)))
        .expect("each key has a value that it had before")
}

fn rebase_json(wanted: &Value, expected: &Value, found: &Value) -> Value {
    match (wanted, found) {
        _ if found == expected => wanted.clone(),
        (Value::Object(ours), Value::Object(theirs)) => {
            let keys = ours.keys().chain(theirs.keys());
            let merged =
                keys.map(|key| (key.clone(), rebase_json(&wanted[key], &expected[key], &found[key])));
            merged.filter(|(_, value)| !value.is_null()).collect()
        }
        _ => found.clone(),
    }
}

#[test]
fn a_rebase_keeps_what_was_added_changed_or_removed_at_any_depth() {
    let expected = json!({"same": 1, "changed": 1, "removed": 1, "dropped": 1, "inner": {"a": 1, "b": 1}});
    let wanted = json!({"same": 2, "changed": 2, "removed": 2, "inner": {"a": 2, "b": 2}});
    let found = json!({"same": 1, "changed": 3, "added": 3, "dropped": 1, "inner": {"a": 1, "b": 3}});
    assert_eq!(
        rebase(&wanted, &expected, &found),
        json!({"same": 2, "changed": 3, "added": 3, "inner": {"a": 2, "b": 3}})
    );
}
