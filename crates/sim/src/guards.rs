//! The faults under which each guard matters, so that a test needs few seeds to miss it.

use ebb_protocol::guard::Guard;

use crate::controllers::{self, ControllerFault};
use crate::environment::millis;
pub use crate::faults::{ControlScheme, Scheme};
use crate::faults::{DiskFault, Fault, GatewayFault, Reach, SplitFault, UserRequest};
use crate::scenario::{Plot, Scenario};
use crate::{Broken, Summary, fleet, salvage};

/// These take faults that random runs would hardly ever line up. Their own crates' tests and the director's model do,
/// with each guard on and off.
pub const STAGED_ELSEWHERE: [Guard; 19] = [
    Guard::EqualPilotsTakeTurns,
    Guard::ProposalsMayHaveServed,
    Guard::ShortEpochsAreNoted,
    Guard::NewMembersAreNoted,
    Guard::NotesPassUncommittedVersions,
    Guard::ThirdKeepsItsEntries,
    Guard::FinalizeIsSavedFirst,
    Guard::PassesFollowTheExclusion,
    Guard::OnlyReplicasOnDiskVouch,
    Guard::EveryReplicaVouches,
    Guard::VouchersHaveStayed,
    Guard::WitnessHasItsDisk,
    Guard::WitnessesReachKnownCommit,
    Guard::LearnerAwaitsReplicas,
    Guard::NeighboursKeepCommits,
    Guard::LineagesAreClaimed,
    Guard::UnrecordedCommitsAreKnown,
    Guard::MostMembersAreHeard,
    Guard::ChecksumsAgree,
];

/// An ordinary seed, but with only those faults. The caller switches the guard off, or leaves it on.
pub fn stress(guard: Guard, seed: u64) -> Result<Summary, Broken> {
    let faults = match guard {
        Guard::ConfirmedLead => [ControllerFault::Pause, ControllerFault::Isolation],
        Guard::SaveInItsTerm => [ControllerFault::StalledCore, ControllerFault::Crash],
        Guard::RolloutWaitsForAPlace
        | Guard::RolloutWaitsOutTrouble
        | Guard::RolloutHalts
        | Guard::RolloutCountsTimeWatched
        | Guard::RolloutSeesDataMove
        | Guard::RolloutsAreAdopted => return fleet::run(seed),
        Guard::LeaversKeepTheirLimits
        | Guard::WindowsTakeTurns
        | Guard::HoldsNeedRunningTime
        | Guard::StraysAreHeld => return fleet::limits::run(seed),
        Guard::LineageOnlyRises | Guard::LineagesAreCompared | Guard::EarlierEpochsEnd => {
            return crate::old_quorum(seed);
        }
        Guard::CutsHoldCommits | Guard::CutsAreConfirmed | Guard::LateHoldsAreVoid => {
            return crate::snapshots::play(stormy(faults_for(guard), seed));
        }
        Guard::DisksConfirmTheMap => return crate::dead_machine(seed),
        Guard::FoundingIsSavedFirst => return crate::creation::behind_a_cut(seed),
        Guard::UncommittedTokensCount | Guard::TokensAreDatedByTheShard => return tokens(seed),
        Guard::GoneIsLogged
        | Guard::TwoClocksAgree
        | Guard::ExpiryGoesByUptime
        | Guard::WatchesEndWithTheLead => return expiry(seed),
        Guard::ServingNeedsALease | Guard::GrantsCarryRevocations | Guard::RecoveryNeedsMostToFence => {
            return crate::both_sides(seed);
        }
        Guard::SealAtPipelinesEnd
        | Guard::RedirectAfterAllSeals
        | Guard::SuccessorWaits
        | Guard::OnlyPilotsAreRedirected
        | Guard::PilotsHaveTheirOwnPort
        | Guard::EqualPilotsTakeTurns
        | Guard::StopoverCarriesOnePilot
        | Guard::StopoverEndsWithAMap
        | Guard::MainPortWaits
        | Guard::SecondStopIsRefused
        | Guard::LatePilotsAreRefused
        | Guard::RedirectsNeedTickets
        | Guard::LeftWatchesAreReported => {
            return crate::connections::run(seed);
        }
        Guard::SealsKeepTheOrder | Guard::EarlierSuccessorsAreAsked | Guard::MapsNameEveryOrigin => {
            return crate::connections::chains::run(seed);
        }
        Guard::DoubtedTicketsAreFenced
        | Guard::FencesOutlastPauses
        | Guard::UnreadRedirectsStayOpen
        | Guard::CrossingCallsGetTickets => return crate::connections::late_resends::run(seed),
        Guard::LaterRequestWins
        | Guard::DraftsGiveWay
        | Guard::TermIsSavedFirst
        | Guard::NumberIsSavedFirst => {
            return crate::stores::run(seed);
        }
        _ => return storm(faults_for(guard), seed),
    };
    controllers::run(&faults, seed).map(Summary::from)
}

