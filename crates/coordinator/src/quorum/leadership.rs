//! The director, hosted for one term. It sees a request only once a majority has confirmed the lead.

use std::collections::VecDeque;

use ebb_consensus::{Quorum, Round, members_of};
use ebb_director::{Action, Director, Event, RequestId};
use ebb_protocol::Time;
use ebb_protocol::admin::{AdminReply, AdminRequest};

use super::Output;
use super::machine::Map;

pub(super) struct Leadership {
    pub term: u64,
    pub director: Director,
    unconfirmed: VecDeque<(Round, RequestId, AdminRequest)>,
    was_changing: Option<bool>,
}

impl Leadership {
    pub fn new(term: u64, director: Director) -> Self {
        Self { term, director, unconfirmed: VecDeque::new(), was_changing: None }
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
        for action in self.director.poll(now, map) {
            match action {
                Action::Propose(command) => quorum.propose(command),
                Action::Send { session, order } => outputs.push(Output::Order { session, order }),
                Action::Close { session, reason } => outputs.push(Output::Close { session, reason }),
                Action::Reply { id, mut reply } => {
                    if let AdminReply::Observation(seen) = &mut reply {
                        seen.quorum.incoming = members_of(&quorum.membership().voters);
                        seen.quorum.outgoing = members_of(&quorum.membership().outgoing);
                    }
                    outputs.push(Output::Reply { id, reply });
                }
            }
        }
    }
}
