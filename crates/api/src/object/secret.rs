//! What opens a cluster.

use std::fmt;

use ebb_protocol::users::{DEFAULT_USER, Users};
use serde::{Deserialize, Serialize};

use crate::{RootKey, SavedUser, SavedUsers};

/// Hosts keep it, so only a control machine can get a password out of it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Secret {
    /// What members, the operator and the orchestrator prove to each other.
    pub peer_key: String,
    #[serde(default)]
    pub users: Users,
    /// That of the user `default`, for `ebb endpoint`.
    #[serde(default)]
    pub encrypted_password: String,
    /// What earlier releases stored in place of those two.
    #[serde(default, rename = "password", skip_serializing_if = "Option::is_none")]
    plain_password: Option<String>,
    /// Some port has yet to be seen with the latest users, so a silent one may have earlier ones. Only the store keeps this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub are_users_awaited: bool,
    /// The same, for their need of TLS.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_tls_awaited: bool,
}

impl Secret {
    pub fn new(password: &str, peer_key: String, key: &RootKey) -> Secret {
        let (users, encrypted_password) = (Users::only_default(password), key.encrypt(password));
        Secret {
            peer_key,
            users,
            encrypted_password,
            plain_password: None,
            are_users_awaited: false,
            is_tls_awaited: false,
        }
    }

    pub fn awaiting_nothing(&self) -> Secret {
        Secret { are_users_awaited: false, is_tls_awaited: false, ..self.clone() }
    }

    /// For one that an earlier release may have stored.
    pub fn encrypt(&mut self, key: &RootKey) {
        if let Some(password) = &self.plain_password {
            *self = Secret::new(password, self.peer_key.clone(), key);
        }
    }

    /// All but `default`, whose password each installation must be able to decrypt.
    pub fn saved_users(&self) -> SavedUsers {
        let users = self.users.by_name.iter().filter(|(name, _)| *name != DEFAULT_USER);
        users
            .map(|(name, it)| {
                (name.clone(), SavedUser { read_only: it.read_only, verifier: it.verifier.clone() })
            })
            .collect()
    }

    pub fn default_password(&self, key: &RootKey) -> Option<String> {
        key.decrypt(&self.encrypted_password, &self.users.by_name.get(DEFAULT_USER)?.verifier)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}
