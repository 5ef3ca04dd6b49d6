//! Tells the members that stay which shards the leavers' proofs will need read back, and when the drain will end. It
//! also foresees how long that reading will take.
//!
//! This only saves time. A proof names its exclusion itself, and a replica then reads whatever it hasn't yet.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::Standing;
use ebb_protocol::control::Order;
use ebb_protocol::copy::CopyStage;
use ebb_protocol::read_back::{ReadBackForecast, ReadBackOrder};
use ebb_protocol::{COPIES, MemberId, Time};

use crate::copies::Copies;
use crate::facts::View;
use crate::renewals::Renewals;
use crate::situation::Situation;
use crate::{Action, SessionId};

const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// A review goes through every shard.
const LEAST_INTERVAL_PER_SHARD: Duration = Duration::from_micros(100);
/// A drain's rate is taken to be at least this for each machine that reads, until it has had time to show.
const FIRST_RATE: (u64, Duration) = (400 << 20, Duration::from_millis(750));
/// The speed of reading that is assumed until some member has measured its disk.
const ASSUMED_READ_RATE: u64 = 500 << 20;
/// Each waits for one piece at a time.
const READERS_THAT_FILL_A_DISK: f64 = 2.0;

#[derive(Default)]
pub(crate) struct ReadBacks {
    next_review: Time,
    told: BTreeMap<MemberId, Told>,
    began: Time,
    pub forecast: ReadBackForecast,
}

struct Told {
    session: SessionId,
    order: ReadBackOrder,
    drain_left: Option<Duration>,
}

impl ReadBacks {
    pub fn review(&mut self, view: View, copies: &Copies, renewals: &Renewals, actions: &mut Vec<Action>) {
        if view.now < self.next_review || !renewals.are_named(view.map) {
            return;
        }
        let mut orders = orders(view, renewals);
        if orders.is_empty() && self.told.is_empty() {
            return;
        }
        self.next_review =
            view.now + REVIEW_INTERVAL.max(LEAST_INTERVAL_PER_SHARD * view.shards.len() as u32);
        if self.told.is_empty() {
            self.began = view.now;
        }
        let unread = unread_bytes(view, copies, &orders);
        let machines = BTreeSet::from_iter(unread.keys().map(|member| Copies::machine_of(view, *member)));
        let first_rate =
            machines.len() as u64 * view.map.policy.drain_rate.unwrap_or(u64::MAX).min(FIRST_RATE.0);
        let drain_left =
            drain_left(view, copies, if view.now < self.began + FIRST_RATE.1 { first_rate } else { 0 });
        self.forecast = forecast(view, &unread, |_, reading| reading);
        self.told.keys().for_each(|member| _ = orders.entry(*member).or_default());
        let lacks_room = !copies.short_of_space().is_empty()
            || view.map.shards.iter().any(|shard| shard.home.len() < COPIES);
        for (member, mut order) in orders {
            order.defers_compactions = !order.exclusions.is_empty() && !lacks_room && !view.map.policy.paused;
            let told = self.told.remove(&member);
            let Some(session) = view.roster.session(member).map(|session| session.id) else { continue };
            let nothing = Told { session, order: ReadBackOrder::default(), drain_left: None };
            let mut told = told.filter(|told| told.session == session).unwrap_or(nothing);
            if is_news(told.drain_left, drain_left) {
                told.drain_left = drain_left;
                actions.push(Action::Send { session, order: Order::DrainLeft(drain_left) });
            }
            if told.order != order {
                told.order = order.clone();
                actions.push(Action::Send { session, order: Order::ReadBack(order) });
            }
            self.told.extend((!told.order.exclusions.is_empty()).then_some((member, told)));
        }
    }
}

fn orders(View { map, .. }: View, renewals: &Renewals) -> BTreeMap<MemberId, ReadBackOrder> {
    let (mut held_by_exclusion, mut orders) = (BTreeMap::new(), BTreeMap::<_, ReadBackOrder>::new());
    for leaver in map.member_ids().filter(|member| map.standing(*member) != Some(Standing::Active)) {
        let exclusion = renewals.exclusion_of(map, leaver);
        orders.entry(leaver).or_default().exclusions.insert(exclusion);
        let held = held_by_exclusion.entry(exclusion).or_insert_with(|| vec![false; map.shards.len()]);
        map.shards_held(leaver).into_iter().for_each(|shard| held[usize::from(shard.0)] = true);
    }
    for (exclusion, held) in held_by_exclusion {
        for (shard, _) in map.shards.iter().zip(held).filter(|(_, is_held)| *is_held) {
            for member in shard.home.iter().filter(|member| map.standing(**member) == Some(Standing::Active))
            {
                let order = orders.entry(*member).or_default();
                order.exclusions.insert(exclusion);
                order.shards.insert(shard.record.id, exclusion);
            }
        }
    }
    orders
}

