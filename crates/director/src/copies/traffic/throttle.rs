//! Caps the copies into and out of a machine that can't keep up with its clients, while the others keep their rate.
//!
//! A write waits for all three replicas, so one such machine sets the tail of latency for every client. Its own pace
//! can't help much: that never falls far, since a member can't tell whether the others are as slow. The leader can.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use ebb_protocol::capacity::Purpose;
use ebb_protocol::control::HEARTBEAT_INTERVAL;
use ebb_protocol::{MemberId, Time};

use crate::copies::Copies;
use crate::facts::View;
use crate::situation::Situation;

/// A machine is behind if writes wait for it this many times as long as for the others, and `HARMLESS` longer.
const STANDS_OUT_BY: u32 = 2;
/// This much is enough for a host that is known to be short of processors.
const STARVED_STANDS_OUT_BY: f64 = 1.25;
/// One machine in this many may be behind. More are those that the drain keeps busy, such as all leavers.
const BEHIND_ONE_IN: usize = 5;
const HARMLESS: Duration = Duration::from_millis(5);
/// A hiccup shows in fewer reviews in a row.
const LASTING_REVIEWS: u32 = 4;
/// The caps, in parts of the average receiver's rate. The last is about what a leaver sends at most.
const FIRST_SHARE: f64 = 0.25;
const LEAST_SHARE: f64 = 1.0 / 16.0;
const LAST_SHARE: f64 = 2.0;
/// What each review does to the cap.
const STEP_DOWN: f64 = 0.7;
const STEP_UP: f64 = 1.15;
/// Under a lower cap, a source's copies would seem to be stuck.
const LEAST_BYTES_PER_SECOND: f64 = 2e6;

#[derive(Default)]
pub(super) struct Throttle {
    /// In how many reviews in a row each machine has been behind.
    behind: BTreeMap<IpAddr, u32>,
    shares: BTreeMap<IpAddr, f64>,
    /// The most members that have been receiving at once in this drain.
    most_receivers: usize,
    caps: BTreeMap<MemberId, u64>,
    reviewed_at: Time,
}

impl Throttle {
    /// In bytes a second, for each direction.
    pub fn cap(&self, member: MemberId) -> Option<u64> {
        self.caps.get(&member).copied()
    }

    /// `calm` is the tail of latency from before the drain, and `bytes_per_second` is the whole drain's rate.
    pub fn review(&mut self, view: View, calm: Duration, bytes_per_second: f64) {
        if view.now >= self.reviewed_at + HEARTBEAT_INTERVAL {
            self.reviewed_at = view.now;
            self.adjust_shares(machines_behind(view, calm), machines_with_gateways_behind(view));
            self.caps = self.caps_in_force(view, bytes_per_second);
        }
    }

    /// A gateway counts as behind only once that has lasted.
    fn adjust_shares(&mut self, mut behind: BTreeSet<IpAddr>, gateways: BTreeSet<IpAddr>) {
        behind.extend(&gateways);
        self.shares.retain(|machine, share| {
            *share = (*share * if behind.contains(machine) { STEP_DOWN } else { STEP_UP }).max(LEAST_SHARE);
            *share <= LAST_SHARE
        });
        self.behind.retain(|machine, _| behind.contains(machine));
        for machine in behind {
            let reviews = self.behind.entry(machine).or_default();
            *reviews += 1;
            if (*reviews >= LASTING_REVIEWS || gateways.contains(&machine))
                && !self.shares.contains_key(&machine)
            {
                tracing::info!("slowing the copies of {machine}, which doesn't keep up with its clients");
                self.shares.insert(machine, FIRST_SHARE);
            }
        }
    }

    /// The caps hold only while most receivers get on without those machines, so no drain waits long for a cap.
    fn caps_in_force(&mut self, view: View, bytes_per_second: f64) -> BTreeMap<MemberId, u64> {
        let share = |member| self.shares.get(&Copies::machine_of(view, member)?);
        let orders = view.unfinished.iter().flat_map(|shard| &view.map.shard(*shard).record.copies);
        let free = orders.clone().filter(|order| share(order.to).is_none() && share(order.from).is_none());
        let free_receivers = BTreeSet::from_iter(free.map(|order| order.to)).len();
        self.most_receivers = self.most_receivers.max(BTreeSet::from_iter(orders.map(|it| it.to)).len());
        if self.shares.is_empty() || 2 * free_receivers <= self.most_receivers {
            return BTreeMap::new();
        }
        let (usual, repairing) = (bytes_per_second / free_receivers as f64, in_a_repair(view));
        let members = view.roster.members.keys().filter(|member| !repairing.contains(member));
        members
            .filter_map(|it| Some((*it, (share(*it)? * usual).max(LEAST_BYTES_PER_SECOND) as u64)))
            .collect()
    }
}

/// The median keeps a slow primary from blaming its followers. A wait under `calm` is one that clients were used to.
fn machines_behind(view: View, calm: Duration) -> BTreeSet<IpAddr> {
    let mut machines: BTreeMap<IpAddr, Vec<Duration>> = BTreeMap::new();
    for (follower, wait) in view.health.waits_for_followers(view.now) {
        if let Some(machine) = Copies::machine_of(view, follower) {
            machines.entry(machine).or_default().push(wait);
        }
    }
    let mut waits = Vec::from_iter(machines.into_iter().map(|(machine, waits)| (machine, median(waits))));
    waits.sort_unstable_by_key(|(_, wait)| Reverse(*wait));
    let Some(&(_, usual)) = waits.get((waits.len() / BEHIND_ONE_IN).max(1)) else { return BTreeSet::new() };
    let limit = (usual * STANDS_OUT_BY).max(usual + HARMLESS).max(calm);
    // A relieved member leads nothing, so it may look sound, and it has no requests to set its own pace by.
    let starved = view.starvation.starved().chain(view.starvation.relieved());
    let starved = BTreeSet::from_iter(starved.filter_map(|it| Copies::machine_of(view, it)));
    let limit =
        |machine| if starved.contains(&machine) { usual.mul_f64(STARVED_STANDS_OUT_BY) } else { limit };
    waits.into_iter().filter(|(machine, wait)| *wait > limit(*machine)).map(|(machine, _)| machine).collect()
}

fn machines_with_gateways_behind(view: View) -> BTreeSet<IpAddr> {
    let members = view.roster.members.iter().filter(|(_, member)| view.gateways.is_behind(member.host));
    members.filter_map(|(member, _)| Copies::machine_of(view, *member)).collect()
}

/// The members that send a repair, receive one, or are about to. One that only takes the log that it missed, as a
/// sidelined member does all the time, needs no copy.
fn in_a_repair(view: View) -> BTreeSet<MemberId> {
    let shards = view.unfinished.iter().map(|shard| view.situation(*shard));
    let repairs = shards.filter(|situation| Purpose::of(situation.record) == Purpose::Repair);
    let ends = |it: Situation| {
        let orders = it.record.copies.iter().filter(|order| !it.is_returning(order.to));
        let targets = it.copy_targets().into_iter().filter(|to| !it.is_returning(*to));
        Vec::from_iter(orders.flat_map(|order| [order.to, order.from]).chain(targets))
    };
    repairs.flat_map(ends).collect()
}

/// The lower of the two middle values, or zero.
fn median(mut waits: Vec<Duration>) -> Duration {
    waits.sort_unstable();
    waits.get(waits.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}
