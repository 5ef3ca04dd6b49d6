//! When a gateway's request may start.
//!
//! It starts at once, unless it needs something from the disk, too many bytes are under way, or there are
//! too many answers to send, or the disk has no room for what it writes. Then it waits, and so do its link's later requests on that slot. Other slots pass it,
//! since one link carries many clients.
//!
//! Only its gateway knows whether a request is still awaited. So one that has waited for [`HOLD`] is given back before it
//! costs a read, and comes again if it is. A write that needs no read keeps its place for its whole lifetime.
//! One that is partway through many reads finds them again when it comes back, or it might never end. Nor does it
//! come back with a new budget. One whose reads pass their quota loses them all, and begins again, once.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ebb_gateway::wire::{Answer, CopyId, Forward, Verdict};
use ebb_protocol::operation::{HOLD, Outcome, Serials};
use ebb_protocol::slots::SLOTS;
use ebb_protocol::store::{PendingRead, ReadQuota, Taker};
use ebb_protocol::{ShardId, Time};
use ebb_replication::{Cookie, Deferred, Node};
use ebb_resp::Spending;
use rustc_hash::FxHashMap;
use slab::Slab;

use super::clock::Clock;
use super::forwarded::may_have_run;
use super::room::Rooms;
use super::store::MemberStore;
use super::{Command, Forwarded, RequestMeter};

/// Past this many bytes of started requests in all, each shard gets only a small share, so that one that is stalled
/// can't hold up the others.
const BUSY_BYTES: usize = 24 << 20;
const SHARES: usize = 64;
/// A share lets in one request, and shards are many. So only a small request may pass this many bytes by its share, and
/// past this many of values read, none starts.
const MOST_BYTES: usize = 32 << 20;
const SMALL_REQUEST_BYTES: usize = 16 << 10;
/// How often both are halved for writes, when flushes or compactions are as far behind as they may get. Slower syncs alone
/// would not slow writers who have megabytes on the way.
const BUSY_HALVINGS: f64 = 12.0;
/// Past this many bytes of started writes to full shards, only deletions run there. A follower that is short of room must
/// take all that its primaries have logged.
const FULL_BUSY_BYTES: usize = 8 << 20;
/// A write that makes more than it carries must fit in [`MOST_BYTES`], unless it makes so little, or others hold under four times that.
const FREE_MADE_BYTES: usize = 2 << 20;
/// The limit for a link's waiting requests, and again for its unsent answers.
const LINK_BYTES: usize = 8 << 20;
/// Links are many, so past this many in all of them no large request is read.
const WAITING_BYTES: usize = 12 << 20;
/// Writes may wait seconds for room on the disk, and reads and deletions may follow them on their links. So this many bytes
/// of them count toward neither limit. Any more are given back after the next, if they keep a link from being read.
const PARKED_BYTES: usize = 18 << 20;
const LONGEST_BLOCKAGE: Duration = Duration::from_millis(100);
/// A larger request stays in its socket until there is room for it.
pub const LARGE_REQUEST_BYTES: usize = 256 << 10;
/// A member holds a request twice, and so may each follower. So none of this size is read while another is under way.
const HUGE_REQUEST_BYTES: usize = 16 << 20;
/// The limit for all links' unsent answers. A link that is stuck with the largest reply leaves room for some values.
const UNSENT_BYTES: usize = 88 << 20;
/// A reply of this size needs none of that.
const FREE_REPLY_BYTES: usize = 256 << 10;
/// Whatever it waits for, a request is given back after this, which is more than any write's lifetime.
const LONGEST_WAIT: Duration = Duration::from_secs(4);
/// This many reads are made side by side, and end together.
const FEW_READS: usize = 16;
const REQUEST_OVERHEAD_BYTES: usize = 128;
/// A batch starts at most this many requests, so that a long line doesn't hold up heartbeats.
const STARTS_IN_A_BATCH: usize = 1024;
/// So many requests of a line have their keys read beside the first's.
const READ_AHEAD: usize = 1024;

/// The caller's name for a connection from a gateway. None is used twice.
pub type LinkId = u64;

