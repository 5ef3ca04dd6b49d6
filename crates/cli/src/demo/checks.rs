//! Judges what the demo saw, without taking the cluster's word for it where it can tell for itself.

use std::collections::{BTreeMap, BTreeSet};

use ebb_api::{Record, Stage};
use serde::Serialize;

use super::evidence::{Evidence, SwitchOff};
use super::options::Options;
use crate::view::units::{count, some_of};

const STAGES: [Stage; 5] =
    [Stage::Marked, Stage::Excluded, Stage::Drained, Stage::Verified, Stage::Destroyed];

#[derive(Serialize)]
pub struct Check {
    pub name: &'static str,
    pub held: bool,
    pub detail: String,
}

pub fn all(options: &Options, seen: &Evidence) -> Vec<Check> {
    let mut checks = vec![saved(seen), destroyed_on_proof(seen), linearizable(seen), zone_spread(seen)];
    checks.push(convergence(options, seen));
    checks.extend((!options.no_deletion).then(|| mass_deletion(seen)));
    checks.extend(options.lose_zone.as_ref().map(|zone| {
        let requirement =
            (seen.zone_lost_at.is_some(), "the drain ended before the zone could be lost".into());
        judge("Zone loss", format!("every shard took writes without zone {zone}"), [requirement])
    }));
    checks.push(switched_off(seen));
    checks
}

/// Each requirement is a condition, and what to say if it is false.
fn judge<const N: usize>(name: &'static str, claim: String, requirements: [(bool, String); N]) -> Check {
    let unmet: Vec<_> = requirements.into_iter().filter(|(met, _)| !met).map(|(_, why)| why).collect();
    Check { name, held: unmet.is_empty(), detail: if unmet.is_empty() { claim } else { unmet.join("; ") } }
}

fn saved(seen: &Evidence) -> Check {
    let (read_back, writes) = (&seen.load.read_back, seen.load.counts.writes);
    let claim = format!(
        "all {} read back right, after {writes} more acknowledged writes",
        count(read_back.keys, "key")
    );
    let requirements = [
        (writes > 0 && read_back.keys > 0, "no write was acknowledged".into()),
        (read_back.wrong == 0, format!("{} read back wrong", count(read_back.wrong, "key"))),
        (read_back.unreadable == 0, format!("{} could not be read", count(read_back.unreadable, "key"))),
    ];
    judge("Saved", claim, requirements)
}

fn linearizable(seen: &Evidence) -> Check {
    let counts = &seen.load.counts;
    let claim = format!("no stale or wrong answer among {}", count(counts.reads + counts.writes, "request"));
    let why = format!("{}: {}", count(counts.wrong, "wrong answer"), some_of(&seen.load.violations));
    judge("Linearizable", claim, [(counts.wrong == 0 && seen.load.violations.is_empty(), why)])
}

fn destroyed_on_proof(seen: &Evidence) -> Check {
    let kept: BTreeSet<_> = seen.after.volumes.iter().map(|volume| &volume.member).collect();
    let known = seen.before.volumes.iter().map(|volume| &volume.member);
    let known = known.chain(seen.ledger.iter().map(|record| &record.member));
    let leavers: BTreeSet<_> = known.filter(|member| !kept.contains(member)).collect();
    let unproven: Vec<_> = leavers.iter().filter(|member| !left_on_proof(member, &seen.ledger)).collect();
    let claim =
        format!("{} went through all five stages in order, on fresh proofs", count(leavers.len(), "leaver"));
    let requirements = [
        (
            unproven.is_empty(),
            format!("the ledger lacks a stage or a fresh proof for {}", some_of(&unproven)),
        ),
        (seen.folders_left == 0, format!("{} outlived the shrink", count(seen.folders_left, "folder"))),
    ];
    judge("Destroyed only on proof", claim, requirements)
}

/// All five stages, once each and in order, and a deletion that did not reuse the proof before it.
pub fn left_on_proof(member: &str, ledger: &[Record]) -> bool {
    let records: Vec<_> = ledger.iter().filter(|record| record.member == member).collect();
    let nonce = |stage: Stage| records[stage as usize].proof.as_ref().map(|proof| &proof.nonce);
    records.iter().map(|record| record.stage).eq(STAGES)
        && nonce(Stage::Verified).zip(nonce(Stage::Destroyed)).is_some_and(|(first, second)| first != second)
}

fn zone_spread(seen: &Evidence) -> Check {
    let (before, after) = (&seen.before.status.coordinators, &seen.after.status.coordinators);
    let moved = before.iter().filter(|member| !after.contains(member)).count();
    let fewest = seen.samples.iter().map(|sample| sample.coordinator_zones).min().unwrap_or(0);
    let claim = format!(
        "{} moved, spanning 5 zones throughout; a request for 4 was refused",
        count(moved, "coordinator")
    );
    let requirements = [
        (moved > 0, "no coordinator moved".into()),
        (fewest >= 5, format!("at one point the coordinators spanned {}", count(fewest, "zone"))),
        (seen.refusal.is_some(), "a request for 5 coordinators over 4 zones was not refused whole".into()),
    ];
    judge("Zone spread", claim, requirements)
}

