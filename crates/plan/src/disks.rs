//! What disks that are full or failing mean for a cluster: the removals that they hold, and what would help.

use std::collections::{BTreeMap, BTreeSet};

use ebb_api::words::list;
use ebb_api::{Host, Size, Stage};
use ebb_protocol::MemberId;
use ebb_protocol::capacity::Limit;

use crate::capacity::{Forecast, Goal};
use crate::membership::{Membership, hosts_in};
use crate::removal::Seen;
use crate::target::Target;
use crate::wait::Wait;
use crate::world::{Member, World, ids};
use crate::zones;

const ADD_A_HOST: &str = "ebb agent --join URL --token-file FILE --zone ZONE";
/// Beyond a thousand times its size, a larger volume is no advice.
const MOST_DOUBLINGS: u32 = 10;

pub fn add_a_host(zone: &str) -> String {
    ADD_A_HOST.replace("ZONE", zone)
}

/// What these members can still take before writes are refused. A disk that they share counts once.
pub fn room_on<'m, 'a: 'm>(members: impl IntoIterator<Item = &'m Member<'a>>) -> u64 {
    let mut disks: BTreeMap<u32, (u64, u64)> = BTreeMap::new();
    for (member, disk) in members.into_iter().filter_map(|member| Some((member, member.view?.disk?))) {
        let (on_volumes, on_disk) = disks.entry(disk.id).or_default();
        *on_volumes = on_volumes.saturating_add(member.volume.size.saturating_sub(member.bytes()));
        *on_disk = disk.capacity().saturating_sub(disk.usage.data).max(*on_disk);
    }
    disks.into_values().map(|(on_volumes, on_disk)| on_volumes.min(on_disk)).fold(0, u64::saturating_add)
}

/// Drained leavers that are kept, because without them the survivors would be refusing writes, or about to. One that
/// is dead, or was asked to go, or whose own disk needs the space, is no help. All are kept while no proof counts.
pub fn held_leavers(world: &World, plan: &Membership) -> BTreeSet<MemberId> {
    if !hosts_that_cache_reads(world).is_empty() {
        return ids(world
            .members()
            .filter(|it| it.stage >= Some(Stage::Drained) && Seen::of(it) == Seen::Drained));
    }
    let could_help = |member: &&Member| {
        let disk = member.host.and_then(|host| host.disk.as_ref());
        member.stage == Some(Stage::Drained)
            && Seen::of(member) == Seen::Drained
            && !plan.keeps(member)
            && world.may_serve(member)
            && !member.host_is_leaving()
            && !world.is_displaced(member)
            && disk.is_none_or(|disk| disk.fault.is_none() && !disk.space.has_reached(Limit::Move))
    };
    let mut held = ids(world.members().filter(could_help));
    if !held.is_empty() && Forecast::new(world, plan, Goal::EndsUnder(Limit::Repair)).shortfall == 0 {
        held.clear();
    }
    held
}

/// No proof counts while a member that stays is on one of these.
pub fn hosts_that_cache_reads<'a>(world: &'a World) -> Vec<&'a str> {
    let members = world.staying().filter(|it| it.host.is_some_and(Host::caches_reads));
    Vec::from_iter(BTreeSet::from_iter(members.map(|it| it.volume.host.as_str())))
}

pub fn held_removals(world: &World, plan: &Membership) -> Option<Wait> {
    let wait = Wait::about(world, held_leavers(world, plan), |names| {
        format!("the removal of {names} waits for space: the other members have too little room for the data")
    })?;
    if let hosts @ [_, ..] = &hosts_that_cache_reads(world)[..] {
        let text = format!(
            "no proof can be made, since ZFS may answer its reads from a cache on {}; set that cache to \
             metadata, and reboot each host in a maintenance",
            list(hosts.iter().map(|host| host.to_string()))
        );
        return Some(Wait { text, ..wait }.helped_by("zfs set primarycache=metadata DATASET"));
    }
    Some(wait.helped_by(remedy(world)))
}

