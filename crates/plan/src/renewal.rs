//! Which drained leavers the operator keeps, and the renewal of their exclusions afterwards.
//!
//! Replicas are read back beside the drain, which is sound only if the proof follows at once. So the operator notes each
//! leaver that it keeps, for however short a time. When it lets one go, the coordinators date the exclusion anew, and no
//! earlier reading counts. Their leader does the same by itself after the waits that the operator can't see.

use std::collections::BTreeSet;

use ebb_api::{Snapshot, Stage, Write};
use ebb_protocol::MemberId;
use ebb_protocol::admin::Standing;

use crate::draft::{Draft, Orders};
use crate::removal::Seen;
use crate::world::{Member, World, ids};
use crate::{disks, gateways, limits, maintenance};

/// The leavers that go no further for now. Every reason but a lack of room belongs here, so that it is noted.
pub(crate) fn kept_leavers(world: &World) -> BTreeSet<MemberId> {
    let caches_reads = !disks::hosts_that_cache_reads(world).is_empty();
    let is_kept = |it: &&Member| {
        world.cluster.requests.hold_removals()
            || (caches_reads && Seen::of(it) == Seen::Drained && it.stage >= Some(Stage::Drained))
    };
    let mut kept = ids(world.members().filter(is_kept));
    kept.extend(maintenance::held_leavers(world));
    kept.extend(gateways::held_leavers(world));
    kept.extend(limits::hold(world).into_iter().flat_map(|hold| hold.members));
    kept
}

/// Notes the leavers that are kept, and takes all that are noted out of the orders for proofs. Those that are no longer
/// kept are renewed instead.
pub(crate) fn review(world: &World, draft: &mut Draft, mut orders: Orders) -> Orders {
    let (mut kept, mut leavers) = (kept_leavers(world), BTreeSet::new());
    let views = world.observation.iter().flat_map(|seen| &seen.members);
    for view in views.filter(|view| view.standing != Standing::Active) {
        let (id, member) = (view.spec.id, world.members.get(&view.spec.id));
        let has_record = member.is_some_and(|it| it.stage.is_some());
        // A hold is noted together with the record that begins it, since no operator may run again before it ends.
        let begins_a_hold =
            member.is_some_and(|it| it.stage < Some(Stage::Drained) && limits::will_hold(world, it));
        if view.drained && (begins_a_hold || !has_record && !orders.retire.contains(&id)) {
            kept.insert(id);
        }
        leavers.extend((member.is_some() || view.standing == Standing::Excluded).then_some(id));
    }
    let noted = &mut draft.state.held_leavers;
    *noted = &(&*noted | &kept) & &leavers;
    orders.renew = &*noted - &kept;
    for proofs in [&mut orders.verify, &mut orders.retire, &mut orders.destroy] {
        proofs.retain(|member| !noted.contains(member));
    }
    orders
}

/// Lets these leavers be proved, now that the coordinators have renewed their exclusions.
pub fn record_renewed(snapshot: &Snapshot, members: &BTreeSet<MemberId>) -> Vec<Write> {
    let mut state = snapshot.cluster.state.clone();
    state.held_leavers.retain(|member| !members.contains(member));
    vec![Write::SetState(Box::new(state))]
}
