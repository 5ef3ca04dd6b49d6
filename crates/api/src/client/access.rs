//! Tokens, users and the audit.

use std::time::Duration;

use super::exchange::{decode, exchange};
use super::{Client, Link, TIMEOUT};
use crate::{
    AuditRow, CONTROLLER_PATH, Caller, ControllerCall, Gathered, Grant, Need, Query, Result, TokenRow,
    UserRow,
};

impl Client {
    pub async fn tokens(&self) -> Result<Vec<TokenRow>> {
        self.query(Query::Tokens).await
    }

    pub async fn users(&self, cluster: &str) -> Result<Gathered<UserRow>> {
        self.query(Query::Users { cluster: cluster.into() }).await
    }

    /// Oldest first.
    pub async fn audit(&self, since: Option<Duration>) -> Result<Vec<AuditRow>> {
        self.query(Query::Audit { since }).await
    }
}

impl Link {
    /// For a controller, which asks its leader about one of its own callers.
    pub async fn admit(&self, caller: &Caller, need: &Need) -> Result<Grant> {
        let call = ControllerCall::Admit(caller.clone(), need.clone());
        decode(&exchange(self, &[], CONTROLLER_PATH, &call, TIMEOUT).await.body?)
    }
}
