//! The operator's way to the coordinators.

use std::time::Duration;

use ebb_protocol::admin::{AdminReply, AdminRequest, Change, MemberSpec, Refusal};
use ebb_protocol::launch::Directory;
use ebb_protocol::{BootId, ClusterId, MemberId};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::leader::{Heard, LeaderLine, find_leader, listen};
use crate::search::Whereabouts;
use crate::{Channel, Endpoint, NetError, OPERATOR};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
/// Keeps a member that greets as the leader and then hangs up from being asked in a tight loop.
const RETRY_PAUSE: Duration = Duration::from_millis(5);

/// After any of these, a change may or may not have been made. All are safe to repeat.
#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error("no leader of the coordinators answered within {0:?}; most of them must be running")]
    NoLeader(Duration),
    #[error("member {0} has no known address; is its pod running?")]
    NoAddress(MemberId),
    #[error("member {member} can't be reached: {cause}")]
    Unreachable { member: MemberId, cause: NetError },
}

/// What is asked of one member on the `Direct` channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DirectCall {
    Bootstrap { seed: MemberSpec },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DirectReply {
    Done,
    Refused(Refusal),
}

/// Keeps one connection to the leader, and has one request in flight at a time.
pub struct AdminClient {
    endpoint: Endpoint,
    directory: Directory,
    known: Whereabouts,
    line: Option<LeaderLine>,
    timeout: Duration,
}

impl AdminClient {
    pub fn new(cluster: ClusterId, peer_key: &str, directory: Directory) -> Self {
        Self {
            endpoint: Endpoint::new(cluster, OPERATOR, BootId(rand::random()), peer_key),
            directory,
            known: Whereabouts::default(),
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
    /// [`Change::Bootstrap`] goes to its seed alone.
    pub async fn request(&mut self, request: &AdminRequest) -> Result<AdminReply, AdminError> {
        if let AdminRequest::Change { change: Change::Bootstrap { seed }, .. } = request {
            return Ok(match self.call(seed.id, &DirectCall::Bootstrap { seed: seed.clone() }).await? {
                DirectReply::Done => AdminReply::Done,
                DirectReply::Refused(refusal) => AdminReply::Refused(refusal),
            });
        }
        let limit = self.timeout;
        timeout(limit, self.ask_leader(request)).await.map_err(|_| AdminError::NoLeader(limit))
    }

    async fn ask_leader(&mut self, request: &AdminRequest) -> AdminReply {
        let Self { endpoint, directory, known, line: kept, .. } = self;
        let (endpoint, directory) = (&*endpoint, &*directory);
        let find = |known: Whereabouts, least_term| async move {
            let mut unread = Some(directory.clone());
            find_leader(endpoint, Channel::Admin, &known, least_term, || unread.take()).await
        };
        loop {
            // Taken while in use, so that a cancelled request's reply can't answer the next one.
            let mut line = match kept.take() {
                Some(line) => line,
                None => find(known.clone(), 0).await,
            };
            known.clone_from(&line.known);
            let heard = match line.writer.send(request).await {
                Ok(()) => listen(&mut line.reader, &mut line.known, |known| find(known, line.term + 1)).await,
                Err(_) => Heard::Lost,
            };
            match heard {
                Heard::Item(AdminReply::Refused(Refusal::NotLeader { .. })) | Heard::Lost => {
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

    async fn call(&self, member: MemberId, call: &DirectCall) -> Result<DirectReply, AdminError> {
        let address = *self.directory.members.get(&member).ok_or(AdminError::NoAddress(member))?;
        let exchange = async {
            let (_, stream) = self.endpoint.dial(member, address, Channel::Direct).await?;
            let (mut reader, mut writer) = self.endpoint.framed(member, stream);
            writer.send(call).await?;
            reader.next().await
        };
        let reply = timeout(self.timeout, exchange).await.unwrap_or(Err(NetError::TimedOut));
        reply.map_err(|cause| AdminError::Unreachable { member, cause })
    }
}
