//! What is done about a member whose score stands out.
//!
//! ```text
//! slow ──► sidelined ── slow for as long as a move takes ──► emptied ── hold-down ──► on trial
//!              │                                                ▲                      │  │
//!              └── quick ──► back                               └──── still slow ──────┘  └── quick ──► back
//! ```
//!
//! A sidelined member keeps its homes and takes their logs as a learner, so it is timed under real load while no
//! client waits for it. An emptied one has nothing to be timed on, and its trial gives it a few shards for that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::{Blockage, Hindrance, Standing};
use ebb_protocol::waits::{Sidelined, Slowness};
use ebb_protocol::{MemberId, Time};

use super::evidence::Evidence;
use super::{
    HOLD_DOWN, Health, LONGEST_MOVE, MEMORY, MOVE_BYTES_PER_SECOND, QUICK_FOR, SCORE_MARGIN, fits_budget,
};
use crate::blockages::blockage;
use crate::map::named;
use crate::roster::Roster;

/// What the judge needs to know of shards and placement. It asks only while some member is slow.
pub(crate) trait Surroundings {
    /// How long the member is waited for before its data is moved.
    fn grace(&self, member: MemberId) -> Duration;
    /// Whether the members that stay, apart from these, span three zones.
    fn has_zones_without(&self, members: &BTreeSet<MemberId>) -> bool;
    /// Whether they could also hold all the data. It takes a whole plan to find out.
    fn has_room_without(&self, members: &BTreeSet<MemberId>) -> bool;
    /// Whether the members that aren't sidelined have run short of either.
    fn is_cramped(&self) -> bool;
    /// Whether a repair or a drain is under way.
    fn has_pressing_moves(&self) -> bool;
    /// Whether nothing moves, and moves are allowed.
    fn is_at_rest(&self) -> bool;
    fn is_receiving(&self, member: MemberId) -> bool;
}

/// Waiting is cheaper than copying until it has taken as long, so a member that holds more gets longer than `least`.
pub(crate) fn grace(least: Duration, bytes: u64) -> Duration {
    least + Duration::from_secs(bytes / MOVE_BYTES_PER_SECOND).min(LONGEST_MOVE)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Sidelined {
        slow_since: Time,
    },
    Emptied {
        until: Time,
    },
    OnTrial {
        since: Time,
    },
    /// It serves, as the others can't do without it. That is looked at again at this time.
    Needed {
        until: Time,
    },
}

#[derive(Clone, Copy, Debug)]
struct Case {
    phase: Phase,
    slowness: Slowness,
    /// Whether its latest spell of slowness was a long one, and not a stall that may come again at any time.
    is_steady: bool,
    /// When it was last slow, or couldn't show that it is quick.
    unproven_at: Time,
}

#[derive(Default)]
pub(super) struct Cases {
    open: BTreeMap<MemberId, Case>,
    /// How often each member has been emptied.
    offences: BTreeMap<MemberId, u32>,
}

/// A member's next phase, or `None` to let it back in.
pub(crate) struct Change {
    pub member: MemberId,
    case: Option<Case>,
}

impl Case {
    fn is_sidelined(&self) -> bool {
        !matches!(self.phase, Phase::Needed { .. })
    }

    fn was_emptied(&self) -> bool {
        matches!(self.phase, Phase::Emptied { .. } | Phase::OnTrial { .. })
    }

    fn has_been_quick(&self, now: Time) -> bool {
        let needed = if self.is_steady { QUICK_FOR } else { MEMORY };
        now >= self.unproven_at + needed * if matches!(self.phase, Phase::OnTrial { .. }) { 2 } else { 1 }
    }
}

impl Cases {
    pub fn is_sidelined(&self, member: MemberId) -> bool {
        self.open.get(&member).is_some_and(Case::is_sidelined)
    }

    pub fn is_emptied(&self, member: MemberId) -> bool {
        self.open.get(&member).is_some_and(|case| matches!(case.phase, Phase::Emptied { .. }))
    }

