//! The gateway's core, free of I/O: it carries each request to its shard's primary, so that a write takes effect
//! once, and a connection's requests on one slot take effect in their order.
//!
//! The caller feeds a [`Forwarder`] its clients' requests, the members' answers and the fate of the links, and calls
//! [`Forwarder::flush`] after each batch and at the time that the last flush returned.
//!
//! **Once.** A gateway process is a session, which numbers its writes on each slot (`stream.rs`). The shard stores a
//! deduplication record in the write's own log entry, and answers any other copy from that. So a request is simply sent
//! again after whatever goes wrong, to whichever member leads by then.
//!
//! **In order.** A write names the open write before it, and the shard refuses it until that one has run.
//! `lane.rs` fits reads in between, and `redirects.rs` keeps the order across `MOVED`.
//!
//! **In time.** Each copy of a write expires, on its member's own clock, before the gateway gives the write up
//! (`link.rs`). It also names the member's latest answer, by which the shard fences it off from later writes on its
//! slot even if clocks stand still. So a write that was left in doubt can't run after its client's next one, whichever
//! gateway that takes.
//!
//! **Giving up.** A request is answered within its client's patience, since a client that times out sends it again as
//! a new one. It is refused only if every copy of it was, and is otherwise uncertain. No refusal is of a kind on which
//! clients resend by themselves. A request that seems to stand alone may be part of a pipeline, whose later requests
//! would overtake it, and whose uncertain ones at other gateways would be sent again with it.
//!
//! **Overload.** `window.rs` keeps each member's queue short, and refuses what couldn't be served soon. `crowd.rs`
//! notices when the wait is at the gateway's own door.
//!
//! **Slow readers.** `credit.rs` bounds the replies that wait for one client, and `reply_room.rs` those of all.

mod admission;
mod credit;
mod crowd;
mod ids;
mod lane;
mod link;
mod redirects;
mod reply_room;
mod strays;
mod stream;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::guard::Guard;
use ebb_protocol::metrics::RequestTimes;
use ebb_protocol::operation::{
    HOLD, Operation, RENEWAL_SECONDS, SMALL_REPLY_BYTES, Session, TOO_FEW_ZONES, Turn,
};
use ebb_protocol::{MemberId, Time};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use self::admission::Burst;
use self::credit::Credit;
pub use self::credit::Unread;
use self::ids::RequestId;
pub use self::ids::{ClientId, Tag};
use self::lane::Lane;
use self::link::{Action, Arrival, Link};
use self::redirects::Redirects;
pub use self::reply_room::{LongReply, REPLY_DROPPED, ReplyRoom, Reservation};
pub use self::strays::Unsettled;
use self::strays::{Stray, Strays};
use self::stream::Stream;
use self::window::{Claim, Sample, WindowId, Windows};
use crate::wire::{Answer, CopyId, Forward, Verdict};

/// Less than the 5 s after which redis-py closes its connection and sends the request again.
pub const PATIENCE: Duration = Duration::from_millis(4500);
/// A write is not put in doubt this close to its deadline, where a refusal might come back too late.
const LAST_CALL: Duration = HOLD.saturating_mul(2);
/// No copy of a write lives longer, so that a gateway can be rid of its writes within the time that a seal may take.
pub const LONGEST_LIFETIME: Duration = Duration::from_millis(3500);
/// How often deadlines are looked at.
const SWEEP: Duration = Duration::from_millis(100);
/// By then the map has told of a primary that has handed over, unless the hand-over failed.
const MAP_LAG: Duration = Duration::from_secs(1);
/// How long bulky dedup records may stay, in case later writes replace them anyway.
const RELEASE_DELAY: Duration = Duration::from_secs(1);
/// A client at rest keeps room for this many.
const KEPT_REQUESTS: usize = 1024;
const NO_ROOM: &str = "the gateway has no room for its reply";
const FROZEN: &str = "the gateway stood still";
const NO_ANSWER: &str = "the shard's primary can't be reached; `ebb status` says what the cluster waits for";

/// How long a client's requests may wait.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Patience {
    pub usual: Duration,
    /// For a write that is not in doubt, on a shard that has too few zones.
    pub without_zones: Duration,
    /// Each reply starts the wait for the next anew.
    pub is_renewed: bool,
    /// Once a request is given up, so are the later ones that can't have run.
    pub is_for_all: bool,
}

impl Patience {
    pub const fn of(usual: Duration) -> Self {
        Self { usual, without_zones: usual, is_renewed: true, is_for_all: false }
    }
}

/// A request's place in what its client has sent in one go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sending {
    /// It is alone, or in the first burst of a short pipeline.
    Begins,
    Continues,
    /// Its client sends as much as the gateway takes, and so is slowed down instead of refused.
    Bulk,
}

pub struct Submission<O> {
    pub tag: Tag,
    pub operation: O,
    pub bytes: usize,
    /// The same throughout a burst.
    pub sending: Sending,
    /// When the client began to wait, which is earlier than now if it was not read at once.
    pub since: Time,
    /// Its slot belongs to another gateway, and the client is not known to have sent anything around it.
    pub is_elsewhere: bool,
    /// The client would follow a `MOVED`.
    pub is_redirectable: bool,
    /// The client gets one reply for this and the request before it.
    pub is_a_later_part: bool,
}

impl<O> Submission<O> {
    /// Of a small request that is never redirected.
    pub fn new(tag: Tag, operation: O, since: Time) -> Self {
        Self {
            tag,
            operation,
            bytes: 0,
            sending: Sending::Begins,
            since,
            is_elsewhere: false,
            is_redirectable: false,
            is_a_later_part: false,
        }
    }
}

