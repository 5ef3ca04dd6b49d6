//! One coordinator, with time, randomness and I/O passed in.
//!
//! The coordinators keep one history of the cluster map. No committed change is lost, and no two of them lead in
//! one term, through any crash, pause or partition, and with one disk that is an old copy and doesn't show it.
//! Where too few logs are left to be sure of that, they elect no one until a person restarts the quorum.
//!
//! `node` turns what Raft has ready into writes and messages, and reaches the library only through `adapter`.
//! `election` says when to stand. `leadership` hosts the director and changes the `voters`. `rejoin` keeps a node
//! out of Raft until others have confirmed its log, `catch_up` informs one that missed its own removal, and
//! `founding` starts a quorum.
//!
//! The host reads the log and the mark into a [`Recovered`], passes every waiting [`Input`] to
//! [`Coordinator::handle`], then calls [`Coordinator::poll`] and carries out the [`Output`]s. It polls
//! again after more input, or at [`Coordinator::deadline`], for as long as [`Coordinator::is_needed`]. Any member
//! may be sent a [`PeerMessage`]: that is how it becomes a coordinator.

mod adapter;
mod catch_up;
mod election;
mod founding;
mod inbound;
mod leadership;
mod log;
mod membership;
mod message;
mod node;
mod rejoin;
mod store;
mod voters;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_director::{ClusterMap, Director, Event, RequestId, SessionId};
pub use ebb_net::admin::{DirectCall, DirectReply};
use ebb_protocol::admin::{AdminReply, AdminRequest, Refusal};
use ebb_protocol::control::{Order, Report};
use ebb_protocol::guard::Guard;
use ebb_protocol::{MemberId, Time};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use election::Election;
use leadership::Leadership;
pub use log::{Integrity, LogError, LogPosition, Recovered};
use log::{Promises, Record};
use membership::node_id;
pub use membership::{Membership, NodeId, member_of, members_of};
pub use message::PeerMessage;
use message::{Body, LogSummary};
use node::Node;
use rejoin::Rejoin;

/// A member that isn't a coordinator stops running one after this long with no leader and no caller.
const UNNEEDED: Duration = Duration::from_secs(5);

pub type WriteId = u64;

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
    Peer {
        from: MemberId,
        message: PeerMessage,
    },
    /// Its connection closed. Only a hint, which speeds up an election.
    PeerLost(MemberId),
    /// Everyone in the host's directory. Needed before each poll at which [`Coordinator::wants_directory`].
    Directory {
        members: BTreeSet<MemberId>,
        coordinators: BTreeSet<MemberId>,
    },
    /// A connection has arrived, whose first message may be on its way.
    Connected,
    Direct {
        id: RequestId,
        call: DirectCall,
        /// This member has a session with a leader.
        has_session: bool,
    },
    /// This write and all before it are durable, and its mark is in place.
    Written(WriteId),
    Report {
        session: SessionId,
        member: MemberId,
        report: Report,
    },
    SessionClosed(SessionId),
    Admin {
        id: RequestId,
        request: AdminRequest,
    },
}

#[derive(Debug)]
pub enum Output {
    Send {
        to: MemberId,
        message: PeerMessage,
    },
    Write(Write),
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
    /// Close every session, and fail every request that has no reply yet.
    Resigned,
}

/// Writes are carried out in order: the log is synced, then the mark is set, then [`Input::Written`].
/// Appends may share the sync of the write before them, under the last one's mark.
#[derive(Clone, Debug)]
pub struct Write {
    pub id: WriteId,
    /// The bytes atomically replace the log. Otherwise they are appended.
    pub replaces_log: bool,
    pub bytes: Vec<u8>,
    /// `None` removes the mark.
    pub mark: Option<Vec<u8>>,
}

