//! Members or coordinators that don't answer at all, or didn't a moment ago.

use std::collections::BTreeSet;

use ebb_api::words::{count, list};
use ebb_api::{Cause, Finding, Flag, Symptoms};

use super::findings::{Weight, finding, is_strained};

pub(super) fn find(symptoms: &Symptoms) -> Option<(Weight, Finding)> {
    let status = &symptoms.status;
    let answers = |name: &String| symptoms.members.iter().any(|member| member.name == *name);
    let down =
        Vec::from_iter(status.members.iter().filter(|it| !it.up && !answers(&it.name) && it.stage.is_none()));
    if status.creating || (status.database_up && down.is_empty()) {
        return None;
    }
    let hosts = list(BTreeSet::from_iter(down.iter().map(|member| &member.host)));
    let is_lost = |zone: &&String| {
        down.iter().filter(|it| it.zone == **zone).count()
            == status.members.iter().filter(|it| it.zone == **zone).count()
    };
    let lost_zones = BTreeSet::from_iter(down.iter().map(|member| &member.zone).filter(is_lost));
    let summary = match () {
        () if !status.database_up => "the coordinators don't answer".into(),
        () if lost_zones.is_empty() => format!("members are down, on {hosts}"),
        () => format!("no member is up in zone {}", list(lost_zones)),
    };
    let unwritable = status.shards.total - status.shards.writable;
    let mut evidence = Vec::new();
    if !down.is_empty() {
        evidence.push(format!(
            "no answer comes from {}",
            list(down.iter().map(|it| format!("{} on {}", it.name, it.host)))
        ));
    }
    if status.database_up && unwritable > 0 {
        evidence.push(format!("{} refuse writes", count(unwritable, "shard")));
    }
    evidence.extend(status.foremost_wait().cloned());
    let remedy = format!(
        "`ebb get hosts` and `ebb get pods` show what has stopped, and `ebb status {}` what to try",
        status.name
    );
    // If every member answers, whatever has been measured of them is likelier to be what silences the coordinators.
    let weight = if down.is_empty() {
        Weight::Delay(0)
    } else if !status.database_up || unwritable > 0 {
        Weight::Stop
    } else if status.serving.has(Flag::Failing) || is_strained(symptoms) {
        Weight::Delay(0)
    } else {
        Weight::Slight
    };
    Some((weight, finding(Cause::Outage, summary, evidence, vec![remedy])))
}

pub(super) fn restarts(symptoms: &Symptoms) -> Option<(Weight, Finding)> {
    let (restarted, status) = (&symptoms.restarted, &symptoms.status);
    if restarted.is_empty() || !(is_strained(symptoms) || status.serving.has(Flag::Failing)) {
        return None;
    }
    let summary = format!("{} of {} members have just restarted", restarted.len(), status.members.len());
    let evidence = format!("the last seconds' requests include those that waited for {}", list(restarted));
    let remedy = format!("look again in 15 s; `ebb events {}` says why they restarted", status.name);
    Some((Weight::Source, finding(Cause::Outage, summary, vec![evidence], vec![remedy])))
}