/// Only `Done` and `Uncertain` can have taken effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// Encoded for the client.
    Done(Bytes),
    /// To a host's gateway.
    Moved {
        slot: u16,
    },
    /// Only with [`Guard::LoneRefusals`] off, since clients send it again by themselves.
    ClusterDown(String),
    /// With the reason.
    Dropped(String),
    Overloaded,
    NoRoom,
    Uncertain,
}

/// What a [`Forwarder`] asks of its process.
pub trait Shell<O> {
    /// According to the map.
    fn primary(&self, slot: u16) -> Option<MemberId>;
    /// To be followed by [`Forwarder::link_opened`] or [`Forwarder::link_closed`].
    fn dial(&mut self, member: MemberId);
    /// Closes the link, which needs no [`Forwarder::link_closed`].
    fn hang_up(&mut self, member: MemberId);
    fn send(&mut self, member: MemberId, forward: &Forward<&O>);
    /// Once for each request, in any order. The client must get its replies in the order of its requests.
    fn reply(&mut self, client: ClientId, tag: Tag, reply: Reply);
    /// Before the reply to each request that wasn't redirected.
    fn note_finished(&mut self, _client: ClientId, _operation: &O, _reply: &Reply, _times: RequestTimes) {}
}

struct Finished<O> {
    request: Box<Request<O>>,
    reply: Reply,
}

struct Request<O> {
    /// `None` for the gateway's own request to drop dedup records.
    work: Option<Work<O>>,
    slot: u16,
    arrived: Time,
    /// How long its client had been waiting for a connection by then. Only a crowd's requests count that.
    connecting: Duration,
    admitted: Option<Time>,
    /// When its last copy left, and how long that then waited to start.
    sent: Option<(Time, Duration)>,
    stage: Stage,
    claim: Claim,
    /// How many have been sent. The last is under way if `is_under_way`.
    copies: u32,
    is_under_way: bool,
    has_met_outage: bool,
    /// Those that a read had sent before it got a number. Their answers don't count.
    void_copies: u32,
    /// Copies that weren't refused, and so may have run.
    copies_in_doubt: u32,
    /// Of the session in which they were sent.
    generation: u64,
    /// By then all its copies have expired.
    expired_at: Time,
    arrival: Option<(MemberId, Arrival)>,
    /// The reply that the shard would give, after its digest.
    preview: Option<(u64, Bytes)>,
    /// For any value, for the preview, or at last for the reply.
    reserved: Option<Reservation>,
}

struct Work<O> {
    client: ClientId,
    tag: Tag,
    operation: O,
    is_a_later_part: bool,
}

#[derive(Clone, Copy)]
enum Stage {
    Queued,
    Read {
        follows: u64,
    },
    /// A read that has left its stream until its client has room for the reply.
    Parked {
        follows: u64,
    },
    Numbered(u64),
}

impl<O: Operation> Request<O> {
    fn number(&self) -> Option<u64> {
        if let Stage::Numbered(number) = self.stage { Some(number) } else { None }
    }

    fn deadline(&self, clients: &FxHashMap<ClientId, Client>, stream: Option<&Stream>) -> Time {
        let least = if self.copies_in_doubt > 0 { self.expired_at + SWEEP } else { Time::ZERO };
        self.end_of_patience(clients, stream).max(least)
    }

    /// Scans go on at a sealed gateway, so a read is given up only if it is stuck.
    fn cut_off(&self, closes_at: Option<Time>) -> Time {
        match (closes_at, &self.work) {
            (Some(at), Some(work)) if work.operation.may_write() => at,
            (Some(at), Some(_)) if self.arrived < at => at.max(self.arrived + HOLD),
            _ => Time::MAX,
        }
    }

    fn end_of_patience(&self, clients: &FxHashMap<ClientId, Client>, stream: Option<&Stream>) -> Time {
        let Some(client) = self.work.as_ref().and_then(|work| clients.get(&work.client)) else {
            return self.arrived + PATIENCE;
        };
        let lacks_zones = stream.is_some_and(|stream| stream.trouble.as_deref() == Some(TOO_FEW_ZONES));
        let is_refused = lacks_zones && self.number().is_some() && self.copies_in_doubt == 0;
        let Patience { usual, without_zones, is_renewed, .. } = client.patience;
        let since = if is_renewed { self.arrived.max(client.served_at) } else { self.arrived };
        since + if is_refused { without_zones } else { usual }
    }

    fn times(&self, now: Time) -> RequestTimes {
        let (admitted, (sent, queued)) =
            (self.admitted.unwrap_or(now), self.sent.unwrap_or((now, Duration::ZERO)));
        RequestTimes {
            at_gateway: admitted.saturating_sub(self.arrived),
            retrying: sent.saturating_sub(admitted),
            queued,
            replicating: now.saturating_sub(sent + queued),
        }
    }

    /// Since it was admitted or unparked.
    fn is_unsent(&self) -> bool {
        match self.stage {
            Stage::Queued | Stage::Parked { .. } => false,
            Stage::Read { .. } => !self.is_under_way,
            Stage::Numbered(_) => self.copies == self.void_copies,
        }
    }

    fn is_a_later_part(&self) -> bool {
        self.work.as_ref().is_some_and(|work| work.is_a_later_part)
    }

    /// A read's reply may be dropped, and its preview would have the slot's later writes sent again.
    fn needs_reply_room(&self) -> bool {
        self.work
            .as_ref()
            .is_some_and(|work| work.operation.may_write() && work.operation.may_return_values())
    }

    fn is_in_doubt(&self) -> bool {
        self.copies_in_doubt > 0 && self.work.as_ref().is_some_and(|work| work.operation.may_write())
    }
}

