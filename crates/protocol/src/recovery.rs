//! What `ebb recover` finds out, and what it decides.
//!
//! Members say what they hold in a [`Survey`]. [`best_copy`] picks from that, and the result is what a person is shown.
//! It becomes the shard's [`Decision`], which every forced proposal carries, and no epoch opens on less.
//!
//! A decision also begins a new *era* of the shard's epoch numbers. So any member can tell, from its own log and the
//! epoch that it is asked to follow, that its copy is from before a recovery, and must be set aside and not destroyed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::admin::{MemberSpec, Standing};
use crate::log::{LogShape, Position};
use crate::map::ShardRecord;
use crate::sharding::Sharding;
use crate::store::{Ranks, Store};
use crate::{BootId, DiskId, EpochNumber, MemberId, ShardId};

/// The folder, in a volume and in a host's folder, for copies that a recovery passed over. Only a person empties it.
pub const SET_ASIDE: &str = "set-aside";

/// How long `ebb recover` waits while [`Impasses::may_grow`]. Otherwise it would leave out shards that are about to be
/// stuck, or be refused for ones that its dry run didn't show.
pub const SETTLE_WITHIN: Duration = Duration::from_secs(5);

/// Divides the leap that a restarted quorum makes, so that one begins an era too.
const ERA: EpochNumber = 1 << 24;

/// The first epoch of the era after this epoch's.
pub fn next_era(epoch: EpochNumber) -> EpochNumber {
    (epoch / ERA + 1) * ERA
}

/// Whether a copy whose log ends at `last` has taken no part in a recovery that came before `epoch`.
pub fn predates_recovery(last: Position, epoch: EpochNumber) -> bool {
    last != Position::default() && next_era(last.epoch) <= epoch
}

/// What a member says of itself when it is asked directly. It needs no coordinators for that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// A leader of the coordinators has just spoken to it.
    pub has_leader: bool,
    pub boot: BootId,
    pub disk: DiskId,
    /// The default if its shards have never split.
    pub sharding: Sharding,
    pub copies: BTreeMap<ShardId, Held>,
    /// See [`Store::has_undated_runs`]. It follows in a frame of its own, which release 0.4.0 neither sends nor reads.
    #[serde(skip)]
    pub undated: BTreeSet<ShardId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    pub log: LogShape,
    pub committed: u64,
    /// The member has the files, and not only a log.
    pub full: bool,
    /// Some of the files can't be read.
    pub has_holes: bool,
    /// Where, as far as that is known.
    pub holes: Ranks,
    /// See [`crate::fragments`].
    pub fragments: Vec<LogShape>,
}

impl Survey {
    pub fn of(store: &impl Store) -> Self {
        let copy = |shard| {
            let state = store.state(shard);
            let (log, has_holes) = (readable_log(store, shard), store.has_holes(shard));
            let holes = store.holes(shard).into_iter().collect();
            let (full, fragments) = (!state.log_only, store.fragments().logs(shard));
            (shard, Held { log, committed: state.committed, full, has_holes, holes, fragments })
        };
        let mut copies = BTreeMap::from_iter(store.shards().into_iter().map(copy));
        for shard in store.fragments().shards() {
            copies.entry(shard).or_insert_with(|| Held { full: false, ..copy(shard).1 });
        }
        let undated = copies.keys().copied().filter(|shard| store.has_undated_runs(*shard)).collect();
        Self { disk: store.disk_id(), sharding: store.sharding(), copies, undated, ..Self::default() }
    }

    /// The copy that has the slots of `shard`, though the member may have missed the split that made it.
    /// Fragments go by the shard's own id: its parent's may be from after that split, and so the other half's.
    pub fn copy_of(&self, shard: ShardId, sharding: Sharding) -> Option<Held> {
        let own = sharding.with_count(self.sharding.count()).shard_of(*sharding.slots(shard).start())?;
        let fragments = self.copies.get(&shard).map_or(Vec::new(), |held| held.fragments.clone());
        let copy = self.copies.get(&own).or(self.copies.get(&shard))?;
        Some(Held { fragments, ..copy.clone() })
    }
}

/// The part of a replica's log that it can give to another.
pub fn readable_log(store: &impl Store, shard: ShardId) -> LogShape {
    let mut log = store.state(shard).log.clone();
    log.trim_up_to(store.last_unreadable_entry(shard).max(log.base.index));
    log
}

