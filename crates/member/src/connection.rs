//! One client's replies, put back in the order of its requests.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use ebb_protocol::Time;
use ebb_protocol::operation::Outcome;
use ebb_resp::{Protocol, Reply};

/// Reading pauses at these many unanswered requests, or bytes of them.
const WINDOW: usize = 1024;
const WINDOW_BYTES: usize = 8 << 20;
/// Some clients send a whole pipeline before they read, so unread replies get far more room.
const UNREAD_BYTES: usize = 256 << 20;
/// How long a pipeline may go on arriving before its sender has seen a refusal.
const REFUSAL_LAG: Duration = Duration::from_millis(100);

pub enum Answer {
    Encoded(Bytes),
    Outcome(Outcome<Reply>, Protocol),
}

#[derive(Default)]
pub struct Connection {
    /// Encoded, and ready for the socket.
    pub output: BytesMut,
    /// A place for each request whose reply isn't in `output` yet, with the memory that it ties up.
    places: VecDeque<(Option<Answer>, usize)>,
    first_place: u64,
    weight: usize,
    /// Slots on which a request was refused while the client had more on the way.
    refused: VecDeque<(u16, Time)>,
}

impl Connection {
    pub fn is_answered(&self) -> bool {
        self.places.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.places.len() < WINDOW && self.weight < WINDOW_BYTES && self.output.len() < UNREAD_BYTES
    }

    pub fn next_place(&self) -> u64 {
        self.first_place + self.places.len() as u64
    }

    pub fn reserve_place(&mut self, weight: usize) {
        self.places.push_back((None, weight));
        self.weight += weight;
    }

    pub fn answer_next(&mut self, answer: Answer) {
        let place = self.next_place();
        self.reserve_place(0);
        self.answer(place, answer);
    }

    /// Returns the weight that the place had.
    pub fn answer(&mut self, place: u64, answer: Answer) -> usize {
        let (held, weight) = &mut self.places[(place - self.first_place) as usize];
        *held = Some(answer);
        let weight = *weight;
        while let Some((Some(answer), weight)) = self.places.pop_front_if(|(answer, _)| answer.is_some()) {
            match answer {
                Answer::Encoded(bytes) => self.output.extend_from_slice(&bytes),
                Answer::Outcome(outcome, protocol) => ebb_resp::encode(&outcome, protocol, &mut self.output),
            }
            self.first_place += 1;
            self.weight -= weight;
        }
        weight
    }

    pub fn note_refusal(&mut self, slot: u16, now: Time) {
        self.refused.push_back((slot, now));
        self.expire_refusals(now);
    }

    /// Whether running a request now would put it ahead of an earlier one that the client has yet to retry.
    pub fn would_overtake(&mut self, slot: u16, now: Time) -> bool {
        self.expire_refusals(now);
        self.refused.iter().any(|&(refused, _)| refused == slot)
    }

    /// The client has paused for its replies, so what it sends next is sent knowing them.
    pub fn note_pause(&mut self) {
        self.refused.clear();
    }

    fn expire_refusals(&mut self, now: Time) {
        while self.refused.pop_front_if(|(_, at)| now.saturating_sub(*at) > REFUSAL_LAG).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text(reply: &'static str) -> Answer {
        Answer::Encoded(Bytes::from_static(reply.as_bytes()))
    }

    #[test]
    fn replies_leave_in_request_order() {
        let mut connection = Connection::default();
        connection.reserve_place(10);
        connection.reserve_place(WINDOW_BYTES);
        connection.answer_next(text("c"));
        connection.answer(1, text("b"));
        assert!(connection.output.is_empty() && !connection.has_room());
        connection.answer(0, text("a"));
        assert_eq!(connection.output, "abc");
        assert!(connection.is_answered() && connection.has_room());
    }

    #[test]
    fn a_pipeline_does_not_overtake_its_own_refused_request() {
        let mut connection = Connection::default();
        connection.note_refusal(7, Time::ZERO);
        assert!(connection.would_overtake(7, Time::ZERO) && !connection.would_overtake(8, Time::ZERO));
        connection.note_pause();
        assert!(!connection.would_overtake(7, Time::ZERO));
    }
}
