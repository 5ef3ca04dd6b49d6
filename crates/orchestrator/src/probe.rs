//! Tells coordinators that have no leader from ones that the orchestrator merely can't reach.

use std::{io::ErrorKind, net::SocketAddr};

use ebb_net::admin::{DirectCall, DirectReply};
use ebb_net::{Channel, Endpoint, FrameReader, NetError, leader::Greeting};
use ebb_protocol::MemberId;

#[derive(Default)]
pub struct Leaderless {
    pub suspects_old_disk: bool,
    /// Its coordinator's log is gone, or known to be old or damaged.
    pub has_lost_its_log: bool,
}

/// `Some` if the member says that it knows no leader, or its machine says that nothing listens at its address.
pub async fn ask(endpoint: &Endpoint, member: MemberId, address: SocketAddr) -> Option<Leaderless> {
    let stream = match endpoint.dial(member, address, Channel::Admin).await {
        Ok((_, stream)) => stream,
        Err(NetError::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => {
            return Some(Leaderless::default());
        }
        Err(_) => return None,
    };
    let greeting = FrameReader::new(stream).next().await;
    if !matches!(greeting, Ok(Greeting::Elsewhere(known)) if known.leader.is_none()) {
        return None;
    }
    let Ok(DirectReply::Inspected(log, _)) = endpoint.call(member, address, &DirectCall::Inspect).await
    else {
        return Some(Leaderless::default());
    };
    Some(Leaderless {
        suspects_old_disk: log.as_ref().is_some_and(|log| log.suspects_old_disk),
        has_lost_its_log: log.is_none_or(|log| log.has_lost_writes),
    })
}
