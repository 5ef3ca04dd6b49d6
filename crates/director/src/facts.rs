//! What the leader knows in its term, and the read-only view of it from which every part decides.

use std::collections::BTreeSet;

use ebb_protocol::map::Proposal;
use ebb_protocol::{MemberId, ShardId, Time};

use crate::clients::GatewayLoads;
use crate::demand::Demand;
use crate::health::Health;
use crate::knowledge::{Harm, Knowledge};
use crate::roster::Roster;
use crate::situation::Situation;
use crate::starvation::Starvation;
use crate::{ClusterMap, Settings};

/// What the leader knows in its term. None of it is committed: members tell the next leader again. Only the `Director`
/// can change it.
pub(crate) struct Facts {
    pub now: Time,
    pub settings: Settings,
    pub leader: MemberId,
    pub quorum_changing: bool,
    pub roster: Roster,
    pub health: Health,
    pub starvation: Starvation,
    pub demand: Demand,
    pub gateways: GatewayLoads,
    pub shards: Vec<Knowledge>,
    /// Shards that aren't at rest.
    pub unfinished: BTreeSet<ShardId>,
}

/// The facts and the committed map, at one moment.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub now: Time,
    pub map: &'a ClusterMap,
    pub settings: &'a Settings,
    pub leader: MemberId,
    pub quorum_changing: bool,
    pub roster: &'a Roster,
    pub health: &'a Health,
    pub starvation: &'a Starvation,
    pub demand: &'a Demand,
    pub gateways: &'a GatewayLoads,
    pub shards: &'a [Knowledge],
    pub unfinished: &'a BTreeSet<ShardId>,
}

impl Facts {
    pub fn new(now: Time, map: &ClusterMap, leader: MemberId, settings: Settings) -> Self {
        Self {
            now,
            settings,
            leader,
            quorum_changing: false,
            roster: Roster::new(now, map),
            health: Health::default(),
            starvation: Starvation::default(),
            demand: Demand::new(now),
            gateways: GatewayLoads::default(),
            shards: map.shards.iter().map(|_| Knowledge::default()).collect(),
            unfinished: BTreeSet::new(),
        }
    }

    pub fn view<'a>(&'a self, map: &'a ClusterMap) -> View<'a> {
        let &Self { now, leader, quorum_changing, .. } = self;
        let Self { settings, roster, health, starvation, demand, gateways, shards, unfinished, .. } = self;
        View {
            now,
            map,
            settings,
            leader,
            quorum_changing,
            roster,
            health,
            starvation,
            demand,
            gateways,
            shards,
            unfinished,
        }
    }

    pub fn known(&self, shard: ShardId) -> &Knowledge {
        &self.shards[usize::from(shard.0)]
    }

    pub fn known_mut(&mut self, shard: ShardId) -> &mut Knowledge {
        &mut self.shards[usize::from(shard.0)]
    }

    /// Whoever has any of the parent has the same of the child, or will as soon as it hears of the split.
    pub fn split(&mut self, parent: ShardId, child: ShardId) {
        self.demand.restart(self.now);
        let known = self.known_mut(parent);
        known.bytes /= 2;
        let bytes = known.bytes;
        let (holders, damaged, watchers) =
            (known.holders.clone(), known.damaged.clone(), known.watchers.clone());
        let known = self.known_mut(child);
        (known.bytes, known.holders, known.damaged) = (bytes, holders, damaged);
        // They may all be in the other half. If not, they are reported again.
        known.damaged.retain(|_, harm| *harm == Harm::NoTree);
        watchers.into_iter().for_each(|member| self.watch(member, child));
    }

    /// Has the member sent the shard's record from now on.
    pub fn watch(&mut self, member: MemberId, shard: ShardId) {
        if let Some(presence) = self.roster.get_mut(member) {
            presence.shards.insert(shard);
            self.known_mut(shard).watchers.insert(member);
        }
    }

    /// The member has been told that it may drop the shard, which it does unless it is leaving.
    pub fn stop_watching(&mut self, member: MemberId, shard: ShardId) {
        let Some(presence) = self.roster.get_mut(member) else { return };
        presence.shards.remove(&shard);
        let keeps_files = presence.is_leaving();
        let known = self.known_mut(shard);
        known.watchers.remove(&member);
        known.forget_process(member);
        match known.holders.get_mut(&member) {
            Some(holder) if keeps_files => holder.backlog_bytes = 0,
            _ => drop(known.holders.remove(&member)),
        }
    }

    pub fn count_leader(&mut self, shard: ShardId, primary: MemberId) {
        if let Some(before) = self.known_mut(shard).leader.replace(primary) {
            self.roster.members.entry(before).and_modify(|member| member.leads -= 1);
        }
        self.roster.members.entry(primary).and_modify(|member| member.leads += 1);
    }
}

impl<'a> View<'a> {
    pub fn known(self, shard: ShardId) -> &'a Knowledge {
        &self.shards[usize::from(shard.0)]
    }

    pub fn situation(self, shard: ShardId) -> Situation<'a> {
        let (Self { now, map, roster, health, starvation, .. }, known) = (self, self.known(shard));
        let shard = map.shard(shard);
        let decision = shard.record.proposed.as_ref().and_then(Proposal::decision);
        let features = &self.settings.features;
        Situation {
            now,
            map,
            record: &shard.record,
            home: &shard.home,
            decision,
            known,
            roster,
            health,
            starvation,
            features,
        }
    }

    /// The size of the shards that the member is a full replica of, or is expected back for.
    pub fn bytes_on(self, member: MemberId) -> u64 {
        let shards = self.roster.members[&member].shards.iter().map(|shard| self.situation(*shard));
        let held = shards.filter(|it| {
            it.is_full_replica(member) || (it.home.contains(&member) && it.record.former.contains(&member))
        });
        held.map(|situation| situation.known.bytes).sum()
    }

    /// Members that drains and rebalancing wait for.
    pub fn awaited(self) -> impl Iterator<Item = MemberId> {
        let has_run = |member: &MemberId| self.map.members.get(member).is_some_and(|it| it.start.is_some());
        self.map.policy.awaited.iter().copied().filter(move |member| !has_run(member))
    }

    /// Whether most of the weight is up. Otherwise no lease is renewed, as far as the leader can tell.
    pub fn has_most_members(self) -> bool {
        let weights = self.map.weights();
        weights.most(|member| self.roster.is_up(member)) || weights.is_empty()
    }

    pub fn holds_moves(self) -> bool {
        self.map.policy.paused || self.awaited().next().is_some()
    }
}
