//! Switches that turn one safety rule off, so that tests can show that the suite notices.
//! Without the `weaken` feature every guard is a constant `true`.

macro_rules! guards {
    ($($name:ident,)+) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Guard {
            $($name,)+
        }

        impl Guard {
            pub const ALL: [Guard; [$(Guard::$name),+].len()] = [$(Guard::$name),+];
        }
    };
}

guards! {
    ReserveAtReceiver,
    TwoRestartedWitnesses,
    ThirdWitnessIsAwaited,
    ThirdKeepsItsEntries,
    DisksConfirmTheMap,
    ProposalsMayHaveServed,
    ShortEpochsAreNoted,
    NewMembersAreNoted,
    NotesPassUncommittedVersions,
    CopiesTakeNewIds,
    BootIds,
    ActivationBeforeServing,
    ConfirmingRound,
    FilesMeetLog,
    FencedDrop,
    CommittedTrees,
    CommittedReplies,
    WitnessReachesActivation,
    AllThreeCopies,
    EscortsTakePart,
    SyncBeforeAck,
    FreshProof,
    PassesFollowTheExclusion,
    OnlyReplicasOnDiskVouch,
    EveryReplicaVouches,
    VouchersHaveStayed,
    RestartMarkedMembers,
    Ticket,
    LateDeletionNeedsProof,
    DeletionIsConfirmed,
    WitnessesAnswer,
    DraftsGiveWay,
    TermIsSavedFirst,
    NumberIsSavedFirst,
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
    SoleVoterWaits,
    FoundingIsSavedFirst,
    OldSeedIsDetected,
    OldMapIsNoticed,
    ConfirmedLead,
    SaveInItsTerm,
    SoleWitnessWaits,
    WitnessHasItsDisk,
    WitnessesReachKnownCommit,
    LearnerAwaitsReplicas,
    NeighboursKeepCommits,
    UnrecordedCommitsAreKnown,
    MostMembersAreHeard,
    ChecksumsAgree,
    NoBootstrapBesideLeader,
    NoForceBesideLeader,
    LineageOnlyRises,
    LineagesAreCompared,
    LineagesAreClaimed,
    EarlierEpochsEnd,
    RecoveryWaitsForHolders,
    RecoveryKeepsItsWord,
    ServingNeedsALease,
    GrantsCarryRevocations,
    RecoveryNeedsMostToFence,
    IdsPassedOver,
    Receipts,
    LateCopies,
    UncommittedTokensCount,
    TokensAreDatedByTheShard,
    GoneIsLogged,
    TwoClocksAgree,
    ExpiryGoesByUptime,
    WatchesEndWithTheLead,
    CutsHoldCommits,
    CutsAreConfirmed,
    LateHoldsAreVoid,
    ForgottenSessions,
    Lifetimes,
    WriteFences,
    DoubtIsNoRefusal,
    Predecessors,
    ReadsBeforeWrites,
    LoneRefusals,
    RedirectFence,
    SealAtPipelinesEnd,
    RedirectAfterAllSeals,
    SuccessorWaits,
    OnlyPilotsAreRedirected,
    PilotsHaveTheirOwnPort,
    EqualPilotsTakeTurns,
    StopoverCarriesOnePilot,
    StopoverEndsWithAMap,
    MainPortWaits,
    SecondStopIsRefused,
    LatePilotsAreRefused,
    RedirectsNeedTickets,
    DoubtedTicketsAreFenced,
    FencesOutlastPauses,
    UnreadRedirectsStayOpen,
    CrossingCallsGetTickets,
    LeftWatchesAreReported,
    SealsKeepTheOrder,
    EarlierSuccessorsAreAsked,
    MapsNameEveryOrigin,
    ShortEpochsCommitNothing,
    FirstEntryFirst,
    SplitFence,
    CopiesAtOneDepth,
    HoldingsFollowSplits,
    SplitsAreRecovered,
    MembersConfirmStatus,
    HostsAreSparedTogether,
    LeaversKeepTheirLimits,
    WindowsTakeTurns,
    HoldsNeedRunningTime,
    StraysAreHeld,
    RolloutWaitsForAPlace,
    RolloutWaitsOutTrouble,
    RolloutHalts,
    FinalizeIsSavedFirst,
    RolloutCountsTimeWatched,
    RolloutSeesDataMove,
    RolloutsAreAdopted,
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
