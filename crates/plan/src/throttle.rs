//! Holding a drain to an objective for clients' latency.
//!
//! Each review that finds the objective missed halves the drain's rate, down to a floor, and then holds it. If latency
//! stays high through that, the drain isn't the cause, and it goes on at the floor. So every drain ends.

use std::time::Duration;

use ebb_api::ThrottleStage::{Floor, Held, Slowed};
use ebb_api::words::bytes;
use ebb_api::{Snapshot, Throttle};
use ebb_protocol::admin::Observation;
use jiff::Timestamp;

use crate::wait::Wait;
use crate::world::World;
use crate::{drain, limits};

/// If the floor itself is too fast, holds and runs alternate, and this keeps their events apart.
const SHORTEST_HOLD: Duration = Duration::from_secs(8);
pub const LONGEST_HOLD: Duration = Duration::from_secs(20);
/// The rate rises only under this share of the objective, so that it doesn't swing with every review.
const COMFORT: f64 = 0.8;
/// The floor is the full rate over this, but no lower than [`TRICKLE`] or half of it.
const MOST_SLOWDOWN: u64 = 8;
const TRICKLE: u64 = 1 << 20;

/// A change of the throttle.
pub struct Steering {
    pub throttle: Option<Throttle>,
    /// Whether it is a warning, its reason, and its message.
    pub event: Option<(bool, &'static str, String)>,
}

/// `p99` is that of the requests since the last call, if there were enough.
pub fn steer(
    snapshot: &Snapshot,
    seen: &Observation,
    p99: Option<Duration>,
    now: Timestamp,
) -> Option<Steering> {
    let world = World::new(snapshot, Some(seen), now);
    let is_running = limits::window_opens(&world).is_none() && !world.cluster.requests.paused;
    let Some(most) = limits::on_copies(&world).max_p99.and_then(|it| it.0).filter(|_| is_running) else {
        return world.state.throttle.map(|_| Steering { throttle: None, event: None });
    };
    // After a restart, the requests that waited it out say nothing of the drain.
    if seen.is_registering() {
        return None;
    }
    let throttle = next(&world, p99.unwrap_or_default().div_duration_f64(most.0));
    let latency = match p99 {
        Some(p99) => format!("clients' p99 is {:.1} ms, against a limit of {most}", p99.as_secs_f64() * 1e3),
        None => "few requests are coming".into(),
    };
    let rate = format!("{}/s for each member", bytes(throttle.map_or(0, |it| it.rate)));
    let event = match (world.state.throttle.map(|it| it.stage), throttle.map(|it| it.stage)) {
        (before, after) if before == after => None,
        (_, None) => Some((false, "DrainResumed", format!("{latency}, so the drain is back at full speed"))),
        (None, Some(_)) => Some((false, "DrainSlowed", format!("{latency}, so the drain slows to {rate}"))),
        (_, Some(Held)) => Some((false, "DrainHeld", format!("{latency}, so the drain holds"))),
        (_, Some(Slowed)) => {
            Some((false, "DrainResumed", format!("{latency}, so the drain goes on at {rate}")))
        }
        (_, Some(Floor)) => Some((
            true,
            "ObjectiveMissed",
            format!("{latency}; holding the drain didn't help, so it goes on at {rate}"),
        )),
    };
    (throttle != world.state.throttle).then_some(Steering { throttle, event })
}

/// `strain` is the latency over its objective.
fn next(world: &World, strain: f64) -> Option<Throttle> {
    let floor = |full_rate: u64| (full_rate / MOST_SLOWDOWN).max(TRICKLE.min(full_rate / 2)).max(1);
    let Some(last) = world.state.throttle else {
        let full_rate = drain::present_rate_of_a_member(world, TRICKLE * MOST_SLOWDOWN);
        let rate = (full_rate / 2).max(floor(full_rate));
        return (strain > 1.0).then_some(Throttle { stage: Slowed, since: world.now, rate, full_rate });
    };
    let (floor, enter) = (floor(last.full_rate), |stage| Some(Throttle { stage, since: world.now, ..last }));
    match (last.stage, world.since(last.since)) {
        (Slowed, _) if strain > 1.0 && last.rate <= floor => enter(Held),
        (Slowed, _) if strain > 1.0 => Some(Throttle { rate: (last.rate / 2).max(floor), ..last }),
        (Slowed, _) if strain < COMFORT => Some(Throttle { rate: last.rate + last.rate.div_ceil(2), ..last })
            .filter(|it| it.rate < it.full_rate),
        (Held, time) if time >= SHORTEST_HOLD && strain <= 1.0 => enter(Slowed),
        (Held, time) if time >= LONGEST_HOLD => enter(Floor),
        (Floor, _) if strain < COMFORT => enter(Slowed),
        _ => Some(last),
    }
}

pub fn wait(world: &World) -> Option<Wait> {
    let (throttle, most) = (limits::throttle(world)?, limits::on_copies(world).max_p99?);
    let state = match throttle.stage {
        Slowed => format!("slowed to {}/s for each member", bytes(throttle.rate)),
        Held => "held".into(),
        Floor => return None,
    };
    Some(Wait::on(format!("the drain, which is {state} to keep clients' p99 under {most}")))
}

pub fn warning(world: &World) -> Option<String> {
    let (throttle, most) =
        (limits::throttle(world).filter(|it| it.stage == Floor)?, limits::on_copies(world).max_p99?);
    Some(format!(
        "clients' p99 stayed over {most} while the drain was held, so it goes on at {}/s for each member",
        bytes(throttle.rate)
    ))
}
