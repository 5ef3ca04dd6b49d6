//! Status answers four questions, in this order: is my data safe, how do clients fare, how long will this take,
//! and what is it waiting for?

use ebb_api::{Blocker, Drain, MemberStatus, RolloutRow, Safety, ShardCounts, Stage, Status};

use super::title::{state, title};
use super::units::{bar, bytes, count, estimate, micros, or_dash, percent, seconds, some_of, time, yes_no};
use super::{Facts, diagnosis, indent, rollout, table};

/// A larger cluster lists only the members that are down or leaving, and no more than this many.
const MEMBERS_LISTED: usize = 20;
const OPEN_STAGES: [Stage; 4] = [Stage::Marked, Stage::Excluded, Stage::Drained, Stage::Verified];

/// With the rollouts that are under way.
pub fn fleet(fleet: &[Status], rollouts: &[RolloutRow]) -> String {
    let open = rollouts.iter().filter(|row| row.clusters.iter().any(|step| step.stage.is_open()));
    let tables = match &Vec::from_iter(open.cloned())[..] {
        [] => clusters(fleet),
        open => format!("{}\n{}", rollout::list(open), clusters(fleet)),
    };
    // One that every cluster has is about the installation.
    let warnings = fleet.iter().take(1).flat_map(|status| &status.warnings);
    let common = warnings.filter(|warning| fleet.iter().all(|status| status.warnings.contains(warning)));
    common.fold(tables, |text, warning| format!("{text}Warning: {warning}\n"))
}

fn clusters(fleet: &[Status]) -> String {
    if fleet.is_empty() {
        return "No clusters yet. `ebb apply -f FILE` creates one.\n".into();
    }
    let rows = fleet.iter().map(|status| {
        let turn = || {
            Some(format!(
                "its turn in {}",
                status.rollout.as_ref().filter(|_| status.is_queued())?.rollout.name
            ))
        };
        let serving = &status.serving;
        let known = |text: String| or_dash(status.database_up.then_some(text));
        [
            status.name.clone(),
            state(status).into(),
            safety(status).into(),
            diagnosis::verdict(serving),
            or_dash(serving.requests_per_second.map(|rate| format!("{rate:.0}"))),
            or_dash(serving.p99_micros.map(micros)),
            or_dash(
                serving.requests_per_second.map(|_| format!("{:.0}", serving.all_errors_per_second().ceil())),
            ),
            or_dash(serving.fullness.map(percent)),
            members_up(status),
            status.desired_members.to_string(),
            known(format!("{}/{}", status.shards.fully_replicated, status.shards.total)),
            known(bytes(status.drain.bytes_left)),
            or_dash(eta(&status.drain)),
            or_dash(status.foremost_wait().cloned().or_else(turn)),
        ]
    });
    table(
        [
            "NAME",
            "STATE",
            "DATA",
            "CLIENTS",
            "REQUESTS/S",
            "P99",
            "ERRORS/S",
            "FULLEST",
            "UP",
            "WANTED",
            "FULL SHARDS",
            "TO MOVE",
            "ETA",
            "WAITING ON",
        ],
        rows,
    )
}

pub fn cluster(status: &Status, every_member: bool) -> String {
    let mut facts = answers(status);
    facts.add("Coordinators", coordinators(status));
    if status.database_up {
        let stored = status.members.iter().map(|member| member.bytes).sum();
        facts.add(
            "Space",
            format!("{} stored with replicas, {} free", bytes(stored), bytes(status.free_bytes)),
        );
    }
    facts.add("Observed", time(status.observed_at));
    format!("{}{}\n{}{}", title(status), facts.indented(), zones(status), members(status, every_member))
}

/// What `wait` redraws on a terminal.
pub fn progress(status: &Status) -> String {
    format!("{}{}\n{}", title(status), answers(status).indented(), zones(status))
}

/// What `wait` prints now and then in a pipe.
fn backup(backup: &ebb_api::BackupStatus) -> String {
    let tables = backup.uploaded_percent.map_or(String::new(), |it| format!("; {it}% of the tables are up"));
    match backup.latest {
        Some(_) => format!("{} behind, to {}{tables}", seconds(backup.lag_seconds), backup.to),
        None => format!("none known yet, to {}{tables}", backup.to),
    }
}

