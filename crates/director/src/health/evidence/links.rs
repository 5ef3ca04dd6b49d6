//! Lays slow links at a member, at a zone, or at neither end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::waits::{SlowPart, Slowness};
use ebb_protocol::{COPIES, MemberId, Time};

use super::{Evidence, Record};
use crate::health::thresholds::{
    HOLD_DOWN, LINKS_STAND_OUT_BY, LONG_WAIT, LONGEST_DISTANCE, MEMORY, PEAK_MEMORY, SCORE_MARGIN,
    WAIT_MARGIN, faded, is_significant, median, stands_out,
};
use crate::roster::Roster;

/// Each slow link, lower id first, with the ends for which distance doesn't explain it.
pub(super) type SlowLinks = BTreeMap<[MemberId; 2], BTreeMap<MemberId, Slowness>>;

/// How long each member's links have lately been slow in all, and how many it has.
pub(super) type LinkTroubles = BTreeMap<MemberId, (Duration, u32)>;

impl Evidence {
    /// Finds what the network alone takes to each member and zone.
    pub(super) fn measure_network(&mut self, now: Time, roster: &Roster) {
        let (mut quickest, mut routes) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (&primary, record) in &self.members {
            for (&follower, link) in record.links.iter().filter(|(_, it)| now < it.waits[0].0 + PEAK_MEMORY) {
                let Some(other) = self.members.get(&follower) else { continue };
                let disk = other.disk.map_or(Duration::ZERO, |it| it.mean);
                // An entry may have to wait out the sync before its own.
                let wait = link.mean.saturating_sub(2 * disk + other.load + record.load);
                for end in [primary, follower] {
                    let (least, links) = quickest.entry(end).or_insert((wait, 0));
                    (*least, *links) = (wait.min(*least), *links + 1);
                }
                let [near, far] = [primary, follower].map(|end| roster.members[&end].zone);
                routes.entry([near.min(far), near.max(far)]).or_default().push(wait);
            }
        }
        for (member, record) in &mut self.members {
            (record.quickest_link, record.timed_links) = quickest.get(member).copied().unwrap_or_default();
        }
        let routes =
            Vec::from_iter(routes.into_iter().filter_map(|(zones, waits)| Some((zones, median(waits)?))));
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        quickest
            .into_iter()
            .for_each(|(it, (wait, _))| zones.entry(roster.members[&it].zone).or_default().push(wait));
        let slow = |(zone, waits)| {
            let elsewhere = routes.iter().filter(|(zones, _)| !zones.contains(&zone));
            let (takes, others_take) = (median(waits)?, median(elsewhere.map(|(_, wait)| *wait).collect())?);
            let since = self.slow_zones.get(&zone).map_or(now, |(since, _)| *since);
            stands_out(takes, others_take, WAIT_MARGIN)
                .then_some((zone, (since, Slowness { part: SlowPart::Answers, takes, others_take })))
        };
        self.slow_zones = zones.into_iter().filter_map(slow).collect();
    }

    /// The zones in which most members are slow to reach from everywhere, be that a fault or distance.
    pub fn slow_zones(&self) -> impl Iterator<Item = (usize, Slowness)> {
        let lasting =
            self.slow_zones.iter().filter(|(_, (since, _))| self.reviewed_at >= *since + 2 * SCORE_MARGIN);
        lasting.map(|(zone, (_, slowness))| (*zone, *slowness))
    }

