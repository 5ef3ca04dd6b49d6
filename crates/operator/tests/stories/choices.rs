//! `ebb replace` as a choice among replicas that differ.

use ebb_api::Stage;
use ebb_protocol::admin::Change;
use ebb_protocol::{MemberId, ShardId};

use crate::model::{Model, pause, replace};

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
