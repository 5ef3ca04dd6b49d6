//! How clients fare, and why.

use ebb_api::{Diagnosis, Flag, MemberLoad, Serving, Symptoms};

use super::title::title;
use super::units::{micros, or_dash, percent, some_of};
use super::{Facts, indent, table};

const MEMBERS_LISTED: usize = 15;

/// Such as `SLOW, NEARLY FULL`, or `ok`.
pub fn verdict(serving: &Serving) -> String {
    let words = serving.flags.iter().map(|flag| match flag {
        Flag::Unreachable => "UNREACHABLE",
        Flag::Failing => "FAILING",
        Flag::Slow => "SLOW",
        Flag::GatewaySilent => "GATEWAY SILENT",
        Flag::NearlyFull => "NEARLY FULL",
    });
    match serving {
        Serving { flags, .. } if !flags.is_empty() => Vec::from_iter(words).join(", "),
        Serving { requests_per_second: None, .. } => "-".into(),
        Serving { p99_micros: None, .. } => "idle".into(),
        _ => "ok".into(),
    }
}

/// The verdict with its figures, and a line for each flag that those don't explain.
pub fn serving(serving: &Serving) -> Vec<String> {
    let mut parts = Vec::from_iter(serving.requests_per_second.map(|rate| format!("{rate:.0} requests/s")));
    if let Some((p50, p99)) = serving.p50_micros.zip(serving.p99_micros) {
        let other = match (serving.p99_before_change_micros, serving.usual_p99_micros) {
            (Some(before), _) => format!(" ({} before the change)", micros(before)),
            (_, Some(usual)) if serving.has(Flag::Slow) => format!(" (usually {})", micros(usual)),
            _ => String::new(),
        };
        parts.push(format!("p50 {}, p99 {}{other}", micros(p50), micros(p99)));
    }
    let slow_commands = serving.slow_commands_micros.iter().filter(|(_, it)| Some(**it) > serving.p99_micros);
    parts.extend(
        slow_commands.map(|(name, median)| format!("{} takes {}", name.to_uppercase(), micros(*median))),
    );
    let waiting = serving.waiting_requests;
    parts.extend((waiting > 0).then(|| format!("{waiting} waiting for over 1 s")));
    let errors = serving.errors_per_second.iter().map(|(code, rate)| format!("{rate:.1} {code}/s"));
    parts.extend(errors.chain(
        serving.p99_micros.filter(|_| serving.errors_per_second.is_empty()).map(|_| "no errors".into()),
    ));
    let mut lines = match (&parts[..], &serving.flags[..]) {
        ([], []) => Vec::new(),
        ([], _) => vec![verdict(serving)],
        _ => vec![format!("{}: {}", verdict(serving), parts.join(", "))],
    };
    if !serving.silent_gateways.is_empty() {
        lines.push(format!(
            "no gateway reports from {}, so the clients there aren't counted",
            some_of(&serving.silent_gateways)
        ));
    }
    let fullness = serving.fullness.filter(|_| serving.has(Flag::NearlyFull));
    lines.extend(
        fullness.map(|it| format!("the fullest member is at {}, and writes stop at 100%", percent(it))),
    );
    lines
}

pub fn text(Diagnosis { findings, symptoms }: &Diagnosis) -> String {
    let (status, mut facts) = (&symptoms.status, Facts::default());
    facts.add_all("Clients", serving(&status.serving));
    let reported = status.waiting_on.iter().chain(&status.warnings);
    facts.add_all("Status says", reported.cloned());
    let mut text = format!("{}{}", title(status), facts.indented());
    let suffers = status.serving.flags.iter().any(|flag| *flag != Flag::NearlyFull) || !status.database_up;
    for (place, finding) in findings.iter().enumerate() {
        let mut facts = Facts::default();
        facts.add_all("Evidence", finding.evidence.iter().cloned());
        facts.add_all("What to do", finding.remedies.iter().cloned());
        facts.add("Read", &finding.runbook);
        let label = match place {
            0 if suffers => "Likely cause",
            0 => "Found",
            _ => "Also found",
        };
        text += &format!("\n{label}: {}\n{}", finding.summary, facts.indented());
    }
    if findings.is_empty() {
        text += "\nNo cause found: disks, links, processors, gateways, hash tags and space all look sound.\n";
        text.extend(suffers.then(|| {
            format!("`ebb slowlog {} --since 1m` shows where the slowest requests waited.\n", status.name)
        }));
    }
    text + &members(symptoms)
}

/// The busiest first.
fn members(symptoms: &Symptoms) -> String {
    let mut members = Vec::from_iter(&symptoms.members);
    members.sort_by(|one, other| other.requests_per_second.total_cmp(&one.requests_per_second));
    let cells = |member: &&MemberLoad| {
        [
            member.name.clone(),
            member.host.clone(),
            format!("{:.0}", member.requests_per_second),
            or_dash(member.p99_micros.map(micros)),
            or_dash(member.sync_micros.map(micros)),
            or_dash(member.round_trip_micros.values().min().copied().map(micros)),
            or_dash(member.process.map(|it| percent(it.running))),
            or_dash(member.process.map(|it| percent(it.waiting))),
        ]
    };
    let header = ["MEMBER", "HOST", "REQUESTS/S", "P99", "FSYNC", "BEST LINK", "RUNNING", "WAITING FOR CPU"];
    let listed = indent(&table(header, members.iter().take(MEMBERS_LISTED).map(cells)));
    match members.len() {
        0 => String::new(),
        1..=MEMBERS_LISTED => format!("\n{listed}"),
        all => format!("\n{listed}\n  These are the busiest of {all} members. `-o json` has them all.\n"),
    }
}
