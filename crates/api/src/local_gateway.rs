//! The one call that `ebb gateway` makes, every few seconds.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ebb_protocol::format::Format;
use ebb_protocol::guests::TokenId;
use ebb_protocol::metrics::GatewayMetrics;
use ebb_protocol::traffic::{Findings, Inquiry, Traffic};
use ebb_protocol::users::Users;
use ebb_protocol::{ClusterId, MemberId};
use ebb_tls::Trust;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct LocalGatewayCall {
    pub cluster: String,
    /// Tells it from its token's other gateways.
    pub machine: String,
    /// `None` until it serves.
    pub report: Option<LocalGatewayReport>,
    /// For the inquiries in the last answer.
    pub findings: Vec<(u64, Findings)>,
}

/// As in a [`GatewayReport`](crate::GatewayReport), for one cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct LocalGatewayReport {
    pub metrics: GatewayMetrics,
    pub traffic: Traffic,
    pub users: u64,
    pub certificate_problem: Option<String>,
    /// The newest that its program can write, which shows whether a finalize would cut it off.
    pub newest_format: Format,
    /// A hash of the [`Permit::authorities`] that it trusts, so that a rotation can wait for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authorities: Option<ebb_protocol::users::Verifier>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct LocalGatewayAnswer {
    pub permit: Permit,
    pub now: Timestamp,
    #[serde(default, skip_serializing_if = "crate::CredentialClock::is_own")]
    pub credential_clock: crate::CredentialClock,
    pub inquiries: Vec<(u64, Inquiry)>,
}

/// All that it needs to serve. It doesn't run out, since members judge the token by themselves.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Permit {
    pub token_name: String,
    pub token: TokenId,
    pub cluster: ClusterId,
    /// The [token's](ebb_protocol::guests::GuestKeys::key_of), and not the cluster's.
    pub key: String,
    /// Only the token's.
    pub users: Users,
    pub members: BTreeMap<MemberId, SocketAddr>,
    /// By these two it judges members' certificates.
    pub authorities: String,
    pub trust: Trust,
    pub format: Format,
}
