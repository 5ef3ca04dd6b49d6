//! One of several controllers' copy of the store, with time, randomness and I/O passed in.
//!
//! The replicas agree on a [`Core`](crate::Core)'s entries, not on requests, since the core reads the time, a random
//! generator and the coordinators. Only the leader runs a core: it restores a new one at each [`Output::Lead`], and drops it
//! at [`Output::Resigned`]. Its host keeps two rules, and then the controllers act as one that restarts now and then:
//!
//! - A request reaches the core only after a [`Call::Confirm`] that was made once the request had arrived. So a leader
//!   that has been replaced shows no old state, issues no ticket, and permits no deletion.
//! - What a reply promises is first saved with [`Call::Save`], which fails for any term but the one that leads.
//!
//! `state` is what is agreed on, and `roster` decides who the controllers are. [`ebb_consensus`] does the rest, and keeps a
//! replica with an old or empty disk from voting until it has caught up. No clock bears on any of this but for speed.

mod roster;
mod state;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use ebb_api::{ControllerLog, ControllerPlace, ControllerRow, Error, ErrorKind, Result};
use ebb_consensus::{self as consensus, LogError, Quorum, Recovered, Write, WriteId};
use ebb_protocol::{Lineage, MemberId, Time, guard::Guard};
use roster::ControllerRoster;
pub use roster::{Amendment, check_reach};
use serde::{Deserialize, Serialize};
pub use state::{Edits, Rows, edits_of, entries_of, name_of};
use state::{State, Step, id_of};

const COMPACT_AFTER_BYTES: usize = 4 << 20;
/// By then a leader has heard from every host that is up, or given up on it.
const STORE_PROVED_AFTER: Duration = Duration::from_secs(6);

pub type CallId = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage {
    /// The sender votes, and has caught up.
    is_ready: bool,
    body: consensus::PeerMessage,
}

#[derive(Debug)]
pub enum Call {
    /// Done once most controllers have the edits on disk.
    Save {
        term: u64,
        edits: Edits,
    },
    /// Done once most controllers have agreed, since this call, that the term goes on.
    Confirm {
        term: u64,
    },
    Amend(Amendment),
    /// Goes on alone, in a lineage above `highest`. `spare` is what to start from if the log holds nothing.
    Recover {
        spare: Rows,
        highest: Lineage,
    },
}

#[derive(Debug)]
pub enum Input {
    Peer {
        from: SocketAddr,
        pid: u32,
        message: PeerMessage,
    },
    /// Only a hint, which speeds up an election.
    PeerLost(SocketAddr),
    /// A caller has heard of it.
    Lineage(Lineage),
    Written(WriteId),
    Call {
        id: CallId,
        call: Call,
    },
}

#[derive(Debug)]
pub enum Output {
    Send {
        to: SocketAddr,
        message: PeerMessage,
    },
    Write(Write),
    /// With [`ErrorKind::NotLeader`] the call had no effect, and with [`ErrorKind::Unreachable`] it may have.
    Done {
        id: CallId,
        outcome: Result<()>,
    },
    /// `term` counts this replica's own leads. With `is_failover` the rows are those that a leader has been serving
    /// from, so they can't be an old copy.
    Lead {
        term: u64,
        rows: Rows,
        is_failover: bool,
    },
    /// It comes before the failures of the term's calls.
    Resigned,
}

pub fn not_leader() -> Error {
    Error::new(ErrorKind::NotLeader, "this controller doesn't lead")
}

pub struct SetAsideLog {
    /// As in [`ControllerLog`].
    pub last: (Lineage, u64, u64),
    pub rows: Rows,
}

struct Lead {
    /// Raft's lineage and term.
    key: (u64, u64),
    roster: ControllerRoster,
    /// Who waits for each step that has been proposed, in order.
    proposed: VecDeque<Option<CallId>>,
    confirming: VecDeque<(u64, CallId)>,
}

pub struct Replica {
    place: ControllerPlace,
    pid: u32,
    quorum: Quorum<State>,
    /// From the home, for as long as the log says nothing.
    told_of: Vec<SocketAddr>,
    /// Of everyone that was ever named or heard.
    directory: BTreeMap<MemberId, SocketAddr>,
    lead: Option<Lead>,
    terms: u64,
    /// A lineage, and when it was first seen to have a leader.
    first_led: Option<(u64, Time)>,
    recovering: Vec<CallId>,
    outputs: Vec<Output>,
}

impl Replica {
    /// `seed` must differ between starts. `told_of` are the controllers that this machine last knew of.
    pub fn new(
        now: Time,
        place: ControllerPlace,
        pid: u32,
        seed: u64,
        found: Recovered,
        told_of: &[SocketAddr],
    ) -> Result<Self, LogError> {
        Ok(Replica {
            quorum: Quorum::new(now, id_of(place.address), seed, found, COMPACT_AFTER_BYTES)?,
            directory: told_of.iter().chain([&place.address]).map(|&it| (id_of(it), it)).collect(),
            told_of: told_of.into(),
            place,
            pid,
            lead: None,
            terms: 0,
            first_led: None,
            recovering: Vec::new(),
            outputs: Vec::new(),
        })
    }

