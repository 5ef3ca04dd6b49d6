//! What gateways tell each other about clients that move between them. A letter may be lost, so each is repeated.

use std::net::SocketAddr;
use std::time::Duration;

use ebb_net::frame;
use serde::{Deserialize, Serialize};

use super::applications::{Application, Doubted, Redirect};
use super::notes::NoteMessage;
use super::watches::WatchReport;
use crate::ranking::Source;

/// Or a letter is given up.
pub const DELIVER_WITHIN: Duration = Duration::from_secs(2);

/// The connections that may be one client's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Caller {
    pub source: Source,
    /// A hash of its name.
    pub library: u64,
}

impl Caller {
    /// Those of its library that log in as `user`, from any address.
    pub fn anywhere(self, user: &str) -> Self {
        let library = xxhash_rust::xxh3::xxh3_64_with_seed(user.as_bytes(), self.library);
        Self { source: std::net::Ipv6Addr::UNSPECIFIED.into(), library }
    }

    pub fn is_anywhere(self) -> bool {
        self.source.is_unspecified()
    }

    pub fn hash(self) -> u64 {
        let address = match self.source {
            Source::V4(address) => address.to_ipv6_mapped(),
            Source::V6(address) => address,
        };
        xxhash_rust::xxh3::xxh3_64_with_seed(&address.octets(), self.library)
    }
}

/// What a gateway still has to do with the clients at an address that belongs elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tie {
    /// It serves them, and they move if they load a map.
    Serving,
    /// Some have a notice, and may be splitting a pipeline between the two gateways.
    Notifying,
    /// They are being redirected, and may use both gateways at once.
    Redirecting,
    /// No more of their requests run there.
    Done,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Introduction {
        client: Source,
        tie: Tie,
        /// Where a hand-over redirects them.
        #[serde(skip)]
        successor: Option<SocketAddr>,
        /// None of them is ioredis.
        #[serde(skip)]
        makes_no_stopovers: bool,
    },
    /// Asks for [`Message::Passed`] once the caller's requests that have arrived by now have ended.
    Barrier {
        caller: Caller,
        number: u64,
        skips_waiters: bool,
    },
    Passed {
        caller: Caller,
        number: u64,
    },
    /// Requests with these digests were redirected, and are to run at once.
    Pilot {
        caller: Caller,
        number: u64,
        digests: Vec<u64>,
        /// Its client is known to send them again, and nothing else is redirected.
        is_sure: bool,
        /// Of a connection's pilots, if they go to the unlisted port.
        #[serde(skip)]
        series: Option<u64>,
        /// No barrier has kept later requests back for it.
        #[serde(skip)]
        is_late: bool,
    },
    /// Its number may carry the pilot's length too.
    PilotCame {
        number: u64,
        has_ended: bool,
    },
    /// Nothing waits for it any more.
    PilotLost {
        caller: Caller,
        number: u64,
        digests: Vec<u64>,
        #[serde(skip)]
        series: Option<u64>,
    },
    Watches(Vec<WatchReport>),
    /// Answers a late pilot, which is redirected only then.
    PilotExpected {
        number: u64,
    },
    Apply {
        number: u64,
        application: Application,
    },
    /// Says of each request of that application whether it may be redirected.
    Tickets {
        number: u64,
        issued: Vec<bool>,
    },
    /// A successor's answer to an introduction.
    Acknowledgement {
        client: Source,
    },
    Notes(NoteMessage),
    /// From format 3. The answer to [`Message::Apply`] also acknowledges these fences.
    ApplyInDoubt {
        number: u64,
        application: Application,
        doubted: Doubted,
    },
    /// From format 3. Answered by [`Message::Tickets`], with whether that request has come.
    HasCome {
        number: u64,
        redirect: Redirect,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Letter {
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub message: Message,
}

/// The fields that a [`Message`] skips. They follow it in a frame of their own.
#[derive(Default, Serialize, Deserialize)]
struct Postscript {
    successor: Option<SocketAddr>,
    series: Option<u64>,
    is_late: bool,
    makes_no_stopovers: bool,
}

impl Letter {
    pub fn encode(&self) -> Vec<u8> {
        let postscript = match self.message {
            Message::Introduction { successor, makes_no_stopovers, .. } => {
                Postscript { successor, makes_no_stopovers, ..Postscript::default() }
            }
            Message::Pilot { series, is_late, .. } => Postscript { series, is_late, ..Postscript::default() },
            Message::PilotLost { series, .. } => Postscript { series, ..Postscript::default() },
            _ => Postscript::default(),
        };
        let mut text = Vec::new();
        frame::encode(self, &mut text)
            .and(frame::encode(&postscript, &mut text))
            .expect("a letter is smaller than a frame");
        text
    }

    pub fn decode(text: &[u8]) -> Option<Self> {
        let (mut letter, length) = frame::decode::<Self>(text).ok()??;
        let (rest, _) = frame::decode::<Postscript>(&text[length..]).ok()?.unwrap_or_default();
        match &mut letter.message {
            Message::Introduction { successor, makes_no_stopovers, .. } => {
                (*successor, *makes_no_stopovers) = (rest.successor, rest.makes_no_stopovers)
            }
            Message::Pilot { series, is_late, .. } => (*series, *is_late) = (rest.series, rest.is_late),
            Message::PilotLost { series, .. } => *series = rest.series,
            _ => {}
        }
        Some(letter)
    }
}

#[cfg(test)]
ebb_pins::pin! { postcard: Letter, Postscript; }
