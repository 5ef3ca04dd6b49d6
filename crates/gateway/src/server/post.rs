//! A service's [`Moves`], which all its event loops share, and the signing of its letters.
//!
//! An emptied host has no member, so letters come in at the clients' port. They change other clients' maps, so each is
//! signed with the cluster's peer key.

pub mod division;
pub mod lines;
pub mod notes;
mod office;
pub mod scripts;

use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use bytes::Bytes;
use ebb_protocol::Time;
use ring::hmac;
use tokio::sync::Notify;
use tokio::time::timeout;

use self::lines::Lines;
use self::notes::Queues;
use self::office::Counter;
use crate::moves::{Errands, Letter, Moves, Office};

pub struct Post {
    key: hmac::Key,
    /// It lets a gateway deliver letters, and do nothing else.
    pub password: String,
    started: Instant,
    /// With when the next step will be taken.
    moves: Mutex<(Moves, Time)>,
    has_work: Notify,
    pub was_divided: Notify,
    pub queues: Queues,
    /// A member's.
    counter: Counter,
    /// A local gateway's.
    lines: Lines,
}

impl Post {
    pub fn new(moves: Moves, peer_key: &str) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, format!("letter 1 {peer_key}").as_bytes());
        let password = ebb_protocol::users::Verifier::of(format!("login 1 {peer_key}")).as_str().into();
        Self {
            key,
            password,
            started: Instant::now(),
            queues: Queues::default(),
            counter: Counter::new(moves.myself),
            lines: Lines::default(),
            moves: Mutex::new((moves, Time::MAX)),
            has_work: Notify::new(),
            was_divided: Notify::new(),
        }
    }

    fn now(&self) -> Time {
        self.started.elapsed()
    }

    fn locked<T>(&self, act: impl FnOnce(&mut Moves, &mut Time, Time) -> T) -> T {
        let (moves, due) = &mut *self.moves.lock().unwrap_or_else(PoisonError::into_inner);
        let now = self.now();
        let outcome = act(moves, due, now);
        if let Some(sooner) = moves.next_step(now).map(|wait| now + wait).filter(|at| at < due) {
            *due = sooner;
            self.has_work.notify_one();
        }
        outcome
    }

    pub fn moves<T>(&self, act: impl FnOnce(&mut Moves, Time) -> T) -> T {
        self.locked(|moves, _, now| act(moves, now))
    }

    pub async fn next_errands(&self) -> Errands {
        while let Some(wait) = self.locked(|_, due, now| due.checked_sub(now)) {
            let _ = timeout(wait, self.has_work.notified()).await;
        }
        self.locked(|moves, due, now| {
            *due = Time::MAX;
            moves.step(now)
        })
    }

    /// The command that carries it.
    pub fn sign(&self, letter: &Letter) -> Bytes {
        let text = letter.encode();
        ebb_resp::command(&[b"CLIENT", &b"LETTER"[..], &text, hmac::sign(&self.key, &text).as_ref()])
    }

    /// Returns whether it was rightly signed.
    pub fn receive(&self, text: &[u8], signature: &[u8]) -> bool {
        let signed = hmac::verify(&self.key, text, signature).ok().and_then(|()| Letter::decode(text));
        signed.map(|letter| self.sort(letter)).is_some()
    }

    fn sort(&self, letter: Letter) {
        if Office::is_for_a_guest(&letter) {
            self.counter.take(letter, self.now())
        } else {
            self.take(letter)
        }
    }

    fn take(&self, letter: Letter) {
        self.moves(|moves, now| moves.receive(letter, now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::moves::{Message, Tie};

    #[test]
    fn only_a_letter_that_a_peer_signed_counts() {
        let (client, from, to) =
            (std::net::IpAddr::from([10, 0, 0, 1]), ([10, 0, 0, 2], 1).into(), ([10, 0, 0, 3], 1).into());
        let [post, other] =
            ["key", "password"].map(|key| Post::new(Moves::new(to, true, 0, Default::default()), key));
        let [text, other_text] = [Tie::Serving, Tie::Done].map(|tie| {
            Letter {
                from,
                to,
                message: Message::Introduction { client, tie, successor: None, makes_no_stopovers: false },
            }
            .encode()
        });
        let known = || post.moves(|moves, now| moves.predecessors(client, now));
        for wrong in
            [hmac::sign(&other.key, &text).as_ref(), hmac::sign(&post.key, &other_text).as_ref(), b""]
        {
            assert!(!post.receive(&text, wrong) && known().is_empty());
        }
        assert!(post.receive(&text, hmac::sign(&post.key, &text).as_ref()));
        assert_eq!(known(), [(from, Tie::Serving)].into());
    }
}