pub(super) struct Admission<C> {
    pub rooms: Rooms,
    pub clock: Clock,
    pub answers: Vec<(LinkId, Answer)>,
    pub meter: RequestMeter,
    /// The longest that the next requests may have lain in their socket.
    pub unread_for: Duration,
    started: Slab<Started>,
    started_bytes: usize,
    /// The part of `started_bytes` that is values read or made.
    read_bytes: usize,
    /// The part that is writes to full shards.
    full_bytes: usize,
    started_bytes_of: FxHashMap<Option<ShardId>, usize>,
    links: FxHashMap<LinkId, Link>,
    /// The oldest request that waits for room for its reply: when it came to its gateway, and how much it wants.
    first_for_room: Option<(Time, usize)>,
    /// The bytes of all links' unsent answers.
    unsent_bytes: usize,
    lines: FxHashMap<(LinkId, u16), VecDeque<Waiting<C>>>,
    /// Each line once. The one that has waited longest for a start is first.
    turns: VecDeque<(LinkId, u16)>,
    starts_left: usize,
    /// The part of each link's waiting bytes that is [parked](PARKED_BYTES).
    parked_bytes: FxHashMap<LinkId, usize>,
    /// Of requests that were given back partway, by link and request.
    unfinished: FxHashMap<(LinkId, u64), Unfinished>,
}

struct Unfinished {
    reads: Vec<PendingRead>,
    quota: ReadQuota,
    spending: Spending,
    kept_until: Time,
}

#[derive(Default)]
struct Link {
    /// When its latest [large](LARGE_REQUEST_BYTES) request was read.
    large_at: Time,
    waiting_bytes: usize,
    unsent_bytes: usize,
}

struct Waiting<C> {
    forward: Forward<C>,
    /// All that it has needed from the disk so far.
    reads: Vec<PendingRead>,
    /// What its earlier copies have read.
    earlier_reads: Vec<PendingRead>,
    /// For both of those, once it has any.
    quota: Option<ReadQuota>,
    /// The size of its reply, if there was no room for that.
    wanted_room: usize,
    /// What it would have logged, if there was no room for that.
    wanted_disk: usize,
    /// When the request reached the socket.
    arrived: Time,
    /// Its wait for the disk counts from then, or from the end of a wait for room.
    reads_from: Time,
}

struct Started {
    link: LinkId,
    id: CopyId,
    shard: Option<ShardId>,
    bytes: usize,
    read_bytes: usize,
    full_bytes: usize,
    may_write: Option<bool>,
    arrived: Time,
    reads_from: Time,
    wanted_room: usize,
    arrival: u64,
    queued: Duration,
    /// How old the request was when it arrived.
    age: Duration,
    /// Kept only until it is known whether it is handed back at once.
    reads: Vec<PendingRead>,
    earlier_reads: Vec<PendingRead>,
    quota: Option<ReadQuota>,
}

impl<C> Default for Admission<C> {
    fn default() -> Self {
        let (rooms, answers, meter, started, started_bytes_of, links, lines, turns) = Default::default();
        let (started_bytes, starts_left) = (0, STARTS_IN_A_BATCH);
        Self {
            rooms,
            clock: Clock::default(),
            answers,
            meter,
            unread_for: Duration::ZERO,
            started,
            started_bytes,
            read_bytes: 0,
            full_bytes: 0,
            started_bytes_of,
            links,
            lines,
            turns,
            starts_left,
            parked_bytes: FxHashMap::default(),
            first_for_room: None,
            unsent_bytes: 0,
            unfinished: FxHashMap::default(),
        }
    }
}

