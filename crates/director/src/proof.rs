//! Proves that leavers' shards are fully replicated elsewhere, by having a fresh nonce logged.
//!
//! A round is shared, but each leaver passes or waits on its own shards. It has a time limit, since it must fit into the
//! life of the operator's ticket. Where members are known to be too slow for that, both are stretched.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::{AdminReply, Change, LONGEST_PROOF, Proof, Refusal};
use ebb_protocol::control::Order;
use ebb_protocol::guard::Guard;
use ebb_protocol::map::{Epoch, Replica};
use ebb_protocol::read_back::Exclusion;
use ebb_protocol::{EpochNumber, MemberId, ShardId, Time};

use crate::command::Step;
use crate::facts::View;
use crate::proposer::Proposer;
use crate::renewals::Renewals;
use crate::roster::Presence;
use crate::wording::list_shards;
use crate::{Action, ClusterMap, RequestId, scramble};

const TIME_LIMIT: Duration = Duration::from_secs(2);
/// The nonce, the leader's commit and the deletion may each wait for a sync that has just begun, and then for their own.
const SYNCS_TO_A_DELETION: u32 = 6;
/// The time to a deletion in rounds, since a round takes at least a sync and mostly two.
const ROUNDS_TO_A_DELETION: u32 = 4;
/// A primary may meet an order with silence, as when it is still opening its epoch.
const REPEAT_AFTER: Duration = Duration::from_millis(500);
/// A change of noters takes a sweep and two commits, which is sooner than the operator would ask again.
const WAIT_FOR_NOTERS: Duration = Duration::from_millis(400);

const TOO_FEW_REPLICAS: &str = "fewer than 3 full, live replicas on members that stay";
/// For this long, a member that isn't up may only be slow to find a new leader.
const SURELY_DOWN: Duration = Duration::from_secs(10);

pub(crate) struct Proofs {
    last_nonce: u64,
    rounds: Vec<Round>,
}

struct Round {
    request: RequestId,
    fence: u64,
    nonce: u64,
    leavers: BTreeSet<MemberId>,
    retires: bool,
    began: Time,
    stretch: Duration,
    repeat_at: Time,
    /// The shards still to answer, each with the epoch whose primary was asked.
    open: BTreeMap<ShardId, Option<EpochNumber>>,
    /// The shards whose epochs may have changed since they were asked.
    changed: BTreeSet<ShardId>,
    proved: BTreeMap<ShardId, Epoch>,
    /// The leavers' exclusions, as they were when the round began.
    exclusions: BTreeMap<MemberId, Exclusion>,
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

    pub fn begin(
        &mut self,
        view: View,
        renewals: &mut Renewals,
        request: RequestId,
        fence: u64,
        leavers: BTreeSet<MemberId>,
        retires: bool,
    ) -> Result<(), Refusal> {
        view.map.check_fence(fence)?;
        let leavers = sift(view.map, leavers, |shard| is_provable(view, shard), TOO_FEW_REPLICAS)?;
        // A comparison reads the replicas too, so the wait for one is part of the drain's course.
        let stretch = stretch(view);
        leavers.iter().for_each(|leaver| renewals.note_progress(view, *leaver, stretch));
        let is_compared = |shard| !view.situation(shard).has_uncompared_twins();
        let mut leavers = sift(view.map, leavers, is_compared, "the replicas are still being compared")?;
        // A sole voter that restarts must hear from every member, and a retired one's pod is stopped.
        if view.map.voters.len() == 1 || (view.quorum_changing && view.map.shards.is_empty()) {
            let may_be_running = |member: &Presence| member.is_up() || view.now < member.since + SURELY_DOWN;
            leavers.retain(|leaver| !view.roster.is(*leaver, may_be_running));
            if leavers.is_empty() {
                return Err(Refusal::Waiting("there is only one coordinator yet".into()));
            }
        }
        let shards = shards_to_prove(view.map, &leavers);
        self.last_nonce = scramble(self.last_nonce, request);
        self.rounds.push(Round {
            request,
            fence,
            nonce: self.last_nonce,
            exclusions: leavers
                .iter()
                .map(|leaver| (*leaver, renewals.exclusion_of(view.map, *leaver)))
                .collect(),
            leavers,
            retires,
            began: view.now,
            stretch,
            repeat_at: view.now,
            open: shards.into_iter().map(|shard| (shard, None)).collect(),
            changed: BTreeSet::new(),
            proved: BTreeMap::new(),
        });
        Ok(())
    }

