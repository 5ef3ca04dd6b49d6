//! What is done about a member whose score stands out.
//!
//! ```text
//! slow ──► sidelined ── slow for as long as a move takes ──► emptied ── hold-down ──► on trial
//!            ▲  │  │                                            ▲                      │  │
//!            │  ▼  └── quick ──► back                           └──── still slow ──────┘  └── quick ──► back
//!          recalled
//! ```
//!
//! A sidelined member keeps its homes and takes their logs as a learner, so it is timed under real load while no
//! client waits for it. An emptied one has nothing to be timed on, and its trial gives it a few shards for that.
//!
//! A proof needs three full replicas in the epoch. So once a drain waits for nothing else, a sidelined member is
//! recalled: it rejoins its epochs as a follower for a few seconds, and is proved like any other replica.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::{Blockage, Hindrance, Standing};
use ebb_protocol::control::{OVERDUE, STALL};
use ebb_protocol::waits::{Sidelined, SlowPart, Slowness};
use ebb_protocol::{MemberId, Time};

use super::Health;
use super::evidence::Evidence;
use super::thresholds::{
    BUDGET_ZONES, HOLD_DOWN, LONGEST_MOVE, MEMORY, MOVE_BYTES_PER_SECOND, PEAK_MEMORY, QUICK_FOR, RECALL,
    SCORE_MARGIN, STANDS_OUT_BY, SUSPECT_SCORE, fits_budget,
};
use crate::map::named;
use crate::roster::{Presence, Roster};
use crate::wording::{blockage, list_members};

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
    /// Whether nothing moves, moves are allowed, and no leaver is yet to retire.
    fn is_at_rest(&self) -> bool;
    fn is_receiving(&self, member: MemberId) -> bool;
    /// Whether the member takes in copies at a rate that may itself be what slows it.
    fn is_busy_with_copies(&self, member: MemberId) -> bool;
    /// Whether the leavers' shards lack only sidelined members that have caught up, this one among them.
    fn leavers_wait_for(&self, member: MemberId) -> bool;
}

/// Waiting is cheaper than copying until it has taken as long, so a member that holds more gets longer than `least`.
pub(crate) fn grace(least: Duration, bytes: u64) -> Duration {
    least + Duration::from_secs(bytes / MOVE_BYTES_PER_SECOND).min(LONGEST_MOVE)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Sidelined {
        next_recall: Time,
    },
    Recalled {
        until: Time,
    },
    Emptied {
        until: Time,
    },
    OnTrial,
    /// The member serves, as the others can't do without it. The leader looks at that again at this time.
    Needed {
        until: Time,
    },
}

#[derive(Clone, Copy, Debug)]
struct Case {
    phase: Phase,
    slowness: Slowness,
    /// The wait for which it was sidelined.
    first_wait: Duration,
    /// A lull says little about a member that has only stalled now and then, or that was let back in a short while ago.
    was_steady: bool,
    has_relapsed: bool,
    /// The member was sidelined for one overdue wait, and its score has yet to bear that out.
    is_provisional: bool,
    /// After a relapse, the member's score has until this time to bear the sidelining out.
    provisional_until: Time,
    /// The time from which the member's grace is counted.
    slow_since: Time,
    /// When it was last slow, or couldn't show that it is quick.
    unproven_at: Time,
    logged_at: Time,
}

#[derive(Default)]
pub(super) struct Cases {
    open: BTreeMap<MemberId, Case>,
    /// How often each member has been emptied.
    times_emptied: BTreeMap<MemberId, u32>,
    returned_at: BTreeMap<MemberId, Time>,
    /// When a member's relapses proved too rare to add up to a score.
    cleared_at: BTreeMap<MemberId, Time>,
}

/// A member's next phase, or `None` to let it back in.
pub(crate) struct Change {
    pub member: MemberId,
    case: Option<Case>,
}

impl Case {
    fn new(now: Time, phase: Phase, slowness: Slowness, has_relapsed: bool) -> Self {
        let first_wait = slowness.takes;
        Self {
            phase,
            slowness,
            first_wait,
            was_steady: false,
            has_relapsed,
            is_provisional: false,
            provisional_until: now,
            slow_since: now,
            unproven_at: now,
            logged_at: now,
        }
    }

    fn is_sidelined(&self) -> bool {
        !matches!(self.phase, Phase::Needed { .. })
    }

