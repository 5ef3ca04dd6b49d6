//! Tells coordinators that have no leader from ones that the orchestrator merely can't reach.

use std::{io::ErrorKind, net::SocketAddr};

use ebb_net::{Channel, Endpoint, FrameReader, NetError, leader::Greeting};
use ebb_protocol::MemberId;

/// True if the member says that it knows no leader, or its machine says that nothing listens at its address.
pub async fn is_leaderless(endpoint: &Endpoint, member: MemberId, address: SocketAddr) -> bool {
    match endpoint.dial(member, address, Channel::Admin).await {
        Ok((_, stream)) => {
            let greeting = FrameReader::new(stream).next().await;
            matches!(greeting, Ok(Greeting::Elsewhere(known)) if known.leader.is_none())
        }
        Err(NetError::Io(error)) => error.kind() == ErrorKind::ConnectionRefused,
        Err(_) => false,
    }
}