/// What each member has yet to read, of the tables that it has and of those that are on their way.
fn unread_bytes(
    view: View,
    copies: &Copies,
    orders: &BTreeMap<MemberId, ReadBackOrder>,
) -> BTreeMap<MemberId, u64> {
    let unread = |(&member, order): (&MemberId, &ReadBackOrder)| {
        let is_awaited = |situation: &Situation| {
            let copy = situation.record.copies.iter().find(|copy| copy.to == member);
            !situation.is_full_replica(member)
                && copy.is_none_or(|copy| copies.transfers().stage(*situation, *copy) < CopyStage::CatchingUp)
        };
        let awaited = order.shards.keys().map(|shard| view.situation(*shard)).filter(is_awaited);
        let here = view.roster.session(member).map_or(0, |session| session.read_back.table_bytes);
        (member, here + awaited.map(|situation| situation.known.bytes).sum::<u64>())
    };
    orders.iter().filter(|(_, order)| !order.shards.is_empty()).map(unread).collect()
}

/// Forecasts the reading for a removal that hasn't begun. Members then know their speeds from the scrub, in which each
/// had its disk to itself.
pub(crate) fn preview(view: View, unread: &BTreeMap<MemberId, u64>) -> ReadBackForecast {
    let disk_of = |member: MemberId| view.roster.get(member).and_then(|it| it.disk).map(|disk| disk.id);
    let mut readers = BTreeMap::new();
    unread
        .keys()
        .filter_map(|member| disk_of(*member))
        .for_each(|disk| *readers.entry(disk).or_insert(0.0) += 1.0);
    forecast(view, unread, |member, reading| {
        reading * disk_of(member).map_or(1.0, |disk| (readers[&disk] / READERS_THAT_FILL_A_DISK).max(1.0))
    })
}

/// `stretch` turns the seconds that a member would read for at its measured speed into those that it will need.
fn forecast(
    view: View,
    unread: &BTreeMap<MemberId, u64>,
    stretch: impl Fn(MemberId, f64) -> f64,
) -> ReadBackForecast {
    let report = |member| view.roster.session(member).map(|session| session.read_back).unwrap_or_default();
    let speeds = view.roster.members.keys().map(|member| report(*member).bytes_per_second);
    let mut speeds = Vec::from_iter(speeds.filter(|speed| *speed > 0));
    speeds.sort_unstable();
    let usual = speeds.get(speeds.len() / 2).copied().unwrap_or(ASSUMED_READ_RATE);
    let mut forecast = ReadBackForecast::default();
    for (&member, &bytes) in unread {
        let report = report(member);
        let speed = if report.bytes_per_second > 0 { report.bytes_per_second } else { usual } as f64;
        forecast.bytes += bytes;
        forecast.tables = forecast.tables.max(Duration::from_secs_f64(stretch(member, bytes as f64 / speed)));
        forecast.logs = forecast.logs.max(Duration::from_secs_f64(report.log_bytes as f64 / speed));
    }
    forecast
}

fn drain_left(view: View, copies: &Copies, least_rate: u64) -> Option<Duration> {
    let bytes: u64 =
        view.unfinished.iter().map(|shard| view.situation(*shard).bytes_left(copies.transfers())).sum();
    let rate = copies.traffic().copy_bytes_per_second.max(least_rate as f64);
    let seconds = if bytes == 0 { 0.0 } else { bytes as f64 / rate };
    // A drain that stands still would give a longer time at each review.
    Duration::try_from_secs_f64(seconds)
        .ok()
        .filter(|left| *left < Duration::from_hours(1) && !view.map.policy.paused)
}

fn is_news(told: Option<Duration>, now: Option<Duration>) -> bool {
    told.zip(now).map_or(told != now, |(told, now)| told.abs_diff(now) > told / 4)
}
