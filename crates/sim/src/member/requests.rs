//! A member's end of the gateways' links.

use std::rc::Rc;

use ebb_gateway::wire::{Answer, Forward, Verdict};
use ebb_member::core::{Guest, LinkId};
use ebb_protocol::MemberId;
use ebb_protocol::guests::{GuestKeys, Rights};

use super::Input;
use crate::clients::{Access, Seen};
use crate::faults::Moment;
use crate::verdict::require;
use crate::world::World;

/// Of a request having to wait for the disk.
const COLD: f64 = 0.05;

#[derive(Debug)]
pub enum LinkInput {
    /// With a token that is kept until it is answered.
    Request(Box<Forward<Access>>, Rc<()>),
    ReadsDone,
    Closed,
}

impl World {
    pub(super) fn take_from_link(&mut self, id: MemberId, link: LinkId, input: LinkInput) {
        let guest = self.gateways.token_on(link);
        let (process, env) = self.running(id);
        match input {
            LinkInput::Request(forward, token) => {
                // The read that misses may be any of a script's.
                let (chance, reads) = if env.conditions.runs_scripts { (8.0 * COLD, 24) } else { (COLD, 2) };
                let (copy, is_cold) = (forward.id, env.chance(chance));
                if is_cold {
                    let read = env.up_to(env.conditions.sync);
                    process.node.store_mut().miss_after(copy.request % reads);
                    env.remind(process.id, read, Input::Gateway(link, LinkInput::ReadsDone));
                }
                process.owed.insert((link, copy.request, copy.copy), Some(token));
                // Answers leave at once here, and the member counts them as unsent until it is told so.
                process.node.note_unsent(link, 0);
                match guest.map(|token| Guest::new(GuestKeys::new("key"), token)) {
                    Some(mut guest) => {
                        let taken = process.node.take_from_guest(link, (&mut guest, Rights::Write), *forward);
                        require!(Invariant, taken.is_ok(), "member {id} calls {copy:?} malformed");
                    }
                    None => process.node.take(link, *forward),
                }
            }
            LinkInput::ReadsDone => process.node.store_mut().finish_reads(),
            LinkInput::Closed => {
                process.node.link_closed(link);
                let owed = process.owed.iter_mut().filter(|((owed_on, ..), _)| *owed_on == link);
                owed.for_each(|(_, token)| *token = None);
            }
        }
    }

    pub(super) fn give_answer(&mut self, id: MemberId, link: LinkId, answer: Answer) {
        let owed = self.running(id).0.owed.remove(&(link, answer.id.request, answer.id.copy));
        require!(Invariant, owed.is_some(), "member {id} answers {:?} twice", answer.id);
        let reply = match &answer.verdict {
            Verdict::Done(reply) => Some(reply),
            Verdict::AsPreviewed(digest) => self.gateways.previews.get(digest),
            Verdict::Preview { reply, digest } => {
                self.gateways.previews.insert(*digest, reply.clone());
                None
            }
            _ => None,
        };
        if let Some(reply) = reply
            && let Some(seen @ Seen { wrote, cookie, .. }) = Seen::decode(reply)
        {
            self.checks.history.note_answer(seen);
            if wrote {
                self.checks.logs.answered(cookie, Some(id));
                self.notice(Moment::WriteAcknowledged, id);
            }
        }
        self.answer_on(link, Some(answer));
    }
}
