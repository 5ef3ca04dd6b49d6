//! Whether a cluster can do without its hosts in maintenance.

use std::collections::BTreeSet;

use ebb_api::words::{count, list};
use ebb_api::{Error, Result, Snapshot, Stage};
use ebb_protocol::admin::Observation;
use ebb_protocol::lease::Weights;
use ebb_protocol::{COPIES, MemberId};
use jiff::Timestamp;

use crate::wait::Wait;
use crate::world::{Member, World, ids};

/// Judges a snapshot in which hosts have just been put in maintenance. Nothing is rebuilt for them, so with all of
/// them stopped every shard must have a full live copy and zones to write in, the coordinators a majority, and the members
/// their leases.
pub fn check_maintenance(snapshot: &Snapshot, seen: Option<&Observation>, now: Timestamp) -> Result<()> {
    let world = World::new(snapshot, seen, now);
    problem(&world).map_or(Ok(()), |problem| {
        Err(Error::refused(format!(
            "{}: {problem}; take fewer hosts, wait for repairs, end other maintenance with `--for 0s`, or use \
             `--force`",
            world.cluster.name()
        )))
    })
}

pub fn problem(world: &World) -> Option<String> {
    match world.observation {
        Some(seen) => lacks_copies(world, seen)
            .or_else(|| lacks_a_majority(world, seen))
            .or_else(|| lacks_zones(world))
            .or_else(|| lacks_leases(world)),
        None if world.state.initialised => {
            Some("its coordinators don't answer, so nobody knows where its live copies are".into())
        }
        None => None,
    }
}

fn lacks_copies(world: &World, seen: &Observation) -> Option<String> {
    // Replicas move, so a whole shard is safe only if one of any 3 zones is left alone.
    let missed = BTreeSet::from_iter(seen.short_shards.values().flatten());
    let out = world.members().filter(|it| it.in_maintenance || missed.contains(&it.id));
    let zones = BTreeSet::from_iter(out.map(Member::zone));
    if zones.len() >= COPIES {
        let zones = list(zones);
        return Some(format!(
            "members in zones {zones} would be out at once, and a shard has only {COPIES} copies"
        ));
    }
    let rests = |id: &MemberId| world.members.get(id).is_some_and(|it| it.in_maintenance);
    let bare = seen.last_copies.values().filter(|holders| holders.iter().all(rests)).count();
    // Those are the copies that the leader believes in. These shards have shown none.
    let bare = bare.max(seen.shards.by_copies[0]);
    (bare > 0).then(|| format!("{} would have no full live copy", count(bare, "shard")))
}

fn lacks_a_majority(world: &World, seen: &Observation) -> Option<String> {
    let is_left =
        |id: &&MemberId| world.members.get(id).is_some_and(|it| !it.in_maintenance && it.can_vote());
    seen.quorum.groups().find_map(|voters| {
        let (left, all) = (voters.iter().filter(is_left).count(), voters.len());
        (2 * left <= all)
            .then(|| format!("only {left} of its {all} coordinators would be left, which is no majority"))
    })
}

/// A leaver doesn't count, since it may be gone before the maintenance ends.
fn lacks_zones(world: &World) -> Option<String> {
    let is_left = |it: &&Member| !it.in_maintenance && it.is_up() && !it.is_stalled();
    let zones = BTreeSet::from_iter(world.staying().filter(is_left).map(Member::zone)).len();
    (zones < COPIES).then(|| {
        format!("it would have live members in {}, and a write needs {COPIES}", count(zones, "zone"))
    })
}

/// A member that is down keeps its weight until it leaves or is forgotten. A leaver's may end at any moment.
fn lacks_leases(world: &World) -> Option<String> {
    let weighed = &world.observation?.weighed;
    let is_left = |member: &Member| !member.in_maintenance && member.is_up();
    let counts = |it: &&Member| weighed.contains(&it.id) && (it.stage.is_none() || !is_left(it));
    let weights = Weights::new(world.members().filter(counts).map(|member| (member.id, member.zone())));
    (!weights.is_empty() && !weights.most(|id| is_left(&world.members[&id]))).then(|| {
        "half of it or more would be down, with each zone weighing the same, so the rest would stop serving".into()
    })
}

/// Drained leavers that are kept until the maintenance ends, since without them it would leave too few zones to write
/// in. Until it is proved, a leaver can stand in.
pub fn held_leavers(world: &World) -> BTreeSet<MemberId> {
    let zones = BTreeSet::from_iter(world.staying().filter(|it| !it.in_maintenance).map(Member::zone));
    let is_short = zones.len() < COPIES && world.staying().any(|it| it.in_maintenance);
    let helps = |it: &&Member| {
        it.stage == Some(Stage::Drained)
            && world.may_serve(it)
            && !it.in_maintenance
            && !zones.contains(it.zone())
    };
    ids(world.members().filter(|it| is_short && helps(it)))
}

pub fn held_removals(world: &World) -> Option<Wait> {
    let wait = Wait::about(world, held_leavers(world), |names| {
        format!("the removal of {names} waits for maintenance to end, so that {COPIES} zones can take writes")
    })?;
    let hosts = world.staying().filter(|it| it.in_maintenance).map(|it| it.volume.host.as_str());
    let hosts = Vec::from_iter(BTreeSet::from_iter(hosts)).join(" ");
    Some(wait.helped_by(format!("ebb maintenance {hosts} --for 0s")))
}
