//! The processes over which the orchestrator is replicated, and the calls that concern them and not its objects.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use ebb_protocol::Lineage;
use serde::{Deserialize, Serialize};

/// Where a [`ControllerCall`] is posted.
pub const CONTROLLER_PATH: &str = "/rpc/v1/controller";
/// Where controllers post their Raft messages.
pub const PEER_PATH: &str = "/rpc/v1/peer";
/// Where a controller gives the leader its [`Salvage`]. Releases before 0.6.1 have no such path.
pub const SALVAGE_PATH: &str = "/rpc/v1/salvage";
/// On each answer of a replicated orchestrator: the addresses of all controllers, the sender's first. A client that
/// knows of any repeats them in its requests.
pub const CONTROLLERS_HEADER: &str = "ebb-controllers";
/// The caller's version. Release 0.4.0 sends none.
pub const VERSION_HEADER: &str = "ebb-version";
/// The newest format that the caller can write.
pub const FORMAT_HEADER: &str = "ebb-format";
/// For a controller that is given no port. They are below those of members and of outgoing connections, so that none
/// of those takes it during a restart.
pub const CHOSEN_PORTS: std::ops::Range<u16> = 10_000..12_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControllerCall {
    /// Succeeds once the receiver leads. It fails after [`crate::LONG_POLL`], or as soon as the receiver knows of a
    /// controller that the caller doesn't. Each side gives the highest lineage that it has heard of.
    AwaitLead {
        known: Vec<SocketAddr>,
        #[serde(default)]
        lineage: Lineage,
    },
    /// Answered with [`ControllerRow`]s.
    List,
    /// Answered with the [`SharedIdentity`].
    Identity,
    /// The same, from one controller to another, which need not lead.
    Share,
    /// Does nothing if the controller is known. The first one turns a lone orchestrator into a replicated one.
    Add(ControllerPlace),
    /// Drops a controller that has stopped, by name.
    Forget(String),
    /// Answered with the receiver's [`ControllerLog`].
    Inspect,
    /// The receiver goes on alone from whatever it has stored, in a lineage above this one. It refuses if it has a leader.
    Recover { highest: Lineage },
    /// From a controller that doesn't lead, about one of its callers. Answered with a [`crate::Grant`].
    Admit(crate::Caller, crate::Need),
}

/// What one controller has to go on from. The greatest is the best.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ControllerLog {
    /// The lineage, term and index of its last entry, if it has any.
    pub last: Option<(Lineage, u64, u64)>,
    /// The highest that it has heard of.
    pub lineage: Lineage,
    pub has_leader: bool,
    /// The controllers that this one knows, itself first.
    pub controllers: Vec<SocketAddr>,
    /// It was started with `--from-copy`, and doesn't know that a leader has counted that.
    #[serde(default)]
    pub is_copy: bool,
    #[serde(default)]
    pub has_counted_copies: bool,
}

/// The ledgers and the audit in the logs that a controller has set aside.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Salvage {
    pub records: Vec<(ebb_protocol::ClusterId, crate::Record)>,
    pub audit: Vec<crate::AuditRow>,
}

/// The end of one series of the audit, with salvaged rows among its own.
#[derive(Clone, Debug)]
pub struct SeriesTail {
    /// The numbers of the series' last rows, which are all in `rows` again.
    pub replaces: std::ops::Range<u64>,
    /// Oldest first, each with the store's version that gives it its place in the audit.
    pub rows: Vec<(u64, crate::AuditRow)>,
}

/// What `ebb up --from-copy` says of an installation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Copied {
    /// The home's files, which start in no other way. So the other machines may be originals.
    Files,
    /// Nothing asked for the flag, as with a snapshot of blocks.
    Anything,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControllerPlace {
    pub address: SocketAddr,
    /// Where its machine serves the clusters' endpoints.
    pub endpoint_ip: IpAddr,
}

impl ControllerPlace {
    pub fn new(listen: SocketAddr, advertise: IpAddr) -> Self {
        let ip = if listen.ip().is_unspecified() { advertise } else { listen.ip() };
        ControllerPlace { address: SocketAddr::new(ip, listen.port()), endpoint_ip: advertise }
    }

    pub fn in_home(home: &crate::Home, listen: SocketAddr) -> Self {
        let advertised = std::fs::read_to_string(home.advertise_file()).ok().and_then(|ip| ip.parse().ok());
        ControllerPlace::new(listen, advertised.unwrap_or(listen.ip()))
    }
}

/// What all controllers have, outside the store.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SharedIdentity {
    pub authority: ebb_tls::Authority,
    pub trust: ebb_tls::Trust,
    pub viewer_key: String,
    pub old: Option<OldSecrets>,
    /// So no blank store is that of a new installation.
    #[serde(default)]
    pub has_had_hosts: bool,
    #[serde(default)]
    pub is_old_token_revoked: bool,
}

/// An earlier release's token, and the certificate and key that its token files expect.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct OldSecrets {
    pub token: String,
    pub tls_pem: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControllerRow {
    pub name: String,
    pub address: SocketAddr,
    /// `None` while the leader doesn't hear from it.
    pub pid: Option<u32>,
    pub leader: bool,
    /// It votes, and has caught up with the leader.
    pub ready: bool,
    pub version: Option<String>,
}

impl ControllerRow {
    /// The leader takes this long, several heartbeats, to miss a controller.
    pub const SILENT_AFTER: Duration = Duration::from_secs(1);

    /// Whether this many survive no more failures than one fewer, so that a dead one is dropped.
    pub fn is_one_spare(count: usize) -> bool {
        count > 2 && count.is_multiple_of(2)
    }
}
