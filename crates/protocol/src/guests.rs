//! Gateways on applications' machines, as a cluster knows them. They are *guests*: they have no identity and not the
//! cluster's key, but only a key that is derived from it for one token.

use std::collections::BTreeSet;
use std::sync::Arc;

use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::countdowns::Credential;
use crate::users::{Users, Verifier};

/// No secret. A token that is made again under the same name has another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenId(pub u64);

/// What a token with the role `gateway` opens of one cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct GatewayToken {
    pub id: TokenId,
    pub users: BTreeSet<String>,
    /// A Unix second, by the orchestrator's clock.
    pub expires: Option<u64>,
}

/// The rights of all of a token's users together. A member can't tell them apart, since their gateway could log in as any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rights {
    Read,
    Write,
}

/// Derives the secrets of each token from a cluster's key.
#[derive(Clone)]
pub struct GuestKeys(hmac::Key);

impl TokenId {
    pub fn of(token: &Verifier) -> Self {
        let hash = Verifier::of(format!("id of {}", token.as_str()));
        // Some programs read every number in JSON as a float.
        Self(u64::from_str_radix(&hash.as_str()[..13], 16).expect("a hash is in hex"))
    }
}

impl GuestKeys {
    pub fn new(peer_key: &str) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, peer_key.as_bytes()))
    }

    /// What the token's gateways and the members prove to each other.
    pub fn key_of(&self, token: TokenId) -> String {
        hex::encode(hmac::sign(&self.0, format!("guest key {}", token.0).as_bytes()))
    }

    /// The id under which shards keep a guest's session. No guest can work it out, so none can reach the deduplication
    /// records of another token or of a host. Part of the stored format.
    pub fn session_of(&self, token: TokenId, claimed: u64) -> u64 {
        let tag = hmac::sign(&self.0, format!("guest session {} {claimed}", token.0).as_bytes());
        u64::from_le_bytes(*tag.as_ref().first_chunk().expect("it has 256 bits"))
    }
}

impl Users {
    /// `None` if it opens nothing.
    pub fn rights_of(&self, token: &GatewayToken, ended: &BTreeSet<Credential>) -> Option<Rights> {
        let is_live = !ended.contains(&Credential::Token(token.id));
        let users = token.users.iter().filter_map(|name| self.by_name.get(name));
        users.map(|user| if user.read_only { Rights::Read } else { Rights::Write }).max().filter(|_| is_live)
    }

    /// All that the token's gateways are told.
    pub fn shown_to(&self, token: &GatewayToken) -> Users {
        let own = self.by_name.iter().filter(|(name, _)| token.users.contains(*name));
        let by_name = Arc::new(own.map(|(name, user)| (name.clone(), user.clone())).collect());
        Users { by_name, gateway_tokens: Arc::default(), ..*self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::users::User;

    fn token(users: &[&str], expires: Option<u64>) -> GatewayToken {
        GatewayToken { id: TokenId(1), users: users.iter().map(|it| it.to_string()).collect(), expires }
    }

    #[test]
    fn a_token_has_the_rights_of_its_users_for_its_lifetime_and_sees_no_others() {
        let by_name = [("app", false), ("reports", true)]
            .map(|(name, read_only)| (name.to_owned(), User { read_only, ..User::default() }));
        let gateway_tokens = Arc::new([("other".into(), token(&["app"], None))].into());
        let users = Users { by_name: Arc::new(by_name.into()), gateway_tokens, ..Users::default() };
        let rights = [&["reports"][..], &["reports", "app"], &["removed"]]
            .map(|names| users.rights_of(&token(names, None), &BTreeSet::new()));
        assert_eq!(rights, [Some(Rights::Read), Some(Rights::Write), None]);

        assert_eq!(users.rights_of(&token(&["app"], Some(9)), &[Credential::Token(TokenId(1))].into()), None);

        let shown = users.shown_to(&token(&["reports"], None));
        assert!(shown.by_name.keys().eq(["reports"]) && shown.gateway_tokens.is_empty());
    }
}
