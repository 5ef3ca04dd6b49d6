//! The highest lineage that a member has heard of.

use ebb_protocol::{Lineage, MemberId};
use tracing::info;

use super::Input;
use crate::world::World;

impl World {
    /// Of a running member.
    pub fn lineage_of(&self, id: MemberId) -> Lineage {
        self.members[&id].disk.lineage
    }

    pub(super) fn raise_lineage(&mut self, id: MemberId, lineage: Lineage) {
        if lineage > self.lineage_of(id) {
            info!("member {id} hears of lineage {lineage:x}");
            self.members.get_mut(&id).expect("it runs").disk.lineage = lineage;
            let (process, env) = self.running(id);
            process.node.enter_lineage(lineage);
            process.seat.iter_mut().for_each(|seat| seat.hear_of(process.clock.read(env.now), lineage));
            env.remind(process.id, Default::default(), Input::EndOfBatch);
            self.break_session(id);
        }
    }

    /// The other member answers with its own.
    pub(super) fn compare_lineages(&mut self, id: MemberId, other: MemberId) {
        let lineage = self.lineage_of(id);
        if self.members.get(&other).is_some_and(|other| other.disk.lineage != lineage) {
            self.env.send(id, other, || Input::Lineage(id, lineage));
        }
    }

    pub(super) fn take_lineage(&mut self, id: MemberId, from: MemberId, lineage: Lineage) {
        self.raise_lineage(id, lineage);
        if lineage < self.lineage_of(id) {
            self.compare_lineages(id, from);
        }
    }
}
