//! Requests that could be carried out, but are more likely mistakes than wishes.

use ebb_api::{Admission, Cluster, ClusterSpec, Error, Result};

use crate::zones;

/// A spec that just leaves `minMembers` out is still held to it, this once.
pub(crate) fn check_min_members(cluster: &Cluster, spec: &ClusterSpec) -> Result<()> {
    match spec.min_members.or(cluster.spec.min_members) {
        Some(least) if spec.members < least => Err(Error::refused(format!(
            "{}: {} members are fewer than its minMembers of {least}; if that is meant, apply a spec with a lower \
             minMembers",
            cluster.name(),
            spec.members
        ))),
        _ => Ok(()),
    }
}

/// What to mend, if 0.6.0 has stored a spec that isn't valid.
pub(crate) fn stored_spec_problem(cluster: &Cluster) -> Option<String> {
    let error = cluster.spec.validate().err()?;
    Some(format!("the stored spec is invalid: {error}; apply one that mends this"))
}

/// Refuses a spec that would put back a value which `ebb scale` has replaced.
pub fn check_keeps_scale(cluster: &Cluster, admission: &Admission) -> Result<()> {
    let (file, now) = (&admission.spec, &cluster.spec);
    let was = |same: &dyn Fn(&ClusterSpec) -> bool| cluster.requests.scaled_away.iter().any(same);
    let size = if file.members == now.members {
        format!("zones {} -> {}", zones::show(&cluster.layout.zones), zones::show(&admission.layout.zones))
    } else {
        format!("members {} -> {}", now.members, file.members)
    };
    let spread = (now.required_coordinator_zones(), file.required_coordinator_zones());
    let keys = [
        (
            admission.layout.zones != cluster.layout.zones
                && was(&|old| (old.members, &old.zones) == (file.members, &file.zones)),
            size,
        ),
        (
            file.coordinator_zones != now.coordinator_zones
                && was(&|old| old.coordinator_zones == file.coordinator_zones),
            format!("coordinatorZones {} -> {}", spread.0, spread.1),
        ),
        (
            file.drain_rate != now.drain_rate && was(&|old| old.drain_rate == file.drain_rate),
            format!("drainRate {} -> {}", now.drain_rate, file.drain_rate),
        ),
        (
            file.volume_size != now.volume_size && was(&|old| old.volume_size == file.volume_size),
            format!("volumeSize {} -> {}", now.volume_size, file.volume_size),
        ),
    ];
    let undone = Vec::from_iter(keys.into_iter().filter(|(is_undone, _)| *is_undone).map(|(_, what)| what));
    // A stopped cluster has no spec to print, so any file may start it that destroys nothing.
    if undone.is_empty() || (cluster.requests.deleted && file.members >= now.members) {
        return Ok(());
    }
    Err(Error::refused(format!(
        "{}: this spec would undo a later `ebb scale` ({}); bring the file up to date from `ebb get clusters -o \
         yaml`, or use `ebb apply --force`",
        cluster.name(),
        undone.join(", ")
    )))
}

/// What is left of [`ebb_api::Requests::scaled_away`] after a cancel, or an edit of the live object. Neither brings a file
/// up to date, so only the keys that no scale has replaced follow it.
pub fn scaled_away_after(cluster: &Cluster, new: &ClusterSpec) -> Vec<ClusterSpec> {
    fn is_unscaled<T: PartialEq>(cluster: &Cluster, key: impl Fn(&ClusterSpec) -> T) -> bool {
        cluster.requests.scaled_away.iter().all(|old| key(old) == key(&cluster.spec))
    }
    let mut left = cluster.requests.scaled_away.clone();
    for old in &mut left {
        if is_unscaled(cluster, size) {
            (old.members, old.zones) = size(new);
        }
        if is_unscaled(cluster, |it| it.coordinator_zones) {
            old.coordinator_zones = new.coordinator_zones;
        }
        if is_unscaled(cluster, |it| it.drain_rate) {
            old.drain_rate = new.drain_rate;
        }
        if is_unscaled(cluster, |it| it.volume_size) {
            old.volume_size = new.volume_size;
        }
    }
    // The first is the one that was applied, so no other may take its place.
    let later = left.split_off(left.len().min(1));
    left.extend(later.into_iter().filter(|old| !is_scaled_alike(old, new)));
    if left.iter().all(|old| is_scaled_alike(old, new)) { Vec::new() } else { left }
}

/// Under `autoscale`, a file asks for a size only if that differs from the one last applied. Gives any other file the
/// present size, and returns whether that changed it.
pub fn follow_autoscale(cluster: &Cluster, file: &mut ClusterSpec) -> bool {
    let is_as_applied = cluster.requests.scaled_away.first().is_some_and(|old| size(old) == size(file));
    let is_autoscaled = file.autoscale.is_some() && cluster.spec.autoscale.is_some();
    let follows = is_as_applied && is_autoscaled && size(file) != size(&cluster.spec);
    if follows {
        (file.members, file.zones) = size(&cluster.spec);
    }
    follows
}

/// Whether two specs agree in every key that `ebb scale` can set.
pub fn is_scaled_alike(one: &ClusterSpec, other: &ClusterSpec) -> bool {
    let keys = |spec: &ClusterSpec| (size(spec), spec.coordinator_zones, spec.drain_rate, spec.volume_size);
    keys(one) == keys(other)
}

fn size(spec: &ClusterSpec) -> (u32, Option<zones::ZoneCounts>) {
    (spec.members, spec.zones.clone())
}
