//! Which token a caller has shown, and whether it still counts.
//!
//! A store that has just started may be an old one, which lacks a revocation. So until it has read the keepers, a token
//! can at most look, and that only if the store has the [last revocation](ebb_identity::LastRevocation) that this machine saw. People
//! on a control machine need none, and tokens that they make meanwhile can't have been revoked.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ebb_api::{
    Caller, CallerRole, CredentialClock, Error, ErrorKind, FIRST_TOKEN, Grant, Objects, Request, Result,
    Right, RootKey, SHARED_TOKEN, TokenRecord, TokenRow, TokenState, VIEWER_KEY, Viewer,
};
use ebb_protocol::guests::TokenId;
use ebb_protocol::users::Verifier;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use super::Access;
use crate::{lookup::advice_on_keepers, service::Service};

/// Every agent that runs has rejoined by then.
const REJOINED_WITHIN: Duration = Duration::from_secs(8);
const RECORDS_POLL: Duration = Duration::from_millis(50);
const VALIDITY_POLL: Duration = Duration::from_secs(1);

/// The tokens that are in a control machine's files. A record of the same name takes the place of each.
pub struct HomeTokens {
    key: RootKey,
    viewer_key: String,
    tokens: Vec<TokenRecord>,
}

impl HomeTokens {
    pub fn new(key: RootKey, viewer_key: String, shared: Option<String>) -> HomeTokens {
        let secrets = [
            (FIRST_TOKEN, CallerRole::Admin, Some(key.first_token())),
            (VIEWER_KEY, CallerRole::Page, Some(viewer_key.clone())),
            (SHARED_TOKEN, CallerRole::Shared, shared),
        ];
        let record = |(name, role, secret): (_, _, Option<String>)| {
            Some(TokenRecord::new(Grant::new(name, role), &secret?, None, &key))
        };
        HomeTokens { tokens: secrets.into_iter().filter_map(record).collect(), key, viewer_key }
    }

    /// The home's tokens, and then those in the store.
    fn all<'a>(&'a self, objects: &'a Objects) -> impl Iterator<Item = &'a TokenRecord> {
        self.tokens.iter().chain(objects.tokens())
    }

    fn state(&self, token: &TokenRecord, objects: &Objects, now: jiff::Timestamp) -> TokenState {
        objects.token(&token.grant.name).unwrap_or(token).state(&self.key, now)
    }
}

/// Whether the store is known to have every revocation.
pub struct Currency {
    has_read_the_keepers: watch::Sender<bool>,
    /// It was established, and no longer is.
    has_lapsed: AtomicBool,
    patience_ends: Instant,
    new_tokens: Mutex<BTreeSet<Verifier>>,
}

impl Currency {
    pub fn new() -> Currency {
        let (has_read_the_keepers, has_lapsed, new_tokens) = Default::default();
        Currency {
            has_read_the_keepers,
            has_lapsed,
            patience_ends: Instant::now() + REJOINED_WITHIN,
            new_tokens,
        }
    }

    pub fn is_established(&self) -> bool {
        *self.has_read_the_keepers.borrow()
    }

    pub(super) fn note_new(&self, token: &str) {
        if !*self.has_read_the_keepers.borrow() {
            self.new_tokens.lock().expect("a panic ends the process").insert(Verifier::of(token));
        }
    }

    async fn vouches_for(&self, token: &Verifier) -> bool {
        let mut has_read = self.has_read_the_keepers.subscribe();
        let is_new = self.new_tokens.lock().expect("a panic ends the process").contains(token);
        is_new || timeout_at(self.patience_ends, has_read.wait_for(|it| *it)).await.is_ok()
    }
}

impl Service {
    /// The belief lapses while a controller is away and most keepers are silent, since a person may have recovered that
    /// controller and revoked a token there.
    pub async fn establish_currency(&self, is_a_controller_away: impl Fn() -> bool) -> ! {
        while self.request(Request::CheckRecords).await.is_err() {
            sleep(RECORDS_POLL).await;
        }
        loop {
            let is_sure = !is_a_controller_away() || are_most_keepers_up(&self.feed.read().objects);
            self.currency.has_lapsed.store(!is_sure, Relaxed);
            self.currency.has_read_the_keepers.send_replace(is_sure);
            if is_sure {
                self.currency.new_tokens.lock().expect("a panic ends the process").clear();
            }
            self.note_last_revocation().await;
            sleep(RECORDS_POLL).await;
        }
    }

    pub(super) async fn note_last_revocation(&self) {
        let last = ebb_identity::LastRevocation::last_in(&self.feed.read().objects);
        self.issuer.last_revocation.advance(last, self.currency.is_established()).await;
    }

    fn has_the_last_revocation(&self) -> bool {
        !self.currency.has_lapsed.load(Relaxed)
            && self.issuer.last_revocation.is_in(&self.feed.read().objects)
    }
}

fn are_most_keepers_up(objects: &Objects) -> bool {
    objects
        .keepers()
        .is_none_or(|it| it.is_read_quorum(|name| objects.hosts.get(name).is_some_and(|host| host.ready)))
}

