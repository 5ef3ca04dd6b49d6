//! Orders comparisons. A round takes each shard in turn, one on a member at a time, and waits while data is being copied.
//! Those that a move or a proof waits for go first, several on a member at once.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::control::Order;
use ebb_protocol::copy::CopyStage;
use ebb_protocol::{MemberId, ShardId, Time};

use crate::Action;
use crate::copies::Transfers;
use crate::facts::View;
use crate::situation::Situation;

const REPEAT_AFTER: Duration = Duration::from_secs(2);
/// Each takes a core, and about this many fill a quick disk.
const AWAITED_ON_A_MEMBER: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    /// A running copy's source, and the replica that can confirm its rows.
    Pair([MemberId; 2]),
    /// One replica's rows have been doubled, or a third replica is back to break a tie.
    All,
    Round,
}

#[derive(Default)]
pub(crate) struct Comparer {
    /// When each comparison that is under way was last ordered.
    ordered: BTreeMap<ShardId, (Need, Time)>,
}

impl Comparer {
    pub fn review(&mut self, view: View, transfers: &Transfers, actions: &mut Vec<Action>) {
        let (state, before) = (&view.map.comparisons, std::mem::take(&mut self.ordered));
        let is_copying = |situation: Situation| {
            let is_at_work = |copy: &_| transfers.stage(situation, *copy) < CopyStage::Ready;
            !situation.is_paused() && situation.record.copies.iter().any(is_at_work)
        };
        let shards = || view.map.records().map(|record| record.id);
        let is_round = state.is_under_way() && !shards().any(|shard| is_copying(view.situation(shard)));
        let need_of = |situation: Situation| {
            let has_begun = |(copy, _): &_| transfers.stage(situation, *copy) >= CopyStage::Shipping;
            match situation.unconfirmed_copies().find(has_begun) {
                _ if situation.has_uncompared_twins() || situation.awaits_a_verdict() => Some(Need::All),
                Some((copy, partner)) => Some(Need::Pair([copy.from, partner])),
                None => (is_round && !state.compared.contains(&situation.record.id)).then_some(Need::Round),
            }
        };
        let mut busy = BTreeMap::<MemberId, usize>::new();
        let awaited = view.map.copied_shards().chain(state.mismatches.keys().copied());
        for shard in before.keys().copied().chain(awaited).chain(shards().take_while(|_| is_round)) {
            let situation = view.situation(shard);
            let (Some(epoch), Some(need)) = (situation.active(), need_of(situation)) else { continue };
            let (members, most) = match need {
                Need::Pair(pair) => (pair.to_vec(), AWAITED_ON_A_MEMBER),
                Need::All => (situation.full_replicas().collect(), AWAITED_ON_A_MEMBER),
                Need::Round => (situation.full_replicas().collect(), 1),
            };
            let is_busy = |member| busy.get(member).is_some_and(|count| *count >= most);
            let can_run = matches!(need, Need::Pair(_)) || situation.is_fully_replicated();
            if self.ordered.contains_key(&shard) || members.iter().any(is_busy) || !can_run {
                continue;
            }
            members.into_iter().for_each(|member| *busy.entry(member).or_default() += 1);
            let ordered =
                before.get(&shard).filter(|(old, at)| *old == need && view.now < *at + REPEAT_AFTER);
            self.ordered.insert(shard, ordered.copied().unwrap_or((need, view.now)));
            if let Some(session) = view.roster.session(epoch.primary).filter(|_| ordered.is_none()) {
                let (epoch, round) = (epoch.number, state.begun);
                let order = match need {
                    Need::Pair(pair) => Order::ComparePair { shard, epoch, round, pair },
                    Need::All | Need::Round => Order::Compare { shard, epoch, round },
                };
                actions.push(Action::Send { session: session.id, order });
            }
        }
    }
}
