//! Keeps a lastingly slow member out of the epochs, where every write would wait for it, until it is quick again.
//!
//! ```text
//! slow ──► on trial ── still slow ──► emptied ── hold-down ──► on trial ── quick ──► back
//! ```
//!
//! On trial, a member keeps its homes and takes their logs as a learner. So it is timed under real load while no
//! client waits, and a passing trouble or a wrong judgement costs no copy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::{Blockage, Hindrance, Standing};
use ebb_protocol::control::Order;
use ebb_protocol::waits::{Sidelined, SlowPart, Slowness};
use ebb_protocol::{COPIES, MemberId, Time};

use crate::map::named;
use crate::situation::Situation;
use crate::slowness::{Verdict, WINDOW, Window};
use crate::stalls::Stalls;
use crate::{Action, ClusterMap, Director};

/// A slow window adds a strike, and a quick one takes one away.
const STRIKES: u32 = 4;
const STRIKES_LAPSE: Duration = Duration::from_secs(10);
/// A trial is passed by this many quick windows in a row, and failed by this many slow ones in all.
const WINDOWS_TO_PASS: u32 = 5;
const WINDOWS_TO_FAIL: u32 = 4;
/// A lossy network shows only now and then, and more rarely still on the few links of a member that was emptied.
const WINDOWS_TO_CLEAR_A_NETWORK: [u32; 2] = [10, 30];
/// A trial of an emptied member gives it this many shards.
const SHARDS_ON_TRIAL: usize = 2;
/// It doubles with each offence, this many times at most.
const HOLD_DOWN: Duration = Duration::from_secs(30);
const MOST_DOUBLINGS: u32 = 7;
/// Slow again within this time, it is emptied with no trial. The shorter is for one that has never been emptied.
const PROBATION: [Duration; 2] = [Duration::from_secs(60), Duration::from_secs(600)];
/// One member in this many may be sidelined at a time, rounded up.
const ONE_IN: usize = 10;
/// How full the others may become, in percent: for a member to be sidelined, and for it to stay so.
const FULLEST_TO_BEGIN: u64 = 75;
const FULLEST_TO_GO_ON: u64 = 85;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    OnTrial {
        quick: u32,
        slow: u32,
    },
    Emptied {
        until: Time,
    },
    /// It serves, as the others can't do without it.
    Needed {
        until: Time,
    },
    Back {
        since: Time,
    },
}

const NEW_TRIAL: Phase = Phase::OnTrial { quick: 0, slow: 0 };

#[derive(Clone, Copy)]
struct Case {
    record: Sidelined,
    phase: Phase,
}

impl Case {
    fn is_sidelined(&self) -> bool {
        matches!(self.phase, Phase::OnTrial { .. } | Phase::Emptied { .. })
    }
}

#[derive(Default)]
pub(crate) struct Sidelines {
    pub window: Window,
    window_start: Time,
    stalls: Stalls,
    /// Each with when the latest was given.
    strikes: BTreeMap<MemberId, (u32, Time)>,
    cases: BTreeMap<MemberId, Case>,
}

impl Sidelines {
    pub fn is_emptied(&self, member: MemberId) -> bool {
        self.cases.get(&member).is_some_and(|case| matches!(case.phase, Phase::Emptied { .. }))
    }

    fn sidelined(&self) -> impl Iterator<Item = MemberId> {
        self.cases.iter().filter(|(_, case)| case.is_sidelined()).map(|(member, _)| *member)
    }

    /// Returns the evidence once the member has enough strikes.
    fn strike(&mut self, now: Time, member: MemberId, verdict: Verdict) -> Option<Slowness> {
        match verdict {
            Verdict::Excused => None,
            Verdict::Quick => {
                self.strikes.entry(member).and_modify(|(count, _)| *count = count.saturating_sub(1));
                None
            }
            Verdict::Slow(slowness) => {
                let count = self.strikes.get(&member).map_or(1, |(count, _)| STRIKES.min(count + 1));
                tracing::info!(%member, strikes = count, "a member was slow for a second: {slowness}");
                self.strikes.insert(member, (count, now));
                (count == STRIKES).then_some(slowness)
            }
        }
    }
}

