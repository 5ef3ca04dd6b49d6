//! One process's limits, and who may read when its buffers are full.
//!
//! Past the budget, a client that holds little is still served, so a crowd delays only itself. The others stop being
//! read from, except for one in each event loop, which may finish its request: unfinished ones free nothing by waiting.
//! Those that would otherwise time out, or never free what they hold, may use a reserve.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ebb_net::open_file_limit;
use ebb_protocol::Time;
use rustc_hash::FxHashMap;

use super::ServiceId;
use crate::connection::replies::BACKLOG_BYTES;
use crate::connection::{ALLOWANCE, Charge};
use crate::forward::ReplyRoom;

/// Any login fits in this. While the budget is exceeded, a caller that holds more before it has logged in is closed.
pub const STRANGERS_ALLOWANCE: usize = 1 << 10;
/// While the budget is exceeded, a client that holds more and moves no bytes for this long loses what it holds.
pub const STALL: Duration = Duration::from_secs(2);
/// The same for one that takes this long over its turn.
const LONGEST_TURN: Duration = Duration::from_secs(5);

/// A cluster may have this part of the budget under way whatever the others do, since one of them may be down.
const SHARES: usize = 64;
/// The replies that may wait for a client while the budget is exceeded.
const SCARCE_UNREAD_BYTES: usize = 256 << 10;

/// One turn of an event loop may have to start, or give up, this many requests, and must stay well within the margin
/// before a client's timeout. Past it, clusters share it equally, and so do the clients of each.
const REQUESTS: usize = 32 << 10;
/// Open requests can't be taken back, so the first few clients in a stall must not take all of those. Once a cluster
/// has this many, its clients keep to the next.
const WIDE_UNTIL: usize = REQUESTS / 2;
const NARROW_WINDOW: usize = 1024;
/// A greeting whose reply is kept back, and the request after it.
const LEAST_SHARE: usize = 2;
/// How many requests a client may start before the others have their turn. The fewest cover any library's greeting.
const STEPS_PER_TURN: (usize, usize) = (16, 256);

const PUBLISHED_STEP: usize = 64 << 10;
/// A cluster's first few connections are spread over so many.
pub const USUAL_LOOPS: usize = 4;
/// A crowd gets a loop for so many cores. Each loop wakes by itself and sends packets of its own, which a small machine
/// can't spare. `journal/routes-on-separate-machines.md` has the measurements.
const CORES_FOR_A_LOOP: usize = 4;
pub const MOST_LOOPS: usize = 8;
/// Each usual loop may need a link to each of 1,000 members.
const LEAST_LINKS_PER_LOOP: usize = 1024;
const MOST_CONNECTIONS: usize = 65_536;
const BUFFER_BYTES: usize = 256 << 20;
/// One part in so many of that is left for what nobody is charged: short frames on links, and the allocator's waste.
const UNCOUNTED_PARTS: usize = 5;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Event loops, each with a thread.
    pub loops: usize,
    /// The most of them that a crowd of connections uses, while they have room.
    pub loops_for_a_crowd: usize,
    /// Of clients, logged in or not.
    pub connections: usize,
    /// To members.
    pub links: usize,
    pub dials: usize,
    /// Reading slows down at this many, and large replies are dropped short of twice as many.
    pub buffer_bytes: usize,
}

impl Limits {
    /// For a process that is a gateway and nothing else.
    pub fn of_process() -> Self {
        let limits = Self::within(open_file_limit(), BUFFER_BYTES);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let wanted = cores.min(USUAL_LOOPS).max(cores / CORES_FOR_A_LOOP);
        let affordable = limits.links / LEAST_LINKS_PER_LOOP;
        Self {
            loops: if affordable < USUAL_LOOPS { wanted.min(affordable) } else { wanted }
                .clamp(1, MOST_LOOPS),
            loops_for_a_crowd: (cores / CORES_FOR_A_LOOP).max(1),
            ..limits
        }
    }

    /// For a member's own port, which leaves most to storage and peers.
    pub fn inside_member() -> Self {
        Self::within(open_file_limit() / 4, BUFFER_BYTES / 2)
    }

    fn within(descriptors: usize, buffer_bytes: usize) -> Self {
        let connections = (descriptors / 8 * 5).clamp(8, MOST_CONNECTIONS);
        let links = (descriptors / 4).clamp(4, MOST_CONNECTIONS);
        Self { loops: 1, loops_for_a_crowd: 1, connections, links, dials: (links / 4).min(256), buffer_bytes }
    }

    pub fn of_one_loop(self) -> Self {
        Self { loops: 1, connections: self.connections / self.loops, ..self }
    }

