//! One process's limits, and who may read when its buffers are full.
//!
//! Past the budget, a client that holds little is still served, so a crowd delays only itself. The others stop being
//! read from, except for one in each event loop, which may finish its request: unfinished ones free nothing by waiting.
//! Those that would otherwise time out, or never free what they hold, may use a reserve.
//!
//! Loops are many and requests are large, so past half as much again only one such turn in the process goes on.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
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

static HAS_LARGE_BUFFERS: AtomicBool = AtomicBool::new(false);

/// Whether this process's gateway holds over half of its budget, so that the allocator should keep little in store.
pub fn has_large_buffers() -> bool {
    HAS_LARGE_BUFFERS.load(Relaxed)
}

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
    /// In how many loops each cluster has its whole share under way.
    full_shares: Mutex<FxHashMap<ServiceId, usize>>,
    /// Some loop's turn is [the last](Turn::is_last).
    has_a_last_turn: AtomicBool,
    /// Due when the total passes a limit either way, since any loop may have memory to take back, or readers to wake.
    wake_all: Box<dyn Fn() + Send + Sync>,
}

impl Common {
    fn full_shares(&self) -> MutexGuard<'_, FxHashMap<ServiceId, usize>> {
        self.full_shares.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn note_share(&self, service: ServiceId, is_full: bool) {
        let mut all = self.full_shares();
        let loops = all.entry(service).or_default();
        *loops = if is_full { *loops + 1 } else { *loops - 1 };
        all.retain(|_, loops| *loops > 0);
    }
}

/// What one cluster's clients have under way in one event loop.
#[derive(Clone, Copy, Default)]
struct Load {
    bytes: usize,
    requests: usize,
    /// How many of them have open requests.
    busy: usize,
}

struct Turn {
    client: usize,
    service: ServiceId,
    /// The time in which it couldn't be read doesn't count.
    since: Time,
    /// It goes on however full the buffers are.
    is_last: bool,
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
    turn: Option<Turn>,
}

