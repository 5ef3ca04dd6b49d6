//! Switches that turn one safety rule off, so that tests can show that the suite notices.
//! Without the `weaken` feature every guard is a constant `true`.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    ReserveAtReceiver,
    TwoRestartedWitnesses,
    ThirdWitnessIsAwaited,
    BootIds,
    ActivationBeforeServing,
    ConfirmingRound,
    FilesMeetLog,
    FencedDrop,
    CommittedTrees,
    CommittedReplies,
    WitnessReachesActivation,
    AllThreeCopies,
    SyncBeforeAck,
    FreshProof,
    RestartMarkedMembers,
    Ticket,
    LateDeletionNeedsProof,
    DeletionIsConfirmed,
    WitnessesAnswer,
    PauseSurvivesAdoption,
    LaterRequestWins,
    HostsRejoinFirst,
    OldMembersStayListed,
    LaterNamesakeWins,
    UnknownClustersRunOn,
    OneMachineForAHost,
    ResumeOnlyInPlace,
    RefusedMachineStops,
    EmptyHostsAreJudged,
    CoordinatorRestartRule,
    RewriteMemberLog,
    RewriteCoordinatorLog,
    DamagedMajorityWaits,
    OldVoterIsDiscounted,
    LostVotersStopSeed,
    OldSeedIsDetected,
    ConfirmedLead,
    SaveInItsTerm,
    LoneReplicaWaits,
    SoleWitnessWaits,
    SettledDirectory,
    EveryKnownMember,
    NoBootstrapBesideLeader,
    NoForceBesideLeader,
    LineageOnlyRises,
    LineagesAreCompared,
    EarlierEpochsEnd,
    RecoveryWaitsForHolders,
    RecoveryKeepsItsWord,
    IdsPassedOver,
    Receipts,
    LateCopies,
    ForgottenSessions,
    Lifetimes,
    DoubtIsNoRefusal,
    Predecessors,
    ReadsBeforeWrites,
    LoneRefusals,
    RedirectFence,
    ShortEpochsCommitNothing,
    FirstEntryFirst,
    SplitFence,
    CopiesAtOneDepth,
    HoldingsFollowSplits,
    SplitsAreRecovered,
    MembersConfirmStatus,
    RolloutWaitsForAPlace,
    RolloutWaitsOutTrouble,
    RolloutHalts,
    RolloutCountsTimeWatched,
    RolloutSeesDataMove,
    OldStoreHaltsRollout,
}

impl Guard {
    pub const ALL: [Guard; 72] = [
        Guard::ReserveAtReceiver,
        Guard::TwoRestartedWitnesses,
        Guard::ThirdWitnessIsAwaited,
        Guard::BootIds,
        Guard::ActivationBeforeServing,
        Guard::ConfirmingRound,
        Guard::FilesMeetLog,
        Guard::FencedDrop,
        Guard::CommittedTrees,
        Guard::CommittedReplies,
        Guard::WitnessReachesActivation,
        Guard::AllThreeCopies,
        Guard::SyncBeforeAck,
        Guard::FreshProof,
        Guard::RestartMarkedMembers,
        Guard::Ticket,
        Guard::LateDeletionNeedsProof,
        Guard::DeletionIsConfirmed,
        Guard::WitnessesAnswer,
        Guard::PauseSurvivesAdoption,
        Guard::LaterRequestWins,
        Guard::HostsRejoinFirst,
        Guard::OldMembersStayListed,
        Guard::LaterNamesakeWins,
        Guard::UnknownClustersRunOn,
        Guard::OneMachineForAHost,
        Guard::ResumeOnlyInPlace,
        Guard::RefusedMachineStops,
        Guard::EmptyHostsAreJudged,
        Guard::CoordinatorRestartRule,
        Guard::RewriteMemberLog,
        Guard::RewriteCoordinatorLog,
        Guard::DamagedMajorityWaits,
        Guard::OldVoterIsDiscounted,
        Guard::LostVotersStopSeed,
        Guard::OldSeedIsDetected,
        Guard::ConfirmedLead,
        Guard::SaveInItsTerm,
        Guard::LoneReplicaWaits,
        Guard::SoleWitnessWaits,
        Guard::SettledDirectory,
        Guard::EveryKnownMember,
        Guard::NoBootstrapBesideLeader,
        Guard::NoForceBesideLeader,
        Guard::LineageOnlyRises,
        Guard::LineagesAreCompared,
        Guard::EarlierEpochsEnd,
        Guard::RecoveryWaitsForHolders,
        Guard::RecoveryKeepsItsWord,
        Guard::IdsPassedOver,
        Guard::Receipts,
        Guard::LateCopies,
        Guard::ForgottenSessions,
        Guard::Lifetimes,
        Guard::DoubtIsNoRefusal,
        Guard::Predecessors,
        Guard::ReadsBeforeWrites,
        Guard::LoneRefusals,
        Guard::RedirectFence,
        Guard::ShortEpochsCommitNothing,
        Guard::FirstEntryFirst,
        Guard::SplitFence,
        Guard::CopiesAtOneDepth,
        Guard::HoldingsFollowSplits,
        Guard::SplitsAreRecovered,
        Guard::MembersConfirmStatus,
        Guard::RolloutWaitsForAPlace,
        Guard::RolloutWaitsOutTrouble,
        Guard::RolloutHalts,
        Guard::RolloutCountsTimeWatched,
        Guard::RolloutSeesDataMove,
        Guard::OldStoreHaltsRollout,
    ];
}

#[cfg(not(feature = "weaken"))]
impl Guard {
    pub const fn holds(self) -> bool {
        true
    }
}

#[cfg(feature = "weaken")]
thread_local! {
    static SWITCHED_OFF: std::cell::Cell<Option<Guard>> = const { std::cell::Cell::new(None) };
}

#[cfg(feature = "weaken")]
impl Guard {
    pub fn holds(self) -> bool {
        SWITCHED_OFF.get() != Some(self)
    }

    /// Switches one guard off on this thread, and all others on.
    pub fn switch_off(guard: Option<Guard>) {
        SWITCHED_OFF.set(guard);
    }
}
