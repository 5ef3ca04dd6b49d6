//! How fast each copy, receiver and source has been in this drain. It is all measured from receivers' reports.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ebb_protocol::copy::{InFlight, USUAL_STREAMS};
use ebb_protocol::map::CopyOrder;
use ebb_protocol::{MemberId, ShardId, Time};

use super::intake::Intake;
use crate::starvation::median;

/// A rate is an average over about this long, and is believed after half of it.
const MEMORY: Duration = Duration::from_secs(4);
/// A source is at its limit if its copies get less than this share of what their receivers' copies get on average.
const LIMITED_BELOW: f64 = 0.7;

/// A copy that is slower than the usual one by more than this is only held up, or is about to be moved.
const SLOWEST_BELIEVED: f64 = 2.0;

/// A receiver that is still the latest after this many rounds of reassignment can't pass its copies on.
const ROUNDS_TO_BELIEVE: usize = 6;

/// How many copies a source is taken to send at the usual speed, until it is found at its limit.
pub(super) const USUAL_ROOM: f64 = 6.0;
/// It takes a source that is this many times as quick to put the same rows on two replicas in a planned move.
pub(super) const FAR_QUICKER: f64 = 3.0;

/// A receiver makes headway at this part of the median one's best speed. It is twice the throttle's lowest cap.
const HEADWAY: f64 = 1.0 / 8.0;
/// Copies at under twice the throttle's least rate slow no sound disk, however slow the others are.
const LEAST_HEADWAY_BYTES_PER_SECOND: f64 = 4e6;

#[derive(Clone, Copy, Default)]
struct Meter {
    bytes: f64,
    seconds: f64,
    /// The highest rate so far.
    best: f64,
}

impl Meter {
    fn add(&mut self, bytes: f64, seconds: f64) {
        let kept = (-seconds / MEMORY.as_secs_f64()).exp();
        (self.bytes, self.seconds) = (self.bytes * kept + bytes, self.seconds * kept + seconds);
        self.best = self.best.max(self.rate().unwrap_or(0.0));
    }

    fn rate(&self) -> Option<f64> {
        (self.seconds >= MEMORY.as_secs_f64() * 0.4).then(|| (self.bytes / self.seconds).max(1.0))
    }
}

struct Stream {
    from: MemberId,
    bytes_left: u64,
    meter: Meter,
}

#[derive(Default)]
struct Source {
    sent: Meter,
    /// What its copies would have got if each were as quick as its receiver's average.
    due: Meter,
    limit: Option<f64>,
}

impl Source {
    fn holds_copies_back(&self) -> bool {
        self.sent.rate().zip(self.due.rate()).is_some_and(|(sent, due)| sent < due * LIMITED_BELOW)
    }
}

#[derive(Default)]
pub(crate) struct Speeds {
    /// What was measured under one `drainRate` says nothing about another.
    pub cap: Option<u64>,
    sampled_at: Time,
    streams: BTreeMap<(ShardId, MemberId), Stream>,
    begun: BTreeMap<ShardId, BTreeSet<MemberId>>,
    receivers: BTreeMap<MemberId, Meter>,
    intakes: BTreeMap<MemberId, Intake>,
    sources: BTreeMap<MemberId, Source>,
    /// What the drain has left, if all receivers end together.
    pub seconds_left: f64,
    /// The speed of the average stream.
    usual: Meter,
    /// The seconds that the latest receiver had left, in each of the last rounds.
    latest_receivers: VecDeque<f64>,
}

impl Speeds {
    pub fn under(cap: Option<u64>) -> Self {
        Self { cap, ..Self::default() }
    }

    /// Takes each copy that is shipping, with the bytes that it has left. `has_arrived` is asked about those that were.
    /// Returns the bytes that each has moved, and in how many seconds.
    pub fn sample(
        &mut self,
        now: Time,
        shipping: impl Iterator<Item = (ShardId, CopyOrder, u64)>,
        has_arrived: impl Fn(ShardId, MemberId) -> bool,
        awaits_offer: impl Fn(ShardId, CopyOrder) -> bool,
    ) -> (Vec<(CopyOrder, f64)>, f64) {
        let seconds = (now - std::mem::replace(&mut self.sampled_at, now)).as_secs_f64();
        let mut earlier = std::mem::take(&mut self.streams);
        let mut moved = Vec::new();
        for (shard, CopyOrder { to, from }, bytes_left) in shipping {
            self.begun.entry(shard).or_default().insert(to);
            let mut meter = Meter::default();
            if let Some(stream) = earlier.remove(&(shard, to)).filter(|stream| stream.from == from) {
                let bytes = stream.bytes_left.saturating_sub(bytes_left) as f64;
                // The wait says nothing of how fast the bytes will cross, and any other source must trim as well.
                if !awaits_offer(shard, CopyOrder { to, from }) {
                    meter = stream.meter;
                    meter.add(bytes, seconds);
                }
                moved.push((CopyOrder { to, from }, bytes));
            }
            self.streams.insert((shard, to), Stream { from, bytes_left, meter });
        }
        let ended = earlier.into_iter().filter(|((shard, to), _)| has_arrived(*shard, *to));
        moved.extend(ended.map(|((_, to), it)| (CopyOrder { to, from: it.from }, it.bytes_left as f64)));
        if !moved.is_empty() {
            self.add(&moved, seconds);
        }
        (moved, seconds)
    }

