//! What a cluster's own coordinators say, for when the orchestrator can't be asked.

use ebb_host::databases::{Database, Member};

use super::units::{bytes, micros, some_of, yes_no};
use super::{Facts, indent, table};

pub fn text(database: &Database, every_member: bool) -> String {
    let Some(seen) = &database.seen else {
        return format!("{}: its coordinators don't answer either\n", database.name);
    };
    let (shards, mut facts) = (&seen.shards, Facts::default());
    facts.add(
        "Data",
        format!("{}; {} of {} take writes", super::status::copies(shards), shards.writable, shards.total),
    );
    let up = seen.members.iter().filter(|member| member.up).count();
    facts.add("Members", format!("{up} of {} up", seen.members.len()));
    facts.add("Coordinators", some_of(&seen.coordinators));
    if seen.requests_per_second > 0 {
        facts.add(
            "Clients",
            format!(
                "{} requests/s, {} on average",
                seen.requests_per_second,
                micros(seen.mean_request_micros)
            ),
        );
    }
    facts.add_all("Moving", (seen.bytes_left > 0).then(|| format!("{} left", bytes(seen.bytes_left))));
    facts.add_all("Waiting on", seen.waiting_on.iter().cloned());
    let listed = Vec::from_iter(seen.members.iter().filter(|member| every_member || !member.up));
    let cells =
        |it: &&Member| [it.name.clone(), it.host.clone(), it.zone.clone(), yes_no(it.up), bytes(it.bytes)];
    let members = table(["MEMBER", "HOST", "ZONE", "UP", "DATA"], listed.iter().map(cells));
    let members = if listed.is_empty() { String::new() } else { format!("\n{}", indent(&members)) };
    format!(
        "{}: as its own coordinators see it, without the orchestrator\n{}{members}",
        database.name,
        facts.indented()
    )
}
