//! The operator's way to the coordinators.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use ebb_protocol::admin::{
    AdminReply, AdminRequest, Change, Inspection, Inventory, MemberSpec, Refusal, Standing,
};
use ebb_protocol::launch::Directory;
use ebb_protocol::map::ShardRecord;
use ebb_protocol::recovery::Survey;
use ebb_protocol::{BootId, ClusterId, Lineage, MemberId, lineage};
use ebb_tls::Keyring;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::error::NetError;
use crate::leader::{Heard, LeaderLine, find_leader, listen};
use crate::lineage::Highest;
use crate::search::Whereabouts;
use crate::{Channel, Endpoint, FrameReader, OPERATOR};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
/// Keeps a member that greets as the leader and then hangs up from being asked in a tight loop.
const RETRY_PAUSE: Duration = Duration::from_millis(5);

/// After any of these, a change may or may not have been made. All are safe to repeat.
#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error(
        "no leader of the coordinators answered within {0:?}; a majority of them must be running, and one \
         more if their machines have restarted"
    )]
    NoLeader(Duration),
    #[error("member {0} has no known address; is its pod running?")]
    NoAddress(MemberId),
    #[error("member {member} can't be reached: {cause}")]
    Unreachable { member: MemberId, cause: NetError },
}

/// What is asked of one member on the `Direct` channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DirectCall {
    Bootstrap {
        seed: MemberSpec,
        fence: u64,
    },
    Inspect,
    ForceQuorum(Inventory),
    ReadMap,
    /// With the lineages of the earlier recoveries that the caller's store made.
    ForceQuorumAfter(Inventory, BTreeSet<Lineage>),
    FoundAgain {
        seed: MemberSpec,
        fence: u64,
        lineage: Lineage,
    },
}

impl DirectCall {
    /// For the requests that go to a seed, and to no leader.
    pub fn for_seed(request: &AdminRequest) -> Option<(MemberId, Self)> {
        let AdminRequest::Change { fence, change } = request else { return None };
        match change {
            Change::Bootstrap { seed } => {
                Some((seed.id, Self::Bootstrap { seed: seed.clone(), fence: *fence }))
            }
            Change::FoundAgain { seed, lineage } => {
                Some((seed.id, Self::FoundAgain { seed: seed.clone(), fence: *fence, lineage: *lineage }))
            }
            _ => None,
        }
    }

    pub fn force_quorum(inventory: Inventory, earlier: BTreeSet<Lineage>) -> Self {
        if earlier.is_empty() {
            Self::ForceQuorum(inventory)
        } else {
            Self::ForceQuorumAfter(inventory, earlier)
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DirectReply {
    /// There is a quorum, of this lineage.
    Founded(Lineage),
    Refused(Refusal),
    /// With the highest lineage that the member has heard of.
    Inspected(Option<Survivor>, Lineage),
    Map(LastMap),
}

/// The map as of the last entry in a coordinator's log, committed or not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastMap {
    pub members: Vec<(MemberSpec, Standing)>,
    /// In order of id.
    pub records: Vec<ShardRecord>,
}

impl From<DirectReply> for AdminReply {
    fn from(reply: DirectReply) -> Self {
        match reply {
            DirectReply::Refused(refusal) => Self::Refused(refusal),
            DirectReply::Founded(_) | DirectReply::Inspected(..) | DirectReply::Map(_) => Self::Done,
        }
    }
}

/// A member that holds a coordinator's log. The greatest has the best one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Survivor {
    pub lineage: Lineage,
    /// Of its last entry.
    pub term: u64,
    pub index: u64,
    pub member: MemberId,
    pub voters: BTreeSet<MemberId>,
    /// It waits only because one of the logs that are left may be an old copy.
    pub suspects_old_disk: bool,
    /// It knows that its log has lost something, so it counts toward no election.
    pub has_lost_writes: bool,
    pub abstention: Option<ebb_protocol::admin::Abstention>,
}

pub fn inspection(log: Option<Survivor>, lineage: Lineage, survey: &Survey) -> Inspection {
    Inspection {
        lineage,
        abstains: log.as_ref().is_some_and(|log| log.abstention.is_some() || log.has_lost_writes),
        voters: log.map(|log| log.voters).unwrap_or_default(),
        has_leader: survey.has_leader,
        has_shards: !survey.copies.is_empty(),
    }
}

impl Endpoint {
    pub async fn call(
        &self,
        member: MemberId,
        address: SocketAddr,
        call: &DirectCall,
    ) -> Result<DirectReply, NetError> {
        let (_, stream) = self.dial(member, address, Channel::Direct).await?;
        let (mut reader, mut writer) = self.framed(member, stream);
        writer.send(call).await?;
        reader.next().await
    }
}

/// Keeps one connection to the leader, and has one request in flight at a time.
pub struct AdminClient {
    endpoint: Endpoint,
    directory: Directory,
    known: Whereabouts,
    highest: Highest,
    line: Option<LeaderLine>,
    timeout: Duration,
}

impl AdminClient {
    pub fn new(cluster: ClusterId, peer_key: &str, keyring: &Keyring, directory: Directory) -> Self {
        Self {
            endpoint: Endpoint::new(cluster, OPERATOR, BootId(rand::random()), peer_key, keyring),
            directory,
            known: Whereabouts::default(),
            highest: Highest::default(),
            line: None,
            timeout: DEFAULT_TIMEOUT,
        }
    }

    /// Takes newer addresses, and keeps the connection.
    pub fn set_directory(&mut self, directory: Directory) {
        self.directory = directory;
    }

    /// Bounds each request, the search for the leader included. The default is 5 s.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
    }

