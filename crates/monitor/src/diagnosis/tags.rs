//! One hash tag, or one key, that takes much of the load. A single member serves it, however many there are.

use ebb_api::{Cause, Finding, MemberLoad, Symptoms, TagLoad};

use super::findings::{Weight, finding, is_saturated};
use super::percent;
use crate::rates::median;

/// Any member can serve this much, so a tag with less is of no concern.
const FEWEST_REQUESTS_PER_SECOND: f64 = 200.0;
/// Everyday skew stays below this: the first of 100,000 keys has 8% by Zipf's law.
const DOMINANT: f64 = 0.25;

/// The tag that is to blame for this member's load, if one is.
pub(super) fn hot_on<'a>(member: &MemberLoad, symptoms: &'a Symptoms) -> Option<&'a TagLoad> {
    let tag = symptoms.tags.iter().find(|tag| tag.member.as_ref() == Some(&member.name))?;
    let all: f64 = symptoms.members.iter().map(|it| it.requests_per_second).sum();
    let usual = median(symptoms.members.iter().map(|it| it.requests_per_second as u64))?;
    let own_share = member.requests_per_second / all;
    let stands_out = member.requests_per_second >= 2.0 * usual as f64 && tag.share >= own_share / 3.0;
    let is_hot = tag.share >= DOMINANT || (stands_out && is_at_its_limit(member));
    (is_hot && tag.requests_per_second >= FEWEST_REQUESTS_PER_SECOND).then_some(tag)
}

fn is_at_its_limit(member: &MemberLoad) -> bool {
    member.overloaded || member.process.is_some_and(|process| is_saturated(&process))
}

pub(super) fn find(symptoms: &Symptoms) -> Option<(Weight, Finding)> {
    let hot = symptoms.members.iter().filter_map(|member| Some((member, hot_on(member, symptoms)?)));
    let (member, tag) = hot.max_by(|one, other| one.1.share.total_cmp(&other.1.share))?;
    let others = symptoms.members.iter().filter(|other| other.name != member.name);
    let usual = median(others.clone().map(|other| other.requests_per_second as u64)).unwrap_or(0);
    let called = tag.name.as_ref().map_or("one hash tag".into(), |name| format!("the hash tag {name}"));
    let summary = format!("{called} is hot, on {} on {}", member.name, member.host);
    let mut evidence = vec![
        format!("it has {} of all requests, or {:.0} a second", percent(tag.share), tag.requests_per_second),
        format!(
            "{} serves {:.0} requests/s, against {usual} on the others",
            member.name, member.requests_per_second
        ),
    ];
    evidence.extend(
        member.process.map(|it| format!("its event loop runs for {} of the time", percent(it.running))),
    );
    evidence.extend(member.overloaded.then(|| "gateways hold its requests back".into()));
    let name = &symptoms.status.name;
    let remedies = vec![
        format!("`ebb top {name} --by tag`, `--by key` and `--by client` show what is sent, and by whom"),
        "spread those keys over more tags, or cache them in the application; more members won't help".into(),
    ];
    let typical = median(others.filter_map(|other| other.p99_micros)).unwrap_or(0);
    let excess = member.p99_micros.unwrap_or(0).saturating_sub(typical);
    // Requests that gateways hold back wait there, and not in the member.
    let held = symptoms.status.serving.p99_micros.filter(|_| is_at_its_limit(member));
    let weight = Weight::Delay(excess.max(held.unwrap_or(0)));
    Some((weight, finding(Cause::HotTag, summary, evidence, remedies)))
}
