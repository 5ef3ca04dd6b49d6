//! A shorter `onceWindow` drops tokens, so it needs a request that is saved and is the latest.

use crate::model::*;

fn seconds(model: &Model) -> u64 {
    model.database.seen.once_window.unwrap().as_secs()
}

#[test]
fn an_old_store_does_not_shorten_it() {
    let mut model = Model::cluster("members: 15, onceWindow: 5s");
    let backup = model.saved.len();
    model.saves_labels = false;
    model.command(apply("members: 15, onceWindow: 1h"), false).unwrap();
    model.run_until("the longer window", |model| seconds(model) == 3600);
    model.restore_store(backup);
    model.run_for(30);
    assert!(model.snapshot().cluster.requests.paused);
    assert_eq!(seconds(&model), 3600);
    model.assert_waits_on("which is shorter and drops tokens");
}

#[test]
fn it_is_shortened_only_once_the_request_is_saved() {
    let mut model = Model::cluster("members: 5, onceWindow: 1h");
    model.saves_labels = false;
    model.command(apply("members: 5, onceWindow: 5s"), false).unwrap();
    model.run_for(10);
    assert_eq!(seconds(&model), 3600);
    model.saves_labels = true;
    model.converge();
    assert_eq!(seconds(&model), 5);
}
