//! Turns the waits that members report into one score for each: how long, lately, its waits have stood out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::control::{HEARTBEAT_INTERVAL, STALL};
use ebb_protocol::waits::{Load, SlowPart, Slowness, Waits};
use ebb_protocol::{COPIES, MemberId, Time};

use super::{
    BUDGET_ONE_IN, LINKS_STAND_OUT_BY, LONG_WAIT, MEMORY, PEAK_MEMORY, SATURATING_BYTES_PER_SECOND,
    SCORE_MARGIN, SOUND_BYTES_PER_SECOND, STANDS_OUT_BY, WAIT_MARGIN, WAIT_STANDS_FOR, faded, median,
    stands_out,
};
use crate::roster::Roster;

#[derive(Default)]
pub(super) struct Evidence {
    members: BTreeMap<MemberId, Record>,
    /// The least that each member has ever taken to reach each zone.
    quickest: BTreeMap<(MemberId, usize), Duration>,
    /// What each took to reach each zone when it was last timed.
    latest: BTreeMap<(MemberId, usize), Duration>,
    /// The longest that each has lately been held up for lack of a core. It outlasts the session that this may cost.
    starved: BTreeMap<MemberId, Duration>,
    reviewed_at: Time,
    /// Those whose waits stood out at the last review, and whose scores are well above the others'.
    slow: BTreeMap<MemberId, Finding>,
}

#[derive(Clone, Copy)]
pub(super) struct Finding {
    pub slowness: Slowness,
    pub score: Duration,
    /// Its score is past the margin too.
    pub is_lasting: bool,
    /// Its present spell of slowness makes up most of the margin, so it is no passing stall.
    pub is_steady: bool,
}

#[derive(Default)]
struct Record {
    disk: Option<Reading>,
    /// As a primary, for each follower.
    links: BTreeMap<MemberId, Reading>,
    syncing_for: Duration,
    reported_at: Option<Time>,
    /// The longest that it has lately taken over its syncs, or been late to send a heartbeat.
    peak: Duration,
    /// The latest that a heartbeat has lately arrived, which may be the leader's own fault.
    peak_at_leader: Duration,
    /// The wait that its own load explains.
    load: Duration,
    /// All that it reads and writes.
    traffic: Rate,
    /// The part of that which is clients' writes.
    logged: Rate,
    score: Duration,
    /// What it has scored since it was last quick.
    spell: Duration,
    /// Like the score, but of every slow link that it is an end of, whichever end is to blame.
    link_trouble: Duration,
}

/// Bytes a second, over about the last second.
#[derive(Clone, Copy, Default)]
struct Rate(f64);

impl Rate {
    fn add(&mut self, bytes: u64) {
        self.0 += bytes as f64;
    }

    fn fade(&mut self, elapsed: Duration) {
        self.0 *= (-elapsed.as_secs_f64()).exp();
    }

    fn saturates(self) -> bool {
        self.0 >= SATURATING_BYTES_PER_SECOND
    }
}

/// What is known of one disk or link.
#[derive(Clone, Copy, Default)]
struct Reading {
    /// What a request would have waited, by the last two reports, each with its time. The later comes first.
    waits: [(Time, Duration); 2],
    /// The plain mean in the last report, which others are measured against.
    mean: Duration,
}

impl Reading {
    fn push(&mut self, now: Time, wait: Duration, mean: Duration) {
        *self = Self { waits: [(now, wait), self.waits[0]], mean };
    }

    fn is_remembered(&self, now: Time) -> bool {
        now < self.waits[0].0 + MEMORY
    }

    /// The longest of so many latest waits, as far as they still stand.
    fn standing(&self, now: Time, reports: usize) -> Duration {
        let recent = self.waits[..reports].iter().filter(|(at, _)| now < *at + WAIT_STANDS_FOR);
        recent.map(|(_, wait)| *wait).max().unwrap_or_default()
    }
}

impl Record {
    fn disk_wait(&self, now: Time, reports: usize) -> Duration {
        self.disk.map_or(Duration::ZERO, |disk| disk.standing(now, reports))
    }
}

