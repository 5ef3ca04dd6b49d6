//! Who calls the orchestrator, what each may do, and the record of what they did.

mod audit;
mod need;
mod root_key;
mod token;
mod user;

pub use audit::{AuditOutcome, AuditRow};
use ebb_protocol::users::Verifier;
pub use need::{Extent, Need};
pub use root_key::RootKey;
use serde::{Deserialize, Serialize};
pub use token::*;
pub use user::{SavedUser, SavedUsers, UserChange, UserRow};

/// What a request has shown about its sender.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Caller {
    /// A process or a person on a control machine.
    Controller,
    /// An agent, or a process that it has started.
    Host(String),
    /// Whoever sent this token, which may be no valid one.
    Bearer(Verifier),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum CallerRole {
    Viewer,
    Operator,
    Admin,
    /// For `ebb agent`, which trades it for its host's identity.
    Join,
    /// The one token of earlier releases, which every machine has had.
    Shared,
    /// A key that may sit in a browser's history or a scraper's config.
    Page,
    Host,
    Controller,
    /// For `ebb gateway`. Its cluster's record says which users it serves.
    Gateway,
}

/// What a call asks of its caller.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Right {
    /// To find the leader, and see that it answers.
    Connect,
    /// The web page and metrics.
    Page,
    /// To read all but secrets and data.
    View,
    Operate,
    /// An admin's, which the shared token has too.
    Administer,
    /// To make identities, send programs or direct data elsewhere, which the shared token may not.
    Entrust,
    /// To become a host.
    Join,
    AnyHost,
    Host(String),
    /// That of the host which has the operator's pod.
    OperatorHost,
    Controller,
    /// To run a gateway on an application's machine.
    Serve,
}

/// What a caller has proved to be.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// The token's or the host's.
    pub name: String,
    pub role: CallerRole,
    /// It counts only for clusters with these labels.
    pub selector: Option<String>,
}

impl Caller {
    /// `None` for a token, which only the leader can judge.
    pub fn machine_grant(&self) -> Option<Grant> {
        match self {
            Caller::Controller => Some(Grant::new(CONTROL_MACHINE, CallerRole::Controller)),
            Caller::Host(name) => Some(Grant::new(name, CallerRole::Host)),
            Caller::Bearer(_) => None,
        }
    }
}

impl Grant {
    pub fn new(name: &str, role: CallerRole) -> Grant {
        Grant { name: name.into(), role, selector: None }
    }

    /// Any host passes for [`Right::OperatorHost`] here, since only the store knows where that pod is.
    pub fn has(&self, right: &Right) -> bool {
        use CallerRole::*;
        let roles: &[CallerRole] = match right {
            Right::Connect => &[Viewer, Operator, Admin, Shared, Join, Host, Gateway],
            Right::Page => &[Viewer, Operator, Admin, Shared, Page],
            Right::View => &[Viewer, Operator, Admin, Shared, Host],
            Right::Operate => &[Operator, Admin, Shared],
            Right::Administer => &[Admin, Shared],
            Right::Entrust => &[Admin],
            Right::Join => &[Admin, Shared, Join],
            Right::Host(name) if *name != self.name => &[],
            Right::AnyHost | Right::Host(_) | Right::OperatorHost => &[Host],
            Right::Controller => &[],
            Right::Serve => return self.role == Gateway,
        };
        self.role == Controller || roles.contains(&self.role)
    }

    /// Whether a controller heeds its word that there are other controllers, or a later lineage.
    pub fn may_name_controllers(&self) -> bool {
        self.has(&Right::AnyHost) || self.has(&Right::Administer) && self.selector.is_none()
    }

    /// Whether that word alone ends a controller's lead. A person's may be about a trial copy, which takes the same
    /// tokens.
    pub fn vouches_for_controllers(&self) -> bool {
        self.has(&Right::AnyHost)
    }
}

impl std::fmt::Display for CallerRole {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}
