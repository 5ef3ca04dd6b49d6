//! A connection that moves, with its socket, to the gateway's successor.
//!
//! It moves only while no request of it is under way, and starts none until then. So each request runs under one
//! gateway's session alone, after all those before it have been answered, and none can double or change its place.

use std::io;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use ebb_net::frame;
use ebb_protocol::Time;
use ebb_resp::{Request, Session};
use serde::{Deserialize, Serialize};

use super::gate::Deferred;
use super::greeting::Greeting;
use super::library::Library;
use super::lost_watches::{PassedWatches, Watching};
use super::replies::NO_ROOM;
use super::resending::PassedPipeline;
use super::watching::RedirectedWatches;
use super::{Connection, PAUSE};
use crate::moves::{Introduction, Moves};
use crate::ranking::Source;

/// It is sent as JSON, so that either gateway may have a field that the other lacks.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Snapshot {
    session: Session,
    /// Whether it waited for its greeting's reply, if it sent one.
    awaited_greeting: Option<bool>,
    has_run_requests: bool,
    has_sent_a_write: bool,
    has_had_a_transaction: bool,
    has_been_answered: bool,
    ignores_redirects: bool,
    is_in_a_pipeline: bool,
    has_hung_up: bool,
    is_input_complete: bool,
    /// Its timeout has run for this long already.
    read_ago: Duration,
    held_for: Option<Duration>,
    /// With its age. The word of another gateway that it waits for now goes to the successor.
    deferred: Option<(Request, Duration)>,
    is_refusing: bool,
    /// Since the latest page of a scan that has more.
    scanned_ago: Option<Duration>,
    /// Of its client.
    pub(crate) introductions: Vec<Introduction>,
    /// Its TLS session, as that saved itself.
    pub(crate) tls: Option<String>,
    /// Its first byte, which says whether it speaks TLS, has yet to come.
    pub(crate) is_silent: bool,
    /// It is older than a freeze.
    has_stood_still: bool,
    /// The machine's uptime when its gateway last served it.
    pub(crate) served_at: Option<Duration>,
    redirected_watches: RedirectedWatches,
    is_strandable: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    watches: Option<Box<PassedWatches>>,
    /// A socket that is reset on its way no longer says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) source: Option<Source>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pipeline: Option<Box<PassedPipeline>>,
    #[serde(skip)]
    unparsed: Bytes,
    #[serde(skip)]
    unsent: Bytes,
}

impl Snapshot {
    pub fn encode(&self) -> Vec<u8> {
        let (json, mut bytes) = (serde_json::to_string(self).expect("it has no map"), Vec::new());
        frame::encode(&(json, &self.unparsed, &self.unsent), &mut bytes)
            .expect("the budget is far below a frame");
        bytes
    }

    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        let frame = frame::decode::<(String, _, _)>(bytes).map_err(io::Error::other)?;
        let ((json, unparsed, unsent), _) = frame.ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok(Self { unparsed, unsent, ..serde_json::from_str(&json)? })
    }

    /// For a connection that the successor can't take, and has closed.
    pub(crate) fn lose_watches(self, source: Source, moves: &mut Moves, now: Time) {
        let mut connection = Connection::new((), 0, now);
        connection.restore(self, now);
        connection.note_inherited_watches(source, moves, now);
        connection.has_left = true;
        connection.lose_watches(source, true, moves, now);
        if let Some((caller, writes)) = connection.take_missed_writes(source, |()| true, now) {
            moves.missed_replies.add(caller, writes, Default::default(), now);
        }
    }
}

impl<S> Connection<S> {
    /// Holds its further requests back, if that is safe now. Returns whether it can move.
    ///
    /// A hand-over, or the pipeline of a client that has one timeout for all of it, may end here unless it `is_overdue`.
    pub fn prepare_to_move(&mut self, is_overdue: bool) -> bool {
        self.has_left |= self.closing.has_ended_its_stream();
        // It may never read its refusals. The successor goes on refusing, but can't take one that is withheld.
        let is_silent = self.needs_bytes && !self.is_readable;
        if is_overdue && is_silent && self.library.is_pooled && self.dismissal.is_none() {
            self.replies.release_refusal();
        }
        let has_more = self.is_in_a_pipeline && (self.is_readable || !self.input.is_empty());
        let had_better_stay = self.has_hung_up
            || self.departure.is_some()
            || self.gathering.is_some()
            || self.library.is_pooled && has_more;
        let must_stay = self.deferred.as_ref().is_some_and(|it| !it.request.is_self_contained())
            || self.is_refusing() && !(is_overdue && self.replies.awaits_none())
            || self.is_ending && !is_overdue
            || self.dismissal.is_some()
            || self.has_left
            || self.lent_bytes.is_some();
        self.is_moving = !must_stay && (is_overdue || !had_better_stay);
        self.is_moving && self.replies.awaits_none()
    }

    /// Lets its requests start again, until it is its turn to move.
    pub fn stay(&mut self) {
        self.is_moving = false;
    }

