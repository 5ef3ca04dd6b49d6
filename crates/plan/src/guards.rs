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
    fn follow<T: PartialEq + Clone>(old: &mut T, now: &T, new: &T) {
        if old == now {
            old.clone_from(new);
        }
    }
    let now = &cluster.spec;
    let mut left = cluster.requests.scaled_away.clone();
    for old in &mut left {
        let mut old_size = size(old);
        follow(&mut old_size, &size(now), &size(new));
        (old.members, old.zones) = old_size;
        follow(&mut old.coordinator_zones, &now.coordinator_zones, &new.coordinator_zones);
        follow(&mut old.drain_rate, &now.drain_rate, &new.drain_rate);
        follow(&mut old.volume_size, &now.volume_size, &new.volume_size);
    }
    left.retain(|old| !is_scaled_alike(old, new));
    left
}

/// Under `autoscale`, a file that still has a size which has since been replaced leaves the size as it is.
pub fn follow_autoscale(cluster: &Cluster, file: &mut ClusterSpec) -> bool {
    let is_old = cluster.requests.scaled_away.iter().any(|old| size(old) == size(file));
    let follows = is_old && file.autoscale.is_some() && cluster.spec.autoscale.is_some();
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