    /// The rest of the connections are kept for clients to log in on.
    pub fn logged_in(self) -> usize {
        self.connections - self.connections / 8
    }
}

/// What all of a process's event loops hold. Each adds its own part in steps, so as to share few cache lines.
struct Common {
    room: Arc<ReplyRoom>,
    under_way: AtomicUsize,
    /// Due when the total passes the limit either way, since any loop may have memory to take back, or readers to wake.
    wake_all: Box<dyn Fn() + Send + Sync>,
}

/// What one cluster's clients have under way in one event loop.
#[derive(Clone, Copy, Default)]
struct Load {
    bytes: usize,
    requests: usize,
    /// How many of them have open requests.
    busy: usize,
}

/// One event loop's view of the process's buffers.
pub struct Budget {
    limit: usize,
    common: Arc<Common>,
    own: Charge,
    /// As much of that as `common` includes.
    published: Charge,
    loads: FxHashMap<ServiceId, Load>,
    busy_clusters: usize,
    waiting: VecDeque<usize>,
    turn: Option<(usize, Time)>,
}

impl Budget {
    /// One for each event loop.
    pub fn shared(limit: usize, wake_all: impl Fn() + Send + Sync + 'static) -> impl Iterator<Item = Self> {
        let room = ReplyRoom::new(2 * limit - limit / UNCOUNTED_PARTS);
        let common = Arc::new(Common { room, under_way: 0.into(), wake_all: Box::new(wake_all) });
        std::iter::repeat(common).map(move |common| {
            let (own, published, loads, waiting) = Default::default();
            Self { limit, common, own, published, loads, busy_clusters: 0, waiting, turn: None }
        })
    }

    /// By the whole process.
    pub fn used(&self) -> usize {
        self.common.room.charged.load(Relaxed) + self.own.total - self.published.total
    }

    pub fn recharge(&mut self, service: ServiceId, old: Charge, new: Charge) {
        self.own.total = self.own.total - old.total + new.total;
        self.own.under_way = self.own.under_way - old.under_way + new.under_way;
        self.own.requests = self.own.requests - old.requests + new.requests;
        if (old.under_way, old.requests) != (new.under_way, new.requests) {
            let load = self.loads.entry(service).or_default();
            self.busy_clusters -= usize::from(load.busy > 0);
            load.bytes = load.bytes - old.under_way + new.under_way;
            load.requests = load.requests - old.requests + new.requests;
            load.busy = load.busy - usize::from(old.requests > 0) + usize::from(new.requests > 0);
            self.busy_clusters += usize::from(load.busy > 0);
        }
        let (own, published) = (self.own, self.published);
        if own.total.abs_diff(published.total).max(own.under_way.abs_diff(published.under_way))
            >= PUBLISHED_STEP
        {
            self.publish();
        }
    }

    fn publish(&mut self) {
        let (own, published) = (self.own, std::mem::replace(&mut self.published, self.own));
        self.common.under_way.fetch_add(own.under_way.wrapping_sub(published.under_way), Relaxed);
        let before = self.common.room.charged.fetch_add(own.total.wrapping_sub(published.total), Relaxed);
        if (before > self.limit) != (before + own.total - published.total > self.limit) {
            (self.common.wake_all)();
        }
    }

    pub fn forget(&mut self, service: ServiceId) {
        self.loads.remove(&service);
    }

    /// How many bytes of replies may wait for each client.
    pub fn unread_limit(&self) -> usize {
        if self.is_exceeded() { SCARCE_UNREAD_BYTES } else { BACKLOG_BYTES }
    }

    /// How many requests each of a cluster's clients may have open. One that has none may always start one, so only its
    /// own replies are needed to wake a client that waits.
    pub fn window_share(&self, service: ServiceId) -> usize {
        if self.own.requests < WIDE_UNTIL {
            return usize::MAX;
        }
        let (load, share) =
            (self.loads.get(&service).copied().unwrap_or_default(), REQUESTS / self.busy_clusters);
        let most = if load.requests < WIDE_UNTIL { usize::MAX } else { NARROW_WINDOW };
        let is_crowded = self.own.requests >= REQUESTS && load.requests >= share.max(1);
        if is_crowded { (share / load.busy).clamp(LEAST_SHARE, most) } else { most }
    }

    /// All loops agree on this.
    pub fn is_exceeded(&self) -> bool {
        self.is_over(self.limit)
    }

    fn is_over(&self, bytes: usize) -> bool {
        self.common.room.charged.load(Relaxed) > bytes
    }

    pub fn reply_room(&self) -> &Arc<ReplyRoom> {
        &self.common.room
    }

