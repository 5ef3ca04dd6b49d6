//! `ebb token create` and `revoke`. A token is a part of the record of requests, so either outlives the store.

use std::time::Duration;

use ebb_api::{
    CONTROL_MACHINE, CallerRole, Error, FIRST_TOKEN, Grant, Need, Outcome, Result, SHARED_TOKEN, Subject,
    TokenCommand, TokenRecord, TokenState, VIEWER_KEY, validate_name,
};
use rand::distr::{Alphanumeric, SampleString};

use ebb_protocol::users::Verifier;

use super::policy;
use super::{Core, Transaction, commands::said};

/// Keepers save them all with each request, and a revoked one's name must stay.
const MOST_NAMES: usize = 2000;
const LONGEST_SELECTOR: usize = 256;
const IN_HOMES: [(&str, CallerRole); 3] =
    [(FIRST_TOKEN, CallerRole::Admin), (SHARED_TOKEN, CallerRole::Shared), (VIEWER_KEY, CallerRole::Page)];

fn grant_in_homes(name: &str) -> Option<Grant> {
    IN_HOMES.iter().find(|(reserved, _)| name == *reserved).map(|(_, role)| Grant::new(name, *role))
}

/// Who sent a command.
#[derive(Clone)]
pub struct Author {
    pub name: String,
    /// `None` for a machine.
    pub token: Option<Verifier>,
}

impl From<String> for Author {
    fn from(name: String) -> Author {
        Author { name, token: None }
    }
}

impl Core {
    /// Just before a command, whose transaction goes by the name. That may have been given to a new token meanwhile.
    pub fn check_author(&self, Author { name, token }: &Author) -> Result<()> {
        match (self.objects.token(name), token) {
            (Some(stored), Some(shown)) if stored.verifier != *shown && !stored.revoked => {
                TokenState::Revoked.check(name)
            }
            _ => Ok(()),
        }
    }
}

