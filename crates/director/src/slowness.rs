//! Judges, from one window of members' waits, who is much slower than the others.
//!
//! A member is compared with those that were about as busy and with its own zone, and a link with others between
//! the same zones. So a crowded machine, a hot shard, a drain and a distant zone make nobody look slow.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::waits::{Samples, SlowPart, Slowness, Waits};
use ebb_protocol::{COPIES, MemberId};

use crate::roster::Roster;
use crate::stalls::{STALL, Stalls, is_far_more_often};

pub(crate) const WINDOW: Duration = Duration::from_secs(1);
/// A slow member takes this many times as long as the others, and this much longer.
const SLOW_BY: u32 = 4;
const LEAST_EXCESS: Duration = Duration::from_millis(20);
/// "The others" is this percentile of them, so a trouble that many share is nobody's fault.
const OTHERS_PERCENTILE: usize = 80;
/// It takes this many members to compare with, and this many partners to blame one's answers.
const WITNESSES: usize = 2;
/// Less than this in a window slows no sound member down.
const LIGHT_BYTES: u64 = 1 << 20;
const LIGHT_REQUESTS: u64 = 1000;
/// A member that logs this much in a window is at its limit, not faulty. A bulk load queues up at whichever is
/// slowest, however slightly, and would move on to the next.
const BULK_BYTES: u64 = 32 << 20;
/// A member with this many times the mean of requests may be behind with its own work.
const HOT_BY: u64 = 3;

/// What a member did during the window.
#[derive(Clone, Copy, Default)]
pub(crate) struct Work {
    pub requests: u64,
    pub copied_bytes: u64,
    pub copies_sent: u64,
    logged_bytes: u64,
}

impl Work {
    fn is_at_least_half_of(&self, other: &Work) -> bool {
        let matches = |own: u64, others: u64| others < LIGHT_BYTES || own >= others / 2;
        matches(self.logged_bytes, other.logged_bytes)
            && matches(self.copied_bytes, other.copied_bytes)
            && self.copies_sent >= other.copies_sent.div_ceil(2)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Quick,
    Slow(Slowness),
    /// Slow, but under a bulk load or busier than those that were quick; or between two stalls.
    Excused,
}

#[derive(Default)]
pub(crate) struct Window {
    disks: BTreeMap<MemberId, Samples>,
    links: BTreeMap<Link, Samples>,
    work: BTreeMap<MemberId, Work>,
}

pub(crate) type Delays = BTreeMap<MemberId, Duration>;
pub(crate) type Links = BTreeMap<Link, Duration>;
/// A primary and a follower.
type Link = (MemberId, MemberId);

impl Window {
    pub fn work(&mut self, member: MemberId) -> &mut Work {
        self.work.entry(member).or_default()
    }

    pub fn add(&mut self, member: MemberId, waits: Waits) {
        if waits.disk != Samples::default() {
            self.disks.entry(member).or_default().add(waits.disk);
        }
        for (follower, samples) in waits.followers {
            self.links.entry((member, follower)).or_default().add(samples);
            self.work(follower).logged_bytes += samples.bytes;
            self.work(member).logged_bytes += samples.bytes / (COPIES as u64 - 1);
        }
    }

    /// For each disk and each link, who was waited for and how long.
    pub fn typical_waits(&self, length: Duration) -> impl Iterator<Item = (MemberId, Duration)> {
        let followers = self.links.iter().map(|((_, follower), samples)| (follower, samples));
        self.disks
            .iter()
            .chain(followers)
            .filter_map(move |(member, it)| Some((*member, it.typical(length)?)))
    }