pub fn line(status: &Status) -> String {
    let mut parts = vec![format!("{} members up", members_up(status))];
    parts.extend((status.drain.bytes_left > 0).then(|| amount_left(&status.drain)));
    parts.extend(status.restore.iter().map(|it| format!("{}% restored", it.percent)));
    parts.extend(status.foremost_wait().map(|first| format!("waiting on: {first}")));
    format!("{}: {}", status.name, parts.join("; "))
}

pub fn converged(status: &Status, waited: &str) -> String {
    let (members, shards) = (count(status.members.len(), "member"), count(status.shards.total, "shard"));
    format!("{} converged after {waited}: {members}, {shards} with 3 copies in 3 zones\n", status.name)
}

fn safety(status: &Status) -> &'static str {
    match status.safety {
        Safety::Empty => "EMPTY",
        Safety::Unavailable => "UNAVAILABLE",
        Safety::Unknown => "UNKNOWN",
        Safety::AtRisk => "AT RISK",
        Safety::Degraded => "DEGRADED",
        Safety::Full => "FULL",
        Safety::Safe => "SAFE",
    }
}

fn answers(status: &Status) -> Facts {
    let mut facts = Facts::default();
    facts.add_all("Data", data(status));
    let advice = (!status.serving.flags.is_empty()).then(|| format!("try: ebb diagnose {}", status.name));
    facts.add_all("Clients", diagnosis::serving(&status.serving).into_iter().chain(advice));
    if let Some(rollback) = &status.rollback {
        facts.add("Rollback", format!("generation {} failed: {}", rollback.from_generation, rollback.reason));
    }
    if let Some(operation) = &status.operation {
        let elapsed =
            operation.finished_at.unwrap_or(status.observed_at).duration_since(operation.started_at);
        let elapsed = seconds(elapsed.as_secs_f64().max(0.0));
        let (label, verb) =
            if operation.finished_at.is_some() { ("Last change", "took") } else { ("Doing", "running for") };
        facts.add(label, format!("{}, asked for by {}; {verb} {elapsed}", operation.what, operation.by));
    }
    facts.add_all("Restoring", status.restore.iter().map(|it| format!("{}%", it.percent)));
    facts.add_all("Backup", status.backup.iter().map(backup));
    facts.add_all("Rollout", status.rollout.iter().flat_map(rollout::turn));
    let drain = &status.drain;
    let is_repair = status.operation.as_ref().is_some_and(|operation| operation.finished_at.is_some());
    if drain.bytes_left > 0 && is_repair {
        // The bytes moved include those of the last change.
        facts.add("Moving", amount_left(drain));
    } else if drain.bytes_left > 0 {
        let bar = bar(drain.bytes_moved, drain.bytes_moved + drain.bytes_left);
        facts.add("Moving", format!("{bar}  {} moved, {}", bytes(drain.bytes_moved), amount_left(drain)));
    }
    facts.add_all("Limits", (!drain.limits.is_empty()).then(|| drain.limits.to_string()));
    if drain.bytes_to_read_back > 0 {
        let mut text = format!("{} left to read back", bytes(drain.bytes_to_read_back));
        text.extend(eta(drain).filter(|_| drain.bytes_left == 0).map(|eta| format!(", {eta}")));
        facts.add("Proving", text);
    }
    for blocker in &status.blockers {
        facts.add_all("BLOCKED", blocked(blocker, status));
    }
    let is_new = |wait: &&String| status.blockers.iter().all(|blocker| blocker.cause != **wait);
    facts.add_all("Waiting on", status.waiting_on.iter().filter(is_new).cloned());
    facts.add_all("Warning", status.warnings.iter().cloned());
    facts
}

fn data(status: &Status) -> Vec<String> {
    let (verdict, shards) = (safety(status), &status.shards);
    if status.creating {
        return vec![format!("{verdict}: it has taken no write yet")];
    }
    if !status.database_up {
        let cause = if status.deleted { "the cluster is stopped" } else { "the coordinators don't answer" };
        return vec![format!("{verdict}: {cause}, so copies can't be counted; the volumes are kept")];
    }
    let copies = copies(shards);
    let margin = match status.survives_zone_losses {
        _ if status.safety == Safety::Unknown => "the members have not confirmed that".into(),
        0 => "cannot afford to lose a zone".into(),
        zones => format!("survives the loss of {}", count(zones, "zone")),
    };
    let mut lines = vec![format!("{verdict}: {copies}; {margin}")];
    if shards.writable < shards.total {
        lines.push(format!(
            "{} of {} shards refuse writes, or are late to confirm that they take them",
            shards.total - shards.writable,
            shards.total
        ));
    }
    lines
}

