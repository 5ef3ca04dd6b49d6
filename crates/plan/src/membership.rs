//! Who leaves, who comes back and who joins, so that each zone reaches its count.
//!
//! Members on retiring or forgotten hosts always leave, as do those that a person replaced. If a zone still has too
//! many, the least fit go first. If it has too few, leavers that are not yet retired come back before new members
//! are made, since they still have their data.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::{Host, Stage};
use ebb_protocol::admin::{Hindrance, Standing};
use ebb_protocol::capacity::Limit;
use ebb_protocol::lease::Weights;
use ebb_protocol::{COPIES, MemberId};

use crate::capacity::{Disks, Forecast, Goal};
use crate::world::{Member, World};
use crate::zones::{ZoneCounts, tally};

/// Each replacement of a dead member copies a member's worth of data, so only a few run at once.
const MOST_DEAD_REPLACEMENTS: usize = 3;
/// A member that has been down for less may just be restarting, which must not make it a leaver.
const SHORT_OUTAGE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The coordinators have it leaving, and the ledger doesn't: the store was lost or put back.
    AlreadyLeaving,
    HostForgotten,
    HostRetiring,
    Replaced,
    Dead,
    /// Its zone has too many members, and it is down.
    SurplusDown,
    Surplus,
}

impl Cause {
    /// A person asked for this very member to go, and can take that back.
    pub fn is_displacement(self) -> bool {
        matches!(self, Cause::HostRetiring | Cause::Replaced)
    }

    /// Whether the cause may be the fault of the member's host.
    pub fn is_failure(self) -> bool {
        matches!(self, Cause::Dead | Cause::Replaced)
    }

    pub fn explain(self, world: &World, member: &Member) -> String {
        let (host, zone) = (&member.volume.host, member.zone());
        let wanted = world.cluster.layout.zones.get(zone).copied().unwrap_or(0);
        match self {
            Cause::AlreadyLeaving => "the coordinators had already excluded it".into(),
            Cause::HostForgotten => format!("host {host} is gone for good"),
            Cause::HostRetiring if member.is_misplaced => {
                format!("host {host} doesn't match the hostSelector")
            }
            Cause::HostRetiring => format!("host {host} is retiring"),
            Cause::Replaced => "its replacement was requested".into(),
            Cause::Dead if member.crash_loop.is_some() => {
                format!("it has kept stopping for over {}", world.cluster.spec.replace_after)
            }
            Cause::Dead => format!("it has been down for over {}", world.cluster.spec.replace_after),
            _ if wanted == 0 => format!("zone {zone} is being emptied"),
            Cause::SurplusDown => format!("zone {zone} shrinks to {wanted}, and it is down"),
            Cause::Surplus => {
                format!(
                    "zone {zone} shrinks to {wanted}, and it frees a host, has the fullest one, or goes with its replica sets"
                )
            }
        }
    }
}

#[derive(Clone, Copy)]
pub struct Joiner<'a> {
    pub id: MemberId,
    pub host: &'a Host,
}

/// The changes to the roster that are still to be made.
#[derive(Clone, Default)]
pub struct Membership<'a> {
    /// The leavers that are not marked yet.
    pub leavers: BTreeMap<MemberId, Cause>,
    /// Marked, and wanted back.
    pub recalled: BTreeSet<MemberId>,
    pub joiners: Vec<Joiner<'a>>,
    /// Why only [`Membership::feasible`] can be acted on.
    pub obstacle: Option<String>,
    /// The zone that is the obstacle, if it needs new members and no host can take them.
    pub lacks_a_host: Option<String>,
}

