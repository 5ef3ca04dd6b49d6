//! The operator's part when shards have gone on without a replica that a person gave up.

use ebb_api::{Stage, Write};
use ebb_protocol::MemberId;
use ebb_protocol::admin::Observation;
use ebb_protocol::recovery::SET_ASIDE;

use crate::world::World;

/// The writes that keep the volumes of members that were passed over. They come before any order to destroy those.
pub fn volumes_to_keep(world: &World, seen: &Observation) -> impl Iterator<Item = Write> {
    let members = seen.passed_over.iter().filter_map(|id| world.members.get(id));
    let due = members.filter(|it| it.stage == Some(Stage::Verified) && !it.volume.is_kept);
    due.map(|it| Write::KeepVolume { member: it.id })
}

/// Each member that has come back with more than its shards went on from, with the warning about it.
pub fn alarms(world: &World) -> impl Iterator<Item = (MemberId, String)> {
    let members =
        world.observation.iter().flat_map(|seen| &seen.passed_over).filter_map(|id| world.members.get(id));
    members.filter(|it| it.is_up()).map(|it| {
        let text = format!(
            "{} came back from a power cut with entries that its shards went on without. None was acknowledged, unless \
             the other replicas' disks were put back from snapshots. They are kept, and go to `{SET_ASIDE}`",
            world.name(it.id)
        );
        (it.id, text)
    })
}