fn lateness(since_last_heartbeat: Duration) -> Duration {
    since_last_heartbeat.saturating_sub(WAIT_STANDS_FOR).min(MEMORY)
}

/// Work queues up in an event loop that is busy for more than half of the time.
fn explained_by(load: Load, gap: Duration) -> Duration {
    let transfers = Duration::from_secs_f64(load.bytes as f64 / SOUND_BYTES_PER_SECOND);
    let queueing = load.busy.saturating_sub(gap.min(HEARTBEAT_INTERVAL) / 2);
    load.throttle.saturating_add(transfers).saturating_add(queueing).min(MEMORY)
}

impl Evidence {
    pub fn note(&mut self, now: Time, roster: &Roster, member: MemberId, waits: Waits) {
        let starved =
            waits.load.starved.min(waits.load.period.saturating_sub(HEARTBEAT_INTERVAL)).min(MEMORY);
        if starved > HEARTBEAT_INTERVAL {
            self.starved.entry(member).and_modify(|it| *it = starved.max(*it)).or_insert(starved);
        }
        let record = self.members.entry(member).or_default();
        let gap = record.reported_at.replace(now).map_or(HEARTBEAT_INTERVAL, |at| now.saturating_sub(at));
        record.syncing_for = waits.syncing_for;
        record.traffic.add(waits.load.bytes);
        // What is logged is also written to a table. A primary counts it once for each of its two followers.
        waits.followers.values().for_each(|samples| record.logged.add(samples.bytes));
        // The queues that a burst of work leaves take a while to clear.
        record.load = explained_by(waits.load, gap).max(faded(record.load, gap, WAIT_STANDS_FOR));
        // A sync counts while it runs, or the slowest disks would seem to have no waits.
        let running = Some(record.syncing_for.min(MEMORY)).filter(|running| *running > HEARTBEAT_INTERVAL);
        let mean = waits.disk.mean().max(running).unwrap_or_default();
        record.peak = faded(record.peak, gap, PEAK_MEMORY).max(mean).max(lateness(waits.load.period));
        record.peak_at_leader = faded(record.peak_at_leader, gap, PEAK_MEMORY).max(lateness(gap));
        if let Some(wait) = waits.disk.typical(WAIT_STANDS_FOR).max(running) {
            record.disk.get_or_insert_default().push(now, wait, mean);
        }
        for (&follower, samples) in &waits.followers {
            let (Some(wait), Some(mean)) = (samples.typical(WAIT_STANDS_FOR), samples.mean()) else {
                continue;
            };
            record.links.entry(follower).or_default().push(now, wait, mean);
            for (end, partner) in [(member, follower), (follower, member)] {
                if let Some(partner) = roster.get(partner) {
                    let quickest = self.quickest.entry((end, partner.zone)).or_insert(mean);
                    *quickest = mean.min(*quickest);
                    self.latest.insert((end, partner.zone), mean);
                }
            }
        }
        for (follower, samples) in waits.followers {
            self.members.entry(follower).and_modify(|it| it.logged.add(samples.bytes.saturating_mul(2)));
        }
    }

    pub fn finding(&self, member: MemberId) -> Option<Finding> {
        self.slow.get(&member).copied()
    }

    pub fn findings(&self) -> impl Iterator<Item = (MemberId, Finding)> {
        self.slow.iter().map(|(member, finding)| (*member, *finding))
    }

    pub fn syncing_for(&self, member: MemberId) -> Duration {
        self.members.get(&member).map_or(Duration::ZERO, |record| record.syncing_for)
    }

    pub fn peak(&self, member: MemberId) -> Duration {
        self.members.get(&member).map_or(Duration::ZERO, |record| record.peak)
    }

    pub fn load(&self, member: MemberId) -> Duration {
        self.members.get(&member).map_or(Duration::ZERO, |record| record.load)
    }