struct Client {
    patience: Patience,
    /// When its oldest open request last got a true reply. A client that gets replies doesn't time out.
    served_at: Time,
    /// Its writes up to this one are sent no more, unless they are in doubt.
    stopped_until: RequestId,
    /// From the oldest open request on. Later ones may be finished.
    requests: VecDeque<RequestId>,
    /// The pipeline that it is sending has met an overload.
    is_refused: bool,
    /// How long it took to log in amid a crowd, and when it did, until its first request.
    login: Option<(Duration, Time)>,
    credit: Credit,
    redirects: Redirects,
}

pub struct Forwarder<O> {
    session: Session,
    now: Time,
    last_request: RequestId,
    /// Requests up to this one are older than a freeze, and are sent no more.
    last_frozen: RequestId,
    requests: FxHashMap<RequestId, Box<Request<O>>>,
    clients: FxHashMap<ClientId, Client>,
    strays: Strays,
    lanes: FxHashMap<(ClientId, u16), Lane>,
    /// Most requests have a lane of their own, and would allocate for it.
    spare_lanes: Vec<Lane>,
    streams: FxHashMap<u16, Stream>,
    links: BTreeMap<MemberId, Link>,
    windows: Windows,
    /// Submitted since the last flush.
    bursts: VecDeque<Burst>,
    /// Those whose next request no longer waits for an earlier one.
    due_lanes: Vec<(ClientId, u16)>,
    /// Admitted since the last flush.
    fresh: Vec<RequestId>,
    replies: Vec<Finished<O>>,
    retries: BTreeSet<(Time, u16)>,
    /// Slots with bulky dedup records, and when to have them dropped.
    releases: BTreeMap<u16, Time>,
    sweep_at: Option<Time>,
    closes_at: Option<Time>,
    are_routes_stale: bool,
    /// When those that outlasted the last news of the map are to go.
    hints_lapse_at: Option<Time>,
    unread_limit: usize,
    reply_room: Arc<ReplyRoom>,
}

impl<O: Operation + Serialize> Forwarder<O> {
    /// The session's id must be random. Its generation should be the time of day in seconds, by which a shard tells
    /// whose dedup records are no longer in use. A wrong one never makes a request run twice.
    pub fn new(session: Session) -> Self {
        Self {
            session,
            now: Time::ZERO,
            last_request: 0,
            last_frozen: 0,
            requests: FxHashMap::default(),
            clients: FxHashMap::default(),
            lanes: FxHashMap::default(),
            spare_lanes: Vec::new(),
            streams: FxHashMap::default(),
            links: BTreeMap::new(),
            windows: Windows::default(),
            bursts: VecDeque::new(),
            due_lanes: Vec::new(),
            fresh: Vec::new(),
            replies: Vec::new(),
            retries: BTreeSet::new(),
            releases: BTreeMap::new(),
            sweep_at: None,
            strays: Strays::default(),
            closes_at: None,
            are_routes_stale: false,
            hints_lapse_at: None,
            unread_limit: usize::MAX,
            reply_room: ReplyRoom::new(usize::MAX),
        }
    }

    /// Sets the time for the calls that follow.
    pub fn set_time(&mut self, now: Time) {
        if self.now > Time::ZERO {
            let seconds = now.as_secs().saturating_sub(self.now.as_secs());
            self.session.generation = self.session.generation.saturating_add(seconds);
        }
        self.now = now;
    }

    /// For a client that is known to wait longer than [`PATIENCE`] without sending a request again.
    pub fn set_patience(&mut self, client: ClientId, patience: Patience) {
        let [usual, without_zones] =
            [patience.usual, patience.without_zones].map(|it| it.max(LAST_CALL + HOLD));
        self.clients.entry(client).or_insert_with(Client::new).patience =
            Patience { usual, without_zones, ..patience };
    }

    /// Sets how many bytes of replies may wait for each client.
    pub fn set_unread_limit(&mut self, bytes: usize) {
        self.unread_limit = bytes;
    }

    pub fn set_reply_room(&mut self, room: Arc<ReplyRoom>) {
        self.reply_room = room;
    }

    /// Due whenever a client's socket has taken replies. Returns whether that calls for a flush.
    pub fn note_unread(&mut self, client: ClientId, unread: Unread) -> bool {
        self.clients.entry(client).and_modify(|client| client.credit.unread = unread);
        self.unpark(client);
        !self.fresh.is_empty()
    }

    /// Ends the reads that wait for room among the client's replies. Returns whether there were any.
    pub fn give_up_parked(&mut self, client: ClientId) -> bool {
        let parked = self.clients.get(&client).map(|it| it.credit.parked.clone()).unwrap_or_default();
        parked
            .iter()
            .rev()
            .for_each(|id| self.finish(*id, dropped("its client left earlier replies unread")));
        !parked.is_empty()
    }

    /// Takes all the requests that were read from a connection in one go, and leaves `burst` empty.
    pub fn submit<S: Operation + Into<O>>(&mut self, client_id: ClientId, burst: &mut Vec<Submission<S>>) {
        let client = self.clients.entry(client_id).or_insert_with(Client::new);
        let is_lone = client.requests.is_empty() && burst.len() == 1;
        // Another gateway's write would not stop a stray one from coming after it.
        let has_stray = |slot| self.streams.get(&slot).is_some_and(|stream| stream.stray.is_some());
        let may_redirect = is_lone && !has_stray(burst[0].operation.slot());
        let Some(&Submission { sending, .. }) = burst.first() else { return };
        let first = self.last_request + 1;
        let after_login = client.login.take().map(|(waited, at)| (waited, self.now - at));
        let connecting =
            after_login.filter(|(_, gap)| *gap < HOLD).map_or(Duration::ZERO, |(waited, gap)| waited + gap);
        for Submission {
            tag, operation, bytes, since, is_elsewhere, is_redirectable, is_a_later_part, ..
        } in burst.drain(..)
        {
            let (slot, operation): (_, O) = (operation.slot(), operation.into());
            if is_redirectable && client.redirects.sends_away(slot, may_redirect && is_elsewhere) {
                let work = Work { client: client_id, tag, operation, is_a_later_part };
                self.replies.push(Finished {
                    request: Box::new(Request::new(Some(work), slot, since)),
                    reply: Reply::Moved { slot },
                });
                continue;
            }
            self.last_request += 1;
            client.requests.push_back(self.last_request);
            self.lanes
                .entry((client_id, slot))
                .or_insert_with(|| self.spare_lanes.pop().unwrap_or_default())
                .push(self.last_request, operation.may_write());
            let work = Work { client: client_id, tag, operation, is_a_later_part };
            let claim = Claim::new(bytes, sending == Sending::Bulk);
            self.requests.insert(
                self.last_request,
                Box::new(Request { claim, connecting, ..Request::new(Some(work), slot, since) }),
            );
        }
        self.bursts.push_back(Burst { client: client_id, requests: first..=self.last_request, sending });
    }

