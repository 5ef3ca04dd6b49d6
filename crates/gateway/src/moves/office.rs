//! How a local gateway takes part in the [notes of watches](super::notes), though nothing can connect to it.
//!
//! It keeps a line to each of two members, its *post offices*. They sign its letters and send them as their own, so holders
//! need know nothing of it. Whoever has a letter for it sends that to both offices. An office lets a guest speak only for the
//! gateways of its own token, and only to those that it has reason to.

use std::collections::BTreeMap;
use std::net::{Ipv6Addr, SocketAddr};

use ebb_protocol::Time;
use ebb_protocol::guests::TokenId;
use serde::{Deserialize, Serialize};

use super::notes::{ANSWERS_LAST, Note, NoteMessage};
use super::{Letter, Message, REMEMBERED_FOR};
use crate::ranking::Candidate;

/// Of multicast addresses within one interface. An earlier release dials them, and its kernel refuses at once.
const PREFIX: u128 = 0xff01_0ebb;
/// No [`Notes`](super::notes::Notes) numbers a round this high.
const FIRST_NUMBER: u64 = 1 << 63;
/// Of the letters that await answers.
const MOST_OPEN: usize = 1 << 18;

/// Stands for every local gateway.
pub const ALL_GUESTS: SocketAddr = guest_address(TokenId(0), 0);

/// What a local gateway's process goes by in letters and notes.
pub const fn guest_address(token: TokenId, process: u32) -> SocketAddr {
    let ip = Ipv6Addr::from_bits(PREFIX << 96 | (token.0 as u128) << 32 | process as u128);
    SocketAddr::new(std::net::IpAddr::V6(ip), 1)
}

/// `None` unless it is a local gateway's.
pub fn token_at(address: SocketAddr) -> Option<TokenId> {
    let SocketAddr::V6(address) = address else { return None };
    let bits = address.ip().to_bits();
    (bits >> 96 == PREFIX).then_some(TokenId((bits >> 32) as u64))
}

/// What passes on a line between a local gateway and an office.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mail {
    /// With the gateway at its far end.
    Letter(SocketAddr, NoteMessage),
    /// From the office: the gateways among which holders are chosen.
    Ranking { candidates: Vec<Candidate>, is_cut_off: bool },
    /// From the local gateway, which is alive.
    Beat,
}

/// What an office is to do with a letter.
#[derive(Debug, PartialEq, Eq)]
pub enum Delivery {
    ToGuest(SocketAddr, Mail),
    ToGateway(Letter),
}

/// A guest's letter that has gone out under a number of the office's.
struct Sent {
    guest: SocketAddr,
    number: u64,
    to: SocketAddr,
    until: Time,
}

pub struct Office {
    myself: SocketAddr,
    last_number: u64,
    sent: BTreeMap<u64, Sent>,
    /// Until when a guest may answer a gateway's letter of some number.
    asked: BTreeMap<(SocketAddr, SocketAddr, u64), Time>,
    /// Until when guests may write to each holder or author that they have been told of.
    known: BTreeMap<SocketAddr, Time>,
    pruned_at: Time,
}

impl Office {
    /// `first_number` must be random.
    pub fn new(myself: SocketAddr, first_number: u32) -> Self {
        let (sent, asked, known) = Default::default();
        let last_number = FIRST_NUMBER | u64::from(first_number) << 24;
        Self { myself, last_number, sent, asked, known, pruned_at: Time::ZERO }
    }

    /// Due before a guest is told of these gateways, and now and then afterwards.
    pub fn introduce(&mut self, gateways: impl IntoIterator<Item = SocketAddr>, now: Time) {
        self.known.extend(gateways.into_iter().map(|it| (it, now + REMEMBERED_FOR)));
    }

    /// Returns whether there is room for another open letter.
    fn prune(&mut self, now: Time) -> bool {
        if now >= self.pruned_at + ANSWERS_LAST {
            self.pruned_at = now;
            self.sent.retain(|_, sent| now < sent.until);
            self.asked.retain(|_, until| now < *until);
            self.known.retain(|_, until| now < *until);
        }
        self.sent.len() + self.asked.len() < MOST_OPEN
    }

    /// `None` if the guest may not send that.
    pub fn take_from_guest(
        &mut self,
        guest: SocketAddr,
        (to, mut message): (SocketAddr, NoteMessage),
        now: Time,
    ) -> Option<Delivery> {
        let is_its_own =
            |note: &Note| note.is_for_any_address() && token_at(note.gateway()) == token_at(guest);
        let (is_to_a_guest, mut from) = (token_at(to).is_some(), guest);
        match &mut message {
            NoteMessage::Keep { notes, .. }
                if is_to_a_guest || notes.is_empty() || !notes.iter().all(is_its_own) =>
            {
                return None;
            }
            NoteMessage::Ask { caller, .. } if !caller.is_anywhere() || to == ALL_GUESTS => return None,
            NoteMessage::Ask { .. } if is_to_a_guest => return self.ask_guest(guest, to, message, now),
            NoteMessage::Keep { number, .. } | NoteMessage::Ask { number, .. } => {
                (self.prune(now) && self.known.contains_key(&to)).then_some(())?;
                self.last_number += 1;
                let number = std::mem::replace(number, self.last_number);
                self.sent.insert(self.last_number, Sent { guest, number, to, until: now + ANSWERS_LAST });
                from = self.myself;
            }
            NoteMessage::LeftKeys { number, .. } => _ = self.asked.get(&(guest, to, *number))?,
            NoteMessage::Answer { number, notes, reports, .. } => {
                self.asked.remove(&(guest, to, *number))?;
                notes.retain(is_its_own);
                reports.clear();
            }
        }
        Some(match is_to_a_guest {
            true => Delivery::ToGuest(to, Mail::Letter(guest, message)),
            false => Delivery::ToGateway(Letter { from, to, message: Message::Notes(message) }),
        })
    }

    fn ask_guest(
        &mut self,
        from: SocketAddr,
        to: SocketAddr,
        ask: NoteMessage,
        now: Time,
    ) -> Option<Delivery> {
        self.prune(now).then_some(())?;
        self.asked.insert((to, from, ask.number()), now + ANSWERS_LAST);
        Some(Delivery::ToGuest(to, Mail::Letter(from, ask)))
    }

    /// Whether a letter that has come is for some guest, and not for the office's own gateway.
    pub fn is_for_a_guest(letter: &Letter) -> bool {
        match &letter.message {
            Message::Notes(answer @ (NoteMessage::Answer { .. } | NoteMessage::LeftKeys { .. })) => {
                answer.number() >= FIRST_NUMBER
            }
            _ => token_at(letter.to).is_some(),
        }
    }

    pub fn take_for_guest(&mut self, Letter { from, to, message }: Letter, now: Time) -> Option<Delivery> {
        let Message::Notes(mut message) = message else { return None };
        let guest = match &mut message {
            NoteMessage::Ask { .. } => return self.ask_guest(from, to, message, now),
            NoteMessage::Keep { notes, .. } => Some(ALL_GUESTS).filter(|_| notes.is_empty())?,
            NoteMessage::LeftKeys { number, .. } | NoteMessage::Answer { number, .. } => {
                let sent = self.sent.get(number).filter(|sent| sent.to == from)?;
                *number = sent.number;
                sent.guest
            }
        };
        if let NoteMessage::Answer { notes, .. } = &message {
            self.introduce(notes.iter().map(Note::gateway).filter(|it| token_at(*it).is_none()), now);
        }
        Some(Delivery::ToGuest(guest, Mail::Letter(from, message)))
    }
}

#[cfg(test)]
ebb_pins::pin! { postcard: Mail; }