/// The command after which the data would fit with room to spare: larger volumes, the size before a shrink, or more
/// members. If the present hosts allow none of these, it is the one that adds a host.
pub fn remedy(world: &World) -> String {
    let (name, present) = (world.cluster.name(), Target::of(world));
    let goal = Goal::EndsUnder(Limit::Admit);
    let fits = |target: &Target| target.shortfall(world, goal) == 0;
    let doubled = |times: u32| Target {
        volume_size: present.volume_size.saturating_mul(1u64 << times),
        ..present.clone()
    };
    // The data may fit as a whole while one shard or one member doesn't.
    let is_tight = |member: &Member| member.bytes() >= Limit::Admit.of(present.volume_size);
    let volumes_bind = world.members().any(is_tight)
        || present.shortfall(world, goal) > doubled(MOST_DOUBLINGS).shortfall(world, goal);
    let fullest = world.members().map(Member::bytes).max().unwrap_or(0);
    let mut larger = (1..=MOST_DOUBLINGS).map(doubled).filter(|_| volumes_bind);
    if let Some(larger) = larger.find(|it| Limit::Admit.of(it.volume_size) > fullest && fits(it)) {
        return format!(
            "ebb scale {name} --members {} --volume-size {}",
            present.members(),
            Size(larger.volume_size)
        );
    }
    let origin =
        world.cluster.requests.origin.as_ref().filter(|origin| origin.spec.members > present.members());
    let origin = origin.map(|origin| Target::new(&origin.spec, origin.layout.zones.clone(), BTreeSet::new()));
    if origin.as_ref().is_some_and(fits) {
        return format!("ebb cancel {name}");
    }
    match present.clone().grown_to_fit(world, goal).filter(|grown| *grown != present) {
        Some(grown) => {
            format!("ebb scale {name} --members {} --zones {}", grown.members(), zones::show(&grown.zones))
        }
        None if origin.is_some() => format!("ebb cancel {name}"),
        None => ADD_A_HOST.into(),
    }
}

/// Members whose disks can't be written to.
pub fn failed(world: &World) -> Vec<Wait> {
    let mut by_host: BTreeMap<&str, (&Host, &str, Vec<&Member>)> = BTreeMap::new();
    for member in world.staying() {
        if let Some((host, fault)) = member.host.and_then(|host| Some((host, host.fault()?))) {
            by_host.entry(&host.metadata.name).or_insert((host, fault, Vec::new())).2.push(member);
        }
    }
    let wait = |(name, (host, fault, members)): (&str, (&Host, &str, Vec<&Member>))| {
        let help = match hosts_in(world, &host.zone).next() {
            Some(_) => format!("ebb retire {name}"),
            None => add_a_host(&host.zone),
        };
        let text =
            |names| format!("the disk of host {name}, which holds {names}, can't be written to: {fault}");
        Some(Wait::about(world, ids(members), text)?.helped_by(help))
    };
    by_host.into_iter().filter_map(wait).collect()
}

pub fn warnings(world: &World) -> Vec<String> {
    let holds_members = BTreeSet::from_iter(world.staying().map(|member| member.volume.host.as_str()));
    let (mut warnings, mut nearly_full) = (Vec::new(), Vec::new());
    for (name, host) in world.snapshot.hosts.iter().filter(|(_, host)| !host.forgotten) {
        match (&host.disk, host.fault(), holds_members.contains(name.as_str())) {
            (_, Some(fault), false) if world.cluster.layout.zones.contains_key(&host.zone) => warnings.push(format!(
                "the disk of host {name} can't be written to, so it gets no new member and keeps its old folders: {fault}"
            )),
            (Some(disk), None, true) if disk.space.has_reached(Limit::Move) => nearly_full.push(name),
            _ => {}
        }
    }
    let is_tight = |member: &&Member| member.bytes() >= Limit::Move.of(member.volume.size).max(1);
    let tight = ids(world.staying().filter(is_tight));
    let percent = Limit::Move as u8;
    if !nearly_full.is_empty() {
        warnings.push(format!(
            "disks are over {percent}% full on {}, and writes stop at 100%",
            list(nearly_full)
        ));
    }
    if !tight.is_empty() {
        warnings.push(format!(
            "volumeSize is over {percent}% used on {}, and writes stop at 100%",
            world.list(tight)
        ));
    }
    warnings
}