    /// The last position and the rows of a log that was set aside, with its uncommitted entries, as a recovery takes it.
    pub fn read_set_aside(place: ControllerPlace, found: Recovered) -> Result<Option<SetAsideLog>, LogError> {
        let mut replica = Self::new(Time::ZERO, place, 0, 0, found, &[])?;
        let (last, mut rows) = (replica.log().last, Rows::new());
        replica.quorum.restart_by_force(Time::ZERO, 0, |state, _| rows = std::mem::take(&mut state.rows));
        Ok(last.map(|last| SetAsideLog { last, rows }))
    }

    /// The rows of such a log, without the entries that may never have taken effect.
    pub fn read_committed(place: ControllerPlace, found: Recovered) -> Result<Rows, LogError> {
        let mut replica = Self::new(Time::ZERO, place, 0, 0, found, &[])?;
        replica.advance(Time::ZERO);
        Ok(replica.quorum.machine().rows.clone())
    }

    /// Only for the lone controller that stored these rows, when a second is added.
    pub fn found(&mut self, now: Time, rows: Rows) {
        self.quorum.found(now, State::of(rows).led_by(self.place));
    }

    pub fn handle(&mut self, now: Time, input: Input) {
        match input {
            Input::Peer { from: address, pid, message: PeerMessage { is_ready, body } } => {
                let from = id_of(address);
                self.directory.insert(from, address);
                self.lead.iter_mut().for_each(|lead| lead.roster.hear(now, from, pid, is_ready));
                self.quorum.handle(now, consensus::Input::Peer { from, message: body });
            }
            Input::PeerLost(address) => {
                self.lead.iter_mut().for_each(|lead| lead.roster.lose(id_of(address)));
                self.quorum.handle(now, consensus::Input::PeerLost(id_of(address)));
            }
            Input::Lineage(lineage) => self.quorum.hear_of(now, lineage),
            Input::Written(id) => self.quorum.handle(now, consensus::Input::Written(id)),
            Input::Call { id, call } => {
                if let Err(error) = self.take_call(now, id, call) {
                    self.outputs.push(Output::Done { id, outcome: Err(error) });
                }
            }
        }
        self.follow_lead(now);
    }

    fn take_call(&mut self, now: Time, id: CallId, call: Call) -> Result<()> {
        let (quorum, current) = (&mut self.quorum, self.terms);
        match (call, &mut self.lead) {
            (Call::Recover { spare, highest }, _) => self.recover(now, id, spare, highest)?,
            (Call::Save { term, edits }, Some(lead)) if term == current || !Guard::SaveInItsTerm.holds() => {
                lead.propose(quorum, Step::Save(edits), Some(id));
            }
            (Call::Confirm { term }, Some(lead)) if term == current => {
                let round = if Guard::ConfirmedLead.holds() { quorum.confirm() } else { 0 };
                lead.confirming.push_back((round, id));
            }
            (Call::Amend(amendment), Some(lead)) => {
                let step = lead.roster.judge(now, quorum.machine(), self.place, amendment)?;
                lead.propose(quorum, step, Some(id));
            }
            _ => return Err(not_leader()),
        }
        Ok(())
    }

    fn recover(&mut self, now: Time, id: CallId, spare: Rows, highest: Lineage) -> Result<()> {
        if self.leader().is_some() {
            return Err(Error::refused("the controllers have a leader, so there is nothing to recover from"));
        }
        let place = self.place;
        self.quorum.restart_by_force(now, highest, |state, _| {
            let known = std::mem::take(state);
            *state = if known.rows.is_empty() { State::of(spare) } else { known }.led_by(place);
        });
        self.told_of = vec![place.address];
        self.recovering.push(id);
        Ok(())
    }

    /// Call it after any input, and at the [`deadline`](Self::deadline).
    pub fn poll(&mut self, now: Time) -> Vec<Output> {
        if self.quorum.wants_directory() {
            let enrolled = self.quorum.machine().ids().iter().copied();
            let members = enrolled.chain(self.told_of.iter().map(|&it| id_of(it))).collect();
            self.quorum.handle(now, consensus::Input::Directory { members, disk: None, version: 0 });
        }
        loop {
            self.advance(now);
            self.follow_lead(now);
            self.tend(now);
            if !self.quorum.has_work() {
                return std::mem::take(&mut self.outputs);
            }
        }
    }

    pub fn deadline(&self) -> Time {
        self.quorum.deadline()
    }

    fn advance(&mut self, now: Time) {
        let mut applied = 0;
        let outputs = self.quorum.poll(now, |_, ()| applied += 1);
        if let Some(lead) = &mut self.lead {
            let waiting = lead.proposed.drain(..applied).flatten();
            self.outputs.extend(waiting.map(|id| Output::Done { id, outcome: Ok(()) }));
        }
        let enrolled = self.quorum.machine().controllers.iter();
        self.directory.extend(enrolled.map(|(&id, enrolled)| (id, enrolled.place.address)));
        let is_ready = self.is_ready();
        self.outputs.extend(outputs.into_iter().filter_map(|output| match output {
            consensus::Output::Write(write) => Some(Output::Write(write)),
            consensus::Output::Send { to, message: body } => {
                Some(Output::Send { to: *self.directory.get(&to)?, message: PeerMessage { is_ready, body } })
            }
        }));
    }

