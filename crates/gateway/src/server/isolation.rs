//! Whether a gateway that hears no coordinator had better send its clients to the gateways that it can't reach.
//!
//! Those may all have lost power instead. But if no write can succeed here, its clients lose nothing by looking for them.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use ebb_protocol::{COPIES, MemberId};
use ebb_resp::Readiness;

use super::view::{MemberView, View};

/// What came of a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Is(Readiness),
    /// Its machine answers, and no gateway has the port.
    Absent,
    Silent,
}

impl Answer {
    pub fn readiness(self) -> Option<Readiness> {
        if let Self::Is(readiness) = self { Some(readiness) } else { None }
    }
}

/// Of one round of probes.
pub struct Evidence {
    /// The members of the gateway's own host.
    pub local: BTreeSet<MemberId>,
    /// The other members that have answered it.
    pub reached: BTreeSet<MemberId>,
    /// From other gateways.
    pub answers: Vec<(SocketAddr, Answer)>,
}

impl Evidence {
    /// No other host is in the same trouble, as all are after a deletion of every pod.
    pub fn is_alone(&self) -> bool {
        self.reached.is_empty() && !self.answers.is_empty() && self.cut_off().next().is_none()
    }

    /// The hosts in the same trouble are in too few zones for a write, and a gateway among the greater rest may be serving.
    pub fn is_on_a_side_that_cannot_write(&self, view: &View) -> bool {
        let zones_of = |gateways: BTreeSet<SocketAddr>| {
            let has_one =
                move |it: &&MemberView| it.gateway.address().is_some_and(|it| gateways.contains(&it));
            view.members.iter().filter(has_one).map(|it| it.zone)
        };
        let members = self.local.union(&self.reached).filter_map(|id| Some(view.member(*id)?.zone));
        let side = BTreeSet::from_iter(members.chain(zones_of(self.cut_off().collect())));
        let zones = BTreeSet::from_iter(view.members.iter().filter_map(|it| it.zone));
        let may_serve = |it: &&(_, Answer)| matches!(it.1, Answer::Silent | Answer::Is(Readiness::Ready));
        side.len() < COPIES
            && 2 * side.len() < zones.len()
            && zones_of(self.answers.iter().filter(may_serve).map(|it| it.0).collect())
                .any(|it| !side.contains(&it))
    }

    /// The gateways that have said themselves that they are no better.
    pub fn unready(&self) -> impl Iterator<Item = SocketAddr> {
        let is_unready = |answer: Answer| answer.readiness().is_some_and(|it| it != Readiness::Ready);
        self.answers.iter().filter(move |it| is_unready(it.1)).map(|it| it.0)
    }

    fn cut_off(&self) -> impl Iterator<Item = SocketAddr> {
        self.answers.iter().filter(|it| it.1 == Answer::Is(Readiness::CutOff)).map(|it| it.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::server::view::Presence;

    const CUT_OFF: Answer = Answer::Is(Readiness::CutOff);

    fn address(member: u32) -> SocketAddr {
        ([10, 0, 0, 1], member as u16).into()
    }

    /// Each zone has two hosts. The hosts of the first `side` zones are cut off, and the rest give `answer`.
    fn leaves(own: Option<u32>, zones: u32, side: u32, answer: Answer) -> bool {
        let member = |id| MemberView {
            id: MemberId(id),
            address: None,
            zone: Some(id / 2),
            is_up: true,
            is_leaving: false,
            gateway: Presence::At(address(id).into()),
        };
        let view = View { members: (0..2 * zones).map(member).collect(), ..View::default() };
        let others = (0..2 * zones).filter(|id| Some(*id) != own);
        let evidence = Evidence {
            local: own.map(MemberId).into_iter().collect(),
            reached: others.clone().filter(|id| id / 2 < side).map(MemberId).collect(),
            answers: others.map(|id| (address(id), if id / 2 < side { CUT_OFF } else { answer })).collect(),
        };
        assert_eq!(evidence.unready().count() as u32, 2 * side - u32::from(own.is_some()));
        evidence.is_on_a_side_that_cannot_write(&view)
    }

    #[test]
    fn clients_are_sent_away_only_from_a_minority_of_zones_and_to_gateways_that_may_be_alive() {
        let sides =
            |zones, answer| Vec::from_iter((1..=zones).filter(|side| leaves(Some(0), zones, *side, answer)));
        assert_eq!(
            [3, 4, 5, 7].map(|zones| sides(zones, Answer::Silent)),
            [&[1][..], &[1], &[1, 2], &[1, 2]]
        );
        assert_eq!(sides(5, Answer::Absent), [0; 0]);
        assert!(leaves(None, 5, 0, Answer::Silent) && !leaves(None, 5, 0, Answer::Absent), "the endpoint");
    }
}
