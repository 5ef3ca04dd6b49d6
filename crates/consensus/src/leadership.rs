//! What only the leader does, for one term: it proposes commands, confirms its lead, steers the
//! membership and vouches for restarted nodes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ebb_protocol::{MemberId, Time};

use crate::log::LogPosition;
use crate::membership::{NodeId, member_of, members_of};
use crate::message::Body;
use crate::node::Node;
use crate::stalls::Stalls;
use crate::store::encode;
use crate::voters::{Situation, Step};
use crate::{Machine, Round};

const RECENTLY: Duration = Duration::from_millis(500);
/// A node within this many entries of the commit index keeps up.
const CLOSE_ENOUGH: u64 = 64;
const REPEAT_QUESTION: Duration = Duration::from_millis(50);
/// A leader applies only what its own disk holds, so one whose disk trails the others' gives up the lead.
const SLOW_DISK: Duration = Duration::from_secs(2);
/// Under overload the successor's disk is likely to be as slow, and a new leader has more to do.
const SLOWEST_DISK: Duration = Duration::from_secs(15);
/// Where the followers' disks are slow too, it is given this many times what their last commit took besides.
const SLOW_COMMITS: u32 = 20;
/// With no entry in the log and no work for its user for this long, a leader is idle.
const IDLE_AFTER: Duration = Duration::from_secs(2);

struct ReadRound {
    number: Round,
    context: Vec<u8>,
    /// The commit index, once a quorum has confirmed the leader.
    index: Option<u64>,
}

pub(crate) struct Leadership<M: Machine> {
    pub term: u64,
    /// Whether its user has work, and how long a stall that user would put up with.
    pub load: (bool, Option<Duration>),
    /// Held while leadership is being transferred, which may yet be called off.
    unproposed: Vec<M::Command>,
    wants_round: bool,
    rounds: VecDeque<ReadRound>,
    rounds_begun: Round,
    pub confirmed: Round,
    announced: BTreeMap<MemberId, NodeId>,
    heard: BTreeMap<NodeId, Time>,
    asked: BTreeMap<MemberId, Time>,
    pub is_settled: bool,
    pub stalls: Stalls,
    /// Each asker's nonce, and the entry proposed for it.
    vouching: BTreeMap<MemberId, (u64, LogPosition)>,
    /// A committed index that the own disk lacked, and when.
    trailing: Option<(u64, Time)>,
    /// An index that wasn't committed yet, and when.
    uncommitted: Option<(u64, Time)>,
    commit_time: Duration,
    /// The log's last index, and when the cluster was last seen at work.
    last_work: (u64, Time),
    /// Proposals wait during a transfer of the lead, so one that isn't needed is tried only once.
    has_offered_lead: bool,
}

impl<M: Machine> Leadership<M> {
    pub fn new(term: u64) -> Self {
        Self {
            term,
            load: (true, Some(Duration::ZERO)),
            unproposed: Vec::new(),
            wants_round: false,
            confirmed: 0,
            rounds: VecDeque::new(),
            rounds_begun: 0,
            announced: BTreeMap::new(),
            heard: BTreeMap::new(),
            asked: BTreeMap::new(),
            is_settled: false,
            stalls: Stalls::default(),
            vouching: BTreeMap::new(),
            trailing: None,
            uncommitted: None,
            commit_time: Duration::ZERO,
            last_work: (0, Time::ZERO),
            has_offered_lead: false,
        }
    }

    pub fn propose(&mut self, command: M::Command) {
        self.unproposed.push(command);
    }

    /// The round that will begin next.
    pub fn confirm(&mut self) -> Round {
        self.wants_round = true;
        self.rounds_begun + 1
    }

    pub fn has_work(&self, node: &Node<M>) -> bool {
        self.wants_round || self.may_propose(node)
    }

    fn may_propose(&self, node: &Node<M>) -> bool {
        !self.unproposed.is_empty() && !node.raft.is_transferring_lead()
    }

    pub fn heard_from(&mut self, now: Time, node: NodeId) {
        self.heard.insert(node, now);
    }

    /// Until it is heard again, no change of voters may count on it for a majority.
    pub fn lost(&mut self, member: MemberId) {
        self.heard.retain(|node, _| member_of(*node) != member);
    }

    pub fn announce(&mut self, node: NodeId) {
        self.announced.insert(member_of(node), node);
    }

    pub fn vouch_for(&mut self, node: &mut Node<M>, asker: MemberId, nonce: u64) {
        let is_under_way = self.vouching.get(&asker).is_some_and(|(earlier, _)| *earlier == nonce);
        if !is_under_way && node.raft.propose(Vec::new()).is_ok() {
            self.vouching.insert(asker, (nonce, node.last()));
        }
    }

    pub fn is_idle(&mut self, now: Time, node: &Node<M>) -> bool {
        let last = node.last().index;
        if last != self.last_work.0 || !self.is_settled || self.load.0 {
            self.last_work = (last, now);
        }
        now >= self.last_work.1 + IDLE_AFTER
    }

    pub fn poll(&mut self, now: Time, node: &mut Node<M>) {
        let applied = node.store().applied;
        for (asker, (nonce, fresh)) in self.vouching.extract_if(.., |_, (_, fresh)| *fresh <= applied) {
            node.tell(asker, Body::Vouch { nonce, fresh });
        }
        self.steer(now, node);
        self.confirm_reads(node);
        if self.may_propose(node) {
            let batch = encode(&std::mem::take(&mut self.unproposed));
            node.raft.propose(batch).expect("a leader that stays takes every proposal");
        }
    }

