//! Tells the members that stay which shards the leavers' proofs will need read back, and when the drain will end.
//!
//! This only saves time. A proof names its exclusion itself, and a replica then reads whatever it hasn't yet.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::admin::Standing;
use ebb_protocol::control::Order;
use ebb_protocol::read_back::ReadBackOrder;
use ebb_protocol::{MemberId, Time};

use crate::copies::Copies;
use crate::facts::View;
use crate::{Action, SessionId};

const REVIEW_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct ReadBacks {
    next_review: Time,
    told: BTreeMap<MemberId, Told>,
}

struct Told {
    session: SessionId,
    order: ReadBackOrder,
    drain_left: Option<Duration>,
}

impl ReadBacks {
    pub fn review(&mut self, view: View, copies: &Copies, actions: &mut Vec<Action>) {
        if view.now < self.next_review {
            return;
        }
        let mut orders = orders(view);
        if orders.is_empty() && self.told.is_empty() {
            return;
        }
        self.next_review = view.now + REVIEW_INTERVAL;
        self.told.keys().for_each(|member| _ = orders.entry(*member).or_default());
        let drain_left = drain_left(view, copies);
        for (member, order) in orders {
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
            self.told.extend((!told.order.shards.is_empty()).then_some((member, told)));
        }
    }
}

fn orders(View { map, .. }: View) -> BTreeMap<MemberId, ReadBackOrder> {
    let mut held_by_exclusion = BTreeMap::new();
    for leaver in map.member_ids().filter(|member| map.standing(*member) != Some(Standing::Active)) {
        let held = held_by_exclusion
            .entry(map.exclusion_of(leaver))
            .or_insert_with(|| vec![false; map.shards.len()]);
        map.shards_held(leaver).into_iter().for_each(|shard| held[usize::from(shard.0)] = true);
    }
    let mut orders: BTreeMap<_, ReadBackOrder> = BTreeMap::new();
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

fn drain_left(view: View, copies: &Copies) -> Option<Duration> {
    let bytes: u64 =
        view.unfinished.iter().map(|shard| view.situation(*shard).bytes_left(copies.transfers())).sum();
    let seconds = if bytes == 0 { 0.0 } else { bytes as f64 / copies.traffic().copy_bytes_per_second };
    // A drain that stands still would give a longer time at each review.
    Duration::try_from_secs_f64(seconds)
        .ok()
        .filter(|left| *left < Duration::from_hours(1) && !view.map.policy.paused)
}

fn is_news(told: Option<Duration>, now: Option<Duration>) -> bool {
    told.zip(now).map_or(told != now, |(told, now)| told.abs_diff(now) > told / 4)
}
