//! Disks that are slow to sync, can't keep up with compactions, or are read for most lookups.

use ebb_api::{Cause, Finding, MemberLoad, Symptoms};
use ebb_protocol::waits::SlowPart;

use super::findings::{Weight, finding, is_strained, place, sidelinings, wait_for_processors};
use super::{percent, time};
use crate::rates::median;

/// A sound disk takes a few milliseconds, and busy logs leave up to 7 ms between syncs.
const SLOW_SYNC_MICROS: u64 = 20_000;
const FEWEST_MISSES_PER_SECOND: f64 = 100.0;

pub(super) fn slow_syncs(symptoms: &Symptoms) -> Option<(Weight, Finding)> {
    let of_disk = |member: &MemberLoad, micros: Option<u64>| {
        micros.unwrap_or(0).saturating_sub(member.throttle_micros + wait_for_processors(member))
    };
    let is_sidelined = |member: &MemberLoad| member.sidelined.is_some_and(|it| it.part == SlowPart::Disk);
    let is_slow = |member: &&MemberLoad| {
        of_disk(member, member.sync_micros) >= SLOW_SYNC_MICROS || is_sidelined(member)
    };
    let (slow, others): (Vec<_>, Vec<_>) = symptoms.members.iter().partition(is_slow);
    if slow.is_empty() {
        return stalls(symptoms);
    }
    let typical = |members: &[&MemberLoad]| median(members.iter().filter_map(|member| member.sync_micros));
    let mut evidence = Vec::from_iter(typical(&slow).map(|micros| match typical(&others) {
        Some(others) => {
            format!("an fsync takes {} there, against {} on the others", time(micros), time(others))
        }
        None => format!("an fsync takes {} there, and every write waits for three", time(micros)),
    }));
    evidence.extend(sidelinings(slow.iter().copied()));
    // A member that has been emptied syncs nothing until its next trial, and holds no request up.
    let (summary, weight) = match typical(&slow).filter(|micros| *micros >= SLOW_SYNC_MICROS) {
        Some(micros) => ("disks are slow", Weight::Delay(micros)),
        None => ("disks are slow, or were when last tried", Weight::Slight),
    };
    let summary = format!("{summary}, on {}", place(&slow, symptoms));
    Some((weight, finding(Cause::Disk, summary, evidence, remedies(&slow, symptoms))))
}

/// Most syncs are quick, but the slowest account for most of the clients' p99.
fn stalls(symptoms: &Symptoms) -> Option<(Weight, Finding)> {
    let p99 = symptoms.status.serving.p99_micros.filter(|_| is_strained(symptoms))?;
    let stall = |it: &MemberLoad| it.sync_p99_micros.unwrap_or(0).saturating_sub(it.throttle_micros);
    // A member that is short of processors times the rare long waits for one too.
    let does_stall =
        |it: &&MemberLoad| stall(it) >= SLOW_SYNC_MICROS.max(p99 / 2).max(25 * wait_for_processors(it));
    let stalling = Vec::from_iter(symptoms.members.iter().filter(does_stall));
    let longest = stalling.iter().map(|it| stall(it)).max()?;
    let summary = format!("disks stall now and then, on {}", place(&stalling, symptoms));
    let evidence = format!("most fsyncs there are quick, but the slowest take {}", time(longest));
    Some((Weight::Delay(0), finding(Cause::Disk, summary, vec![evidence], remedies(&stalling, symptoms))))
}

fn remedies(slow: &[&MemberLoad], symptoms: &Symptoms) -> Vec<String> {
    let mut remedies =
        vec!["run `iostat -x 1` there, and look for another program's I/O, or a limit of the device".into()];
    if 2 * slow.len() < symptoms.members.len() {
        let (name, MemberLoad { name: member, host, .. }) = (&symptoms.status.name, slow[0]);
        remedies.push(format!(
            "if it lasts, move off that disk with `ebb replace {name} {member}` or `ebb retire {host}`"
        ));
    }
    remedies
}

pub(super) fn compactions(symptoms: &Symptoms) -> Option<(Weight, Finding)> {
    let behind = Vec::from_iter(symptoms.members.iter().filter(|it| it.throttle_micros >= SLOW_SYNC_MICROS));
    let worst = behind.iter().max_by_key(|member| member.throttle_micros)?;
    let summary = format!("disks can't keep up with compactions, on {}", place(&behind, symptoms));
    let evidence = format!(
        "{} holds each fsync back by {}, and owes {} compactions",
        worst.name,
        time(worst.throttle_micros),
        worst.compactions_owed
    );
    let remedy = "write fewer bytes, or add members on other disks".into();
    Some((Weight::Delay(worst.throttle_micros), finding(Cause::Disk, summary, vec![evidence], vec![remedy])))
}

/// Misses are ordinary for a large cluster, so this is asked only when nothing else explains slow requests.
pub(super) fn reads(symptoms: &Symptoms) -> Option<(Weight, Finding)> {
    let misses = |it: &&MemberLoad| {
        it.cache_misses_per_second > FEWEST_MISSES_PER_SECOND.max(it.cache_hits_per_second)
    };
    let missing = Vec::from_iter(symptoms.members.iter().filter(misses));
    let worst = missing.iter().max_by_key(|member| member.p99_micros)?;
    let share = worst.cache_misses_per_second / (worst.cache_misses_per_second + worst.cache_hits_per_second);
    let summary = format!("most lookups wait for a disk, on {}", place(&missing, symptoms));
    let evidence = format!(
        "{} reads its disk for {} of them, or {:.0} a second",
        worst.name,
        percent(share),
        worst.cache_misses_per_second
    );
    let remedy =
        "wait if the machines have just started; otherwise give them more memory, or add members".into();
    Some((Weight::Delay(0), finding(Cause::Disk, summary, vec![evidence], vec![remedy])))
}
