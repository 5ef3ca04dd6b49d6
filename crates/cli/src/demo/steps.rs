//! When a shrink passed each of its steps.

use ebb_api::Stage;
use serde::Serialize;

use super::evidence::{Evidence, Sample};

#[derive(Serialize)]
pub struct Step {
    pub name: &'static str,
    /// From the request.
    pub seconds: f64,
}

/// Leaves out those that weren't seen.
pub fn all(seen: &Evidence) -> Vec<Step> {
    let last = |stage: Stage| {
        let at = seen.ledger.iter().filter(|record| record.stage == stage).map(|record| record.at).max()?;
        Some(at.duration_since(seen.requested_by_the_clock).as_secs_f64())
    };
    let moved = |share: f64| {
        let bytes = (share * seen.samples.last()?.bytes_moved as f64).max(1.0);
        let has_reached = |sample: &&Sample| sample.bytes_moved as f64 >= bytes;
        Some(seen.samples.iter().find(has_reached)?.at - seen.requested_at)
    };
    let steps = [
        ("excluded", last(Stage::Excluded)),
        ("first byte", moved(0.0)),
        ("50%", moved(0.5)),
        ("99%", moved(0.99)),
        ("last byte", moved(1.0)),
        ("drained", last(Stage::Drained)),
        ("verified", last(Stage::Verified)),
        ("destroyed", last(Stage::Destroyed)),
        ("converged", Some(seen.shrink_seconds)),
    ];
    steps.into_iter().filter_map(|(name, seconds)| Some(Step { name, seconds: seconds? })).collect()
}