    /// How much the client may read now, if it has a claim to this much of the reserve.
    pub fn readable(&self, client: usize, charge: Charge, claim: usize) -> usize {
        let is_full = self.is_over(self.limit + claim.min(self.limit / 4 * 3));
        match is_full && self.turn.is_none_or(|(holder, _)| holder != client) {
            true if charge.total < ALLOWANCE => ALLOWANCE,
            true => 0,
            false => usize::MAX,
        }
    }

    pub fn wait(&mut self, client: usize) {
        self.waiting.push_back(client);
    }

    pub fn end_turn(&mut self, client: usize) {
        self.turn.take_if(|(holder, _)| *holder == client);
    }

    pub fn has_overstayed(&self, client: usize, now: Time) -> bool {
        self.turn.is_some_and(|(holder, since)| holder == client && now > since + LONGEST_TURN)
    }

    /// A waiting client that may read now. `finisher` gives the service of one that only lacks the rest of a request.
    pub fn next_reader(&mut self, now: Time, finisher: impl Fn(usize) -> Option<ServiceId>) -> Option<usize> {
        if !self.is_exceeded() {
            self.turn = None;
            return self.waiting.pop_front();
        }
        if self.turn.is_some() {
            return None;
        }
        let has_room = |service| {
            self.common.under_way.load(Relaxed) <= self.limit / 4
                || self.loads.get(&service).is_none_or(|load| load.bytes < self.limit / SHARES)
        };
        let place = self.waiting.iter().position(|&client| finisher(client).is_some_and(has_room))?;
        let client = self.waiting.remove(place)?;
        self.turn = Some((client, now));
        Some(client)
    }
}

/// How many requests each of this many clients may start in one turn.
pub fn steps_for_each(clients: usize) -> usize {
    (REQUESTS / clients.max(1)).clamp(STEPS_PER_TURN.0, STEPS_PER_TURN.1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::connection::replies::Replies;

    fn lone_budget() -> Budget {
        Budget::shared(BUFFER_BYTES, || ()).next().unwrap()
    }

    #[test]
    fn what_one_loop_holds_stops_anothers_readers_and_its_release_wakes_them() {
        let wakes = Arc::new(AtomicUsize::new(0));
        let counted = wakes.clone();
        let mut budgets = Budget::shared(BUFFER_BYTES, move || _ = counted.fetch_add(1, Relaxed));
        let [mut one, mut other] = [(); 2].map(|()| budgets.next().unwrap());
        let over_half = Charge { total: BUFFER_BYTES / 2 + 1, ..Charge::default() };
        one.recharge(1, Charge::default(), over_half);
        other.recharge(1, Charge::default(), over_half);
        assert_eq!((one.readable(7, over_half, 0), wakes.load(Relaxed)), (0, 1));

        one.wait(7);
        assert_eq!(one.next_reader(Time::ZERO, |_| None), None);
        other.recharge(1, over_half, Charge::default());
        assert_eq!((one.next_reader(Time::ZERO, |_| None), wakes.load(Relaxed)), (Some(7), 2));
    }

    #[test]
    fn a_crowd_opens_few_requests_and_each_of_it_opens_some() {
        let (mut budget, mut charges) = (lone_budget(), Vec::new());
        for _ in 0..1000 {
            let mut replies = Replies::default();
            (0..16_384).for_each(|_| replies.push("+PONG".into()));
            replies.share = budget.window_share(1);
            while replies.is_window_open() {
                replies.reserve(1, false);
            }
            let charge = Charge { requests: replies.open(), ..Charge::default() };
            budget.recharge(1, Charge::default(), charge);
            charges.push(charge);
        }
        assert_eq!([0, 1, 999].map(|client| charges[client].requests), [16_384, 1024, 32]);
        assert!(budget.own.requests < 5 * REQUESTS);
        assert_eq!(budget.window_share(2), usize::MAX, "another cluster has its own share");
        charges.into_iter().for_each(|charge| budget.recharge(1, charge, Charge::default()));
        assert_eq!((budget.window_share(1), budget.busy_clusters), (usize::MAX, 0));
        assert_eq!([0, 128, 1000, 60_000].map(steps_for_each), [256, 256, 32, 16]);
    }

    #[test]
    fn a_cluster_that_is_down_takes_no_turn_from_another() {
        let mut budget = lone_budget();
        budget.recharge(
            1,
            Charge::default(),
            Charge { total: BUFFER_BYTES + 1, under_way: BUFFER_BYTES, requests: 1 },
        );
        [1, 2].into_iter().for_each(|client| budget.wait(client));
        assert_eq!(budget.next_reader(Time::ZERO, |client| Some(client as ServiceId)), Some(2));
    }
}
