//! What the searches for each kind of cause share.

use std::collections::BTreeSet;

use ebb_api::words::list;
use ebb_api::{Cause, Finding, Flag, MemberLoad, ProcessLoad, Symptoms};

pub(super) const SATURATED: f64 = 0.8;

/// How much of the trouble a finding explains. The greatest is the likely cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Weight {
    /// It is worth knowing, but doesn't hold requests up.
    Slight,
    /// It adds about this many microseconds to a request.
    Delay(u64),
    /// It makes the load that the delays come from.
    Source,
    /// It stops requests.
    Stop,
}

pub(super) fn finding(
    cause: Cause,
    summary: String,
    evidence: Vec<String>,
    remedies: Vec<String>,
) -> Finding {
    let part = match cause {
        Cause::Outage => "a-zone-is-down",
        Cause::FullDisk => "a-disk-is-full",
        Cause::Gateway => "a-gateway-is-silent-or-saturated",
        Cause::Drain => "the-shrink-slows-clients-down",
        Cause::Disk => "disks-are-slow",
        Cause::Zone | Cause::Link => "a-zone-or-a-link-is-slow",
        Cause::HotTag => "one-hash-tag-is-hot",
        Cause::Processors => "processors-are-short",
    };
    Finding { cause, summary, evidence, remedies, runbook: format!("docs/runbook.md#{part}") }
}

/// Whether clients wait too long, or gateways hold them back.
pub(super) fn is_strained(symptoms: &Symptoms) -> bool {
    symptoms.status.serving.has(Flag::Slow) || symptoms.members.iter().any(|member| member.overloaded)
}

/// Such as `all 15 members`, `every member of zone b`, or `db-4 on b-1`.
pub(super) fn place(chosen: &[&MemberLoad], symptoms: &Symptoms) -> String {
    let zones = BTreeSet::from_iter(chosen.iter().map(|member| &member.zone));
    let in_zones = symptoms.status.members.iter().filter(|member| zones.contains(&member.zone)).count();
    match (chosen.len(), symptoms.status.members.len()) {
        (count, all) if count == all => format!("all {all} members"),
        (count, _) if count == in_zones && count > zones.len() => {
            format!("every member of zone{} {}", if zones.len() == 1 { "" } else { "s" }, list(zones))
        }
        (count @ 6.., all) => {
            format!("{count} of {all} members ({})", list(chosen.iter().map(|it| &it.name)))
        }
        _ => list(chosen.iter().map(|member| format!("{} on {}", member.name, member.host))),
    }
}

/// What Ebb has done about these slow members by itself.
pub(super) fn sidelinings<'a>(members: impl IntoIterator<Item = &'a MemberLoad>) -> Option<String> {
    let sidelined = Vec::from_iter(members.into_iter().filter_map(|it| Some((&it.name, it.sidelined?))));
    let (first, slowness) = sidelined.first()?;
    let names = list(sidelined.iter().map(|(name, _)| name));
    Some(format!(
        "Ebb has sidelined {names}, so writes no longer wait there; of {first} it found that {slowness}"
    ))
}

/// Whatever a member times includes a few of these waits, which are no fault of its disk or its links.
pub(super) fn wait_for_processors(member: &MemberLoad) -> u64 {
    const WAITS: u64 = 4;
    member.process.map_or(0, |process| WAITS * process.mean_wait_micros)
}

/// It never rests, and mostly because of its own work.
pub(super) fn is_saturated(process: &ProcessLoad) -> bool {
    process.running + process.waiting >= SATURATED && process.running > process.waiting
}
