//! Proves that leavers' shards are fully replicated elsewhere, by having a fresh nonce logged.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::{AdminReply, Change, Proof, Refusal};
use ebb_protocol::control::Order;
use ebb_protocol::guard::Guard;
use ebb_protocol::map::Epoch;
use ebb_protocol::{COPIES, EpochNumber, MemberId, ShardId, Time};

use crate::command::Step;
use crate::map::named;
use crate::{Action, ClusterMap, Director, RequestId, scramble};

/// A proof that takes longer would outlive the operator's ticket.
const TIME_LIMIT: Duration = Duration::from_secs(2);
/// A primary may meet an order with silence, as when it is still opening its epoch.
const REPEAT_AFTER: Duration = Duration::from_millis(500);

pub(crate) struct Proofs {
    last_nonce: u64,
    rounds: Vec<Round>,
}

struct Round {
    request: RequestId,
    fence: u64,
    nonce: u64,
    leavers: BTreeSet<MemberId>,
    deadline: Time,
    repeat_at: Time,
    /// The shards still to answer, each with the epoch whose primary was asked.
    open: BTreeMap<ShardId, Option<EpochNumber>>,
    /// Whose epochs may have changed since they were asked.
    changed: BTreeSet<ShardId>,
    proved: BTreeMap<ShardId, Epoch>,
}

impl Proofs {
    pub fn new(seed: u64) -> Self {
        Self { last_nonce: seed, rounds: Vec::new() }
    }

    pub fn on_proved(&mut self, shard: ShardId, epoch: &Epoch, nonce: u64) {
        let round = self.rounds.iter_mut().find(|round| round.nonce == nonce);
        if let Some(round) = round.filter(|round| round.open.get(&shard) == Some(&Some(epoch.number))) {
            round.open.remove(&shard);
            round.proved.insert(shard, epoch.clone());
        }
    }

    pub fn on_new_epoch(&mut self, shard: ShardId) {
        for round in self.rounds.iter_mut().filter(|round| round.open.contains_key(&shard)) {
            round.changed.insert(shard);
        }
    }
}

impl Director {
    pub(crate) fn begin_proof(
        &mut self,
        map: &ClusterMap,
        request: RequestId,
        fence: u64,
        leavers: BTreeSet<MemberId>,
    ) {
        let mut shards: BTreeSet<ShardId> =
            leavers.iter().flat_map(|leaver| map.shards_held(*leaver)).collect();
        if !Guard::FreshProof.holds() {
            shards.clear();
        }
        let ready = map
            .check_fence(fence)
            .and_then(|()| leavers.iter().try_for_each(|leaver| map.check_drained(*leaver)))
            .and_then(|()| self.check_provable(map, shards.iter().copied()));
        if let Err(refusal) = ready {
            return self.actions.push(Action::Reply { id: request, reply: AdminReply::Refused(refusal) });
        }
        self.proofs.last_nonce = scramble(self.proofs.last_nonce, request);
        self.proofs.rounds.push(Round {
            request,
            fence,
            nonce: self.proofs.last_nonce,
            leavers,
            deadline: self.now + TIME_LIMIT,
            repeat_at: self.now,
            open: shards.into_iter().map(|shard| (shard, None)).collect(),
            changed: BTreeSet::new(),
            proved: BTreeMap::new(),
        });
    }

    fn is_provable(&self, map: &ClusterMap, shard: ShardId) -> bool {
        map.is_whole(shard) && self.situation(map, shard).is_fully_replicated()
    }

    fn check_provable(&self, map: &ClusterMap, shards: impl Iterator<Item = ShardId>) -> Result<(), Refusal> {
        let short: Vec<ShardId> = shards.filter(|shard| !self.is_provable(map, *shard)).collect();
        if short.is_empty() {
            return Ok(());
        }
        let shards = crate::observe::list_shards(&short);
        Err(Refusal::Waiting(format!(
            "{shards}: fewer than {COPIES} full, live replicas on members that stay"
        )))
    }

    /// Call after the map is published, so that a primary knows the epoch that it is asked about.
    pub(crate) fn advance_proofs(&mut self, map: &ClusterMap) {
        for mut round in std::mem::take(&mut self.proofs.rounds) {
            if round.open.is_empty() {
                self.conclude(map, round);
            } else if self.now >= round.deadline {
                let silent = crate::observe::list_shards(&Vec::from_iter(round.open.into_keys()));
                let refusal = Refusal::Waiting(format!("{silent}: no answer to the proof from all replicas"));
                self.actions.push(Action::Reply { id: round.request, reply: AdminReply::Refused(refusal) });
            } else {
                self.ask_primaries(map, &mut round);
                self.proofs.rounds.push(round);
            }
        }
    }

    fn ask_primaries(&mut self, map: &ClusterMap, round: &mut Round) {
        let mut shards = std::mem::take(&mut round.changed);
        if self.now >= round.repeat_at {
            round.repeat_at = self.now + REPEAT_AFTER;
            shards.extend(round.open.keys());
        }
        let mut by_primary: BTreeMap<MemberId, Vec<(ShardId, EpochNumber)>> = BTreeMap::new();
        for shard in shards.into_iter().filter(|shard| self.is_provable(map, *shard)) {
            if let (Some(active), Some(asked)) = (&map.shard(shard).record.active, round.open.get_mut(&shard))
            {
                *asked = Some(active.epoch.number);
                by_primary.entry(active.epoch.primary).or_default().push((shard, active.epoch.number));
            }
        }
        for (primary, shards) in by_primary {
            let order = Order::Prove { nonce: round.nonce, shards };
            self.actions
                .extend(self.roster.session(primary).map(|it| Action::Send { session: it.id, order }));
        }
    }

    /// The proof stands only if no replica that took part has failed, or begun to leave, since.
    fn conclude(&mut self, map: &ClusterMap, round: Round) {
        let replicas = || round.proved.values().flat_map(|epoch| &epoch.replicas);
        let failed =
            replicas().find(|it| !self.roster.has_stayed(it) || self.roster.members[&it.member].is_leaving());
        let stands = match failed {
            Some(replica) => {
                Err(Refusal::Waiting(format!("{} failed during the proof", named(replica.member))))
            }
            None => self.check_provable(map, round.proved.keys().copied()),
        };
        if let Err(refusal) = stands {
            return self
                .actions
                .push(Action::Reply { id: round.request, reply: AdminReply::Refused(refusal) });
        }
        let proof = Proof {
            nonce: round.nonce,
            map_version: map.version(),
            leavers: round.leavers.iter().map(|leaver| (*leaver, map.shards_held(*leaver).len())).collect(),
            replicas: replicas().map(|replica| replica.member).collect(),
        };
        let step = Step::Change { fence: round.fence, change: Change::ProveAndRetire(round.leavers) };
        self.proposer.push_for(round.request, step, AdminReply::Proved(proof));
    }
}
