//! What a member believes of a [guest](ebb_protocol::guests)'s request.
//!
//! A host's gateway is trusted with numbers that others depend on: a session's id and generation, the member's clock and
//! its serials. A guest's are confined, so that a wrong one gives no other gateway's client a wrong answer or a refusal.

use std::num::NonZero;
use std::time::Duration;

use bytes::Bytes;
use ebb_gateway::wire::{Forward, Verdict};
use ebb_protocol::guests::{GuestKeys, Rights, TokenId};
use ebb_protocol::operation::{RENEWAL_SECONDS, Turn};

use super::{Command, Core, LinkId, MemberStore};

const NO_PERMISSION: &[u8] = b"-NOPERM no user of this gateway's token may write\r\n";
/// How far a generation may be ahead of the time of day. A slot takes only a seat that is much further behind for unused.
const MOST_SECONDS_AHEAD: u64 = RENEWAL_SECONDS;
/// Both are far above any gateway's, and within what a deduplication record's row can hold.
const HIGHEST_NUMBER: u64 = 1 << 60;
const MOST_OPEN: u64 = 1 << 22;

/// The sender on one link.
pub struct Guest {
    keys: GuestKeys,
    token: TokenId,
    /// The id that it last claimed, and the one that shards keep for it.
    session: Option<(u64, u64)>,
}

/// No gateway that Ebb built sends such a request.
#[derive(Debug, PartialEq, Eq)]
pub struct Malformed;

impl Guest {
    pub fn new(keys: GuestKeys, token: TokenId) -> Self {
        Self { keys, token, session: None }
    }

    fn bind(&mut self, claimed: u64) -> u64 {
        self.session.take_if(|(last, _)| *last != claimed);
        self.session.get_or_insert_with(|| (claimed, self.keys.session_of(self.token, claimed))).1
    }
}

impl<S: MemberStore, C: Command> Core<S, C> {
    /// Like [`Self::take`], for a guest that has these rights now.
    pub fn take_from_guest(
        &mut self,
        link: LinkId,
        (guest, rights): (&mut Guest, Rights),
        mut forward: Forward<C>,
    ) -> Result<(), Malformed> {
        let (Forward { stamp, operation, .. }, now) = (&mut forward, self.node.now());
        let is_too_far = |turn: Turn| {
            turn.number > HIGHEST_NUMBER || turn.number.saturating_sub(turn.oldest_open) > MOST_OPEN
        };
        if stamp.turn.is_some_and(is_too_far) || operation.as_mut().is_some_and(|it| !it.vet()) {
            return Err(Malformed);
        }
        stamp.session.id = guest.bind(stamp.session.id);
        self.admission.clock.set(now);
        if let Some(Turn { lifetime, serials, highest_generation, .. }) = &mut stamp.turn {
            // A member's process reads its clocks as it starts, before it can lead a shard.
            *highest_generation =
                self.node.time_of_day().and_then(|now| NonZero::new(now.as_secs() + MOST_SECONDS_AHEAD));
            // If the member's clock has stood still, only a host can say so for everybody.
            let ahead = lifetime.sent.saturating_sub(self.admission.clock.now());
            lifetime.sent -= ahead;
            lifetime.expires = lifetime.expires.saturating_sub(ahead);
            serials.arrived = serials.arrived.min(self.admission.clock.last_serial());
        }
        // Any numbered request leaves a dedup record.
        if rights == Rights::Read && (stamp.turn.is_some() || operation.as_ref().is_some_and(C::may_write)) {
            let verdict = match stamp.turn {
                Some(Turn { is_repeat: true, .. }) => Verdict::Uncertain,
                _ => Verdict::Done(Bytes::from_static(NO_PERMISSION)),
            };
            self.admission.give(link, forward.id, 0, Duration::ZERO, verdict);
        } else {
            self.take(link, forward);
        }
        Ok(())
    }
}