    /// Due just before [`Self::close`]. Returns for how long, at most, the connection's writes may take effect.
    pub fn follow_strays(&mut self, client: ClientId) -> (Unsettled, Duration) {
        let ids = self.clients.get(&client).into_iter().flat_map(|client| &client.requests);
        let (count, mut last) = (Arc::new(()), self.now);
        let strays = ids.filter_map(|id| {
            let request = self.requests.get(id).filter(|it| it.copies_in_doubt > 0)?;
            last = last.max(request.expired_at);
            Some((
                *id,
                Stray {
                    copies: request.copies_in_doubt,
                    expired_at: request.expired_at,
                    _count: count.clone(),
                },
            ))
        });
        self.strays.add(strays, self.now);
        (Arc::downgrade(&count), last - self.now)
    }

    /// Forgets a connection. Its open requests get no replies and are not sent again, but may still take effect.
    pub fn close(&mut self, client: ClientId) {
        let Some(Client { requests, .. }) = self.clients.remove(&client) else { return };
        self.bursts.retain(|burst| burst.client != client);
        requests.into_iter().for_each(|id| self.finish(id, Reply::Uncertain));
        self.replies
            .retain(|finished| finished.request.work.as_ref().is_some_and(|work| work.client != client));
    }

    /// Refuses those of a client's requests that wait for it to read earlier replies, for its earlier requests or for room.
    pub fn drop_unsent(&mut self, client: ClientId, reason: &str) {
        let Some(client) = self.clients.get(&client) else { return };
        for id in client.requests.clone() {
            if self
                .requests
                .get(&id)
                .is_some_and(|it| matches!(it.stage, Stage::Queued | Stage::Parked { .. }))
            {
                self.finish(id, dropped(reason));
            }
        }
    }

    /// Due when the gateway has stood still for longer than [`LONGEST_LIFETIME`]. Its clients may have gone on elsewhere,
    /// so no open request runs any more. A write that is in doubt still takes the answer that is on its way.
    pub fn note_freeze(&mut self) {
        self.last_frozen = self.last_request;
        let unrun = self.requests.iter().filter(|(_, it)| it.work.is_some() && !it.is_in_doubt());
        let unrun = BTreeSet::from_iter(unrun.map(|(id, _)| *id));
        unrun.into_iter().for_each(|id| self.finish(id, dropped(FROZEN)));
    }

    /// While the gateway is being sealed, its requests end within `time` of the first such call.
    pub fn close_within(&mut self, time: Option<Duration>) {
        self.closes_at = time.map(|time| self.closes_at.unwrap_or(self.now + time));
    }

    /// Due whenever [`Shell::primary`] may have changed.
    pub fn routes_changed(&mut self) {
        self.are_routes_stale = true;
    }

    /// The map shows it up again, or at a new address, so earlier dials say nothing of the next.
    pub fn member_returned(&mut self, member: MemberId) {
        self.links.entry(member).and_modify(|link| link.hurry(self.now));
    }

    /// Whether the member owes no answer, so that closing its link would put nothing in doubt.
    pub fn is_link_idle(&self, member: MemberId) -> bool {
        self.links.get(&member).is_none_or(|link| link.due().is_none())
    }

    pub fn link_opened(&mut self, member: MemberId) {
        self.links.entry(member).or_default().opened(self.now);
        self.retry_streams(|stream| stream.is_behind && stream.member == Some(member));
    }

    /// The link broke or was closed, or the dial failed. No answer from that connection may follow.
    pub fn link_closed(&mut self, member: MemberId) {
        self.links.entry(member).or_default().closed();
        for stream in self.streams.values_mut() {
            stream.hint.take_if(|hint| *hint == member);
            if stream.member == Some(member) && !stream.is_empty() {
                recall(stream, &mut self.requests);
                for id in stream.requests() {
                    self.requests.entry(id).and_modify(|request| request.has_met_outage = true);
                }
            }
        }
        self.retry_streams(|stream| stream.is_behind && stream.member == Some(member));
    }

    /// Due whenever bytes have come from the member.
    pub fn link_heard(&mut self, member: MemberId) {
        self.links.entry(member).and_modify(|link| link.heard(self.now));
    }

    /// Decides whether a long reply is to be read. Its answer then goes to [`Self::receive_long`].
    pub fn announce(&mut self, id: CopyId, is_preview: bool, bytes: usize) -> LongReply {
        let reservation = self.requests.get_mut(&id.request).and_then(|request| {
            if is_preview || request.work.as_ref().is_none_or(|work| !work.operation.may_write()) {
                return self.reply_room.try_reserve(bytes);
            }
            // The write has run, and its dedup record is this whole reply.
            let _earlier = (request.preview.take(), request.reserved.take());
            Some(self.reply_room.reserve(bytes))
        });
        LongReply { bytes, reservation }
    }

    pub fn receive(&mut self, from: MemberId, answer: Answer) {
        self.receive_long(from, answer, None);
    }

