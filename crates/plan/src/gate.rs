//! Whether a change may spread: from one cluster of a rollout to the next, or from one zone of a cluster to the next.

use std::collections::BTreeMap;

use ebb_api::words::count;
use ebb_api::{Drain, Exit, Pod, PodStatus, Release, Snapshot, State, Upgrade};
use ebb_protocol::MemberId;
use ebb_protocol::admin::{Hindrance, Observation};
use jiff::Timestamp;

/// A drain may well double the time of a request, so it takes this many times the usual one to stop a change.
const SLOWDOWN: u64 = 4;
/// A latency must also be this much more than the usual one, since a multiple of very little is noise.
const LEAST_SLOWDOWN_MICROS: u64 = 20_000;

#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    Converged,
    /// The change is on its way, or held by a person.
    Busy,
    /// The change waits for something that may need a person. That is no trouble for as long as data moves.
    Blocked(String),
    /// The trouble may pass by itself, as it does when pods are deleted.
    Troubled(String),
    Failed(String),
}

/// What a later latency is compared with. Without clients there is nothing to go by.
pub fn usual_micros(seen: Option<&Observation>) -> Option<u64> {
    seen.filter(|seen| seen.requests_per_second > 0 && seen.mean_request_micros > 0 && !seen.is_registering())
        .map(|it| it.mean_request_micros)
}

/// What clients or the data suffer. A restart takes copies away on purpose.
pub(crate) fn harm(seen: &Observation, usual_micros: Option<u64>, is_restarting: bool) -> Option<String> {
    let (shards, micros) = (&seen.shards, seen.mean_request_micros);
    let is_slow = |usual: &u64| {
        seen.requests_per_second > 0 && micros > (usual * SLOWDOWN).max(usual + LEAST_SLOWDOWN_MICROS)
    };
    if shards.writable < shards.total {
        Some(format!("writes are refused by {}", count(shards.total - shards.writable, "shard")))
    } else if is_restarting {
        None
    } else if shards.fully_replicated < shards.total {
        Some(format!("copies are missing from {}", count(shards.total - shards.fully_replicated, "shard")))
    } else {
        let (usual, now) = (usual_micros.filter(is_slow)? as f64 / 1e3, micros as f64 / 1e3);
        Some(format!("requests take {now:.1} ms on average, against {usual:.1} ms before the change"))
    }
}

/// Judges a cluster for a rollout that was admitted when it was at `generation`.
pub fn judge(
    snapshot: &Snapshot,
    seen: Option<&Observation>,
    generation: u64,
    usual_micros: Option<u64>,
    now: Timestamp,
) -> (Verdict, Drain) {
    let hindsight = crate::Hindsight { overlooks_retiring_hosts: true, ..Default::default() };
    let status = crate::status_with(snapshot, seen, hindsight, now);
    let is_restarting = snapshot.cluster.state.restart.is_some();
    let harm = seen.and_then(|seen| harm(seen, usual_micros, is_restarting));
    let cause = || status.foremost_wait().cloned().unwrap_or_default();
    let rollback = status.rollback.as_ref().filter(|undone| undone.from_generation >= generation);
    let verdict = match (status.state, rollback, harm) {
        (_, Some(undone), _) => Verdict::Failed(format!("its change was rolled back: {}", undone.reason)),
        (State::Deleted, ..) => Verdict::Failed("it has been deleted".into()),
        (State::Down | State::Unreachable | State::RefusingWrites, ..) => Verdict::Troubled(cause()),
        (_, _, Some(harm)) if status.blockers.is_empty() => Verdict::Troubled(harm),
        (_, _, Some(harm)) => Verdict::Troubled(format!("{harm}; it waits on: {}", cause())),
        _ if status.converged => Verdict::Converged,
        (State::Blocked, ..) => Verdict::Blocked(format!("it is blocked: {}", cause())),
        _ => Verdict::Busy,
    };
    (verdict, status.drain)
}

