//! Rollouts: how far each has come, how long it will take, and why it stands still.

use std::collections::BTreeSet;

use ebb_api::{Outcome, RolloutPreview, RolloutRow, RolloutState, RolloutSummary, RolloutTurn, StepStage};

use super::units::{bytes, count, estimate, or_dash, some_of};
use super::{Facts, indent, table};

fn state(rollout: &RolloutSummary) -> &'static str {
    match rollout.state {
        RolloutState::Running => "running",
        RolloutState::Paused => "PAUSED",
        RolloutState::Halted => "HALTED",
        RolloutState::Done => "done",
        RolloutState::Cancelled => "cancelled",
    }
}

fn active(rollout: &RolloutRow) -> Vec<&String> {
    rollout.clusters.iter().filter(|step| step.stage.is_active()).map(|step| &step.name).collect()
}

pub fn list(rollouts: &[RolloutRow]) -> String {
    let rows = rollouts.iter().map(|row @ RolloutRow { summary, .. }| {
        [
            summary.name.clone(),
            summary.what.clone(),
            state(summary).into(),
            format!("{}/{}", summary.done, summary.total),
            or_dash(Some(active(row)).filter(|names| !names.is_empty()).map(|names| some_of(&names))),
            bytes(summary.bytes_left),
            or_dash(summary.eta_seconds.map(estimate)),
            or_dash(summary.reason.as_ref()),
        ]
    });
    table(["ROLLOUT", "CHANGE", "STATE", "DONE", "UNDER WAY", "TO MOVE", "ETA", "WHY"], rows)
}

pub fn line(rollout: &RolloutSummary) -> String {
    let RolloutSummary { name, what, done, total, .. } = rollout;
    let mut text = format!("{name} ({what}) is {}, with {done} of {total} clusters done", state(rollout));
    text.extend(rollout.eta_seconds.map(|eta| format!("; {} to go", estimate(eta))));
    text.extend(rollout.reason.iter().map(|reason| format!("; {reason}")));
    text
}

pub fn turn(turn: &RolloutTurn) -> Vec<String> {
    let place = match turn.stage {
        StepStage::Waiting => "this cluster waits for its turn",
        StepStage::Soaking => "this cluster is being watched before the next one starts",
        StepStage::Undoing => "this cluster's change is being undone before the next one starts",
        _ => "it is this cluster's turn",
    };
    vec![line(&turn.rollout), place.into()]
}

pub fn advice(rollout: &RolloutSummary) -> String {
    format!("mend the cause and run `ebb resume {0}`, or end it with `ebb cancel {0}`", rollout.name)
}

pub fn admitted(outcome: &Outcome, RolloutPreview { summary, fullest_hosts }: &RolloutPreview) -> String {
    let rows = outcome.clusters.iter().map(|cluster| {
        [
            cluster.name.clone(),
            cluster.leaving.len().to_string(),
            cluster.joining.len().to_string(),
            cluster.restarts.to_string(),
            bytes(cluster.bytes_to_move),
            or_dash(Some(cluster.changes.join("; ")).filter(|changes| !changes.is_empty())),
        ]
    });
    let mut facts = Facts::default();
    facts.add("Pace", format!("{} at a time, with a soak of {}", summary.pace.at_once, summary.pace.soak));
    facts.add(
        "To move",
        format!("{}, {}", bytes(summary.bytes_left), or_dash(summary.eta_seconds.map(estimate))),
    );
    let limits = outcome.clusters.iter().map(|it| &it.limits).filter(|it| !it.is_empty());
    facts.add_all("Limits", BTreeSet::from_iter(limits.map(ToString::to_string)));
    let joining = outcome.clusters.iter().filter(|it| !it.joining.is_empty()).map(|cluster| {
        Vec::from_iter(cluster.joining.iter().map(|it| format!("{} on {}", it.member, it.host)))
    });
    facts.add_all("Joining", joining.map(|joiners| some_of(&joiners)));
    let percent = |fullness: f64| format!("{:.0}%", fullness * 100.0);
    let host = |host: &ebb_api::HostPreview| {
        format!(
            "{}: {} full now, {} at most",
            host.name,
            percent(host.fullness_before),
            percent(host.fullness_after)
        )
    };
    facts.add_all("Fullest hosts", fullest_hosts.iter().map(host));
    format!(
        "{}: {} in {}{}\n{}\n{}",
        summary.name,
        summary.what,
        count(summary.total, "cluster"),
        if outcome.dry_run { ", if it were asked for" } else { "" },
        facts.indented(),
        indent(&table(["CLUSTER", "LEAVING", "JOINING", "RESTARTS", "TO MOVE", "SPEC"], rows)),
    )
}
