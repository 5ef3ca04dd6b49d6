//! Turns the waits that members report into one score for each: how long, lately, its waits have stood out.

mod links;

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::control::{HEARTBEAT_INTERVAL, HUNG_DISK, STALL};
use ebb_protocol::waits::{Load, SlowPart, Slowness, Waits};
use ebb_protocol::{COPIES, MemberId, Time};

use super::thresholds::{
    BUDGET_ONE_IN, LONG_WAIT, MEMORY, PEAK_MEMORY, SATURATING_BYTES_PER_SECOND, SCORE_MARGIN,
    SOUND_BYTES_PER_SECOND, STANDS_OUT_BY, WAIT_MARGIN, WAIT_STANDS_FOR, faded, median, stands_out,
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
    /// The median member's.
    usual_sync: Duration,
    /// The members whose waits stood out at the last review, and whose scores are well above the others'.
    slow: BTreeMap<MemberId, Finding>,
    /// Each slow zone, with since when it has been slow.
    slow_zones: BTreeMap<usize, (Time, Slowness)>,
    told_distances: BTreeMap<MemberId, Duration>,
    /// Each link's part of its ends' `link_trouble`.
    trouble_by_link: BTreeMap<[MemberId; 2], Duration>,
    /// How long, lately, each link has been slow.
    link_scores: BTreeMap<[MemberId; 2], Duration>,
    /// Each bad link, with until when it counts as bad. A link that is avoided is no longer timed.
    bad_links: BTreeMap<[MemberId; 2], (Time, Slowness)>,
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
    /// The member's waits as a primary, for each follower.
    links: BTreeMap<MemberId, Reading>,
    syncing_for: Duration,
    reported_at: Option<Time>,
    /// The longest that it has lately taken over its syncs, or been late to send a heartbeat.
    peak: Duration,
    /// The latest that a heartbeat has lately arrived, which may be the leader's own fault.
    peak_at_leader: Duration,
    /// The longest that a heartbeat has lately been held up on its way.
    transit: Duration,
    /// What the network takes on the quickest of its links that have just been timed.
    quickest_link: Duration,
    timed_links: usize,
    /// How long the latest quick answer on any of its links stands.
    quick_until: Time,
    /// Since when it has reported its load.
    measured_since: Option<Time>,
    /// About the longest that it has waited for its disk, and for a core, within [`MEMORY`].
    disk_jitter: Duration,
    core_jitter: Duration,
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
        if !waits.load.period.is_zero() {
            record.measured_since.get_or_insert(now);
            record.transit =
                faded(record.transit, gap, PEAK_MEMORY).max(gap.saturating_sub(waits.load.period));
        }
        record.disk_jitter = faded(record.disk_jitter, gap, MEMORY).max(waits.disk.weighted_mean());
        record.core_jitter = faded(record.core_jitter, gap, MEMORY).max(waits.load.starved.min(MEMORY) / 2);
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
            if samples.mean().is_some_and(|mean| mean < LONG_WAIT) {
                for end in [member, follower] {
                    self.members.entry(end).and_modify(|it| it.quick_until = now + WAIT_STANDS_FOR);
                }
            }
            self.members.entry(follower).and_modify(|it| it.logged.add(samples.bytes.saturating_mul(2)));
        }
    }

    pub fn finding(&self, member: MemberId) -> Option<Finding> {
        self.slow.get(&member).copied()
    }

    pub fn findings(&self) -> impl Iterator<Item = (MemberId, Finding)> {
        self.slow.iter().map(|(member, finding)| (*member, *finding))
    }

    pub fn has_scored(&self, member: MemberId) -> bool {
        self.members.get(&member).is_some_and(|record| record.score > WAIT_MARGIN)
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

    pub fn waits_for_followers(&self, now: Time) -> impl Iterator<Item = (MemberId, Duration)> {
        let links = self.members.values().flat_map(|record| &record.links);
        links.map(move |(follower, link)| (*follower, link.standing(now, 1))).filter(|it| !it.1.is_zero())
    }

    pub fn has_just_been_quick(&self, now: Time, member: MemberId) -> bool {
        self.members.get(&member).is_some_and(|record| now < record.quick_until)
    }

    pub fn was_ever_quick(&self, member: MemberId) -> bool {
        self.members.get(&member).is_some_and(|record| record.quick_until > Time::ZERO)
    }

    /// If most members' are, the fault is the leader's.
    pub fn has_late_heartbeats(&self, member: MemberId) -> bool {
        let is_late = |record: &&Record| record.transit > HEARTBEAT_INTERVAL;
        self.members.get(&member).filter(is_late).is_some()
            && 2 * self.members.values().filter(is_late).count() < self.members.len()
    }

    /// Zero unless several of its links have just been timed.
    pub fn least_round_trip(&self, member: MemberId) -> Duration {
        self.members
            .get(&member)
            .filter(|it| it.timed_links > 1)
            .map_or(Duration::ZERO, |it| it.quickest_link)
    }

    /// The round trip that all who talk to the member have to allow for.
    pub fn delay(&self, member: MemberId) -> Duration {
        self.members
            .get(&member)
            .map_or(Duration::ZERO, |it| it.quickest_link.max(2 * it.transit).min(HUNG_DISK))
    }

    /// The syncs that were running at their members' last heartbeats, and had been for long.
    pub fn long_syncs(&self) -> impl Iterator<Item = (MemberId, Duration)> {
        self.members
            .iter()
            .map(|(member, it)| (*member, it.syncing_for))
            .filter(|(_, wait)| *wait >= LONG_WAIT)
    }

    /// What more members than the budget allows have lately waited for a disk or a core.
    pub fn usual_jitter(&self) -> Duration {
        let mut all = Vec::from_iter(self.members.values().map(|it| it.disk_jitter.max(it.core_jitter)));
        all.sort_unstable();
        all.iter().copied().nth_back(all.len() / BUDGET_ONE_IN).unwrap_or_default()
    }

    /// What the member's own load or machine explains. `None` while it is too new to tell.
    pub fn own_excuse(&self, now: Time, member: MemberId) -> Option<Duration> {
        let record = self.members.get(&member).filter(|it| !it.traffic.saturates())?;
        (now >= record.measured_since? + PEAK_MEMORY).then(|| record.load.max(record.core_jitter))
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

    /// The member's traffic, for log messages.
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
        self.trouble_by_link.retain(|ends, trouble| {
            *trouble = trouble.mul_f64(left);
            *trouble > WAIT_MARGIN && ends.iter().all(|end| roster.is_up(*end))
        });
        for record in self.members.values_mut() {
            record.links.retain(|follower, link| link.is_remembered(now) && roster.is_up(*follower));
            record.traffic.fade(elapsed);
            record.logged.fade(elapsed);
            record.score = record.score.mul_f64(left);
            record.link_trouble = record.link_trouble.mul_f64(left);
        }
        let elapsed = elapsed.min(WAIT_STANDS_FOR);
        self.measure_network(now, roster);
        let mut slow_links = self.slow_links(now, roster);
        let mut slow = self.slow_networks(elapsed, &slow_links, &is_sidelined);
        let syncs = self.members.values().filter_map(|record| Some(record.disk?.mean));
        self.usual_sync = median(syncs.collect()).unwrap_or_default();
        slow.extend(self.slow_disks(now));
        // In a cluster that is slow all over, whoever is worst off would be no sooner gone than another took its turn.
        let counts = |slowness: &Slowness| slowness.takes > patience.saturating_sub(STALL);
        slow.retain(|_, slowness| counts(slowness));
        slow.extend(self.lagging_zones(now, roster));
        slow_links
            .retain(|ends, found| found.values().all(counts) && !ends.iter().copied().any(&is_sidelined));
        self.find_bad_links(now, elapsed, &slow_links);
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

    /// Half of what it takes to stand out. Load on the other disks must not pass for this one's cure.
    pub fn has_lagging_disk(&self, now: Time, member: MemberId) -> bool {
        let lags = |it: &Record| {
            let recent = it.disk.filter(|disk| now < disk.waits[0].0 + WAIT_STANDS_FOR);
            recent.is_some_and(|disk| stands_out(disk.mean, (self.usual_sync / 2).max(it.load), WAIT_MARGIN))
        };
        self.members.get(&member).is_some_and(lags) && !self.is_bulk_loaded(member)
    }

    /// The lagging disks of each zone in which they are most, and at least three. Load, or a drain, holds up some disks
    /// in every zone, so this counts however busy the cluster is.
    fn lagging_zones(&self, now: Time, roster: &Roster) -> impl Iterator<Item = (MemberId, Slowness)> {
        let mut zones = BTreeMap::<_, (Vec<_>, usize)>::new();
        for (&member, record) in &self.members {
            let (lagging, all) = zones.entry(roster.members[&member].zone).or_default();
            if let Some(disk) = record.disk.filter(|_| self.has_lagging_disk(now, member)) {
                let (takes, others_take) = (disk.mean, self.usual_sync);
                lagging.push((member, Slowness { part: SlowPart::Disk, takes, others_take }));
            }
            *all += 1;
        }
        zones
            .into_values()
            .filter(|(lagging, all)| lagging.len() >= COPIES.max(all / 2 + 1))
            .flat_map(|it| it.0)
    }

    /// Copies excuse a disk only as far as their bytes explain, since they go on at full speed beside slow syncs.
    fn slow_disks(&self, now: Time) -> Vec<(MemberId, Slowness)> {
        let others_take = self.usual_sync;
        let slow = |(&member, record): (&MemberId, &Record)| {
            let takes = record.disk_wait(now, 1);
            (stands_out(takes, others_take.max(record.load), WAIT_MARGIN) && !self.is_bulk_loaded(member))
                .then_some((member, Slowness { part: SlowPart::Disk, takes, others_take }))
        };
        self.members.iter().filter_map(slow).collect()
    }

    /// Trouble that more members of other zones share than the budget allows is nobody's fault.
    fn compare_scores(
        &self,
        slow: BTreeMap<MemberId, Slowness>,
        roster: &Roster,
        is_sidelined: impl Fn(MemberId) -> bool,
    ) -> BTreeMap<MemberId, Finding> {
        if slow.is_empty() {
            return BTreeMap::new();
        }
        let (mut usual_outside, troubles) = (BTreeMap::new(), LazyCell::new(|| self.link_troubles()));
        let mut trouble_outside = BTreeMap::new();
        let mut may_be_unlucky = |member| {
            let zone = trouble_outside.entry(roster.members[&member].zone);
            let elsewhere = zone.or_insert_with_key(|zone| self.trouble_outside(*zone, roster, &troubles));
            self.may_be_unlucky(member, &troubles, *elsewhere)
        };
        let finding = |(member, slowness): (MemberId, Slowness)| {
            let usual = *usual_outside.entry(roster.members[&member].zone).or_insert_with_key(|zone| {
                let others = self
                    .members
                    .iter()
                    .filter(|(it, _)| roster.members[it].zone != *zone && !is_sidelined(**it));
                let mut scores = Vec::from_iter(others.map(|(_, it)| it.score));
                scores.sort_unstable();
                scores
                    .iter()
                    .copied()
                    .nth_back((scores.len().saturating_sub(1) / BUDGET_ONE_IN).max(1))
                    .unwrap_or_default()
            });
            let Record { score, spell, .. } = self.members[&member];
            let is_steady = 4 * spell >= 3 * SCORE_MARGIN;
            let is_lasting = stands_out(score.max(spell), usual, SCORE_MARGIN)
                && !(slowness.part == SlowPart::Answers && may_be_unlucky(member));
            stands_out(score, usual, Duration::ZERO)
                .then_some((member, Finding { slowness, score, is_lasting, is_steady }))
        };
        slow.into_iter().filter_map(finding).collect()
    }
}
