//! The members whose notes of the map's version stop the quorum from resuming from an older map.
//!
//! Such a restart asks only those that its own map knows. So the set changes in two steps, as Raft's voters do: the next
//! one takes over once the present one has noted the version that names it. Until then a newcomer joins no epoch, since a
//! map that lacks it wouldn't wait to hear what it holds. And a leaver passes no proof, since the rest might be too few
//! to take that step.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::admin::Standing;
use ebb_protocol::guard::Guard;
use ebb_protocol::lease::Weights;
use ebb_protocol::{COPIES, MemberId};
use serde::{Deserialize, Serialize};

use super::ClusterMap;
use super::member::Member;
use crate::command::Outcome;

/// Members, with their zones.
type Set = BTreeMap<MemberId, String>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Noters {
    present: Set,
    /// The next set, with the version that named it.
    next: Option<(u64, Set)>,
    /// Each newcomer, with the version that admitted it or took it back after its proof.
    newcomers: BTreeMap<MemberId, u64>,
}

fn weights(set: &Set, counts: impl Fn(MemberId) -> bool) -> Weights {
    Weights::new(set.iter().map(|(id, zone)| (*id, zone)).filter(|(id, _)| counts(*id)))
}

/// A restart goes on without one zone at most, and another may be old.
fn are_enough(set: &Set, test: impl Fn(MemberId) -> bool) -> bool {
    let zones = BTreeSet::from_iter(set.iter().filter(|(id, _)| test(**id)).map(|(_, zone)| zone));
    zones.len() >= COPIES || weights(set, |_| true).most(test)
}

impl ClusterMap {
    /// Leavers go at once, so that no proof waits. But beside a zone of one noter a restart may need a person, so there
    /// they stay until they are drained.
    fn fit_noters(&self, spares_leavers: bool) -> impl Iterator<Item = MemberId> {
        let mut stayers = BTreeMap::<&str, usize>::new();
        for id in self.active_members().filter(|id| self.may_have_weight(*id)) {
            *stayers.entry(&self.members[&id].spec.zone).or_default() += 1;
        }
        let can_go = move |id: MemberId| {
            let Member { spec, standing, .. } = &self.members[&id];
            spares_leavers
                && *standing != Standing::Active
                && !self.is_newcomer(id)
                && (stayers.get(spec.zone.as_str()) > Some(&1) || self.is_drained(id))
        };
        self.member_ids()
            .filter(move |id| self.may_have_weight(*id) && !self.proved.contains(id) && !can_go(*id))
    }

    /// Whether a change of noters may yet need this leaver's word. One that is lost has none to give, and is awaited until its proof.
    pub(crate) fn is_needed_as_noter(&self, leaver: MemberId) -> bool {
        let Some(Noters { present, next, .. }) = &self.noters else { return false };
        self.may_have_weight(leaver)
            && !self.proved.contains(&leaver)
            && (present.contains_key(&leaver) || next.iter().any(|(_, set)| set.contains_key(&leaver)))
    }

    fn new_noters(&self, spares_leavers: bool) -> Set {
        self.fit_noters(spares_leavers).map(|id| (id, self.members[&id].spec.zone.clone())).collect()
    }

    pub(crate) fn needs_new_noters(&self) -> bool {
        let is_outdated = |it: &Noters| {
            it.next.is_none()
                && (self.fit_noters(true).ne(it.present.keys().copied())
                    || it.newcomers.keys().any(|id| it.present.contains_key(id)))
        };
        !self.shards.is_empty() && self.unconfirmed.is_none() && self.noters.as_ref().is_none_or(is_outdated)
    }

    pub(super) fn name_noters(&mut self, spares_leavers: bool) {
        let set = self.new_noters(spares_leavers);
        match &mut self.noters {
            Some(noters) => _ = noters.next.get_or_insert((self.version, set)),
            None => self.noters = Some(Noters { present: set, ..Noters::default() }),
        }
    }

    /// The version that the present noters must note before the next take over.
    pub(crate) fn next_noters_named_at(&self) -> Option<u64> {
        Some(self.noters.as_ref()?.next.as_ref()?.0)
    }