fn convergence(options: &Options, seen: &Evidence) -> Check {
    let (after, wanted) = (&seen.after, options.to() as usize);
    let config = Some(options.spec().config);
    let running = after.status.members.iter().filter(|member| member.up && member.config == config).count();
    let pods = after.pods.iter().filter(|pod| pod.cluster.is_some()).count();
    let zone_of: BTreeMap<_, _> = after.volumes.iter().map(|volume| (&volume.member, &volume.zone)).collect();
    let short = after.shards.iter().filter(|shard| {
        let full = shard.replicas.iter().filter(|replica| replica.full);
        full.filter_map(|replica| zone_of.get(&replica.member)).collect::<BTreeSet<_>>().len() < 3
    });
    let short: Vec<_> = short.map(|shard| shard.id).collect();
    let shards = count(after.shards.len(), "shard");
    let claim = format!("{wanted} members run the spec's config, and {shards} have 3 full copies in 3 zones");
    let requirements = [
        (after.status.converged, format!("it did not stay converged: {}", some_of(&after.status.waiting_on))),
        (running == wanted, format!("{running} members run the spec's config, not {wanted}")),
        (
            pods == wanted && zone_of.len() == wanted,
            format!("{pods} pods and {} volumes remain", zone_of.len()),
        ),
        (short.is_empty(), format!("shards {} lack 3 full copies in 3 zones", some_of(&short))),
    ];
    judge("Convergence", claim, requirements)
}

fn switched_off(seen: &Evidence) -> Check {
    let SwitchOff { hosts, before, after } = &seen.switch_off;
    // A request that was left hanging has failed only by the end.
    let (hosts, end) = (count(hosts.len(), "freed host"), &seen.load.counts);
    let harmed = (end.failed + end.uncertain) - (before.failed + before.uncertain);
    let requirements = [
        (after.writes > before.writes, "no write was acknowledged meanwhile".into()),
        (harmed == 0, format!("{} failed, or had an unknown fate", count(harmed, "request"))),
    ];
    judge(
        "Hosts handed back",
        format!("it switched off {hosts} under load, and no request failed"),
        requirements,
    )
}

fn mass_deletion(seen: &Evidence) -> Check {
    let ledger = seen.deletion.as_ref().map_or(&[][..], |deletion| &deletion.ledger);
    let stages: BTreeMap<_, _> = ledger.iter().map(|record| (&record.member, record.stage)).collect();
    let draining = stages.values().filter(|stage| **stage < Stage::Drained).count();
    let same_address = seen.after.pods.iter().filter(|pod| {
        let unchanged = |old: &&ebb_api::PodRow| {
            old.uid == pod.uid || (old.address.is_some() && old.address == pod.address)
        };
        seen.before.pods.iter().find(|old| old.name == pod.name).filter(unchanged).is_some()
    });
    let same_address: Vec<_> = same_address.map(|pod| &pod.name).collect();
    let claim = format!(
        "it caught {} mid-drain, and every pod came back on a new address",
        count(draining, "leaver")
    );
    let requirements = [
        (
            draining > 0,
            "the drain ended before the pods could be deleted; try more --data or a --drain-rate".into(),
        ),
        (same_address.is_empty(), format!("{} kept their pod or address", some_of(&same_address))),
    ];
    judge("Mass deletion", claim, requirements)
}

#[cfg(test)]
mod tests {
    use ebb_api::ProofSummary;

    use super::*;

    fn ledger(steps: &[(Stage, Option<&str>)]) -> Vec<Record> {
        let record = |&(stage, nonce): &(Stage, Option<&str>)| {
            let proof = nonce.map(|nonce| ProofSummary {
                nonce: nonce.into(),
                shards: 1,
                witnesses: 3,
                ticket_age_ms: None,
            });
            let record = serde_json::json!({
                "operation": 1, "member": "demo-1", "memberId": 1, "stage": stage, "proof": proof,
                "at": "2030-01-01T00:00:00Z", "by": "ana", "reason": "", "lease": 1,
            });
            serde_json::from_value(record).unwrap()
        };
        steps.iter().map(record).collect()
    }

    #[test]
    fn a_skipped_stage_or_a_reused_proof_is_caught() {
        use Stage::*;
        let mut steps = vec![
            (Marked, None),
            (Excluded, None),
            (Drained, None),
            (Verified, Some("1")),
            (Destroyed, Some("2")),
        ];
        assert!(left_on_proof("demo-1", &ledger(&steps)));
        assert!(!left_on_proof("demo-2", &ledger(&steps)));
        assert!(!left_on_proof("demo-1", &ledger(&steps[1..])));
        steps[4] = (Destroyed, Some("1"));
        assert!(!left_on_proof("demo-1", &ledger(&steps)));
    }
}