/// An ordinary seed, but with only this scheme.
pub fn play(scheme: ControlScheme, seed: u64) -> Result<Summary, Broken> {
    storm(vec![Fault::Control(scheme)], seed)
}

/// The same, for a scheme against the database.
pub fn scheme(scheme: Scheme, seed: u64) -> Result<Summary, Broken> {
    storm(vec![Fault::Scheme(scheme)], seed)
}

/// An ordinary seed, but with only damage and read errors, among crashes and splits.
pub fn damage(seed: u64) -> Result<Summary, Broken> {
    let damage =
        [DiskFault::DamagedEverywhere, DiskFault::ReadErrors, DiskFault::DamagedTree].map(Fault::Disk);
    storm([&damage[..], &[Fault::Crash(Reach::Member), Fault::Split(SplitFault::Sudden)]].concat(), seed)
}

/// Damage on every replica, and disks that are emptied before it is mended.
pub fn lasting_damage(seed: u64) -> Result<Summary, Broken> {
    let damage = [DiskFault::DamagedEverywhere, DiskFault::DamagedTree, DiskFault::Empty].map(Fault::Disk);
    let mut scenario = stormy([&damage[..], &[Fault::Crash(Reach::Member)]].concat(), seed);
    scenario.conditions.loses_disks_freely = true;
    salvage::play(scenario)
}

/// An ordinary seed, whose writes have tokens with a short window.
pub fn tokens(seed: u64) -> Result<Summary, Broken> {
    let mut scenario = Scenario::random(seed);
    scenario.conditions.uses_tokens = true;
    scenario.spec.once_window = Some(ebb_api::Period(millis(4000)));
    salvage::play(scenario)
}

/// An ordinary seed with scripts, in which members also crash and shards split.
pub fn scripts(seed: u64) -> Result<Summary, Broken> {
    let mut scenario = Scenario::random(seed);
    scenario.conditions.runs_scripts = true;
    if let Plot::Storm { faults, .. } = &mut scenario.plot {
        faults.extend([Fault::Crash(Reach::Member), Fault::Split(SplitFault::Sudden)]);
    }
    salvage::play(scenario)
}

/// An ordinary seed with locks and watches. Either any times of day jump, or all the clocks of one machine do.
pub fn expiry(seed: u64) -> Result<Summary, Broken> {
    let mut scenario = Scenario::random(seed);
    scenario.conditions.uses_locks = true;
    if let Plot::Storm { faults, .. } = &mut scenario.plot {
        faults.retain(|fault| *fault != Fault::ClockJump);
        faults.extend(match seed % 3 {
            0 => [Fault::RunawayClock, Fault::Split(SplitFault::Sudden)],
            1 => [Reach::Member, Reach::Everything].map(Fault::TimeOfDay),
            _ => [Fault::TimeOfDay(Reach::Shard), Fault::PowerLoss(Reach::Shard)],
        });
    }
    salvage::play(scenario)
}

/// An ordinary seed, in which a backup takes consistent snapshots.
pub fn snapshots(seed: u64) -> Result<Summary, Broken> {
    crate::snapshots::play(Scenario::random(seed))
}

fn storm(faults: Vec<Fault>, seed: u64) -> Result<Summary, Broken> {
    salvage::play(stormy(faults, seed))
}

fn stormy(faults: Vec<Fault>, seed: u64) -> Scenario {
    let plot = Plot::Storm { faults, length: millis(8000), mean_gap: millis(1000), during_creation: false };
    let mut scenario = Scenario { plot, ..Scenario::random(seed) };
    scenario.conditions.client_gap = millis(30);
    scenario.conditions.loses_disks_freely = false;
    scenario
}

