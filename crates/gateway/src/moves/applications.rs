//! How a gateway gets [tickets](super::tickets) for the requests that it is about to redirect.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ebb_protocol::Time;
use serde::{Deserialize, Serialize};

use super::barriers::REPEAT_EVERY;
use super::letter::{Caller, Message};
use super::recent_keys::Footprint;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redirected {
    pub digest: u64,
    pub footprint: Footprint,
}

/// What can become of equal writes on their way from one connection. The successor knows them only by their words.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum EqualWrites {
    /// A new call can take the first one's ticket, and that one the second's. So all but the first get void tickets.
    #[default]
    MayShift,
    /// Only the first is redirected. The others get tickets too, since they come along if they are of its pipeline.
    MaySwap,
    KeepTheirOrder,
}

/// What the successor is to [fence](super::fences), by what the client did at its old gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubted {
    #[default]
    Nothing,
    /// It sends ahead of its replies, so a new call may pass for a redirected one.
    EqualRequests,
    /// It never fell silent, so this may be the rest of a pipeline, which some libraries send again whole.
    AllWrites,
    /// The same, but the replies to its later requests are held back. So a prompt resend shows that it is a stream.
    AllWritesUnlessResent,
}

/// A request that was redirected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redirect {
    pub caller: Caller,
    pub connection: u64,
    pub digest: u64,
    /// Later requests are about to run at the old gateway, so no redirected one of its connection may start any more.
    pub is_withdrawn: bool,
}

/// For requests of one connection, in their order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    pub caller: Caller,
    pub connection: u64,
    /// Of the move.
    pub age: Duration,
    /// The move counts from when its connection logged in. With no requests, that is now.
    pub counts_from_login: bool,
    pub is_for_a_stopover: bool,
    /// Its client may have sent earlier and later calls to other nodes.
    pub may_be_scattered: bool,
    pub equal_writes: EqualWrites,
    /// Refusals haven't moved its client. So a request that can't run gets a void ticket, and is refused after its redirect.
    pub must_move: bool,
    pub requests: Vec<Redirected>,
    /// Only [`Message::ApplyInDoubt`] carries it.
    #[serde(skip)]
    pub doubted: Doubted,
}

impl Application {
    /// One with no requests asks whether the caller is served there.
    pub fn question(caller: Caller) -> Self {
        let (connection, age, is_for_a_stopover, equal_writes, must_move, requests) = Default::default();
        Self {
            caller,
            connection,
            age,
            counts_from_login: false,
            may_be_scattered: false,
            is_for_a_stopover,
            equal_writes,
            must_move,
            requests,
            doubted: Doubted::Nothing,
        }
    }
}

/// Which of the requests have tickets. An application is repeated for as long as its connection keeps this.
pub type Answer = Arc<OnceLock<Vec<bool>>>;

enum Question {
    Tickets(Application),
    HasCome(Redirect),
}

struct Open {
    to: SocketAddr,
    question: Question,
    answer: Answer,
    made_at: Time,
    send_at: Time,
}

pub struct Applications {
    last_number: u64,
    open: BTreeMap<u64, Open>,
}

impl Applications {
    pub fn new(first_number: u64) -> Self {
        Self { last_number: first_number, open: BTreeMap::new() }
    }

    pub fn make(&mut self, to: SocketAddr, application: Application, now: Time) -> Answer {
        self.ask(to, Question::Tickets(application), now)
    }

    pub fn ask_whether_followed(&mut self, to: SocketAddr, redirect: Redirect, now: Time) -> Answer {
        self.ask(to, Question::HasCome(redirect), now)
    }

    fn ask(&mut self, to: SocketAddr, question: Question, now: Time) -> Answer {
        self.last_number += 1;
        let open = Open { to, question, answer: Answer::default(), made_at: now, send_at: now };
        self.open.entry(self.last_number).or_insert(open).answer.clone()
    }

    pub fn note_answer(&mut self, number: u64, issued: Vec<bool>) {
        if let Some(open) = self.open.remove(&number) {
            open.answer.get_or_init(|| issued);
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn step(&mut self, send: &mut impl FnMut(SocketAddr, Message), now: Time) {
        self.open.retain(|_, open| Arc::strong_count(&open.answer) > 1);
        for (&number, open) in self.open.iter_mut().filter(|(_, open)| now >= open.send_at) {
            open.send_at = now + REPEAT_EVERY;
            let message = match &open.question {
                Question::HasCome(redirect) => Message::HasCome { number, redirect: *redirect },
                Question::Tickets(it) => {
                    let application = Application { age: it.age + (now - open.made_at), ..it.clone() };
                    match it.doubted {
                        Doubted::Nothing => Message::Apply { number, application },
                        doubted => Message::ApplyInDoubt { number, application, doubted },
                    }
                }
            };
            send(open.to, message);
        }
    }
}
