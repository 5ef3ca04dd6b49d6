//! Tells coordinators that have no leader from ones that the orchestrator merely can't reach.

use std::{collections::BTreeSet, io::ErrorKind, net::SocketAddr};

use ebb_net::admin::{DirectCall, DirectReply};
use ebb_net::{Channel, Endpoint, FrameReader, NetError, leader::Greeting};
use ebb_protocol::MemberId;

#[derive(Default)]
pub struct Leaderless {
    pub suspects_old_disk: bool,
    /// Its coordinator's log is gone, or known to be old or damaged.
    pub has_lost_its_log: bool,
}

#[derive(Default)]
pub struct Found {
    /// `Some` if the member says that it knows no leader, or its machine says that nothing listens at its address.
    pub leaderless: Option<Leaderless>,
    /// Whom it takes for the coordinators.
    pub coordinators: BTreeSet<MemberId>,
}

pub async fn ask(endpoint: &Endpoint, member: MemberId, address: SocketAddr) -> Found {
    let stream = match endpoint.dial(member, address, Channel::Admin).await {
        Ok((_, stream)) => stream,
        Err(NetError::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => {
            return Found { leaderless: Some(Leaderless::default()), ..Found::default() };
        }
        Err(_) => return Found::default(),
    };
    let Ok(Greeting::Elsewhere(known)) = FrameReader::new(stream).next().await else {
        return Found::default();
    };
    let mut coordinators = BTreeSet::from_iter(known.coordinators.iter().map(|(member, _)| *member));
    if known.leader.is_some() {
        return Found { leaderless: None, coordinators };
    }
    let leaderless = match endpoint.call(member, address, &DirectCall::Inspect).await {
        Ok(DirectReply::Inspected(log, _)) => {
            coordinators.extend(log.iter().flat_map(|log| &log.voters));
            Leaderless {
                suspects_old_disk: log.as_ref().is_some_and(|log| log.suspects_old_disk),
                has_lost_its_log: log.is_none_or(|log| log.has_lost_writes),
            }
        }
        _ => Leaderless::default(),
    };
    Found { leaderless: Some(leaderless), coordinators }
}