    /// A verdict on each member that anyone waited for. Those that are slow come worst first.
    pub fn judge(
        mut self,
        length: Duration,
        roster: &Roster,
        stalls: &mut Stalls,
    ) -> Vec<(MemberId, Verdict)> {
        self.disks.retain(|member, _| roster.is_up(*member));
        self.links.retain(|(primary, follower), _| roster.is_up(*primary) && roster.is_up(*follower));
        let links = self.link_delays(roster, |samples| samples.typical(length));
        self.note_stalls(roster, stalls);
        let court = Court { work: &self.work, own_delays: self.own_delays(&links), roster };

        let disks =
            self.disks.iter().filter_map(|(member, it)| Some((*member, it.typical(length)?))).collect();
        let mut verdicts = court.compare(SlowPart::Disk, &disks, &disks);
        let is_sound =
            |it| !roster.is_sidelined(it) && verdicts.get(&it).is_none_or(|it| *it == Verdict::Quick);
        let (usual, unusual) =
            (partners(&links, is_sound), partners(&unusual(&links, roster, is_far_above), is_sound));
        // What half of its partners waited. One on trial has few of them, and the burden of proof.
        let by_half = |partners: &BTreeMap<MemberId, Vec<Duration>>| {
            let delay = |(&member, delays): (&MemberId, &Vec<Duration>)| {
                let witnesses = if roster.is_sidelined(member) { 1 } else { WITNESSES };
                Some((member, *delays.get(delays.len().div_ceil(2).max(witnesses) - 1)?))
            };
            partners.iter().filter_map(delay).collect()
        };
        let tally = stalls.tally(usual.keys().copied(), roster);
        // Where everyone stalls now and then, a few stalls at once are only bad luck.
        let mut others: Delays = by_half(&usual);
        others.iter_mut().for_each(|(member, delay)| *delay = tally.mean_delay(*member).max(*delay));
        let answers = court.compare(SlowPart::Answers, &by_half(&unusual), &others);
        let mut stalling = court.compare(SlowPart::Stalls, &tally.charges, &tally.all);
        for (member, verdict) in &mut stalling {
            if *verdict != Verdict::Quick && !stalls.has_just_stalled(*member) {
                *verdict = Verdict::Excused;
            }
        }
        for (member, verdict) in answers.into_iter().chain(stalling) {
            let earlier = verdicts.entry(member).or_insert(verdict);
            if *earlier == Verdict::Quick {
                *earlier = verdict;
            }
        }
        // Between two bad links, a sound member looks slow too, but to fewer of its partners.
        let harm = |member| {
            let delays = unusual.get(&member).into_iter().flatten();
            delays.chain(tally.all.get(&member)).sum::<Duration>()
        };
        let mut verdicts = Vec::from_iter(verdicts);
        verdicts.sort_by_cached_key(|(member, _)| std::cmp::Reverse(harm(*member)));
        verdicts
    }

    /// Each link's wait, less twice the quickest answer between its zones: a long way also varies more.
    fn link_delays(&self, roster: &Roster, wait: impl Fn(&Samples) -> Option<Duration>) -> Links {
        let mut distances = BTreeMap::new();
        for (link, shortest) in self.links.iter().filter_map(|(link, it)| Some((link, it.shortest()?))) {
            let distance = distances.entry(zones(*link, roster)).or_insert(shortest);
            *distance = shortest.min(*distance);
        }
        let delay = |link, samples: &Samples| {
            Some(wait(samples)?.saturating_sub(2 * *distances.get(&zones(link, roster))?))
        };
        self.links.iter().filter_map(|(link, samples)| Some((*link, delay(*link, samples)?))).collect()
    }

    fn note_stalls(&self, roster: &Roster, stalls: &mut Stalls) {
        let longest = self.link_delays(roster, |samples| Some(samples.longest()));
        let mut stalled = unusual(&longest, roster, |wait, usual| wait >= 2 * usual);
        stalled.retain(|_, wait| *wait >= STALL);
        let mut held_up = self.own_delays(&longest);
        for (member, disk) in &self.disks {
            let held = held_up.entry(*member).or_default();
            *held = disk.longest().max(*held);
        }
        stalls.push(stalled, held_up);
    }

