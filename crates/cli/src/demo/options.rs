//! The flags of `ebb demo`, and the sizes that follow from them.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use ebb_api::{ClusterSpec, DrainRate, Error, Period, Size};
use ebb_check::{Mix, Pace, Workload};

use crate::flags::{skew, value_size, zone_counts};

/// A drain of less than this is over too soon to be caught halfway, unless it is slowed down.
const BRIEF_DRAIN_BYTES: u64 = 1 << 30;
const SLOWED_DRAIN_SECONDS: u64 = 6;
/// Roughly what a key takes on disk, however small its value.
const LEAST_ROW_BYTES: u64 = 32;

#[derive(Clone, Parser)]
pub struct Options {
    /// Members before the shrink
    #[arg(long, default_value_t = 15, value_name = "N")]
    pub members: u32,
    /// Members after it [default: three fifths, and at least 5]
    #[arg(long, value_name = "N")]
    pub to: Option<u32>,
    /// Values to write first, not counting replicas
    #[arg(long, default_value = "48MiB", value_name = "SIZE")]
    pub data: Size,
    /// Writes a second during the shrink: nine in ten are SETs, the rest increments and deletes
    #[arg(long, default_value_t = 1000, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    pub rate: u32,
    /// Reads a second [default: a fifth of --rate]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(..=10_000_000))]
    pub read_rate: Option<u32>,
    /// The size of each value
    #[arg(long, default_value = "256B", value_name = "SIZE", value_parser = value_size)]
    pub value_size: usize,
    /// The Zipf exponent of key choice; 0 is uniform
    #[arg(long, default_value_t = 1.0, value_parser = skew)]
    pub skew: f64,
    /// Shrink undisturbed: don't delete the pods
    #[arg(long)]
    pub no_deletion: bool,
    /// Also lose this zone, from a quarter of the bytes until its shards take writes again
    #[arg(long, value_name = "ZONE", conflicts_with = "no_deletion", value_parser = ["a", "b", "c", "d", "e"])]
    pub lose_zone: Option<String>,
    /// `auto`, or a cap for each member [default: auto; but a drain under 1 GiB is capped, so that the
    /// deletion can catch it halfway]
    #[arg(long, value_name = "RATE")]
    pub drain_rate: Option<DrainRate>,
    /// Members in each of the zones a to e before the shrink [default: even]
    #[arg(long, value_name = "a=3,b=3,...", value_parser = zone_counts)]
    pub zones: Option<BTreeMap<String, u32>>,
    /// The number of shards [default: auto]
    #[arg(long, value_name = "N")]
    pub shards: Option<u32>,
    /// How long the load runs before its latency counts, so that the compactions of the first writes can end
    #[arg(long, default_value = "0s", value_name = "TIME")]
    pub warm_up: Period,
    /// How long to measure latency before the shrink
    #[arg(long, default_value = "5s", value_name = "TIME")]
    pub before: Period,
    /// Write an SVG plot of latency and bytes left
    #[arg(long, value_name = "FILE")]
    pub plot: Option<PathBuf>,
    /// Where to make the throwaway home [default: the temporary folder]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Stop the home's processes at the end, but keep its logs and volumes
    #[arg(long)]
    pub keep: bool,
}

impl Options {
    pub fn to(&self) -> u32 {
        self.to.unwrap_or((self.members.saturating_mul(3) / 5).max(5))
    }

    pub fn read_rate(&self) -> u32 {
        self.read_rate.unwrap_or(self.rate / 5)
    }

    pub fn spec(&self) -> ClusterSpec {
        let (zones, shards, drain_rate) = (self.zones.clone(), self.shards, self.drain_rate());
        ClusterSpec { zones, shards, drain_rate, ..ClusterSpec::new(self.members) }
    }

    pub fn drain_rate(&self) -> DrainRate {
        let (from, to) = (u64::from(self.members), u64::from(self.to()));
        let stored = self.workload().keys.saturating_mul(LEAST_ROW_BYTES.max(self.value_size as u64));
        let to_move = (stored / from).saturating_mul(3 * (from - to));
        // A few leavers' shards go to few of the survivors.
        let receivers = to.min(2 * (from - to));
        let kibibytes = (to_move / receivers / SLOWED_DRAIN_SECONDS).div_ceil(1024).max(1);
        let slowed = (!self.no_deletion && to_move < BRIEF_DRAIN_BYTES).then_some(Size(kibibytes << 10));
        self.drain_rate.or(slowed.map(DrainRate::PerSecond)).unwrap_or_default()
    }

    pub fn workload(&self) -> Workload {
        let (gets, deletes, increments) = (self.read_rate(), self.rate / 50, self.rate * 4 / 50);
        let sets = self.rate - deletes - increments;
        let workload = Workload {
            value_bytes: self.value_size,
            zipf: self.skew,
            mix: Mix { gets, sets, deletes, increments, multi_gets: 0, multi_sets: 0, inserts: 0 },
            pace: Pace::Open { rate: (self.rate + gets).into() },
            ..Workload::default()
        };
        workload.with_data(self.data.0)
    }

    pub(super) fn validate(&self) -> Result<(), Error> {
        let (members, to) = (self.members, self.to());
        if !(5..members).contains(&to) {
            return Err(Error::invalid(format!(
                "cannot shrink {members} members to {to}; --to must be below --members, and at least 5, \
                 one for each coordinator's zone"
            )));
        }
        if self.data.0 < (1 << 20).max(self.value_size as u64) {
            return Err(Error::invalid("--data must be at least 1MiB, and at least one value"));
        }
        self.spec().validate()
    }
}