fn windows_to_pass(record: Sidelined) -> u32 {
    match record.slowness.part {
        SlowPart::Disk => WINDOWS_TO_PASS,
        SlowPart::Answers | SlowPart::Stalls => WINDOWS_TO_CLEAR_A_NETWORK[usize::from(record.offences > 0)],
    }
}

fn hold_down(offences: u32) -> Duration {
    HOLD_DOWN * (1 << offences.saturating_sub(1).min(MOST_DOUBLINGS))
}

impl Situation<'_> {
    pub fn is_sidelined(&self, member: MemberId) -> bool {
        self.roster.is_sidelined(member)
    }

    /// Whether the member is sidelined, and the shard has two full copies without it.
    pub fn can_spare(&self, member: MemberId) -> bool {
        if !self.is_sidelined(member) {
            return false;
        }
        let sound = || self.sources().filter(|source| !self.has_stalled(*source));
        match sound().any(|source| source == member) {
            true => sound().count() >= COPIES && sound().find(|it| self.is_sidelined(*it)) == Some(member),
            false => sound().count() >= COPIES - 1 || !self.has_files(member),
        }
    }
}

impl Director {
    pub(crate) fn review_sidelines(&mut self, map: &ClusterMap) {
        let (now, sidelines) = (self.now, &mut self.sidelines);
        if now < sidelines.window_start + WINDOW {
            return;
        }
        let length = now - std::mem::replace(&mut sidelines.window_start, now);
        let mut window = std::mem::take(&mut sidelines.window);
        sidelines.strikes.retain(|_, (_, latest)| now < *latest + STRIKES_LAPSE);
        sidelines.cases.retain(|member, _| map.members.contains_key(member));
        self.congestion.note_waits(now, window.typical_waits(length));
        if self.roster.roll_call_until().is_some() || self.is_congested() {
            self.sidelines.stalls = Stalls::default();
            return;
        }
        for record in self.unfinished.iter().map(|shard| &map.shard(*shard).record) {
            record.copies.iter().for_each(|copy| window.work(copy.from).copies_sent += 1);
        }
        let verdicts = window.judge(length, &self.roster, &mut self.sidelines.stalls);
        let is_cramped = self.sidelines.sidelined().next().is_some() && self.is_cramped(map);
        for (member, case) in self.sidelines.cases.clone() {
            let verdict = verdicts.iter().find(|(judged, _)| *judged == member).map(|(_, verdict)| *verdict);
            match case.is_sidelined() && is_cramped {
                true => self.keep(member, case.record),
                false => self.review_case(map, member, case, verdict),
            }
        }
        // One at a time, as the others may only have looked slow beside it.
        let mut worst = None;
        for (member, verdict) in verdicts.into_iter().filter(|(it, _)| !self.roster.members[it].is_hung) {
            if self.sidelines.cases.get(&member).is_none_or(|it| matches!(it.phase, Phase::Back { .. })) {
                worst = worst.or(self.sidelines.strike(now, member, verdict).map(|why| (member, why)));
            }
        }
        if let Some((member, slowness)) = worst {
            self.sideline(map, member, slowness);
        }
    }

    fn sideline(&mut self, map: &ClusterMap, member: MemberId, slowness: Slowness) {
        self.sidelines.strikes.remove(&member);
        let earlier = self.sidelines.cases.get(&member).map(|case| case.record.offences);
        let record = Sidelined { slowness, offences: earlier.unwrap_or(0) };
        if !self.can_do_without(map, member) {
            return self.keep(member, record);
        }
        tracing::warn!(%member, "a slow member is sidelined: {slowness}");
        match earlier.is_some() || self.roster.members[&member].is_leaving() {
            true => self.empty(member, record),
            false => self.enter(member, record, NEW_TRIAL),
        }
    }

