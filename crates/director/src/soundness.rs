//! Which replicas' rows may be passed on. Checksums don't show rows that bad memory has changed, and replicas are compared
//! only now and then. So a move keeps each replica's own rows, and one that is known to differ gives its rows to nobody.
//! Where one replica's rows had to be doubled, the shard is compared before it gives up any others.

use std::collections::BTreeSet;

use ebb_protocol::{COPIES, MemberId};

use crate::situation::Situation;

impl Situation<'_> {
    /// The one verdict: a comparison found that no independent replica has its rows, or those that it has copied since.
    pub fn is_odd(&self, member: MemberId) -> bool {
        self.map.odd_holders(self.record.id).any(|odd| odd == member)
    }

    /// The sources, or else a primary with holes, so that its sound blocks don't stay on one disk.
    pub fn senders(&self) -> impl Iterator<Item = MemberId> {
        let primary = self.active().map(|epoch| epoch.primary).filter(|primary| self.is_best_left(*primary));
        // Among odd ones, a person chooses by replacing the others.
        let doubt = |member| self.is_odd(member).then(|| self.is_leaving(member));
        let least = self.sources().chain(primary).map(doubt).min();
        let must_copy = || self.live_copies() < COPIES || self.full_replicas().any(|it| self.is_leaving(it));
        let least =
            least.filter(|doubt| doubt.is_none() || self.sound_holders().next().is_none() && must_copy());
        self.sources().chain(primary).filter(move |member| Some(doubt(*member)) == least)
    }

    /// Those that aren't odd, and may yet be sources.
    pub fn sound_holders(&self) -> impl Iterator<Item = MemberId> {
        let may_return = |member| !self.roster.is_up(member) && !self.map.is_given_up(member);
        let holders = self.full_replicas().chain(self.record.former.iter().copied());
        holders.filter(move |&it| !self.is_odd(it) && (may_return(it) || self.is_returning(it)))
    }

    /// The replica whose place `to` takes in a planned move, if it is fit to send.
    pub fn replaced_by(&self, to: MemberId) -> Option<MemberId> {
        if self.live_copies() < COPIES {
            return None;
        }
        let zone = |member| self.roster.get(member).map(|it| it.zone);
        let is_ordered = |from, to| self.record.copies.iter().any(|it| (it.from, it.to) == (from, to));
        let mut leaving = Vec::from_iter(self.full_replicas().filter(|it| !self.home.contains(it)));
        let (mut unpaired, mut replaced) = (Vec::from_iter(self.owed()), None);
        let rules: [&dyn Fn(MemberId, MemberId) -> bool; 3] =
            [&|from, to| zone(from) == zone(to), &is_ordered, &|_, _| true];
        for goes_with in rules {
            unpaired.retain(|&target| {
                let Some(place) = leaving.iter().position(|from| goes_with(*from, target)) else {
                    return true;
                };
                let from = leaving.remove(place);
                replaced = replaced.or((target == to).then_some(from));
                false
            });
        }
        replaced.filter(|&it| !(self.is_odd(it) || self.is_sidelined(it) || self.has_stalled(it)))
    }

    /// Whether another replica or learner has its rows from the same origin.
    pub fn has_twin(&self, member: MemberId) -> bool {
        let origin = |member| self.map.origin(self.record.id, member);
        let mut holders = self.full_replicas().chain(self.record.copies.iter().map(|copy| copy.to));
        holders.any(|other| other != member && origin(other) == origin(member))
    }

    /// Whether two full replicas have their rows from one, and no comparison has been made since.
    pub fn has_uncompared_twins(&self) -> bool {
        let origin = |member| self.map.origin(self.record.id, member);
        self.full_replicas()
            .any(|it| self.full_replicas().any(|other| other < it && origin(other) == origin(it)))
            && !self.map.comparisons.mismatches.contains_key(&self.record.id)
    }

    /// Whom a comparison puts in doubt, if these agreed with no other. A copy and its source don't outvote the third.
    pub fn doubted(&self, mut odd: BTreeSet<MemberId>) -> BTreeSet<MemberId> {
        let agreeing = self.full_replicas().filter(|it| !odd.contains(it));
        if !odd.is_empty()
            && BTreeSet::from_iter(agreeing.map(|it| self.map.origin(self.record.id, it))).len() < 2
        {
            odd.extend(self.full_replicas());
        }
        odd
    }
}
