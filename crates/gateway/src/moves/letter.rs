//! What gateways tell each other about clients that move between them. A letter may be lost, so each is repeated.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::watches::WatchReport;
use crate::ranking::Source;

/// The connections that may be one client's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Caller {
    pub source: Source,
    /// A hash of its name.
    pub library: u64,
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
        successor: Option<SocketAddr>,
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
        series: Option<u64>,
        /// No barrier has kept later requests back for it.
        is_late: bool,
    },
    /// Answers a late one, which is redirected only then.
    PilotExpected {
        number: u64,
    },
    PilotCame {
        number: u64,
        has_ended: bool,
    },
    /// Nothing waits for it any more.
    PilotLost {
        caller: Caller,
        number: u64,
        digests: Vec<u64>,
        series: Option<u64>,
    },
    Watches(Vec<WatchReport>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Letter {
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub message: Message,
}