    /// Due after [`Self::restore`], with how long ago its socket last received and sent anything. Its client's timeout has
    /// run on meanwhile.
    pub fn note_transit(&mut self, received_ago: Duration, sent_ago: Duration, now: Time) {
        (self.was_in_transit, self.last_written) = (true, now.saturating_sub(sent_ago));
        self.inherit_welcome();
        let waited = received_ago.min(sent_ago);
        // One that was only done sending would pass for one that has given up.
        if waited > PAUSE && !self.input.is_empty() && !self.has_hung_up {
            self.hold.note(now.saturating_sub(waited));
        }
    }

    /// What its caller hasn't sent of the output that it was lent.
    pub fn take_output_back(&mut self, unsent: Bytes) {
        let mut rest = std::mem::take(&mut self.replies.output);
        self.replies.output.push(&unsent, 0);
        rest.move_to(&mut self.replies.output, rest.len());
        (self.lent_bytes, self.is_writable) = (None, true);
    }

    pub fn into_parts(mut self, now: Time) -> (S, Snapshot) {
        assert!(self.replies.awaits_none(), "a request is under way");
        let mut unparsed = BytesMut::new();
        while !self.input.is_empty() {
            unparsed.extend_from_slice(&self.input.front().split());
        }
        let is_greeted = self.greeting.is_awaited() || self.greeting.is_pipelined();
        let snapshot = Snapshot {
            pipeline: self.pass_pipeline_on(now),
            has_run_requests: self.has_run_requests(),
            is_refusing: self.is_refusing(),
            is_strandable: self.is_strandable(),
            scanned_ago: self.replies.open_scan.map(|(_, at)| now.saturating_sub(at)),
            introductions: Vec::new(),
            tls: None,
            is_silent: false,
            has_stood_still: self.has_stood_still,
            served_at: None,
            redirected_watches: std::mem::take(&mut self.watching.redirected),
            watches: self.watching.passed.take(),
            source: None,
            session: self.session,
            awaited_greeting: is_greeted.then(|| self.greeting.is_awaited()),
            has_sent_a_write: self.has_sent_a_write,
            has_had_a_transaction: self.watching.has_had_a_transaction(),
            has_been_answered: self.has_been_answered,
            ignores_redirects: self.ignores_redirects,
            is_in_a_pipeline: self.is_in_a_pipeline,
            has_hung_up: self.has_hung_up,
            is_input_complete: self.is_ending,
            read_ago: now.saturating_sub(self.last_read),
            held_for: self.hold.since.map(|since| now.saturating_sub(since)),
            deferred: self.deferred.map(|it| (it.request, now.saturating_sub(it.since))),
            unparsed: unparsed.freeze(),
            unsent: self.replies.output.into_bytes(),
        };
        (self.socket, snapshot)
    }

    /// For a new one, on the socket that came with the snapshot.
    pub fn restore(&mut self, snapshot: Snapshot, now: Time) {
        (self.session, self.watching) =
            (snapshot.session, Watching::inherited(snapshot.has_had_a_transaction));
        self.has_stood_still |= snapshot.has_stood_still;
        (self.watching.redirected, self.watching.passed) = (snapshot.redirected_watches, snapshot.watches);
        self.greeting = match snapshot.awaited_greeting {
            Some(true) => Greeting::Awaited,
            Some(false) => Greeting::Pipelined,
            None => Greeting::default(),
        };
        (self.has_sent_a_write, self.has_been_answered) =
            (snapshot.has_sent_a_write, snapshot.has_been_answered);
        (self.ignores_redirects, self.is_in_a_pipeline) =
            (snapshot.ignores_redirects, snapshot.is_in_a_pipeline);
        self.library = Library::of(&self.session, &self.greeting, self.ignores_redirects);
        self.was_pinged_as_a_spare = self.library.resends_in_any_order && !snapshot.has_run_requests;
        self.last_read = now.saturating_sub(snapshot.read_ago);
        snapshot.held_for.into_iter().for_each(|held| self.hold.note(now.saturating_sub(held)));
        self.hold.refusal = snapshot.is_refusing.then_some(NO_ROOM);
        let defer = |(request, age)| Deferred { request, since: now.saturating_sub(age), until: None };
        self.deferred = snapshot.deferred.map(defer).map(Box::new);
        self.input.push(&snapshot.unparsed);
        self.inherit_spares(snapshot.is_strandable);
        self.has_hung_up = snapshot.has_hung_up;
        [self.is_ending, self.input.is_complete] = [snapshot.is_input_complete; 2];
        // A request of no bytes would count as past every barrier.
        self.bytes_read = snapshot.unparsed.len() as u64 + u64::from(self.deferred.is_some());
        self.bytes_read += snapshot.pipeline.map_or(0, |passed| self.inherit_pipeline(*passed, now));
        self.needs_bytes = snapshot.unparsed.is_empty();
        if snapshot.has_run_requests {
            // It stands for those, and adds nothing to the output.
            let tag = *self.last_run.insert(self.replies.reserve(0, false));
            self.replies.fill(tag, Bytes::new());
        }
        if let Some(age) = snapshot.scanned_ago {
            let page = self.replies.reserve(0, false);
            self.replies.fill(page, Bytes::new());
            self.replies.open_scan = Some((page, now.saturating_sub(age)));
        }
        self.replies.push_unasked(&snapshot.unsent);
    }
}
