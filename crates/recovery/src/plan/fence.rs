//! Whether the members that a recovery goes on without may still be serving, on the far side of a cut.
//!
//! If so, their epochs are revoked and their [leases](ebb_protocol::lease) waited out. That takes most of the cluster. With
//! less, nothing tells a side that is dead from one that is cut off and must serve, so a person has to.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_api::words::list;
use ebb_api::{Error, Result, Snapshot};
use ebb_protocol::MemberId;
use ebb_protocol::guard::Guard;
use ebb_protocol::lease::{LEASE_ENDS_WITHIN, Revoked, Weights};
use ebb_protocol::map::Replica;

use super::{GivenUp, Plan, ShardPlan};

fn is_seen_running(snapshot: &Snapshot, member: MemberId) -> bool {
    let started = snapshot.pods.get(&member).filter(|pod| pod.status.pid.is_some());
    started.and_then(|pod| snapshot.hosts.get(&pod.host)).is_some_and(|host| host.ready)
}

impl GivenUp {
    /// Those for whom `--switched-off` counts.
    pub fn switched_off(&self, snapshot: &Snapshot) -> BTreeSet<MemberId> {
        let counts = |member: &MemberId| self.are_switched_off && !is_seen_running(snapshot, *member);
        self.members.iter().copied().filter(counts).collect()
    }

    pub fn remarks_on_switched_off(&self, snapshot: &Snapshot) -> Vec<String> {
        let off = self.switched_off(snapshot);
        let running = &self.members - &off;
        let groups = [
            ("declared switched off", off),
            ("not declared switched off, since their agents report them running", running),
        ];
        let remark = |(what, members): (_, BTreeSet<_>)| {
            format!("{what}: {}", list(members.into_iter().map(|member| snapshot.member_name(member))))
        };
        groups.into_iter().filter(|(_, members)| !members.is_empty()).map(remark).collect()
    }
}

impl Plan<'_> {
    /// Those that gave no answer, and that nobody has said are off.
    fn maybe_running(&self, given_up: &GivenUp) -> BTreeSet<MemberId> {
        let off = given_up.switched_off(self.snapshot);
        let is_off = |id| self.is_forgotten(id) || off.contains(&id);
        self.roster.keys().copied().filter(|id| !self.answers.contains_key(id) && !is_off(*id)).collect()
    }

    /// An epoch serves only while every process that it names runs. With no record, any member may be in one.
    fn may_be_served(&self, shard: &ShardPlan, running: &BTreeSet<MemberId>) -> bool {
        let active = shard.impasse.as_ref().and_then(|impasse| impasse.record.active.as_ref());
        let Some(active) = active else { return running.iter().any(|id| !self.is_retired(*id)) };
        let is_away = |replica: &Replica| running.contains(&replica.member);
        let has_stayed = |replica: &Replica| {
            self.answers.get(&replica.member).is_some_and(|it| it.survey.boot == replica.boot)
        };
        let replicas = &active.epoch.replicas;
        replicas.iter().any(is_away) && replicas.iter().all(|it| is_away(it) || has_stayed(it))
    }

    /// The epochs that may still be served. No shard may go on until they have ended.
    pub fn to_revoke(&self, given_up: &GivenUp) -> Option<Revoked> {
        let running = self.maybe_running(given_up);
        let served = Vec::from_iter(self.shards.iter().filter(|shard| self.may_be_served(shard, &running)));
        let shards = served.iter().filter_map(|shard| Some((shard.id, shard.active()?))).collect();
        let below = if served.iter().any(|shard| shard.active().is_none()) { self.epoch_floor } else { 0 };
        (!served.is_empty()).then_some(Revoked { below, shards })
    }

    /// A member that is cut off may have missed any change of members. So these are the worst weights that it may go by:
    /// with everyone who may be on its side, and of the rest only those whom all members are known to weigh.
    fn worst_weights(&self, given_up: &GivenUp) -> Weights {
        let running = self.maybe_running(given_up);
        let counts =
            |id: &MemberId| running.contains(id) || self.answers.contains_key(id) && self.is_weighed(*id);
        Weights::new(self.roster.iter().filter(|(id, _)| counts(id)).map(|(id, spec)| (*id, &spec.zone)))
    }

    fn is_weighed(&self, member: MemberId) -> bool {
        self.snapshot.cluster.state.weighed.contains(&member)
            && self.snapshot.stage(member).is_none()
            && !self.is_forgotten(member)
    }

    /// How much longer those epochs may be served, given for how long each member has kept their revocation. `None` if
    /// too few have.
    pub fn lease_left(&self, given_up: &GivenUp, kept: &BTreeMap<MemberId, Duration>) -> Option<Duration> {
        let weights = self.worst_weights(given_up);
        // One that has no weight here may have some on the far side.
        let is_enough = |time: &Duration| {
            let has_kept = |member| kept.get(&member) >= Some(time);
            (weights.most(has_kept) || !Guard::RecoveryNeedsMostToFence.holds())
                && self.answers.keys().all(|member| weights.of(*member) > 0 || has_kept(*member))
        };
        let longest = BTreeSet::from_iter(kept.values().copied()).into_iter().rfind(is_enough);
        longest.map(|time| LEASE_ENDS_WITHIN.saturating_sub(time))
    }

    pub(super) fn check_fence(&self, given_up: &GivenUp) -> Result<()> {
        let reaches_most = self.worst_weights(given_up).most(|member| self.answers.contains_key(&member))
            || !Guard::RecoveryNeedsMostToFence.holds();
        let has_strangers = self.has_strangers && !given_up.are_switched_off;
        if has_strangers || !reaches_most && self.to_revoke(given_up).is_some() {
            return Err(self.cannot_fence(given_up));
        }
        Ok(())
    }

    pub fn cannot_fence(&self, given_up: &GivenUp) -> Error {
        let running = self.maybe_running(given_up);
        let seen = Vec::from_iter(running.iter().filter(|id| is_seen_running(self.snapshot, **id)));
        if given_up.are_switched_off && !seen.is_empty() {
            return Error::refused(format!(
                "the agents still report {} as running, and too little of the cluster answers to stop them. Switch \
                 their machines off, and run this again once `ebb get hosts` shows that",
                self.list(seen)
            ));
        }
        let why = match self.has_strangers && !given_up.are_switched_off {
            true => {
                "members that the store can't name may still be serving, and nothing is sure to stop them"
                    .into()
            }
            false => format!(
                "{} may only be cut off and still serving, and too little of the cluster answers to stop them",
                self.list(&running)
            ),
        };
        Error::refused(format!(
            "{why}. If their machines are switched off, and will stay off until they can reach the others again, \
             say so with `--give-up {} --switched-off`",
            self.give_up_argument(&(&given_up.members | &running)),
        ))
    }

    pub fn remark_on_lease(&self, given_up: &GivenUp) -> Option<String> {
        self.to_revoke(given_up)?;
        let (names, seconds) = (self.list(&self.maybe_running(given_up)), LEASE_ENDS_WITHIN.as_secs());
        Some(format!(
            "{names} may only be cut off, so the command waits {seconds} s for their leases to end; what they \
             acknowledge until then is given up too"
        ))
    }
}