impl<C: Command> Admission<C> {
    pub fn take<S: MemberStore>(
        &mut self,
        node: &mut Node<S, Forwarded<C>>,
        link: LinkId,
        mut forward: Forward<C>,
    ) {
        self.clock.set(node.now());
        self.clock.catch_up(forward.stamp.turn.unwrap_or_default().lifetime.sent);
        if let Some(turn) = forward.stamp.turn.as_mut().filter(|turn| turn.serials.arrived == 0) {
            turn.serials.arrived = self.clock.next_serial();
        }
        let slot = forward.stamp.slot;
        self.links.entry(link).or_default();
        if usize::from(slot) >= SLOTS || forward.operation.as_ref().is_some_and(|it| it.slot() != slot) {
            let verdict = Verdict::Unavailable("the gateway named the wrong slot".into());
            return self.give(link, forward.id, 0, Duration::ZERO, verdict);
        }
        let sent = forward.sent.or(forward.stamp.turn.map(|turn| turn.lifetime.sent)).unwrap_or_default();
        let arrived = node.now().saturating_sub(self.unread_for.min(self.clock.now().saturating_sub(sent)));
        let mut request = Waiting {
            forward,
            reads: Vec::new(),
            earlier_reads: Vec::new(),
            quota: None,
            wanted_room: 0,
            wanted_disk: 0,
            arrived,
            reads_from: arrived,
        };
        // A small request that was late only for the large ones before it would come again behind as many, for ever.
        let open = self.links.get_mut(&link).expect("it was just entered");
        if request.bytes() > LARGE_REQUEST_BYTES {
            open.large_at = node.now();
        } else {
            (request.arrived, request.reads_from) = (arrived.max(open.large_at), arrived.max(open.large_at));
        }
        if let Some(Unfinished { reads, quota, spending, .. }) =
            self.unfinished.remove(&(link, request.forward.id.request))
        {
            // A run would use up its time only to find those that are still under way.
            (request.earlier_reads, request.reads) = reads.into_iter().partition(|read| read.is_done());
            request.quota = Some(quota);
            request.update_spending(|_| spending);
        }
        if !self.lines.contains_key(&(link, slot)) && self.may_start(node, link, &request) {
            return self.start(node, link, request);
        }
        self.links.entry(link).or_default().waiting_bytes += request.bytes();
        let line = self.lines.entry((link, slot)).or_default();
        self.turns.extend(line.is_empty().then_some((link, slot)));
        if let Some(command) = &request.forward.operation
            && line.len() < READ_AHEAD
            && line.front().is_some_and(|first| !first.reads.is_empty())
        {
            request.wait_for(node.read_ahead(command));
        }
        line.push_back(request);
    }

    /// Puts the requests that the node hands back at the heads of their lines.
    pub fn take_back<S: MemberStore>(&mut self, node: &mut Node<S, Forwarded<C>>) {
        for Deferred {
            cookie,
            operation: Forwarded { stamp, command, wanted_room, wanted_disk, .. },
            reads,
        } in node.take_deferred().into_iter().rev()
        {
            let started = self.end(cookie);
            let Started { link, id, arrived, reads_from, age, reads: earlier, earlier_reads, quota, .. } =
                started;
            let lacks_room = wanted_room.get() > 0;
            let mut request = Waiting {
                forward: Forward {
                    id,
                    stamp,
                    sent: None,
                    age_micros: age.as_micros() as u32,
                    operation: command,
                },
                reads: earlier,
                earlier_reads,
                quota,
                // It keeps its turn while it reads its values again.
                wanted_room: if lacks_room { wanted_room.get() } else { started.wanted_room },
                wanted_disk: wanted_disk.get(),
                arrived,
                reads_from,
            };
            let holds_too_much = request.has_spent_quota();
            // If it waits for room, they take as much memory as its reply would.
            let drops_reads = lacks_room || request.wanted_disk > 0 && !self.may_keep_reads(&request);
            if drops_reads || holds_too_much {
                (request.reads, request.earlier_reads, request.quota) = Default::default();
            }
            if lacks_room || request.wanted_disk > 0 {
                request.update_spending(Spending::forgiven);
            } else if holds_too_much {
                request.update_spending(Spending::restarted);
            }
            let Some(open) = self.links.get_mut(&link) else { continue };
            open.waiting_bytes += request.bytes();
            // Otherwise its next run finds what it lacks, if it may have one.
            if !holds_too_much {
                request.wait_for(reads);
            }
            // A line that is having its turn may be empty.
            let turn = (link, stamp.slot);
            self.turns.extend((!self.lines.contains_key(&turn)).then_some(turn));
            self.lines.entry(turn).or_default().push_front(request);
        }
    }