    /// Call after the map is published, so that a primary knows the epoch that it is asked about.
    pub fn advance(
        &mut self,
        view: View,
        renewals: &Renewals,
        proposer: &mut Proposer,
        actions: &mut Vec<Action>,
    ) {
        for mut round in std::mem::take(&mut self.rounds) {
            let may_end_well = || round.open.keys().any(|shard| is_provable(view, *shard));
            let late = view.now.checked_sub(round.began + TIME_LIMIT);
            let awaits_noters = || {
                view.now < round.began + WAIT_FOR_NOTERS
                    && round.leavers.iter().any(|it| view.map.is_needed_as_noter(*it))
            };
            if round.open.is_empty() && !awaits_noters()
                || late.is_some_and(|late| late >= round.stretch || !may_end_well())
            {
                let request = round.request;
                if let Err(refusal) = Self::conclude(view, renewals, round, proposer) {
                    actions.push(Action::Reply { id: request, reply: AdminReply::Refused(refusal) });
                }
            } else {
                match renewals.are_named(view.map) {
                    true => Self::ask_primaries(view, &mut round, actions),
                    false => proposer.raise_version(),
                }
                self.rounds.push(round);
            }
        }
    }

    fn ask_primaries(view: View, round: &mut Round, actions: &mut Vec<Action>) {
        let mut shards = std::mem::take(&mut round.changed);
        if view.now >= round.repeat_at {
            round.repeat_at = view.now + REPEAT_AFTER;
            shards.extend(round.open.keys());
        }
        let mut by_primary: BTreeMap<MemberId, Vec<_>> = BTreeMap::new();
        for shard in shards.into_iter().filter(|shard| is_provable(view, *shard)) {
            if let (Some(active), Some(asked)) =
                (&view.map.shard(shard).record.active, round.open.get_mut(&shard))
            {
                *asked = Some(active.epoch.number);
                let held_it =
                    |leaver| view.map.known_holdings(leaver).is_none_or(|held| held.contains(&shard));
                let exclusions = round.exclusions.iter().filter(|(leaver, _)| held_it(**leaver));
                let latest = exclusions.map(|(_, exclusion)| *exclusion).max().unwrap_or_default();
                by_primary.entry(active.epoch.primary).or_default().push((
                    shard,
                    active.epoch.number,
                    latest,
                ));
            }
        }
        for (primary, shards) in by_primary {
            let order = Order::Prove { nonce: round.nonce, shards };
            actions.extend(view.roster.session(primary).map(|it| Action::Send { session: it.id, order }));
        }
    }

