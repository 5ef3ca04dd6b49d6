//! The last resort: going on from the best copies left, when the latest state can't be proved.

use ebb_protocol::admin::{AdminReply, Refusal, ShardAtRisk};
use ebb_protocol::control::Obstacle;

use crate::knowledge::Fault;
use crate::observe::list_members;
use crate::situation::Situation;
use crate::{ClusterMap, Director};

impl Situation<'_> {
    /// Why the shard can't start a new epoch safely with the members that are up.
    pub fn impasse(&self) -> Option<String> {
        if self.record.active.is_none()
            || (self.is_serving() && self.record.proposed.is_none() && self.live_copies() > 0)
        {
            return None;
        }
        let holders =
            self.replicas().iter().map(|replica| replica.member).chain(self.record.former.iter().copied());
        let absent: Vec<_> = holders.filter(|member| !self.roster.is_up(*member)).collect();
        let needs = |members: &[_]| match members {
            [] => "no other member has a copy".to_owned(),
            _ => format!("waiting for {}", list_members(members)),
        };
        let lacks = match (self.best_primary(), &self.known.attempt.obstacle) {
            (None, _) => "no full copy is on a member that is up",
            (_, Some(Obstacle::NoWitness { silent })) if self.record.proposed.is_some() => {
                return Some(format!("too few replicas can vouch for the latest writes; {}", needs(silent)));
            }
            (Some(primary), _) if self.has(primary, Fault::Unfit) => {
                "no full copy connects to the latest log"
            }
            _ => return None,
        };
        Some(format!("{lacks}; {}", needs(&absent)))
    }
}

impl Director {
    pub(crate) fn recover(&mut self, map: &ClusterMap, dry_run: bool) -> AdminReply {
        if self.roster.roll_call_until().is_some() {
            return AdminReply::Refused(Refusal::Waiting("members are still registering; try again".into()));
        }
        let at_risk = map.records().filter_map(|record| {
            let situation = self.situation(map, record.id);
            let reason = situation.impasse()?;
            let holders = situation.known.holders.iter().filter(|(member, _)| situation.has_files(**member));
            let best_copy = holders.max_by_key(|(_, holder)| holder.last).map(|(member, _)| *member);
            Some(ShardAtRisk { shard: record.id, best_copy, reason })
        });
        let at_risk: Vec<ShardAtRisk> = at_risk.collect();
        for ShardAtRisk { shard, reason, .. } in at_risk.iter().filter(|_| !dry_run) {
            tracing::warn!(%shard, reason, "recovering from the best copy left");
            let known = self.known_mut(*shard);
            known.forced = true;
            known.unmark(|_, _| true);
            self.dirty.insert(*shard);
        }
        AdminReply::AtRisk(at_risk)
    }
}
