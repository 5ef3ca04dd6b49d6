//! Finds the members that the leader hears, and that other members or gateways can't reach.
//!
//! Such a link answers nothing, so no timed wait shows it. Its shards go on if another replica leads them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::{Blockage, Hindrance};
use ebb_protocol::{COPIES, MemberId, Time};

use super::thresholds::{PEAK_MEMORY, fits_budget};
use crate::SessionId;
use crate::map::named;
use crate::roster::Roster;
use crate::wording::{blockage, list_members};

/// Long enough for a broken connection to be given up and made anew.
const LASTING: Duration = Duration::from_secs(4);

/// Each link is named by the member that reported it, and then the one that is out of reach.
#[derive(Default)]
pub(super) struct Reach {
    /// A link counts as silent from a stall until a round trip ends. The reporter sends pings meanwhile.
    silent_links: BTreeMap<[MemberId; 2], Spell>,
    /// The links whose silence has lasted, each with the lower id first.
    cuts: BTreeSet<[MemberId; 2]>,
    /// A dial counts as failed for as long as the gateway of the reporter's host says so.
    failed_dials: BTreeMap<[MemberId; 2], Spell>,
    /// The members that can't be reached. It is empty if they are too many for the fault to be theirs.
    unreachable: BTreeSet<MemberId>,
}

struct Spell {
    since: Time,
    reported_at: Time,
    /// The pings end if either end is down, however briefly.
    sessions: [Option<SessionId>; 2],
    has_lasted: bool,
}

impl Reach {
    pub fn note_stall(&mut self, now: Time, roster: &Roster, ends: [MemberId; 2]) {
        note(&mut self.silent_links, now, roster, ends);
    }

    pub fn note_round_trip(&mut self, one: MemberId, other: MemberId) {
        self.silent_links.remove(&[one, other]);
        self.silent_links.remove(&[other, one]);
    }

    pub fn note_failed_dial(&mut self, now: Time, roster: &Roster, ends: [MemberId; 2]) {
        note(&mut self.failed_dials, now, roster, ends);
    }

    /// Returns the members whose verdicts have changed.
    pub fn review(&mut self, now: Time, roster: &Roster, patience: Duration) -> Vec<MemberId> {
        self.failed_dials.retain(|_, spell| now < spell.reported_at + PEAK_MEMORY);
        for spells in [&mut self.silent_links, &mut self.failed_dials] {
            spells.retain(|ends, spell| {
                // One that the leader doesn't hear either may just be paused.
                let are_heard = ends.iter().all(|end| roster.is(*end, |it| it.is_heard(now)));
                spell.has_lasted |= are_heard && now >= spell.since + LASTING.max(patience);
                (are_heard || spell.has_lasted)
                    && ends.iter().all(|end| roster.is_up(*end))
                    && spell.sessions == sessions(roster, *ends)
            });
        }
        let mut unreachable = BTreeSet::from_iter(lasting(&self.failed_dials).map(|[_, member]| member));
        if !fits_budget(&Vec::from_iter(unreachable.iter().map(|member| [*member; 2])), roster, COPIES) {
            unreachable.clear();
        }
        let cuts = BTreeSet::from_iter(lasting(&self.silent_links).map(|[a, b]| [a.min(b), a.max(b)]));
        let mut changed = Vec::from_iter(&unreachable ^ &self.unreachable);
        changed.extend(cuts.symmetric_difference(&self.cuts).flatten());
        (self.unreachable, self.cuts) = (unreachable, cuts);
        changed
    }

    pub fn is_cut(&self, one: MemberId, other: MemberId) -> bool {
        self.cuts.contains(&[one.min(other), one.max(other)])
    }

    pub fn is_unreachable(&self, member: MemberId) -> bool {
        self.unreachable.contains(&member)
    }

    pub fn blockages(&self, roster: &Roster) -> Vec<Blockage> {
        let is_repeat = |&[from, to]: &[MemberId; 2]| {
            from < to && self.silent_links.get(&[to, from]).is_some_and(|it| it.has_lasted)
        };
        let cuts = by_far_end(lasting(&self.silent_links).filter(|ends| !is_repeat(ends)));
        let cuts = cuts.map(|(member, others)| {
            let ends = format!("{} and {}", named(member), list_members(&others));
            blockage(
                Hindrance::SlowLink,
                format!("the link between {ends} carries nothing; check the network"),
            )
        });
        let unreachable = by_far_end(lasting(&self.failed_dials)).map(|(member, reporters)| {
            let (name, reporters) = (named(member), list_members(&reporters));
            let text =
                format!("gateways beside {reporters} can't connect to {name}; check its host's firewall");
            let fails_requests = roster.is(member, |it| it.leads > 0);
            let kind = if fails_requests { Hindrance::Unresponsive } else { Hindrance::SlowLink };
            Blockage { members: [member].into(), ..blockage(kind, text) }
        });
        cuts.chain(unreachable).collect()
    }
}

fn note(spells: &mut BTreeMap<[MemberId; 2], Spell>, now: Time, roster: &Roster, ends: [MemberId; 2]) {
    let new = || Spell { since: now, reported_at: now, sessions: sessions(roster, ends), has_lasted: false };
    spells.entry(ends).or_insert_with(new).reported_at = now;
}

fn sessions(roster: &Roster, ends: [MemberId; 2]) -> [Option<SessionId>; 2] {
    ends.map(|end| Some(roster.session(end)?.id))
}

fn lasting(spells: &BTreeMap<[MemberId; 2], Spell>) -> impl Iterator<Item = [MemberId; 2]> {
    spells.iter().filter(|(_, spell)| spell.has_lasted).map(|(ends, _)| *ends)
}

fn by_far_end(links: impl Iterator<Item = [MemberId; 2]>) -> impl Iterator<Item = (MemberId, Vec<MemberId>)> {
    let mut reporters = BTreeMap::<_, Vec<_>>::new();
    links.for_each(|[reporter, member]| reporters.entry(member).or_default().push(reporter));
    reporters.into_iter()
}