/// From where a replica with the log `own` can take `other`, without replacing an entry that it has `committed`.
pub fn catch_up_from(own: &LogShape, committed: u64, other: &LogShape) -> Option<Position> {
    own.meeting_point(other).filter(|meeting| meeting.index >= committed)
}

/// The leader's account of the shards that can't go on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Impasses {
    pub sharding: Sharding,
    pub members: Vec<(MemberSpec, Standing)>,
    pub shards: Vec<Impasse>,
    /// Another shard doesn't serve either, and has yet to find out whether it can go on by itself.
    pub may_grow: bool,
    /// The map has lost track of every epoch below this.
    pub epoch_floor: EpochNumber,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Impasse {
    pub record: ShardRecord,
    /// Members appear as `{member:ID}`.
    pub reason: String,
    /// The shard serves, and needs a person only if some keys can be read nowhere.
    pub is_only_damaged: bool,
    /// Two recoveries have each given it a history.
    pub has_rival: bool,
    /// The members among [`Impasses::members`] that ever held the shard. `None` once the quorum has been restarted by
    /// force.
    pub once_held: Option<BTreeSet<MemberId>>,
}

/// What a shard goes on from. Part of the stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    /// Whose files. With none, the shard is rebuilt from its first entry.
    pub source: Option<MemberId>,
    /// The entry that the new primary's log must reach. The default starts the shard again empty.
    pub position: Position,
}

/// A decision, and the epoch that was active when it was made. It is void if the shard has gone on since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ruling {
    pub shard: ShardId,
    pub active: Option<EpochNumber>,
    pub decision: Decision,
    /// The members whose logs carry the source on to the position.
    pub via: Vec<MemberId>,
    /// Where the source may give up the keys that no holder can read.
    pub lost: Ranks,
}

/// The furthest that a shard can be rebuilt.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BestCopy {
    pub source: Option<MemberId>,
    pub has_holes: bool,
    pub via: Vec<MemberId>,
    /// The source's log, carried on by the others.
    pub log: LogShape,
}

impl BestCopy {
    pub fn decision(&self) -> Decision {
        Decision { source: self.source, position: self.log.last() }
    }

    /// Whether the copy has the same history, but ends before this one's log begins.
    pub fn has_left_behind(&self, copy: &Held) -> bool {
        let last = copy.log.last();
        copy.full
            && last != Position::default()
            && next_era(last.epoch) == next_era(self.log.last().epoch)
            && catch_up_from(&copy.log, copy.committed, &self.log).is_none()
    }

    /// The holes that the source shares with every copy that can catch up with it, from any member's log or fragments.
    pub fn unreadable(&self, copies: &[(MemberId, &Held)], ranks: Range<u64>) -> Ranks {
        let others = logs_of(copies);
        let connects = |copy: &Held| {
            let logs = [&copy.log, &rebuild(None, copy, &others).log];
            logs.iter().any(|log| catch_up_from(log, copy.committed, &self.log).is_some())
        };
        let helpers = copies.iter().filter(|(_, copy)| copy.full && connects(copy));
        let all = Ranks::from_iter(self.has_holes.then_some(ranks));
        helpers.fold(all, |shared, (_, copy)| shared.shared_with(&copy.holes))
    }
}

/// Tries each full copy, and an empty one, with the logs that carry it on. Of equals it takes a sound one, and then
/// the one that needs the fewest other logs.
pub fn best_copy(copies: &[(MemberId, &Held)]) -> BestCopy {
    let empty = Held::default();
    let logs = logs_of(copies);
    let full = copies.iter().filter(|(_, copy)| copy.full).map(|&(member, copy)| (Some(member), copy));
    let all = std::iter::once((None, &empty)).chain(full).map(|(source, copy)| rebuild(source, copy, &logs));
    all.max_by_key(|best| {
        (best.log.last(), best.source.is_some(), !best.has_holes, std::cmp::Reverse(best.via.len()))
    })
    .unwrap_or_default()
}

/// Fragments too.
pub fn logs_of<'a>(copies: &[(MemberId, &'a Held)]) -> Vec<(MemberId, &'a LogShape)> {
    let logs = |&(member, copy): &(MemberId, &'a Held)| {
        copy.fragments.iter().chain([&copy.log]).map(move |log| (member, log))
    };
    copies.iter().flat_map(logs).collect()
}