/// Whether the cluster refuses writes for lack of room.
pub fn is_full(seen: Option<&Observation>) -> bool {
    seen.is_some_and(|seen| seen.blocked.iter().any(|it| it.kind == Hindrance::Full))
}

/// Amends a verdict for an upgrade. The cluster needn't finish a change that it is in, nor wait for a host that is away.
/// If it `was_full` with the release before, it may still be, since it may take the new one to free the room.
pub fn judge_for_upgrade(
    verdict: Verdict,
    snapshot: &Snapshot,
    seen: Option<&Observation>,
    upgrade: &Upgrade,
    was_full: bool,
    now: Timestamp,
) -> Verdict {
    let is_attended = |member: MemberId| snapshot.host_of(member).is_some_and(|host| host.ready);
    let mut staying = snapshot.pods.iter().filter(|(member, _)| snapshot.stage(**member).is_none());
    if let Some(why) = staying.find_map(|(_, pod)| crash_loop(pod, &upgrade.to, now)) {
        return Verdict::Failed(why);
    }
    let down = Vec::from_iter(seen.iter().flat_map(|seen| &seen.members).filter(|member| !member.up));
    let lacks_only_hosts = !down.is_empty() && !down.iter().any(|member| is_attended(member.spec.id));
    let release = upgrade.release_of_cluster(snapshot.cluster.id);
    let lags = snapshot
        .pods
        .iter()
        .any(|(member, pod)| is_attended(*member) && pod.status.runs_another_than(release));
    let lacks_only_room = was_full && is_full(seen) && (down.is_empty() || lacks_only_hosts);
    match verdict {
        Verdict::Blocked(_) if !lacks_only_hosts && !lacks_only_room => verdict,
        Verdict::Troubled(_) if !lacks_only_room => verdict,
        Verdict::Failed(_) => verdict,
        _ if lags || seen.is_none() => Verdict::Busy,
        _ => Verdict::Converged,
    }
}

/// A pod's streak starts anew with each release.
fn recent_exit<'a>(pod: &'a Pod, release: &Release, now: Timestamp) -> Option<&'a Exit> {
    let exit = pod.status.last_exit.as_ref()?;
    let is_recent = now.duration_since(exit.at).unsigned_abs() < PodStatus::STEADY;
    (is_recent && pod.status.version == Some(release.to_string())).then_some(exit)
}

/// Says so if the pod keeps ending by itself with this release.
pub fn crash_loop(pod: &Pod, release: &Release, now: Timestamp) -> Option<String> {
    let exit = recent_exit(pod, release, now).filter(|exit| exit.is_failure() || exit.is_crash())?;
    pod.status.crash_loop().map(|_| format!("{} {}", pod.metadata.name, exit.message))
}

/// Says so if members keep crashing with this release in several zones, which no one machine explains.
pub fn crashes_across_zones<'a>(
    pods: impl Iterator<Item = &'a Pod>,
    release: &Release,
    now: Timestamp,
) -> Option<String> {
    let crash = |pod: &'a Pod| {
        let exit =
            pod.status.last_exit.as_ref().filter(|_| pod.status.version == Some(release.to_string()))?;
        // The kernel ends a release that leaks memory with the signal that anybody may send once or twice.
        let is_regular = |kills: ebb_api::Kills| {
            kills.count >= ebb_api::Kills::SUSPICIOUS
                && now.duration_since(exit.at).unsigned_abs() < kills.reprieve()
        };
        let is_killed = exit.message.starts_with(Exit::SIGNALLED) && pod.status.kills.is_some_and(is_regular);
        (pod.status.crashes > 1 || is_killed).then_some((&pod.zone, (&pod.metadata.name, &exit.message)))
    };
    let zones = BTreeMap::from_iter(pods.filter_map(crash));
    let (name, why) = zones.values().next().filter(|_| zones.len() > 1)?;
    Some(format!("members keep crashing in {}; {name} {why}", count(zones.len(), "zone")))
}
