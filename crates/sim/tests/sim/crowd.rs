//! Gateways on 2,000 applications' machines.

#[test]
fn each_write_of_two_thousand_gateways_to_one_key_counts_once_though_its_answer_is_lost() {
    for seed in 0..4 {
        ebb_sim::crowd(seed, 2000).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    }
}
