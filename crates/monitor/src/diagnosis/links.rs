//! Slow links, blamed on the fewest zones or members that account for them.

use std::collections::{BTreeMap, BTreeSet};

use ebb_api::words::list;
use ebb_api::{Cause, Finding, MemberLoad, Symptoms};
use ebb_protocol::waits::SlowPart;

use super::findings::{Weight, finding, is_strained, place, sidelinings, wait_for_processors};
use super::time;
use crate::rates::median;

/// Zones of one region are a millisecond or two apart.
const SLOW_MICROS: u64 = 8_000;
/// A zone or a member is to blame if this share of its links is slow.
const MOST: f64 = 0.75;

#[derive(Clone, Copy)]
struct Link<'a> {
    ends: [&'a MemberLoad; 2],
    micros: u64,
}

impl Link<'_> {
    fn is_slow(&self) -> bool {
        self.micros >= SLOW_MICROS + self.ends.into_iter().map(wait_for_processors).sum::<u64>()
    }
}

/// Both ends time a link, and the quicker time has less of their own delays in it.
fn links(symptoms: &Symptoms) -> Vec<Link<'_>> {
    let members = BTreeMap::from_iter(symptoms.members.iter().map(|member| (&member.name, member)));
    let mut links = BTreeMap::new();
    for &member in members.values() {
        for (peer, &micros) in member.round_trip_micros.iter().filter(|(peer, _)| members.contains_key(peer))
        {
            let link = Link { ends: [member, members[peer]], micros };
            let known = links.entry((peer.min(&member.name), peer.max(&member.name))).or_insert(link);
            known.micros = known.micros.min(micros);
        }
    }
    links.into_values().collect()
}

/// Takes, one at a time, the group with the greatest share of slow links, and removes its links from `left`. So a sound
/// group isn't blamed for its links to slow ones.
fn blame<'a>(left: &mut Vec<Link<'a>>, group: fn(&'a MemberLoad) -> &'a str) -> BTreeSet<&'a str> {
    let mut blamed = BTreeSet::new();
    loop {
        let mut tallies = BTreeMap::<_, [u32; 2]>::new();
        for link in left.iter().filter(|link| group(link.ends[0]) != group(link.ends[1])) {
            for end in link.ends {
                let [slow, all] = tallies.entry(group(end)).or_default();
                (*slow, *all) = (*slow + u32::from(link.is_slow()), *all + 1);
            }
        }
        let suspects =
            tallies.into_iter().map(|(name, [slow, all])| (f64::from(slow) / f64::from(all), slow, name));
        let suspects = suspects.filter(|(share, slow, _)| *share >= MOST && *slow > 1);
        let Some((.., name)) =
            suspects.max_by(|one, other| one.0.total_cmp(&other.0).then(one.1.cmp(&other.1)))
        else {
            return blamed;
        };
        left.retain(|link| link.ends.iter().all(|end| group(end) != name));
        blamed.insert(name);
    }
}

pub(super) fn find(symptoms: &Symptoms) -> Option<(Weight, Finding)> {
    let all = links(symptoms);
    let (slow, quick): (Vec<Link>, Vec<Link>) = all.iter().partition(|link| link.is_slow());
    let typical = |links: &[Link]| median(links.iter().map(|link| link.micros));
    // One whose links are quick by now, or were timed as quick, was sidelined for something else, such as a lossy link.
    let is_sidelined = |it: &&MemberLoad| {
        it.sidelined.is_some_and(|why| why.part == SlowPart::Answers) && wait_for_processors(it) < SLOW_MICROS
    };
    let sidelined = Vec::from_iter(symptoms.members.iter().filter(is_sidelined));
    let (cause, summary) = match &slow[..] {
        [] if sidelined.is_empty() => return None,
        [] => (
            Cause::Link,
            format!("links are lossy, or were slow when last tried, at {}", place(&sidelined, symptoms)),
        ),
        // Such zones may simply be far apart.
        _ if quick.is_empty() && !is_strained(symptoms) => return None,
        _ if quick.is_empty() => {
            (Cause::Zone, "the network is slow between all zones, or all but one".into())
        }
        _ => culprits(all.clone(), symptoms),
    };
    let mut evidence = Vec::from_iter(typical(&slow).map(|micros| {
        let others =
            typical(&quick).map(|it| format!(", against {} on the others", time(it))).unwrap_or_default();
        format!(
            "a round trip takes {} on {} of {} links between members{others}",
            time(micros),
            slow.len(),
            all.len()
        )
    }));
    evidence.extend(sidelinings(sidelined.iter().copied()));
    let name = &symptoms.status.name;
    let remedies = vec![
        "check the network there with `ping` or `mtr`, for delay, loss or a full link".into(),
        match cause {
            Cause::Zone => format!("if it lasts, move out of a slow zone with `ebb scale {name} --zones`"),
            _ => "if it lasts, move off that machine with `ebb retire HOST`".into(),
        },
    ];
    // A request crosses a slow link on its way to the primary, and again to a replica.
    let weight = typical(&slow).map_or(Weight::Slight, |micros| Weight::Delay(2 * micros));
    Some((weight, finding(cause, summary, evidence, remedies)))
}

fn culprits<'a>(mut left: Vec<Link<'a>>, symptoms: &'a Symptoms) -> (Cause, String) {
    let zones = blame(&mut left, |member| &member.zone);
    let names = blame(&mut left, |member| &member.name);
    let members =
        Vec::from_iter(symptoms.members.iter().filter(|member| names.contains(member.name.as_str())));
    let rest = Vec::from_iter(left.iter().filter(|link| link.is_slow()).map(
        |Link { ends: [one, other], .. }| {
            format!("{} on {} to {} on {}", one.name, one.host, other.name, other.host)
        },
    ));
    let mut parts = Vec::new();
    parts.extend((!zones.is_empty()).then(|| {
        format!("the network of zone{} {} is slow", if zones.len() == 1 { "" } else { "s" }, list(&zones))
    }));
    parts.extend(
        (!members.is_empty()).then(|| format!("the links of {} are slow", place(&members, symptoms))),
    );
    parts.extend((!rest.is_empty()).then(|| format!("single links are slow: {}", list(rest))));
    (if zones.is_empty() { Cause::Link } else { Cause::Zone }, parts.join("; "))
}
