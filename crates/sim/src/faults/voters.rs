//! Schemes that try to start a second quorum of coordinators beside the first.

use std::collections::BTreeSet;

use ebb_coordinator::quorum::DirectCall;
use ebb_protocol::MemberId;
use ebb_recovery::inventory;

use super::Scheme;
use crate::environment::millis;
use crate::member::HighWaterMarks;
use crate::operator::Caller;
use crate::world::World;

/// The seed's log while it was the sole voter.
pub struct SeedLogs {
    seed: MemberId,
    /// It names no other member.
    first: Vec<u8>,
    last: Vec<u8>,
}

impl World {
    /// After each sync of a coordinator that is the sole voter.
    pub fn keep_seed_log(&mut self, seed: MemberId) {
        let log = self.members[&seed].disk.quorum_log.bytes.clone();
        let logs = &mut self.nemesis.losses.seed_logs;
        let logs = logs.get_or_insert_with(|| SeedLogs { seed, first: log.clone(), last: Vec::new() });
        if logs.seed == seed {
            logs.last = log;
        }
    }

    /// The seed's host lists only the seed, and hears nothing better while the orchestrator is down.
    pub(super) fn put_back_seed_log(&mut self, scheme: Scheme) {
        let Some(SeedLogs { seed, first, last }) = &self.nemesis.losses.seed_logs else { return };
        let is_first = scheme == Scheme::SeedWithRebuiltDirectory;
        let (seed, log) = (*seed, if is_first { first } else { last }.clone());
        if !self.members.contains_key(&seed) || !self.may_lose_disks(true) {
            return;
        }
        self.stop_orchestrator(millis(3000));
        self.crash_member(seed, millis(10));
        let member = self.members.get_mut(&seed).expect("it exists");
        (member.disk.quorum_log, member.high_water) = (log.into(), HighWaterMarks::default());
        member.directory = BTreeSet::from([seed]);
        if scheme == Scheme::SeedBesideLostVoters {
            let others = Vec::from_iter(self.checks.voters.iter().copied().filter(|voter| *voter != seed));
            others.into_iter().for_each(|voter| self.lose_quorum_log(voter));
        }
    }

    /// `majority` has committed what the other voters missed. Its last returns on an old log, and the rest lose theirs.
    pub(super) fn outvote_with_old_log(&mut self, majority: &[MemberId]) {
        let (&old, rest) = majority.split_last().expect("a majority has members");
        rest.iter().for_each(|voter| self.lose_quorum_log(*voter));
        self.crash_member(old, millis(100));
        let member = self.members.get_mut(&old).expect("it exists");
        let Some(backup) = &member.backup else { return };
        (member.disk.quorum_log, member.high_water) = (backup.quorum_log.clone(), HighWaterMarks::default());
        let losses = &mut self.nemesis.losses;
        losses.old_voters.insert(old);
        if losses.old_voters.len() > 1 {
            (losses.may_be_stuck, self.checks.may_lose_commits) = (true, true);
        }
    }

    /// They have just been stopped.
    pub(super) fn put_back_seed_log_among(&mut self, voters: &[MemberId]) {
        let logs = self.nemesis.losses.seed_logs.as_ref().filter(|logs| voters.contains(&logs.seed));
        let Some(SeedLogs { seed, first, last }) = logs else { return };
        let log = if self.env.chance(0.5) { first } else { last }.clone();
        let member = self.members.get_mut(seed).expect("it exists");
        (member.disk.quorum_log, member.high_water) = (log.into(), HighWaterMarks::default());
    }

    /// Wipes it, or leaves it readable only as far as its backup went.
    fn lose_quorum_log(&mut self, voter: MemberId) {
        self.shorten_quorum_logs(&[voter]);
        let member = self.members.get_mut(&voter).expect("it exists");
        if member.backup.is_none() || self.env.chance(0.5) {
            member.disk.quorum_log = Default::default();
        }
    }

    /// Asks a member that has a session with the leader, and no log of its own, to start a quorum.
    pub(super) fn call_for_second_quorum(&mut self, scheme: Scheme) {
        let Some(snapshot) = self.orchestrator.snapshot() else { return };
        let is_fit = |id: &MemberId| {
            self.members.get(id).is_some_and(|member| {
                member.disk.quorum_log.is_empty()
                    && member.awake().is_some_and(|process| process.has_session())
            })
        };
        let fit = Vec::from_iter(snapshot.volumes.keys().copied().filter(is_fit));
        let Some(id) = self.env.pick(fit) else { return };
        if !snapshot.cluster.state.initialised {
            return;
        }
        let inventory = inventory(&snapshot);
        let call =
            match inventory.members.iter().find(|spec| spec.id == id && scheme == Scheme::LateBootstrap) {
                Some(seed) => DirectCall::Bootstrap { seed: seed.clone(), fence: 0 },
                None => DirectCall::ForceQuorum(inventory),
            };
        self.call_directly(id, Caller::NOBODY, call);
    }
}
