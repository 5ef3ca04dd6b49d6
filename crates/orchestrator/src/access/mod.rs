//! Lets a call in or denies it, and has either written to the audit.

mod local_gateways;
mod ports;
mod roll;
mod tokens;
mod users;

use std::collections::BTreeSet;

use crate::core::policy;
use ebb_api::{
    AuditOutcome, Caller, Command, Error, ErrorKind, Grant, Need, Outcome, Request, Result, Selection,
    TokenCommand, UpgradeCommand,
};
pub use roll::Roll;
pub use tokens::{Currency, HomeTokens};

use crate::{core::Author, service::Service};

/// No token or host can have this name.
const UNKNOWN_TOKEN: &str = "(unknown)";

/// A caller's dealings with the leader.
pub struct Access<'a> {
    pub service: &'a Service,
    pub home_tokens: &'a HomeTokens,
    pub caller: &'a Caller,
}

impl Access<'_> {
    /// A denial is in the audit by the time that it returns.
    pub async fn permit(&self, need: &Need) -> Result<Grant> {
        let identified = self.identify(&need.right).await;
        if identified.is_err() {
            self.audit_unknown_token(need).await;
        }
        let (grant, validity) = identified?;
        let verdict = validity.and_then(|()| policy::check(&grant, need, &self.service.feed.read().objects));
        if let Some(denial) = verdict.as_ref().err().filter(|it| it.kind != ErrorKind::Fenced) {
            self.audit(&grant, need, AuditOutcome::Denied, Some(denial)).await?;
        }
        verdict.map(|()| grant)
    }

    /// Anyone can cause these rows, so all of them are one series, which gains one a minute at most and has none of the
    /// caller's words. A store that has yet to read the keepers can't tell which tokens are unknown.
    async fn audit_unknown_token(&self, need: &Need) {
        if self.service.currency.is_established() && self.service.issuer.is_denial_news(UNKNOWN_TOKEN) {
            let need = Need::new(need.right.clone(), "connect").of("others in the next minute get no row");
            let (who, outcome) = (UNKNOWN_TOKEN.into(), AuditOutcome::Denied);
            let _ = self.service.request(Request::Audit { who, need, outcome }).await;
        }
    }

    /// For a call whose end this leader may not see.
    pub async fn admit(&self, need: &Need) -> Result<Grant> {
        let grant = self.permit(need).await?;
        if need.is_audited {
            self.audit(&grant, need, AuditOutcome::Allowed, None).await?;
        }
        Ok(grant)
    }

    /// No secret is given out before its reading is stored.
    pub async fn perform<T>(&self, need: Need, work: impl Future<Output = Result<T>>) -> Result<T> {
        let grant = self.permit(&need).await?;
        let result = work.await;
        // The right may have ended meanwhile, and the answer is of a later state than it was judged by.
        if matches!(self.caller, Caller::Bearer(_)) && (need.is_audited || !self.is_valid()) {
            self.permit(&need).await?;
        }
        self.conclude(&grant, &need, result).await
    }

    /// For a change whose answer has no secret. It was begun by right, so its outcome is told and audited as it is.
    pub async fn carry_out<T>(&self, need: Need, work: impl Future<Output = Result<T>>) -> Result<T> {
        let grant = self.permit(&need).await?;
        self.conclude(&grant, &need, work.await).await
    }

    async fn conclude<T>(&self, grant: &Grant, need: &Need, result: Result<T>) -> Result<T> {
        if need.is_audited {
            let error = result.as_ref().err().cloned();
            let outcome = error.as_ref().map_or(AuditOutcome::Ok, AuditOutcome::of);
            self.audit(grant, need, outcome, error.as_ref()).await?;
        }
        result
    }

    pub fn author(&self, grant: &Grant) -> Author {
        let token = if let Caller::Bearer(token) = self.caller { Some(token.clone()) } else { None };
        Author { name: grant.name.clone(), token }
    }

    /// One that succeeds is audited by its own transaction.
    pub async fn command(&self, mut command: Command, dry_run: bool) -> Result<Outcome> {
        let need_of = |command: &Command| command.need(&self.service.feed.read().objects);
        if let Some(selector) = self.identify(&need_of(&command).right).await?.0.selector {
            narrow(&mut command, selector);
        }
        let need = need_of(&command);
        let grant = self.permit(&need).await?;
        let makes_token = matches!(
            command.inner(),
            Command::Token(TokenCommand::Create { .. } | TokenCommand::CreateForGateways { .. })
        );
        let scope = match command.inner() {
            Command::Token(TokenCommand::CreateForGateways { scope, .. }) => Some(scope.clone()),
            Command::Token(TokenCommand::Revoke { name }) => self.service.feed.read().objects.scope_of(name),
            _ => None,
        };
        let needing_tls = self.service.clusters_that_need_tls();
        let outcome = async {
            if matches!(command.inner(), Command::Upgrade(UpgradeCommand::Finalize)) {
                self.service.check_local_gateways_can_follow().await?;
            }
            self.service.command(command.clone(), self.author(&grant), dry_run).await
        };
        let mut outcome = outcome.await;
        // Its transaction judged the right again, and may have been what refused it.
        if outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Refused) {
            self.permit(&need_of(&command)).await?;
        }
        if let Some(outcome) = outcome.as_mut().ok().filter(|_| !dry_run) {
            if let (Command::Token(TokenCommand::CreateForGateways { .. }), Some(token)) =
                (command.inner(), &outcome.secret)
            {
                self.service.note_new_gateway_token(token);
            }
            let changed: BTreeSet<String> = match command.inner() {
                Command::User { cluster, .. } => [cluster.clone()].into(),
                Command::Apply { manifests, .. } => {
                    let applied = manifests.iter().map(|it| it.metadata.name.clone()).collect();
                    &(&self.service.clusters_that_need_tls() - &needing_tls) & &applied
                }
                _ => scope.into_iter().map(|it| it.cluster).collect(),
            };
            // Only members act on a change of tokens.
            if !matches!(command.inner(), Command::Token(_)) {
                self.service.until_roll_is_complete(|cluster| changed.contains(cluster)).await;
            }
            let behind =
                futures::future::join_all(changed.iter().map(|it| self.service.await_users(it))).await;
            outcome.warnings.extend(behind.into_iter().flatten());
            if !matches!(command.inner(), Command::Token(_)) {
                outcome
                    .warnings
                    .extend(changed.iter().filter_map(|it| self.service.warning_of_silent_gateways(it)));
            }
            self.service.note_last_revocation().await;
        }
        match &outcome {
            Ok(Outcome { secret: Some(token), .. }) if makes_token => self.service.currency.note_new(token),
            // The error says more than a second one would, if the store has failed.
            Err(error) if !dry_run => {
                drop(self.audit(&grant, &need, AuditOutcome::of(error), Some(error)).await)
            }
            _ => {}
        }
        outcome
    }

    async fn audit(
        &self,
        grant: &Grant,
        need: &Need,
        outcome: AuditOutcome,
        why: Option<&Error>,
    ) -> Result<()> {
        let mut need = need.clone();
        if let Some(why) = why {
            need.detail += &format!("{}{why}", if need.detail.is_empty() { "" } else { ": " });
        }
        self.service.request(Request::Audit { who: grant.name.clone(), need, outcome }).await.map(drop)
    }
}

/// To a token with a selector, `--all` means the clusters that it sees.
fn narrow(command: &mut Command, selector: String) {
    match command {
        Command::Forced(command) | Command::Rollout { command, .. } | Command::With { command, .. } => {
            narrow(command, selector)
        }
        Command::Each { clusters, .. } | Command::SpreadClients { clusters }
            if *clusters == Selection::All =>
        {
            *clusters = Selection::Labelled(selector)
        }
        _ => {}
    }
}