    /// Writes that wait for room keep a few values between them. One that had to read its value again would miss each turn.
    fn may_keep_reads(&self, request: &Waiting<C>) -> bool {
        let others = self.lines.values().filter_map(VecDeque::front).filter(|first| first.wanted_disk > 0);
        request.held_bytes() == 0 || others.map(Waiting::held_bytes).sum::<usize>() < BUSY_BYTES
    }

    fn end(&mut self, cookie: Cookie) -> Started {
        let started = self.started.remove(cookie as usize);
        self.read_bytes -= started.read_bytes;
        self.full_bytes -= started.full_bytes;
        self.started_bytes -= started.bytes;
        *self.started_bytes_of.get_mut(&started.shard).expect("it was counted") -= started.bytes;
        started
    }

    pub fn has_room_for(&self, link: LinkId) -> bool {
        self.links
            .get(&link)
            .is_none_or(|open| self.unparked_bytes(link, open).max(open.unsent_bytes) < LINK_BYTES)
    }

    fn unparked_bytes(&self, link: LinkId, open: &Link) -> usize {
        open.waiting_bytes.saturating_sub(self.parked_bytes.get(&link).copied().unwrap_or(0))
    }

    pub fn has_room_for_large(&self, bytes: usize) -> bool {
        let is_huge = |(_, started): (_, &Started)| started.bytes - started.read_bytes >= HUGE_REQUEST_BYTES;
        let follows_a_huge_one =
            || self.started_bytes >= HUGE_REQUEST_BYTES && self.started.iter().any(is_huge);
        self.are_few_waiting() && (bytes < HUGE_REQUEST_BYTES || !follows_a_huge_one())
    }

    fn are_few_waiting(&self) -> bool {
        self.links.iter().map(|(link, open)| self.unparked_bytes(*link, open)).sum::<usize>() < WAITING_BYTES
    }

    pub fn note_unsent(&mut self, link: LinkId, bytes: usize) {
        let before = std::mem::replace(&mut self.links.entry(link).or_default().unsent_bytes, bytes);
        self.unsent_bytes = self.unsent_bytes - before + bytes;
    }

    /// How long its reply may be if it starts now. It must fit beside that of an older request that waits.
    fn reply_room(&self, request: &Waiting<C>) -> usize {
        let older = self.first_for_room.filter(|(began, _)| *began < request.began());
        let taken = (self.unsent_bytes + self.read_bytes).max(older.map_or(0, |(_, wanted)| wanted));
        UNSENT_BYTES.saturating_sub(taken).max(FREE_REPLY_BYTES)
    }

    /// How much a request that carries `bytes` may log if it starts now.
    fn write_room(&self, bytes: usize, is_shard_full: bool) -> usize {
        if is_shard_full && self.full_bytes >= FULL_BUSY_BYTES {
            0
        } else if self.read_bytes < 4 * FREE_MADE_BYTES {
            usize::MAX
        } else {
            bytes + MOST_BYTES.saturating_sub(self.read_bytes).max(FREE_MADE_BYTES)
        }
    }