pub struct Coordinator {
    member: MemberId,
    settings: Settings,
    random: StdRng,
    node: Node,
    election: Election,
    rejoin: Option<Rejoin>,
    leadership: Option<Leadership>,
    /// Who waits for this node's summary, and their nonces.
    askers: BTreeMap<MemberId, u64>,
    /// As the host's directory last named them.
    named_voters: BTreeSet<MemberId>,
    asked_for_checkpoint: Time,
    /// Who asked for a new quorum, and waits for it to be durable.
    founders: Vec<RequestId>,
    last_connection: Time,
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
        let fresh = Promises { node: node_id(member, random.random()), ..Promises::default() };
        let must_replace_log = found.state.is_some() && found.unproved.is_none();
        let state = found.state.unwrap_or(Record { promises: fresh, ..Record::default() });
        if member_of(state.promises.node) != member {
            return Err(LogError::Foreign(member_of(state.promises.node)));
        }
        let mut node =
            Node::new(state, found.unproved.map_or(0, |bytes| bytes.end), settings.compact_after_bytes)?;
        node.last_checksum = found.last_checksum;
        node.integrity =
            if Guard::CoordinatorRestartRule.holds() { found.integrity } else { Integrity::Whole };
        // It makes no promise until this write is durable.
        if must_replace_log {
            node.write(Vec::new());
        }
        node.advance(|_, _| {});
        let rejoin =
            (node.integrity != Integrity::Whole).then(|| Rejoin::new(now, random.random(), summary(&node)));
        Ok(Self {
            election: Election::at_start(now, &node),
            leadership: None,
            askers: BTreeMap::new(),
            named_voters: BTreeSet::new(),
            asked_for_checkpoint: now,
            founders: Vec::new(),
            last_connection: now,
            member,
            settings,
            random,
            node,
            rejoin,
        })
    }

    fn draw_node_id(&mut self) -> NodeId {
        node_id(self.member, self.random.random())
    }

    fn start_over(&mut self, now: Time, state: Record) {
        self.node.start_over(state, Integrity::Whole);
        self.election = Election::at_start(now, &self.node);
        self.rejoin = None;
        self.notice_lost_lead();
    }

    pub fn handle(&mut self, now: Time, input: Input) {
        match (input, &mut self.leadership) {
            (Input::Peer { from, message }, _) => self.receive(now, from, message),
            (Input::PeerLost(member), Some(leadership)) => leadership.lost(member),
            (Input::PeerLost(member), None) => {
                if member != self.member && self.leader() == Some(member) {
                    self.node.step_down();
                }
            }
            (Input::Directory { members, coordinators }, _) => {
                if let Some(rejoin) = &mut self.rejoin {
                    rejoin.read_directory(members, &coordinators, self.node.map());
                }
                self.named_voters = coordinators;
                self.enter_least_term();
            }
            (Input::Connected, _) => self.last_connection = now,
            (Input::Direct { id, call, has_session }, _) => self.take_call(now, id, call, has_session),
            (Input::Written(id), _) => self.node.written(id),
            (Input::Report { session, member, report }, Some(leadership)) => {
                leadership.inform(now, self.node.map(), Event::Report { session, member, report });
            }
            (Input::SessionClosed(session), Some(leadership)) => {
                leadership.inform(now, self.node.map(), Event::SessionClosed(session));
            }
            (Input::Admin { id, request }, Some(leadership)) => leadership.request(id, request),
            (Input::Report { session, .. }, None) => {
                self.node.outputs.push(Output::Close { session, reason: "this member doesn't lead".into() });
            }
            (Input::SessionClosed(_), None) => {}
            (Input::Admin { id, .. }, None) => {
                let reply = AdminReply::Refused(Refusal::NotLeader { leader: None });
                self.node.outputs.push(Output::Reply { id, reply });
            }
        }
        self.notice_lost_lead();
    }

    pub fn poll(&mut self, now: Time) -> Vec<Output> {
        self.node.is_idle = self.leadership.as_mut().is_some_and(|held| held.is_idle(now, &self.node));
        self.election.keep_time(now, &mut self.node);
        self.advance(now);
        self.pursue_rejoin(now);
        self.ask_for_checkpoint(now);
        self.election.poll(now, &mut self.node, self.rejoin.is_none(), &mut self.random);
        loop {
            self.advance(now);
            self.lead(now);
            if !self.node.raft.has_ready() {
                break;
            }
        }
        self.answer_askers();
        self.answer_founders();
        assert_eq!(
            self.rejoin.is_none(),
            self.node.integrity == Integrity::Whole,
            "only a confirmed log has a mark"
        );
        std::mem::take(&mut self.node.outputs)
    }

    pub fn deadline(&self) -> Time {
        let rejoin = self.rejoin.as_ref().map(Rejoin::deadline);
        let leadership = self.leadership.as_ref().map(Leadership::deadline);
        rejoin.into_iter().chain(leadership).fold(self.election.deadline(), Time::min)
    }

    fn advance(&mut self, now: Time) {
        self.notice_lost_lead();
        self.node.advance(|map, outcome| {
            if let Some(leadership) = &mut self.leadership {
                leadership.inform(now, map, Event::Applied(outcome));
            }
        });
        // The library would let it lead on after a change that it inherited took its vote away.
        if self.node.leads() && !self.node.membership().votes(self.node.id()) {
            self.node.step_down();
            self.notice_lost_lead();
        }
    }

    fn notice_lost_lead(&mut self) {
        let node = &mut self.node;
        if let Some(ended) = self.leadership.take_if(|held| !node.leads() || held.term != node.term()) {
            tracing::info!(term = ended.term, "no longer leading the coordinators");
            node.outputs.push(Output::Resigned);
        }
    }

    fn lead(&mut self, now: Time) {
        let term = self.node.term();
        if !self.node.leads() || self.node.store().applied.term != term {
            return;
        }
        assert!(self.rejoin.is_none(), "a node whose log is unconfirmed never leads");
        let leadership = self.leadership.get_or_insert_with(|| {
            tracing::info!(term, "leading the coordinators");
            let (seed, settings) = (self.random.random(), self.settings.director.clone());
            Leadership::new(term, Director::new(now, self.node.map(), self.member, seed, settings))
        });
        leadership.poll(now, &mut self.node);
    }

    fn pursue_rejoin(&mut self, now: Time) {
        let Some(rejoin) = &mut self.rejoin else { return };
        if rejoin.floor().is_none_or(|floor| self.node.last() < floor) {
            for (member, question) in rejoin.questions(now) {
                self.node.tell(member, Body::Ask(question));
            }
            return;
        }
        tracing::info!("this coordinator's log is confirmed, so it takes part again");
        self.rejoin = None;
        self.node.integrity = Integrity::Whole;
        self.node.write(Vec::new());
        self.election = Election::at_start(now, &self.node);
    }

    fn summary(&self) -> LogSummary {
        LogSummary { named_voters: self.named_voters.clone(), ..summary(&self.node) }
    }

    fn answer_askers(&mut self) {
        if !self.askers.is_empty() && self.node.is_at_rest() {
            let summary = self.summary();
            for (asker, nonce) in std::mem::take(&mut self.askers) {
                self.node.tell(asker, Body::LogSummary { nonce, summary: summary.clone() });
            }
        }
    }

    /// The term in which this member leads and takes sessions and requests.
    pub fn serving_term(&self) -> Option<u64> {
        self.leadership.as_ref().map(|leadership| leadership.term)
    }

    pub fn leader(&self) -> Option<MemberId> {
        self.node.leader().map(member_of)
    }

    /// Whether its host should keep it running. Ending is always safe: the log stays, and any coordinator that
    /// calls starts it again. `is_left_out` if this member has a session, with a leader that doesn't count it as a
    /// coordinator.
    pub fn is_needed(&self, now: Time, is_left_out: bool) -> bool {
        let Some(leaderless_since) = self.election.leaderless_since() else { return true };
        let is_coordinator = self.coordinators().contains(&self.member) && !is_left_out;
        is_coordinator || now < leaderless_since.max(self.last_connection) + UNNEEDED
    }

    /// Voters and learners, as far as this member knows.
    pub fn coordinators(&self) -> BTreeSet<MemberId> {
        members_of(self.node.membership().nodes())
    }

    /// This member leads, and the voters are the ones that the map asks for.
    pub fn is_settled(&self) -> bool {
        self.leadership.as_ref().is_some_and(Leadership::is_settled)
    }

    /// It waits for others to confirm that its disk isn't old.
    pub fn is_rejoining(&self) -> bool {
        self.rejoin.is_some()
    }

    pub fn wants_directory(&self) -> bool {
        self.is_rejoining() || !self.askers.is_empty()
    }

    /// What this node knows of its own log.
    pub fn integrity(&self) -> Integrity {
        self.node.integrity
    }

    pub fn node_id(&self) -> NodeId {
        self.node.id()
    }

    pub fn membership(&self) -> &Membership {
        self.node.membership()
    }

    /// The map, which is committed but may be behind unless this member leads.
    pub fn map(&self) -> &ClusterMap {
        self.node.map()
    }

    /// The last entry that [`map`](Self::map) reflects.
    pub fn applied(&self) -> LogPosition {
        self.node.store().applied
    }
}

fn summary(node: &Node) -> LogSummary {
    LogSummary {
        node: node.id(),
        term: node.term(),
        last: node.last(),
        applied: node.store().applied,
        membership: node.membership().clone(),
        integrity: node.integrity,
        named_voters: BTreeSet::new(),
    }
}