    /// The longest that an answer has lately taken on any link that the member is an end of.
    pub fn round_trip(&self, member: MemberId) -> Duration {
        let as_primary = self.members.get(&member).into_iter().flat_map(|record| record.links.values());
        let as_follower = self.members.values().filter_map(|record| record.links.get(&member));
        as_primary.chain(as_follower).map(|link| link.mean).max().unwrap_or_default()
    }

    /// Zero if it has never been timed.
    pub fn last_trip_to(&self, member: MemberId, zone: usize) -> Duration {
        self.latest.get(&(member, zone)).copied().unwrap_or_default()
    }

    pub fn is_saturated(&self, member: MemberId) -> bool {
        self.members.get(&member).is_some_and(|record| record.traffic.saturates())
    }

    /// Saturated by clients' writes alone.
    pub fn is_bulk_loaded(&self, member: MemberId) -> bool {
        self.members.get(&member).is_some_and(|record| record.logged.saturates())
    }

    /// For the log.
    pub fn mib_per_second(&self, member: MemberId) -> u64 {
        self.members.get(&member).map_or(0, |record| record.traffic.0 as u64 >> 20)
    }

    /// The median member's recent peak. Starved members are late in turn, so at any one moment most look quick.
    pub fn usual_wait(&self) -> Duration {
        median(self.members.values().map(|record| record.peak).collect()).unwrap_or_default()
    }

    /// A multiple of what more than a few members have lately waited for a core. A scheduler keeps some waiting for
    /// seconds while the median member is on time.
    pub fn patience_for_cores(&self) -> Duration {
        let mut longest = Vec::from_iter(self.starved.values().copied());
        longest.sort_unstable();
        longest.into_iter().nth_back(COPIES).unwrap_or_default() * STANDS_OUT_BY
    }

    /// The usual wait, with heartbeats that were late on the way.
    pub fn usual_wait_at_leader(&self, now: Time, roster: &Roster) -> Duration {
        let waits = roster.members.iter().filter_map(|(member, presence)| {
            // A silence that hasn't ended may never end, so it earns only so much patience.
            let late =
                lateness(now.saturating_sub(presence.live_session()?.heard_at)).min(HEARTBEAT_INTERVAL);
            Some(self.members.get(member).map_or(late, |it| it.peak.max(it.peak_at_leader).max(late)))
        });
        median(waits.collect()).unwrap_or_default()
    }

