//! Has each shard's replicas compared in turn: one shard on a member at a time. A round waits while data is being copied.
//! A shard in which one replica's rows were doubled waits for no round.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::control::Order;
use ebb_protocol::{ShardId, Time};

use crate::Action;
use crate::facts::View;

const REPEAT_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Comparer {
    /// When each of those under way was last ordered.
    ordered: BTreeMap<ShardId, Time>,
}

impl Comparer {
    pub fn review(&mut self, view: View, actions: &mut Vec<Action>) {
        let (state, before) = (&view.map.comparisons, std::mem::take(&mut self.ordered));
        let is_round = state.is_under_way() && view.map.records().all(|record| record.copies.is_empty());
        let is_due = |shard: &ShardId| {
            is_round && !state.compared.contains(shard) || view.situation(*shard).has_uncompared_twins()
        };
        let all = view.map.records().map(|record| record.id).take_while(|_| is_round);
        let mut busy = BTreeSet::new();
        for shard in before.keys().copied().chain(view.map.copied_shards()).chain(all).filter(is_due) {
            let Some(epoch) = view.situation(shard).active() else { continue };
            let members = || epoch.replicas.iter().map(|replica| replica.member);
            if members().any(|member| busy.contains(&member)) || !view.situation(shard).is_fully_replicated()
            {
                continue;
            }
            busy.extend(members());
            let ordered = before.get(&shard).copied().filter(|at| view.now < *at + REPEAT_AFTER);
            self.ordered.insert(shard, ordered.unwrap_or(view.now));
            if let Some(session) = view.roster.session(epoch.primary).filter(|_| ordered.is_none()) {
                let order = Order::Compare { shard, epoch: epoch.number, round: state.begun };
                actions.push(Action::Send { session: session.id, order });
            }
        }
    }
}
