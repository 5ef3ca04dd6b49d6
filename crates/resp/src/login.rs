//! Whom a connection has logged in as, and what that lets it do.

use bytes::Bytes;
use ebb_protocol::users::{DEFAULT_USER, GATEWAY_USER, PROXY_USER, Users, Verifier};
use serde::{Deserialize, Serialize};

use crate::Server;
use crate::reply::Reply;
use crate::table::{Spec, is};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Login {
    user: String,
    password: Verifier,
    permission: Permission,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Permission {
    All,
    ReadOnly,
    Letters,
}

impl Login {
    pub(crate) fn attempt(user: &[u8], password: &[u8], server: &dyn Server) -> Option<Login> {
        let password = Verifier::of(password);
        if user == GATEWAY_USER.as_bytes() {
            let is_right = server.gateways_password().is_some_and(|own| Verifier::of(own) == password);
            return is_right.then(|| Login {
                user: GATEWAY_USER.into(),
                password,
                permission: Permission::Letters,
            });
        }
        // Given `redis://:PASSWORD@HOST`, redis-cli sends an empty user name.
        let user = if user.is_empty() { DEFAULT_USER.as_bytes() } else { user };
        let is_named = |name: &str| user == name.as_bytes() || user == PROXY_USER.as_bytes();
        let (name, user) =
            server.users().by_name.iter().find(|(name, it)| is_named(name) && it.accepts(&password))?;
        let permission = if user.read_only { Permission::ReadOnly } else { Permission::All };
        Some(Login { user: name.clone(), password, permission })
    }

    pub fn user(&self) -> &str {
        &self.user
    }

    pub fn is_revoked(&self, users: &Users) -> bool {
        self.permission != Permission::Letters
            && !users.by_name.get(&self.user).is_some_and(|user| user.accepts(&self.password))
    }

    pub fn has_old_password(&self, users: &Users) -> bool {
        users.by_name.get(&self.user).is_some_and(|user| user.verifier != self.password)
    }

    pub(crate) fn may_write(&self) -> bool {
        self.permission == Permission::All
    }

    pub(crate) fn check(&self, spec: &Spec, arguments: &[Bytes]) -> Result<(), Reply> {
        let is_call = |name, subcommand| spec.name == name && is(&arguments[0], subcommand);
        let is_allowed = match self.permission {
            Permission::All => true,
            Permission::ReadOnly => {
                !spec.writes()
                    && !is_call("client", "kill")
                    && !is_call("slowlog", "reset")
                    && !is_call("script", "flush")
            }
            Permission::Letters => {
                !spec.needs_auth() || is_call("client", "letter") || is_call("script", "keep")
            }
        };
        let Login { user, .. } = self;
        is_allowed.then_some(()).ok_or_else(|| {
            Reply::error(format!("NOPERM User {user} has no permissions to run the '{}' command", spec.name))
        })
    }
}