    pub fn review(&mut self, now: Time, roster: &Roster, evidence: &Evidence) {
        self.open.retain(|member, _| roster.get(*member).is_some());
        self.offences.retain(|member, _| roster.get(*member).is_some());
        for (&member, case) in &mut self.open {
            let finding = evidence.finding(member);
            if let Some(finding) = finding {
                (case.slowness, case.is_steady) = (finding.slowness, finding.streak >= SCORE_MARGIN / 2);
            }
            if finding.is_some() || !roster.is_up(member) {
                case.unproven_at = now;
            }
        }
    }

    fn offences(&self, member: MemberId) -> u32 {
        self.offences.get(&member).copied().unwrap_or(0)
    }
}

fn hold_down(earlier_offences: u32) -> Duration {
    HOLD_DOWN.0.saturating_mul(2u32.saturating_pow(earlier_offences)).min(HOLD_DOWN.1)
}

impl Health {
    /// What to do now. The caller passes each change to [`Self::apply`].
    pub fn remedies(&self, now: Time, roster: &Roster, around: &impl Surroundings) -> Vec<Change> {
        let is_cramped = self.cases.open.values().any(Case::was_emptied) && around.is_cramped();
        let review = |(&member, &case): (&MemberId, &Case)| match is_cramped && case.was_emptied() {
            true => Some(Change { member, case: Some(Case { phase: needed(now), ..case }) }),
            false => self.next_phase(now, roster, around, member, case),
        };
        let mut changes = Vec::from_iter(self.cases.open.iter().filter_map(review));
        changes.extend(self.next_to_sideline(now, roster, around));
        changes
    }

    fn next_phase(
        &self,
        now: Time,
        roster: &Roster,
        around: &impl Surroundings,
        member: MemberId,
        case: Case,
    ) -> Option<Change> {
        let is_slow = self.evidence.finding(member).is_some();
        let enter = |phase| Some(Change { member, case: Some(Case { phase, unproven_at: now, ..case }) });
        match case.phase {
            Phase::Emptied { until } => {
                let can_be_tried = roster.is(member, |member| member.is_up() && !member.is_leaving());
                enter(Phase::OnTrial { since: now })
                    .filter(|_| now >= until && can_be_tried && around.is_at_rest())
            }
            // They must not wait for copies to a member that may still be slow.
            Phase::OnTrial { .. } if around.has_pressing_moves() => enter(Phase::Emptied { until: now }),
            Phase::Sidelined { slow_since: since } | Phase::OnTrial { since }
                if is_slow && now >= since + around.grace(member) =>
            {
                // Stand-ins keep their whole logs, so a member whose data has nowhere to go can't stay out for good.
                enter(match around.has_room_without(&self.sidelined_with(member)) {
                    true => Phase::Emptied { until: now + hold_down(self.cases.offences(member)) },
                    false => needed(now),
                })
            }
            Phase::OnTrial { .. } if around.is_receiving(member) => enter(case.phase),
            _ => case.has_been_quick(now).then_some(Change { member, case: None }),
        }
    }

    fn sidelined_with(&self, member: MemberId) -> BTreeSet<MemberId> {
        self.cases.open.keys().copied().filter(|other| self.is_sidelined(*other)).chain([member]).collect()
    }

    /// The worst alone, as others may only have looked slow beside it.
    fn next_to_sideline(&self, now: Time, roster: &Roster, around: &impl Surroundings) -> Option<Change> {
        let is_due = |member| match self.cases.open.get(&member) {
            Some(case) => matches!(case.phase, Phase::Needed { until } if now >= until),
            None => true,
        };
        let lasting =
            self.evidence.findings().filter(|(member, finding)| finding.is_lasting && is_due(*member));
        let (member, finding) = lasting.max_by_key(|(_, finding)| finding.score)?;

        let without = self.sidelined_with(member);
        let troubles = without.iter().filter(|other| roster.is_up(**other)).map(|other| [*other; 2]);
        let was_needed = self.cases.open.contains_key(&member);
        let can_be_spared = fits_budget(&Vec::from_iter(troubles), roster, 1)
            && around.has_zones_without(&without)
            && (!was_needed || around.has_room_without(&without));
        let phase = match can_be_spared {
            true => Phase::Sidelined { slow_since: now.saturating_sub(SCORE_MARGIN) },
            false => needed(now),
        };
        Some(Change {
            member,
            case: Some(Case { phase, slowness: finding.slowness, is_steady: false, unproven_at: now }),
        })
    }