    pub fn review(
        &mut self,
        now: Time,
        roster: &Roster,
        patience: Duration,
        is_sidelined: impl Fn(MemberId) -> bool,
    ) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.reviewed_at, now));
        // A member that was down has been dealt with, and what was said of it meanwhile is no sign of slowness.
        self.members.retain(|member, _| roster.is_up(*member));
        let left = faded(MEMORY, elapsed, MEMORY).div_duration_f64(MEMORY);
        self.starved.retain(|_, starved| {
            *starved = starved.mul_f64(left);
            *starved > WAIT_MARGIN
        });
        for record in self.members.values_mut() {
            record.links.retain(|follower, link| link.is_remembered(now) && roster.is_up(*follower));
            record.traffic.fade(elapsed);
            record.logged.fade(elapsed);
            record.score = record.score.mul_f64(left);
            record.link_trouble = record.link_trouble.mul_f64(left);
        }
        let elapsed = elapsed.min(WAIT_STANDS_FOR);
        let mut slow = self.slow_networks(now, elapsed, roster, &is_sidelined);
        slow.extend(self.slow_disks(now));
        // In a cluster that is slow all over, whoever is worst off would be no sooner gone than another took its turn.
        slow.retain(|_, slowness| slowness.takes > patience.saturating_sub(STALL));
        for (member, record) in &mut self.members {
            let Some(slowness) = slow.get(member) else {
                record.spell = Duration::ZERO;
                continue;
            };
            let scored = elapsed.mul_f64(slowness.takes.div_duration_f64(LONG_WAIT).clamp(1.0, 1.5));
            record.score += scored;
            record.spell += scored;
        }
        self.slow = self.compare_scores(slow, roster, &is_sidelined);
    }

    /// A member that is let back in starts with some suspicion, but not so much that one wait puts it out again.
    pub fn reduce_score(&mut self, member: MemberId) {
        self.members.entry(member).and_modify(|record| record.score = record.score.min(SCORE_MARGIN / 2));
    }

    /// Copies excuse a disk only as far as their bytes explain, since they go on at full speed beside slow syncs.
    fn slow_disks(&self, now: Time) -> Vec<(MemberId, Slowness)> {
        let latest = self.members.values().filter_map(|record| Some(record.disk?.mean));
        let others_take = median(latest.collect()).unwrap_or_default();
        let slow = |(&member, record): (&MemberId, &Record)| {
            let takes = record.disk_wait(now, 1);
            (stands_out(takes, others_take.max(record.load), WAIT_MARGIN) && !self.is_bulk_loaded(member))
                .then_some((member, Slowness { part: SlowPart::Disk, takes, others_take }))
        };
        self.members.iter().filter_map(slow).collect()
    }

    /// A slow link is laid at the end that has clearly more of them, so one bad link is neither end's fault. A
    /// sidelined member may have only one, and gets no benefit of the doubt. A saturated end is never blamed.
    fn slow_networks(
        &mut self,
        now: Time,
        elapsed: Duration,
        roster: &Roster,
        is_sidelined: impl Fn(MemberId) -> bool,
    ) -> BTreeMap<MemberId, Slowness> {
        let slow_links = self.slow_links(now, roster);
        for end in slow_links.keys().flatten() {
            self.members.entry(*end).or_default().link_trouble += elapsed;
        }
        let troubled = if slow_links.is_empty() { BTreeSet::new() } else { self.unusually_troubled() };
        let mut slow = BTreeMap::new();
        for (mut ends, of_each_end) in slow_links {
            let trouble = |end: &MemberId| self.members[end].link_trouble;
            ends.sort_by_key(trouble);
            let suspect = match 2 * trouble(&ends[1]) > 3 * trouble(&ends[0]) {
                true => Some(ends[1]),
                false if ends.iter().any(|end| self.is_saturated(*end)) => None,
                false => ends.into_iter().rev().find(|end| is_sidelined(*end)),
            };
            let suspect =
                suspect.filter(|suspect| troubled.contains(suspect) && !self.is_saturated(*suspect));
            slow.extend(suspect.and_then(|suspect| Some((suspect, *of_each_end.get(&suspect)?))));
        }
        slow
    }

    /// Those whose links are each slow more often than the median member's. On a network that is bad all over, the
    /// member with the most links would otherwise be blamed for every one of them.
    fn unusually_troubled(&self) -> BTreeSet<MemberId> {
        let mut links = BTreeMap::<MemberId, u32>::new();
        for (primary, record) in &self.members {
            for end in record.links.keys().flat_map(|follower| [primary, follower]) {
                *links.entry(*end).or_default() += 1;
            }
        }
        let each = |(member, links): (MemberId, u32)| {
            Some((member, self.members.get(&member)?.link_trouble / links))
        };
        let troubles = Vec::from_iter(links.into_iter().filter_map(each));
        let usual = median(troubles.iter().map(|(_, trouble)| *trouble).collect()).unwrap_or_default();
        troubles
            .into_iter()
            .filter(|(_, trouble)| *trouble > usual.mul_f64(LINKS_STAND_OUT_BY))
            .map(|(member, _)| member)
            .collect()
    }

    /// Links whose waits neither a disk nor load explains, each with the ends for which distance doesn't either.
    fn slow_links(
        &self,
        now: Time,
        roster: &Roster,
    ) -> BTreeMap<[MemberId; 2], BTreeMap<MemberId, Slowness>> {
        let (mut routes, mut slow) = (None, BTreeMap::<_, BTreeMap<_, _>>::new());
        for (&primary, record) in &self.members {
            for (&follower, link) in &record.links {
                let takes = link.standing(now, 2);
                let Some(other) = self.members.get(&follower).filter(|_| takes > WAIT_MARGIN) else {
                    continue;
                };
                let explained = other.disk_wait(now, 2).max(other.load).max(record.load);
                for (end, partner) in [(primary, follower), (follower, primary)] {
                    let routes = routes.get_or_insert_with(|| Routes::new(&self.members, roster));
                    let own_best = || self.quickest.get(&(end, roster.members[&partner].zone)).copied();
                    let Some(others_take) = routes.usual_wait(end, partner).or_else(own_best) else {
                        continue;
                    };
                    if stands_out(takes, others_take.max(explained), WAIT_MARGIN) {
                        let ends = slow.entry([end.min(partner), end.max(partner)]).or_default();
                        ends.insert(end, Slowness { part: SlowPart::Answers, takes, others_take });
                    }
                }
            }
        }
        slow
    }

    /// Trouble that more members share than the budget allows, or that most of a zone shares, is nobody's fault.
    fn compare_scores(
        &self,
        slow: BTreeMap<MemberId, Slowness>,
        roster: &Roster,
        is_sidelined: impl Fn(MemberId) -> bool,
    ) -> BTreeMap<MemberId, Finding> {
        if slow.is_empty() {
            return BTreeMap::new();
        }
        let (mut all, mut zones) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (&member, record) in self.members.iter().filter(|(member, _)| !is_sidelined(**member)) {
            all.push(record.score);
            zones.entry(roster.members[&member].zone).or_default().push(record.score);
        }
        all.sort_unstable();
        zones.values_mut().for_each(|scores| scores.sort_unstable());
        let finding = |(member, slowness): (MemberId, Slowness)| {
            // Its own score is left out as if it were the highest. If it isn't, that only raises the bar.
            let of_others = |scores: &[Duration], rank: fn(usize) -> usize| {
                let others = scores.len().saturating_sub((!is_sidelined(member)).into());
                if others == 0 { Duration::ZERO } else { scores[rank(others)] }
            };
            let zone = zones.get(&roster.members[&member].zone).map_or(&[][..], Vec::as_slice);
            let usual = of_others(&all, |others| others - others.div_ceil(BUDGET_ONE_IN))
                .max(of_others(zone, |others| (others - 1) / 2));
            let Record { score, spell, .. } = self.members[&member];
            let is_steady = 4 * spell >= 3 * SCORE_MARGIN;
            let is_lasting = stands_out(score.max(spell), usual, SCORE_MARGIN);
            stands_out(score, usual, Duration::ZERO)
                .then_some((member, Finding { slowness, score, is_lasting, is_steady }))
        };
        slow.into_iter().filter_map(finding).collect()
    }
}

