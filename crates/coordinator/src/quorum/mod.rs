//! One coordinator, with time, randomness and I/O passed in.
//!
//! [`ebb_consensus`] keeps one history of the cluster map, which `machine` presents to it. Whichever coordinator
//! leads hosts the director in `leadership`, for that term only. `founding` takes the calls that need no leader, and
//! refuses those that would start a second quorum. `canvass` finds the members that follow another.
//!
//! The host reads the log and the high-water mark into a [`Recovered`], passes every waiting [`Input`] to
//! [`Coordinator::handle`], then calls [`Coordinator::poll`] and carries out the [`Output`]s. It polls
//! again after more input, or at [`Coordinator::deadline`], for as long as [`Coordinator::is_needed`]. Any member
//! may be sent a [`PeerMessage`]: that is how it becomes a coordinator.

mod canvass;
mod founding;
mod leadership;
mod machine;

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_consensus::Quorum;
pub use ebb_consensus::{
    Input as RaftInput, Integrity, LogError, LogPosition, Membership, NodeId, Output as RaftOutput,
    PeerMessage, Recovered, Write, WriteId, member_of, members_of,
};
use ebb_director::{ClusterMap, Director, Event, RequestId, SessionId};
pub use ebb_net::admin::{DirectCall, DirectReply};
use ebb_protocol::admin::{AdminReply, AdminRequest, Refusal};
use ebb_protocol::control::{Order, Report};
use ebb_protocol::{MemberId, Time};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use leadership::Leadership;
use machine::Map;

/// A member that isn't a coordinator stops running one after this long with no leader and no caller.
const UNNEEDED: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct Settings {
    /// The log is rewritten from a checkpoint once it has outgrown this, and twice the checkpoint.
    pub compact_after_bytes: usize,
    pub director: ebb_director::Settings,
}

impl Default for Settings {
    fn default() -> Self {
        Self { compact_after_bytes: 1 << 20, director: ebb_director::Settings::default() }
    }
}

#[derive(Debug)]
pub enum Input {
    Raft(RaftInput),
    /// A connection has arrived, whose first message may be on its way.
    Connected,
    Direct {
        id: RequestId,
        call: DirectCall,
        /// This member has a session with a leader.
        has_session: bool,
    },
    Report {
        session: SessionId,
        member: MemberId,
        report: Report,
    },
    /// Another member carries this session.
    Relayed(SessionId),
    SessionClosed(SessionId),
    Admin {
        id: RequestId,
        request: AdminRequest,
    },
}

#[derive(Debug)]
pub enum Output {
    Raft(RaftOutput),
    Order {
        session: SessionId,
        order: Order,
    },
    Close {
        session: SessionId,
        reason: String,
    },
    Reply {
        id: RequestId,
        reply: AdminReply,
    },
    /// To an [`Input::Direct`].
    Answer {
        id: RequestId,
        reply: DirectReply,
    },
    /// Exchange the highest lineages that this member and that one have heard of.
    CompareLineages(MemberId),
    /// Close every session, and fail every request that has no reply yet.
    Resigned,
}

pub struct Coordinator {
    member: MemberId,
    settings: ebb_director::Settings,
    random: StdRng,
    quorum: Quorum<Map>,
    leadership: Option<Leadership>,
    /// Who asked for a new quorum, and waits for it to be durable.
    founders: Vec<RequestId>,
    last_connection: Time,
    outputs: Vec<Output>,
}

impl Coordinator {
    /// `seed` must differ between starts.
    pub fn new(
        now: Time,
        member: MemberId,
        seed: u64,
        found: Recovered,
        settings: Settings,
    ) -> Result<Self, LogError> {
        let mut random = StdRng::seed_from_u64(seed);
        Ok(Self {
            quorum: Quorum::new(now, member, random.random(), found, settings.compact_after_bytes)?,
            settings: settings.director,
            leadership: None,
            founders: Vec::new(),
            last_connection: now,
            outputs: Vec::new(),
            member,
            random,
        })
    }

