//! Lets a call in or denies it, and has either written to the audit.

mod policy;
mod tokens;
mod users;

use std::time::Duration;

use ebb_api::{
    AuditOutcome, AuditRow, Caller, Command, Error, ErrorKind, Grant, Need, Outcome, Request, Result,
    Selection, TokenCommand,
};
pub use policy::{check, check_right, covers};
pub use tokens::{Currency, HomeTokens};

use crate::service::Service;

/// A caller's dealings with the leader.
pub struct Access<'a> {
    pub service: &'a Service,
    pub home_tokens: &'a HomeTokens,
    pub caller: &'a Caller,
}

impl Access<'_> {
    /// A denial is in the audit by the time that it returns.
    pub async fn permit(&self, need: &Need) -> Result<Grant> {
        let (grant, validity) = self.identify(&need.right).await?;
        let verdict = validity.and_then(|()| policy::check(&grant, need, &self.service.feed.read().objects));
        if let Some(denial) = verdict.as_ref().err().filter(|it| it.kind != ErrorKind::Fenced) {
            self.audit(&grant, need, AuditOutcome::Denied, Some(denial)).await?;
        }
        verdict.map(|()| grant)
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
        if need.is_audited && matches!(self.caller, Caller::Bearer(_)) {
            self.permit(&need).await?;
        }
        if need.is_audited {
            let error = result.as_ref().err().cloned();
            let outcome = error.as_ref().map_or(AuditOutcome::Ok, AuditOutcome::of);
            self.audit(&grant, &need, outcome, error.as_ref()).await?;
        }
        result
    }

    /// One that succeeds is audited by its own transaction.
    pub async fn command(&self, mut command: Command, dry_run: bool) -> Result<Outcome> {
        let need_of = |command: &Command| command.need(&self.service.feed.read().objects);
        if let Some(selector) = self.identify(&need_of(&command).right).await?.0.selector {
            narrow(&mut command, selector);
        }
        let need = need_of(&command);
        let grant = self.permit(&need).await?;
        let makes_token = matches!(command.inner(), Command::Token(TokenCommand::Create { .. }));
        let has_new_users = match command.inner() {
            Command::User { cluster, .. } if !dry_run => Some(cluster.clone()),
            _ => None,
        };
        let mut outcome = self.service.command(command.clone(), grant.name.clone(), dry_run).await;
        // Its transaction judged the right again, and may have been what refused it.
        if outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Refused) {
            self.permit(&need_of(&command)).await?;
        }
        if let (Ok(outcome), Some(cluster)) = (&mut outcome, has_new_users) {
            outcome.warnings.extend(self.service.await_users(&cluster).await);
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
        Command::Forced(command) | Command::Rollout { command, .. } => narrow(command, selector),
        Command::Each { clusters, .. } | Command::SpreadClients { clusters }
            if *clusters == Selection::All =>
        {
            *clusters = Selection::Labelled(selector)
        }
        _ => {}
    }
}

impl Service {
    /// Oldest first.
    pub fn audit_rows(&self, since: Option<Duration>) -> Vec<AuditRow> {
        let (view, start) = (self.feed.read(), since.and_then(|it| self.feed.now().checked_sub(it).ok()));
        let mut entries = Vec::from_iter(view.audit.values().filter(|it| Some(it.row.at) >= start));
        entries.sort_by_key(|entry| entry.version);
        entries.into_iter().map(|entry| entry.row.clone()).collect()
    }
}
