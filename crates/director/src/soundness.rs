//! Which replicas' rows may be passed on. Checksums don't show rows that bad memory has changed, and replicas are compared
//! only now and then. So a move either keeps each replica's own rows, or has its source compared before the replica that it
//! replaces may go. That holds too for one that is only left out of the epoch, since it can still break a tie. One that is
//! known to differ gives its rows to nobody. Where one replica's rows had to be doubled unchecked, the shard is compared before
//! it gives up any others. Where nothing shows which rows are right, it stays as it is until a person chooses.

use std::collections::BTreeSet;

use ebb_protocol::format::Feature;
use ebb_protocol::map::CopyOrder;
use ebb_protocol::{COPIES, MemberId};

use crate::situation::Situation;

/// What speaks against a member's rows, the least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Doubt {
    None,
    Odd,
    Overruled,
}

impl Situation<'_> {
    /// The one verdict: a comparison found that no independent replica has its rows, or those that it has copied since.
    pub fn is_odd(&self, member: MemberId) -> bool {
        self.map.odd_holders(self.record.id).any(|odd| odd == member)
    }

    pub fn is_overruled(&self, member: MemberId) -> bool {
        self.map.overruled.get(&member).is_some_and(|shards| shards.contains(&self.record.id))
    }

    /// Whether a comparison with this verdict shows by itself who is right, where a person had to say it.
    pub fn is_settled_by(&self, odd: &BTreeSet<MemberId>) -> bool {
        // Copies of the chosen replica agree with it whether or not it is right.
        let mut sound = self.full_replicas().filter(|it| !odd.contains(it));
        sound.any(|it| !odd.is_empty() || self.is_overruled(it))
    }

    pub fn doubt(&self, member: MemberId) -> Doubt {
        // A learner is no party to a dispute, so it shares the fate of the rows that it took.
        let is_party = self.replica(member).is_some() || self.record.former.contains(&member);
        let is_overruled = self.is_overruled(member)
            || !is_party && self.is_overruled(self.map.origin(self.record.id, member));
        match self.is_odd(member) {
            _ if is_overruled && self.has_odd_holders() => Doubt::Overruled,
            true => Doubt::Odd,
            false => Doubt::None,
        }
    }

    fn has_odd_holders(&self) -> bool {
        self.map.odd_holders(self.record.id).next().is_some()
    }

    /// The sources, or else a primary with holes, so that its sound blocks don't stay on one disk.
    pub fn senders(&self) -> impl Iterator<Item = MemberId> {
        let primary = self.active().map(|epoch| epoch.primary).filter(|primary| self.is_best_left(*primary));
        self.sources().chain(primary).filter(|&member| {
            self.doubt(member) == Doubt::None || self.best_holders().contains(&member) && !self.is_disputed()
        })
    }

    /// The members that are least in doubt, of those that have rows or may yet bring them back.
    pub fn best_holders(&self) -> BTreeSet<MemberId> {
        let has_rows = |&member: &MemberId| match self.roster.is_up(member) {
            // Its report of holes may be on its way.
            true if self.is_odd(member) || self.is_full_replica(member) => true,
            true => self.has_holes(member) || self.is_returning(member),
            false => {
                let is_stand_in = self.replica(member).is_some_and(|it| !it.full) && !self.is_odd(member);
                !is_stand_in && !self.map.is_given_up(member) && !self.map.is_forgotten(member)
            }
        };
        let all = self.replicas().iter().map(|it| it.member).chain(self.record.former.iter().copied());
        let mut holders = BTreeSet::from_iter(all.filter(has_rows));
        let least = holders.iter().map(|it| self.doubt(*it)).min();
        holders.retain(|it| Some(self.doubt(*it)) == least);
        holders
    }

    /// Whether the best holders differ among themselves. Any copy could then push out the only right one.
    pub fn is_disputed(&self) -> bool {
        let origin = |it| (self.doubt(it) > Doubt::None).then(|| self.map.origin(self.record.id, it));
        self.has_odd_holders()
            && BTreeSet::from_iter(self.best_holders().into_iter().filter_map(origin)).len() > 1
    }

    /// The replica whose place `to` takes in a planned move, if it is fit to send.
    pub fn replaced_by(&self, to: MemberId) -> Option<MemberId> {
        self.predecessor(to).filter(|&it| !(self.is_odd(it) || self.is_sidelined(it) || self.has_stalled(it)))
    }

    fn predecessor(&self, to: MemberId) -> Option<MemberId> {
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
        replaced
    }

    /// Whether a planned move may copy from any sender, at the price of a comparison beside the copy.
    pub fn compares_sources(&self) -> bool {
        self.features.has(Feature::ComparedSources)
    }

    /// The running copies whose rows count only as their sources' do.
    pub fn copies_of_sources(&self) -> impl Iterator<Item = CopyOrder> {
        let origin = |member| self.map.origin(self.record.id, member);
        self.record.copies.iter().copied().filter(move |copy| origin(copy.to) == origin(copy.from))
    }

    /// The former replicas that are up, with rows that are in no doubt and that no full replica shares.
    fn tie_breakers(&self) -> impl Iterator<Item = MemberId> {
        let origin = |member| self.map.origin(self.record.id, member);
        self.record.former.iter().copied().filter(move |&former| {
            self.is_returning(former)
                && self.doubt(former) == Doubt::None
                && self.full_replicas().all(|it| origin(it) != origin(former))
        })
    }

    /// Whether the shard has only two full replicas in its epoch, and a third opinion outside it.
    fn has_a_tie_breaker(&self) -> bool {
        self.is_writable()
            && self.live_copies() == COPIES - 1
            && !self.needs_trees()
            && self.tie_breakers().next().is_some()
    }

    /// The copies that would double a replica's rows while three opinions are to be had, each with the replica that can
    /// confirm those rows.
    pub fn unconfirmed_copies(&self) -> impl Iterator<Item = (CopyOrder, MemberId)> {
        let origin = |member| self.map.origin(self.record.id, member);
        let confirmer = move |copy: CopyOrder| {
            let can_compare = self.compares_sources() && !self.has_odd_holders();
            if !can_compare || !self.is_full_replica(copy.from) || self.is_full_replica(copy.to) {
                return None;
            }
            let replaced = match self.is_fully_replicated() {
                true => self.predecessor(copy.to).filter(|it| *it != copy.from)?,
                false => self.tie_breakers().next().filter(|_| self.has_a_tie_breaker())?,
            };
            let independent = self.sources().filter(|it| origin(*it) != origin(copy.from));
            // The replaced one was passed over for a reason, and one that stays must be read for the proof anyway.
            let partner =
                independent.min_by_key(|&it| (self.is_sidelined(it), it == replaced, self.is_leaving(it)));
            Some((copy, partner?))
        };
        self.copies_of_sources().filter_map(confirmer)
    }

    /// Whether the member may only stand in, though it has the files. A shard with three full replicas gives up its former
    /// ones, and these rows may be wrong, while theirs may be right.
    pub fn is_held_back(&self, member: MemberId) -> bool {
        let Some(copy) = self.copies_of_sources().find(|copy| copy.to == member) else { return false };
        if !self.has_odd_holders() {
            return self.unconfirmed_copies().any(|(unconfirmed, _)| unconfirmed == copy);
        }
        let is_odd = self.compares_sources() && self.is_odd(member) && !self.is_full_replica(member);
        // The alarm still names a member whose rows have been replaced by a sound sender's.
        let has_odd_rows = is_odd && (self.is_odd(copy.from) || !self.is_full_replica(copy.from));
        if has_odd_rows && !self.needs_trees() && self.right_holders_at_risk().next().is_some() {
            return true;
        }
        match self.is_fully_replicated() {
            true => self.is_odd_learner(member) || is_odd && self.awaits_a_verdict(),
            false => is_odd && self.has_a_tie_breaker(),
        }
    }

    /// The holders in no doubt whose place a copy could take. One that is down counts until a person gives it up.
    fn right_holders_at_risk(&self) -> impl Iterator<Item = MemberId> {
        let is_safe = |it| {
            self.home.contains(&it) && self.sources().any(|source| source == it) && !self.has_stalled(it)
        };
        self.best_holders().into_iter().filter(move |&it| self.doubt(it) == Doubt::None && !is_safe(it))
    }

    /// The copies that are known to differ and are held back. Nothing copies them afresh, so they end no repair.
    pub fn odd_copies(&self) -> impl Iterator<Item = MemberId> {
        self.record.copies.iter().map(|copy| copy.to).filter(|it| self.is_odd(*it) && self.is_held_back(*it))
    }

    /// The members that are down, and for whose sake an odd copy only stands in.
    pub fn absent_right_holders(&self) -> impl Iterator<Item = MemberId> {
        let stands_in = self.odd_copies().any(|it| self.replica(it).is_some());
        let holders = stands_in.then(|| self.right_holders_at_risk()).into_iter().flatten();
        holders.filter(|it| !self.roster.is_up(*it))
    }

    /// Whether two replicas were found to differ in the absence of the third, which is back and has not been compared yet.
    pub fn awaits_a_verdict(&self) -> bool {
        let doubts = || self.full_replicas().map(|it| self.doubt(it));
        let origins =
            || BTreeSet::from_iter(self.full_replicas().map(|it| self.map.origin(self.record.id, it)));
        self.has_odd_holders()
            && doubts().filter(|it| *it == Doubt::Odd).count() == COPIES - 1
            && doubts().any(|it| it == Doubt::None)
            && origins().len() == COPIES
            && self.known.equal_in != self.active().map(|epoch| epoch.number)
    }

    /// Whether it is a learner that would double a replica's rows before they have been compared. While a replica is
    /// missing, nothing says whose place it takes.
    pub fn is_unconfirmed(&self, learner: MemberId) -> bool {
        if self.is_fully_replicated() {
            return self.unconfirmed_copies().any(|(copy, _)| copy.to == learner);
        }
        let doubles = |copy: CopyOrder| {
            self.home.contains(&copy.from)
                || self.record.copies.iter().any(|it| it.from == copy.from && *it != copy)
        };
        self.compares_sources()
            && self.replica(learner).is_none()
            && self.copies_of_sources().any(|copy| copy.to == learner && doubles(copy))
    }

    /// Whether taking in this learner could put a second copy of wrong rows in the place of right ones, or end the
    /// comparison that is to show that. Clients don't wait for one behind a slow replica: the learner then stands in.
    pub fn may_double_wrong_rows(&self, learner: MemberId) -> bool {
        let is_quick = self.full_replicas().all(|it| !self.is_sidelined(it));
        self.unconfirmed_copies().next().is_some() && is_quick || self.is_odd_learner(learner)
    }

    /// Whether it has taken rows that differ, and could take a right replica's place. It waits until a person replaces it.
    pub fn is_odd_learner(&self, member: MemberId) -> bool {
        self.compares_sources()
            && self.is_odd(member)
            && self.replica(member).is_none()
            && self.record.copies.iter().any(|copy| copy.to == member)
            && self.full_replicas().any(|it| !self.home.contains(&it) && !self.is_odd(it))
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

    /// Whom a comparison puts in doubt, if these agreed with no other. A copy and its source don't outvote the third,
    /// unless that was outvoted before.
    pub fn doubted(&self, mut odd: BTreeSet<MemberId>) -> BTreeSet<MemberId> {
        let agreeing = self.full_replicas().filter(|it| !odd.contains(it));
        let is_known = self.full_replicas().all(|it| self.is_odd(it) == odd.contains(&it));
        if !odd.is_empty()
            && !is_known
            && BTreeSet::from_iter(agreeing.map(|it| self.map.origin(self.record.id, it))).len() < 2
        {
            odd.extend(self.full_replicas());
        }
        odd
    }
}
