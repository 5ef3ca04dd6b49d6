//! A simulated link has no limit on what it carries in all.

#[test]
fn a_member_goes_on_serving_a_link_that_has_carried_many_megabytes() {
    for seed in 0..8 {
        ebb_sim::large_replies(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    }
}
