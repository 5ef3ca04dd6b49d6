//! What a connection asks of the process around it.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::metrics::GatewayMetrics;
use ebb_resp::{Inspection, Request, Server, Session};

use super::greeting::KeptReplies;
use crate::forward::{Patience, Submission, Tag};
use crate::moves::{Moves, Poller};
use crate::ranking::Source;

/// A stream of bytes that never blocks.
pub trait Socket: Read + Write {
    /// How long ago its latest bytes arrived, whether or not they have been read.
    fn silence(&self) -> io::Result<Duration>;
    /// Whether its client's machine has yet to take some of what was written.
    fn has_undelivered_bytes(&self) -> bool;
    /// The size of a full segment on its path.
    fn segment_bytes(&self) -> io::Result<usize>;
    /// Its client can still send. Whatever is written from now on is dropped.
    fn end_stream(&mut self) -> io::Result<()>;
    /// The socket stays open until the result is dropped too.
    fn poller(&self) -> Poller;
}

/// A cluster's map and forwarder, as one connection uses them. Replies come back by their tags, through
/// [`Replies::fill`](super::replies::Replies::fill).
pub trait Backend {
    /// Whatever the choice of a client's map depends on.
    type Viewer: Copy;

    fn viewer(&self, session: &Session) -> Self::Viewer;
    fn front(&self, viewer: Self::Viewer) -> impl Server;
    /// Whether a client had better be sent to another gateway for the slot.
    fn is_elsewhere(&self, slot: u16) -> bool;
    fn has_side_ports(&self, gateway: SocketAddr) -> bool;
    fn source(&self) -> Source;
    /// They have a clock of their own, since event loops share them.
    fn moves<T>(&mut self, act: impl FnOnce(&mut Moves, Time) -> T) -> T;
    fn kept_replies(&self) -> &KeptReplies;
    fn metrics(&mut self) -> &mut GatewayMetrics;
    fn count_keys(&mut self, tag: Tag);
    fn inspect(&mut self, tag: Tag, inspection: Inspection);
    fn set_patience(&mut self, patience: Patience);
    fn submit(&mut self, burst: &mut Vec<Submission<Request>>, now: Time);
}