impl Transaction<'_> {
    pub(super) fn obey_token(&mut self, command: TokenCommand, dry_run: bool, by: &str) -> Result<Outcome> {
        let (what, secret) = match command {
            TokenCommand::Create { grant, ttl } => {
                if !matches!(
                    grant.role,
                    CallerRole::Viewer | CallerRole::Operator | CallerRole::Admin | CallerRole::Join
                ) {
                    return Err(Error::invalid(
                        "a token's role is viewer, operator, admin or join, unless it names a cluster",
                    ));
                }
                (format!("the token {}, as {}", grant.name, grant.role), self.create_token(grant, ttl)?)
            }
            TokenCommand::CreateForGateways { name, scope, ttl } => {
                self.check_scope(&scope)?;
                let secret = self.create_token(Grant::new(&name, CallerRole::Gateway), ttl)?;
                let what = format!("the token {name}, as gateway of {}", scope.cluster);
                self.list_gateway_token(&name, scope);
                (what, secret)
            }
            TokenCommand::Revoke { name } => {
                self.revoke_token(&name)?;
                self.strike_out_gateway_tokens(Some(&name));
                self.notice(None, "TokenRevoked", format!("the token {name}, by {by}"));
                return Ok(said(format!(
                    "{} the token {name}",
                    if dry_run { "would revoke" } else { "revoked" }
                )));
            }
        };
        self.notice(None, "TokenCreated", format!("{what}, by {by}"));
        let verb = if dry_run { "would create" } else { "created" };
        Ok(Outcome { secret: (!dry_run).then_some(secret), ..said(format!("{verb} {what}")) })
    }

    /// The caller was let in by the state of an earlier moment, and what counts is this transaction's.
    pub(super) fn check_token(&self, name: &str, need: &Need) -> Result<()> {
        self.token_state(name).check(name)?;
        self.check_grant(name, need)
    }

    pub(super) fn token_state(&self, name: &str) -> TokenState {
        let token = self.objects().token(name);
        token.map_or(TokenState::Valid, |it| it.state(&self.core.settings.root_key, self.credential_time()))
    }

    pub(super) fn check_grant(&self, name: &str, need: &Need) -> Result<()> {
        let grant = self.objects().token(name).map(|it| it.grant.clone()).or_else(|| grant_in_homes(name));
        grant.map_or(Ok(()), |grant| policy::check(&grant, need, self.objects()))
    }

    /// An expiry is stored, so that no clock can undo it.
    pub(super) fn end_tokens(&mut self) {
        let (wall, time) = (self.settled_time(), self.credential_time());
        let live = self.core.objects.tokens().filter(|token| !token.revoked);
        let ends = live.filter_map(|token| {
            Some((token.grant.name.clone(), token.expires?.as_duration().unsigned_abs()))
        });
        let mut due = self.core.token_ends.due(ends, wall, self.now.monotonic);
        // Only the time of day tells of a suspension.
        let is_past =
            |it: &&TokenRecord| wall.is_some() && !it.revoked && it.expires.is_some_and(|end| end <= time);
        due.extend(self.objects().tokens().filter(is_past).map(|token| token.grant.name.clone()));
        for token in Vec::from_iter(due.iter().filter_map(|name| self.objects().token(name).cloned())) {
            self.renumber(Subject::Token(TokenRecord { expired: true, ..token.revoke() }.into()));
        }
        // Not in a store that may be old, whose other users would then pass for the latest.
        if self.core.term.number().is_some() {
            self.strike_out_gateway_tokens(None);
        }
    }

    /// It is as hard to guess as the root key, whatever the seed of the random numbers.
    pub(super) fn new_secret(&mut self) -> String {
        let nonce = Alphanumeric.sample_string(&mut self.core.random, 32);
        self.core.settings.root_key.word(&format!("secret {nonce}"))
    }

    fn create_token(&mut self, grant: Grant, ttl: Option<Duration>) -> Result<String> {
        let Grant { name, role, selector } = &grant;
        validate_name("token", name)?;
        if name == CONTROL_MACHINE || IN_HOMES.iter().any(|(reserved, _)| name == reserved) {
            return Err(Error::refused(format!("the name {name} is Ebb's own; choose another")));
        }
        if let Some(selector) = selector {
            ebb_api::selects(selector, &Default::default())?;
            if *role == CallerRole::Join {
                return Err(Error::invalid("a host serves every cluster, so a join token takes no selector"));
            } else if selector.len() > LONGEST_SELECTOR {
                return Err(Error::invalid(format!("a token's selector may have {LONGEST_SELECTOR} bytes")));
            }
        }
        let useless =
            || Error::invalid("that is no lifetime; without --ttl, a token lasts until it is revoked");
        let end = |ttl: Duration| self.end_after(ttl)?.filter(|_| !ttl.is_zero()).ok_or_else(useless);
        let expires = ttl.map(end).transpose()?;
        let (secret, key) = (self.new_secret(), &self.core.settings.root_key);
        match self.objects().token(name).map(|it| it.state(key, self.credential_time())) {
            Some(TokenState::Valid) => {
                return Err(Error::refused(format!("there is a token named {name}; revoke it first")));
            }
            None if self.objects().tokens().count() >= MOST_NAMES => {
                return Err(Error::refused(format!(
                    "tokens have had {MOST_NAMES} names; use one again whose token has expired or was revoked"
                )));
            }
            _ => {}
        }
        let (name, earlier) = (name.clone(), self.objects().token(name));
        let token = TokenRecord::new(grant, &secret, expires, key).replacing(earlier);
        if let Some((end, ttl)) = expires.zip(ttl) {
            let deadline = self.now.monotonic.saturating_add(ttl);
            self.core.token_ends.start((name, end.as_duration().unsigned_abs()), deadline);
        }
        self.renumber(Subject::Token(token.into()));
        Ok(secret)
    }

    fn revoke_token(&mut self, name: &str) -> Result<()> {
        let in_home = || {
            let (grant, (verifier, page_verifier, signature)) = (grant_in_homes(name)?, Default::default());
            Some(TokenRecord {
                grant,
                verifier,
                page_verifier,
                expires: None,
                revoked: true,
                expired: false,
                signature,
                replaced: Vec::new(),
            })
        };
        validate_name("token", name)?;
        let token = self.objects().token(name).cloned().or_else(in_home).ok_or_else(|| {
            Error::not_found(format!("there is no token named {name:?}; `ebb get tokens` lists them"))
        })?;
        self.renumber(Subject::Token(token.revoke().into()));
        self.halt_rollouts_of(name);
        Ok(())
    }
}
