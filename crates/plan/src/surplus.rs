//! Which members leave the zones that have too many.
//!
//! The least fit go first, and then those on hosts that are to be retired or freed. Among the rest, [`whole_sets`]
//! chooses. Where the shards' members aren't known, the fullest disks and then the busiest hosts are relieved.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::MemberId;

use crate::capacity::Disks;
use crate::membership::{Tenancy, cost_to_move, fitness, has_clients, wanted_in};
use crate::whole_sets::{self, Merits, Node};
use crate::world::{Member, World, ids};

/// Chooses leavers from `kept`, in which each zone's oldest come first. All other members leave anyway.
pub fn choose<'a>(
    world: &World<'a>,
    disks: &OnceCell<Disks<'a>>,
    kept: &[&Member<'a>],
) -> BTreeSet<MemberId> {
    let mut zones = BTreeMap::<&str, Vec<&Member>>::new();
    kept.iter().for_each(|member| zones.entry(member.zone()).or_default().push(member));
    zones.retain(|zone, members| members.len() > wanted_in(world, zone));
    if zones.is_empty() {
        return BTreeSet::new();
    }
    let (disks, voters, kept_ids) =
        (disks.get_or_init(|| Disks::new(world)), world.voters(), ids(kept.iter().copied()));
    let mut hosts = BTreeMap::new();
    let fixed = |member: &Member<'a>| {
        let next = hosts.len();
        let host = *hosts.entry(member.volume.host.as_str()).or_insert(next);
        let leaves = !kept_ids.contains(&member.id);
        (member.id, Node { zone: 0, host, leaves, is_free: false, merits: Merits::default() })
    };
    let mut nodes = BTreeMap::from_iter(world.members().map(fixed));
    for (index, (zone, members)) in zones.into_iter().enumerate() {
        let (wanted, mut tenancy) = (wanted_in(world, zone), Tenancy::new(world, disks, &members));
        let load = |member: &Member| {
            (
                tenancy.fullness(&member.volume.host, 0),
                world.snapshot.host_load.get(&member.volume.host).copied().unwrap_or(0),
            )
        };
        let loads = Vec::from_iter(members.iter().map(|member| load(member)));
        let (fullest, busiest) = loads.iter().fold((0, 0), |most, it| (it.0.max(most.0), it.1.max(most.1)));
        let surplus = take_surplus(world, &mut tenancy, &members, wanted);
        let last = urgency(world, surplus.last().expect("the zone has too many"));
        for (age, (member, (fullness, others))) in members.into_iter().zip(loads).enumerate() {
            let node = nodes.get_mut(&member.id).expect("every member has one");
            (node.zone, node.is_free) = (index, urgency(world, member) == last);
            node.leaves = surplus.iter().any(|it| it.id == member.id);
            node.merits = Merits {
                has_clients: has_clients(world, member),
                is_senior: age < wanted,
                votes: voters.contains(&member.id),
                emptier_by: fullest - fullness,
                over_limit_by: (fullness + 1).saturating_sub(Disks::FULLNESS_AT_LIMIT),
                quieter_by: busiest - others,
            };
        }
    }
    let (members, nodes): (Vec<_>, Vec<_>) = nodes.into_iter().unzip();
    let index = |member: &Member| members.binary_search(&member.id).expect("every member has a node");
    let shards = whole_sets::shards(world).map(|(set, bytes)| (set.into_iter().map(index).collect(), bytes));
    let leavers = members.iter().zip(whole_sets::choose(&nodes, shards)).filter(|(_, leaves)| *leaves);
    leavers.map(|(member, _)| *member).filter(|member| kept_ids.contains(member)).collect()
}

/// Members with less of this leave first, whatever that does to the replica sets.
fn urgency(world: &World, member: &Member) -> ([bool; 8], bool, usize) {
    let place = world.snapshot.hosts_to_free.iter().position(|host| *host == member.volume.host);
    (fitness(world, member), !member.awaits_its_turn, place.unwrap_or(usize::MAX))
}

/// One zone's leavers, with no regard to replica sets.
fn take_surplus<'m, 'a>(
    world: &World<'a>,
    tenancy: &mut Tenancy<'_, 'a>,
    members: &[&'m Member<'a>],
    wanted: usize,
) -> Vec<&'m Member<'a>> {
    let (voters, mut surplus) = (world.voters(), Vec::new());
    let mut left = Vec::from_iter(members.iter().map(|member| (*member, urgency(world, member))));
    while left.len() > wanted {
        let first_to_go = (0..left.len()).min_by_key(|&index| {
            let ((member, urgency), host) = (&left[index], &left[index].0.volume.host);
            (
                urgency,
                Reverse((tenancy.fullness(host, 0), tenancy.members(host))),
                cost_to_move(world, member, &voters),
            )
        });
        let (member, _) = left.swap_remove(first_to_go.expect("there are more than are wanted"));
        tenancy.change(&member.volume.host, -1);
        surplus.push(member);
    }
    surplus
}
