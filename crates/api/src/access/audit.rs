//! What `ebb audit` shows.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::Error;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AuditRow {
    pub at: Timestamp,
    /// The [name](super::Grant::name) of the token.
    pub who: String,
    pub action: String,
    pub cluster: Option<String>,
    /// Tells that cluster from its namesakes, and is 0 if none had the name. Callers never get it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster_id: Option<ebb_protocol::ClusterId>,
    pub outcome: AuditOutcome,
    /// What else the call named, and why it didn't succeed.
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum AuditOutcome {
    Ok,
    /// It was recorded before it ran, so it may yet have failed.
    Allowed,
    /// The token may not do that.
    Denied,
    /// The request was allowed, but was unsafe or impossible.
    Refused,
    Failed,
}

impl AuditOutcome {
    pub fn of(error: &Error) -> AuditOutcome {
        if error.exit_code() == 3 { AuditOutcome::Refused } else { AuditOutcome::Failed }
    }
}

impl std::fmt::Display for AuditOutcome {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}