    /// A link is at fault itself if it makes up most of the trouble of both its ends.
    pub(super) fn find_bad_links(&mut self, now: Time, elapsed: Duration, slow: &SlowLinks) {
        self.link_scores.retain(|ends, score| {
            *score = faded(*score, elapsed, MEMORY);
            *score > WAIT_MARGIN && ends.iter().all(|end| self.members.contains_key(end))
        });
        self.bad_links.retain(|ends, (until, _)| now < *until && self.link_scores.contains_key(ends));
        let usual = median(self.members.values().map(|it| it.link_trouble).collect()).unwrap_or_default();
        for (ends, of_each_end) in slow {
            let score = *self.link_scores.entry(*ends).and_modify(|it| *it += elapsed).or_insert(elapsed);
            let is_sound =
                |end: &MemberId| 3 * score >= 2 * self.members[end].link_trouble && !self.is_saturated(*end);
            if let Some(slowness) = of_each_end
                .values()
                .next()
                .filter(|_| stands_out(score, usual, SCORE_MARGIN) && ends.iter().all(is_sound))
            {
                self.bad_links.insert(*ends, (now + HOLD_DOWN.0, *slowness));
            }
        }
    }

    pub fn bad_links(&self) -> impl Iterator<Item = ([MemberId; 2], Slowness)> {
        self.bad_links.iter().map(|(ends, (_, slowness))| (*ends, *slowness))
    }

    /// Notes the usual round trip that an earlier leader found, since a new one would take a slow zone for a distant one.
    pub fn note_distance(&mut self, member: MemberId, usual: Duration) {
        self.told_distances.insert(member, usual);
    }

    /// The wait that the member's place explains, where its zone has no quicker member to go by.
    fn distance(&self, member: MemberId, zone: usize) -> Option<Duration> {
        let most = self.told_distances.get(&member).copied().unwrap_or(LONGEST_DISTANCE);
        Some(most.min(*self.quickest.get(&(member, zone))?))
    }

    /// A slow link is laid at the end that has clearly more of them, so one bad link is neither end's fault. A
    /// sidelined member may have only one, and gets no benefit of the doubt. A saturated end is never blamed.
    pub(super) fn slow_networks(
        &mut self,
        elapsed: Duration,
        slow_links: &SlowLinks,
        is_sidelined: impl Fn(MemberId) -> bool,
    ) -> BTreeMap<MemberId, Slowness> {
        for ends in slow_links.keys() {
            *self.trouble_by_link.entry(*ends).or_default() += elapsed;
            ends.iter().for_each(|end| self.members.entry(*end).or_default().link_trouble += elapsed);
        }
        let troubled = if slow_links.is_empty() { BTreeSet::new() } else { self.unusually_troubled() };
        let mut slow = BTreeMap::new();
        for (ends, of_each_end) in slow_links {
            let mut ends = *ends;
            let trouble = |end: &MemberId| self.members[end].link_trouble;
            ends.sort_by_key(trouble);
            let suspect = match 2 * trouble(&ends[1]) > 3 * trouble(&ends[0]) {
                true => Some(ends[1]),
                false if ends.iter().any(|end| self.is_saturated(*end)) => None,
                false => ends.into_iter().rev().find(|end| is_sidelined(*end)),
            };
            let suspect =
                self.end_with_no_quick_link(ends).or(suspect.filter(|suspect| troubled.contains(suspect)));
            let suspect = suspect.filter(|suspect| !self.is_saturated(*suspect));
            slow.extend(suspect.and_then(|suspect| Some((suspect, *of_each_end.get(&suspect)?))));
        }
        slow
    }

    /// The end of a link whose quickest link is far slower than the other end's. This needs no comparison with the
    /// cluster, in which several slow members make every member's trouble large.
    fn end_with_no_quick_link(&self, mut ends: [MemberId; 2]) -> Option<MemberId> {
        ends.sort_by_key(|end| self.members[end].quickest_link);
        let [quick, slow] = ends.map(|end| &self.members[&end]);
        (slow.timed_links > 1 && stands_out(slow.quickest_link, quick.quickest_link, LONG_WAIT))
            .then_some(ends[1])
    }

