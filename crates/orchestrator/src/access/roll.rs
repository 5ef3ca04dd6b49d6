//! The local gateways that a change must reach.
//!
//! They have no object in the store, so a leader knows them only from their calls. The tokens in force say which of those
//! count, and whether others may be running that have yet to call.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use ebb_protocol::format::Format;
use ebb_protocol::guests::TokenId;
use ebb_protocol::users::{Users, Verifier};

/// Nothing waits for a gateway that has been silent for this long, since it may have ended.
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
    /// The token and the version of the users of each that has fallen silent.
    silent: BTreeMap<String, (TokenId, u64)>,
}

impl Roll {
    pub fn new(began: Instant) -> Roll {
        Roll { began, new_tokens: BTreeSet::new(), heard: BTreeMap::new(), silent: BTreeMap::new() }
    }

    pub fn note_new_token(&mut self, token: TokenId) {
        self.new_tokens.insert(token);
    }

    pub fn note(&mut self, name: String, gateway: LocalGateway, now: Instant) {
        if self.heard.len() >= MOST_GATEWAYS {
            self.set_silent_apart(now);
        }
        if self.heard.len() < MOST_GATEWAYS || self.heard.contains_key(&name) {
            self.silent.remove(&name);
            self.heard.insert(name, (now, gateway));
        }
    }

    fn set_silent_apart(&mut self, now: Instant) {
        for (name, (_, gateway)) in self.heard.extract_if(.., |_, (at, _)| now >= *at + SILENCE) {
            if self.silent.len() < MOST_GATEWAYS {
                self.silent.insert(name, (gateway.token, gateway.users));
            }
        }
    }

    /// Those that are not silent, and whose tokens this cluster's users list.
    pub fn of(&mut self, users: &Users, now: Instant) -> BTreeMap<String, LocalGateway> {
        self.set_silent_apart(now);
        let in_force = BTreeSet::from_iter(users.gateway_tokens.values().map(|token| token.id));
        let counted = self.heard.iter().filter(|(_, (_, it))| in_force.contains(&it.token));
        counted.map(|(name, (_, it))| (name.clone(), it.clone())).collect()
    }

    /// The silent ones that may serve earlier users than these. `TOKEN@*` stands for any that only an earlier leader heard,
    /// if this one has heard none with that token.
    pub fn silent_behind(&mut self, users: &Users, now: Instant) -> BTreeSet<String> {
        self.set_silent_apart(now);
        let heard = self.heard.values().map(|(_, it)| it.token);
        let known = BTreeSet::from_iter(heard.chain(self.silent.values().map(|(token, _)| *token)));
        let is_unheard = |id| !known.contains(id) && !self.new_tokens.contains(id);
        let unheard = users.gateway_tokens.iter().filter(|(_, it)| is_unheard(&it.id));
        let in_force = BTreeSet::from_iter(users.gateway_tokens.values().map(|token| token.id));
        let behind =
            self.silent.iter().filter(|(_, (id, saved))| in_force.contains(id) && *saved < users.version);
        behind.map(|(name, _)| name.clone()).chain(unheard.map(|(name, _)| format!("{name}@*"))).collect()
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
    fn a_silent_gateway_is_named_while_it_lacks_the_users_and_its_token_lasts() {
        let (now, changed) = (Instant::now(), |id| Users { version: 2, ..listing(id) });
        let mut roll = Roll::new(now);
        roll.note_new_token(TokenId(2));
        let named = |roll: &mut Roll, users| Vec::from_iter(roll.silent_behind(&users, now + SILENCE));
        assert_eq!(named(&mut roll, changed(1)), ["app@*"]);
        let gateway = LocalGateway { token: TokenId(1), users: 1, authorities: None, newest_format: None };
        roll.note("app@machine".into(), gateway.clone(), now);
        assert_eq!(named(&mut roll, changed(1)), ["app@machine"]);
        assert!(named(&mut roll, changed(2)).is_empty());
        roll.note("app@machine".into(), gateway, now + SILENCE);
        assert!(named(&mut roll, changed(1)).is_empty());
    }

    #[test]
    fn a_new_leader_waits_only_for_the_gateways_of_earlier_tokens() {
        let now = Instant::now();
        let mut roll = Roll::new(now);
        roll.note_new_token(TokenId(2));
        let lists = [listing(1), listing(2), Users::default()];
        assert_eq!(lists.each_ref().map(|users| roll.is_complete(users, now)), [false, true, true]);
        assert!(roll.is_complete(&lists[0], now + SILENCE));
    }
}
