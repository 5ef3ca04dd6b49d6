//! Members that wait for a processor, or that have one and use all of it.

use ebb_api::words::count;
use ebb_api::{Cause, Finding, MemberLoad, ProcessLoad, Symptoms};

use super::findings::{Weight, finding, is_saturated, is_strained, place};
use super::{percent, tags, time};
use crate::rates::median;

/// A request passes through this many event loops, of gateways, its primary and a replica, and waits at each.
const HOPS: u64 = 6;
/// A loop is short of processors if it waits for this share of the time.
const SHORT: f64 = 0.15;
/// Waits that add less to a request are named only if nothing else explains slow requests.
const NOTICED_MICROS: u64 = 10_000;

pub(super) fn find(symptoms: &Symptoms) -> Vec<(Weight, Finding)> {
    Vec::from_iter(starved(symptoms, NOTICED_MICROS).into_iter().chain(saturated(symptoms)))
}

/// A hot tag's member is busy because of that.
fn chosen(symptoms: &Symptoms, test: impl Fn(&ProcessLoad) -> bool) -> Vec<&MemberLoad> {
    let passes = |member: &&MemberLoad| member.process.as_ref().is_some_and(&test);
    symptoms.members.iter().filter(passes).filter(|member| tags::hot_on(member, symptoms).is_none()).collect()
}

pub(super) fn starved(symptoms: &Symptoms, least_micros: u64) -> Option<(Weight, Finding)> {
    let short = chosen(symptoms, |process| process.waiting >= SHORT && !is_saturated(process));
    let typical =
        |of: fn(ProcessLoad) -> u64| median(short.iter().filter_map(|member| member.process.map(of)));
    let share = |of| Some(percent(typical(of)? as f64 / 1e3));
    let wait = typical(|it| it.mean_wait_micros).filter(|wait| HOPS * wait >= least_micros)?;
    let evidence = vec![
        format!(
            "their event loops wait for a processor for {} of the time, {} at each turn, and run for {}",
            share(|it| (it.waiting * 1e3) as u64)?,
            time(wait),
            share(|it| (it.running * 1e3) as u64)?
        ),
        format!(
            "each may run on {}, and together they use {:.1}",
            count(typical(|it| it.processors_allowed.into())?, "processor"),
            short.iter().filter_map(|member| Some(member.process?.processors_used)).sum::<f64>()
        ),
    ];
    let remedies = vec![
        "run `top` there, and look for other programs, stolen time, a CPU quota or a narrow affinity".into(),
        "give those machines more processors, add members on other machines, or lower the load".into(),
    ];
    let summary = format!("processors are short, on {}", place(&short, symptoms));
    Some((Weight::Delay(HOPS * wait), finding(Cause::Processors, summary, evidence, remedies)))
}

fn saturated(symptoms: &Symptoms) -> Option<(Weight, Finding)> {
    let busy = chosen(symptoms, |process| is_saturated(process) && is_strained(symptoms));
    let worst = busy.iter().max_by_key(|member| member.p99_micros)?;
    let summary =
        format!("the load needs more processor time than members have, on {}", place(&busy, symptoms));
    let evidence = format!(
        "the event loop of {} never rests: it runs for {} of the time, with {:.0} requests/s",
        worst.name,
        percent(worst.process?.running),
        worst.requests_per_second
    );
    let name = &symptoms.status.name;
    let remedies = vec![
        format!("`ebb top {name} --by client` shows who sends the load"),
        format!("lower it, or grow the cluster to the size that `ebb plan {name}` gives"),
    ];
    let weight = Weight::Delay(worst.p99_micros? / 2);
    Some((weight, finding(Cause::Processors, summary, vec![evidence], remedies)))
}
