//! What a [hand-over](crate::hand_over) tells a connection, and what it hears back.

use std::net::SocketAddr;
use std::time::Duration;

/// How long a sealed gateway's hand-over waits for the gateway to leave the map.
pub const LONGEST_WITHDRAWAL: Duration = Duration::from_millis(750);

/// How far the hand-over of one client address has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// Those who asked for notices are told of the successor. All are served.
    Notify,
    /// Each connection is sealed at the end of its pipeline, and its later requests wait.
    Drain,
    /// Sealed connections answer `MOVED`.
    Redirect,
    /// And the others refuse what is left of their pipelines.
    CutOff,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Order {
    /// Of the hand-over. A client acts once on each.
    pub number: u32,
    pub stage: Stage,
    pub from: SocketAddr,
    /// `None` while no successor is known.
    pub to: Option<SocketAddr>,
    /// For the pilot of a client whose connection to its successor may be dead.
    pub detour: Option<SocketAddr>,
    /// The gateway is being sealed, and so its machine may go off.
    pub is_seal: bool,
    /// The successor has said that it knows of the hand-over.
    pub is_expected: bool,
}

/// What a hand-over may still have to wait for, of one connection or of any among several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outstanding {
    /// It was told of its successor, and may still send requests here.
    pub is_following: bool,
    /// It was told, so it may send requests there that must not overtake those here.
    pub may_be_overtaken: bool,
    /// A request of it has started and not ended, or another may yet start.
    pub may_write: bool,
    /// Closing it could make its client send a request again that has run.
    pub is_unsettled: bool,
    /// It is still scanning or following a redirect, or it has had none and may not know that the gateway is going.
    pub is_lingering: bool,
    /// A pipeline may have taken it from its pool, and sent its later part to the successor.
    pub may_be_taken: bool,
}

impl Outstanding {
    pub fn add(&mut self, other: Self) {
        self.is_following |= other.is_following;
        self.may_be_overtaken |= other.may_be_overtaken;
        self.may_write |= other.may_write;
        self.is_unsettled |= other.is_unsettled;
        self.is_lingering |= other.is_lingering;
        self.may_be_taken |= other.may_be_taken;
    }
}
