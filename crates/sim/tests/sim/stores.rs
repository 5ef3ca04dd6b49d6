use rayon::prelude::*;

#[test]
fn every_acknowledged_request_stands_whatever_becomes_of_the_store() {
    let run = |seed| ebb_sim::stores::run(seed).map_err(|broken| format!("seed {seed}: {broken}"));
    let runs: Vec<_> = (0..200)
        .into_par_iter()
        .chain([13307, 57000096, 1799570040])
        .map(run)
        .collect::<Result<_, _>>()
        .unwrap();
    assert!(runs.iter().map(|run| run.acknowledged_writes).sum::<u64>() > 1000);
}

#[test]
fn so_does_every_change_of_a_token_or_a_user() {
    let run =
        |seed| ebb_sim::stores::run_with_identities(seed).map_err(|broken| format!("seed {seed}: {broken}"));
    let runs: Vec<_> = (0..100).into_par_iter().map(run).collect::<Result<_, _>>().unwrap();
    assert!(runs.iter().map(|run| run.acknowledged_writes).sum::<u64>() > 400);
}

#[test]
#[ignore = "an open bug: docs/known-issues.md"]
fn a_destroyed_cluster_gets_no_folder_after_two_old_stores() {
    assert_eq!(ebb_sim::stores::run(57000171).err(), None);
}
