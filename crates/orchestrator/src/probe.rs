//! Tells coordinators that have no leader from ones that the orchestrator merely can't reach.

use std::collections::{BTreeMap, BTreeSet};
use std::{io::ErrorKind, net::SocketAddr};

use ebb_net::admin::{DirectCall, DirectReply, Survivor};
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
    pub log: Option<Survivor>,
}

/// For a store that doesn't know the coordinators: those whom the members name, if most of them can't vote. A member that was
/// away may name former ones too. So once all who are named have answered, the voters of the best log are tried as well.
pub fn stranded_coordinators(accounts: &BTreeMap<MemberId, &Account>) -> Option<BTreeSet<MemberId>> {
    let leaderless = |member: &MemberId| accounts.get(member).filter(|it| it.is_leaderless);
    let named = BTreeSet::from_iter(accounts.values().flat_map(|it| &it.coordinators).copied());
    let best = accounts.values().filter_map(|it| it.log.as_ref()).max();
    let voters = best.filter(|_| named.iter().all(|it| leaderless(it).is_some())).map(|it| it.voters.clone());
    [named].into_iter().chain(voters).find(|members| {
        2 * members.iter().filter_map(leaderless).filter(|it| it.abstention.is_some()).count() > members.len()
    })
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
    let abstention = log
        .clone()
        .filter(|log| !log.has_lost_writes)
        .map_or(Some(Abstention::LostLog), |log| log.abstention);
    Some(Account { is_leaderless: true, abstention, coordinators, log })
}

#[test]
fn an_old_list_of_coordinators_hides_no_lost_quorum() {
    let with_log = |member, index, voters: std::ops::RangeInclusive<u32>| {
        let (member, voters) = (MemberId(member), BTreeSet::from_iter(voters.map(MemberId)));
        let log = Survivor {
            lineage: 1,
            term: 1,
            index,
            member,
            voters: voters.clone(),
            suspects_old_disk: false,
            has_lost_writes: false,
            abstention: None,
        };
        Account { is_leaderless: true, abstention: None, coordinators: voters, log: Some(log) }
    };
    let wiped = Account { is_leaderless: true, abstention: Some(Abstention::LostLog), ..Account::default() };
    let former = [4, 5, 6, 7].map(|member| with_log(member, 5, 1..=7));
    let all = [[with_log(1, 9, 1..=3), wiped.clone(), wiped].as_slice(), &former].concat();
    let mut accounts = BTreeMap::from_iter((1..).map(MemberId).zip(&all));
    assert_eq!(stranded_coordinators(&accounts), Some([1, 2, 3].map(MemberId).into()));
    accounts.remove(&MemberId(4));
    assert_eq!(stranded_coordinators(&accounts), None, "a silent member may have a better log");
}
