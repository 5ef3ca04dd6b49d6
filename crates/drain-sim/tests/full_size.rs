//! The main job at its real size: 90 to 54 members of 200 GB, a pause a minute, and every pod deleted half way.

use ebb_drain_sim::Job;

#[test]
fn the_main_job_moves_hardly_more_than_the_leavers_hold() {
    let outcome = Job { writes: 200, no_proof: true, ..Job::default() }.run();
    assert!((7.0e12..7.4e12).contains(&(outcome.least_bytes as f64)), "{outcome}");
    assert!((1.0..1.02).contains(&(outcome.moved_bytes as f64 / outcome.least_bytes as f64)), "{outcome}");
}

/// The mean time of a few drains at 9 GB a member.
fn seconds(job: Job) -> f64 {
    let run =
        |seed| Job { seed, gigabytes: 9.0, writes: 100, no_proof: true, ..job }.run().drain.as_secs_f64();
    (0..3).map(run).sum::<f64>() / 3.0
}

#[test]
fn one_slow_source_or_receiver_costs_little() {
    let sound = seconds(Job::default());
    let slow_source = seconds(Job { slow_source: Some(40.0), ..Job::default() });
    let slow_receiver = seconds(Job { slow_receiver: Some(40.0), ..Job::default() });
    assert!(
        slow_source.max(slow_receiver) < 1.15 * sound,
        "{slow_source} and {slow_receiver} s, against {sound} s"
    );
}

/// 15 to 9 members of 1 GB, in shards of 39 MB.
fn small(job: Job) -> Job {
    Job { from: 15, to: 9, gigabytes: 1.0, shards: 128, writes: 20, ..job }
}

#[test]
fn a_shrink_lasts_until_the_survivors_have_read_their_copies_back() {
    let outcome = small(Job { read_back: 20.0, ..Job::default() }).run();
    let least = outcome.least_bytes as f64 / 9.0 / 20e6;
    assert!(small(Job::default()).run().drain.as_secs_f64() < least, "the copies alone are quicker");
    assert!(outcome.drain.as_secs_f64() > least, "a copy is read back while it arrives: {outcome}");
    assert!(outcome.proof >= outcome.reading_back, "{outcome}");
}

#[test]
fn copies_from_other_sources_than_a_slow_leaver_are_compared_within_the_drain() {
    let job = Job { slow_source: Some(10.0), compare: 1.0, ..Job::default() };
    // A learner that takes a paused replica's place waits for no comparison.
    let outcome = small(Job { pause_every: 0, no_deletion: true, ..job }).run();
    assert!(outcome.drain.as_secs_f64() > 37.0 && outcome.comparing.is_zero(), "{outcome}");
}