    fn add(&mut self, moved: &[(CopyOrder, f64)], seconds: f64) {
        self.usual.add(moved.iter().map(|(_, bytes)| bytes).sum::<f64>() / moved.len() as f64, seconds);
        let mut received: BTreeMap<MemberId, (f64, f64)> = BTreeMap::new();
        for (order, bytes) in moved {
            let (total, streams) = received.entry(order.to).or_default();
            (*total, *streams) = (*total + bytes, *streams + 1.0);
        }
        let mut sent: BTreeMap<MemberId, (f64, f64)> = BTreeMap::new();
        for (order, bytes) in moved {
            let ((total, due), (all, streams)) = (sent.entry(order.from).or_default(), received[&order.to]);
            (*total, *due) = (*total + bytes, *due + all / streams);
        }
        let mut kept_busy: BTreeMap<MemberId, usize> = BTreeMap::new();
        for (order, _) in moved {
            let keeps_up = self.sources.get(&order.from).is_none_or(|it| !it.holds_copies_back());
            *kept_busy.entry(order.to).or_default() += usize::from(keeps_up);
        }
        for (member, (bytes, _)) in received {
            self.intakes.entry(member).or_default().add(
                bytes,
                seconds,
                kept_busy[&member],
                self.seconds_left,
            );
            self.receivers.entry(member).or_default().add(bytes, seconds);
        }
        for (member, (bytes, due)) in sent {
            let source = self.sources.entry(member).or_default();
            source.sent.add(bytes, seconds);
            source.due.add(due, seconds);
            if let (Some(sent), Some(due)) = (source.sent.rate(), source.due.rate()) {
                source.limit =
                    if sent < due * LIMITED_BELOW { Some(sent) } else { source.limit.map(|it| it.max(sent)) };
            }
        }
    }

    /// Every member that has begun a copy of the shard.
    pub fn receivers_so_far(&self, shard: ShardId) -> impl Iterator<Item = MemberId> {
        self.begun.get(&shard).into_iter().flatten().copied()
    }

    /// Bytes a second, like the next three.
    pub fn of_copy(&self, shard: ShardId, to: MemberId) -> Option<f64> {
        self.streams.get(&(shard, to))?.meter.rate()
    }

    pub fn of_receiver(&self, member: MemberId) -> Option<f64> {
        self.receivers.get(&member)?.rate()
    }

    /// Whether copies are crossing to the member, and not far more slowly than to the others. A lone receiver can't show that.
    pub fn makes_headway(&self, member: MemberId) -> bool {
        let others = self.receivers.iter().filter(|(other, it)| **other != member && it.best > 0.0);
        let usual = median(others.map(|(_, it)| it.best).collect());
        self.streams.keys().any(|(_, to)| *to == member)
            && self
                .of_receiver(member)
                .zip(usual)
                .is_some_and(|(own, usual)| own >= LEAST_HEADWAY_BYTES_PER_SECOND.max(usual * HEADWAY))
    }

    /// What the member could take now, if it had copies enough.
    pub fn intake_of(&self, member: MemberId) -> Option<f64> {
        self.of_receiver(member).and(self.intakes.get(&member)).map(Intake::bytes_per_second)
    }

    /// The best speed that the average stream has had, since the copies that are left at the end are the slow ones.
    pub fn of_usual_copy(&self) -> Option<f64> {
        self.usual.rate().map(|_| self.usual.best)
    }

    pub fn note_latest_receiver(&mut self, seconds: f64) {
        self.latest_receivers.resize(ROUNDS_TO_BELIEVE, 0.0);
        self.latest_receivers.pop_front();
        self.latest_receivers.push_back(seconds);
    }

    pub fn in_flight(&self) -> Option<InFlight> {
        let usual = self.usual.rate()?;
        // The last copies will be fewer than these, and quicker.
        let receivers = BTreeSet::from_iter(self.streams.keys().map(|(_, to)| to)).len();
        let share = ((receivers * USUAL_STREAMS) as f64 / self.streams.len().max(1) as f64).min(1.0);
        let seconds = |it: &Stream| {
            it.bytes_left as f64 / it.meter.rate().unwrap_or(usual).max(usual / SLOWEST_BELIEVED)
        };
        let longest =
            Duration::try_from_secs_f64(self.streams.values().map(seconds).fold(0.0, f64::max) * share)
                .ok()?;
        let latest_receiver = Duration::try_from_secs_f64(
            self.latest_receivers.iter().copied().reduce(f64::min).unwrap_or(0.0),
        )
        .ok()?;
        Some(InFlight {
            receivers,
            bytes_left: (self.streams.values().map(|it| it.bytes_left).sum::<u64>() as f64 * share) as u64,
            longest,
            latest_receiver,
        })
    }

    /// Whether nothing that it has sent shows that it can do better than this, in bytes a second.
    pub fn has_only_sent_below(&self, member: MemberId, rate: f64) -> bool {
        self.sources.get(&member).is_none_or(|it| it.sent.best < rate)
    }

    /// Whether `member` is a far quicker source than the other.
    pub fn is_far_quicker(&self, member: MemberId, than: MemberId) -> bool {
        let Some(limit) = self.sources.get(&than).and_then(|slow| slow.limit) else { return false };
        self.sources.get(&member).and_then(|it| it.sent.rate()) > Some(limit * FAR_QUICKER)
            || self.room_to_send(member) > self.room_to_send(than) * FAR_QUICKER
    }

    /// How many copies the member can send at the usual speed.
    pub fn room_to_send(&self, member: MemberId) -> f64 {
        let limit = self.sources.get(&member).and_then(|source| source.limit).zip(self.of_usual_copy());
        limit.map_or(f64::MAX, |(limit, usual)| limit / usual).min(USUAL_ROOM)
    }
}
