use rayon::prelude::*;

#[test]
fn a_rollout_keeps_its_pace_through_crashes_and_halts_only_at_lasting_trouble() {
    let broken = |seed| ebb_sim::fleet::run(seed).err().map(|broken| format!("seed {seed}: {broken}"));
    let failures: Vec<String> = (0..60).into_par_iter().filter_map(broken).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn no_request_or_fault_ends_a_hold_early_or_starts_a_drain_outside_its_window() {
    let broken =
        |seed| ebb_sim::fleet::limits::run(seed).err().map(|broken| format!("seed {seed}: {broken}"));
    let failures: Vec<String> = (0..100).into_par_iter().filter_map(broken).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn a_cluster_has_the_size_that_was_last_asked_for() {
    let broken = |seed| ebb_sim::fleet::sizes::run(seed).err().map(|broken| format!("seed {seed}: {broken}"));
    let failures: Vec<String> = (0..60).into_par_iter().filter_map(broken).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn the_file_of_a_skipped_step_is_not_the_last_applied() {
    assert_eq!([1803000186, 1805000137].map(|seed| ebb_sim::fleet::sizes::run(seed).err()), [None, None]);
}

#[test]
fn a_leaver_keeps_to_the_limits_of_the_request_that_it_leaves_for() {
    assert_eq!([1799631674, 1799631627].map(|seed| ebb_sim::fleet::limits::run(seed).err()), [None, None]);
}

/// See `journal/bugs/three-seeds-of-limits-and-sizes.md`, for this test and the next.
#[test]
#[should_panic(expected = "drained outside its window")]
fn no_leaver_among_several_requests_is_drained_outside_its_window() {
    let broken = |seed| ebb_sim::fleet::limits::run(seed).err().map(|broken| broken.to_string());
    assert_eq!([1810009073, 1810022597].map(broken), [None, None]);
}

#[test]
#[should_panic(expected = "within a day of high use")]
fn a_lost_store_does_not_take_the_autoscalers_latest_growth_back() {
    assert_eq!(ebb_sim::fleet::sizes::run(1810018318).err().map(|broken| broken.to_string()), None);
}
