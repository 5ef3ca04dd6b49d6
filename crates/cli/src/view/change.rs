//! What a request did, or would do.

use ebb_api::{Effect, Outcome, Preview, Rebuild, Recovery, Tolerance};

use super::units::{bytes, count, estimate, seconds, some_of};
use super::{Facts, indent, table};

const FULLEST_HOSTS: usize = 5;
const DRY_RUN: &str = "This was a dry run: nothing changed.\n";

pub fn outcome(outcome: &Outcome) -> String {
    plan(outcome) + if outcome.dry_run { DRY_RUN } else { "" }
}

pub fn plan(outcome: &Outcome) -> String {
    let mut text: String = outcome.messages.iter().map(|message| format!("{message}\n")).collect();
    match &outcome.rollout {
        Some(rollout) => text += &super::rollout::admitted(outcome, rollout),
        None => text.extend(outcome.clusters.iter().map(|cluster| preview(cluster, outcome.dry_run))),
    }
    if !outcome.freed_hosts.is_empty() {
        text += &format!(
            "This frees {}: {}\n",
            count(outcome.freed_hosts.len(), "host"),
            outcome.freed_hosts.join(" ")
        );
    }
    text
}

fn preview(preview: &Preview, dry_run: bool) -> String {
    let effect = match preview.effect {
        Effect::Unchanged if preview.changes.is_empty() => "spec unchanged",
        Effect::Unchanged => "relabelled",
        Effect::Created => "created",
        Effect::Changed => "changed",
        Effect::Restored => "restored on its kept volumes",
    };
    let would_be = if dry_run && (preview.effect != Effect::Unchanged || !preview.changes.is_empty()) {
        "would be "
    } else {
        ""
    };
    let mut text = format!("{}: {would_be}{effect} (generation {})\n", preview.name, preview.generation);
    text += &summary(preview).indented();
    if dry_run {
        text += &details(preview);
    }
    text
}

fn summary(preview: &Preview) -> Facts {
    let mut facts = Facts::default();
    facts.add_all("Spec", preview.changes.iter().cloned());
    let leaving: Vec<_> = preview.leaving.iter().map(|leaver| leaver.member.clone()).collect();
    let joining: Vec<_> = preview.joining.iter().map(|it| format!("{} on {}", it.member, it.host)).collect();
    for (label, members) in [("Leaving", &leaving), ("Joining", &joining), ("Staying", &preview.staying)] {
        if !members.is_empty() {
            facts.add(label, format!("{}: {}", count(members.len(), "member"), some_of(members)));
        }
    }
    if preview.restarts > 0 {
        facts.add("Restarts", format!("{}, a zone at a time", count(preview.restarts, "member")));
    }
    if preview.bytes_to_move > 0 || !leaving.is_empty() {
        let eta = preview.eta_seconds.map_or(String::new(), |eta| format!(", {}", estimate(eta)));
        facts.add("To move", format!("{}{eta}", bytes(preview.bytes_to_move)));
    }
    if let Some(load) = preview.load.filter(|it| it.before != it.after) {
        facts.add(
            "Load",
            format!(
                "{:.0}% -> {:.0}% of what the members can carry",
                load.before * 100.0,
                load.after * 100.0
            ),
        );
    }
    if !preview.limits.is_empty() {
        let closed = preview.closed_seconds;
        let closed =
            (closed > 0.0).then(|| format!("the window is closed for {} of that time", seconds(closed)));
        facts.add_all("Limits", [preview.limits.to_string()].into_iter().chain(closed));
    }
    if preview.bytes_to_read_back > 0 {
        facts
            .add("To prove", format!("{} to read back, within that time", bytes(preview.bytes_to_read_back)));
    }
    let (before, after) = (&preview.coordinators_before, &preview.coordinators_after);
    if before != after && !before.is_empty() {
        facts.add_all(
            "Coordinators",
            [format!("before: {}", some_of(before)), format!("after:  {}", some_of(after))],
        );
    } else if !after.is_empty() && (preview.effect != Effect::Unchanged || !leaving.is_empty()) {
        facts.add("Coordinators", some_of(after) + if before == after { " (as before)" } else { "" });
    }
    facts
}

fn details(preview: &Preview) -> String {
    let mut text = String::new();
    if !preview.leaving.is_empty() {
        let rows = preview.leaving.iter().cloned();
        let rows =
            rows.map(|leaver| [leaver.member, leaver.host, leaver.zone, bytes(leaver.bytes), leaver.reason]);
        text += &format!("\n{}", indent(&table(["LEAVER", "HOST", "ZONE", "DATA", "WHY"], rows)));
    }
    if !preview.joining.is_empty() {
        let rows = preview.joining.iter().cloned().map(|joiner| [joiner.member, joiner.host, joiner.zone]);
        text += &format!("\n{}", indent(&table(["JOINER", "HOST", "ZONE"], rows)));
    }
    if !preview.zones.is_empty() {
        let rows = preview.zones.iter().map(|zone| {
            let members = format!("{} -> {}", zone.members_before, zone.members_after);
            [zone.name.clone(), members, format!("{:.1}%", zone.fullness_after * 100.0)]
        });
        text += &format!("\n{}\n", indent(&table(["ZONE", "MEMBERS", "FULL AFTERWARDS"], rows)));
    }
    if let Some(after) = &preview.tolerance_after {
        text += &format!("{}\n", indent(&tolerance(preview.tolerance_before.as_ref(), after)));
    }
    if !preview.hosts.is_empty() {
        let rows = preview.hosts.iter().take(FULLEST_HOSTS).map(|host| {
            let [before, after] =
                [host.fullness_before, host.fullness_after].map(|it| format!("{:.1}%", it * 100.0));
            [host.name.clone(), bytes(host.capacity_bytes), before, after]
        });
        text += &format!(
            "{}\n",
            indent(&table(["FULLEST HOST", "DISK CAPACITY", "FULL NOW", "AFTERWARDS"], rows))
        );
    }
    text
}

fn tolerance(before: Option<&Tolerance>, after: &Tolerance) -> String {
    let row = |label: &str, cell: fn(&Tolerance) -> String| {
        [label.into(), before.map_or("-".into(), cell), cell(after)]
    };
    let rows = [
        row("Data survives the loss of", |it| count(it.data_survives_zone_losses, "zone")),
        row("Writes survive the loss of", |it| count(it.writes_survive_zone_losses, "zone")),
        row("Full with the worst zone lost", |it| match &it.rebuild {
            Some(Rebuild { zone, fullness, fits, .. }) => {
                format!(
                    "{:.1}% (zone {zone}{})",
                    fullness * 100.0,
                    if *fits { "" } else { ", too full to rebuild" }
                )
            }
            None if it.writes_survive_zone_losses == 0 => "too few zones to rebuild".into(),
            None => "unknown".into(),
        }),
    ];
    table(["IF ZONES ARE LOST", "BEFORE", "AFTERWARDS"], rows)
}

pub fn recovery(recovery: &Recovery) -> String {
    let mut text = String::new();
    if !recovery.shards_at_risk.is_empty() {
        let rows = recovery.shards_at_risk.iter().map(|shard| {
            [shard.id.to_string(), format!("{}-{}", shard.slots[0], shard.slots[1]), shard.detail.clone()]
        });
        text += &table(["SHARD", "SLOTS", "AT RISK BECAUSE"], rows);
    }
    text.extend(recovery.messages.iter().map(|message| format!("{message}\n")));
    if recovery.dry_run {
        text += DRY_RUN;
    }
    text
}
