//! One node of a Raft group, for any [`Machine`], with time, randomness and I/O passed in.
//!
//! The nodes keep one history. No committed command is lost, and no two nodes lead in one term, through any crash,
//! pause or partition, with any disks empty or damaged, and with one that is an old copy and doesn't show it.
//! Where too few logs are left to be sure of that, they elect no one until the quorum is restarted in a new lineage,
//! by force, or by `resume` once a person has given up the voters that are missing.
//!
//! `node` turns what Raft has ready into writes and messages, and reaches the library only through `adapter`.
//! `election` says when to stand. `leadership` proposes, confirms the lead and changes the `voters`. `rejoin` keeps
//! a node out of Raft until others have confirmed its log, `catch_up` informs one that missed its own removal, and
//! `founding` starts a quorum. Only [`io`] touches a file.
//!
//! The host reads the log and the high-water mark into a [`Recovered`], passes every waiting [`Input`] to
//! [`Quorum::handle`], then calls [`Quorum::poll`] and carries out the [`Output`]s. It polls again after more input,
//! while [`Quorum::has_work`], and at [`Quorum::deadline`]. A node with no log joins when a leader calls it.

mod adapter;
mod catch_up;
mod election;
mod founding;
mod inbound;
pub mod io;
mod leadership;
mod log;
mod log_file;
mod machine;
mod membership;
mod message;
pub mod model;
mod node;
mod rejoin;
mod resume;
mod stalls;
mod store;
#[cfg(test)]
mod tests;
mod voters;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::guard::Guard;
use ebb_protocol::{DiskId, ForgetId, Lineage, MemberId, Time};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use election::Election;
use leadership::Leadership;
pub use log::{Integrity, LogError, LogPosition, Recovered};
use log::{Promises, Record};
pub use machine::{Machine, Respondent};
use membership::node_id;
pub use membership::{Membership, NodeId, member_of, members_of};
pub use message::PeerMessage;
use message::{Body, LogSummary, Question};
use node::Node;
use rejoin::Rejoin;

pub type WriteId = u64;
/// Counts a leader's confirmations of its lead, from 1 in each term.
pub type Round = u64;

#[derive(Debug)]
pub enum Input {
    Peer {
        from: MemberId,
        message: PeerMessage,
    },
    /// Its connection closed. Only a hint, which speeds up an election.
    PeerLost(MemberId),
    /// Everyone that the host has heard of from outside the log. Needed before each poll at which
    /// [`Quorum::wants_directory`].
    Directory {
        members: BTreeSet<MemberId>,
        /// The one that the host registers with, if it does.
        disk: Option<DiskId>,
        /// See [`Respondent::version`].
        version: u64,
    },
    /// The members that a person has said are gone for good. Due with each [`Input::Directory`], if there can be any.
    GivenUp(BTreeMap<MemberId, ForgetId>),
    /// This write and all before it are durable, and its high-water mark is in place.
    Written(WriteId),
}

#[derive(Debug)]
pub enum Output {
    Send { to: MemberId, message: PeerMessage },
    Write(Write),
}

/// Writes are carried out in order: the log is synced, then the high-water mark is set, then [`Input::Written`].
/// Appends may share the sync of the write before them, under the last one's mark.
#[derive(Clone, Debug)]
pub struct Write {
    pub id: WriteId,
    /// The bytes atomically replace the log. Otherwise they are appended.
    pub replaces_log: bool,
    /// The log that they replace is of a lineage before this one, and is kept under another name.
    pub begins: Option<Lineage>,
    pub bytes: Vec<u8>,
    pub high_water: Vec<u8>,
}

pub struct Quorum<M: Machine> {
    member: MemberId,
    random: StdRng,
    node: Node<M>,
    election: Election,
    rejoin: Option<Rejoin>,
    /// The write that recorded the end of a rejoin.
    confirming_write: WriteId,
    leadership: Option<Leadership<M>>,
    /// Who waits for this node's summary, and their nonces.
    askers: BTreeMap<MemberId, u64>,
    /// As the host's directory last named them.
    listed: BTreeSet<MemberId>,
    given_up: BTreeMap<MemberId, ForgetId>,
    disk: Option<DiskId>,
    version: u64,
    asked_for_checkpoint: Time,
    survey: resume::Survey<M>,
    own_claim: Option<Lineage>,
    /// The quorum may have resumed without these, so this node holds no election with them until it has had a leader.
    barred: BTreeSet<MemberId>,
    /// The write that made it a sole voter.
    founding_write: WriteId,
}

