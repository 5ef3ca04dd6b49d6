//! Machines that lose part of their speed in mid-drain, as when a host withholds processors from its guests.

use std::collections::BTreeSet;

use clap::{Args, ValueEnum};
use ebb_protocol::MemberId;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Part {
    Processors,
    Link,
    Disk,
}

#[derive(Clone, Copy, Debug, Args)]
pub struct Slowing {
    /// Slow this share of the receivers, and of the sources, in mid-drain
    #[arg(long, default_value_t = 0.0, default_value_if("real", "true", "0.1"))]
    pub slow_share: f64,
    /// Slow this many receivers more
    #[arg(long, default_value_t = 0)]
    pub slow_receivers: usize,
    /// Slow this many sources more. In a shrink those are leavers
    #[arg(long, default_value_t = 0)]
    pub slow_sources: usize,
    /// What they lose. A link or disk with no cap is taken to have been as quick as its machine
    #[arg(long, value_enum, default_value_t = Part::Processors)]
    pub slow_part: Part,
    /// The share of it that is left to copies [default: 0.4 of the processors, a third of a link or disk]
    #[arg(long, default_value_if("real", "true", "0.2"))]
    pub slow_to: Option<f64>,
    /// The share of the bytes that has moved by then
    #[arg(long, default_value_t = 0.3, default_value_if("real", "true", "0.55"))]
    pub slow_at: f64,
    /// They recover after this many seconds [default: never]
    #[arg(long)]
    pub slow_for: Option<f64>,
}

impl Slowing {
    /// The choice has its own random numbers, so that a seed slows the same machines whatever the leader does.
    pub fn choose(
        self,
        seed: u64,
        sources: &BTreeSet<MemberId>,
        receivers: &BTreeSet<MemberId>,
    ) -> Vec<MemberId> {
        let random = &mut StdRng::seed_from_u64(seed);
        let groups = [(receivers.clone(), self.slow_receivers), (sources - receivers, self.slow_sources)];
        let choose = |(members, more): (BTreeSet<MemberId>, usize)| {
            let count = (members.len() as f64 * self.slow_share).round() as usize + more;
            members.into_iter().choose_multiple(random, count)
        };
        groups.into_iter().flat_map(choose).collect()
    }

    /// The share of this part that a slowed machine has left. `None` if it loses another part.
    pub fn left_of(self, part: Part) -> Option<f64> {
        let usual = if part == Part::Processors { 0.4 } else { 1.0 / 3.0 };
        (part == self.slow_part).then_some(self.slow_to.unwrap_or(usual))
    }
}
