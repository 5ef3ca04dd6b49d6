//! Requests that change no object in the orchestrator. [`crate::Client`] has typed methods for them.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    path::Path,
    time::Duration,
};

use ebb_protocol::ClusterId;
use ebb_protocol::traffic::{Findings, Grouping};
use serde::{Deserialize, Serialize};

use crate::{Change, OperatorMetrics};

/// Where a [`crate::Request`] is posted.
pub const REQUEST_PATH: &str = "/rpc/v1/request";
/// Where a [`Query`] is posted.
pub const QUERY_PATH: &str = "/rpc/v1/query";
/// The name in the orchestrator's certificate, whatever address it is reached at.
pub const SERVER_NAME: &str = ebb_tls::API_NAME;
/// How long the orchestrator holds a query that waits for news.
pub const LONG_POLL: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    Ping,
    Hosts,
    Pods,
    Volumes,
    Clusters,
    Rollouts,
    Upgrade,
    /// From an agent, before it touches a volume.
    CheckVersion(String),
    /// From an agent: whether it is to send the program with this hash, which a rebuilt control machine lacks.
    WantsProgram(String),
    Select(crate::Selection),
    Changes {
        filter: Filter,
        after: Cursor,
        wait: bool,
    },
    Status {
        cluster: String,
    },
    NextStatus {
        cluster: String,
        after: u64,
        patience: Duration,
    },
    Fleet,
    /// Those of these clusters that a person has destroyed.
    Destroyed(BTreeSet<ClusterId>),
    Shards {
        cluster: String,
    },
    Ledger {
        cluster: String,
    },
    Events {
        cluster: Option<String>,
        after: u64,
    },
    Endpoint {
        cluster: String,
    },
    /// Takes a consistent snapshot, and gives an id.
    Export {
        cluster: String,
        pattern: Option<String>,
    },
    /// Each page in turn, once, from 0.
    ExportPage {
        cluster: String,
        id: u64,
        page: u64,
    },
    Recover {
        cluster: String,
        request: crate::RecoveryRequest,
    },
    Log {
        pod: String,
        from: LogPosition,
    },
    /// From an agent: waits for `Log` queries about its pods.
    LogRequests {
        host: String,
    },
    LogAnswer {
        id: u64,
        chunk: Result<LogChunk, String>,
    },
    UiLink,
    Tokens,
    Users {
        cluster: String,
    },
    Audit {
        since: Option<Duration>,
    },
    /// Of the controllers' machines, each of which serves every endpoint.
    EndpointIps,
    /// From the operator.
    Metrics(OperatorMetrics),
    /// From a gateway, which gets the inquiries that await it.
    GatewayMetrics(crate::GatewayReport),
    Findings {
        id: u64,
        findings: Findings,
    },
    Top {
        cluster: String,
        by: Grouping,
    },
    Clients {
        cluster: String,
    },
    KillClient {
        cluster: String,
        id: String,
    },
    Slowlog {
        cluster: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        since: Option<Duration>,
    },
    /// Begins a comparison of its replicas, and gives the Unix millisecond that names it.
    Compare {
        cluster: String,
    },
    History {
        cluster: Option<String>,
    },
    /// Answered with a [`LocalGatewayAnswer`](crate::LocalGatewayAnswer).
    LocalGateway(Box<crate::LocalGatewayCall>),
    Plan(crate::Selection),
    Diagnose {
        cluster: String,
        /// It is heeded only for a caller who may see the names of keys.
        names_tags: bool,
    },
    /// From a host's gateway: who may read its metrics.
    Viewers,
}

/// Which objects a watch copies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Filter {
    All,
    /// For an agent: its host; the pods, volumes, tombstones and `verified` records on it; and the clusters that it has a
    /// folder or a gateway of, with their secrets and addresses but little of their state. Of other clusters, only the
    /// id and whether they are stopped are current.
    Host(String),
    /// For the endpoint: every cluster (trimmed likewise), secret and address.
    Endpoints,
    /// Only the record of the latest upgrade, which hosts and endpoints get too.
    Upgrade,
}

/// A point in the stream of changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Random for each start of the orchestrator, whose store may have been swapped in between.
    pub boot: u64,
    pub version: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delta {
    pub cursor: Cursor,
    /// The changes build the objects from nothing.
    pub reset: bool,
    pub changes: Vec<Change>,
    /// By the orchestrator's clock.
    pub now: jiff::Timestamp,
    #[serde(default, skip_serializing_if = "CredentialClock::is_own")]
    pub credential_clock: CredentialClock,
}

/// The clock by which tokens and old passwords [end](ebb_protocol::countdowns).
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum CredentialClock {
    /// The orchestrator's.
    #[default]
    Own,
    /// The orchestrator has yet to hear the keepers.
    Unknown,
    /// The keepers', which read this.
    Keepers(jiff::Timestamp),
}

impl CredentialClock {
    pub fn is_own(&self) -> bool {
        *self == CredentialClock::Own
    }

    /// `own` is the orchestrator's time.
    pub fn time(self, own: jiff::Timestamp) -> Option<jiff::Timestamp> {
        match self {
            CredentialClock::Own => Some(own),
            CredentialClock::Unknown => None,
            CredentialClock::Keepers(time) => Some(time),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogPosition {
    /// From this byte: 0, or the `next` of the last chunk.
    Offset(u64),
    LastLines(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogChunk {
    /// Empty at the end of the log.
    pub text: String,
    pub next: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogRequest {
    pub id: u64,
    pub pod: String,
    pub from: LogPosition,
}

impl LogChunk {
    const LARGEST: u64 = 1 << 20;

    pub fn read(path: &Path, from: LogPosition) -> io::Result<LogChunk> {
        let mut file = File::open(path)?;
        let length = file.metadata()?.len();
        let start = match from {
            // Beyond the end means that the log was rotated.
            LogPosition::Offset(offset) => {
                if offset > length {
                    0
                } else {
                    offset
                }
            }
            LogPosition::LastLines(_) => length.saturating_sub(Self::LARGEST),
        };
        let mut bytes = Vec::new();
        file.seek(SeekFrom::Start(start))?;
        file.take(Self::LARGEST).read_to_end(&mut bytes)?;
        let mut text = String::from_utf8_lossy(&bytes).into_owned();
        if let LogPosition::LastLines(count) = from {
            let kept: usize = text.split_inclusive('\n').rev().take(count).map(str::len).sum();
            text.drain(..text.len() - kept);
        }
        Ok(LogChunk { text, next: start + bytes.len() as u64 })
    }
}
