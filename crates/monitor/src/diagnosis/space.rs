//! Volumes and disks that refuse writes, or soon will.

use std::collections::BTreeSet;

use ebb_api::words::{bytes, list};
use ebb_api::{Cause, Finding, MemberStatus, Safety, Symptoms};
use ebb_protocol::capacity::{DiskSpace, Limit};

use super::findings::{Weight, finding};
use super::percent;
use crate::serving::{fullness, is_nearly_full};

const DISKS_SHOWN: usize = 3;

pub(super) fn find(symptoms: &Symptoms) -> Option<(Weight, Finding)> {
    let (status, name) = (&symptoms.status, &symptoms.status.name);
    let full_disk =
        |member: &MemberStatus| symptoms.disks.get(&member.host).filter(|it| it.has_reached(Limit::Move));
    let is_tight =
        |member: &&MemberStatus| fullness(member).is_some_and(is_nearly_full) || full_disk(member).is_some();
    let mut tight = Vec::from_iter(status.members.iter().filter(|it| it.stage.is_none()).filter(is_tight));
    tight.sort_by_key(|member| member.free_bytes);
    let refusals = status.serving.errors_per_second.get("OOM");
    let is_refusing = refusals.is_some() || status.safety == Safety::Full;
    if tight.is_empty() && !is_refusing {
        return None;
    }
    let disks = BTreeSet::from_iter(tight.iter().filter(|it| full_disk(it).is_some()).map(|it| &it.host));
    let volumes = Vec::from_iter(tight.iter().filter(|it| full_disk(it).is_none()));
    let is_at_limit = disks.iter().any(|host| symptoms.disks[*host].has_reached(Limit::Write));
    let how = if is_refusing || is_at_limit { "full" } else { "nearly full" };
    let summary = match (disks.len(), volumes.len()) {
        (0, 0) => "shards have no room for more data".into(),
        (0, _) => format!("volumes are {how}: {}", list(volumes.iter().map(|it| &it.name))),
        (1, _) => format!("the disk of {} is {how}", list(&disks)),
        _ => format!("the disks of {} are {how}", list(&disks)),
    };
    let mut evidence =
        Vec::from_iter(refusals.map(|rate| format!("clients get OOM for {rate:.1} writes a second")));
    let mut remedies = Vec::new();
    for (host, disk) in disks.iter().take(DISKS_SHOWN).map(|host| (host, symptoms.disks[*host])) {
        let rest = disk.size.saturating_sub(disk.free + disk.usage.data);
        let [free, size, data, rest] = [disk.free, disk.size, disk.usage.data, rest].map(bytes);
        evidence.push(format!(
            "{host} has {free} free of {size}; shard data takes {data}, and logs and other files {rest}"
        ));
    }
    let emptied = tight.iter().filter(|member| member.up && member.replicas == 0).map(|member| &member.name);
    evidence
        .extend(emptied.clone().next().map(|_| format!("Ebb has moved all shards off {}", list(emptied))));
    if let Some(host) = disks.first() {
        remedies.push(format!("delete other programs' files from that disk, enlarge it, or move its members with `ebb retire {host}`"));
    }
    if let Some(member) = volumes.first() {
        let (share, left) = (percent(fullness(member).unwrap_or(1.0)), bytes(member.free_bytes));
        evidence.push(format!("{} holds {share} of its volumeSize, and can take {left} more", member.name));
        remedies.push(format!("raise the limit with `ebb scale {name} --volume-size SIZE`"));
    }
    evidence.extend(status.foremost_wait().filter(|_| tight.is_empty()).cloned());
    let is_filled_by_others = |disk: DiskSpace| 10 * disk.usage.data < disk.size.saturating_sub(disk.free);
    if disks.is_empty()
        || !volumes.is_empty()
        || !disks.iter().all(|it| is_filled_by_others(symptoms.disks[*it]))
    {
        remedies.push(format!("delete keys, or add members with `ebb scale {name} --members N`"));
    }
    let weight = if is_refusing { Weight::Stop } else { Weight::Slight };
    Some((weight, finding(Cause::FullDisk, summary, evidence, remedies)))
}
