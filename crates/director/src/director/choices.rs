//! A person's choices among replicas that differ. Each counts for one dispute of one shard.

use std::collections::BTreeSet;

use ebb_protocol::admin::AdminReply;
use ebb_protocol::format::Feature;
use ebb_protocol::{MemberId, ShardId};

use super::Director;
use crate::command::Step;
use crate::map::ClusterMap;
use crate::{Action, RequestId};

impl Director {
    /// Takes the choices in those shards that wait for one. Any against other members than these are taken back.
    pub(super) fn overrule(
        &mut self,
        map: &ClusterMap,
        id: RequestId,
        fence: u64,
        members: BTreeSet<MemberId>,
        is_meant: impl Fn(ShardId, MemberId) -> bool,
    ) {
        let mut holders = Vec::new();
        for shard in map.records().map(|record| record.id) {
            let parties = &self.facts.view(map).situation(shard).awaiting_a_choice() & &members;
            holders.extend(parties.into_iter().filter(|it| is_meant(shard, *it)).map(|it| (shard, it)));
        }
        // The operator repeats its choices for as long as a leaver is in doubt.
        if holders.is_empty() && map.overruled.keys().all(|it| members.contains(it)) && fence == map.fence {
            return self.actions.push(Action::Reply { id, reply: AdminReply::Done });
        }
        self.proposer.push_for(id, Step::Overrule { fence, members, holders }, AdminReply::Done);
    }

    pub(super) fn end_choices(
        &mut self,
        map: &ClusterMap,
        shard: ShardId,
        is_over: impl Fn(MemberId) -> bool,
    ) {
        let overruled = map.overruled.iter().filter(|(_, shards)| shards.contains(&shard));
        let members = BTreeSet::from_iter(overruled.map(|(member, _)| *member).filter(|it| is_over(*it)));
        if !members.is_empty() && self.facts.settings.features.has(Feature::ChoicesByShard) {
            self.proposer.push(Step::EndChoices(shard, members));
        }
    }
}