    fn is_backed_up(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|link| link.unsent_bytes >= LINK_BYTES)
    }

    pub fn link_closed(&mut self, closed: LinkId) {
        self.note_unsent(closed, 0);
        self.links.remove(&closed);
        self.lines.retain(|(link, _), _| *link != closed);
        self.turns.retain(|(link, _)| *link != closed);
    }

    pub fn begin_batch(&mut self) {
        self.starts_left = STARTS_IN_A_BATCH;
    }

    pub fn has_more_to_start(&self) -> bool {
        self.starts_left == 0
    }

    /// Returns whether any has stopped waiting.
    pub fn start_waiting<S: MemberStore>(
        &mut self,
        node: &mut Node<S, Forwarded<C>>,
        has_time: impl Fn() -> bool,
    ) -> bool {
        self.unfinished.retain(|_, it| node.now() < it.kept_until);
        let unblocked = self.turns.iter().filter(|(link, _)| !self.is_backed_up(*link));
        let wanting =
            unblocked.filter_map(|turn| self.lines[turn].front()).filter(|first| first.wanted_room > 0);
        self.first_for_room = wanting.map(|first| (first.began(), first.wanted_room)).min();
        // Room goes to the oldest write, even if that has been given back meanwhile. The other lines keep their order.
        let wanting_disk = |turn: &_| self.lines[turn].front().filter(|first| first.wanted_disk > 0);
        if self.turns.iter().any(|turn| wanting_disk(turn).is_some()) {
            self.turns.make_contiguous().sort_by_cached_key(|turn| wanting_disk(turn).map(Waiting::began));
        }
        let (starts_before, mut served) = (self.starts_left, Vec::new());
        for _ in 0..self.turns.len() {
            let turn @ (link, _) = self.turns.pop_front().expect("counted");
            let starts_left = self.starts_left;
            while self.starts_left > 0
                && self.lines[&turn].front().is_some_and(|first| self.may_start(node, link, first))
            {
                let request = self.lines.get_mut(&turn).and_then(VecDeque::pop_front).expect("it is first");
                self.links.get_mut(&link).expect("a line has a link").waiting_bytes -= request.bytes();
                self.start(node, link, request);
                self.starts_left = if has_time() { self.starts_left - 1 } else { 0 };
            }
            if self.lines[&turn].is_empty() {
                self.lines.remove(&turn);
            } else if self.starts_left < starts_left {
                served.push(turn);
            } else {
                self.turns.push_back(turn);
            }
        }
        self.turns.extend(served);
        self.park(node.now()) || self.starts_left < starts_before
    }

    /// Keeps the writes that wait for room on the disk out of their links' way. Returns whether it gave any back.
    fn park(&mut self, now: Time) -> bool {
        let firsts = self.turns.iter().filter_map(|turn| Some((self.lines[turn].front()?, *turn)));
        let mut writes = Vec::from_iter(
            firsts
                .filter(|(first, _)| first.wanted_disk > 0)
                .map(|(it, turn)| (it.began(), it.bytes(), it.arrived, turn, 0)),
        );
        writes.sort_unstable();
        self.parked_bytes.clear();
        let (mut left, answers) = (PARKED_BYTES, self.answers.len());
        for (_, bytes, _, (link, _), parked) in &mut writes {
            *parked = left.min(*bytes);
            left -= *parked;
            *self.parked_bytes.entry(*link).or_default() += *parked;
        }
        let mut has_room_for_large = writes.is_empty() || self.are_few_waiting();
        for (_, bytes, arrived, turn @ (link, _), parked) in writes.into_iter().rev() {
            // The line may have large requests behind a small one.
            let is_in_the_way = (parked < bytes || self.lines[&turn].len() > 1)
                && (!has_room_for_large || self.unparked_bytes(link, &self.links[&link]) >= LINK_BYTES);
            if is_in_the_way && now >= arrived + LONGEST_BLOCKAGE {
                let request = self.lines.get_mut(&turn).and_then(VecDeque::pop_front).expect("it is first");
                self.links.get_mut(&link).expect("a line has a link").waiting_bytes -= bytes;
                self.parked_bytes.entry(link).and_modify(|all| *all -= parked);
                if self.lines[&turn].is_empty() {
                    self.lines.remove(&turn);
                    self.turns.retain(|other| *other != turn);
                }
                self.give_back(now, link, request, Duration::ZERO);
                has_room_for_large = self.are_few_waiting();
            }
        }
        self.answers.len() > answers
    }

    fn may_start<S: MemberStore>(
        &self,
        node: &Node<S, Forwarded<C>>,
        link: LinkId,
        request: &Waiting<C>,
    ) -> bool {
        let stamp = &request.forward.stamp;
        let pressure = if stamp.turn.is_some() { node.store().back_pressure() } else { 0.0 };
        let busy_bytes = BUSY_BYTES >> (pressure * BUSY_HALVINGS) as u32;
        let has_share = || {
            let started = self.started_bytes_of.get(&node.routing().shard_of(stamp.slot));
            started.is_none_or(|bytes| *bytes < busy_bytes / SHARES)
                && self.read_bytes < MOST_BYTES
                && (self.started_bytes + request.bytes() <= MOST_BYTES
                    || request.bytes() <= SMALL_REQUEST_BYTES)
        };
        let has_disk = || {
            node.routing().shard_of(stamp.slot).filter(|shard| node.may_serve(*shard)).is_none_or(|shard| {
                request.wanted_disk <= self.write_room(request.bytes(), self.rooms.is_full(shard))
                    && node.store().has_room(shard, request.wanted_disk, Taker::Primary)
            })
        };
        (!request.awaits_disk() || request.is_overdue(node.now()))
            && (request.wanted_disk == 0 || has_disk())
            && !self.is_backed_up(link)
            && (!request.awaits_room() || request.wanted_room <= self.reply_room(request))
            && (self.started_bytes < busy_bytes || has_share())
            || node.now() >= request.arrived + LONGEST_WAIT
    }

    fn start<S: MemberStore>(&mut self, node: &mut Node<S, Forwarded<C>>, link: LinkId, request: Waiting<C>) {
        let (bytes, arrived, awaits_disk) = (request.bytes(), request.arrived, request.awaits_disk());
        let reply_room = self.reply_room(&request);
        let reads_from = if request.awaits_room() { node.now() } else { request.reads_from };
        let (stamp, may_write) =
            (request.forward.stamp, request.forward.operation.as_ref().map(C::may_write));
        let queued = node.now().saturating_sub(arrived);
        let arrival = stamp.turn.unwrap_or_default().serials.arrived;
        let shard = node.routing().shard_of(stamp.slot);
        let writes_to_full_shard =
            may_write == Some(true) && shard.is_some_and(|shard| self.rooms.is_full(shard));
        // A wait for room counts as a slow disk. Its gateway would take a queue for an overload, and refuse writes that make room.
        let shown_queue =
            if writes_to_full_shard || request.wanted_disk > 0 { Duration::ZERO } else { queued };
        let is_plain_read = request.reads.is_empty() && stamp.turn.is_none() && may_write == Some(false);
        if awaits_disk
            || is_plain_read && queued >= HOLD && request.wanted_room == 0
            || queued >= LONGEST_WAIT
        {
            return self.give_back(node.now(), link, request, shown_queue);
        }
        let Forward { id, stamp, age_micros, operation: mut command, .. } = request.forward;
        command.iter_mut().for_each(|command| command.seed(stamp.session.id ^ id.request));
        let slot_room = shard.and_then(|shard| self.rooms.of_slot(shard, stamp.slot));
        if let (Some(room), Some(command)) = (&slot_room, &command)
            && command.is_blind_write()
            && !room.holds(command.bytes())
            && shard.is_some_and(|shard| node.may_serve(shard))
            && !may_have_run(&stamp, Some(command))
        {
            self.meter.note(shard, &Outcome::NoRoom, Some(true), Time::ZERO, Time::ZERO, 0);
            return self.give(link, id, 0, queued, Verdict::NoRoom);
        }
        let forwarded = Forwarded {
            stamp,
            command,
            slot_room,
            write_room: self.write_room(bytes, writes_to_full_shard),
            wanted_disk: 0.into(),
            clock: self.clock.clone(),
            reply_room,
            wanted_room: 0.into(),
        };
        let place = self.started.vacant_entry();
        let cookie = place.key();
        let read_bytes = node.request(cookie as Cookie, forwarded);
        let bytes = bytes + read_bytes;
        let full_bytes = if writes_to_full_shard { bytes } else { 0 };
        let age = Duration::from_micros(age_micros.into());
        place.insert(Started {
            reads: request.reads,
            earlier_reads: request.earlier_reads,
            quota: request.quota,
            link,
            id,
            shard,
            bytes,
            read_bytes,
            full_bytes,
            may_write,
            arrived,
            reads_from,
            wanted_room: request.wanted_room,
            arrival,
            queued: shown_queue,
            age,
        });
        self.read_bytes += read_bytes;
        self.full_bytes += full_bytes;
        self.started_bytes += bytes;
        *self.started_bytes_of.entry(shard).or_default() += bytes;
        self.take_back(node);
        if let Some(started) = self.started.get_mut(cookie) {
            (started.reads, started.earlier_reads) = Default::default();
        }
    }

    fn give_back(&mut self, now: Time, link: LinkId, request: Waiting<C>, shown_queue: Duration) {
        let Forward { id, stamp, operation, .. } = request.forward;
        let (mut reads, latest) = (request.earlier_reads, request.reads);
        if !reads.is_empty() || latest.len() > FEW_READS && !latest[0].is_queued() {
            latest.iter().for_each(|read| read.hurry());
            reads.extend(latest);
            reads.sort_unstable_by_key(|read| Arc::as_ptr(read).addr());
            reads.dedup_by(|one, other| Arc::ptr_eq(one, other));
        }
        let spending = operation.as_ref().and_then(C::spending).map(Cell::get).unwrap_or_default();
        if !reads.is_empty() || spending != Spending::default() {
            let quota = request.quota.filter(|_| !reads.is_empty()).unwrap_or_default();
            self.unfinished
                .insert((link, id.request), Unfinished { reads, quota, spending, kept_until: now + HOLD });
        }
        self.give(link, id, stamp.turn.unwrap_or_default().serials.arrived, shown_queue, Verdict::Late);
    }

    pub fn answer<S: MemberStore>(
        &mut self,
        node: &Node<S, Forwarded<C>>,
        cookie: Cookie,
        outcome: Outcome<Verdict>,
    ) {
        let Started { link, id, shard, may_write, arrived, arrival, queued, age, bytes, .. } =
            self.end(cookie);
        self.meter.note(shard, &outcome, may_write, node.now().saturating_sub(arrived), age, bytes);
        let verdict = match outcome {
            Outcome::Done(verdict) => verdict,
            Outcome::Moved { slot, .. } => {
                let routing = node.routing();
                Verdict::Moved(routing.shard_of(slot).and_then(|shard| Some(routing.primary(shard)?.id)))
            }
            Outcome::TryAgain(reason) | Outcome::ClusterDown(reason) => Verdict::Unavailable(reason.into()),
            Outcome::Uncertain => Verdict::Uncertain,
            Outcome::NoRoom => Verdict::NoRoom,
        };
        // Until the caller tells better, so that large answers stop the link's next requests in this very batch.
        if let (Verdict::Done(reply) | Verdict::Preview { reply, .. }, Some(link)) =
            (&verdict, self.links.get_mut(&link))
        {
            link.unsent_bytes += reply.len();
            self.unsent_bytes += reply.len();
        }
        self.give(link, id, arrival, queued, verdict);
    }

    pub fn give(&mut self, link: LinkId, id: CopyId, arrived: u64, queued: Duration, verdict: Verdict) {
        let serials = Serials { arrived, wanted: self.clock.next_serial() };
        self.answers.push((link, Answer { id, verdict, clock: self.clock.now(), serials, queued }));
    }
}