    /// Returns whether the member's phase is a new one.
    pub fn apply(&mut self, now: Time, Change { member, case }: Change) -> bool {
        let Some(case) = case else {
            tracing::warn!(%member, "a slow member is quick again");
            self.evidence.reduce_score(member);
            return self.cases.open.remove(&member).is_some();
        };
        let before = self.cases.open.insert(member, case).map(|before| before.phase);
        if before.is_some_and(|before| std::mem::discriminant(&before) == std::mem::discriminant(&case.phase))
        {
            return false;
        }
        let slowness = case.slowness;
        match case.phase {
            Phase::Sidelined { .. } => tracing::warn!(%member, "a slow member is sidelined: {slowness}"),
            Phase::Emptied { until } if until > now => {
                tracing::warn!(%member, "a sidelined member's replicas move away: {slowness}");
                *self.cases.offences.entry(member).or_default() += 1;
            }
            Phase::Emptied { .. } => tracing::info!(%member, "an emptied member's trial is put off"),
            Phase::OnTrial { .. } => tracing::info!(%member, "an emptied member is tried again"),
            Phase::Needed { .. } => tracing::warn!(%member, "a slow member can't be spared: {slowness}"),
        }
        true
    }

    /// What the member is to keep for the next leader.
    pub fn record(&self, member: MemberId) -> Option<Sidelined> {
        let case = self.cases.open.get(&member).filter(|case| case.is_sidelined())?;
        let is_emptied = case.was_emptied();
        Some(Sidelined { slowness: case.slowness, is_emptied, offences: self.cases.offences(member) })
    }

    /// A new leader takes the member's word for what the last one decided. Its grace begins anew.
    pub fn note_registration(
        &mut self,
        now: Time,
        member: MemberId,
        told: Option<Sidelined>,
        restarted: bool,
    ) {
        match (self.cases.open.get_mut(&member), told) {
            // A restart may have cured it.
            (Some(Case { phase: Phase::Emptied { until }, .. }), _) if restarted => *until = now,
            (None, Some(Sidelined { slowness, is_emptied, offences })) => {
                let phase = match is_emptied {
                    true => Phase::Emptied { until: now + hold_down(offences.saturating_sub(1)) },
                    false => Phase::Sidelined { slow_since: now },
                };
                self.cases.open.insert(member, Case { phase, slowness, is_steady: false, unproven_at: now });
                self.cases.offences.insert(member, offences);
            }
            _ => {}
        }
    }

    pub fn blockages(&self, roster: &Roster) -> impl Iterator<Item = Blockage> {
        self.cases.open.iter().filter_map(|(&member, case)| {
            roster.get(member).filter(|it| it.is_up() && it.standing != Standing::Retired)?;
            let (kind, state) = match case.phase {
                Phase::Sidelined { .. } => (Hindrance::Sidelined, "is sidelined, and no write waits for it"),
                Phase::Emptied { .. } => (Hindrance::Sidelined, "is sidelined, and others take its replicas"),
                Phase::OnTrial { .. } => (Hindrance::Sidelined, "is sidelined, and on trial"),
                Phase::Needed { .. } => (Hindrance::SlowMember, "slows writes down, and can't be spared"),
            };
            let text = format!("{} {state}: {}", named(member), case.slowness);
            Some(Blockage { members: [member].into(), ..blockage(kind, text) })
        })
    }
}

fn needed(now: Time) -> Phase {
    Phase::Needed { until: now + HOLD_DOWN.0 }
}
