//! Faults of several steps, each aimed at a rule that chance alone would seldom test.

use std::time::Duration;

use ebb_api::{Command, PodSelection};
use ebb_protocol::{MemberId, ShardId};
use tracing::info;

use super::{DiskFault, Fault, Reach, Repair};
use crate::environment::{Partition, Side, Site, millis};
use crate::member::End;
use crate::world::{Event, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scheme {
    /// A replica returns on a slightly old disk while the other two are away.
    OldWitness,
    /// Two return on old disks with no high-water marks, while the third is away, perhaps for longer than the
    /// coordinators wait before they rebuild a member elsewhere.
    TwoOldWitnesses,
    /// Two return on backups or snapshots, and the third on a backup, or an empty or damaged disk. Every host has rebooted.
    CopiedWitnesses,
    /// One replica returns on an old disk and one on an empty disk, while the third is away.
    OldAndEmptyWitnesses,
    /// A primary and a follower are cut off. Later the other follower joins them, having forgotten the
    /// epochs that followed.
    DeposedPrimary,
    /// A replica hears late that its shard has moved away, and by then the shard has come back to it.
    LateMap,
    /// A primary is paused until an epoch without it is proposed. That epoch opens, unknown to it, and is superseded by its own.
    SupersededEpoch,
    /// A bare majority of the coordinators commits. One of them returns on an old disk while the rest are away.
    ForgetfulVoter,
    /// The same, but the rest of that majority return at once, with their logs wiped or damaged.
    OldVoterBesideLostLogs,
    /// The same, but if the seed is among that rest, it returns on a log from its time as sole voter.
    OldVoterBesideOldSeed,
    /// The same majority, of which two come back on old logs, and the rest lose theirs. Raft then loses the commits.
    TwoOldVoters,
    /// Every pod is deleted early in a deep shrink.
    BadRollout,
    /// A shard moves to new members. Then every coordinator's log is lost, but for one from before the move.
    /// The newest member's host and the orchestrator's store may go too.
    Amnesia,
    /// The same, and they do go, with the keepers' records, so nothing is left that names the newest member.
    TotalAmnesia,
    /// Each replica of a shard fails a sync and restarts. Later everything loses power.
    FailedReplicaSyncs,
    /// The same, for the coordinators' logs.
    FailedVoterSyncs,
    /// Every voter's log loses its latest records, and shows it.
    DamagedVoters,
    /// One replica returns on an old disk with no high-water mark, and the other two on empty disks.
    OldSoleWitness,
    /// The seed returns on its very first log, while its host's directory is being rebuilt and lists no one else.
    SeedWithRebuiltDirectory,
    /// It returns on its last log as sole voter, and the directory looks settled but lists no one else.
    SeedWithPartialDirectory,
    /// It does so while every other voter's log is wiped or damaged.
    SeedBesideLostVoters,
    /// A call to bootstrap reaches a member of a working cluster.
    LateBootstrap,
    /// So does a call to restart the quorum by force.
    NeedlessRecovery,
}

/// The second step of a scheme.
pub struct Sequel {
    scheme: Scheme,
    shard: ShardId,
    /// The shard's replicas or the coordinators' majority, with the leader first.
    cast: Vec<MemberId>,
    /// A voter's log as it was at the first step.
    old_log: Option<(MemberId, Vec<u8>)>,
}

impl World {
    pub(super) fn begin_scheme(&mut self, scheme: Scheme) {
        let Some(record) = self.env.pick(&self.checks.records) else { return };
        let (shard, primary) = (record.id, record.active.as_ref().map(|active| active.epoch.primary));
        let (mut cast, leader) = match scheme {
            Scheme::ForgetfulVoter
            | Scheme::OldVoterBesideLostLogs
            | Scheme::OldVoterBesideOldSeed
            | Scheme::TwoOldVoters
            | Scheme::FailedVoterSyncs
            | Scheme::DamagedVoters => {
                let leader = self.find_leader(Site::Orchestrator, 0).map(|((leader, _), _)| leader);
                (Vec::from_iter(self.checks.voters.iter().copied()), leader)
            }
            _ => (self.replicas_of(shard), primary),
        };
        if cast.len() < 3 {
            return;
        }
        cast.sort_by_key(|member| Some(*member) != leader);
        let pause = match scheme {
            Scheme::OldWitness | Scheme::OldAndEmptyWitnesses | Scheme::OldSoleWitness => {
                self.env.up_to(millis(800))
            }
            Scheme::TwoOldWitnesses | Scheme::CopiedWitnesses => {
                for &id in &cast[..2] {
                    self.members.entry(id).and_modify(|member| member.backup = Some(member.durable()));
                }
                self.env.up_to(millis(800))
            }
            Scheme::FailedReplicaSyncs => {
                cast.iter().for_each(|member| self.fail_sync(*member, millis(100)));
                self.env.between(millis(200), millis(2000))
            }
            Scheme::FailedVoterSyncs | Scheme::DamagedVoters => {
                for (_, voter) in self.members.iter_mut().filter(|(id, _)| cast.contains(id)) {
                    voter.backup = Some(voter.durable());
                    voter.disk.quorum_log.fails_next_sync = scheme == Scheme::FailedVoterSyncs;
                }
                // A failover gives the coordinators something to commit.
                primary.into_iter().for_each(|primary| self.crash_member(primary, millis(100)));
                self.env.between(millis(200), millis(2000))
            }
            Scheme::SeedWithRebuiltDirectory
            | Scheme::SeedWithPartialDirectory
            | Scheme::SeedBesideLostVoters => {
                return self.put_back_seed_log(scheme);
            }
            Scheme::LateBootstrap | Scheme::NeedlessRecovery => return self.call_for_second_quorum(scheme),
            Scheme::DeposedPrimary => {
                self.isolate(&cast[..2], millis(3000));
                millis(2999)
            }
            Scheme::SupersededEpoch => {
                self.pause(cast[0], millis(3000));
                Duration::ZERO
            }
            Scheme::LateMap => {
                self.hold_orders(cast[2], millis(4000));
                self.replace(cast[2]);
                self.env.up_to(millis(1500))
            }
            Scheme::ForgetfulVoter
            | Scheme::OldVoterBesideLostLogs
            | Scheme::OldVoterBesideOldSeed
            | Scheme::TwoOldVoters => {
                let minority = cast.split_off(cast.len() / 2 + 1);
                if scheme == Scheme::TwoOldVoters {
                    self.members.entry(cast[0]).and_modify(|member| member.backup = Some(member.durable()));
                }
                self.isolate(&minority, millis(2000));
                millis(1999)
            }
            Scheme::BadRollout => {
                self.scale(self.scenario.spec.coordinators);
                self.env.between(millis(10), millis(1000))
            }
            Scheme::Amnesia | Scheme::TotalAmnesia => {
                let moved = if self.env.chance(0.5) { &cast[..] } else { &cast[..1] };
                moved.iter().for_each(|member| self.replace(*member));
                self.env.between(millis(50), millis(4000))
            }
        };
        self.members.entry(cast[cast.len() - 1]).and_modify(|member| member.backup = Some(member.durable()));
        let voter =
            self.checks.voters.last().filter(|_| matches!(scheme, Scheme::Amnesia | Scheme::TotalAmnesia));
        let old_log =
            voter.and_then(|voter| Some((*voter, self.members.get(voter)?.disk.quorum_log.bytes.clone())));
        self.env.after(pause, Event::Sequel(Sequel { scheme, shard, cast, old_log }));
        self.expect_repair_within(millis(10_000));
    }

    pub fn finish_scheme(&mut self, sequel: Sequel) {
        let Sequel { scheme, shard, cast, old_log } = sequel;
        let is_cast_gone = !matches!(scheme, Scheme::Amnesia | Scheme::TotalAmnesia)
            && !cast.iter().all(|member| self.members.contains_key(member));
        if !self.story.is_stormy() || is_cast_gone {
            return;
        }
        if scheme == Scheme::SupersededEpoch {
            return self.await_successor(Sequel { scheme, shard, cast, old_log });
        }
        info!("FAULT {scheme:?}, its second step, on shard {shard} and {cast:?}");
        let (&last, others) = cast.split_last().expect("a cast has two members or more");
        let (soon, away) = (millis(100), millis(2000) + self.env.up_to(millis(3000)));
        match scheme {
            Scheme::OldWitness | Scheme::ForgetfulVoter if self.may_lose_disks(false) => {
                self.swap_disk(DiskFault::Old, last, soon);
                others.iter().for_each(|member| self.crash_member(*member, away));
            }
            Scheme::TwoOldWitnesses
                if !self.env.conditions.loses_disks_freely && self.may_lose_disks(true) =>
            {
                let away = away + self.env.up_to(millis(30_000));
                self.crash_member(cast[0], away);
                self.expect_repair_within(away);
                for id in &cast[1..] {
                    self.crash_member(*id, soon);
                    let member = self.members.get_mut(id).expect("it exists");
                    member.disk.data = member.backup.as_ref().unwrap_or(&member.disk).data.clone();
                    member.high_water.data = None;
                }
            }
            Scheme::CopiedWitnesses if self.quorum_survives(&cast) && self.may_lose_disks(true) => {
                self.nemesis.losses.may_be_stuck = true;
                use DiskFault::{Copied, DamagedLog, Empty, Old};
                let mixes = [(Copied, Copied), (Empty, Copied), (Empty, Old), (DamagedLog, Old)];
                let (third, two) = self.env.pick(mixes).expect("there are some");
                for &id in &cast {
                    self.swap_disk(if id == cast[0] { third } else { two }, id, soon);
                    self.members.entry(id).and_modify(|member| member.high_water = Default::default());
                }
            }
            Scheme::OldVoterBesideLostLogs if self.may_lose_disks(false) => self.outvote_with_old_log(&cast),
            Scheme::OldVoterBesideOldSeed if self.may_lose_disks(false) => {
                self.outvote_with_old_log(&cast);
                self.put_back_seed_log_among(others);
            }
            Scheme::TwoOldVoters if self.may_lose_disks(false) => {
                self.outvote_with_old_log(&cast[..1]);
                self.outvote_with_old_log(&cast[1..]);
            }
            Scheme::OldAndEmptyWitnesses if self.quorum_survives(&cast[1..]) && self.may_lose_disks(true) => {
                self.swap_disk(DiskFault::Old, last, soon);
                self.swap_disk(DiskFault::Empty, cast[1], soon);
                self.crash_member(cast[0], away);
            }
            Scheme::DeposedPrimary if self.may_lose_disks(false) => {
                let fault = if self.env.chance(0.5) { DiskFault::Old } else { DiskFault::Empty };
                self.swap_disk(fault, last, soon);
                self.isolate(&cast, away);
            }
            Scheme::LateMap => {
                self.cancel();
                let successor =
                    self.env.pick(self.replicas_of(shard).into_iter().filter(|it| !cast.contains(it)));
                self.crash_member(successor.unwrap_or(cast[1]), away);
            }
            Scheme::BadRollout => {
                self.command(Command::DeletePods { pods: PodSelection::All, new_addresses: true });
            }
            Scheme::Amnesia | Scheme::TotalAmnesia if self.may_lose_disks(false) => {
                self.lose_quorum_logs(old_log, scheme == Scheme::TotalAmnesia)
            }
            Scheme::FailedReplicaSyncs | Scheme::FailedVoterSyncs => {
                self.stop_everything(End::PowerLost, away)
            }
            Scheme::DamagedVoters if self.may_lose_disks(true) => self.shorten_quorum_logs(&cast),
            Scheme::OldSoleWitness if self.quorum_survives(&cast) && self.may_lose_disks(true) => {
                self.swap_disk(DiskFault::Old, last, soon);
                others.iter().for_each(|member| self.swap_disk(DiskFault::Empty, *member, soon));
                self.nemesis.losses.may_be_stuck = true;
            }
            _ => {}
        }
    }

    /// Looks again and again, so as to act before the successor's first message.
    fn await_successor(&mut self, sequel: Sequel) {
        let (record, old) = (&self.checks.records[usize::from(sequel.shard.0)], sequel.cast[0]);
        let proposed = record.proposed.as_ref().map(|proposal| proposal.epoch.clone());
        let Some(epoch) = proposed.filter(|epoch| epoch.replica(old).is_none()) else {
            if self.members[&old].process.as_ref().is_some_and(|process| process.paused.is_some()) {
                let pause = self.env.latency();
                self.env.after(pause, Event::Sequel(sequel));
            }
            return;
        };
        info!("FAULT SupersededEpoch, its second step, on shard {} and {:?}", sequel.shard, sequel.cast);
        let length = self.env.between(millis(200), millis(800));
        let cut = Partition { from: Side::of(&[epoch.primary]), to: Side::of(&[old]), holds: false };
        self.env.cut(cut);
        self.env.after(length, Event::Repair(Repair::Heal(cut)));
        self.repair(Repair::Resume(old));
        let hangs_until = self.env.now + length + millis(100);
        self.members.entry(epoch.primary).and_modify(|successor| successor.disk_hangs_until = hangs_until);
        for newcomer in epoch.replicas.iter().filter(|replica| !sequel.cast.contains(&replica.member)) {
            self.env.after(length, Event::Strike(Fault::Crash(Reach::Member), newcomer.member));
        }
    }

    pub fn isolate(&mut self, members: &[MemberId], length: Duration) {
        let side = Side::of(members);
        for (from, to) in [(side, Side::Everyone), (Side::Everyone, side)] {
            let cut = Partition { from, to, holds: false };
            self.env.cut(cut);
            self.env.after(length, Event::Repair(Repair::Heal(cut)));
        }
    }
}
