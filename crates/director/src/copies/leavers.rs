//! Whether the leavers hold a drain back, and which of them have most left to send.
//!
//! Leavers that are fewer than their receivers may be the limit, by their links or disks. Or the receivers may be, and then
//! each byte that one of them sends slows the drain. Rates alone can't tell which, so a few copies always come from
//! replicas that stay. If those are quicker than the leavers' copies to the same receivers, more follow.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::map::CopyOrder;
use ebb_protocol::{MemberId, Time};

use super::Copies;
use crate::facts::View;

const MEMORY_SECONDS: f64 = 4.0;
/// Streams differ by this factor for other reasons, such as their pairs of machines.
const LEAST_GAIN: f64 = 1.3;
/// A receiver gets this many more streams from members that stay, for each 1 by which their gain exceeds that.
const STREAMS_PER_GAIN: f64 = 3.0;
/// The streams that the average receiver has from members that stay, at least and at most.
const HELPING_STREAMS: (f64, f64) = (0.1, 3.0);
/// Backlogs change slowly, and a count goes through every shard.
const COUNT_INTERVAL: Duration = Duration::from_secs(1);
/// A leaver's backlog changes the cost of its copies by this factor at most, either way.
const MOST_WEIGHT: f64 = 4.0;

#[derive(Default)]
pub(super) struct Leavers {
    /// What has lately come from members that stay.
    got: f64,
    /// What those streams would have brought, if each had been as quick as its receiver's streams from leavers.
    due: f64,
    /// What each has yet to send if nobody helps it, in parts of the mean.
    backlogs: BTreeMap<MemberId, f64>,
    next_count: Time,
}

impl Leavers {
    /// Takes the bytes that each stream has moved in so many seconds.
    pub fn compare(&mut self, view: View, moved: &[(CopyOrder, f64)], seconds: f64) {
        let (from_leavers, others): (Vec<_>, Vec<_>) =
            moved.iter().partition(|(order, _)| view.roster.is(order.from, |it| it.is_leaving()));
        let mut received: BTreeMap<MemberId, (f64, f64)> = BTreeMap::new();
        for &(order, bytes) in from_leavers {
            let (total, streams) = received.entry(order.to).or_default();
            (*total, *streams) = (*total + bytes, *streams + 1.0);
        }
        let kept = (-seconds / MEMORY_SECONDS).exp();
        (self.got, self.due) = (self.got * kept, self.due * kept);
        for &(order, bytes) in others {
            if let Some((total, streams)) = received.get(&order.to) {
                (self.got, self.due) = (self.got + bytes, self.due + total / streams);
            }
        }
    }

    fn gain(&self) -> f64 {
        if self.due > 0.0 { self.got / self.due } else { 0.0 }
    }

    pub fn are_the_limit(&self) -> bool {
        self.gain() > LEAST_GAIN
    }

    /// How many streams the average receiver may have from members that stay.
    pub fn helping_streams(&self) -> f64 {
        ((self.gain() - LEAST_GAIN) * STREAMS_PER_GAIN).clamp(HELPING_STREAMS.0, HELPING_STREAMS.1)
    }

    /// A leaver with more left gets more of the receivers' streams, so that all leavers end together.
    pub fn weight(&self, leaver: MemberId) -> f64 {
        self.backlogs.get(&leaver).map_or(1.0, |it| it.clamp(1.0 / MOST_WEIGHT, MOST_WEIGHT))
    }
}

impl Copies {
    pub(super) fn count_backlogs_of_leavers(&mut self, view: View) {
        if view.now < self.leavers.next_count {
            return;
        }
        let running = self
            .queue
            .running()
            .map(|(shard, order)| (order.from, self.transfers.bytes_left(view.situation(shard), order)));
        let waiting = self.queue.by_shard.iter().flat_map(|(shard, copies)| {
            let situation = view.situation(*shard);
            copies
                .iter()
                .filter_map(move |(to, _)| Some((situation.replaced_by(*to)?, situation.known.bytes)))
        });
        let mut backlogs: BTreeMap<MemberId, f64> = BTreeMap::new();
        for (from, bytes) in
            running.chain(waiting).filter(|(from, _)| view.roster.is(*from, |it| it.is_leaving()))
        {
            *backlogs.entry(from).or_default() += bytes as f64;
        }
        let mean = (backlogs.values().sum::<f64>() / backlogs.len().max(1) as f64).max(1.0);
        backlogs.values_mut().for_each(|bytes| *bytes /= mean);
        (self.leavers.backlogs, self.leavers.next_count) = (backlogs, view.now + COUNT_INTERVAL);
    }
}