    fn was_emptied(&self) -> bool {
        matches!(self.phase, Phase::Emptied { .. } | Phase::OnTrial)
    }

    fn is_erratic(&self) -> bool {
        !self.is_provisional && (self.has_relapsed || !self.was_steady)
    }

    /// A long wait is reported only once it is over. A trial has few shards to go by, and takes twice as long.
    fn must_be_quick_for(&self) -> Duration {
        let needed = if self.is_erratic() { MEMORY } else { QUICK_FOR + 2 * self.slowness.takes };
        needed.min(MEMORY) * if self.phase == Phase::OnTrial { 2 } else { 1 }
    }

    fn is_over(&self, now: Time) -> bool {
        now >= self.unproven_at + self.must_be_quick_for()
            && !(self.is_provisional && now < self.provisional_until)
    }

    fn explain(&self, member: MemberId, evidence: &Evidence) -> String {
        let (load, quick_for) = (evidence.mib_per_second(member), self.must_be_quick_for());
        let relapse = if self.is_erratic() { ", since it is slow now and then" } else { "" };
        format!("{}, at a load of {load} MiB/s. It must be quick for {quick_for:.1?}{relapse}", self.slowness)
    }

    /// Whether this wait shows the member to be still slow. On a busy network some wait of every member stands out, and
    /// that must not keep this one out.
    fn is_still_slow(&self, slowness: Slowness) -> bool {
        self.is_erratic() || slowness.takes * STANDS_OUT_BY >= self.first_wait
    }
}

impl Cases {
    pub fn is_sidelined(&self, member: MemberId) -> bool {
        self.open.get(&member).is_some_and(Case::is_sidelined)
    }

    pub fn is_kept_out(&self, member: MemberId) -> bool {
        let is_out = |case: &Case| case.is_sidelined() && !matches!(case.phase, Phase::Recalled { .. });
        self.open.get(&member).is_some_and(is_out)
    }

    pub fn was_emptied(&self, member: MemberId) -> bool {
        self.open.get(&member).is_some_and(Case::was_emptied)
    }

    pub fn is_emptied(&self, member: MemberId) -> bool {
        self.open.get(&member).is_some_and(|case| matches!(case.phase, Phase::Emptied { .. }))
    }

    pub fn review(&mut self, now: Time, roster: &Roster, evidence: &Evidence) {
        // A wait that ends with its member down was no slowness.
        self.open.retain(|member, case| roster.is(*member, |it| it.is_up() || !case.is_provisional));
        self.times_emptied.retain(|member, _| roster.get(*member).is_some());
        self.returned_at.retain(|_, at| now < *at + HOLD_DOWN.0);
        self.cleared_at.retain(|_, at| now < *at + HOLD_DOWN.1);
        for (&member, case) in &mut self.open {
            let slowness =
                evidence.finding(member).map(|it| it.slowness).filter(|it| case.is_still_slow(*it));
            let is_stuck =
                !roster.is(member, |it| it.is_heard(now)) || evidence.syncing_for(member) >= OVERDUE;
            let lags = case.slowness.part == SlowPart::Disk && evidence.has_lagging_disk(now, member);
            let is_unproven = if case.is_provisional { is_stuck } else { lags };
            if slowness.is_some() || !roster.is_up(member) || is_unproven {
                (case.slowness, case.unproven_at) = (slowness.unwrap_or(case.slowness), now);
            }
            case.was_steady |= evidence.finding(member).is_some_and(|it| it.is_steady);
            // Neither load nor a few single waits move data.
            if evidence.is_saturated(member) || case.is_provisional {
                case.slow_since = now;
            }
            if slowness.is_some() && case.is_sidelined() && now >= case.logged_at + PEAK_MEMORY {
                case.logged_at = now;
                tracing::info!(%member, "a sidelined member is still slow: {}", case.explain(member, evidence));
            }
        }
    }

    fn times_emptied(&self, member: MemberId) -> u32 {
        self.times_emptied.get(&member).copied().unwrap_or(0)
    }
}