    /// For members with far more requests than others: the part of every wait that may be their own backlog.
    fn own_delays(&self, links: &Links) -> Delays {
        let mean = self.work.values().map(|work| work.requests).sum::<u64>() / self.work.len().max(1) as u64;
        let hot = self.work.iter().filter(|(_, work)| work.requests >= LIGHT_REQUESTS.max(HOT_BY * mean));
        let least = |member| {
            links.range((member, MemberId(0))..=(member, MemberId(u32::MAX))).map(|(_, delay)| *delay).min()
        };
        hot.filter_map(|(&member, _)| Some((member, least(member)?))).collect()
    }
}

fn zones((primary, follower): Link, roster: &Roster) -> (usize, usize) {
    let [first, second] = [primary, follower].map(|member| roster.members[&member].zone);
    (first.min(second), first.max(second))
}

/// The same links, with no delay on those that don't exceed the like of them between other members.
fn unusual(links: &Links, roster: &Roster, exceeds: fn(Duration, Duration) -> bool) -> Links {
    let mut routes: BTreeMap<_, Vec<(Duration, Link)>> = BTreeMap::new();
    for (&link, &delay) in links {
        routes.entry(zones(link, roster)).or_default().push((delay, link));
    }
    let mut unusual = Links::new();
    for mut route in routes.into_values() {
        route.sort_unstable();
        let (quicker, slower) = route.split_at(route.len().div_ceil(2));
        for &(delay, link) in &route {
            let is_apart = |other: &Link| [other.0, other.1].iter().all(|it| ![link.0, link.1].contains(it));
            let middling = quicker.iter().rev().chain(slower).find(|(_, other)| is_apart(other));
            let stands_out = middling.is_none_or(|(usual, _)| exceeds(delay, *usual));
            unusual.insert(link, if stands_out { delay } else { Duration::ZERO });
        }
    }
    unusual
}

fn is_far_above(delay: Duration, others: Duration) -> bool {
    delay >= (others * SLOW_BY).max(others + LEAST_EXCESS)
}

/// For each member, the delay between it and each sound partner, whichever of them leads, longest first.
fn partners(links: &Links, is_sound: impl Fn(MemberId) -> bool) -> BTreeMap<MemberId, Vec<Duration>> {
    let mut partners: BTreeMap<MemberId, Delays> = BTreeMap::new();
    for (&(primary, follower), &delay) in links {
        for (member, partner) in [(primary, follower), (follower, primary)] {
            if is_sound(partner) {
                let longest = partners.entry(member).or_default().entry(partner).or_default();
                *longest = delay.max(*longest);
            }
        }
    }
    let sorted = |delays: Delays| {
        let mut delays = Vec::from_iter(delays.into_values());
        delays.sort_unstable_by(|first, second| second.cmp(first));
        delays
    };
    partners.into_iter().map(|(member, delays)| (member, sorted(delays))).collect()
}

struct Court<'a> {
    work: &'a BTreeMap<MemberId, Work>,
    own_delays: Delays,
    roster: &'a Roster,
}

impl Court<'_> {
    /// Judges each member by its entry in `charges`, against the others' in `delays`.
    fn compare(&self, part: SlowPart, charges: &Delays, delays: &Delays) -> BTreeMap<MemberId, Verdict> {
        let mut ranked = Vec::from_iter(delays.iter().map(|(member, delay)| (*delay, *member)));
        ranked.retain(|(_, member)| !self.roster.members[member].is_sidelined);
        ranked.sort_unstable();
        let verdict = |member: MemberId, takes: Duration| {
            let exceeds = |others| match part {
                SlowPart::Disk | SlowPart::Answers => is_far_above(takes, others),
                SlowPart::Stalls => {
                    is_far_more_often(takes, others, self.roster.members[&member].is_sidelined)
                }
            };
            let others = || ranked.iter().filter(|(_, other)| *other != member);
            let zone = |member| self.roster.members[member].zone;
            let own_zone = self.roster.members[&member].zone;
            // The median is only a shortcut, which spares most members a pass over all the others.
            if !median(&ranked).is_some_and(exceeds)
                || !percentile(others()).is_some_and(exceeds)
                || !median(&Vec::from_iter(others().filter(|(_, it)| zone(it) == own_zone).copied()))
                    .is_none_or(exceeds)
            {
                return Verdict::Quick;
            }
            let work = |member: &MemberId| self.work.get(member).copied().unwrap_or_default();
            if work(&member).logged_bytes >= BULK_BYTES {
                return Verdict::Excused;
            }
            let as_busy = others().filter(|(_, other)| work(other).is_at_least_half_of(&work(&member)));
            let own_delay = self.own_delays.get(&member).copied().unwrap_or_default();
            match percentile(as_busy) {
                Some(others_take) if exceeds(others_take) && is_far_above(takes, own_delay) => {
                    Verdict::Slow(Slowness { part, takes, others_take })
                }
                _ => Verdict::Excused,
            }
        };
        charges.iter().map(|(&member, &takes)| (member, verdict(member, takes))).collect()
    }
}

fn median(ranked: &[(Duration, MemberId)]) -> Option<Duration> {
    ranked.get(ranked.len().saturating_sub(1) / 2).map(|(delay, _)| *delay)
}

fn percentile<'a>(ranked: impl Iterator<Item = &'a (Duration, MemberId)>) -> Option<Duration> {
    let delays = Vec::from_iter(ranked.map(|(delay, _)| *delay));
    (delays.len() >= WITNESSES).then(|| delays[delays.len() * OTHERS_PERCENTILE / 100])
}