    /// A shard's proof stands only if no replica that took part has failed, or begun to leave, since.
    fn conclude(
        view: View,
        renewals: &Renewals,
        round: Round,
        proposer: &mut Proposer,
    ) -> Result<(), Refusal> {
        let has_answered = |shard| round.proved.contains_key(&shard);
        let leavers =
            sift(view.map, round.leavers, has_answered, "no answer to the proof from all replicas")?;
        // A leaver may have been called back and excluded anew.
        if leavers.iter().any(|leaver| round.exclusions[leaver] != renewals.exclusion_of(view.map, *leaver)) {
            return Err(Refusal::Waiting("a leaver was excluded again during the proof".into()));
        }
        let stays =
            |it: &Replica| view.roster.has_stayed(it) && !view.roster.members[&it.member].is_leaving();
        let stands = |shard| {
            !Guard::VouchersHaveStayed.holds()
                || round.proved[&shard].replicas.iter().all(stays) && is_provable(view, shard)
        };
        let leavers = sift(view.map, leavers, stands, "a replica failed during the proof")?;
        // The map refuses a noter, and everyone who is proved together with one.
        let (noters, others): (BTreeSet<_>, _) =
            leavers.into_iter().partition(|it| view.map.is_needed_as_noter(*it));
        let leavers = if others.is_empty() { noters } else { others };

        let shards = shards_to_prove(view.map, &leavers);
        let replicas = shards.iter().flat_map(|shard| &round.proved[shard].replicas);
        let count = |leaver| view.map.known_holdings(leaver).map_or(shards.len(), BTreeSet::len);
        let proof = Proof {
            nonce: round.nonce,
            map_version: view.map.version(),
            leavers: leavers.iter().map(|leaver| (*leaver, count(*leaver))).collect(),
            replicas: replicas.map(|replica| replica.member).collect(),
            grace: grace(view.now - round.began, round.stretch),
        };
        let change =
            if round.retires { Change::ProveAndRetire(leavers) } else { Change::MarkProved(leavers) };
        let step = Step::Proved { fence: round.fence, change };
        proposer.push_for(round.request, step, AdminReply::Proved(proof));
        Ok(())
    }
}

/// A quick step earns none, so one slow member doesn't make every ticket last longer.
fn grace(step: Duration, stretch: Duration) -> Duration {
    (step * ROUNDS_TO_A_DELETION).saturating_sub(TIME_LIMIT).min(stretch)
}

/// How much longer than usual a proof may take. It is zero unless some member takes over a third of a second to sync, or
/// several are short of cores.
pub(crate) fn stretch(view: View) -> Duration {
    let takes_part = |(&id, member): (&MemberId, &Presence)| {
        (member.is_up() && !member.is_leaving() && !view.health.is_sidelined(id)).then_some(id)
    };
    let slowest =
        view.roster.members.iter().filter_map(takes_part).map(|id| view.health.recent_wait(id)).max();
    let slowest = slowest.unwrap_or_default().max(view.health.patience_for_cores());
    (slowest * SYNCS_TO_A_DELETION).min(LONGEST_PROOF).saturating_sub(TIME_LIMIT)
}

fn is_provable(view: View, shard: ShardId) -> bool {
    view.map.is_whole(shard) && view.situation(shard).is_fully_replicated()
}

fn shards_to_prove(map: &ClusterMap, leavers: &BTreeSet<MemberId>) -> BTreeSet<ShardId> {
    let holdings: Option<Vec<_>> = leavers.iter().map(|leaver| map.known_holdings(*leaver)).collect();
    match holdings {
        _ if !Guard::FreshProof.holds() => BTreeSet::new(),
        Some(holdings) => holdings.into_iter().flatten().copied().collect(),
        None => map.records().map(|record| record.id).collect(),
    }
}

/// Keeps the leavers that are drained and whose shards all pass. Errs if that leaves none.
fn sift(
    map: &ClusterMap,
    mut leavers: BTreeSet<MemberId>,
    passes: impl Fn(ShardId) -> bool,
    otherwise: &str,
) -> Result<BTreeSet<MemberId>, Refusal> {
    if !map.comparisons.mismatches.is_empty() {
        return Err(Refusal::Waiting("some replicas differ, so no volume is destroyed".into()));
    }
    let mut undrained = None;
    leavers.retain(|leaver| map.check_drained(*leaver).map_err(|why| undrained.replace(why)).is_ok());
    let failed = Vec::from_iter(shards_to_prove(map, &leavers).into_iter().filter(|shard| !passes(*shard)));
    leavers.retain(|leaver| {
        let held = map.known_holdings(*leaver);
        !failed.iter().any(|shard| held.is_none_or(|held| held.contains(shard)))
    });
    let short =
        (!failed.is_empty()).then(|| Refusal::Waiting(format!("{}: {otherwise}", list_shards(&failed))));
    match short.or(undrained) {
        Some(refusal) if leavers.is_empty() => Err(refusal),
        _ => Ok(leavers),
    }
}