impl<'a> Membership<'a> {
    pub fn plan(world: &World<'a>) -> Self {
        let mut plan = Membership { leavers: already_leaving(world), ..Default::default() };
        if world.cluster.requests.adopted {
            return plan;
        }
        plan.leavers
            .extend(world.staying().filter_map(|member| Some((member.id, displacement(world, member)?))));
        plan.replace_the_dead(world);

        let mut zones: BTreeMap<&str, Vec<&Member>> = BTreeMap::new();
        zones.extend(world.cluster.layout.zones.keys().map(|zone| (zone.as_str(), Vec::new())));
        for member in world.members().filter(|member| !plan.leavers.contains_key(&member.id)) {
            zones.entry(member.zone()).or_default().push(member);
        }
        let disks = OnceCell::new();
        let undone = |member: &&Member| world.is_displaced(member) && may_return(world, member);
        let (kept, marked): (Vec<&Member>, Vec<_>) =
            zones.values().flatten().partition(|member| member.stage.is_none() || undone(member));
        let surplus = crate::surplus::choose(world, &disks, &kept);
        for member in kept.iter().filter(|it| surplus.contains(&it.id) && it.stage.is_none()) {
            plan.leavers.insert(member.id, if is_out(member) { Cause::SurplusDown } else { Cause::Surplus });
        }
        for zone in zones.into_keys() {
            let [kept, marked] = [&kept, &marked].map(|members| {
                Vec::from_iter(
                    members.iter().copied().filter(|it| it.zone() == zone && !surplus.contains(&it.id)),
                )
            });
            plan.fill_zone(world, &disks, zone, kept, marked);
        }
        if plan.obstacle.is_none() && plan.gives_up_room(world) {
            // The request may have been admitted while the size of the data was unknown.
            plan.obstacle = Forecast::new(world, &plan, Goal::NoWorse(Limit::Move)).problem(world);
            plan.obstacle = plan.obstacle.take().or_else(|| crate::headroom::obstacle(world, &plan));
        }
        plan.obstacle = plan.obstacle.take().or_else(|| plan.loss_of_leases(world));
        plan.obstacle = plan.obstacle.take().or_else(|| plan.move_into_maintenance(world));
        plan.recalled.extend(crate::recall::needed_leavers(world));
        plan
    }

    /// Objects if a member would move to a host in maintenance, or new members there would be too many to spare. Such a
    /// host was called safe to stop for what it had then, and may go off at any moment.
    fn move_into_maintenance(&self, world: &World) -> Option<String> {
        let mut hosts =
            self.joiners.iter().map(|new| new.host).filter(|it| it.in_maintenance(world.now)).peekable();
        hosts.peek()?;
        let retiring = self.leavers.iter().filter(|(_, cause)| **cause == Cause::HostRetiring);
        let zones = BTreeSet::from_iter(retiring.map(|(id, _)| world.members[id].zone()));
        let is_spared = self.can_spare_maintenance(world);
        let host = hosts.find(|host| !is_spared || zones.contains(host.zone.as_str()))?;
        Some(format!(
            "a member would move to {}, so it waits until that host's maintenance ends",
            host.metadata.name
        ))
    }

    /// Whether every shard would have a copy, and the members their leases, once this is done and those hosts are off.
    fn can_spare_maintenance(&self, world: &World) -> bool {
        let kept =
            world.members().filter(|it| self.keeps(it)).map(|it| (it.id, it.zone(), it.in_maintenance));
        let new =
            self.joiners.iter().map(|it| (it.id, it.host.zone.as_str(), it.host.in_maintenance(world.now)));
        let members = Vec::from_iter(kept.chain(new));
        let off = BTreeMap::from_iter(members.iter().filter(|(.., is_off)| *is_off).map(|it| (it.0, it.1)));
        BTreeSet::from_iter(off.values()).len() < COPIES
            && Weights::new(members.iter().map(|it| (it.0, it.1))).most(|id| !off.contains_key(&id))
    }

    /// A leaver loses its weight as it is excluded, so none is marked while that would stop the others.
    fn loss_of_leases(&self, world: &World) -> Option<String> {
        let is_away = |id| world.members.get(&id).is_some_and(|it| it.in_maintenance || is_out(it));
        let present = || world.members().filter(|it| !it.is_retired() && !it.is_given_up);
        let before = || Weights::with_leavers(present().map(|it| (it.id, it.zone(), it.stage.is_some())));
        let joiners = self.joiners.iter().map(|new| (new.id, new.host.zone.as_str(), false));
        let after =
            || Weights::with_leavers(present().map(|it| (it.id, it.zone(), !self.keeps(it))).chain(joiners));
        let serves = |weights: Weights| weights.most(|id| !is_away(id));
        (self.leavers.keys().any(|id| !is_away(*id)) && serves(before()) && !serves(after())).then(|| {
            let away = present().filter(|it| self.keeps(it) && is_away(it.id)).map(|it| it.id);
            format!(
                "no member leaves while {} may be down, since half of the rest or more would be, and the cluster would \
                 stop; bring them back, or end their maintenance",
                world.list(away)
            )
        })
    }

