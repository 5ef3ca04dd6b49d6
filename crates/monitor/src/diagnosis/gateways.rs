//! Gateways that have stopped answering, or have more to do than their loops can.

use ebb_api::words::list;
use ebb_api::{Cause, Finding, GatewayLoad, Symptoms};

use super::findings::{Weight, finding, is_saturated, is_strained};
use super::percent;

pub(super) fn silent(symptoms: &Symptoms) -> Option<(Weight, Finding)> {
    let silent = &symptoms.status.serving.silent_gateways;
    let summary = match &silent[..] {
        [] => return None,
        [host] => format!("the gateway of {host} is frozen or stopped"),
        hosts => format!("the gateways of {} are frozen or stopped", list(hosts)),
    };
    let mut evidence = vec![format!("the agent on {} reports, but the gateway there doesn't", list(silent))];
    let beside = symptoms.members.iter().filter(|member| silent.contains(&member.host));
    let (hearing, deaf): (Vec<_>, Vec<_>) =
        beside.map(|it| (&it.name, it.hears_gateway)).partition(|it| it.1);
    if deaf.is_empty() && !hearing.is_empty() {
        let summary = format!("gateways can't report to the orchestrator, on {}", list(silent));
        evidence.push("members there still hear from it, so it may well serve its clients".into());
        let remedy = "read gateway/log in that host's folder".into();
        return Some((Weight::Slight, finding(Cause::Gateway, summary, evidence, vec![remedy])));
    }
    if !deaf.is_empty() {
        evidence.push(format!(
            "the members beside it answer, and don't hear from it: {}",
            list(deaf.iter().map(|it| it.0))
        ));
    }
    evidence.push("the figures of latency and errors leave out its clients, who wait or go elsewhere".into());
    let remedies = vec![
        "on that machine, find it with `pgrep -af 'internal gateway'`, and end it with `kill -9`; the agent starts another".into(),
        "if none starts, read gateway/log in that host's folder".into(),
    ];
    Some((Weight::Stop, finding(Cause::Gateway, summary, evidence, remedies)))
}

pub(super) fn saturated(symptoms: &Symptoms) -> Option<(Weight, Finding)> {
    let is_busy = |it: &&GatewayLoad| it.process.is_some_and(|it| is_saturated(&it));
    let busy = Vec::from_iter(symptoms.gateways.iter().filter(is_busy).filter(|_| is_strained(symptoms)));
    let worst = busy.iter().max_by_key(|it| it.p99_micros)?;
    let name = &symptoms.status.name;
    let summary = format!(
        "gateways have more requests than they can pass on: {}",
        list(busy.iter().map(|it| &it.host))
    );
    let evidence = format!(
        "an event loop of {} runs for {} of the time, with {:.0} requests/s of this cluster",
        worst.host,
        percent(worst.process?.running),
        worst.requests_per_second
    );
    let remedy = format!(
        "`ebb clients {name} --by-address` shows its clients; spread them over more addresses, or give them `ebb gateway`"
    );
    Some((Weight::Delay(worst.p99_micros?), finding(Cause::Gateway, summary, vec![evidence], vec![remedy])))
}
