//! Has a leaver's proof made afresh, if the leaver was held back once it was drained.
//!
//! Replicas are read back beside the drain, which is sound only if the proof follows at once. So the operator notes each
//! drained leaver that it holds. When it lets one go, the coordinators date the exclusion anew, and no earlier reading counts.

use std::collections::BTreeSet;

use ebb_api::{Snapshot, Stage, Write};
use ebb_protocol::MemberId;

use crate::draft::Draft;
use crate::removal::Seen;
use crate::world::{Member, World, ids};
use crate::{disks, limits, maintenance};

/// Notes the leavers that are held, and returns those that no longer are.
pub(crate) fn review(world: &World, draft: &mut Draft) -> BTreeSet<MemberId> {
    let held = held(world);
    let noted = &mut draft.state.held_leavers;
    noted.retain(|member| world.snapshot.stage(*member).is_some());
    noted.extend(&held);
    &*noted - &held
}

/// A wait for room doesn't count. Reading back puts compactions off, which could bring that wait back for ever.
fn held(world: &World) -> BTreeSet<MemberId> {
    let holds_all =
        world.cluster.requests.hold_removals() || !disks::hosts_that_cache_reads(world).is_empty();
    // A hold is noted together with the record that begins it, since no operator may run again before it ends.
    let begins_a_hold = |it: &Member| it.stage < Some(Stage::Drained) && limits::will_hold(world, it);
    let is_drained =
        |it: &&Member| it.stage.is_some() && matches!(Seen::of(it), Seen::Drained | Seen::Retired);
    let mut held = ids(world.members().filter(is_drained).filter(|it| holds_all || begins_a_hold(it)));
    held.extend(maintenance::held_leavers(world));
    held.extend(limits::hold(world).into_iter().flat_map(|hold| hold.members));
    held
}

/// Lets these leavers be proved, now that the coordinators have renewed their exclusions.
pub fn record_renewed(snapshot: &Snapshot, members: &BTreeSet<MemberId>) -> Vec<Write> {
    let mut state = snapshot.cluster.state.clone();
    state.held_leavers.retain(|member| !members.contains(member));
    vec![Write::SetState(Box::new(state))]
}