    /// Whether the cluster is to have fewer members, or smaller volumes.
    pub fn gives_up_room(&self, world: &World) -> bool {
        self.leavers.values().any(|cause| *cause == Cause::Surplus)
            || world.staying().any(|member| member.volume.size > world.cluster.spec.volume_size.0)
    }

    /// What can be done now. An obstacle holds all that was asked for, but not the replacement of lost members.
    pub fn feasible(&self, world: &World) -> Self {
        let mut plan = Membership { obstacle: None, lacks_a_host: None, ..self.clone() };
        if self.obstacle.is_some() {
            let zone = |id: &MemberId| world.members[id].zone();
            plan.leavers.retain(|id, cause| {
                matches!(cause, Cause::Dead | Cause::HostForgotten)
                    && hosts_in(world, zone(id)).next().is_some()
            });
            let mut vacancies = tally(plan.leavers.keys().map(zone));
            plan.joiners.retain(|new| {
                vacancies.get_mut(&new.host.zone).filter(|left| **left > 0).map(|left| *left -= 1).is_some()
            });
        }
        plan
    }

    pub fn is_empty(&self) -> bool {
        self.leavers.is_empty()
            && self.recalled.is_empty()
            && self.joiners.is_empty()
            && self.obstacle.is_none()
    }

    /// Whether the member is part of the cluster once all this is done.
    pub fn keeps(&self, member: &Member) -> bool {
        self.recalled.contains(&member.id)
            || (member.stage.is_none() && !self.leavers.contains_key(&member.id))
    }

    fn replace_the_dead(&mut self, world: &World) {
        // A verified leaver may be waiting for these very replacements.
        let is_draining = |member: &&Member| member.stage.is_some_and(|stage| stage < Stage::Verified);
        let under_way = world.members().filter(is_draining).filter(|member| world.is_dead(member)).count();
        // With its whole zone out there is nowhere to put a replacement.
        let replaceable = |member: &&Member| {
            let has_a_home = hosts_in(world, member.zone()).any(|host| host.ready);
            // A new pod has yet to show whether it starts, or rejects its config like the last one.
            let tried = member.pod.map_or(!member.host_is_ready(), |pod| {
                world.since(pod.metadata.creation_timestamp) > SHORT_OUTAGE
            });
            // One that has been in a crash loop may have been mended since. If not, it soon stops again.
            let last_exit = member.pod.and_then(|pod| pod.status.last_exit.as_ref());
            let runs_on = member.is_up() && last_exit.is_none_or(|exit| world.since(exit.at) > SHORT_OUTAGE);
            world.is_dead(member) && !runs_on && tried && has_a_home && !self.leavers.contains_key(&member.id)
        };
        // New members take any dead one's shards, so those under way may need the room that the next would bring.
        let most = match world.lacks_room() {
            true => usize::MAX,
            false => MOST_DEAD_REPLACEMENTS.saturating_sub(under_way),
        };
        let dead = world.staying().filter(replaceable).take(most);
        let dead: Vec<_> = dead.map(|member| (member.id, Cause::Dead)).collect();
        self.leavers.extend(dead);
    }

