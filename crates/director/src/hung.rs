//! Members that say themselves that a sync doesn't end.
//!
//! Primaries report these too, but a shard at a time. And one with two hung followers looks just like one that is
//! cut off, so it would be replaced by one of them.

use std::time::Duration;

use ebb_protocol::MemberId;
use ebb_protocol::control::HUNG_DISK;
use ebb_protocol::map::ShardRecord;

use crate::Director;
use crate::roster::Presence;

/// When more than one disk in this many hangs, they are more likely one disk.
const AT_MOST_ONE_IN: usize = 4;
/// A sync that has run for this long explains a primary's complaint.
const EXPLAINS_A_STALL: Duration = Duration::from_secs(1);

impl Presence {
    pub fn waits_for_its_disk(&self) -> bool {
        self.syncing_for >= EXPLAINS_A_STALL
    }
}

impl Director {
    pub(crate) fn note_running_sync(&mut self, member: MemberId, syncing_for: Duration) {
        self.roster.members.entry(member).and_modify(|presence| presence.syncing_for = syncing_for);
        // One that is out of the epochs holds nobody up, so it mustn't go on counting as congestion.
        let was_hung = self.roster.is(member, |presence| presence.is_hung);
        let is_hung = syncing_for >= HUNG_DISK
            && (was_hung || !self.excuses(member, member))
            && self.are_waiting_disks_few();
        if let Some(presence) = self.roster.get_mut(member).filter(|_| is_hung != was_hung) {
            presence.is_hung = is_hung;
            self.dirty.extend(&presence.shards);
            if is_hung {
                tracing::warn!(%member, "a member's disk hangs");
            }
        }
    }

    /// Whether its replicas are to be rebuilt elsewhere, like those of a member that stays away.
    pub(crate) fn has_hung_for_long(&self, member: MemberId) -> bool {
        self.roster.is(member, |it| it.is_hung && it.syncing_for >= self.settings.repair_grace)
    }

    /// Whether the shard may be stuck on one of a few disks. Blaming each primary that it holds up would look like
    /// complaints from all over the cluster.
    pub(crate) fn a_hung_disk_explains(&self, record: &ShardRecord) -> bool {
        let mut members = self.roster.members.iter();
        members.any(|(id, it)| it.is_up() && it.waits_for_its_disk() && record.names(*id))
            && self.are_waiting_disks_few()
    }

    fn are_waiting_disks_few(&self) -> bool {
        let up = || self.roster.members.values().filter(|member| member.is_up());
        up().filter(|member| member.waits_for_its_disk()).count() <= up().count() / AT_MOST_ONE_IN
    }
}