    fn follow_lead(&mut self, now: Time) {
        let lineage = self.quorum.lineage();
        let key = self.quorum.serving_term().map(|term| (lineage, term));
        if let Some(ended) = self.lead.take_if(|lead| Some(lead.key) != key) {
            self.outputs.push(Output::Resigned);
            let unknown = ended.proposed.into_iter().flatten().map(|id| (id, Error::lost_lead()));
            let failed = unknown.chain(ended.confirming.into_iter().map(|(_, id)| (id, not_leader())));
            self.outputs.extend(failed.map(|(id, error)| Output::Done { id, outcome: Err(error) }));
        }
        self.first_led.take_if(|(led, _)| *led != lineage);
        if self.quorum.leader().is_some() {
            self.first_led.get_or_insert((lineage, now));
        }
        if let (None, Some(key)) = (&self.lead, key) {
            let roster = ControllerRoster::new(now, id_of(self.place.address));
            self.lead = Some(Lead { key, roster, proposed: VecDeque::new(), confirming: VecDeque::new() });
            self.terms += 1;
            let is_failover = self.first_led.is_some_and(|(_, since)| now >= since + STORE_PROVED_AFTER);
            let rows = self.quorum.machine().rows.clone();
            self.outputs.push(Output::Lead { term: self.terms, rows, is_failover });
        }
    }

    fn tend(&mut self, now: Time) {
        let Some(lead) = &mut self.lead else { return };
        let confirmed = self.quorum.confirmed();
        let done =
            std::iter::from_fn(|| Some(lead.confirming.pop_front_if(|(round, _)| *round <= confirmed)?.1));
        self.outputs
            .extend(done.chain(self.recovering.drain(..)).map(|id| Output::Done { id, outcome: Ok(()) }));
        let voters = consensus::members_of(self.quorum.membership().all_voters());
        if let Some(step) = lead.roster.review(now, self.quorum.machine(), &voters) {
            lead.propose(&mut self.quorum, step, None);
        }
    }

    fn is_ready(&self) -> bool {
        let quorum = &self.quorum;
        quorum.is_confirmed()
            && quorum.membership().votes(quorum.node_id())
            && !quorum.membership().is_joint()
    }

    pub fn leader(&self) -> Option<SocketAddr> {
        self.directory.get(&self.quorum.leader()?).copied()
    }

    /// The controllers' addresses in order, once this replica has them on its own disk from a leader.
    pub fn enrolled(&self) -> Option<Vec<SocketAddr>> {
        (self.has_state() && self.leader().is_some()).then(|| self.quorum.machine().addresses())
    }

    /// A founder applies its first entry only after the checkpoint before it is durable.
    fn has_state(&self) -> bool {
        self.quorum.applied().index > 1
    }

    /// Where a caller may find the leader, with this controller first. Empty until a founder's log is durable.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        let known = if self.has_state() { self.quorum.machine().addresses() } else { self.told_of.clone() };
        let own = (!known.is_empty()).then_some(self.place.address);
        own.into_iter().chain(known.into_iter().filter(|address| Some(*address) != own)).collect()
    }

    pub fn log(&self) -> ControllerLog {
        let (lineage, last) = (self.quorum.lineage(), self.quorum.last());
        ControllerLog {
            last: self.quorum.has_log().then_some((lineage, last.term, last.index)),
            lineage,
            has_leader: self.leader().is_some(),
            controllers: self.addresses(),
            ..ControllerLog::default()
        }
    }

    /// Empty unless it leads.
    pub fn rows(&self, now: Time) -> Vec<ControllerRow> {
        let (state, membership) = (self.quorum.machine(), self.quorum.membership());
        // While one that was dropped still votes, the rest survive less than their number suggests.
        let is_complete = consensus::members_of(membership.all_voters()).is_subset(state.ids());
        let rows = self.lead.iter().flat_map(|lead| lead.roster.rows(now, state, self.pid));
        rows.map(|row| ControllerRow { ready: row.ready && is_complete, ..row }).collect()
    }

    /// Of the controllers that the leader hasn't given up on.
    pub fn endpoint_ips(&self, now: Time) -> BTreeSet<IpAddr> {
        let is_gone = |id| self.lead.as_ref().is_some_and(|lead| lead.roster.is_gone(now, id));
        let present = self.quorum.machine().controllers.iter().filter(|(id, _)| !is_gone(**id));
        present.map(|(_, enrolled)| enrolled.place.endpoint_ip).collect()
    }
}

impl Lead {
    fn propose(&mut self, quorum: &mut Quorum<State>, step: Step, caller: Option<CallId>) {
        quorum.propose(step);
        self.proposed.push_back(caller);
    }
}