    fn review_case(&mut self, map: &ClusterMap, member: MemberId, case: Case, verdict: Option<Verdict>) {
        let (now, record, presence) = (self.now, case.record, &self.roster.members[&member]);
        match case.phase {
            Phase::OnTrial { .. } if presence.is_leaving() => self.empty(member, record),
            Phase::OnTrial { .. } if record.offences > 0 && self.has_pressing_moves(map) => {
                self.enter(member, record, Phase::Emptied { until: now });
            }
            Phase::OnTrial { quick, slow } => {
                let is_receiving = self.copies.receivers().contains(&member);
                let is_catching_up = !presence.is_up() || is_receiving;
                let (quick, slow, slowness) = match verdict {
                    Some(Verdict::Slow(slowness)) => (0, slow + 1, slowness),
                    // The last to finish its copies is always the busiest, and all else waits for it.
                    Some(Verdict::Excused) if is_receiving && self.has_pressing_moves(map) => {
                        (0, slow + 1, record.slowness)
                    }
                    _ if is_catching_up => (quick, slow, record.slowness),
                    _ => (quick + 1, slow, record.slowness),
                };
                let record = Sidelined { slowness, ..record };
                if slow >= WINDOWS_TO_FAIL {
                    self.empty(member, record);
                } else if quick >= windows_to_pass(record) {
                    tracing::warn!(%member, "a sidelined member is quick again, and is let back in");
                    self.enter(member, record, Phase::Back { since: now });
                } else {
                    self.sidelines
                        .cases
                        .insert(member, Case { record, phase: Phase::OnTrial { quick, slow } });
                }
            }
            Phase::Emptied { until } => {
                // Other moves would have to wait for the trial.
                let is_calm = self.unfinished.is_empty() && !self.holds_moves(map);
                if now >= until && is_calm && presence.is_up() && !presence.is_leaving() {
                    tracing::info!(%member, "a sidelined member is tried again");
                    self.enter(member, record, NEW_TRIAL);
                }
            }
            Phase::Needed { until } if now >= until => self.enter(member, record, Phase::Back { since: now }),
            Phase::Back { since } if now >= since + PROBATION[usize::from(record.offences > 0)] => {
                self.sidelines.cases.remove(&member);
            }
            Phase::Needed { .. } | Phase::Back { .. } => {}
        }
    }

    /// Repairs and drains, which must not wait for copies to a member that may still be slow.
    fn has_pressing_moves(&self, map: &ClusterMap) -> bool {
        self.unfinished
            .iter()
            .map(|shard| self.situation(map, *shard))
            .any(|it| !it.is_fully_replicated() || it.full_replicas().any(|member| it.is_leaving(member)))
    }

    fn empty(&mut self, member: MemberId, record: Sidelined) {
        let record = Sidelined { offences: record.offences.saturating_add(1), ..record };
        let hold_down = hold_down(record.offences);
        tracing::warn!(%member, ?hold_down, "a sidelined member's replicas move away: {}", record.slowness);
        self.enter(member, record, Phase::Emptied { until: self.now + hold_down });
    }

    fn keep(&mut self, member: MemberId, record: Sidelined) {
        tracing::warn!(%member, "a slow member can't be spared: {}", record.slowness);
        self.enter(member, record, Phase::Needed { until: self.now + hold_down(record.offences) });
    }

    fn enter(&mut self, member: MemberId, record: Sidelined, phase: Phase) {
        let Some(presence) = self.roster.get_mut(member) else { return };
        let case = Case { record, phase };
        self.sidelines.cases.insert(member, case);
        presence.is_sidelined = case.is_sidelined();
        self.dirty.extend(&presence.shards);
        self.planning.in_doubt = true;
        let order = Order::Sidelined(case.is_sidelined().then_some(record));
        let session = presence.session.as_ref();
        self.actions.extend(session.map(|session| Action::Send { session: session.id, order }));
    }