impl Budget {
    /// One for each event loop.
    pub fn shared(limit: usize, wake_all: impl Fn() + Send + Sync + 'static) -> impl Iterator<Item = Self> {
        let room = ReplyRoom::new(2 * limit - limit / UNCOUNTED_PARTS);
        let (under_way, full_shares, has_a_last_turn) = Default::default();
        let common =
            Arc::new(Common { room, under_way, full_shares, has_a_last_turn, wake_all: Box::new(wake_all) });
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
            let was_full = load.bytes >= self.limit / SHARES;
            load.bytes = load.bytes - old.under_way + new.under_way;
            if was_full != (load.bytes >= self.limit / SHARES) {
                self.common.note_share(service, !was_full);
            }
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
        let after = before + own.total - published.total;
        if has_large_buffers() != (after > self.limit / 2) {
            HAS_LARGE_BUFFERS.store(after > self.limit / 2, Relaxed);
        }
        if [self.limit, self.limit_of_turns()].iter().any(|&limit| (before > limit) != (after > limit)) {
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

    fn limit_of_turns(&self) -> usize {
        self.limit + self.limit / 2
    }

    fn has_a_running_turn(&self, client: usize) -> bool {
        let goes_on = |turn: &Turn| turn.is_last || !self.is_over(self.limit_of_turns());
        self.turn.as_ref().is_some_and(|turn| turn.client == client && goes_on(turn))
    }

    pub fn reply_room(&self) -> &Arc<ReplyRoom> {
        &self.common.room
    }

    /// How much the client may read now, if it has a claim to this much of the reserve.
    pub fn readable(&self, client: usize, charge: Charge, claim: usize) -> usize {
        let is_full = self.is_over(self.limit + claim.min(self.limit / 4 * 3));
        match is_full && !self.has_a_running_turn(client) {
            true if charge.total < ALLOWANCE => ALLOWANCE,
            true => 0,
            false => usize::MAX,
        }
    }

    pub fn wait(&mut self, client: usize) {
        self.waiting.push_back(client);
    }

    pub fn end_turn(&mut self, client: usize) {
        if self.turn.take_if(|turn| turn.client == client).is_some_and(|turn| turn.is_last) {
            self.common.has_a_last_turn.store(false, Relaxed);
            (self.common.wake_all)();
        }
    }

    pub fn has_overstayed(&self, client: usize, now: Time) -> bool {
        self.has_a_running_turn(client)
            && self.turn.as_ref().is_some_and(|turn| now > turn.since + LONGEST_TURN)
    }

    /// A waiting client that may read now. `finisher` gives the service of one that only lacks the rest of a request.
    pub fn next_reader(&mut self, now: Time, finisher: impl Fn(usize) -> Option<ServiceId>) -> Option<usize> {
        if !self.is_exceeded() {
            self.turn.as_ref().map(|turn| turn.client).into_iter().for_each(|client| self.end_turn(client));
            return self.waiting.pop_front();
        }
        if self.turn.is_none() {
            self.turn = self.next_turn(now, &finisher);
        }
        let &Turn { client, service, .. } = self.turn.as_ref()?;
        if !self.has_a_running_turn(client) {
            // A suspended turn passes to whoever can go on, since its holder's cluster may be down.
            let others = self.waiting.iter().filter_map(|&client| Some((client, finisher(client)?)));
            let taker = self.take_last_turn(std::iter::once((client, service)).chain(others));
            let (client, service) = taker.unwrap_or((client, service));
            self.turn = Some(Turn { client, service, since: now, is_last: taker.is_some() });
        }
        let client = self.turn.as_ref()?.client;
        let place = self.waiting.iter().position(|key| *key == client && self.has_a_running_turn(client))?;
        self.waiting.remove(place)
    }

    fn next_turn(&self, now: Time, finisher: impl Fn(usize) -> Option<ServiceId>) -> Option<Turn> {
        let has_room = |service| {
            self.common.under_way.load(Relaxed) <= self.limit / 4
                || self.loads.get(&service).is_none_or(|load| load.bytes < self.limit / SHARES)
        };
        self.waiting.iter().find_map(|&client| {
            let service = finisher(client).filter(|service| has_room(*service))?;
            Some(Turn { client, service, since: now, is_last: false })
        })
    }

    /// For the first of these clients that may have it. A cluster that has its share under way frees memory by itself,
    /// unless it is down. So with no room left, the others wait only once two clusters have theirs.
    fn take_last_turn(
        &self,
        mut clients: impl Iterator<Item = (usize, ServiceId)>,
    ) -> Option<(usize, ServiceId)> {
        let Common { room, has_a_last_turn, .. } = &*self.common;
        let full_shares = self.common.full_shares();
        if has_a_last_turn.load(Relaxed) || room.uncharged() == 0 && full_shares.len() > 1 {
            return None;
        }
        let taker = clients.find(|(_, service)| !full_shares.contains_key(service))?;
        (!has_a_last_turn.swap(true, Relaxed)).then_some(taker)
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

    /// Each client has its cluster's number. Clusters 1 and 3 have their requests under way in another loop.
    #[test]
    fn a_cluster_that_is_down_keeps_no_suspended_turn_from_another() {
        let finisher = |client| Some(client as ServiceId);
        let stuck = |total| Charge { total, under_way: 32 << 20, requests: 1 };
        // The second leaves no room for replies.
        for held in [400 << 20, 480 << 20] {
            let mut budgets = Budget::shared(BUFFER_BYTES, || ());
            let [mut one, mut other] = [(); 2].map(|()| budgets.next().unwrap());
            other.recharge(1, Charge::default(), stuck(held));
            one.wait(1);
            assert_eq!(one.next_reader(Time::ZERO, finisher), None);
            one.wait(2);
            assert_eq!(one.next_reader(Time::ZERO, finisher), Some(2), "{} MiB", held >> 20);
            assert_eq!([1, 2].map(|client| one.readable(client, stuck(32 << 20), 0)), [0, usize::MAX]);

            one.end_turn(2);
            one.wait(2);
            other.recharge(3, Charge::default(), stuck((512 << 20) - held));
            assert_eq!(one.next_reader(Time::ZERO, finisher), None, "the bound still holds");
        }
    }

    /// Each client sends the largest request, a mebibyte at a time. The members answer only once nobody can be read.
    #[test]
    fn the_largest_requests_of_all_loops_stay_within_the_bound_and_all_end() {
        const CLIENTS: usize = 16;
        for claim in [0, usize::MAX] {
            let budgets = Budget::shared(BUFFER_BYTES, || ()).take(MOST_LOOPS);
            let mut loops =
                Vec::from_iter(budgets.map(|it| (it, [Charge::default(); CLIENTS], [0; CLIENTS])));
            let mut answered = 0;
            while answered < MOST_LOOPS * CLIENTS {
                let mut has_moved = false;
                for (budget, charges, read_mib) in &mut loops {
                    while budget.next_reader(Time::ZERO, |_| Some(1)).is_some() {}
                    for client in (0..CLIENTS).filter(|client| read_mib[*client] < 32).collect::<Vec<_>>() {
                        if budget.readable(client, charges[client], claim) == 0 {
                            if !budget.waiting.contains(&client) {
                                budget.wait(client);
                            }
                            continue;
                        }
                        (read_mib[client], has_moved) = (read_mib[client] + 1, true);
                        let (total, requests) = (read_mib[client] << 20, read_mib[client] / 32);
                        let charge = Charge { total, under_way: total * requests, requests };
                        budget.recharge(1, std::mem::replace(&mut charges[client], charge), charge);
                        assert!(budget.used() < 2 * BUFFER_BYTES, "{} MiB", budget.used() >> 20);
                        if requests > 0 {
                            budget.end_turn(client);
                            budget.waiting.retain(|other| *other != client);
                        }
                    }
                }
                let before = answered;
                for (budget, charges, _) in loops.iter_mut().filter(|_| !has_moved) {
                    for charge in charges.iter_mut().filter(|charge| charge.requests > 0) {
                        budget.recharge(1, std::mem::take(charge), Charge::default());
                        answered += 1;
                    }
                }
                assert!(has_moved || answered > before, "stuck after {answered}");
            }
        }
    }
}