    /// The members whose links are each slow more often than the median member's. On a network that is bad all over,
    /// the member with the most links would otherwise be blamed for every one of them.
    ///
    /// In a small cluster, the two worst members are an end of half the links of any other. So for them it will also do
    /// to stand out from the links that neither has.
    fn unusually_troubled(&self) -> BTreeSet<MemberId> {
        let troubles = self.link_troubles().into_iter();
        let mut each = Vec::from_iter(troubles.map(|(member, (trouble, links))| (trouble / links, member)));
        each.sort_unstable();
        let usual = median(each.iter().map(|(trouble, _)| *trouble).collect()).unwrap_or_default();
        let worst = Vec::from_iter(each.iter().skip(COPIES).rev().take(2).map(|(_, member)| *member));
        let (trouble, links) = self.trouble_apart_from(|member| worst.contains(member));
        let elsewhere = trouble.checked_div(links).unwrap_or(usual).min(usual);
        let is_unusual = |(trouble, member): &(Duration, MemberId)| {
            *trouble > if worst.contains(member) { elsewhere } else { usual }.mul_f64(LINKS_STAND_OUT_BY)
        };
        each.into_iter().filter(is_unusual).map(|(_, member)| member).collect()
    }

    /// The trouble and the number of the links that have no suspect at either end.
    fn trouble_apart_from(&self, is_suspect: impl Fn(&MemberId) -> bool) -> (Duration, u32) {
        let troubles = self.trouble_by_link.iter().filter(|(ends, _)| !ends.iter().any(&is_suspect));
        let primaries = self.members.iter().filter(|(primary, _)| !is_suspect(primary));
        let links = primaries.flat_map(|(_, it)| it.links.keys()).filter(|follower| !is_suspect(follower));
        (troubles.map(|(_, trouble)| *trouble).sum(), links.count() as u32)
    }

    /// The same for the links outside a zone, less those of one more member, which may be as bad.
    pub(super) fn trouble_outside(
        &self,
        zone: usize,
        roster: &Roster,
        troubles: &LinkTroubles,
    ) -> (Duration, u32) {
        let is_near = |it: &MemberId| roster.get(*it).is_some_and(|it| it.zone == zone);
        let worst = troubles.keys().filter(|it| !is_near(it)).max_by_key(|it| troubles[it]);
        self.trouble_apart_from(|it| is_near(it) || worst == Some(it))
    }

    /// Whether stalls that fall on all links alike could have given the member its share of them.
    pub(super) fn may_be_unlucky(
        &self,
        member: MemberId,
        troubles: &LinkTroubles,
        elsewhere: (Duration, u32),
    ) -> bool {
        let usual = || median(troubles.values().map(|(trouble, links)| *trouble / *links).collect());
        let stands_out = |(trouble, links): (Duration, u32)| {
            trouble / links > usual().unwrap_or_default().mul_f64(LINKS_STAND_OUT_BY)
        };
        self.least_round_trip(member) <= WAIT_MARGIN
            && troubles.get(&member).is_some_and(|own| !is_significant(*own, elsewhere, stands_out(*own)))
    }

    pub(super) fn link_troubles(&self) -> LinkTroubles {
        let mut links = BTreeMap::<MemberId, u32>::new();
        for (primary, record) in &self.members {
            for end in record.links.keys().flat_map(|follower| [primary, follower]) {
                *links.entry(*end).or_default() += 1;
            }
        }
        let each = |(member, links)| Some((member, (self.members.get(&member)?.link_trouble, links)));
        links.into_iter().filter_map(each).collect()
    }

    /// Links whose waits neither a disk nor load explains.
    pub(super) fn slow_links(&self, now: Time, roster: &Roster) -> SlowLinks {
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
                    let [near, far] = [end, partner].map(|it| roster.members[&it].zone);
                    let of_mates =
                        routes.usual_wait(end, partner).filter(|_| !self.slow_zones.contains_key(&near));
                    let Some(others_take) = of_mates.or_else(|| self.distance(end, far)) else { continue };
                    if stands_out(takes, others_take.max(explained), WAIT_MARGIN) {
                        let ends = slow.entry([end.min(partner), end.max(partner)]).or_default();
                        ends.insert(end, Slowness { part: SlowPart::Answers, takes, others_take });
                    }
                }
            }
        }
        slow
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