impl<M: Machine> Quorum<M> {
    /// `seed` must differ between starts. The log is rewritten from a checkpoint once it has outgrown
    /// `compact_after_bytes`, and twice the checkpoint.
    pub fn new(
        now: Time,
        member: MemberId,
        seed: u64,
        mut found: Recovered,
        compact_after_bytes: usize,
    ) -> Result<Self, LogError> {
        let owner = found.state.as_ref().map_or(member, |state| member_of(state.promises.node));
        if owner != member {
            return Err(LogError::Foreign(owner));
        }
        let mut random = StdRng::seed_from_u64(seed);
        let fresh = Promises { node: node_id(member, random.random()), ..Promises::default() };
        if let Some(state) = found.state.as_mut().filter(|_| found.is_copy) {
            tracing::warn!(
                "this log is a copy or came from another machine, so this node waits for a vote of its own"
            );
            (state.promises.node, state.promises.vote) = (fresh.node, fresh.vote);
            (found.integrity, found.unproved) = (Integrity::Whole, None);
        }
        let must_replace_log = found.state.is_some() && found.unproved.is_none();
        let state = found.state.unwrap_or(Record { promises: fresh, ..Record::default() });
        let mut node = Node::new(state, found.unproved.map_or(0, |bytes| bytes.end), compact_after_bytes)?;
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
            confirming_write: 0,
            leadership: None,
            askers: BTreeMap::new(),
            listed: BTreeSet::new(),
            given_up: BTreeMap::new(),
            disk: None,
            version: 0,
            asked_for_checkpoint: now,
            survey: Default::default(),
            own_claim: None,
            barred: BTreeSet::new(),
            founding_write: 0,
            member,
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
        (self.rejoin, self.survey, self.own_claim, self.barred) = Default::default();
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
            (Input::Directory { members, disk, version }, _) => {
                if let Some(rejoin) = &mut self.rejoin {
                    rejoin.note_members(&members | &self.node.machine().members());
                }
                (self.listed, self.disk, self.version) = (members, disk, version);
                self.enter_least_term();
            }
            (Input::GivenUp(members), _) => self.given_up = members,
            (Input::Written(id), _) => self.node.written(id),
        }
        self.notice_lost_lead();
    }

    /// While this node serves, `observe` sees the outcome of each command that it proposed in this term, in order.
    pub fn poll(&mut self, now: Time, mut observe: impl FnMut(&M, M::Outcome)) -> Vec<Output> {
        self.node.is_idle = self.leadership.as_mut().is_some_and(|held| held.is_idle(now, &self.node));
        self.election.keep_time(now, &mut self.node);
        self.advance(&mut observe);
        self.pursue_rejoin(now);
        self.ask_for_checkpoint(now);
        self.election.poll(now, &mut self.node, self.rejoin.is_none(), &mut self.random);
        loop {
            self.advance(&mut observe);
            self.lead(now);
            if !self.node.raft.has_ready() {
                break;
            }
        }
        self.answer_askers();
        assert_eq!(
            self.rejoin.is_none(),
            self.node.integrity == Integrity::Whole,
            "a mark vouches only for a confirmed log"
        );
        std::mem::take(&mut self.node.outputs)
    }

    /// Whether a poll is due, for what has been proposed or is to be confirmed.
    pub fn has_work(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| leadership.has_work(&self.node))
    }

    pub fn deadline(&self) -> Time {
        self.rejoin.as_ref().map_or(Time::MAX, Rejoin::deadline).min(self.election.deadline())
    }

    fn advance(&mut self, mut observe: impl FnMut(&M, M::Outcome)) {
        self.notice_lost_lead();
        self.node.advance(|machine, outcome| {
            if self.leadership.is_some() {
                observe(machine, outcome);
            }
        });
        // The library would let it lead on after a change that it inherited took its vote away.
        if self.node.leads() && !self.node.membership().votes(self.node.id()) {
            self.node.step_down();
            self.notice_lost_lead();
        }
    }

    fn notice_lost_lead(&mut self) {
        let node = &self.node;
        if let Some(ended) = self.leadership.take_if(|held| !node.leads() || held.term != node.term()) {
            tracing::info!(term = ended.term, "no longer leading the quorum");
        }
    }

    fn lead(&mut self, now: Time) {
        let term = self.node.term();
        if !self.node.leads() || self.node.store().applied.term != term {
            return;
        }
        assert!(self.rejoin.is_none(), "a node whose log is unconfirmed never leads");
        self.drop_claims();
        let leadership = self.leadership.get_or_insert_with(|| {
            tracing::info!(term, "leading the quorum");
            Leadership::new(term)
        });
        leadership.poll(now, &mut self.node);
    }

    fn pursue_rejoin(&mut self, now: Time) {
        if self.rejoin.as_ref().is_none_or(|rejoin| now >= rejoin.deadline()) {
            self.consider_resuming(now);
        }
        let Some(rejoin) = &mut self.rejoin else { return };
        if rejoin.floor().is_none_or(|floor| self.node.last() < floor) {
            for (member, question) in rejoin.questions(now, M::LAST_RESORT) {
                self.node.tell(member, Body::Ask(Question { claimed: self.survey.claimed, ..question }));
            }
            return;
        }
        tracing::info!("this node's log is confirmed, so it takes part again");
        (self.rejoin, self.survey) = Default::default();
        self.node.integrity = Integrity::Whole;
        self.node.write(Vec::new());
        self.confirming_write = self.node.last_write();
        self.election = Election::at_start(now, &self.node);
    }

    fn summary(&self) -> LogSummary {
        LogSummary {
            disk: self.disk,
            version: self.version,
            claimed: self.survey.claimed,
            ..summary(&self.node)
        }
    }

    fn answer_askers(&mut self) {
        if !self.askers.is_empty() && self.node.is_at_rest() {
            let summary = self.summary();
            for (asker, nonce) in std::mem::take(&mut self.askers) {
                self.node.tell(asker, Body::LogSummary { nonce, summary: summary.clone() });
            }
        }
    }

    /// The term in which this node leads, once it has applied all earlier terms. Whatever its user keeps as leader
    /// ends when this changes.
    pub fn serving_term(&self) -> Option<u64> {
        self.leadership.as_ref().map(|leadership| leadership.term)
    }

    /// Rises when a lost quorum is restarted by force. A lineage and a term together name one leader.
    pub fn lineage(&self) -> Lineage {
        self.node.lineage
    }

    /// Only while it serves. If its term ends first, the command may or may not take effect.
    pub fn propose(&mut self, command: M::Command) {
        self.leadership.as_mut().expect("only a leader proposes").propose(command);
    }

    /// Only while it serves. Once this round is [`confirmed`](Self::confirmed), the machine holds all that any
    /// leader had committed before this call.
    pub fn confirm(&mut self) -> Round {
        self.leadership.as_mut().expect("only a leader confirms its lead").confirm()
    }

    /// The latest round of this term that a majority has answered. It stands for the earlier ones too.
    pub fn confirmed(&self) -> Round {
        self.leadership.as_ref().map_or(0, |leadership| leadership.confirmed)
    }

    /// A leader that isn't busy sends fewer heartbeats. It bears a slow disk for at least `patience`.
    /// With no patience, it offers the lead once, and gives it up whenever its disk trails.
    pub fn set_load(&mut self, is_busy: bool, patience: Option<Duration>) {
        if let Some(leadership) = &mut self.leadership {
            leadership.load = (is_busy, patience);
        }
    }

    pub fn leader(&self) -> Option<MemberId> {
        self.node.leader().map(member_of)
    }

    pub fn leaderless_since(&self) -> Option<Time> {
        self.election.leaderless_since()
    }

    /// Voters and learners, as far as this node knows.
    pub fn participants(&self) -> BTreeSet<MemberId> {
        members_of(self.node.membership().nodes())
    }

    /// This node leads, and the voters are the ones that the machine asks for.
    pub fn is_settled(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| leadership.is_settled)
    }

    /// How long the log of each member that is behind has stood still, if this node leads.
    pub fn stalls(&self) -> impl Iterator<Item = (MemberId, std::time::Duration)> {
        self.leadership.iter().flat_map(|leadership| leadership.stalls.lengths())
    }

    /// It has waited for a while, only because one of the logs that are left may be an old copy.
    pub fn suspects_old_disk(&self) -> bool {
        self.rejoin.as_ref().is_some_and(Rejoin::suspects_old_disk)
    }

    pub fn abstention(&self) -> Option<ebb_protocol::admin::Abstention> {
        self.survey.obstacle.clone().or_else(|| self.rejoin.as_ref()?.abstention())
    }

    /// It waits for others to confirm that its disk isn't old.
    pub fn is_rejoining(&self) -> bool {
        self.rejoin.is_some()
    }

    /// It isn't rejoining, and its disk says so too. Until then a restart could find its log short again.
    pub fn is_confirmed(&self) -> bool {
        self.rejoin.is_none() && self.node.is_durable(self.confirming_write)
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

    /// It is committed, but may be behind until a round is confirmed.
    pub fn machine(&self) -> &M {
        self.node.machine()
    }

    /// The last entry that [`machine`](Self::machine) reflects.
    pub fn applied(&self) -> LogPosition {
        self.node.store().applied
    }

    pub fn last(&self) -> LogPosition {
        self.node.last()
    }

    pub fn has_log(&self) -> bool {
        self.last().index > 0
    }
}

fn summary(node: &Node<impl Machine>) -> LogSummary {
    LogSummary {
        node: node.id(),
        term: node.term(),
        last: node.last(),
        applied: node.store().applied,
        membership: node.membership().clone(),
        integrity: node.integrity,
        has_leader: node.leader().is_some(),
        version: 0,
        claimed: 0,
        stops_sole_voter: true,
        disk: None,
        unused_voters: BTreeSet::new(),
    }
}