/// How far these logs carry a copy on.
pub fn rebuild(source: Option<MemberId>, copy: &Held, logs: &[(MemberId, &LogShape)]) -> BestCopy {
    let mut best = BestCopy { source, has_holes: copy.has_holes, via: Vec::new(), log: copy.log.clone() };
    while let Some((member, theirs, meeting)) = better_log(&best.log, copy.committed, logs.iter().copied()) {
        best.log.ends.retain(|end| end.index < meeting.index);
        best.log.ends.extend((meeting != best.log.base).then_some(meeting));
        best.log.ends.extend(theirs.ends.iter().filter(|end| end.index > meeting.index));
        best.via.extend((!best.via.contains(&member)).then_some(member));
    }
    best
}

/// The best log that is ahead of `mine`, and meets it at or after the index `kept`. Taking such logs one after another
/// rebuilds a former holder from the stand-ins that followed it.
pub fn better_log<'a>(
    mine: &LogShape,
    kept: u64,
    others: impl Iterator<Item = (MemberId, &'a LogShape)>,
) -> Option<(MemberId, &'a LogShape, Position)> {
    others
        .filter(|(_, theirs)| theirs.last() > mine.last())
        .filter_map(|(member, theirs)| Some((member, theirs, mine.meeting_point(theirs)?)))
        .filter(|(_, _, meeting)| meeting.index >= kept)
        .max_by_key(|(member, theirs, _)| (theirs.last(), *member))
}

impl Decision {
    /// A source that still serves, as one does without coordinators, may have trimmed the position off its log.
    pub fn is_reached_by(&self, log: &LogShape) -> bool {
        log.contains(self.position) || (self.position.index < log.base.index && self.position < log.base)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(epoch: u64, index: u64) -> Position {
        Position { epoch, index }
    }

    fn copy(full: bool, base: Position, ends: &[Position]) -> Held {
        Held { log: LogShape { base, ends: ends.into() }, committed: base.index, full, ..Held::default() }
    }

    fn best(copies: &[Held]) -> (Option<u32>, Vec<u32>, Position) {
        let best = best_copy(&Vec::from_iter((1..).map(MemberId).zip(copies)));
        (best.source.map(|it| it.0), best.via.iter().map(|it| it.0).collect(), best.log.last())
    }

    #[test]
    fn an_old_copy_that_logs_carry_on_beats_a_newer_one_that_they_do_not() {
        let copies = [
            copy(true, at(1, 5), &[at(1, 10)]),
            copy(false, at(1, 9), &[at(2, 20)]),
            copy(false, at(2, 20), &[at(3, 30)]),
            copy(true, at(1, 6), &[at(1, 8)]),
            copy(false, at(4, 40), &[at(4, 50)]),
        ];
        assert_eq!(best(&copies), (Some(1), vec![2, 3], at(3, 30)));
    }

    #[test]
    fn with_no_files_only_a_log_from_the_first_entry_counts() {
        let tail = copy(false, at(1, 9), &[at(2, 20)]);
        assert_eq!(best(std::slice::from_ref(&tail)), (None, vec![], Position::default()));
        assert_eq!(best(&[tail, copy(false, at(0, 0), &[at(1, 9)])]), (None, vec![2, 1], at(2, 20)));
    }

    #[test]
    fn a_member_that_missed_a_split_offers_each_half_only_its_own_fragments() {
        let fragments = |last| vec![LogShape { base: at(1, 9), ends: vec![at(1, last)] }];
        let parent = Held { fragments: fragments(100), ..copy(true, at(1, 0), &[at(1, 8)]) };
        let half = Held { fragments: fragments(30), ..Held::default() };
        let survey =
            Survey { copies: [(ShardId(0), parent.clone()), (ShardId(1), half)].into(), ..Survey::default() };
        let copy_of = |id| survey.copy_of(ShardId(id), Sharding::even(1).with_count(3)).unwrap();
        let with = |fragments| Held { fragments, ..parent.clone() };
        assert_eq!([0, 1, 2].map(copy_of), [fragments(100), fragments(30), Vec::new()].map(with));
    }

    #[test]
    fn a_later_epoch_that_began_empty_does_not_reach_a_decision() {
        let decision = Decision { source: Some(MemberId(1)), position: at(2, 20) };
        assert!(!decision.is_reached_by(&copy(true, at(0, 0), &[at(ERA, 30)]).log));
        assert!(decision.is_reached_by(&copy(true, at(2, 25), &[]).log));
    }
}
