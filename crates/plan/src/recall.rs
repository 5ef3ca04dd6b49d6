//! Leavers that must stay after all, because so many other members are down that the cluster can't serve without them.
//!
//! A leaver has no weight in a lease, and one that has passed a proof stands in for nobody. Once they are back, the
//! usual choice of leavers takes the members that are down instead.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_api::Stage;
use ebb_protocol::lease::{LEASE, Weights};
use ebb_protocol::{COPIES, MemberId};

use crate::world::{Member, World, ids};

/// A quick reboot shouldn't void a proof.
const WAIT_IF_VERIFIED: Duration = Duration::from_secs(30);

pub fn needed_leavers(world: &World) -> BTreeSet<MemberId> {
    if world.staying().all(|it| it.down_for() < LEASE / 2) {
        return BTreeSet::new();
    }
    // The first are back before the leases run out.
    &needed_after(world, LEASE / 2, Stage::Drained) | &needed_after(world, WAIT_IF_VERIFIED, Stage::Verified)
}

fn needed_after(world: &World, wait: Duration, last_stage: Stage) -> BTreeSet<MemberId> {
    let present = || world.members().filter(|it| !it.is_retired() && !it.is_given_up);
    let is_live = |member: &Member| member.down_for() < wait;
    let able = || present().filter(|it| it.is_up() && it.stage.is_some_and(|stage| stage <= last_stage));
    let has_leases_with = |recalled: &BTreeSet<MemberId>| {
        let weighed = present().filter(|it| it.stage.is_none() || is_live(it));
        let leaves = |it: &Member| it.stage.is_some() && !recalled.contains(&it.id);
        Weights::with_leavers(weighed.map(|it| (it.id, it.zone(), leaves(it))))
            .most(|id| is_live(&world.members[&id]))
    };

    let hit = BTreeSet::from_iter(world.staying().filter(|it| !is_live(it)).map(Member::zone));
    let mut needed = ids(able().filter(|it| hit.contains(it.zone())));
    if has_leases_with(&BTreeSet::new()) || !has_leases_with(&needed) {
        needed.clear();
    }
    let usable = present().filter(|it| is_live(it) && !may_be_proved(it));
    let zones = BTreeSet::from_iter(usable.map(Member::zone));
    needed.extend(ids(able().filter(|it| zones.len() < COPIES && !zones.contains(it.zone()))));
    needed
}

/// The coordinators commit a proof before the ledger records it, and a pause or a crash can come between the two.
fn may_be_proved(member: &Member) -> bool {
    match member.stage {
        Some(Stage::Drained) => member.view.is_some_and(|view| view.replicas == 0),
        stage => stage == Some(Stage::Verified),
    }
}