    fn fill_zone<'m>(
        &mut self,
        world: &World<'a>,
        disks: &OnceCell<Disks<'a>>,
        zone: &str,
        mut kept: Vec<&'m Member<'a>>,
        mut marked: Vec<&'m Member<'a>>,
    ) {
        let disks = || disks.get_or_init(|| Disks::new(world));
        let (wanted, voters) = (wanted_in(world, zone), world.voters());
        marked.retain(|member| may_return(world, member));
        marked.sort_by_key(|member| Reverse((fitness(world, member), cost_to_move(world, member, &voters))));
        kept.extend(marked.into_iter().take(wanted - kept.len()));
        self.recalled.extend(kept.iter().filter(|member| member.stage.is_some()).map(|member| member.id));

        let in_zone = world.strays.iter().filter(|stray| stray.spec.zone == zone);
        let strays =
            in_zone.filter(|stray| stray.standing == Standing::Active && !world.is_lost(stray)).count();
        if let missing @ 1.. = wanted.saturating_sub(kept.len() + strays) {
            self.add_joiners(world, Tenancy::new(world, disks(), &kept), zone, missing);
        }
    }

    /// Puts new members where the accepted change has claimed room, or else spreads them over the hosts that have
    /// room. Fullness alone won't do: a new cluster has no size yet, and would all go to the emptiest host.
    /// Hosts and disks on which members are failing come after the others.
    fn add_joiners(&mut self, world: &World<'a>, mut tenancy: Tenancy<'_, 'a>, zone: &str, count: usize) {
        let own = tally(world.members().map(|member| member.volume.host.as_str()));
        let mut hosts: Vec<(&Host, u32)> = hosts_in(world, zone)
            .map(|host| (host, own.get(&host.metadata.name).copied().unwrap_or(0)))
            .collect();
        let (on_host, mut on_disk) = (self.failures(world), BTreeMap::<usize, u32>::new());
        for (host, _) in &hosts {
            let name = &host.metadata.name;
            *on_disk.entry(tenancy.disks.index(name)).or_default() += on_host.get(name).unwrap_or(&0);
        }
        let (first, earlier) = (world.first_unused_id(), self.joiners.len());
        let mut places = Vec::new();
        for _ in 0..count {
            let id = MemberId(first + self.joiners.len() as u32);
            let claimed = world.cluster.requests.claims.get(&id).map(|claim| claim.host.as_str());
            let best = hosts.iter_mut().min_by_key(|(host, own)| {
                let (name, is_away) =
                    (host.metadata.name.as_str(), (!host.ready, host.in_maintenance(world.now)));
                let fullness = tenancy.fullness(name, 1);
                let lack_of_room = fullness.checked_sub(Disks::FULLNESS_AT_LIMIT);
                let failures = (on_host.get(name), on_disk[&tenancy.disks.index(name)]);
                (
                    is_away,
                    claimed != Some(name),
                    lack_of_room,
                    failures,
                    *own,
                    fullness,
                    tenancy.members(name),
                )
            });
            let Some((host, own)) = best else {
                self.obstacle =
                    Some(format!("zone {zone} needs new members, and has no host that can take one"));
                self.lacks_a_host = Some(zone.into());
                return;
            };
            places.push((*own, *host));
            *own += 1;
            tenancy.change(&host.metadata.name, 1);
            self.joiners.push(Joiner { id, host });
        }
        // Cells follow the members' numbers. So clusters on the same hosts share their cells, if they number them alike.
        let joiners = &mut self.joiners[earlier..];
        if joiners.iter().all(|new| !world.cluster.requests.claims.contains_key(&new.id)) {
            places.sort_by_key(|(own, host)| (*own, &host.metadata.name));
            joiners.iter_mut().zip(places).for_each(|(new, (_, host))| new.host = host);
        }
    }

    /// Counts each host's failures: the members that the running operation has given up on, those that it is about to,
    /// and slow ones.
    fn failures(&self, world: &World) -> BTreeMap<String, u32> {
        let mut failures = world.running_operation().map(|it| it.failures.clone()).unwrap_or_default();
        let is_failing = |member: &&Member| {
            self.leavers.get(&member.id).is_some_and(|cause| cause.is_failure())
                || world.reported(Hindrance::Sidelined, member.id).is_some()
        };
        for member in world.staying().filter(is_failing) {
            *failures.entry(member.volume.host.clone()).or_default() += 1;
        }
        failures
    }
}

/// What the hosts of one zone carry, over all clusters, while this one's members there are chosen.
pub struct Tenancy<'w, 'a> {
    world: &'w World<'a>,
    disks: &'w Disks<'a>,
    /// What each member is to hold, on average.
    share: u64,
    on_host: BTreeMap<&'a str, i32>,
    on_disk: BTreeMap<usize, i32>,
}

