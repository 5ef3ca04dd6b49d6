//! Whether a cluster's members can carry its load.
//!
//! A member is limited by its event loop, and a host by its processors. Neither is used in proportion to the requests, since a
//! busier member handles more of them in each turn. So the time used is first turned into a share of capacity, which is.

use std::collections::BTreeMap;

use ebb_api::words::time;
use ebb_api::{Admission, Demand, Error, LoadPreview, ProcessorReport, Result, Snapshot, split_member_name};
use ebb_protocol::admin::Observation;
use jiff::Timestamp;

use crate::membership::Membership;
use crate::world::World;

/// Longer than the time between two of the orchestrator's reviews, so that one of them notices even a quick restart.
const STEADY_MILLIS: u64 = 5000;

/// `busy` is the share of time at work. `journal/load.md` has the measurements that this curve follows.
fn share_of_capacity(busy: f64) -> f64 {
    (1.0 - 1.0 / busy.clamp(0.0, 1.0)).exp()
}

/// Adds what one host's report shows to each cluster's demand, and to its count of members that were measured.
pub fn add_demands<'a>(report: &'a ProcessorReport, demands: &mut BTreeMap<&'a str, (Demand, usize)>) {
    let members = || report.pods.iter().filter_map(|pod| Some((split_member_name(&pod.name)?.0, pod)));
    let (used, count) =
        (members().map(|(_, pod)| pod.processors).sum::<f64>(), f64::from(report.count.max(1)));
    let needed_for_each_used = share_of_capacity(used / count) * count / used.max(f64::MIN_POSITIVE);
    for (cluster, pod) in members() {
        let (demand, measured) = demands.entry(cluster).or_default();
        demand.members += share_of_capacity(pod.busy);
        demand.processors += pod.processors * needed_for_each_used;
        *measured += 1;
    }
}

/// Whether the members could have answered their clients lately, and this leader has counted the requests.
pub fn is_serving(seen: &Observation) -> bool {
    let steady = seen.members.iter().filter(|it| it.up && it.steady_millis >= STEADY_MILLIS).count();
    !seen.is_registering()
        && seen.shards.writable == seen.shards.total
        && 2 * steady > seen.members.iter().filter(|it| it.up).count()
}

/// The present demand. It was measured some seconds ago, so it is taken to have fallen if the requests have, unless an
/// outage may be why.
pub fn present(world: &World) -> Option<Demand> {
    let (demands, measured) = (&world.snapshot.demands, world.snapshot.demands.present?);
    let seen = world.observation.filter(|it| is_serving(it) && !demands.is_resuming);
    let left =
        |seen: &Observation| seen.requests_per_second as f64 / measured.requests_per_second.max(1) as f64;
    Some(measured.times(seen.map_or(1.0, left).min(1.0)))
}

/// The demand over what the average member or the busiest host can carry, whichever is more, once the plan is carried out.
pub fn share(world: &World, plan: &Membership, demand: Demand) -> f64 {
    let staying = world.members().filter(|it| plan.keeps(it)).map(|it| it.volume.host.as_str());
    let hosts =
        crate::zones::tally(staying.chain(plan.joiners.iter().map(|it| it.host.metadata.name.as_str())));
    let members = f64::from(hosts.values().sum::<u32>().max(1));
    let of_host = |(name, own): (&String, &u32)| {
        let others = world.snapshot.demands.of_others.get(name).unwrap_or(&0.0);
        let processors = world.snapshot.hosts.get(name)?.processors?;
        Some((others + demand.processors * f64::from(*own) / members) / f64::from(processors.max(1)))
    };
    hosts.iter().filter_map(of_host).fold(demand.members / members, f64::max)
}

pub fn preview(before: &World, after: &World, plan: &Membership) -> Option<LoadPreview> {
    let demand = present(before)?;
    // As with tolerance, a plan with no change under way would only show the hosts that this very request retires.
    let under_way = before.cluster.requests.origin.as_ref().map(|_| Membership::plan(before));
    Some(LoadPreview {
        before: share(before, &under_way.unwrap_or_default(), demand),
        after: share(after, plan, demand),
    })
}

fn overloads(load: &LoadPreview) -> bool {
    load.after > load.before.max(1.0)
}

pub fn percent(share: f64) -> String {
    format!("{:.0}%", share * 100.0)
}

/// Warns of an overload that a request would cause by taking members or hosts away.
pub fn warning(after: &World, plan: &Membership, load: Option<LoadPreview>) -> Option<String> {
    plan.leavers.keys().next()?;
    if let Some(load) = load.filter(overloads) {
        return Some(format!(
            "the present load would be {} of what the members can carry",
            percent(load.after)
        ));
    }
    let (at, peak) = after.snapshot.demands.peak?;
    let (before, after) = (share(after, &Membership::default(), peak), share(after, plan, peak));
    overloads(&LoadPreview { before, after }).then(|| {
        format!(
            "the peak in the hour from {} would be {} of what the members can carry",
            time(at),
            percent(after)
        )
    })
}

/// Refuses a shrink whose survivors couldn't carry the present load.
pub fn check_load(
    snapshot: &Snapshot,
    seen: Option<&Observation>,
    admission: &Admission,
    now: Timestamp,
) -> Result<()> {
    let (name, members) = (snapshot.cluster.name(), admission.spec.members);
    let Some(load) =
        admission.preview.load.filter(|it| overloads(it) && members < snapshot.cluster.spec.members)
    else {
        return Ok(());
    };
    let least = crate::advice::least_size(&World::new(snapshot, seen, now)).0;
    let advice = least.map_or("No size is safe on the present hosts".into(), |it| {
        format!("The least safe size is {it} members")
    });
    Err(Error::refused(format!(
        "{name}: {members} members couldn't carry the present load, which would rise from {} to {} of what they can. {advice} \
         (`ebb plan {name}`), and `--force` accepts the overload",
        percent(load.before),
        percent(load.after)
    )))
}
