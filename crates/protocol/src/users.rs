//! Who may log in to a cluster's data. Hosts keep this, so it holds no password.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::guests::GatewayToken;

/// Whom a client logs in as if it gives only a password.
pub const DEFAULT_USER: &str = "default";
/// Asks to be shown a cluster of one node, as the user whose password it gives.
pub const PROXY_USER: &str = "proxy";
/// Another gateway, which may only deliver letters.
pub const GATEWAY_USER: &str = "gateway";

/// The SHA-256 of a password or token. Ebb chooses those at random, so a slow hash would add nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Verifier(String);

impl Verifier {
    pub fn of(secret: impl AsRef<[u8]>) -> Self {
        Self(hex::encode(ring::digest::digest(&ring::digest::SHA256, secret.as_ref())))
    }

    pub fn from_hex(hash: String) -> Self {
        Self(hash)
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Users {
    /// Rises with each change. A gateway takes no lower one, since that comes from an old store.
    pub version: u64,
    /// Counts the changes of a store that may be old. They outrank only the version that they began from.
    #[serde(default)]
    pub draft: u64,
    pub by_name: Arc<BTreeMap<String, User>>,
    /// Whether the spec requires TLS.
    #[serde(default)]
    pub need_tls: bool,
    /// The valid ones, by name. They are here so that members learn of a revocation as they do of a removal.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub gateway_tokens: Arc<BTreeMap<String, GatewayToken>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct User {
    pub read_only: bool,
    pub verifier: Verifier,
    /// Passwords that were rotated away, each with the Unix second at which it ends.
    pub overlapping: BTreeMap<Verifier, i64>,
}

impl User {
    pub fn accepts(&self, password: &Verifier) -> bool {
        self.verifier == *password || self.overlapping.contains_key(password)
    }
}

impl Users {
    pub fn rank(&self) -> (u64, u64) {
        (self.version, self.draft)
    }

    /// The passwords that were rotated away, each with its end.
    pub fn overlaps(&self) -> impl Iterator<Item = (Verifier, i64)> {
        self.by_name.values().flat_map(|user| user.overlapping.clone())
    }

    pub fn without(mut self, ended: &BTreeSet<Verifier>) -> Users {
        if self.overlaps().any(|(old, _)| ended.contains(&old)) {
            let users = Arc::make_mut(&mut self.by_name).values_mut();
            users.for_each(|user| user.overlapping.retain(|old, _| !ended.contains(old)));
        }
        self
    }

    /// Takes the other list only if it is later.
    pub fn advance_to(&mut self, others: &Users) {
        if others.rank() > self.rank() {
            self.clone_from(others);
        }
    }

    pub fn only_default(password: &str) -> Self {
        let user = User { verifier: Verifier::of(password), ..User::default() };
        Self { version: 1, by_name: Arc::new([(DEFAULT_USER.into(), user)].into()), ..Self::default() }
    }
}