impl<'w, 'a> Tenancy<'w, 'a> {
    pub fn new(world: &'w World<'a>, disks: &'w Disks<'a>, members: &[&Member<'a>]) -> Self {
        let share =
            world.data_bytes().unwrap_or(0) * COPIES as u64 / u64::from(world.cluster.spec.members.max(1));
        let mut tenancy = Tenancy { world, disks, share, on_host: BTreeMap::new(), on_disk: BTreeMap::new() };
        members.iter().for_each(|member| tenancy.change(&member.volume.host, 1));
        tenancy
    }

    pub fn change(&mut self, host: &'a str, members: i32) {
        *self.on_host.entry(host).or_default() += members;
        *self.on_disk.entry(self.disks.index(host)).or_default() += members;
    }

    /// The fullness of the host's disk, with `more` members on it.
    pub fn fullness(&self, host: &str, more: i32) -> u32 {
        let disk = self.disks.index(host);
        let members = self.on_disk.get(&disk).unwrap_or(&0) + more;
        self.disks.fullness_with(disk, self.share.saturating_mul(members as u64))
    }

    /// Whether a move would leave the cluster no more bunched, and no disk fuller than the one that it relieves.
    pub fn is_no_worse(&self, from: &str, to: &str) -> bool {
        let own = |host| self.on_host.get(host).unwrap_or(&0);
        own(to) < own(from)
            && (self.disks.index(from) == self.disks.index(to)
                || self.fullness(to, 1) <= self.fullness(from, 0))
    }

    pub fn members(&self, host: &str) -> i32 {
        let others = self.world.snapshot.host_load.get(host).copied().unwrap_or(0);
        others as i32 + self.on_host.get(host).unwrap_or(&0)
    }
}

pub fn wanted_in(world: &World, zone: &str) -> usize {
    world.cluster.layout.zones.get(zone).map_or(0, |&count| count as usize)
}

/// The members that cost nothing to keep.
pub fn stayers<'w, 'a>(world: &'w World<'a>) -> impl Iterator<Item = &'w Member<'a>> {
    let stayers = world.staying().filter(|member| displacement(world, member).is_none() && !is_out(member));
    stayers.filter(|it| {
        !world.is_newcomer(it)
            && !it.awaits_its_turn
            && !world.snapshot.hosts_to_free.contains(&it.volume.host)
    })
}

/// Counts each zone's stayers. A zone with fewer of them is the one to round down.
pub fn stayers_by_zone(world: &World) -> ZoneCounts {
    tally(stayers(world).map(Member::zone))
}

fn already_leaving(world: &World) -> BTreeMap<MemberId, Cause> {
    let excluded =
        |member: &Member| world.cluster.requests.adopted && member.standing == Some(Standing::Excluded);
    let leaving = world.staying().filter(|member| member.is_retired() || excluded(member));
    leaving.map(|member| (member.id, Cause::AlreadyLeaving)).collect()
}

fn displacement(world: &World, member: &Member) -> Option<Cause> {
    match member.host {
        Some(host) if host.forgotten => Some(Cause::HostForgotten),
        Some(_) if member.host_is_leaving() => Some(Cause::HostRetiring),
        _ => world.cluster.requests.replace.contains(&member.id).then_some(Cause::Replaced),
    }
}

/// Down, and not just for a moment; or up only for moments.
pub fn is_out(member: &Member) -> bool {
    let suspect = member.down_for() > SHORT_OUTAGE || !member.host_is_ready();
    (!member.is_up() && suspect || member.crash_loop.is_some()) && !member.in_maintenance
}

fn may_return(world: &World, member: &Member) -> bool {
    let too_late = member.is_retired() || member.stage == Some(Stage::Verified);
    !too_late && !world.is_dead(member) && displacement(world, member).is_none()
}

/// Of a zone's members, the least fit leave first and come back last. A claim holds the operator to the choice that
/// was admitted, however disks have changed since.
pub fn fitness(world: &World, member: &Member) -> [bool; 8] {
    let undone = world.is_displaced(member);
    let newcomer = world.is_newcomer(member);
    let is_slow = [Hindrance::Sidelined, Hindrance::SlowMember]
        .into_iter()
        .any(|kind| world.reported(kind, member.id).is_some());
    let included = member.standing != Some(Standing::Excluded);
    let has_sound_disk = member.host.and_then(Host::fault).is_none();
    let is_claimed = world.cluster.requests.claims.contains_key(&member.id);
    // A displaced newcomer returns in place of its own successor, and not of a member from before the change.
    let outranks_all = undone && !newcomer;
    [
        outranks_all,
        included || undone,
        !is_out(member),
        has_sound_disk,
        !is_slow,
        !newcomer,
        undone,
        is_claimed,
    ]
}

pub fn cost_to_move(world: &World, member: &Member, voters: &BTreeSet<MemberId>) -> impl Ord + use<> {
    (voters.contains(&member.id), has_clients(world, member), member.bytes(), Reverse(member.id))
}

pub fn has_clients(world: &World, member: &Member) -> bool {
    member.host.is_some_and(|host| host.gateway.clients_of(world.cluster.name()) > Some(0))
}

/// The zone's hosts that may take new members.
pub fn hosts_in<'a>(world: &World<'a>, zone: &str) -> impl Iterator<Item = &'a Host> {
    world.selected_hosts().filter(move |host| host.zone == zone && host.takes_members())
}