    pub fn receive_long(&mut self, from: MemberId, answer: Answer, long: Option<LongReply>) {
        let Answer { id: CopyId { request: id, copy }, mut verdict, clock, serials, queued } = answer;
        let arrival = self.links.entry(from).or_default().answered(self.now, clock, serials);
        self.strays.note_answer(id, &verdict);
        let Some(request) = self.requests.get_mut(&id).filter(|it| copy > it.void_copies) else { return };
        let Some(stream) = self.streams.get_mut(&request.slot) else { return };
        request.arrival = Some((from, arrival));
        let (slot, is_numbered) = (request.slot, request.number().is_some());
        if let Verdict::AsPreviewed(digest) = verdict {
            let preview = request.preview.take_if(|(previewed, _)| *previewed == digest);
            verdict = preview.map_or(Verdict::Uncertain, |(_, reply)| Verdict::Done(reply));
        }
        let is_latest = copy == request.copies && request.is_under_way;
        if let Some((sent, in_queue)) = request.sent.as_mut().filter(|_| is_latest) {
            let took = self.now.saturating_sub(*sent);
            *in_queue = queued.min(took);
            match verdict {
                Verdict::Done(_) => {
                    let since = request.admitted.filter(|_| request.has_met_outage).unwrap_or(self.now);
                    let sample =
                        Sample { took, queued: *in_queue, is_retry: copy > 1, outage: self.now - since };
                    self.windows.leave_served(&mut request.claim, sample, self.now);
                }
                Verdict::Moved(_) | Verdict::Unavailable(_) => {
                    request.has_met_outage |= matches!(verdict, Verdict::Unavailable(_));
                    self.windows.leave(id, &mut request.claim)
                }
                _ => {}
            }
        }
        if is_numbered && !matches!(verdict, Verdict::Done(_) | Verdict::Uncertain) {
            request.copies_in_doubt = request.copies_in_doubt.saturating_sub(1);
        }
        if !is_numbered && matches!(verdict, Verdict::Moved(_) | Verdict::Unavailable(_)) {
            stream.serves_reads = false;
        }
        let (long_bytes, reservation) =
            long.map_or((None, None), |long| (Some(long.bytes), long.reservation));
        if let (Verdict::Done(reply), Some(_), None) = (&mut verdict, long_bytes, &reservation) {
            *reply = Bytes::from_static(REPLY_DROPPED);
        }
        match verdict {
            Verdict::Done(reply) if let Some(number) = request.number() => {
                stream.note_kept_reply(number, long_bytes.unwrap_or(reply.len()));
                // The rest of the room for any value is free for the writes that this flush admits.
                let earlier = request.reserved.take();
                request.reserved =
                    reservation.or_else(|| earlier.map(|_| self.reply_room.reserve(reply.len())));
                return self.finish(id, Reply::Done(reply));
            }
            _ if !is_latest => return,
            Verdict::Done(reply) => {
                let lane = request.work.as_ref().and_then(|work| self.lanes.get(&(work.client, slot)));
                if lane.is_some_and(|lane| lane.is_first_read(id)) {
                    stream.note_read();
                    request.reserved = reservation;
                    return self.finish_read(id, long_bytes.unwrap_or(reply.len()), reply);
                }
            }
            Verdict::NoRoom => return self.finish(id, Reply::NoRoom),
            Verdict::Forgotten { newest } => {
                if request.generation == stream.generation {
                    stream.generation = newest.saturating_add(1);
                    self.session.generation = self.session.generation.max(stream.generation);
                    let is_lowered = stream.generation < request.generation;
                    stream.lag = if is_lowered { self.session.generation - stream.generation } else { 0 };
                }
                if request.copies_in_doubt > 0 && Guard::ForgottenSessions.holds() {
                    let reply = if request.is_in_doubt() { Reply::Uncertain } else { dropped(NO_ANSWER) };
                    return self.finish(id, reply);
                }
                request.copies_in_doubt = 0;
            }
            Verdict::Moved(primary) => (stream.hint, stream.hinted) = (primary, (from, self.now)),
            Verdict::Unavailable(reason) => (stream.hint, stream.trouble) = (None, Some(reason)),
            Verdict::Preview { reply, digest } => {
                let reservation = match long_bytes {
                    Some(_) => reservation,
                    None if reply.len() <= SMALL_REPLY_BYTES => Some(self.reply_room.reserve(reply.len())),
                    None => self.reply_room.try_reserve(reply.len()),
                };
                if reservation.is_some() {
                    (request.preview, request.reserved) = (Some((digest, reply)), reservation);
                    stream.note_progress();
                } else if request.copies_in_doubt == 0 {
                    return self.finish(id, dropped(NO_ROOM));
                }
            }
            Verdict::Late
                if queued >= HOLD
                    && request.copies_in_doubt == 0
                    && self.windows.refuses_given_back(
                        &request.claim,
                        self.now.saturating_sub(request.arrived),
                        self.now,
                    ) =>
            {
                return self.finish(id, Reply::Overloaded);
            }
            Verdict::Late => stream.note_progress(),
            // The write that it waits for may need the room.
            Verdict::Early if request.copies_in_doubt == 0 && request.preview.is_none() => {
                request.reserved = None
            }
            Verdict::Early | Verdict::Uncertain | Verdict::AsPreviewed(_) => {}
        }
        (request.is_under_way, stream.is_behind) = (false, true);
        self.retries.extend(stream.plan_retry(self.now, self.session.id).map(|at| (at, slot)));
    }

