//! Flags, and parsers of values, that several commands share.

use std::collections::BTreeMap;

use clap::Args;
use ebb_api::{Objective, Period, Size, Window};
use ebb_protocol::slots::MAX_VALUE_BYTES;

#[derive(Args, Clone, Copy)]
pub struct DryRun {
    /// Show what would happen, and change nothing
    #[arg(long)]
    pub dry_run: bool,
}

#[derive(Args, Clone, Copy)]
pub struct Yes {
    /// At a terminal, don't ask before removing over half of a cluster
    #[arg(short, long)]
    pub yes: bool,
}

/// What one change keeps to, in place of the spec's defaults.
#[derive(Args, Default)]
pub struct Limits {
    /// Copy only in these hours, such as 'Mon-Fri 01:00-05:00 Europe/London', or `any`
    #[arg(long, value_name = "HOURS")]
    pub window: Option<Window>,
    /// Slow the copies, and then hold them, while clients' p99 is over this, such as 50ms; or `none`
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    pub max_p99: Option<Objective>,
    /// Keep the leavers for this long once they are drained, so that `cancel` can still keep them
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    pub hold: Option<Period>,
}

impl From<Limits> for ebb_api::Limits {
    fn from(Limits { window, max_p99, hold }: Limits) -> Self {
        ebb_api::Limits { window, max_p99, hold }
    }
}

pub fn value_size(text: &str) -> Result<usize, String> {
    match text.parse()? {
        Size(bytes) if (1..=MAX_VALUE_BYTES as u64).contains(&bytes) => Ok(bytes as usize),
        _ => Err("a value is between 1B and 8MiB".into()),
    }
}

pub fn skew(text: &str) -> Result<f64, String> {
    let exponent = text.parse().ok().filter(|exponent| (0.0..=10.0).contains(exponent));
    exponent.ok_or_else(|| "write a number from 0 to 10, such as 0.99".into())
}

pub fn zone_counts(text: &str) -> Result<BTreeMap<String, u32>, String> {
    let mut counts = BTreeMap::new();
    for pair in text.split(',').map(str::trim).filter(|pair| !pair.is_empty()) {
        let parsed = pair.split_once('=').and_then(|(zone, count)| Some((zone, count.trim().parse().ok()?)));
        let (zone, count) = parsed.ok_or_else(|| format!("{pair:?} is not ZONE=COUNT, such as a=9"))?;
        if counts.insert(zone.trim().to_owned(), count).is_some() {
            return Err(format!("zone {zone:?} is given twice"));
        }
    }
    Ok(counts)
}
