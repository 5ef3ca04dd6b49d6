//! The coordinators' quorum, and every member's link to its leader.

use ebb_net::Handshake;
use ebb_protocol::BootId;
use ebb_protocol::control::{Order, Report};
use ebb_protocol::launch::MemberLaunch;
use tokio::net::TcpStream;
use tokio::sync::mpsc;

#[derive(Debug)]
pub enum LinkEvent {
    /// Answer with [`Report::Register`].
    SessionOpened,
    Order(Order),
    SessionLost,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct ControlPlane {}

impl ControlPlane {
    /// Call inside a tokio runtime, once the volume is locked.
    pub fn start(_launch: &MemberLaunch, _boot: BootId) -> (Self, mpsc::UnboundedReceiver<LinkEvent>) {
        (Self {}, mpsc::unbounded_channel().1)
    }

    /// Takes a connection on any channel but `Shard` and `Copy`.
    pub fn accept(&self, _peer: Handshake, _stream: TcpStream) {}

    /// Dropped when there is no session.
    pub fn report(&self, _report: Report) {}
}