    /// Ends a batch of calls. Returns when the next flush is due, if nothing happens before. The time must have been
    /// read after the batch's answers arrived.
    pub fn flush(&mut self, shell: &mut impl Shell<O>) -> Option<Time> {
        let now = self.now;
        self.links.values_mut().for_each(|link| link.date_reading(now));
        if self.sweep_at.take_if(|at| *at <= now).is_some() {
            self.are_routes_stale |= self.hints_lapse_at.is_some_and(|at| at <= now);
            self.sweep();
            self.sweep_windows(shell);
        }
        if std::mem::take(&mut self.are_routes_stale) {
            self.follow_routes(shell);
            self.reroute_held(shell);
        }
        loop {
            while self.admit_due(shell) {}
            if let Some(&(at, slot)) = self.retries.first().filter(|(at, _)| *at <= now) {
                self.retries.pop_first();
                if self.stream(slot).retry_at.take_if(|due| *due == at).is_some() {
                    self.catch_up(slot, shell);
                }
            } else if !self.fresh.is_empty() {
                self.send_fresh(shell);
            } else if !self.tend_links(shell) {
                break;
            }
        }
        for Finished { request, reply } in self.replies.drain(..) {
            let work = request.work.as_ref().expect("only clients get replies");
            if !matches!(reply, Reply::Moved { .. }) {
                shell.note_finished(work.client, &work.operation, &reply, request.times(now));
            }
            shell.reply(work.client, work.tag, reply);
        }
        if !self.requests.is_empty() || !self.releases.is_empty() {
            self.sweep_at.get_or_insert(now + SWEEP);
        }
        let links = self.links.values().filter_map(Link::due);
        links.chain(self.retries.first().map(|(at, _)| *at)).chain(self.sweep_at).min()
    }

    fn stream(&mut self, slot: u16) -> &mut Stream {
        stream_of(&mut self.streams, slot, self.session)
    }

    /// Parks it if its client has no room, and the later reads too, which must not be older than it.
    fn finish_read(&mut self, id: RequestId, bytes: usize, reply: Bytes) {
        let client_id = self.requests[&id].work.as_ref().expect("a read has a client").client;
        let Client { requests, credit, .. } =
            self.clients.get_mut(&client_id).expect("it has an open request");
        if credit.has_room(bytes, requests.front() == Some(&id), self.unread_limit) {
            return self.finish(id, Reply::Done(reply));
        }
        credit.note_dropped(bytes);
        for &later in requests.iter().filter(|later| **later >= id) {
            if let Some(request) = self.requests.get_mut(&later)
                && let Stage::Read { follows } = request.stage
            {
                (request.stage, request.is_under_way, request.reserved) =
                    (Stage::Parked { follows }, false, None);
                self.windows.leave(later, &mut request.claim);
                credit.parked.insert(later);
                let stream = stream_of(&mut self.streams, request.slot, self.session);
                stream.remove(later, None);
                self.retries
                    .extend(stream.plan_retry(self.now, self.session.id).map(|at| (at, request.slot)));
            }
        }
    }

    fn unpark(&mut self, client: ClientId) {
        let Some(Client { requests, credit, served_at, .. }) = self.clients.get_mut(&client) else { return };
        for id in requests.front().map(|first| credit.unpark(*first, self.unread_limit)).unwrap_or_default() {
            let request = self.requests.get_mut(&id).expect("a parked read is open");
            let Stage::Parked { follows } = request.stage else { unreachable!("it was parked") };
            request.stage = Stage::Read { follows };
            *served_at = if request.is_a_later_part() { *served_at } else { self.now };
            stream_of(&mut self.streams, request.slot, self.session).add_read(id);
            self.fresh.push(id);
        }
    }

    fn send_fresh(&mut self, shell: &mut impl Shell<O>) {
        let mut fresh = std::mem::take(&mut self.fresh);
        for id in fresh.drain(..) {
            let Some(request) = self.requests.get(&id).filter(|request| request.is_unsent()) else {
                continue;
            };
            let (slot, is_numbered) = (request.slot, request.number().is_some());
            // A shard that refuses writes may still serve reads.
            if let Some(member) = self.route(slot, shell)
                && !(is_numbered && self.stream(slot).is_behind)
            {
                self.send(id, member, shell);
            }
        }
        // Keeps its room for the next batch.
        if self.fresh.is_empty() {
            self.fresh = fresh;
        }
    }

    /// The member to send a slot's requests to, if its link is up.
    fn route(&mut self, slot: u16, shell: &impl Shell<O>) -> Option<MemberId> {
        let stream = stream_of(&mut self.streams, slot, self.session);
        let member = stream.hint.or_else(|| shell.primary(slot));
        if std::mem::replace(&mut stream.member, member) != member {
            // The old primary may never answer, and asking twice is safe.
            let is_any_under_way = stream.requests().iter().any(|id| self.requests[id].is_under_way);
            if is_any_under_way || stream.is_behind {
                recall(stream, &mut self.requests);
                self.retries.extend(stream.plan_retry(self.now, self.session.id).map(|at| (at, slot)));
            }
        }
        let is_up = |member: &MemberId| {
            self.links.entry(*member).or_default().is_up_for_use(self.now, self.session.id)
        };
        let member = member.filter(is_up);
        stream.is_behind |= member.is_none();
        member
    }

    /// Sends all of a slot's requests that have no copy under way.
    fn catch_up(&mut self, slot: u16, shell: &mut impl Shell<O>) {
        if self.stream(slot).is_empty() {
            return;
        }
        let Some(member) = self.route(slot, shell) else { return };
        let stream = self.stream(slot);
        let requests = stream.requests_to_try();
        (stream.is_behind, stream.retry_at) = (requests.len() < stream.len(), None);
        let mut reading_again = FxHashSet::default();
        for id in requests {
            let request = &self.requests[&id];
            let reader = request.work.as_ref().filter(|_| request.number().is_none()).map(|work| work.client);
            // A client's later reads must not be older than one that runs again.
            if !request.is_under_way || reader.is_some_and(|client| reading_again.contains(&client)) {
                reading_again.extend(reader);
                self.send(id, member, shell);
            }
        }
    }

