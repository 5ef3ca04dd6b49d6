//! What a status can know beyond the present observation.

use std::time::Duration;

use ebb_protocol::MemberId;
use ebb_protocol::admin::{Abstention, Observation};

/// What a running orchestrator knows besides its store. It is for showing, never for deciding.
#[derive(Clone, Copy, Default)]
pub struct Hindsight<'a> {
    /// The newest observation that had every figure, however old.
    pub last_seen: Option<&'a Observation>,
    /// The bytes copied by the newest observation of all. A leader knows them before it knows any size.
    pub last_copied: u64,
    /// How long the operator has not been following changes.
    pub operator_away: Duration,
    /// With no observation: the members that have just said that they know no leader, or whose port is closed.
    /// Each comes with why it can't vote for one, if it can't.
    pub leaderless: &'a [(MemberId, Option<Abstention>)],
    /// The plan that `ebb recover` would follow finds every write.
    pub recovery_loses_nothing: bool,
    /// Set if the observation is an old one, shown because the coordinators are slow to answer.
    pub age: Option<Duration>,
    /// The observation rests on heartbeats, not on what the members said when asked.
    pub is_unconfirmed: bool,
    /// A host that counts as ready, but has not shown its labels since the start. The store may be an old copy.
    pub awaited_host: Option<&'a str>,
    /// A rollout's gate sets this. A retiring host that the cluster isn't asked to leave yet says nothing of a change.
    pub overlooks_retiring_hosts: bool,
}