pub(super) fn copies(shards: &ShardCounts) -> String {
    if shards.by_copies[3] == shards.total {
        return format!("all {} have 3 copies in 3 zones", count(shards.total, "shard"));
    }
    let present = shards.by_copies.iter().enumerate().rev().filter(|(_, shards)| **shards > 0);
    let parts: Vec<_> = present.map(|(copies, shards)| format!("{shards} with {copies}")).collect();
    format!("shards by live copies: {}", parts.join(", "))
}

fn blocked(blocker: &Blocker, status: &Status) -> Vec<String> {
    let mut lines = vec![blocker.cause.clone()];
    let names = |member: &String| blocker.cause.split([' ', ',', ':', '(', ')']).any(|word| word == member);
    let unnamed = blocker.members.first().is_some_and(|member| !names(member));
    lines.extend(unnamed.then(|| format!("members: {}", some_of(&blocker.members))));
    lines.extend((!blocker.shards.is_empty()).then(|| format!("shards: {}", some_of(&blocker.shards))));
    let away = status.members.iter().filter(|it| !it.up && blocker.members.contains(&it.name));
    let hosts = Vec::from_iter(std::collections::BTreeSet::from_iter(away.map(|it| it.host.clone())));
    lines.extend(blocker.help.iter().map(|help| match help.as_str() {
        "ebb up" if hosts.is_empty() => format!("try: {help}  # on each machine whose host is not ready"),
        "ebb up" => format!("try: {help}  # on the machine of {}", some_of(&hosts)),
        _ => format!("try: {help}"),
    }));
    lines
}

fn amount_left(drain: &Drain) -> String {
    let mut text = format!("{} left", bytes(drain.bytes_left));
    text.extend((drain.bytes_per_second > 0).then(|| format!(" at {}/s", bytes(drain.bytes_per_second))));
    text.extend(eta(drain).map(|eta| format!(", {eta}")));
    text
}

fn eta(drain: &Drain) -> Option<String> {
    drain.eta_seconds.filter(|_| drain.bytes_left + drain.bytes_to_read_back > 0).map(estimate)
}

/// Only the coordinators know who is up and what each holds. Without them, a zero would read as lost data.
fn observed(status: &Status, value: impl ToString) -> String {
    if status.database_up { value.to_string() } else { "?".into() }
}

fn members_up(status: &Status) -> String {
    let up = status.members.iter().filter(|member| member.up).count();
    format!("{}/{}", observed(status, up), status.members.len())
}

fn coordinators(status: &Status) -> String {
    let health = &status.coordinator_health;
    let marked = |name: &String| {
        if health.leader.as_ref() == Some(name) { format!("{name} (leader)") } else { name.clone() }
    };
    let names: Vec<_> = status.coordinators.iter().map(marked).collect();
    let zones = count(health.zones, "zone");
    format!(
        "{} of {} up, in {zones} ({} required): {}",
        observed(status, health.up),
        names.len(),
        health.required_zones,
        some_of(&names)
    )
}

fn zones(status: &Status) -> String {
    let rows = status.zones.iter().map(|zone| {
        let at =
            |stage| status.members.iter().filter(|m| m.zone == zone.name && m.stage == Some(stage)).count();
        let stages = OPEN_STAGES.iter().map(|&stage| (at(stage), stage)).filter(|(members, _)| *members > 0);
        let leaving: Vec<_> = stages.map(|(members, stage)| format!("{members} {stage}")).collect();
        [
            zone.name.clone(),
            format!("{}/{}", observed(status, zone.up), zone.members),
            zone.desired.to_string(),
            observed(status, bytes(zone.bytes)),
            observed(status, bytes(zone.free_bytes)),
            if leaving.is_empty() { "-".into() } else { leaving.join(", ") },
        ]
    });
    indent(&table(["ZONE", "UP", "WANTED", "DATA", "FREE", "LEAVING"], rows))
}

