//! The latest entry of each shard that a member knows to be committed, whether or not its disk still has it.
//!
//! It learns that from its own replicas, from the map, and from the high-water mark that its last process left. All of
//! these trail the acknowledgements, so they can show that a log is old, but never that it is current.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::log::{EntryId, Position};
use ebb_protocol::map::{Caveat, Continued, PassedOver, ShardRecord};
use ebb_protocol::{EpochNumber, MemberId, ShardId, Time};

/// With more shards than this, a batch saves only the entries that have risen lately.
const SAVED_WHOLE_UP_TO: usize = 256;
/// All are saved again once the recent entries are one in this many.
const RECENT_ONE_IN: usize = 16;

/// What the process is to save. The higher of the two entries counts.
#[derive(Debug, PartialEq)]
pub enum Unsaved<'a> {
    All(&'a BTreeMap<ShardId, Position>),
    /// The entries that have risen since all were saved.
    Recent(&'a BTreeMap<ShardId, Position>),
}

#[derive(Default)]
pub struct Commits {
    latest: BTreeMap<ShardId, Position>,
    has_risen: bool,
    /// `None` if all are to be saved next.
    recent: Option<BTreeMap<ShardId, Position>>,
    /// The map's, for shards with a proposal.
    pub(crate) recorded: BTreeMap<ShardId, EntryId>,
    /// See [`Caveat::CommitsLag`].
    pub(crate) may_lag: BTreeSet<ShardId>,
    pub(crate) passed_over: BTreeMap<ShardId, Vec<PassedOver>>,
    /// See [`Caveat::MustReach`].
    pub(crate) must_reach: BTreeMap<ShardId, Position>,
    pub(crate) continued: BTreeMap<ShardId, Continued>,
    /// See [`Caveat::Unnoted`].
    pub(crate) unnoted: BTreeSet<ShardId>,
    /// See [`Caveat::Odd`].
    odd: BTreeMap<ShardId, Vec<MemberId>>,
    /// See [`Caveat::EndedBelow`].
    pub(crate) ended_below: BTreeMap<ShardId, EpochNumber>,
    /// Since when a commit of this session's leader has been slow.
    pub slow_since: Option<Time>,
}

impl Commits {
    pub fn note(&mut self, shard: ShardId, committed: Position) {
        if committed > self.of(shard) {
            self.latest.insert(shard, committed);
            self.has_risen = true;
            self.recent.take_if(|recent| {
                recent.insert(shard, committed);
                recent.len() > self.latest.len() / RECENT_ONE_IN
            });
        }
    }

    pub fn all(&self) -> &BTreeMap<ShardId, Position> {
        &self.latest
    }

    /// `None` unless one has risen since the last call.
    pub fn take_unsaved(&mut self) -> Option<Unsaved<'_>> {
        if !std::mem::take(&mut self.has_risen) {
            return None;
        }
        if self.recent.is_some() {
            return self.recent.as_ref().map(Unsaved::Recent);
        }
        self.recent = (self.latest.len() > SAVED_WHOLE_UP_TO).then(BTreeMap::new);
        Some(Unsaved::All(&self.latest))
    }

    pub(crate) fn of(&self, shard: ShardId) -> Position {
        self.latest.get(&shard).copied().unwrap_or_default()
    }

    pub(crate) fn replace_caveats(&mut self, records: &[ShardRecord], caveats: Vec<(ShardId, Caveat)>) {
        for &ShardRecord { id: shard, ref active, .. } in records {
            self.may_lag.remove(&shard);
            self.passed_over.remove(&shard);
            self.must_reach.remove(&shard);
            self.continued.remove(&shard);
            self.odd.remove(&shard);
            // A record that has been blanked doesn't end the epoch, and is no word that it was noted.
            if active.is_some() {
                self.unnoted.remove(&shard);
            }
        }
        for (shard, caveat) in caveats {
            match caveat {
                Caveat::Odd(member) => self.odd.entry(shard).or_default().push(member),
                Caveat::EndedBelow(epoch) => _ = self.ended_below.insert(shard, epoch),
                Caveat::CommitsLag => _ = self.may_lag.insert(shard),
                Caveat::Unnoted => _ = self.unnoted.insert(shard),
                Caveat::PassedOver(replica) => self.passed_over.entry(shard).or_default().push(replica),
                Caveat::Continued(eras) => _ = self.continued.insert(shard, eras),
                Caveat::MustReach(entry) => _ = self.must_reach.insert(shard, entry),
            }
        }
    }

    pub(crate) fn is_odd(&self, shard: ShardId, member: MemberId) -> bool {
        self.odd.get(&shard).is_some_and(|odd| odd.contains(&member))
    }

    pub(crate) fn passed_over(&self, shard: ShardId, member: MemberId) -> Option<&PassedOver> {
        self.passed_over.get(&shard)?.iter().find(|it| it.member == member)
    }

    /// An active epoch's first entry says more than any earlier one.
    pub(crate) fn forget_before(&mut self, shard: ShardId, active: EpochNumber) {
        if self.of(shard).epoch < active {
            self.recorded.remove(&shard);
            self.latest.remove(&shard);
            self.recent.iter_mut().for_each(|recent| _ = recent.remove(&shard));
        }
    }
}