    fn confirm_reads(&mut self, node: &mut Node<M>) {
        if std::mem::take(&mut self.wants_round) {
            // With a context used twice, a late answer to the first use would confirm the second.
            self.rounds_begun += 1;
            let context = encode(&(self.term, self.rounds_begun));
            node.raft.read_index(context.clone());
            self.rounds.push_back(ReadRound { context, index: None, number: self.rounds_begun });
        }
        for read in node.confirmed_reads.drain(..) {
            if let Some(round) = self.rounds.iter_mut().find(|round| round.context == read.request_ctx) {
                round.index = Some(read.index);
            }
        }
        let applied = node.store().applied.index;
        while let Some(round) =
            self.rounds.pop_front_if(|round| round.index.is_some_and(|index| index <= applied))
        {
            self.confirmed = round.number;
        }
    }

    fn steer(&mut self, now: Time, node: &mut Node<M>) {
        let (membership, keeping_up) = (node.membership(), self.keeping_up(now, node));
        let target = node.machine().voter_target().cloned().unwrap_or_else(|| members_of(&membership.voters));
        let mut matched = BTreeMap::from_iter(target.iter().map(|&member| (member, 0)));
        for (id, index) in node.raft.matched() {
            matched.entry(member_of(id)).and_modify(|best| *best = index.max(*best)).or_insert(index);
        }
        self.stalls.note(now, node.raft.indexes().committed, matched);
        let is_absent = |it: &MemberId| membership.is_sole(node.id()) && node.machine().is_given_up(*it);
        let absent = target.iter().copied().filter(is_absent).collect();
        let situation = Situation {
            leader: node.id(),
            membership,
            target: &target,
            announced: &self.announced,
            keeping_up: &keeping_up,
            absent: &absent,
        };
        let (unidentified, step) = (situation.unidentified(), situation.next_step());
        self.is_settled = situation.is_settled();
        for member in unidentified {
            if self.asked.get(&member).is_none_or(|at| now >= *at + REPEAT_QUESTION) {
                self.asked.insert(member, now);
                node.tell(member, Body::WhoAreYou);
            }
        }
        let disk_is_slow = self.disk_is_slow(now, node);
        match step {
            _ if node.raft.is_transferring_lead() => {}
            _ if disk_is_slow => transfer_lead(node, &keeping_up),
            _ if node.raft.has_pending_change() => {}
            Some(Step::TransferLead) => {
                ebb_breakpoint::reach("lead-transfer");
                transfer_lead(node, &keeping_up);
            }
            Some(Step::Change(change)) => {
                tracing::info!(?change, "changing the voters");
                ebb_breakpoint::reach(change.name());
                let change = change.for_raft(node.membership());
                node.raft.propose_change(change).expect("a leader that stays takes every proposal");
            }
            None => self.offer_lead(node, &keeping_up),
        }
    }

    /// If the leader went down with the others that rest, whatever waits for them would wait for an election too.
    /// One that its user has no patience with may have a sound disk and a slow link.
    fn offer_lead(&mut self, node: &mut Node<M>, keeping_up: &BTreeSet<NodeId>) {
        let rests = |id: NodeId| node.machine().rests(member_of(id));
        if !self.has_offered_lead && (rests(node.id()) || self.load.1.is_none()) {
            let successors = keeping_up.iter().copied().filter(|&successor| !rests(successor)).collect();
            transfer_lead(node, &successors);
            self.has_offered_lead = node.raft.is_transferring_lead();
        }
    }

    fn keeping_up(&self, now: Time, node: &Node<M>) -> BTreeSet<NodeId> {
        let committed = node.raft.indexes().committed;
        let answers =
            |id: NodeId| id == node.id() || self.heard.get(&id).is_some_and(|at| now <= *at + RECENTLY);
        let is_close = |matched: u64| matched > 0 && matched + CLOSE_ENOUGH >= committed;
        node.raft.matched().filter(|(id, index)| answers(*id) && is_close(*index)).map(|(id, _)| id).collect()
    }

    fn disk_is_slow(&mut self, now: Time, node: &Node<M>) -> bool {
        let log = node.raft.indexes();
        self.trailing.take_if(|(index, _)| *index <= log.durable);
        if let Some((_, since)) = self.uncommitted.take_if(|(index, _)| *index <= log.committed) {
            self.commit_time = now - since;
        }
        if log.last > log.committed {
            self.uncommitted.get_or_insert((log.last, now));
        }
        let usual = SLOW_DISK + self.commit_time * SLOW_COMMITS;
        // One that rests would give the lead straight back.
        let would_keep_it = |id: &NodeId| {
            *id != node.id() && node.membership().votes(*id) && !node.machine().rests(member_of(*id))
        };
        let has_no_successor = || !self.keeping_up(now, node).iter().any(would_keep_it);
        let patience = self.load.1.or_else(|| has_no_successor().then_some(usual));
        let limit = patience.map_or(Duration::ZERO, |patience| usual.max(patience).min(SLOWEST_DISK));
        log.committed > log.durable && now >= self.trailing.get_or_insert((log.committed, now)).1 + limit
    }
}

fn transfer_lead<M: Machine>(node: &mut Node<M>, keeping_up: &BTreeSet<NodeId>) {
    let matched =
        |successor: &NodeId| node.raft.matched().find(|(id, _)| id == successor).map(|(_, index)| index);
    let successors = node
        .membership()
        .voters
        .intersection(keeping_up)
        .copied()
        .filter(|successor| *successor != node.id());
    let rank = |it: &NodeId| (!node.machine().rests(member_of(*it)), matched(it));
    if let Some(successor) = successors.max_by_key(rank) {
        tracing::info!(to = %member_of(successor), "transferring the lead");
        node.raft.transfer_lead(successor);
    }
}
