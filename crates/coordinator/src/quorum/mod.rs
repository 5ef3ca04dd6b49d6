//! One coordinator, with time, randomness and I/O passed in.
//!
//! Its host reads the log and the mark into a [`Recovered`], passes every waiting [`Input`] to
//! [`Coordinator::handle`], then calls [`Coordinator::poll`] and carries out the [`Output`]s. It polls
//! again after more input, or at [`Coordinator::deadline`]. Any member may be sent a [`PeerMessage`]:
//! that is how it becomes a coordinator.

mod doubt;
mod election;
mod inbound;
mod leadership;
mod log;
mod membership;
mod message;
mod node;
mod store;
mod straggler;
mod voters;

use std::collections::{BTreeMap, BTreeSet};

use ebb_director::{ClusterMap, Command, Director, Event, RequestId, SessionId};
use ebb_net::admin::Survivor;
use ebb_protocol::admin::{AdminReply, AdminRequest, Census, MemberSpec, Refusal};
use ebb_protocol::control::{Order, Report};
use ebb_protocol::guard::Guard;
use ebb_protocol::{MemberId, Time};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use doubt::Doubt;
use election::Election;
use leadership::Leadership;
use log::{Checkpoint, Promises, Record};
pub use log::{LogError, LogPosition, Memory, Recovered};
pub use membership::{Membership, members_of};
use membership::{NodeId, member_of, node_id};
pub use message::PeerMessage;
use message::{Body, Notes};
use node::Node;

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
    /// Everyone in the host's directory. Needed only while [`Coordinator::is_in_doubt`], and again when
    /// it changes.
    Members(BTreeSet<MemberId>),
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
    doubt: Option<Doubt>,
    leadership: Option<Leadership>,
    /// Who waits for this node's notes, and their nonces.
    askers: BTreeMap<MemberId, u64>,
    asked_for_news: Time,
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
        node.memory = if Guard::CoordinatorRestartRule.holds() { found.memory } else { Memory::Whole };
        // It makes no promise until this write is durable.
        if must_replace_log {
            node.write(Vec::new());
        }
        node.advance(|_, _| {});
        let doubt = (node.memory != Memory::Whole).then(|| Doubt::new(now, random.random(), notes(&node)));
        Ok(Self {
            election: Election::at_start(now, &node),
            leadership: None,
            askers: BTreeMap::new(),
            asked_for_news: now,
            member,
            settings,
            random,
            node,
            doubt,
        })
    }

    /// Starts a new cluster's quorum with this member as its sole voter. Does nothing if it has a log.
    pub fn bootstrap(&mut self, now: Time, seed: MemberSpec, fence: u64) {
        if self.survivor().is_none() {
            let mut map = ClusterMap::default();
            map.apply(Command::bootstrap(seed, fence));
            self.found_quorum(now, map, self.node.lineage);
        }
    }

    /// What this member could contribute to restarting a lost quorum. `None` if it has no log.
    pub fn survivor(&self) -> Option<Survivor> {
        let LogPosition { term, index } = self.node.last();
        let voters = members_of(self.node.membership().all_voters());
        (index > 0).then_some(Survivor {
            lineage: self.node.lineage,
            term,
            index,
            member: self.member,
            voters,
        })
    }

    /// The last resort: restarts the quorum from the census and this log, if any, uncommitted entries included.
    /// Coordinators of the old lineage drop their logs as they hear of it.
    pub fn force_quorum(&mut self, now: Time, census: Census) {
        self.advance(now);
        let mut map = self.node.map().clone();
        for entry in self.node.store().unapplied().iter().filter(|entry| !entry.changes_membership) {
            store::apply_commands(&mut map, &entry.data, |_, _| {});
        }
        map.restart(census);
        // The random half orders two lineages that were started at once.
        let lineage = ((self.node.lineage >> 32) + 1) << 32 | u64::from(self.random.random::<u32>());
        self.found_quorum(now, map, lineage);
    }

    fn found_quorum(&mut self, now: Time, mut map: ClusterMap, lineage: u64) {
        let node = self.draw_node_id();
        map.set_quorum([self.member].into(), BTreeSet::new());
        let at = LogPosition { term: self.node.term() + 1, index: 1 };
        let checkpoint =
            Checkpoint { at, membership: Membership::sole(node), map: store::encode(&map).into() };
        let promises = Promises { node, lineage, term: at.term, vote: raft::INVALID_ID, last: at };
        self.start_over(
            now,
            Record { promises, commit: at.index, checkpoint: Some(checkpoint), ..Record::default() },
        );
    }

    fn draw_node_id(&mut self) -> NodeId {
        node_id(self.member, self.random.random())
    }

    fn start_over(&mut self, now: Time, state: Record) {
        self.node.start_over(state, Memory::Whole);
        self.election = Election::at_start(now, &self.node);
        self.doubt = None;
        self.notice_deposition();
    }

    pub fn handle(&mut self, now: Time, input: Input) {
        match (input, &mut self.leadership) {
            (Input::Peer { from, message }, _) => self.receive(now, from, message),
            (Input::PeerLost(member), Some(leadership)) => leadership.lost(member),
            (Input::PeerLost(member), None) => {
                if member != self.member && self.leader() == Some(member) {
                    self.node.stand_back();
                }
            }
            (Input::Members(members), _) => {
                if let Some(doubt) = &mut self.doubt {
                    doubt.add_members(members.into_iter().chain(self.node.map().active_members()));
                }
                self.enter_least_term();
            }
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
        self.notice_deposition();
    }

    pub fn poll(&mut self, now: Time) -> Vec<Output> {
        self.node.is_idle = self.leadership.as_mut().is_some_and(|held| held.is_idle(now, &self.node));
        self.election.keep_time(now, &mut self.node);
        self.advance(now);
        self.pursue_doubt(now);
        self.ask_for_news(now);
        self.election.poll(now, &mut self.node, self.doubt.is_none(), &mut self.random);
        loop {
            self.advance(now);
            self.lead(now);
            if !self.node.raw.has_ready() {
                break;
            }
        }
        self.answer_askers();
        std::mem::take(&mut self.node.outputs)
    }

    pub fn deadline(&self) -> Time {
        let doubt = self.doubt.as_ref().map(Doubt::deadline);
        let leadership = self.leadership.as_ref().map(Leadership::deadline);
        doubt.into_iter().chain(leadership).fold(self.election.deadline(), Time::min)
    }

    fn advance(&mut self, now: Time) {
        self.notice_deposition();
        self.node.advance(|map, outcome| {
            if let Some(leadership) = &mut self.leadership {
                leadership.inform(now, map, Event::Applied(outcome));
            }
        });
        // The library would let it lead on after a change that it inherited took its vote away.
        if self.node.leads() && !self.node.membership().votes(self.node.id()) {
            self.node.stand_back();
            self.notice_deposition();
        }
    }

    fn notice_deposition(&mut self) {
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
        let leadership = self.leadership.get_or_insert_with(|| {
            tracing::info!(term, "leading the coordinators");
            let (seed, settings) = (self.random.random(), self.settings.director.clone());
            Leadership::new(term, Director::new(now, self.node.map(), self.member, seed, settings))
        });
        leadership.poll(now, &mut self.node);
    }

    fn pursue_doubt(&mut self, now: Time) {
        let Some(doubt) = &mut self.doubt else { return };
        if doubt.floor().is_none_or(|floor| self.node.last() < floor) {
            for (member, question) in doubt.questions(now) {
                self.node.tell(member, Body::Ask(question));
            }
            return;
        }
        tracing::info!("this coordinator's log is confirmed, so it takes part again");
        self.doubt = None;
        self.node.memory = Memory::Whole;
        self.node.write(Vec::new());
        self.election = Election::at_start(now, &self.node);
    }

    fn notes(&self) -> Notes {
        notes(&self.node)
    }

    fn answer_askers(&mut self) {
        if !self.askers.is_empty() && self.node.is_at_rest() {
            let notes = self.notes();
            for (asker, nonce) in std::mem::take(&mut self.askers) {
                self.node.tell(asker, Body::Notes { nonce, notes: notes.clone() });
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

    pub fn leaderless_since(&self) -> Option<Time> {
        self.election.leaderless_since()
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
    pub fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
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

fn notes(node: &Node) -> Notes {
    Notes {
        node: node.id(),
        term: node.term(),
        last: node.last(),
        applied: node.store().applied,
        membership: node.membership().clone(),
        forgetful: node.memory == Memory::Lost,
    }
}
