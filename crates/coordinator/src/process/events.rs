//! What the connections' tasks pass to the coordinator's thread.

use std::net::SocketAddr;

use ebb_net::Channel;
use ebb_net::admin::{DirectCall, DirectReply};
use ebb_protocol::MemberId;
use ebb_protocol::admin::AdminRequest;
use tokio::sync::{mpsc, oneshot};

use crate::quorum::Input;

/// Names a connection, and the session on it.
pub(super) type CallerId = u64;

#[allow(clippy::large_enum_variant, reason = "nearly every event is an input")]
pub(super) enum Event {
    Input(Input),
    Announced(MemberId, SocketAddr),
    Request(CallerId, AdminRequest),
    HungUp(CallerId, Channel),
    Direct(DirectCall, oneshot::Sender<DirectReply>),
}

#[derive(Clone)]
pub(super) struct Events(pub mpsc::UnboundedSender<Event>);

impl Events {
    pub fn send(&self, event: Event) {
        // Nobody listens only while the thread is ending.
        let _ = self.0.send(event);
    }
}
