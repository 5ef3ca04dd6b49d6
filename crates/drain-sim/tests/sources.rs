//! Shrinks that the leavers' links limit.

use ebb_drain_sim::Job;

fn undisturbed() -> Job {
    Job { spread: 0.1, writes: 0, pause_every: 0, no_deletion: true, ..Job::default() }
}

#[test]
fn survivors_send_a_part_of_what_the_leavers_links_would_hold_up() {
    let machines = Job { speed: 200.0, pair: Some(100.0), link: Some(8.0), ..undisturbed() };
    let outcome = Job { from: 20, to: 12, shards: 512, gigabytes: 0.32, ..machines }.run();
    let leavers_alone = outcome.least_bytes as f64 / 8.0 / 8e6;
    assert!(outcome.drain.as_secs_f64() < 0.9 * leavers_alone, "{outcome}");
    assert!(outcome.moved_bytes as f64 / outcome.least_bytes as f64 <= 1.01, "{outcome}");
}

#[test]
fn survivors_send_little_where_they_are_the_limit() {
    let machines = Job { speed: 8.0, pair: Some(100.0), ..undisturbed() };
    let outcome = Job { from: 20, to: 12, shards: 512, gigabytes: 0.32, ..machines }.run();
    assert!(outcome.from_receivers < 0.08, "{outcome}");
}