    /// Follows the leader, so the reply is never [`Refusal::NotLeader`]. Safe to cancel.
    /// A call that founds the coordinators goes to its seed alone.
    pub async fn request(&mut self, request: &AdminRequest) -> Result<AdminReply, AdminError> {
        self.request_following(request, || None).await
    }

    /// Like [`request`](Self::request), for a caller that may learn of new addresses meanwhile. The search for the
    /// leader polls `latest`.
    pub async fn request_following(
        &mut self,
        request: &AdminRequest,
        latest: impl Fn() -> Option<Directory>,
    ) -> Result<AdminReply, AdminError> {
        if let Some((seed, call)) = DirectCall::for_seed(request) {
            return self.order(seed, call).await;
        }
        let limit = self.timeout;
        timeout(limit, self.ask_leader(request, &latest)).await.map_err(|_| AdminError::NoLeader(limit))
    }

    async fn ask_leader(
        &mut self,
        request: &AdminRequest,
        latest: &impl Fn() -> Option<Directory>,
    ) -> AdminReply {
        let Self { endpoint, directory, known, highest, line: kept, .. } = self;
        let (endpoint, directory, highest) = (&*endpoint, &*directory, &*highest);
        highest.raise(directory.lineage);
        let find = |known: Whereabouts, least_term| async move {
            let mut unread = Some(directory.clone());
            find_leader(endpoint, Channel::Admin, highest, &known, least_term, false, || {
                unread.take().or_else(latest)
            })
            .await
        };
        loop {
            // Taken while in use, so that a cancelled request's reply can't answer the next one.
            let mut line = match kept.take().filter(|line| line.known.lineage >= highest.get()) {
                Some(line) => line,
                None => find(known.clone(), 0).await,
            };
            known.clone_from(&line.known);
            let mut heard = line.writer.send(request).await.map_or(Heard::Lost, |()| Heard::Moved);
            while matches!(heard, Heard::Moved | Heard::Pulse) {
                heard = listen(&mut line.reader, &mut line.known, |known| find(known, line.term + 1)).await;
            }
            match heard {
                Heard::Item(AdminReply::Refused(Refusal::NotLeader { .. }))
                | Heard::Lost
                | Heard::Moved
                | Heard::Pulse => {
                    sleep(RETRY_PAUSE).await;
                }
                Heard::Superseded(newer) => *kept = Some(*newer),
                Heard::Item(reply) => {
                    *kept = Some(line);
                    return reply;
                }
            }
        }
    }

    /// Every member that answers, and the coordinator's log that it holds. Needs no leader.
    pub async fn inspect(&self) -> BTreeMap<MemberId, Option<Survivor>> {
        let ask = |&member| {
            let call = self.call(member, DirectCall::Inspect);
            async move { (member, call.await) }
        };
        let calls: JoinSet<_> = self.directory.members.keys().map(ask).collect();
        let found = calls.join_all().await.into_iter().filter_map(|reply| match reply {
            (member, Ok(DirectReply::Inspected(survivor, lineage))) => {
                self.highest.raise(lineage);
                Some((member, survivor))
            }
            _ => None,
        });
        found.collect()
    }

    /// Needs no leader.
    pub async fn read_map(&self, member: MemberId) -> Option<LastMap> {
        if let Ok(DirectReply::Map(map)) = self.call(member, DirectCall::ReadMap).await {
            Some(map)
        } else {
            None
        }
    }

    /// Every member that says both what coordinator's log it holds, and what shards. Needs no leader.
    pub async fn inspect_all(&self) -> BTreeMap<MemberId, Inspection> {
        let ask = |(&member, &address): (&MemberId, &SocketAddr)| {
            let (call, endpoint) = (self.call(member, DirectCall::Inspect), self.endpoint.clone());
            timeout(self.timeout, async move {
                let DirectReply::Inspected(log, lineage) = call.await.ok()? else { return None };
                let (_, stream) = endpoint.dial(member, address, Channel::Survey).await.ok()?;
                Some((member, inspection(log, lineage, &FrameReader::new(stream).next().await.ok()?)))
            })
        };
        let calls: JoinSet<_> = self.directory.members.iter().map(ask).collect();
        calls.join_all().await.into_iter().flatten().flatten().collect()
    }

    /// The last resort when the quorum is lost for good: restarts it on this member, whose log may lack the
    /// latest changes or be empty. Refused while the member can reach a leader. The new lineage is above all that
    /// [`inspect`](Self::inspect) has shown this client.
    pub async fn force_quorum(
        &self,
        founder: MemberId,
        inventory: Inventory,
        earlier: BTreeSet<Lineage>,
    ) -> Result<AdminReply, AdminError> {
        let known = inventory.lineage.max(self.highest.get());
        let lineage = lineage::to_pass(known, SystemTime::now(), rand::random());
        self.order(founder, DirectCall::force_quorum(Inventory { lineage, ..inventory }, earlier)).await
    }

    async fn order(&self, member: MemberId, call: DirectCall) -> Result<AdminReply, AdminError> {
        let reply = self.call(member, call).await?;
        if let DirectReply::Founded(lineage) = reply {
            self.highest.raise(lineage);
        }
        Ok(reply.into())
    }

    /// The highest that it has heard of.
    pub fn lineage(&self) -> Lineage {
        self.highest.get()
    }

    fn call(
        &self,
        member: MemberId,
        call: DirectCall,
    ) -> impl Future<Output = Result<DirectReply, AdminError>> + use<> {
        let (endpoint, limit) = (self.endpoint.clone(), self.timeout);
        let address = self.directory.members.get(&member).copied();
        async move {
            let address = address.ok_or(AdminError::NoAddress(member))?;
            let exchange = endpoint.call(member, address, &call);
            let reply = timeout(limit, exchange).await.unwrap_or(Err(NetError::TimedOut));
            reply.map_err(|cause| AdminError::Unreachable { member, cause })
        }
    }
}
