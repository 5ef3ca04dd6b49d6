//! Decides when a member asks another to carry its session, and which. No I/O happens here.
//!
//! A leader that others follow, and that says nothing to this member, is probably behind a cut link.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::format::{Feature, Features};
use ebb_protocol::{COPIES, MemberId, Time};

use crate::search::Contact;

/// The direct way has this long to itself, and so has each relay.
const HEAD_START: Duration = Duration::from_secs(1);

/// Part of one search for the leader.
#[derive(Default)]
pub(crate) struct RelayChoice {
    pub cluster_size: usize,
    offers: BTreeMap<Contact, Offer>,
    /// Those that have spoken on a line that is still open.
    in_reach: BTreeSet<Contact>,
    tried_at: Time,
}

struct Offer {
    leader: MemberId,
    since: Time,
}

impl RelayChoice {
    /// `leader` is whom that member follows, if a session could go that way.
    pub fn heard(&mut self, now: Time, from: Contact, leader: Option<MemberId>) {
        self.in_reach.insert(from);
        let earlier = self.offers.remove(&from).filter(|offer| Some(offer.leader) == leader);
        self.offers.extend(leader.map(|leader| (from, earlier.unwrap_or(Offer { leader, since: now }))));
    }

    pub fn ended(&mut self, contact: Contact) {
        self.in_reach.remove(&contact);
    }

    /// Each takes its turn, since some may be behind the same cut.
    pub fn due(&mut self, now: Time) -> Option<Contact> {
        // An earlier release's leader lets in every relayed member, and gives it seats and copies that others should have.
        if self.cluster_size > COPIES && !Features::of_process().has(Feature::NeededRelays) {
            return None;
        }
        let is_silent = |leader| self.in_reach.iter().all(|(member, _)| *member != leader);
        let useful = self.offers.iter_mut().filter(|(_, offer)| is_silent(offer.leader));
        let (relay, offer) = useful.min_by_key(|(_, offer)| offer.since)?;
        (now >= offer.since.max(self.tried_at) + HEAD_START).then(|| {
            (offer.since, self.tried_at) = (now, now);
            *relay
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_who_follow_a_leader_are_tried_in_turn_while_it_says_nothing() {
        let (mut choice, at) = (RelayChoice::default(), Duration::from_millis);
        let [leader, one, other] = [1, 2, 3].map(|id| (MemberId(id), ([127, 0, 0, 1], 1).into()));
        assert_eq!(choice.due(at(5000)), None);
        [one, other].into_iter().for_each(|from| choice.heard(at(5000), from, Some(leader.0)));
        let tried = [5900, 6000, 6900, 7000, 8000].map(|millis| choice.due(at(millis)));
        assert_eq!(tried, [None, Some(one), None, Some(other), Some(one)]);
        choice.heard(at(8000), leader, None);
        assert_eq!(choice.due(at(9000)), None, "it answers, and has yet to take sessions");
        choice.ended(leader);
        assert_eq!(choice.due(at(9000)), Some(other));
    }
}