/// The links between two zones, quickest first: the wait, and the two ends.
type Route = Vec<(Duration, [MemberId; 2])>;

struct Routes<'a> {
    links: BTreeMap<(usize, usize), Route>,
    roster: &'a Roster,
}

impl<'a> Routes<'a> {
    fn new(members: &BTreeMap<MemberId, Record>, roster: &'a Roster) -> Self {
        let mut links = BTreeMap::<_, Vec<_>>::new();
        for (&primary, record) in members {
            for (&follower, link) in &record.links {
                let [near, far] = [primary, follower].map(|end| roster.members[&end].zone);
                for route in [(near, far), (far, near)] {
                    links.entry(route).or_default().push((link.mean, [primary, follower]));
                }
            }
        }
        links.values_mut().for_each(|route| route.sort_unstable());
        Self { links, roster }
    }

    /// What the rest of the member's zone takes to the partner's zone, or failing that to any. The member's own links
    /// are never the measure, or its delay would pass for distance. `None` if nothing else in its zone has been timed.
    fn usual_wait(&self, member: MemberId, partner: MemberId) -> Option<Duration> {
        let [near, far] = [member, partner].map(|end| self.roster.members[&end].zone);
        let quickest =
            |route: &Route| route.iter().find(|(_, ends)| !ends.contains(&member)).map(|(wait, _)| *wait);
        let to_any =
            || self.links.range((near, 0)..(near + 1, 0)).filter_map(|(_, route)| quickest(route)).min();
        self.links.get(&(near, far)).and_then(quickest).or_else(to_any)
    }
}