fn faults_for(guard: Guard) -> Vec<Fault> {
    match guard {
        Guard::HostsAreSparedTogether => vec![Fault::Request(crate::faults::UserRequest::Maintenance)],
        Guard::TwoRestartedWitnesses => vec![Fault::Scheme(Scheme::OldWitness)],
        Guard::ThirdWitnessIsAwaited => vec![Fault::Scheme(Scheme::TwoOldWitnesses)],
        Guard::CopiesTakeNewIds => vec![Fault::Scheme(Scheme::CopiedWitnesses)],
        Guard::WitnessReachesActivation => {
            vec![Fault::Scheme(Scheme::OldAndEmptyWitnesses), Fault::Scheme(Scheme::OldSoleWitness)]
        }
        Guard::BootIds | Guard::ConfirmingRound => vec![Fault::Scheme(Scheme::DeposedPrimary)],
        Guard::CutsHoldCommits | Guard::CutsAreConfirmed | Guard::LateHoldsAreVoid => {
            vec![Fault::Scheme(Scheme::DeposedPrimary)]
        }
        Guard::FirstEntryFirst => vec![Fault::Scheme(Scheme::SupersededEpoch)],
        Guard::FencedDrop => vec![Fault::Scheme(Scheme::LateMap)],
        Guard::Receipts | Guard::LateCopies | Guard::DoubtIsNoRefusal | Guard::ReadsBeforeWrites => {
            vec![Fault::Gateway(GatewayFault::LateLinks), Fault::Crash(Reach::Member)]
        }
        Guard::Lifetimes | Guard::WriteFences => vec![Fault::Gateway(GatewayFault::StuckWrite)],
        Guard::ForgottenSessions => vec![Fault::Gateway(GatewayFault::Crowd)],
        Guard::Predecessors | Guard::LoneRefusals => {
            vec![Fault::Crash(Reach::Shard), Fault::Pause(Reach::Member)]
        }
        Guard::ShortEpochsCommitNothing => vec![Fault::PowerLoss(Reach::Shard), Fault::Crash(Reach::Shard)],
        Guard::SealAtPipelinesEnd
        | Guard::RedirectAfterAllSeals
        | Guard::SuccessorWaits
        | Guard::OnlyPilotsAreRedirected
        | Guard::PilotsHaveTheirOwnPort
        | Guard::EqualPilotsTakeTurns
        | Guard::StopoverCarriesOnePilot
        | Guard::StopoverEndsWithAMap
        | Guard::MainPortWaits
        | Guard::SecondStopIsRefused
        | Guard::LatePilotsAreRefused
        | Guard::RedirectsNeedTickets
        | Guard::DoubtedTicketsAreFenced
        | Guard::FencesOutlastPauses
        | Guard::UnreadRedirectsStayOpen
        | Guard::CrossingCallsGetTickets
        | Guard::SealsKeepTheOrder
        | Guard::EarlierSuccessorsAreAsked
        | Guard::MapsNameEveryOrigin
        | Guard::LeftWatchesAreReported => {
            unreachable!("connections run alone")
        }
        Guard::RedirectFence => vec![Fault::Gateway(GatewayFault::Flapping)],
        Guard::ReserveAtReceiver => vec![Fault::Request(UserRequest::Scale), Fault::Crash(Reach::Member)],
        Guard::SplitFence => vec![Fault::Split(SplitFault::Unheard)],
        Guard::CopiesAtOneDepth => vec![Fault::Split(SplitFault::InDrain)],
        Guard::HoldingsFollowSplits => vec![Fault::Split(SplitFault::InDrain), Fault::Crash(Reach::Member)],
        Guard::SplitsAreRecovered => vec![Fault::Scheme(Scheme::Amnesia), Fault::Split(SplitFault::Sudden)],
        Guard::MembersConfirmStatus => vec![Fault::LateOrders(Reach::Shard), Fault::Crash(Reach::Member)],
        Guard::CommittedTrees => vec![Fault::Partition(Reach::Member)],
        Guard::CommittedReplies => vec![Fault::HangDisk, Fault::PowerLoss(Reach::Everything)],
        Guard::ActivationBeforeServing
        | Guard::FilesMeetLog
        | Guard::AllThreeCopies
        | Guard::EscortsTakePart
        | Guard::SyncBeforeAck => {
            vec![Fault::Crash(Reach::Member), Fault::Partition(Reach::Member)]
        }
        Guard::FreshProof | Guard::Ticket => {
            vec![Fault::Request(UserRequest::Replace), Fault::LateDestruction]
        }
        Guard::LateDeletionNeedsProof => vec![Fault::Control(ControlScheme::LateDeletion)],
        Guard::DeletionIsConfirmed => vec![Fault::Control(ControlScheme::PausedDeletion)],
        Guard::WitnessesAnswer => vec![Fault::Control(ControlScheme::ZoneDropsInDeletion)],
        Guard::HostsRejoinFirst => vec![Fault::Control(ControlScheme::StoreFromBeforePause)],
        Guard::LaterRequestWins
        | Guard::DraftsGiveWay
        | Guard::TermIsSavedFirst
        | Guard::NumberIsSavedFirst => {
            unreachable!("stores are lost without a database")
        }
        Guard::OldMembersStayListed => vec![Fault::Control(ControlScheme::SlowRebuild)],
        Guard::LaterNamesakeWins => vec![Fault::Control(ControlScheme::EarlierNamesake)],
        Guard::UnknownClustersRunOn => vec![Fault::Control(ControlScheme::StrangeNamesake)],
        Guard::OneMachineForAHost | Guard::ResumeOnlyInPlace | Guard::RefusedMachineStops => {
            vec![Fault::Control(ControlScheme::ClonedMachine)]
        }
        Guard::EmptyHostsAreJudged => vec![Fault::Control(ControlScheme::RetiredZone)],
        Guard::RestartMarkedMembers => vec![Fault::Scheme(Scheme::BadRollout)],
        Guard::CoordinatorRestartRule => vec![Fault::Scheme(Scheme::ForgetfulVoter)],
        Guard::RewriteMemberLog => vec![Fault::Scheme(Scheme::FailedReplicaSyncs)],
        Guard::RewriteCoordinatorLog => vec![Fault::Scheme(Scheme::FailedVoterSyncs)],
        Guard::DamagedMajorityWaits => vec![Fault::Scheme(Scheme::DamagedVoters)],
        Guard::OldVoterIsDiscounted => vec![Fault::Scheme(Scheme::OldVoterBesideLostLogs)],
        Guard::OldSeedIsDetected => vec![Fault::Scheme(Scheme::OldVoterBesideOldSeed)],
        Guard::OldMapIsNoticed => vec![
            Fault::Scheme(Scheme::TwoOldVoters),
            Fault::Scheme(Scheme::TwoOldVoters),
            Fault::Crash(Reach::Zone),
        ],
        Guard::SoleVoterWaits => vec![Fault::Scheme(Scheme::SeedBesideLostVoters)],
        Guard::FoundingIsSavedFirst => unreachable!("a creation has a plot of its own"),
        Guard::ConfirmedLead | Guard::SaveInItsTerm => {
            unreachable!("controllers run alone")
        }
        Guard::LeaversKeepTheirLimits
        | Guard::WindowsTakeTurns
        | Guard::HoldsNeedRunningTime
        | Guard::StraysAreHeld
        | Guard::RolloutWaitsForAPlace
        | Guard::RolloutWaitsOutTrouble
        | Guard::RolloutHalts
        | Guard::RolloutCountsTimeWatched
        | Guard::RolloutSeesDataMove
        | Guard::RolloutsAreAdopted => unreachable!("rollouts run on toy databases"),
        Guard::LineageOnlyRises | Guard::LineagesAreCompared | Guard::EarlierEpochsEnd => {
            unreachable!("old quorums have a plot of their own")
        }
        Guard::UncommittedTokensCount | Guard::TokensAreDatedByTheShard => unreachable!("they need tokens"),
        Guard::GoneIsLogged
        | Guard::TwoClocksAgree
        | Guard::ExpiryGoesByUptime
        | Guard::WatchesEndWithTheLead => unreachable!("they need locks"),
        Guard::ServingNeedsALease | Guard::GrantsCarryRevocations | Guard::RecoveryNeedsMostToFence => {
            unreachable!("a recovery beside a cut has a plot of its own")
        }
        Guard::FinalizeIsSavedFirst
        | Guard::WitnessHasItsDisk
        | Guard::WitnessesReachKnownCommit
        | Guard::ThirdKeepsItsEntries
        | Guard::ProposalsMayHaveServed
        | Guard::ShortEpochsAreNoted
        | Guard::NewMembersAreNoted
        | Guard::NotesPassUncommittedVersions
        | Guard::LearnerAwaitsReplicas
        | Guard::PassesFollowTheExclusion
        | Guard::OnlyReplicasOnDiskVouch
        | Guard::EveryReplicaVouches
        | Guard::VouchersHaveStayed
        | Guard::NeighboursKeepCommits
        | Guard::LineagesAreClaimed
        | Guard::UnrecordedCommitsAreKnown
        | Guard::MostMembersAreHeard
        | Guard::ChecksumsAgree => unreachable!("they are staged elsewhere"),
        Guard::DisksConfirmTheMap => {
            unreachable!("a dead machine has a plot of its own")
        }
        Guard::SoleWitnessWaits => vec![Fault::Scheme(Scheme::OldSoleWitness)],
        Guard::RecoveryWaitsForHolders | Guard::RecoveryKeepsItsWord => {
            vec![Fault::Scheme(Scheme::OldSoleWitness), Fault::Scheme(Scheme::Amnesia)]
        }
        Guard::NoBootstrapBesideLeader => vec![Fault::Scheme(Scheme::LateBootstrap)],
        Guard::NoForceBesideLeader => vec![Fault::Scheme(Scheme::NeedlessRecovery)],
        Guard::IdsPassedOver => vec![Fault::Scheme(Scheme::TotalAmnesia)],
    }
}