    pub(super) fn seat_noters(&mut self, noted: u64, outcome: &mut Outcome) {
        let Some(Noters { present, next, newcomers }) = &mut self.noters else { return };
        let Some((named_at, set)) = next.take_if(|(named_at, _)| *named_at == noted) else { return };
        let seated = newcomers.extract_if(.., |id, since| *since <= named_at && set.contains_key(id));
        outcome.members.extend(seated.map(|(id, _)| id));
        newcomers.retain(|id, _| self.members.contains_key(id));
        *present = set;
    }

    pub(super) fn note_newcomer(&mut self, member: MemberId) {
        if let Some(noters) = self.noters.as_mut().filter(|_| Guard::NewMembersAreNoted.holds()) {
            noters.newcomers.insert(member, self.version);
        }
    }

    pub(crate) fn is_newcomer(&self, member: MemberId) -> bool {
        self.noters.as_ref().is_some_and(|it| it.newcomers.contains_key(&member))
    }

    /// The present noters whose word still counts. Another map may have retired a leaver that has passed its proof.
    pub(crate) fn noters(&self) -> impl Iterator<Item = MemberId> {
        let present = self.noters.iter().flat_map(|it| it.present.keys().copied());
        present.filter(|id| self.may_be_serving(*id) && !self.proved.contains(id) && !self.is_newcomer(*id))
    }

    /// If a person has given up so many that the rest can't be enough, most of the rest will do.
    pub(crate) fn have_noters_noted(&self, has_noted: impl Fn(MemberId) -> bool) -> bool {
        let Some(Noters { present, .. }) = &self.noters else { return false };
        let left = BTreeSet::from_iter(self.noters());
        match are_enough(present, |id| left.contains(&id)) {
            true => are_enough(present, |id| left.contains(&id) && has_noted(id)),
            false => left.is_empty() || weights(present, |id| left.contains(&id)).most(has_noted),
        }
    }

    /// Whether enough noters have noted a version. The next noters must have too, since a deposed leader's log may have
    /// seated them.
    pub(crate) fn is_noted(&self, has_noted: impl Fn(MemberId) -> bool + Copy) -> bool {
        let mut next = self.noters.iter().flat_map(|it| &it.next);
        self.have_noters_noted(has_noted) && next.all(|(_, set)| are_enough(set, has_noted))
    }

    /// Whether a later version may have counted as noted on the word of these alone.
    pub(super) fn may_have_all_notes(&self, test: impl Fn(MemberId) -> bool + Copy) -> bool {
        match &self.noters {
            Some(Noters { present, next, .. }) => {
                are_enough(present, test) || next.iter().any(|(_, set)| are_enough(set, test))
            }
            None => are_enough(&self.new_noters(false), test),
        }
    }
}

#[test]
fn the_steps_of_format_1_are_replayed_by_its_rules() {
    use crate::command::{Command, Step};
    use ebb_protocol::admin::{Change, MemberSpec};

    let leaver = MemberId(2);
    let mut map = ClusterMap::default();
    for id in [MemberId(1), leaver] {
        let spec = MemberSpec { id, zone: "a".into(), host: "a-1".into(), capacity_bytes: 1 };
        let address = ([127, 0, 0, 1], 1).into();
        let start =
            Some(crate::command::Start { boot: Default::default(), disk: Default::default(), address });
        let standing = if id == leaver { Standing::Excluded } else { Standing::Active };
        map.members.insert(id, Member { start, standing, ..Member::new(spec) });
    }
    let after = |steps: [Step; 2]| {
        let mut map = map.clone();
        map.apply(Command { id: 0, steps: steps.into() });
        (map.noters.unwrap().present.contains_key(&leaver), map.proved.contains(&leaver))
    };
    let change = || Change::MarkProved([leaver].into());
    assert_eq!(after([Step::NameNoters, Step::Change { fence: 1, change: change() }]), (true, true));
    assert_eq!(after([Step::NameNoters, Step::Proved { fence: 1, change: change() }]), (true, false));
    assert_eq!(after([Step::NameStayingNoters, Step::Proved { fence: 1, change: change() }]), (false, true));
}
