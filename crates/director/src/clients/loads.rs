//! What the hosts' gateways have said of their clients, and how those hosts cope.

use std::collections::BTreeMap;

use ebb_protocol::clients::{REPEAT_USAGE_EVERY, Usage};
use ebb_protocol::{MemberId, Time};

use super::coping::Coping;
use crate::roster::Roster;
use crate::starvation::Starvation;

/// A gateway outlives its host's pods, so its last word stands for a while.
const MISSED_REPEATS: u32 = 3;

#[derive(Default)]
pub(crate) struct GatewayLoads {
    /// Each gateway's latest report and when it came, by the host's number.
    usage: BTreeMap<usize, (Usage, Time)>,
    /// Whether each member's gateway takes clients, for those that have said.
    presence: BTreeMap<MemberId, bool>,
    coping: Coping,
}

impl GatewayLoads {
    pub fn note_usage(&mut self, host: usize, usage: Usage, members: &Starvation, now: Time) {
        let others = self.usage.iter().filter(|(at, _)| **at != host).map(|(_, (usage, _))| usage);
        self.coping.note_usage(host, &usage, others, members, now);
        self.usage.insert(host, (usage, now));
    }

    pub fn note_presence(&mut self, member: MemberId, is_present: bool) {
        self.presence.insert(member, is_present);
    }

    pub fn forget_old(&mut self, roster: &Roster, now: Time) {
        self.usage.retain(|_, (_, at)| now < *at + REPEAT_USAGE_EVERY * MISSED_REPEATS);
        self.presence.retain(|member, _| roster.get(*member).is_some());
        self.coping.forget_old(|host| self.usage.contains_key(&host), now);
    }

    /// Whether the host's gateway [can't keep up](super::coping) for lack of processors.
    pub fn is_behind(&self, host: usize) -> bool {
        self.coping.is_behind(host)
    }

    pub fn was_lately_behind(&self, host: usize) -> bool {
        self.coping.was_lately_behind(host)
    }

    pub fn all(&self) -> impl Iterator<Item = (usize, &Usage)> {
        self.usage.iter().map(|(host, (usage, _))| (*host, usage))
    }

    pub fn of(&self, host: usize) -> Option<&Usage> {
        self.usage.get(&host).map(|(usage, _)| usage)
    }

    /// Whether the member is up, and its gateway takes clients and follows the table.
    pub fn is_fit(&self, roster: &Roster, member: MemberId) -> bool {
        self.presence.get(&member) == Some(&true)
            && roster.is(member, |it| it.is_up() && self.usage.contains_key(&it.host))
    }

    /// Whether each member that is up has said what its gateway serves, or that it has none.
    pub fn are_complete(&self, roster: &Roster) -> bool {
        roster.up_from(0).all(|it| self.presence.get(&it) == Some(&false) || self.is_fit(roster, it))
    }
}