fn hold_down(times_emptied_before: u32) -> Duration {
    HOLD_DOWN.0.saturating_mul(2u32.saturating_pow(times_emptied_before)).min(HOLD_DOWN.1)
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
        let overdue = self.sideline_overdue(now, roster, around);
        changes.extend(if overdue.is_empty() { self.next_to_sideline(now, roster, around) } else { overdue });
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
        let is_slow = case.unproven_at == now && roster.is_up(member);
        let go_on = |phase| Some(Change { member, case: Some(Case { phase, ..case }) });
        let enter = |phase| Some(Change { member, case: Some(Case { phase, unproven_at: now, ..case }) });
        match case.phase {
            _ if case.is_provisional && self.evidence.finding(member).is_some_and(|it| it.is_lasting) => {
                let slow_since = now.saturating_sub(SCORE_MARGIN);
                Some(Change { member, case: Some(Case { is_provisional: false, slow_since, ..case }) })
            }
            Phase::Emptied { until } => {
                let can_be_tried = roster.is(member, |member| member.is_up() && !member.is_leaving());
                let case = Case { phase: Phase::OnTrial, slow_since: now, unproven_at: now, ..case };
                Some(Change { member, case: Some(case) })
                    .filter(|_| now >= until && can_be_tried && around.is_at_rest())
            }
            // They must not wait for copies to a member that may still be slow.
            Phase::OnTrial if around.has_pressing_moves() => enter(Phase::Emptied { until: now }),
            // Emptying a member for its copies would move those again, and all that it held before.
            Phase::Sidelined { .. }
                if is_slow && case.slow_since < now && around.is_busy_with_copies(member) =>
            {
                Some(Change { member, case: Some(Case { slow_since: now, ..case }) })
            }
            Phase::Sidelined { .. } | Phase::OnTrial
                if is_slow && now >= case.slow_since + around.grace(member) =>
            {
                // Stand-ins keep their whole logs, so a member whose data has nowhere to go can't stay out for good.
                enter(match around.has_room_without(&self.sidelined_with([member])) {
                    true => Phase::Emptied { until: now + hold_down(self.cases.times_emptied(member)) },
                    false => needed(now),
                })
            }
            Phase::OnTrial if around.is_receiving(member) => enter(case.phase),
            _ if case.is_over(now) => Some(Change { member, case: None }),
            // One that is slower than this would stall its shards, and the proof would not end in time.
            Phase::Sidelined { next_recall }
                if now >= next_recall
                    && !(is_slow && (case.is_provisional || case.slowness.takes >= STALL))
                    && around.leavers_wait_for(member) =>
            {
                go_on(Phase::Recalled { until: now + RECALL })
            }
            Phase::Recalled { until } if now >= until => {
                go_on(Phase::Sidelined { next_recall: now + MEMORY })
            }
            _ => None,
        }
    }

    fn sidelined_with(&self, more: impl IntoIterator<Item = MemberId>) -> BTreeSet<MemberId> {
        self.cases.open.keys().copied().filter(|other| self.is_sidelined(*other)).chain(more).collect()
    }

    /// The part of [`Self::remedies`] that is cheap enough to ask for at each report.
    pub fn sideline_overdue(&self, now: Time, roster: &Roster, around: &impl Surroundings) -> Vec<Change> {
        let mut overdue = self.overdue_members(now, roster);
        overdue.retain(|member, _| !self.cases.open.contains_key(member));
        if overdue.is_empty() || !can_spare(&self.sidelined_with(overdue.keys().copied()), roster, around) {
            return Vec::new();
        }
        let change = |(member, slowness)| {
            let has_relapsed = self.cases.returned_at.contains_key(&member);
            let case = Case::new(now, Phase::Sidelined { next_recall: now }, slowness, has_relapsed);
            let is_held = has_relapsed && !self.cases.cleared_at.contains_key(&member);
            let provisional_until = if is_held { now + MEMORY } else { now };
            let case = Case { was_steady: true, is_provisional: true, provisional_until, ..case };
            Change { member, case: Some(case) }
        };
        overdue.into_iter().map(change).collect()
    }

    /// The worst alone, as others may only have looked slow beside it. Those of its zone share no shard with it, and go too.
    fn next_to_sideline(&self, now: Time, roster: &Roster, around: &impl Surroundings) -> Vec<Change> {
        let is_due = |member| match self.cases.open.get(&member) {
            Some(case) => matches!(case.phase, Phase::Needed { until } if now >= until),
            None => true,
        };
        let mut lasting =
            Vec::from_iter(self.evidence.findings().filter(|(member, it)| it.is_lasting && is_due(*member)));
        lasting.sort_by_key(|(_, finding)| finding.score);
        let zone = lasting.last().map(|(worst, _)| roster.members[worst].zone);
        lasting.retain(|(member, _)| Some(roster.members[member].zone) == zone);

        // It is no use to turn to a member of the zone that is as slow.
        let suspects =
            self.evidence.findings().filter(|(_, it)| it.score >= SUSPECT_SCORE).map(|(member, _)| member);
        let slow = BTreeSet::from_iter(suspects.chain(self.cases.open.keys().copied()));
        let in_zone =
            roster.members.iter().filter(|(_, it)| Some(it.zone) == zone && it.is_up() && !it.is_leaving());
        let in_zone = BTreeSet::from_iter(in_zone.map(|(member, _)| *member));
        let is_futile = zone.is_some()
            && in_zone.is_subset(&slow)
            && !around.has_zones_without(&self.sidelined_with(in_zone));

        let (mut spared, mut changes) = (Vec::new(), Vec::new());
        for (member, finding) in lasting.into_iter().rev() {
            let without = self.sidelined_with(spared.iter().copied().chain([member]));
            let was_needed = self.cases.open.contains_key(&member);
            let can_be_spared = !is_futile
                && can_spare(&without, roster, around)
                && (!was_needed || around.has_room_without(&without));
            spared.extend(can_be_spared.then_some(member));
            let phase = if can_be_spared { Phase::Sidelined { next_recall: now } } else { needed(now) };
            // One that stays in service loses nothing by a long wait, and its case is not closed at every lull.
            let has_relapsed = !can_be_spared || self.cases.returned_at.contains_key(&member);
            let case = Case::new(now, phase, finding.slowness, has_relapsed);
            let (slow_since, was_steady) = (now.saturating_sub(SCORE_MARGIN), finding.is_steady);
            changes.push(Change { member, case: Some(Case { slow_since, was_steady, ..case }) });
        }
        changes
    }

    /// Returns whether the member's phase is a new one.
    pub fn apply(&mut self, now: Time, Change { member, case }: Change) -> bool {
        let Some(case) = case else {
            tracing::warn!(%member, "a slow member is quick again");
            self.evidence.reduce_score(member);
            self.cases.returned_at.insert(member, now);
            let closed = self.cases.open.remove(&member);
            if closed.is_some_and(|case| case.is_provisional && case.has_relapsed) {
                self.cases.cleared_at.insert(member, now);
            }
            return closed.is_some();
        };
        let kind = |case: Case| (std::mem::discriminant(&case.phase), case.is_provisional);
        let before = self.cases.open.insert(member, case);
        if before.map(kind) == Some(kind(case)) {
            return false;
        }
        let before = before.map(|before| before.phase);
        let slowness = case.slowness;
        match case.phase {
            Phase::Sidelined { .. } if matches!(before, Some(Phase::Recalled { .. })) => {
                tracing::info!(%member, "a sidelined member's recall is over")
            }
            Phase::Sidelined { .. } => {
                tracing::warn!(%member, "a slow member is sidelined: {}", case.explain(member, &self.evidence))
            }
            Phase::Recalled { .. } => {
                tracing::info!(%member, "a sidelined member is recalled for leavers' proofs")
            }
            Phase::Emptied { until } if until > now => {
                tracing::warn!(%member, "a sidelined member's replicas move away: {slowness}");
                *self.cases.times_emptied.entry(member).or_default() += 1;
            }
            Phase::Emptied { .. } => tracing::info!(%member, "an emptied member's trial is put off"),
            Phase::OnTrial => tracing::info!(%member, "an emptied member is tried again"),
            Phase::Needed { .. } => tracing::warn!(%member, "a slow member can't be spared: {slowness}"),
        }
        true
    }

    /// What the member is to keep for the next leader.
    pub fn record(&self, member: MemberId) -> Option<Sidelined> {
        let case = self.cases.open.get(&member).filter(|case| case.is_sidelined())?;
        let is_emptied = case.was_emptied();
        Some(Sidelined {
            slowness: case.slowness,
            is_emptied,
            is_provisional: case.is_provisional,
            times_emptied: self.cases.times_emptied(member),
        })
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
            (None, Some(Sidelined { slowness, is_emptied, times_emptied, is_provisional: false })) => {
                let phase = match is_emptied {
                    true => Phase::Emptied { until: now + hold_down(times_emptied.saturating_sub(1)) },
                    false => Phase::Sidelined { next_recall: now },
                };
                self.cases.open.insert(member, Case::new(now, phase, slowness, false));
                if slowness.part == SlowPart::Answers {
                    self.evidence.note_distance(member, slowness.others_take);
                }
                self.cases.times_emptied.insert(member, times_emptied);
            }
            _ => {}
        }
    }

    pub fn blockages(&self, roster: &Roster) -> impl Iterator<Item = Blockage> {
        let doubt = |member| {
            let text = format!("{} has been slow, so its shards may soon fall to two copies", named(member));
            Blockage { members: [member].into(), ..blockage(Hindrance::InDoubt, text) }
        };
        self.verdicts(roster)
            .chain(self.slow_links(roster))
            .chain(self.reach.blockages(roster))
            .chain(self.in_doubt().filter(|member| roster.is_up(*member)).map(doubt))
    }

    /// The members that may be left out of the epochs with no further fault: when a recall ends, or on waits that are
    /// over but still count.
    fn in_doubt(&self) -> impl Iterator<Item = MemberId> {
        let recalled =
            self.cases.open.iter().filter(|(_, case)| matches!(case.phase, Phase::Recalled { .. }));
        let suspects = self.evidence.findings().filter(|(member, finding)| {
            finding.score >= SUSPECT_SCORE && !self.cases.open.contains_key(member)
        });
        recalled.map(|(member, _)| *member).chain(suspects.map(|(member, _)| member))
    }

    /// A zone whose members all have the same verdict gets one line.
    fn verdicts(&self, roster: &Roster) -> impl Iterator<Item = Blockage> {
        let counts = |it: &&Presence| it.is_up() && it.standing != Standing::Retired;
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (&member, case) in &self.cases.open {
            let state = match case.phase {
                Phase::Sidelined { .. } => "is sidelined, and no write waits for it",
                Phase::Recalled { .. } => "is sidelined, and recalled for a proof",
                Phase::Emptied { .. } => "is sidelined, and others take its replicas",
                Phase::OnTrial => "is sidelined, and on trial",
                Phase::Needed { .. } => "slows writes down, and can't be spared",
            };
            if let Some(presence) = roster.get(member).filter(counts) {
                groups.entry((presence.zone, state)).or_default().push((member, *case));
            }
        }
        groups.into_iter().flat_map(move |((zone, state), cases)| {
            let verdict = |who: String, members, case: Case| {
                let kind = if case.is_sidelined() { Hindrance::Sidelined } else { Hindrance::SlowMember };
                Blockage { members, ..blockage(kind, format!("{who} {state}: {}", case.slowness)) }
            };
            let in_zone = roster.members.values().filter(counts).filter(|it| it.zone == zone).count();
            if cases.len() < in_zone.max(2) {
                return cases.into_iter().map(|(it, case)| verdict(named(it), [it].into(), case)).collect();
            }
            let members = Vec::from_iter(cases.iter().map(|(member, _)| *member));
            let who = format!("zone {} ({})", roster.label_of(zone), list_members(&members));
            vec![verdict(who, BTreeSet::from_iter(members), cases[0].1)]
        })
    }

    fn slow_links(&self, roster: &Roster) -> impl Iterator<Item = Blockage> {
        let is_waited_for = |(zone, _): &(usize, Slowness)| {
            let mut members = roster.members.iter();
            members.any(|(id, it)| {
                it.zone == *zone && it.is_up() && !it.is_leaving() && !self.cases.open.contains_key(id)
            })
        };
        let zones = self.evidence.slow_zones().filter(is_waited_for).map(|(zone, slowness)| {
            format!("zone {} is slow to reach, and writes wait for it: {slowness}", roster.label_of(zone))
        });
        let links = self.evidence.bad_links().map(|([one, other], Slowness { takes, .. })| {
            let ends = format!("{} and {}", named(one), named(other));
            format!(
                "the link between {ends} takes {} ms, so others lead the shards that they share",
                takes.as_millis()
            )
        });
        Vec::from_iter(zones.chain(links)).into_iter().map(|text| blockage(Hindrance::SlowLink, text))
    }
}

fn can_spare(members: &BTreeSet<MemberId>, roster: &Roster, around: &impl Surroundings) -> bool {
    let troubles = members.iter().filter(|member| roster.is_up(**member)).map(|member| [*member; 2]);
    fits_budget(&Vec::from_iter(troubles), roster, BUDGET_ZONES) && around.has_zones_without(members)
}

fn needed(now: Time) -> Phase {
    Phase::Needed { until: now + HOLD_DOWN.0 }
}
