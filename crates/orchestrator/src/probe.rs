//! Tells coordinators that have no leader from ones that the orchestrator merely can't reach.

use std::{collections::BTreeSet, io::ErrorKind, net::SocketAddr};

use ebb_net::admin::{DirectCall, DirectReply};
use ebb_net::{Channel, Endpoint, FrameReader, NetError, leader::Greeting};
use ebb_protocol::{MemberId, admin::Abstention};

/// What a member says of the coordinators.
#[derive(Clone, Default)]
pub struct Account {
    /// It knows no leader, or its machine says that nothing listens at its address.
    pub is_leaderless: bool,
    pub abstention: Option<Abstention>,
    /// Whom it takes for the coordinators.
    pub coordinators: BTreeSet<MemberId>,
}

/// `None` if the answer doesn't come, or breaks off.
pub async fn ask(endpoint: &Endpoint, member: MemberId, address: SocketAddr) -> Option<Account> {
    let stream = match endpoint.dial(member, address, Channel::Admin).await {
        Err(NetError::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => {
            return Some(Account { is_leaderless: true, ..Account::default() });
        }
        dialled => dialled.ok()?.1,
    };
    let Greeting::Elsewhere(known) = FrameReader::new(stream).next().await.ok()? else {
        return Some(Account::default());
    };
    let mut coordinators = BTreeSet::from_iter(known.coordinators.iter().map(|(member, _)| *member));
    if known.leader.is_some() {
        return Some(Account { coordinators, ..Account::default() });
    }
    let DirectReply::Inspected(log, _) = endpoint.call(member, address, &DirectCall::Inspect).await.ok()?
    else {
        return None;
    };
    coordinators.extend(log.iter().flat_map(|log| &log.voters));
    let abstention =
        log.filter(|log| !log.has_lost_writes).map_or(Some(Abstention::LostLog), |log| log.abstention);
    Some(Account { is_leaderless: true, abstention, coordinators })
}
