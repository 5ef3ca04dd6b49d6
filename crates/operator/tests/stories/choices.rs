//! `ebb replace` as a choice among replicas that differ.

use std::time::Duration;

use ebb_api::Stage;
use ebb_protocol::admin::Change;
use ebb_protocol::{MemberId, ShardId};

use crate::model::{Model, cancel, pause, replace, retire};

const LEAVER: MemberId = MemberId(1);

/// A round of comparisons ends, and finds only these members to differ.
fn find(model: &mut Model, shard: u16, odd: &[u32]) {
    let state = &mut model.database.seen.comparisons;
    state.finished =
        model.core.objects().clusters["db"].metadata.creation_timestamp.as_millisecond().max(state.begun) + 1;
    state.begun = state.finished;
    state.mismatches = [(ShardId(shard), odd.iter().copied().map(MemberId).collect())].into();
}

#[test]
fn a_later_dispute_needs_a_new_command() {
    // The first finding needs a choice or doesn't, and the second is in the same shard or in another.
    for (first, later) in [(&[1][..], 0), (&[1], 1), (&[1, 2, 3], 0), (&[1, 2, 3], 1)] {
        let mut model = Model::cluster("members: 10, shards: 64");
        find(&mut model, 0, first);
        model.ask(replace([LEAVER]));
        model.run_until_stage(Stage::Excluded);
        model.ask(pause(true));
        model.run_for(1);
        assert_eq!(model.database.rulings.is_empty(), first.len() == 1);

        model.database.rulings.clear();
        find(&mut model, later, &[1, 2, 3]);
        model.run_for(5);
        assert_eq!(model.database.rulings, []);

        model.ask(replace([LEAVER]));
        model.run_for(1);
        let Some(Change::OverruleIn(choices)) = model.database.rulings.last() else {
            panic!("no choice came")
        };
        assert!(choices.keys().eq([&LEAVER]) && choices[&LEAVER].shards.keys().eq([&ShardId(later)]));
    }
}

#[test]
fn a_cancelled_choice_is_taken_back_though_its_member_still_leaves() {
    let mut model = Model::cluster("members: 10, shards: 64");
    find(&mut model, 0, &[1, 2, 3]);
    model.ask(retire(&[model.host_of(LEAVER)], false));
    model.ask(replace([LEAVER]));
    model.run_until("the choice", |model| {
        matches!(model.database.rulings.last(), Some(Change::OverruleIn(_)))
    });
    model.ask(cancel());
    model.run_for(1);
    assert_eq!(model.database.rulings.last(), Some(&Change::Overrule([].into())));
}

#[test]
fn no_round_begins_until_a_choice_has_been_taken() {
    let mut model = Model::cluster("members: 10, shards: 64");
    find(&mut model, 0, &[1, 2, 3]);
    model.ask(pause(true));
    model.ask(replace([LEAVER]));
    model.skip(Duration::from_secs(25 * 3600));
    model.run_for(5);
    assert!(!model.database.seen.comparisons.is_under_way(), "the daily round began");

    let (requests, mut seen) = (model.snapshot().cluster.requests, model.database.observe().unwrap());
    assert_eq!(ebb_plan::awaited_choices(&requests, &seen), [LEAVER].into());
    // The shard has taken it, and waits for one against another member.
    seen.blocked.iter_mut().for_each(|dispute| dispute.members.retain(|it| *it != LEAVER));
    assert_eq!(ebb_plan::awaited_choices(&requests, &seen), [].into());
    // A leader names no dispute while it plans, as it does after any replacement.
    seen.blocked.clear();
    assert_eq!(ebb_plan::awaited_choices(&requests, &seen), [LEAVER].into());
    // The member's removal needs a round.
    seen.members.iter_mut().filter(|it| it.spec.id == LEAVER).for_each(|it| it.replicas = 0);
    assert_eq!(ebb_plan::awaited_choices(&requests, &seen), [].into());

    // A choice that can no longer count holds nothing up.
    find(&mut model, 0, &[1, 2, 3]);
    model.run_for(5);
    assert!(model.database.seen.comparisons.is_under_way() && model.database.rulings.is_empty());
}
