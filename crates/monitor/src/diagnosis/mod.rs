//! Names the likely cause of what clients suffer. Each module looks for one kind of cause, in measurements of that
//! cause itself, so a healthy cluster gives none of them anything to say. `journal/diagnosis.md` has the figures.

mod disks;
mod drain;
mod findings;
mod gateways;
mod links;
mod outage;
mod processors;
mod space;
mod tags;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;

use ebb_api::words::{micros as time, percent};
use ebb_api::{Finding, Symptoms};

use self::findings::{Weight, is_strained};

/// The likeliest first.
pub fn diagnose(symptoms: &Symptoms) -> Vec<Finding> {
    let mut found = Vec::from_iter(outage::find(symptoms));
    found.extend(space::find(symptoms));
    found.extend(gateways::silent(symptoms));
    found.extend(gateways::saturated(symptoms));
    // A drain is named only for a rise of p99, which a restart explains better.
    found.extend(outage::restarts(symptoms).or_else(|| drain::find(symptoms)));
    found.extend(disks::slow_syncs(symptoms));
    found.extend(disks::compactions(symptoms));
    found.extend(links::find(symptoms));
    found.extend(tags::find(symptoms));
    found.extend(processors::find(symptoms));
    if is_strained(symptoms) && found.iter().all(|(weight, _)| *weight == Weight::Slight) {
        found.extend(processors::starved(symptoms, 0));
        found.extend(disks::reads(symptoms));
    }
    found.sort_by_key(|(weight, _)| Reverse(*weight));
    found.into_iter().map(|(_, finding)| finding).collect()
}