    pub fn handle(&mut self, now: Time, input: Input) {
        let quorum = &mut self.quorum;
        match (input, &mut self.leadership) {
            (Input::Raft(input), _) => quorum.handle(now, input),
            (Input::Connected, _) => self.last_connection = now,
            (Input::Direct { id, call, has_session }, _) => self.take_call(now, id, call, has_session),
            (Input::Report { session, member, report }, Some(leadership)) => {
                leadership.report(now, &quorum.machine().0, session, member, report);
            }
            (Input::Relayed(session), Some(leadership)) => {
                leadership.director.handle(now, &quorum.machine().0, Event::Relayed(session));
            }
            (Input::SessionClosed(session), Some(leadership)) => {
                leadership.session_closed(now, &quorum.machine().0, session);
            }
            (Input::Admin { id, request }, Some(leadership)) => leadership.request(quorum, id, request),
            (Input::Report { session, .. }, None) => {
                self.outputs.push(Output::Close { session, reason: "this member doesn't lead".into() });
            }
            (Input::Relayed(_) | Input::SessionClosed(_), None) => {}
            (Input::Admin { id, .. }, None) => {
                let reply = AdminReply::Refused(Refusal::NotLeader { leader: None });
                self.outputs.push(Output::Reply { id, reply });
            }
        }
        self.notice_lost_lead();
    }

    pub fn poll(&mut self, now: Time) -> Vec<Output> {
        loop {
            self.poll_quorum(now);
            self.notice_lost_lead();
            self.lead(now);
            if !self.quorum.has_work() {
                break;
            }
        }
        self.answer_founders();
        std::mem::take(&mut self.outputs)
    }

    pub fn deadline(&self) -> Time {
        let director = self.leadership.as_ref().map_or(Time::MAX, |held| held.director.deadline());
        director.min(self.quorum.deadline())
    }

    fn poll_quorum(&mut self, now: Time) {
        let mut director = self.leadership.as_mut().map(|held| &mut held.director);
        if let Some(director) = &director {
            self.quorum.set_load(director.has_clients(), director.patience_with_leader());
        }
        let outputs = self.quorum.poll(now, |Map(map), outcome| {
            let director = director.as_mut().expect("only a director proposes");
            director.handle(now, map, Event::Applied(outcome));
        });
        self.outputs.extend(outputs.into_iter().map(Output::Raft));
    }

    fn notice_lost_lead(&mut self) {
        if self.leadership.take_if(|held| self.quorum.serving_term() != Some(held.term)).is_some() {
            self.outputs.push(Output::Resigned);
        }
    }

    fn lead(&mut self, now: Time) {
        let Some(term) = self.quorum.serving_term() else { return };
        let leadership = self.leadership.get_or_insert_with(|| {
            let (Map(map), seed) = (self.quorum.machine(), self.random.random());
            Leadership::new(term, Director::new(now, map, self.member, seed, self.settings.clone()))
        });
        leadership.poll(now, &mut self.quorum, &mut self.outputs);
    }

    /// The term in which this member leads and takes sessions and requests.
    pub fn serving_term(&self) -> Option<u64> {
        self.quorum.serving_term()
    }

    pub fn leader(&self) -> Option<MemberId> {
        self.quorum.leader()
    }

    /// Whether its host should keep it running. Ending is always safe: the log stays, and any coordinator that
    /// calls starts it again. `counted` is whom the leader counts as coordinators, if this member has a session with
    /// one.
    pub fn is_needed(&self, now: Time, counted: Option<&BTreeSet<MemberId>>) -> bool {
        let Some(leaderless_since) = self.quorum.leaderless_since() else { return true };
        let is_left_out = counted.is_some_and(|counted| !counted.contains(&self.member));
        let is_coordinator = self.coordinators().contains(&self.member) && !is_left_out;
        is_coordinator || now < leaderless_since.max(self.last_connection) + UNNEEDED
    }

    /// Voters and learners, as far as this member knows.
    pub fn coordinators(&self) -> BTreeSet<MemberId> {
        self.quorum.participants()
    }

    /// This member leads, and the voters are the ones that the map asks for.
    pub fn is_settled(&self) -> bool {
        self.quorum.is_settled()
    }

    /// It waits for others to confirm that its disk isn't old.
    pub fn is_rejoining(&self) -> bool {
        self.quorum.is_rejoining()
    }

    pub fn wants_directory(&self) -> bool {
        self.quorum.wants_directory()
    }

    /// What it knows of its own log.
    pub fn integrity(&self) -> Integrity {
        self.quorum.integrity()
    }

    pub fn node_id(&self) -> NodeId {
        self.quorum.node_id()
    }

    pub fn membership(&self) -> &Membership {
        self.quorum.membership()
    }

    /// The map, which is committed but may be behind unless this member leads.
    pub fn map(&self) -> &ClusterMap {
        &self.quorum.machine().0
    }

    /// The last entry that [`map`](Self::map) reflects.
    pub fn applied(&self) -> LogPosition {
        self.quorum.applied()
    }
}