impl Access<'_> {
    /// Fails for a stranger. The inner error is for a token that is known, but may not be used.
    pub(super) async fn identify(&self, right: &Right) -> Result<(Grant, Result<()>)> {
        let Caller::Bearer(shown) = self.caller else {
            return Ok((self.caller.machine_grant().expect("it is no token"), Ok(())));
        };
        // A store that knows no keepers hears of them only from hosts, and those of earlier releases have only a token.
        let is_first_host = matches!(right, Right::Connect | Right::Join)
            && self.service.feed.read().objects.keepers().is_none()
            && self.find(shown).is_some_and(|(grant, _)| {
                *right == Right::Connect
                    || grant.role == CallerRole::Shared
                    || self.service.has_the_last_revocation()
            });
        let is_sure = is_first_host || self.service.currency.vouches_for(shown).await;
        let doubt = || {
            format!(
                "the orchestrator has restarted or is cut off, and only hosts that have yet to rejoin can tell it which \
                 tokens are valid; use a control machine, or a token made there now{}",
                advice_on_keepers(&self.service.feed.read().objects)
            )
        };
        let Some((grant, state)) = self.find(shown) else {
            let advice = "wrong token; `ebb token create` makes one, and `ebb ui` a link to the web page";
            let caveat = if is_sure {
                ""
            } else {
                ". If the store was lost or put back, it may work once the hosts have rejoined"
            };
            return Err(Error::new(ErrorKind::Unauthorized, format!("{advice}{caveat}")));
        };
        let is_believed = is_sure
            || *right == Right::Connect
            || matches!(right, Right::Page | Right::View) && self.service.has_the_last_revocation();
        // A gateway exits when it is told of an expiry, so this controller's clock alone must not be the cause.
        let is_in_doubt = match state {
            TokenState::Valid => !is_believed,
            TokenState::Expired => {
                self.service.feed.clocks().1 == CredentialClock::Unknown
                    && !self.service.feed.read().objects.token(&grant.name).is_some_and(|it| it.expired)
            }
            TokenState::Revoked => false,
        };
        let has_an_end = |it: &TokenRecord| it.expires.is_some() && !it.revoked;
        let is_tied = self.service.currency.is_established()
            && self.service.feed.clocks().1 == CredentialClock::Unknown
            && self.service.feed.read().objects.token(&grant.name).is_some_and(has_an_end);
        let validity = match (is_tied && state != TokenState::Revoked, is_in_doubt) {
            (true, _) => Err(Error::refused(crate::core::TIED_CLOCKS)),
            (_, true) => Err(Error::refused(doubt())),
            _ => state.check(&grant.name),
        };
        Ok((grant, validity))
    }

    fn find(&self, shown: &Verifier) -> Option<(Grant, TokenState)> {
        let (view, now) = (self.service.feed.read(), self.service.feed.credential_time());
        let mut tokens = self.home_tokens.all(&view.objects);
        let Some(token) = tokens.find(|it| it.verifier == *shown || it.page_verifier == *shown) else {
            let id = TokenId::of(shown);
            let successor = view.objects.tokens().find(|it| it.replaced.contains(&id))?;
            return Some((Grant::new(&successor.grant.name, CallerRole::Gateway), TokenState::Revoked));
        };
        let is_page_key = token.verifier != *shown;
        let role = if is_page_key { CallerRole::Page } else { token.grant.role };
        Some((Grant { role, ..token.grant.clone() }, self.home_tokens.state(token, &view.objects, now)))
    }

    /// Returns once the caller's token has been revoked, or has expired.
    pub async fn until_invalid(&self) {
        while self.is_valid() {
            sleep(VALIDITY_POLL).await;
        }
    }

    pub(super) fn is_valid(&self) -> bool {
        let Caller::Bearer(shown) = self.caller else { return true };
        self.find(shown).is_some_and(|(_, state)| state == TokenState::Valid)
    }

    pub fn tokens(&self) -> Vec<TokenRow> {
        let (view, now) = (self.service.feed.read(), self.service.feed.credential_time());
        let tokens = self.home_tokens.all(&view.objects);
        let valid = tokens.filter(|it| self.home_tokens.state(it, &view.objects, now) == TokenState::Valid);
        valid
            .map(|it| TokenRow {
                grant: it.grant.clone(),
                expires: it.expires,
                scope: view.objects.scope_of(&it.grant.name),
            })
            .collect()
    }

    /// For hosts, which keep the list. So it is refused while the store may lack a revocation.
    pub fn viewers(&self) -> Result<Vec<Viewer>> {
        if !self.service.currency.is_established() {
            return Err(Error::refused("the orchestrator doesn't know yet which tokens are valid"));
        }
        let (view, now) = (self.service.feed.read(), self.service.feed.credential_time());
        let may_read = |it: &&TokenRecord| it.grant.has(&Right::Page) && it.grant.selector.is_none();
        let tokens = self.home_tokens.all(&view.objects).filter(may_read);
        let valid = tokens.filter(|it| self.home_tokens.state(it, &view.objects, now) == TokenState::Valid);
        let keys = |it: &TokenRecord| {
            [&it.verifier, &it.page_verifier]
                .map(|verifier| Viewer { verifier: verifier.clone(), expires: it.expires })
        };
        Ok(valid.flat_map(keys).collect())
    }

    /// For `status`, until the token of an earlier release is revoked.
    pub fn shared_token_warning(&self) -> Option<String> {
        let was_shared = self.home_tokens.tokens.iter().any(|it| it.grant.role == CallerRole::Shared);
        (was_shared && self.service.feed.read().objects.token(SHARED_TOKEN).is_none()).then(|| {
            format!(
                "every machine that ever joined has had the token from before the upgrade; give people their own \
                 with `ebb token create`, then run `ebb token revoke {SHARED_TOKEN}`"
            )
        })
    }

    /// It opens no more than the caller's token, and for no longer.
    pub fn page_key(&self) -> Result<String> {
        match self.caller {
            Caller::Bearer(token) => Ok(self.home_tokens.key.page_key(token)),
            _ if self.service.feed.read().objects.token(VIEWER_KEY).is_none() => {
                Ok(self.home_tokens.viewer_key.clone())
            }
            _ => Err(Error::refused(format!(
                "{VIEWER_KEY} was revoked; run `ebb ui` in a home that `ebb connect` has given a token"
            ))),
        }
    }
}