fn members(status: &Status, every_member: bool) -> String {
    let mut listed: Vec<_> = status.members.iter().collect();
    if !every_member && listed.len() > MEMBERS_LISTED {
        listed.retain(|member| !member.up || member.stage.is_some());
        listed.sort_by_key(|member| member.up);
        listed.truncate(MEMBERS_LISTED);
    }
    let mut text = String::new();
    if !listed.is_empty() {
        let header =
            ["MEMBER", "HOST", "ZONE", "UP", "DATA", "REPLICAS", "PRIMARIES", "COORDINATOR", "STAGE"];
        let rows = listed.iter().map(|member| member_cells(status, member));
        text += &format!("\n{}", indent(&table(header, rows)));
    }
    if listed.len() < status.members.len() {
        text += &format!(
            "\n  `ebb status {} --members` lists all {} members.\n",
            status.name,
            status.members.len()
        );
    }
    text
}

fn member_cells(status: &Status, member: &MemberStatus) -> [String; 9] {
    [
        member.name.clone(),
        member.host.clone(),
        member.zone.clone(),
        observed(status, yes_no(member.up)),
        observed(status, bytes(member.bytes)),
        observed(status, member.replicas),
        observed(status, member.primaries),
        or_dash(member.coordinator.then_some("yes")),
        or_dash(member.stage),
    ]
}

#[cfg(test)]
mod tests {
    use ebb_api::ZoneStatus;

    use super::*;

    fn with_copies(by_copies: [u32; 4], safety: Safety) -> Status {
        let total = by_copies.iter().sum();
        let shards = ShardCounts { total, writable: total, fully_replicated: by_copies[3], by_copies };
        Status { name: "payments".into(), database_up: true, shards, safety, ..Status::default() }
    }

    #[test]
    fn the_verdict_on_the_data_comes_with_its_copies() {
        assert!(
            cluster(&with_copies([0, 0, 0, 64], Safety::Safe), false)
                .contains("SAFE: all 64 shards have 3 copies")
        );
        assert!(
            cluster(&with_copies([0, 0, 1, 63], Safety::Degraded), false)
                .contains("DEGRADED: shards by live copies: 63 with 3, 1 with 2")
        );
        assert!(cluster(&with_copies([0, 1, 0, 63], Safety::AtRisk), false).contains("AT RISK"));
    }

    #[test]
    fn data_that_cannot_be_observed_is_never_called_safe() {
        let text = cluster(&Status::default(), false);
        assert!(text.contains("UNKNOWN") && !text.contains("SAFE"), "{text}");
    }

    #[test]
    fn members_that_cannot_be_observed_are_not_shown_as_down_and_empty() {
        let member = MemberStatus { name: "payments-1".into(), ..Default::default() };
        let zone = ZoneStatus { name: "a".into(), members: 1, ..Default::default() };
        let status = Status { members: vec![member], zones: vec![zone], ..Status::default() };
        for text in [cluster(&status, true), line(&status), fleet(&[status], &[])] {
            assert!(text.contains("?/1") && !text.contains("0/1") && !text.contains("0 B"), "{text}");
        }
    }

    #[test]
    fn a_blocked_drain_shows_its_progress_its_cause_and_what_to_try() {
        let mut status = with_copies([0, 0, 0, 64], Safety::Safe);
        status.drain = Drain {
            bytes_moved: 3 << 30,
            bytes_left: 1 << 30,
            bytes_per_second: 1 << 20,
            pace_percent: None,
            bytes_to_read_back: 2 << 30,
            eta_seconds: Some(1024.0),
            ..Drain::default()
        };
        let help = Some("ebb cancel payments".into());
        status.blockers =
            vec![Blocker { cause: "zone a is full".into(), shards: vec![7, 9], help, ..Default::default() }];
        let text = progress(&status);
        for expected in [
            "75%",
            "2.0 GiB left to read back",
            "1.0 GiB left at 1.0 MiB/s, about 17 min 4 s",
            "zone a is full",
            "shards: 7, 9",
            "try: ebb cancel payments",
        ] {
            assert!(text.contains(expected), "{expected:?} is missing from\n{text}");
        }
    }
}
