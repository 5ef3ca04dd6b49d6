//! Ranks a cluster's members for [`crate::coordinators::choose`].

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_api::Host;
use ebb_protocol::MemberId;
use ebb_protocol::admin::{Hindrance, Standing};

use crate::coordinators::{Candidate, Merit, Spread, choose};
use crate::membership::Membership;
use crate::target::spread_of;
use crate::world::{Member, World, down_for};

/// A voter keeps its seat through an outage this long, so one that restarts again and again causes no churn.
/// Whoever has or is offered a seat keeps it through a stall of its log that is as long.
const PATIENCE: Duration = Duration::from_secs(15);
/// A member that is still joining holds up the whole change while it is down, so it gets less.
const PATIENCE_WITH_A_LEARNER: Duration = Duration::from_secs(2);

/// The voters, or the set that they are changing to.
pub fn seated(world: &World) -> BTreeSet<MemberId> {
    world.observation.and_then(|seen| seen.quorum.target.clone()).unwrap_or_else(|| world.voters())
}

/// The best set that can be had now. `None` while too few members are up to make a valid one, or while one that
/// belongs in it may just be restarting: the order in which members return from a crash must not pick the voters.
pub fn wanted_voters(world: &World, plan: &Membership) -> Option<BTreeSet<MemberId>> {
    let staying = |member: &Member| plan.keeps(member) && member.standing == Some(Standing::Active);
    let is_expected = |member: &Member| member.down_for() < PATIENCE_WITH_A_LEARNER;
    let candidates = candidates(world, staying, is_expected);
    let wanted =
        acceptable_spreads(world).find_map(|spread| choose(&candidates, spread, world.snapshot.salt))?;
    let seated = seated(world);
    let is_awaited = |id: &MemberId| {
        let keeps_its_seat =
            (seated.contains(id) || world.voters().contains(id)) && wanted.len() >= seated.len();
        !keeps_its_seat && world.members.get(id).is_some_and(|member| !member.is_up() && is_expected(member))
    };
    (!wanted.iter().any(is_awaited)).then_some(wanted)
}

/// The spec's, and then smaller sets in as many zones, but none with fewer seats than there are voters. So a quorum
/// that is short of seats, as `ebb recover` leaves it, fills and passes on those that it can. A new cluster waits for all.
fn acceptable_spreads(world: &World) -> impl Iterator<Item = Spread> {
    let Spread { coordinators, zones } = spread_of(&world.cluster.spec);
    let with_shards = world.observation.filter(|seen| seen.shards.total > 0);
    let fewest =
        with_shards.map_or(coordinators, |seen| seen.quorum.voters.len().max(zones).min(coordinators));
    (fewest..=coordinators).rev().step_by(2).map(move |coordinators| Spread { coordinators, zones })
}

/// The set that [`wanted_voters`] comes to once the plan is carried out.
pub fn eventual_voters(world: &World, plan: &Membership) -> BTreeSet<MemberId> {
    let mut all =
        candidates(world, |member| plan.keeps(member), |member| member.view.is_none_or(|view| view.up));
    all.extend(plan.joiners.iter().map(|new| Candidate {
        id: new.id,
        zone: &new.host.zone,
        merit: Merit::Ready,
    }));
    choose(&all, spread_of(&world.cluster.spec), world.snapshot.salt).unwrap_or_else(|| world.voters())
}

/// The zone of each voter.
pub fn voter_zones<'a>(world: &World<'a>) -> Vec<&'a str> {
    let stray = |id| Some(world.strays.iter().find(|stray| stray.spec.id == id)?.spec.zone.as_str());
    world
        .voters()
        .into_iter()
        .filter_map(|id| world.members.get(&id).map(Member::zone).or_else(|| stray(id)))
        .collect()
}

pub fn voters_meet_the_spec(world: &World) -> bool {
    spread_of(&world.cluster.spec).is_met_by(voter_zones(world))
}

fn candidates<'a>(
    world: &World<'a>,
    staying: impl Fn(&Member<'a>) -> bool,
    up: impl Fn(&Member<'a>) -> bool,
) -> Vec<Candidate<'a>> {
    let (voters, seated) = (world.voters(), seated(world));
    // A smaller set can ill afford a voter that is down, and there are live ones to choose from.
    let has_seats_to_spare = seated.len() > world.cluster.spec.coordinators as usize;
    // `as_heir` is its merit for a seat that it doesn't keep as an incumbent, if it can take one.
    let merit = |id, staying: bool, as_heir: Option<Merit>, down_for: Duration| {
        let patience =
            if voters.contains(&id) && !has_seats_to_spare { PATIENCE } else { PATIENCE_WITH_A_LEARNER };
        if staying && seated.contains(&id) && down_for < patience {
            return Some(Merit::Incumbent);
        }
        let as_voter = voters.contains(&id).then_some(if staying { Merit::Dead } else { Merit::Leaving });
        as_heir.filter(|_| staying).or(as_voter)
    };
    let members = world.members().filter_map(|member| {
        let is_hung = member.stalled_for >= PATIENCE;
        let down_for = match () {
            _ if member.in_maintenance => Duration::ZERO,
            _ if is_hung => Duration::MAX,
            _ => member.down_for(),
        };
        let has_failed =
            member.host.and_then(Host::fault).is_some() || (is_hung && voters.contains(&member.id));
        let as_heir = match () {
            _ if !up(member) || member.in_maintenance || has_failed => None,
            _ if is_hung || member.crash_loop.is_some() => Some(Merit::Doubtful),
            _ if world.reported(Hindrance::Sidelined, member.id).is_some() => Some(Merit::Slow),
            _ => Some(Merit::Ready),
        };
        let merit = merit(member.id, staying(member), as_heir, down_for)?;
        let gives_way = merit == Merit::Incumbent && member.in_maintenance && has_seats_to_spare;
        let merit = if gives_way { Merit::Resting } else { merit };
        Some(Candidate { id: member.id, zone: member.zone(), merit })
    });
    let strays = world.strays.iter().filter_map(|stray| {
        let merit = merit(stray.spec.id, stray.standing == Standing::Active, None, down_for(stray))?;
        Some(Candidate { id: stray.spec.id, zone: &stray.spec.zone, merit })
    });
    members.chain(strays).collect()
}
