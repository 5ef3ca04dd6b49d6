//! Tokens, as they are asked for, recorded and listed.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_protocol::guests::TokenId;
use ebb_protocol::users::Verifier;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::{CallerRole, Grant, RootKey};
use crate::{Error, Objects, RecordKey, Subject};

/// The one in a new home's `token` file.
pub const FIRST_TOKEN: &str = "admin";
/// The one that was in that file before release 0.4.0.
pub const SHARED_TOKEN: &str = "shared";
/// The one in the home's file of that name.
pub const VIEWER_KEY: &str = "viewer-key";
/// Stands in for a token's name where a command was given on a control machine.
pub const CONTROL_MACHINE: &str = "control-machine";
const MOST_REPLACED: usize = 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TokenCommand {
    Create { grant: Grant, ttl: Option<Duration> },
    Revoke { name: String },
    CreateForGateways { name: String, scope: GatewayScope, ttl: Option<Duration> },
}

/// What a token with the role `gateway` opens.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GatewayScope {
    pub cluster: String,
    pub users: BTreeSet<String>,
}

/// The latest token of a name. The three that are in a home's files have one only once they are revoked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct TokenRecord {
    pub grant: Grant,
    pub verifier: Verifier,
    /// Of its [`RootKey::page_key`].
    pub page_verifier: Verifier,
    pub expires: Option<Timestamp>,
    pub revoked: bool,
    /// It was revoked because its lifetime was over.
    #[serde(default)]
    pub expired: bool,
    /// Hosts bring the record to a new store, and must not be able to make up a token.
    pub signature: String,
    /// The last few gateways' tokens of this name, newest first, so that their gateways can be told of their end.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaced: Vec<TokenId>,
}

impl TokenRecord {
    pub fn new(grant: Grant, secret: &str, expires: Option<Timestamp>, key: &RootKey) -> TokenRecord {
        let verifier = Verifier::of(secret);
        let page_verifier = Verifier::of(key.page_key(&verifier));
        let token = TokenRecord {
            grant,
            verifier,
            page_verifier,
            expires,
            revoked: false,
            expired: false,
            signature: String::new(),
            replaced: Vec::new(),
        };
        TokenRecord { signature: token.signature_by(key), ..token }
    }

    pub fn replacing(self, earlier: Option<&TokenRecord>) -> TokenRecord {
        let last =
            earlier.filter(|it| it.grant.role == CallerRole::Gateway).map(|it| TokenId::of(&it.verifier));
        let before = earlier.into_iter().flat_map(|it| it.replaced.clone());
        TokenRecord { replaced: last.into_iter().chain(before).take(MOST_REPLACED).collect(), ..self }
    }

    /// Without its signature, no edit makes it valid again.
    pub fn revoke(self) -> TokenRecord {
        TokenRecord { revoked: true, signature: String::new(), ..self }
    }

    fn signature_by(&self, key: &RootKey) -> String {
        let Grant { name, role, selector } = &self.grant;
        let signed =
            serde_json::json!([name, role, selector, self.verifier, self.page_verifier, self.expires]);
        key.word(&format!("token record {signed}"))
    }

    pub fn state(&self, key: &RootKey, now: Timestamp) -> TokenState {
        if self.expired {
            TokenState::Expired
        } else if self.revoked || self.signature != self.signature_by(key) {
            TokenState::Revoked
        } else if self.expires.is_some_and(|end| end <= now) {
            TokenState::Expired
        } else {
            TokenState::Valid
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum TokenState {
    Valid,
    Expired,
    Revoked,
}

impl TokenState {
    pub fn check(self, name: &str) -> crate::Result<()> {
        match self {
            TokenState::Valid => Ok(()),
            TokenState::Expired => Err(Error::refused(format!("the token {name} has expired"))),
            TokenState::Revoked => Err(Error::refused(format!("the token {name} was revoked"))),
        }
    }
}

/// A token or a page's key that may read the metrics of all clusters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Viewer {
    pub verifier: Verifier,
    pub expires: Option<Timestamp>,
}

/// A valid token.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TokenRow {
    #[serde(flatten)]
    pub grant: Grant,
    pub expires: Option<Timestamp>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<GatewayScope>,
}

impl Objects {
    pub fn token(&self, name: &str) -> Option<&TokenRecord> {
        if let Subject::Token(it) = self.subject(&RecordKey::Token(name.into()))? { Some(it) } else { None }
    }

    /// `None` unless a cluster lists a gateways' token of this name.
    pub fn scope_of(&self, name: &str) -> Option<GatewayScope> {
        self.secrets.iter().find_map(|(cluster, secret)| {
            Some(GatewayScope {
                cluster: cluster.clone(),
                users: secret.users.gateway_tokens.get(name)?.users.clone(),
            })
        })
    }

    pub fn tokens(&self) -> impl Iterator<Item = &TokenRecord> {
        let from_first = self.records.range(RecordKey::Token(String::new())..);
        from_first.map_while(|(_, it)| if let Subject::Token(it) = &it.subject { Some(&**it) } else { None })
    }
}
