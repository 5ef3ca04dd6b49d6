//! All requests with one token of `ONCE` get one reply, for as long as its window lasts.

use std::collections::BTreeMap;

use bytes::Buf;
use ebb_gateway::forward::Reply;
use ebb_protocol::Time;
use ebb_protocol::token::Token;

use crate::clients::Seen;
use crate::verdict::require;
use crate::world::World;

const TOKEN_MILLIS: u64 = 250;

pub type FirstReplies = BTreeMap<Token, u64>;

/// No request has this token before that time.
pub fn token_of(time: Time) -> u64 {
    time.as_millis() as u64 / TOKEN_MILLIS
}

impl World {
    pub fn check_token(&mut self, reply: &Reply) {
        let Reply::Done(reply) = reply else { return };
        let Some((token, count)) = Seen::decode(reply).and_then(|seen| seen.counted) else { return };
        let earliest_use = Time::from_millis((&token.name[..]).get_u64() * TOKEN_MILLIS);
        let is_open = self.env.now < earliest_use + self.scenario.spec.once_window().0;
        if is_open && !self.checks.history.has_started_over() {
            let first = *self.checks.first_replies.entry(token).or_insert(count);
            require!(Linearizable, first == count, "{token:?} counted as {first} and again as {count}");
        }
    }
}