    fn send(&mut self, id: RequestId, member: MemberId, shell: &mut impl Shell<O>) {
        let request = self.requests.get_mut(&id).expect("only open requests are sent");
        if id <= self.last_frozen && request.work.is_some() {
            let reply = if request.is_in_doubt() { Reply::Uncertain } else { dropped(FROZEN) };
            return self.finish(id, reply);
        }
        let (slot, is_repeat) = (request.slot, request.copies_in_doubt > 0);
        let stream = stream_of(&mut self.streams, slot, self.session);
        let renewed = self.session.generation - stream.lag;
        if renewed.saturating_sub(stream.generation) >= RENEWAL_SECONDS {
            stream.generation = renewed;
        }
        if !is_repeat {
            request.generation = stream.generation;
        }
        let client = request.work.as_ref().and_then(|work| self.clients.get(&work.client));
        let is_stopped = client.is_some_and(|client| id <= client.stopped_until);
        let session = Session { generation: request.generation, ..self.session };
        let stamp = match request.stage {
            Stage::Queued | Stage::Parked { .. } => unreachable!("a request is admitted before it is sent"),
            Stage::Read { follows } => stream.stamp_read(slot, session, follows),
            Stage::Numbered(_)
                if !is_repeat
                    && (is_stopped
                        || self.now + LAST_CALL > request.deadline(&self.clients, Some(stream))) =>
            {
                return self.give_up(id);
            }
            Stage::Numbered(number) => {
                request.copies_in_doubt += 1;
                let expires = request.deadline(&self.clients, Some(stream)).saturating_sub(SWEEP);
                let expires = expires.min(self.now + LONGEST_LIFETIME).min(request.cut_off(self.closes_at));
                request.expired_at = request.expired_at.max(expires);
                let lifetime = self.links[&member].lifetime(self.now, expires);
                let previewed = request.preview.as_ref().map(|(digest, _)| *digest);
                let arrival = request.arrival.filter(|(at, _)| *at == member).map(|(_, arrival)| arrival);
                let serials = self.links[&member].serials(arrival);
                let wants_preview = request.reserved.is_none() && request.needs_reply_room() && {
                    request.reserved = self.reply_room.try_reserve_any_value();
                    request.reserved.is_none()
                };
                let turn = Turn {
                    number,
                    is_repeat,
                    lifetime,
                    serials,
                    previewed,
                    wants_preview,
                    ..Turn::default()
                };
                stream.stamp_numbered(slot, session, turn)
            }
        };
        (request.copies, request.is_under_way) = (request.copies + 1, true);
        let operation = request.work.as_ref().map(|work| &work.operation);
        if operation.is_some() {
            let window = WindowId { member, is_for_writes: stamp.turn.is_some() };
            self.windows.enter(window, &mut request.claim, self.now);
            request.sent = Some((self.now, Duration::ZERO));
        }
        let link = self.links.get_mut(&member).expect("the link is up");
        let sent = stamp.turn.is_none().then(|| link.members_clock(self.now));
        let age_micros = self.now.saturating_sub(request.arrived).as_micros().try_into().unwrap_or(u32::MAX);
        let id = CopyId { request: id, copy: request.copies };
        shell.send(member, &Forward { id, stamp, age_micros, sent, operation });
        link.sent(self.now);
    }

    fn follow_routes(&mut self, shell: &impl Shell<O>) {
        self.hints_lapse_at = None;
        for (slot, stream) in self.streams.iter_mut().filter(|(_, stream)| stream.hint.is_some()) {
            // The news may be of other shards. Going back would cost two round trips, and a longer pause each time.
            let (giver, lapses_at) = (stream.hinted.0, stream.hinted.1 + MAP_LAG);
            if shell.primary(*slot) == Some(giver) && self.now < lapses_at {
                self.hints_lapse_at = self.hints_lapse_at.max(Some(lapses_at));
            } else {
                stream.hint = None;
            }
        }
        let busy = self.streams.iter().filter(|(_, stream)| !stream.is_empty());
        for slot in busy.map(|(slot, _)| *slot).collect::<Vec<_>>() {
            let before = self.stream(slot).member;
            self.route(slot, shell);
            // News from the map is worth a try at once.
            let (now, stream) = (self.now, self.stream(slot));
            if stream.member != before && stream.is_behind {
                stream.retry_at = Some(now);
                self.retries.insert((now, slot));
            }
        }
    }

    fn retry_streams(&mut self, is_due: impl Fn(&Stream) -> bool) {
        for (slot, stream) in self.streams.iter_mut().filter(|(_, stream)| is_due(stream)) {
            stream.retry_at = Some(self.now);
            self.retries.insert((self.now, *slot));
        }
    }

    /// Returns whether it closed a link.
    fn tend_links(&mut self, shell: &mut impl Shell<O>) -> bool {
        let mut silent = None;
        for (member, link) in &mut self.links {
            match link.take_action(self.now) {
                Some(Action::Dial) => shell.dial(*member),
                Some(Action::HangUp) => silent = Some(*member),
                None => {}
            }
        }
        let Some(member) = silent else { return false };
        shell.hang_up(member);
        self.link_closed(member);
        true
    }

