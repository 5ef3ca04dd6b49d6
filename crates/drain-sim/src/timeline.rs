//! What a drain had done by each moment, and what its machines could have done.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_model::World;
use ebb_protocol::{MemberId, Time};

use crate::machines::Machines;
use crate::resources::Resources;

/// The best rate is that of the best span of this length.
const SPAN: Duration = Duration::from_secs(2);

pub struct Timeline {
    pub sources: BTreeSet<MemberId>,
    pub receivers: BTreeSet<MemberId>,
    began: Time,
    moved_before: u64,
    looks: Vec<Look>,
    /// When each member was last seen with a copy arriving.
    receiving: BTreeMap<MemberId, Duration>,
}

#[derive(Clone, Copy, Default)]
struct Look {
    at: Duration,
    moved: u64,
    /// The bytes that the machines could have moved.
    possible: f64,
}

impl Timeline {
    /// The request was made at `began`, when `moved_before` bytes had been copied.
    pub fn new(
        (began, moved_before): (Time, u64),
        sources: BTreeSet<MemberId>,
        receivers: BTreeSet<MemberId>,
    ) -> Self {
        let looks = vec![Look::default()];
        Self { sources, receivers, began, moved_before, looks, receiving: BTreeMap::new() }
    }

    /// Returns the bytes moved so far.
    pub fn look(&mut self, world: &World<Machines>) -> u64 {
        let (at, last) = (world.now - self.began, self.last());
        let rate = Resources::unpaced(world).most_into(&self.receivers, &self.sources);
        let possible = last.possible + rate * (at - last.at).as_secs_f64();
        self.looks.push(Look { at, moved: world.totals.copied_bytes - self.moved_before, possible });
        self.receiving.extend(world.streams().iter().map(|stream| (stream.to, at)));
        self.last().moved
    }

    fn last(&self) -> Look {
        *self.looks.last().expect("it begins with one")
    }

    /// When so many bytes had moved.
    pub fn time_of(&self, bytes: u64) -> Duration {
        self.looks.iter().find(|look| look.moved >= bytes).map_or(self.last().at, |look| look.at)
    }

    /// The least time for so many bytes, on the machines as they were at each moment. One that is down gives nothing.
    pub fn roofline(&self, bytes: u64) -> Duration {
        let enough = self.looks.iter().find(|look| look.possible >= bytes as f64);
        let look = enough.copied().unwrap_or(self.last());
        look.at.mul_f64(bytes as f64 / look.possible.max(1.0))
    }

    /// The time for so many bytes at the drain's best rate.
    pub fn at_best_rate(&self, bytes: u64) -> Duration {
        let rate = |(index, first): (usize, &Look)| {
            let last = self.looks[index..].iter().find(|look| look.at >= first.at + SPAN);
            (last.copied().unwrap_or(self.last()).moved - first.moved) as f64 / SPAN.as_secs_f64()
        };
        Duration::from_secs_f64(bytes as f64 / self.looks.iter().enumerate().map(rate).fold(1.0, f64::max))
    }

    /// When half, 90% and all of the receivers had had their last byte.
    pub fn finishes(&self) -> [Duration; 3] {
        let mut ends = Vec::from_iter(self.receivers.iter().filter_map(|id| self.receiving.get(id).copied()));
        ends.sort_unstable();
        let end = |percent: usize| ends.get((ends.len() * percent).div_ceil(100).max(1) - 1).copied();
        [50, 90, 100].map(|percent| end(percent).unwrap_or_default())
    }
}
