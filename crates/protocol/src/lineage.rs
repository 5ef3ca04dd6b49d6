//! Lineages, which order the quorums that a cluster or its controllers have had.
//!
//! The first is 0, and each restart of a lost quorum by force starts a higher one. Whoever has heard of a lineage
//! never again follows, or serves for, a lower one. The upper half is a count. It keeps up with the clock, so that the
//! later of two restarts that know nothing of each other usually prevails. No write rests on that: if both have data,
//! a person chooses. The lower half is random, and breaks ties.
//!
//! A cluster that is founded again before its first write takes 1, then 2, and so on. Any restart outranks those.

use std::ops::Range;
use std::time::{Duration, SystemTime};

pub type Lineage = u64;
/// The upper half of a lineage or of an epoch's number.
pub type Count = u64;

const ONE: Lineage = 1 << 32;
/// A lineage's epochs are numbered from it upward, and leap a few counts. They stay below the next lineage.
const LEAST_STEP: u64 = 16;
/// 2020, in Unix time. Counting from there keeps a lineage within a signed integer, whatever the clock says.
const CLOCK_START: Duration = Duration::from_secs(1_577_836_800);
const LAST_SECOND: u64 = 2_000_000_000;

/// A new lineage, above this one.
pub fn after(highest: Lineage, random: u32) -> Lineage {
    (highest / ONE + LEAST_STEP) * ONE + u64::from(random)
}

/// Whether a cluster began with it, so that no earlier one can have had a shard.
pub fn is_founding(lineage: Lineage) -> bool {
    lineage < ONE
}

/// Any lower epoch is an earlier lineage's.
pub fn least_epoch(lineage: Lineage) -> u64 {
    if is_founding(lineage) { 0 } else { lineage }
}

pub fn count_of(number: u64) -> Count {
    number / ONE
}

/// The counts that this lineage's epochs can have.
pub fn counts_in(lineage: Lineage) -> Range<Count> {
    count_of(lineage)..count_of(lineage) + LEAST_STEP
}

/// Whether the first two releases began it. Theirs started from 1 again after a restart from no log, so a later one can
/// be the lower.
pub fn is_unordered(lineage: Lineage) -> bool {
    (1..LEAST_STEP).contains(&(lineage / ONE))
}

/// Stands for the restarts before this time that nobody at hand has heard of.
pub fn reached_by(now: SystemTime) -> Lineage {
    let age = now.duration_since(SystemTime::UNIX_EPOCH + CLOCK_START).unwrap_or_default();
    age.as_secs().min(LAST_SECOND) * ONE
}

/// What a cluster's next lineage must be above. Two restarts must not number their epochs alike, so chance parts
/// those whose clocks are too far behind to do that.
pub fn to_pass(known: Lineage, now: SystemTime, random: u16) -> Lineage {
    Some(reached_by(now)).filter(|clock| *clock > known).unwrap_or(known + u64::from(random) * ONE)
}
