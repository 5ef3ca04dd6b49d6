//! Who leaves, who comes back and who joins, so that each zone reaches its count.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::{Host, Stage};
use ebb_protocol::MemberId;
use ebb_protocol::admin::{Hindrance, Standing};

use crate::target::Target;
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

    pub fn explain(self, world: &World, member: &Member) -> String {
        let (host, zone) = (&member.volume.host, member.zone());
        let wanted = world.cluster.layout.zones.get(zone).copied().unwrap_or(0);
        match self {
            Cause::AlreadyLeaving => "the coordinators had already excluded it".into(),
            Cause::HostForgotten => format!("host {host} is gone for good"),
            Cause::HostRetiring => format!("host {host} is retiring"),
            Cause::Replaced => "its replacement was requested".into(),
            Cause::Dead => format!("it has been down for over {}", world.cluster.spec.replace_after),
            _ if wanted == 0 => format!("zone {zone} is being emptied"),
            Cause::SurplusDown => format!("zone {zone} shrinks to {wanted}, and it is down"),
            Cause::Surplus => format!("zone {zone} shrinks to {wanted}, and it costs the least to move"),
        }
    }
}

pub struct Joiner<'a> {
    pub id: MemberId,
    pub host: &'a Host,
}

/// The changes to the roster that are still to be made.
#[derive(Default)]
pub struct Membership<'a> {
    /// Not marked yet.
    pub leavers: BTreeMap<MemberId, Cause>,
    /// Marked, and wanted back.
    pub recalled: BTreeSet<MemberId>,
    pub joiners: Vec<Joiner<'a>>,
    /// Why none of the leavers and joiners can be acted on.
    pub obstacle: Option<String>,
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
        for (zone, members) in zones {
            plan.size_zone(world, zone, members);
        }
        if plan.obstacle.is_none() && plan.leavers.values().any(|cause| matches!(cause, Cause::Surplus)) {
            let present = tally(world.staying().map(Member::zone));
            plan.obstacle = Target::of(world).room_problem(world, &present);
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
        // A verified leaver's pod is stopped, and it may be waiting for these very replacements.
        let is_draining = |member: &&Member| member.stage.is_some_and(|stage| stage < Stage::Verified);
        let under_way = world.members().filter(is_draining).filter(|member| is_dead(world, member)).count();
        // With its whole zone out there is nowhere to put a replacement.
        let replaceable = |member: &&Member| {
            let has_a_home = hosts_in(world, member.zone()).any(|host| host.ready);
            // A new pod has yet to show whether it starts, or rejects its config like the last one.
            let tried = member.pod.map_or(!member.host_is_ready(), |pod| {
                world.since(pod.metadata.creation_timestamp) > SHORT_OUTAGE
            });
            is_dead(world, member) && tried && has_a_home && !self.leavers.contains_key(&member.id)
        };
        let dead = world.staying().filter(replaceable).take(MOST_DEAD_REPLACEMENTS.saturating_sub(under_way));
        let dead: Vec<_> = dead.map(|member| (member.id, Cause::Dead)).collect();
        self.leavers.extend(dead);
    }

    fn size_zone(&mut self, world: &World<'a>, zone: &str, members: Vec<&Member>) {
        let wanted = world.cluster.layout.zones.get(zone).map_or(0, |&count| count as usize);
        let voters = world.voters();
        let undone =
            |member: &Member| world.state.displaced.contains(&member.id) && may_return(world, member);
        let (mut kept, mut marked): (Vec<_>, Vec<_>) =
            members.into_iter().partition(|member| member.stage.is_none() || undone(member));

        kept.sort_by_key(|member| Reverse(worth(world, member, &voters)));
        for member in kept.drain(wanted.min(kept.len())..).filter(|member| member.stage.is_none()) {
            self.leavers.insert(member.id, if is_out(member) { Cause::SurplusDown } else { Cause::Surplus });
        }

        marked.retain(|member| may_return(world, member));
        marked.sort_by_key(|member| Reverse(worth(world, member, &voters)));
        kept.extend(marked.into_iter().take(wanted - kept.len()));
        self.recalled.extend(kept.iter().filter(|member| member.stage.is_some()).map(|member| member.id));

        let in_zone = world.strays.iter().filter(|stray| stray.spec.zone == zone);
        let strays =
            in_zone.filter(|stray| stray.standing == Standing::Active && !world.is_lost(stray)).count();
        self.add_joiners(world, zone, wanted.saturating_sub(kept.len() + strays));
    }

    /// Spreads new members over the zone's hosts.
    fn add_joiners(&mut self, world: &World<'a>, zone: &str, count: usize) {
        if count == 0 {
            return;
        }
        let own = tally(world.members().map(|member| member.volume.host.as_str()));
        let crowding = |host: &'a Host| {
            let name = &host.metadata.name;
            let on_it = |counts: &BTreeMap<String, u32>| counts.get(name).copied().unwrap_or(0);
            (host, !host.ready, host.in_maintenance(world.now), on_it(&own), on_it(&world.snapshot.host_load))
        };
        let mut hosts: Vec<_> = hosts_in(world, zone).map(crowding).collect();
        // An old store may not know of every id that was used.
        let admitted = world.observation.map_or(0, |seen| seen.last_member.0);
        let first = world.state.next_member.0.max(admitted + 1);
        for _ in 0..count {
            let Some(best) = hosts.iter_mut().min_by_key(|host| (host.1, host.2, host.3, host.4)) else {
                self.obstacle =
                    Some(format!("zone {zone} needs new members, and has no host that can take one"));
                return;
            };
            best.3 += 1;
            self.joiners.push(Joiner { id: MemberId(first + self.joiners.len() as u32), host: best.0 });
        }
    }
}

