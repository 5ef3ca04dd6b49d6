//! Which of redis-py's two clients is connecting.
//!
//! They send the same bytes, but the asyncio one waits for the reply to `CLIENT MAINT_NOTIFICATIONS`, and the blocking
//! one doesn't. So that reply is kept back for a moment. A request that comes meanwhile shows the blocking client, and
//! without one the gateway assumes the other, which is safe for both.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::Time;
use ebb_resp::{Session, Step};

use super::replies::Replies;
use crate::forward::Tag;

/// A blocking client in a busy thread needs over 25 ms.
const KEPT_BACK: Duration = Duration::from_millis(80);
/// A busy asyncio client opens more connections while it waits, and fails at 100.
const MOST_KEPT_BACK: usize = 32;

/// Each reply that is kept back holds a clone, which counts them.
pub type KeptReplies = Arc<()>;

#[derive(Default)]
pub enum Greeting {
    #[default]
    Unseen,
    Unanswered(Tag, Bytes, #[expect(dead_code, reason = "it is only counted")] KeptReplies, Time),
    Awaited,
    Pipelined,
}

impl Greeting {
    pub fn is_pipelined(&self) -> bool {
        matches!(self, Self::Pipelined)
    }

    pub fn is_kept_back(&self) -> bool {
        matches!(self, Self::Unanswered(..))
    }

    pub fn is_awaited(&self) -> bool {
        matches!(self, Self::Unanswered(..) | Self::Awaited)
    }

    /// Takes note of each request's step, and returns it unless its reply is kept back.
    pub fn pass(
        &mut self,
        step: Step,
        session: &Session,
        has_awaited_login: bool,
        (replies, kept): (&mut Replies, &KeptReplies),
        now: Time,
    ) -> Option<Step> {
        match step {
            Step::Reply(reply) if matches!(self, Self::Unseen) && session.has_asked_for_notices() => {
                // node-redis sends it along with its login.
                if !has_awaited_login || Arc::strong_count(kept) > MOST_KEPT_BACK {
                    *self = if has_awaited_login { Self::Awaited } else { Self::Pipelined };
                    return Some(Step::Reply(reply));
                }
                *self = Self::Unanswered(replies.reserve(0, false), reply, kept.clone(), now + KEPT_BACK);
                None
            }
            step => {
                self.answer(Self::Pipelined, replies);
                Some(step)
            }
        }
    }

    /// Returns when to look again.
    pub fn review(&mut self, replies: &mut Replies, now: Time) -> Option<Time> {
        let Self::Unanswered(.., until) = *self else { return None };
        if until <= now {
            self.answer(Self::Awaited, replies);
        }
        (until > now).then_some(until)
    }

    fn answer(&mut self, verdict: Self, replies: &mut Replies) {
        if let Self::Unanswered(tag, reply, ..) = self {
            replies.fill(*tag, std::mem::take(reply));
            *self = verdict;
        }
    }
}
