//! Takes a person's decisions on shards that can't go on, and has them committed.

use ebb_protocol::ShardId;
use ebb_protocol::admin::{AdminReply, MemberSpec, Refusal};
use ebb_protocol::control::Order;
use ebb_protocol::recovery::{Decision, Ruling};
use ebb_protocol::store::Ranks;

use super::Director;
use crate::command::{ForcedEpoch, Step};
use crate::map::named;
use crate::situation::Situation;
use crate::{Action, ClusterMap, RequestId};

impl Director {
    /// All or none. It is answered once it is committed, so that the next leader carries on with it.
    pub(super) fn recover(
        &mut self,
        map: &ClusterMap,
        id: RequestId,
        rulings: Vec<Ruling>,
        mut needed: Vec<MemberSpec>,
    ) -> Result<(), Refusal> {
        rulings.iter().try_for_each(|ruling| map.check_ruling(ruling.shard, ruling.active))?;
        let helpers = Vec::from_iter(needed.iter().map(|spec| spec.id));
        needed.retain(|spec| !map.may_vote(spec.id));
        if let Some(retired) = needed.first().map(|spec| spec.id) {
            self.proposer.push(Step::Reinstate(needed));
            return Err(Refusal::Waiting(format!("{} is being called back", named(retired))));
        }
        let (mut shards, mut permissions) = (Vec::new(), Vec::new());
        for Ruling { shard, active, decision, via, lost } in rulings {
            // A salvage awaits the holders that are up as it is permitted.
            let mut givers =
                decision.source.iter().chain(&via).chain(helpers.iter().filter(|_| !lost.is_empty()));
            if let Some(absent) = givers.find(|member| !self.facts.roster.is_up(**member)) {
                return Err(Refusal::Waiting(format!("{} can't reach the coordinators", named(*absent))));
            }
            self.facts.known_mut(shard).clear_faults(|_, _| true);
            let situation = Situation { decision: Some(decision), ..self.facts.view(map).situation(shard) };
            let no_primary = || Refusal::Waiting(format!("no member can lead shard {shard}"));
            let epoch = situation.best_epoch().ok_or_else(no_primary)?;
            let mut holders = Vec::from_iter(situation.known.holders.keys().copied());
            holders.extend(via.iter().filter(|member| !situation.known.holders.contains_key(member)));
            shards.push((ForcedEpoch { shard, holders, epoch }, active, decision));
            permissions.extend((!lost.is_empty()).then_some((shard, decision, lost)));
        }
        for (ForcedEpoch { shard, .. }, _, decision) in &shards {
            tracing::warn!(%shard, ?decision, "recovering from the best copy left");
        }
        let holders = self.facts.shards.iter().flat_map(|known| known.holders.values());
        let newest_epoch = holders.map(|holder| holder.last.epoch).fold(self.newest_commit, Ord::max);
        self.proposer.push_for(id, Step::Decide { newest_epoch, shards }, AdminReply::Done);
        for (shard, decision, lost) in permissions {
            self.permit_salvage(shard, decision, lost.clone());
            self.proposer.push(Step::GiveUpRanks(shard, decision, lost));
        }
        Ok(())
    }

    fn permit_salvage(&mut self, shard: ShardId, decision: Decision, lost: Ranks) {
        if let Some(session) = decision.source.and_then(|source| self.facts.roster.session(source)) {
            self.actions
                .push(Action::Send { session: session.id, order: Order::Salvage { shard, decision, lost } });
        }
    }

    /// A recovery that has taken no write gives way to a copy that has more, or that replaces a lost one.
    /// Returns whether this one does.
    pub(super) fn give_way(&mut self, map: &ClusterMap, shard: ShardId) -> bool {
        let situation = self.facts.view(map).situation(shard);
        let (better, equal) = (situation.better_copy(), situation.copy_to_salvage_again());
        let Some(decision) = better.or(equal) else { return false };
        let Some(epoch) = Situation { decision: Some(decision), ..situation }.best_epoch() else {
            return false;
        };
        tracing::warn!(%shard, ?decision, "going on from another copy, as nothing was written since the recovery");
        let holders =
            situation.known.holders.keys().copied().filter(|it| situation.replica(*it).is_none()).collect();
        if let Some(lost) = map.given_up_ranks.get(&shard).filter(|_| better.is_none()) {
            self.permit_salvage(shard, decision, lost.clone());
        }
        self.proposer.push(Step::GoBack(ForcedEpoch { shard, holders, epoch }, decision));
        self.facts.known_mut(shard).in_flight = true;
        self.copies.withdraw(shard);
        true
    }
}
