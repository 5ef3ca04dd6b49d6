//! The local gateways that a change must reach.
//!
//! They have no object in the store, so a leader knows them only from their calls. The tokens in force say which of those
//! count, and whether others may be running that have yet to call.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use ebb_protocol::format::Format;
use ebb_protocol::guests::TokenId;
use ebb_protocol::users::{Users, Verifier};

/// A gateway that has been silent for this long is taken to have ended.
const SILENCE: Duration = Duration::from_secs(10);
/// Gateways name themselves, so there could be any number.
const MOST_GATEWAYS: usize = 100_000;

/// What a local gateway last said of itself.
#[derive(Clone)]
pub struct LocalGateway {
    pub token: TokenId,
    /// The version of the users that it has saved.
    pub users: u64,
    /// A hash of the authorities that it trusts, if it has told.
    pub authorities: Option<Verifier>,
    pub newest_format: Option<Format>,
}

pub struct Roll {
    began: Instant,
    /// No earlier leader can have had a call with one of these.
    new_tokens: BTreeSet<TokenId>,
    heard: BTreeMap<String, (Instant, LocalGateway)>,
}

impl Roll {
    pub fn new(began: Instant) -> Roll {
        Roll { began, new_tokens: BTreeSet::new(), heard: BTreeMap::new() }
    }

    pub fn note_new_token(&mut self, token: TokenId, now: Instant) {
        if now < self.began + SILENCE {
            self.new_tokens.insert(token);
        }
    }

    pub fn note(&mut self, name: String, gateway: LocalGateway, now: Instant) {
        if self.heard.len() >= MOST_GATEWAYS {
            self.forget_silent(now);
        }
        if self.heard.len() < MOST_GATEWAYS || self.heard.contains_key(&name) {
            self.heard.insert(name, (now, gateway));
        }
    }

    fn forget_silent(&mut self, now: Instant) {
        self.heard.retain(|_, (at, _)| now < *at + SILENCE);
    }

    /// Those that are not silent, and whose tokens this cluster's users list.
    pub fn of(&mut self, users: &Users, now: Instant) -> BTreeMap<String, LocalGateway> {
        self.forget_silent(now);
        let in_force = BTreeSet::from_iter(users.gateway_tokens.values().map(|token| token.id));
        let counted = self.heard.iter().filter(|(_, (_, it))| in_force.contains(&it.token));
        counted.map(|(name, (_, it))| (name.clone(), it.clone())).collect()
    }

    /// False while a gateway of this cluster may have called the last leader, and not yet this one.
    pub fn is_complete(&self, users: &Users, now: Instant) -> bool {
        now >= self.began + SILENCE
            || users.gateway_tokens.values().all(|it| self.new_tokens.contains(&it.id))
    }
}

#[cfg(test)]
mod tests {
    use ebb_protocol::guests::GatewayToken;

    use super::*;

    fn listing(id: u64) -> Users {
        let token = GatewayToken { id: TokenId(id), users: BTreeSet::new(), expires: None };
        Users { gateway_tokens: BTreeMap::from([("app".into(), token)]).into(), ..Users::default() }
    }

    #[test]
    fn a_gateway_counts_until_its_token_ends_or_it_falls_silent() {
        let now = Instant::now();
        let mut roll = Roll::new(now);
        let gateway = LocalGateway { token: TokenId(1), users: 1, authorities: None, newest_format: None };
        roll.note("app@machine".into(), gateway, now);
        let (in_force, revoked, made_again) = (listing(1), Users::default(), listing(2));
        assert_eq!([&in_force, &revoked, &made_again].map(|users| roll.of(users, now).len()), [1, 0, 0]);
        assert!(roll.of(&in_force, now + SILENCE).is_empty());
    }

    #[test]
    fn a_new_leader_waits_only_for_the_gateways_of_earlier_tokens() {
        let now = Instant::now();
        let mut roll = Roll::new(now);
        roll.note_new_token(TokenId(2), now);
        let lists = [listing(1), listing(2), Users::default()];
        assert_eq!(lists.each_ref().map(|users| roll.is_complete(users, now)), [false, true, true]);
        assert!(roll.is_complete(&lists[0], now + SILENCE));
    }
}