    /// Ends the requests that are past their deadlines, and has bulky dedup records dropped.
    fn sweep(&mut self) {
        let now = self.now;
        let parking = self.clients.iter().filter(|(_, client)| !client.credit.parked.is_empty());
        for id in Vec::from_iter(parking.map(|(id, _)| *id)) {
            self.unpark(id);
            let client = self.clients.get_mut(&id).expect("it was listed");
            // A client that has replies to read doesn't time out.
            if client.credit.waits_for_client(self.unread_limit) {
                client.served_at = now;
            }
        }
        let deadline =
            |request: &Request<O>| request.deadline(&self.clients, self.streams.get(&request.slot));
        let overdue = self.requests.iter().filter(|(_, request)| {
            deadline(request) <= now + SWEEP || request.cut_off(self.closes_at).max(request.expired_at) <= now
        });
        let mut overdue: Vec<_> = overdue.map(|(id, _)| *id).collect();
        overdue.sort_unstable();
        overdue.into_iter().for_each(|id| self.give_up(id));
        for (slot, _) in self.releases.extract_if(.., |_, at| *at <= now) {
            let stream = stream_of(&mut self.streams, slot, self.session);
            if stream.is_empty() {
                self.last_request += 1;
                let stage = Stage::Numbered(stream.add_numbered(self.last_request));
                stream.has_bulky_dedup_records = false;
                self.requests
                    .insert(self.last_request, Box::new(Request { stage, ..Request::new(None, slot, now) }));
                self.fresh.push(self.last_request);
            }
        }
    }

    fn give_up(&mut self, id: RequestId) {
        let request = &self.requests[&id];
        let client = request.work.as_ref().and_then(|work| self.clients.get_mut(&work.client));
        if let Some(client) = client.filter(|client| client.patience.is_for_all) {
            client.stopped_until = self.last_request;
        }
        let reason = self.streams.get(&request.slot).and_then(|stream| stream.trouble.as_deref());
        let reason = reason.unwrap_or(NO_ANSWER);
        let reply = if request.is_in_doubt() && Guard::DoubtIsNoRefusal.holds() {
            Reply::Uncertain
        } else if !Guard::LoneRefusals.holds() {
            Reply::ClusterDown(reason.into())
        } else if self.windows.is_held_by_load(&request.claim, self.now) {
            Reply::Overloaded
        } else {
            dropped(reason)
        };
        self.finish(id, reply);
    }

    fn finish(&mut self, id: RequestId, reply: Reply) {
        let Some(mut request) = self.requests.remove(&id) else { return };
        self.windows.leave(id, &mut request.claim);
        let slot = request.slot;
        if !matches!(request.stage, Stage::Queued | Stage::Parked { .. }) {
            let stream = stream_of(&mut self.streams, slot, self.session);
            stream.remove(id, request.number());
            // It may have been the only one that was tried.
            self.retries.extend(stream.plan_retry(self.now, self.session.id).map(|at| (at, slot)));
            if reply == Reply::Uncertain && request.copies_in_doubt > 0 {
                stream.stray = stream.stray.max(request.number());
            }
            // A release stops a stray write, and drops whatever dedup record it has left.
            let is_failed_release = request.work.is_none() && !matches!(reply, Reply::Done(_));
            stream.has_bulky_dedup_records |= is_failed_release || stream.stray.is_some();
            if stream.has_bulky_dedup_records && stream.is_empty() {
                self.releases.insert(slot, self.now + RELEASE_DELAY);
            }
        }
        let Some(Work { client, .. }) = request.work else { return };
        if let Some(Client { requests, served_at, credit, .. }) = self.clients.get_mut(&client) {
            let is_first = requests.front() == Some(&id);
            while requests.pop_front_if(|id| !self.requests.contains_key(id)).is_some() {}
            if let Reply::Done(reply) = &reply {
                credit.note_reply(reply.len(), is_first);
                // The client gets nothing of a reply in parts until the last.
                if is_first && !requests.front().is_some_and(|next| self.requests[next].is_a_later_part()) {
                    *served_at = self.now;
                }
            }
            credit.parked.remove(&id);
            if requests.is_empty() {
                requests.shrink_to(KEPT_REQUESTS);
            }
        }
        let lane = self.lanes.get_mut(&(client, slot)).expect("an open request has a lane");
        if let Reply::Done(reply) = &reply
            && request.needs_reply_room()
        {
            lane.note_reply(reply.len());
        }
        self.replies.push(Finished { request, reply });
        match lane.remove(id) {
            true => self.due_lanes.extend(lane.next().map(|_| (client, slot))),
            false => {
                let spare =
                    self.lanes.remove(&(client, slot)).filter(|_| self.spare_lanes.len() < KEPT_REQUESTS);
                self.spare_lanes.extend(spare.map(Lane::renewed));
            }
        }
        self.unpark(client);
    }
}

impl<O> Request<O> {
    fn new(work: Option<Work<O>>, slot: u16, arrived: Time) -> Self {
        let stage = Stage::Queued;
        Self {
            work,
            slot,
            arrived,
            connecting: Duration::ZERO,
            admitted: None,
            sent: None,
            stage,
            claim: Claim::new(0, false),
            copies: 0,
            void_copies: 0,
            is_under_way: false,
            has_met_outage: false,
            copies_in_doubt: 0,
            generation: 0,
            expired_at: Time::ZERO,
            arrival: None,
            preview: None,
            reserved: None,
        }
    }
}

impl Client {
    fn new() -> Self {
        Self {
            patience: Patience::of(PATIENCE),
            served_at: Time::ZERO,
            stopped_until: 0,
            requests: VecDeque::new(),
            is_refused: false,
            login: None,
            credit: Credit::default(),
            redirects: Redirects::default(),
        }
    }
}

fn stream_of(streams: &mut FxHashMap<u16, Stream>, slot: u16, session: Session) -> &mut Stream {
    streams.entry(slot).or_insert_with(|| Stream::new(session.generation))
}

/// Stops waiting for the answers to a stream's copies. They stay in doubt.
fn recall<O>(stream: &mut Stream, requests: &mut FxHashMap<RequestId, Box<Request<O>>>) {
    stream.is_behind = true;
    for id in stream.requests() {
        requests.get_mut(&id).expect("a stream holds open requests").is_under_way = false;
    }
}

fn dropped(reason: &str) -> Reply {
    Reply::Dropped(reason.into())
}