    /// A new leader takes the member's word for what the last one decided.
    pub(crate) fn recall_sideline(&mut self, member: MemberId, told: Option<Sidelined>, restarted: bool) {
        let case = self.sidelines.cases.get(&member).copied();
        let (record, phase) = match (case, told) {
            // A restart may have cured it.
            (Some(Case { record, phase: Phase::Emptied { .. } }), _) if restarted => {
                (record, Phase::Emptied { until: self.now })
            }
            (Some(Case { record, phase }), _) => (record, phase),
            (None, Some(record)) => (record, Phase::Emptied { until: self.now + hold_down(record.offences) }),
            (None, None) => return,
        };
        self.enter(member, record, phase);
    }

    /// Whether a member that is receiving this many copies may be given another.
    pub(crate) fn trial_allows_copy(&self, member: MemberId, running: usize) -> bool {
        let presence = &self.roster.members[&member];
        let filled = presence.shards.iter().filter(|shard| self.known(**shard).filled.contains(&member));
        !presence.is_sidelined || running + filled.count() < SHARDS_ON_TRIAL
    }

    fn can_do_without(&self, map: &ClusterMap, member: MemberId) -> bool {
        let mut without: BTreeSet<MemberId> = self.sidelines.sidelined().chain([member]).collect();
        let is_up = |member: &&MemberId| self.roster.is_up(**member);
        let members = self.roster.members.keys().filter(is_up).count();
        if without.iter().filter(is_up).count() > members.div_ceil(ONE_IN) || self.is_cramped(map) {
            return false;
        }
        without.extend(self.roster.members.iter().filter(|(_, it)| it.is_leaving()).map(|(id, _)| *id));
        let others = self.roster.members.iter().filter(|(id, it)| it.is_up() && !without.contains(id));
        if others.map(|(_, it)| it.zone).collect::<BTreeSet<_>>().len() < COPIES {
            return false;
        }
        let preview = self.preview(map, &without, &[]);
        let fits = |&(member, bytes): &(MemberId, u64)| bytes <= share_of(map, member, FULLEST_TO_BEGIN);
        preview.unplaced_bytes == 0 && preview.bytes_after.iter().all(fits)
    }

    /// Whether the members that aren't sidelined have too little room, or too few zones.
    fn is_cramped(&self, map: &ClusterMap) -> bool {
        let mut others = self.roster.members.iter().filter(|(_, it)| !it.is_leaving() && !it.is_sidelined);
        self.planning.left_some_unplaced
            || !self.copies.short_of_space.iter().all(|member| self.roster.is_sidelined(*member))
            || others.any(|(&id, _)| self.bytes_on(map, id) > share_of(map, id, FULLEST_TO_GO_ON))
    }

    pub(crate) fn blocked_by_slowness(&self) -> impl Iterator<Item = Blockage> {
        self.sidelines.cases.iter().filter_map(|(&member, Case { record, phase })| {
            self.roster.get(member).filter(|it| it.is_up() && it.standing != Standing::Retired)?;
            let (kind, state) = match phase {
                Phase::OnTrial { .. } => (Hindrance::Sidelined, "is sidelined, and on trial"),
                Phase::Emptied { .. } => (Hindrance::Sidelined, "is sidelined, and others take its replicas"),
                Phase::Needed { .. } => (Hindrance::SlowMember, "slows writes down, and can't be spared"),
                Phase::Back { .. } => return None,
            };
            let text = format!("{} {state}: {}", named(member), record.slowness);
            Some(Blockage { kind, text, shards: Vec::new(), members: [member].into() })
        })
    }
}

fn share_of(map: &ClusterMap, member: MemberId, percent: u64) -> u64 {
    map.members[&member].spec.capacity_bytes / 100 * percent
}