impl<C: Command> Waiting<C> {
    fn began(&self) -> Time {
        self.arrived.saturating_sub(Duration::from_micros(self.forward.age_micros.into()))
    }

    fn update_spending(&self, change: impl FnOnce(Spending) -> Spending) {
        self.forward.operation.as_ref().and_then(C::spending).inspect(|spending| spending.update(change));
    }

    fn held_bytes(&self) -> usize {
        self.reads.iter().chain(&self.earlier_reads).map(|read| read.held_bytes()).sum()
    }

    fn awaits_room(&self) -> bool {
        self.wanted_room > 0 && self.reads.is_empty()
    }

    fn awaits_disk(&self) -> bool {
        !self.has_spent_quota() && self.reads.iter().rev().any(|read| !read.is_done())
    }

    fn has_spent_quota(&self) -> bool {
        self.quota.as_ref().is_some_and(ReadQuota::is_spent)
    }

    /// The oldest go first, so in an overload every read begins only just in time. It is given as long again to end.
    fn is_overdue(&self, now: Time) -> bool {
        let waited = now.saturating_sub(self.reads_from);
        waited >= 2 * HOLD || waited >= HOLD && self.reads.iter().any(|read| read.is_queued())
    }

    fn wait_for(&mut self, reads: Vec<PendingRead>) {
        for read in &reads {
            read.clone().start_within(self.arrived, self.quota.get_or_insert_default());
        }
        self.reads.extend(reads);
    }

    fn bytes(&self) -> usize {
        REQUEST_OVERHEAD_BYTES + self.forward.operation.as_ref().map_or(0, C::bytes)
    }
}