/// The members that cost nothing to keep. A zone with fewer of them is the one to round down.
pub fn keepers_by_zone(world: &World) -> ZoneCounts {
    let keepers = world.staying().filter(|member| displacement(world, member).is_none() && !is_out(member));
    tally(keepers.filter(|member| !world.is_newcomer(member)).map(Member::zone))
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
        Some(host) if host.retiring => Some(Cause::HostRetiring),
        _ => world.cluster.requests.replace.contains(&member.id).then_some(Cause::Replaced),
    }
}

/// A replacement would reject the same config, so that is not a reason for one.
fn is_dead(world: &World, member: &Member) -> bool {
    let too_long = member.down_for() > world.cluster.spec.replace_after.0;
    too_long && !member.in_maintenance && !member.rejects_its_config()
}

/// Down, and not just for a moment.
fn is_out(member: &Member) -> bool {
    let suspect = member.down_for() > SHORT_OUTAGE || !member.host_is_ready();
    !member.is_up() && suspect && !member.in_maintenance
}

fn may_return(world: &World, member: &Member) -> bool {
    let too_late = member.is_retired() || member.stage == Some(Stage::Verified);
    !too_late && !is_dead(world, member) && displacement(world, member).is_none()
}

/// Of a zone's members, those worth the least leave first and come back last.
fn worth(world: &World, member: &Member, voters: &BTreeSet<MemberId>) -> impl Ord + use<> {
    let undone = member.stage.is_some() && world.state.displaced.contains(&member.id);
    let newcomer = world.is_newcomer(member);
    let is_slow = [Hindrance::Sidelined, Hindrance::SlowMember]
        .into_iter()
        .any(|kind| world.reported(kind, member.id).is_some());
    let included = member.standing != Some(Standing::Excluded);
    (
        undone,
        included,
        !is_out(member),
        !is_slow,
        !newcomer,
        voters.contains(&member.id),
        member.bytes(),
        Reverse(member.id),
    )
}

/// The zone's hosts that may take new members.
pub fn hosts_in<'a>(world: &World<'a>, zone: &str) -> impl Iterator<Item = &'a Host> {
    world.snapshot.hosts.values().filter(move |host| host.zone == zone && !host.is_leaving())
}
