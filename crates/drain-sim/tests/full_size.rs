//! The main job at its real size: 90 to 54 members of 200 GB, a pause a minute, and every pod deleted half way.

use ebb_drain_sim::Job;

#[test]
fn the_main_job_moves_hardly_more_than_the_leavers_hold() {
    let outcome = Job { writes: 200, ..Job::default() }.run();
    assert!((7.0e12..7.4e12).contains(&(outcome.least_bytes as f64)), "{outcome}");
    assert!((1.0..1.02).contains(&(outcome.moved_bytes as f64 / outcome.least_bytes as f64)), "{outcome}");
}
