//! The director, hosted for one term. It sees a request only once a majority has confirmed the lead.

use std::collections::VecDeque;

use ebb_consensus::{Quorum, Round, member_of, members_of};
use ebb_director::{Action, ClusterMap, Director, Event, RequestId, SessionId};
use ebb_protocol::admin::{AdminReply, AdminRequest};
use ebb_protocol::control::Report;
use ebb_protocol::{MemberId, Time};

use super::Output;
use super::canvass::Canvass;
use super::machine::Map;

pub(super) struct Leadership {
    pub term: u64,
    pub director: Director,
    canvass: Canvass,
    unconfirmed: VecDeque<(Round, RequestId, AdminRequest)>,
    was_changing: Option<bool>,
}

impl Leadership {
    pub fn new(term: u64, director: Director) -> Self {
        Self { term, director, canvass: Canvass::default(), unconfirmed: VecDeque::new(), was_changing: None }
    }

    pub fn report(
        &mut self,
        now: Time,
        map: &ClusterMap,
        session: SessionId,
        member: MemberId,
        report: Report,
    ) {
        if matches!(report, Report::Register(_)) {
            self.canvass.sessions.insert(session, member);
        }
        self.director.handle(now, map, Event::Report { session, member, report });
    }

    pub fn session_closed(&mut self, now: Time, map: &ClusterMap, session: SessionId) {
        self.canvass.sessions.remove(&session);
        self.director.handle(now, map, Event::SessionClosed(session));
    }

    pub fn request(&mut self, quorum: &mut Quorum<Map>, id: RequestId, request: AdminRequest) {
        self.unconfirmed.push_back((quorum.confirm(), id, request));
    }

    pub fn poll(&mut self, now: Time, quorum: &mut Quorum<Map>, outputs: &mut Vec<Output>) {
        let (Map(map), is_changing) = (quorum.machine(), !quorum.is_settled());
        if self.was_changing.replace(is_changing) != Some(is_changing) {
            self.director.handle(now, map, Event::QuorumChanging(is_changing));
        }
        while let Some((_, id, request)) =
            self.unconfirmed.pop_front_if(|(round, ..)| *round <= quorum.confirmed())
        {
            self.director.handle(now, map, Event::Admin { id, request });
        }
        let me = member_of(quorum.node_id());
        outputs.extend(self.canvass.due(now, map, me).into_iter().map(Output::CompareLineages));
        for action in self.director.poll(now, map) {
            match action {
                Action::Propose(command) => quorum.propose(command),
                Action::Send { session, order } => outputs.push(Output::Order { session, order }),
                Action::Close { session, reason } => {
                    self.canvass.sessions.remove(&session);
                    outputs.push(Output::Close { session, reason });
                }
                Action::Reply { id, mut reply } => {
                    if let AdminReply::Observation(seen) = &mut reply {
                        seen.quorum.lineage = quorum.lineage();
                        seen.quorum.incoming = members_of(&quorum.membership().voters);
                        seen.quorum.outgoing = members_of(&quorum.membership().outgoing);
                        seen.quorum.stalls = quorum.stalls().collect();
                    }
                    outputs.push(Output::Reply { id, reply });
                }
            }
        }
    }
}
