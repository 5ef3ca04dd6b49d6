//! The tokens of `ebb gateway`. Each has a record like any token, and its cluster lists it among its users for as long as
//! it is valid. Members go by that list.

use std::sync::Arc;

use ebb_api::{Error, GatewayScope, Result};
use ebb_protocol::format::Feature;
use ebb_protocol::guests::{GatewayToken, TokenId};

use super::Transaction;
use crate::lookup;

/// Every volume's label has them all. Any number of gateways may share one.
const MOST_OF_A_CLUSTER: usize = 256;

impl Transaction<'_> {
    pub(super) fn check_scope(&self, GatewayScope { cluster, users }: &GatewayScope) -> Result<()> {
        self.check_has_feature(Feature::LocalGateways, "a gateway's token")?;
        lookup::whole_cluster(self.objects(), cluster)?;
        let known = &self.objects().secrets[cluster].users;
        if users.is_empty() {
            Err(Error::invalid("a gateway's token needs a user"))
        } else if let Some(user) = users.iter().find(|user| !known.by_name.contains_key(*user)) {
            Err(Error::not_found(format!(
                "{cluster} has no user {user}; `ebb user list {cluster}` lists them"
            )))
        } else if known.gateway_tokens.len() >= MOST_OF_A_CLUSTER {
            let advice = "any number of gateways may share one";
            Err(Error::refused(format!(
                "a cluster may have {MOST_OF_A_CLUSTER} tokens for gateways; {advice}"
            )))
        } else {
            Ok(())
        }
    }

    /// For a token that has just been made.
    pub(super) fn list_gateway_token(&mut self, name: &str, GatewayScope { cluster, users }: GatewayScope) {
        self.strike_out_gateway_tokens(Some(name));
        let record = self.objects().token(name).expect("it has just been made");
        let expires = record.expires.map(|end| end.as_second().unsigned_abs() + 1);
        let token = GatewayToken { id: TokenId::of(&record.verifier), users, expires };
        let mut secret = self.objects().secrets[&cluster].clone();
        Arc::make_mut(&mut secret.users.gateway_tokens).insert(name.into(), token);
        self.put_users(self.objects().clusters[&cluster].clone(), secret);
    }

    /// Those that have ended or were made anew, of one name or of all. One whose record has yet to come back stays.
    pub(super) fn strike_out_gateway_tokens(&mut self, only: Option<&str>) {
        let objects = self.objects();
        let has_ended = |name: &String, listed: &GatewayToken| {
            let record = objects.token(name).filter(|_| only.is_none_or(|only| only == name));
            record.is_some_and(|it| it.revoked || TokenId::of(&it.verifier) != listed.id)
        };
        let due = objects.secrets.iter().filter_map(|(cluster, secret)| {
            secret.users.gateway_tokens.iter().find(|(name, it)| has_ended(name, it))?;
            let mut secret = secret.clone();
            Arc::make_mut(&mut secret.users.gateway_tokens).retain(|name, it| !has_ended(name, it));
            Some((objects.clusters.get(cluster)?.clone(), secret))
        });
        Vec::from_iter(due).into_iter().for_each(|(cluster, secret)| self.put_users(cluster, secret));
    }
}
