//! Starts waiting copies. Each machine says at what pace it can go, and a receiver that has room takes the shard whose
//! source is least busy.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use ebb_protocol::copy::{CopyStage, LEAST_PACE, STREAMS_IN, USUAL_STREAMS};
use ebb_protocol::map::CopyOrder;
use ebb_protocol::{COPIES, MemberId, ShardId};

use super::Copies;
use super::queue::Waiting;
use crate::Action;
use crate::facts::View;
use crate::room::{Holdings, Rooms};

/// How many copies a machine receives at its full pace, while there are clients. More would only queue in front of the
/// logs.
const STREAMS_INTO_A_MACHINE: usize = 32;
/// How many copies a machine receives at its least pace. One disk serves about so many without a queue.
const FEWEST_STREAMS_INTO_A_MACHINE: f64 = 6.0;
/// A machine gets a stream for this many members at any pace. Where processors are short, each member has an equal
/// part of them, so a fixed number of streams would get the less done the more there is to copy.
const MEMBERS_FOR_A_STREAM: f64 = 10.0;
/// The streams for each member of a shared machine, or under a cap that they can reach: one ships while the other
/// starts or ends.
const STREAMS_FOR_EACH: usize = 2;
/// A smaller copy spends its time on round trips rather than on bytes, so it counts as part of a stream.
const FULL_COPY_BYTES: f64 = (2 << 20) as f64;
const MOST_SMALL_COPIES: usize = 32;
const LIGHTEST_COPY: f64 = 1.0 / 64.0;
/// A receiver chooses among this many of its next shards.
const CHOICES: usize = 32;

/// What the running copies take up.
#[derive(Default)]
pub(super) struct Usage {
    receivers: BTreeMap<MemberId, Flow>,
    hosts: BTreeMap<usize, u64>,
    /// Streams into each. Members with one address are taken to be on one machine.
    machines: BTreeMap<Option<IpAddr>, f64>,
    sources: BTreeMap<MemberId, Flow>,
    /// Copies from the first to the second.
    pub pairs: BTreeMap<(MemberId, MemberId), usize>,
    /// The smallest request for which each could be sending a shard that is on its way. A capped repair counts as 0.
    pub requests: BTreeMap<MemberId, usize>,
    /// The copies that come from members that stay: into each receiver, and in all.
    pub from_stayers: (BTreeMap<MemberId, usize>, usize),
}

#[derive(Clone, Copy, Default)]
pub(super) struct Flow {
    pub copies: usize,
    /// Those of them that are repairs.
    repairs: usize,
    /// Copies that have crossed and are being read back. They take room and a thread, but no stream.
    crossed: usize,
    streams: f64,
    bytes: u64,
}

impl Flow {
    pub fn has_room(self, most_streams: usize) -> bool {
        self.streams < most_streams as f64 && self.copies + self.crossed < MOST_SMALL_COPIES
    }
}

impl Usage {
    pub fn inflow(&self, member: MemberId) -> Flow {
        self.receivers.get(&member).copied().unwrap_or_default()
    }

    pub fn outflow(&self, member: MemberId) -> Flow {
        self.sources.get(&member).copied().unwrap_or_default()
    }
}

impl Copies {
    /// Starts every waiting copy that has room. Returns the orders to be added to each shard's.
    pub fn start(
        &mut self,
        view: View,
        rooms: &Rooms,
        actions: &mut Vec<Action>,
    ) -> BTreeMap<ShardId, Vec<CopyOrder>> {
        if !std::mem::take(&mut self.queue.changed) {
            return BTreeMap::new();
        }
        let mut targets: Vec<_> = self.queue.by_target.iter().map(|(to, queue)| (*to, queue)).collect();
        if targets.is_empty() {
            self.queue.short_of_space.clear();
            return BTreeMap::new();
        }
        let (mut usage, slots) = (self.usage(view), self.slots_of_machines(view));
        // Whoever has most left to receive decides when the drain ends, so it goes first, while more streams help it.
        targets.sort_by_key(|(to, queue)| {
            (
                queue.first().map(|next| (next.copies, next.request)),
                !usage.inflow(*to).has_room(USUAL_STREAMS),
                Reverse(queue.len()),
            )
        });
        let mut started: BTreeMap<ShardId, Vec<CopyOrder>> = BTreeMap::new();
        let (mut short_of_space, mut holdings) = (BTreeSet::new(), Holdings::default());
        // One each in a round, so that the first on a machine doesn't take all of its slots.
        while !targets.is_empty() {
            targets.retain(|&(to, queue)| {
                // A copy that has begun is costly to pass on, so the last ones begin no sooner than they must.
                let is_too_soon = !usage.inflow(to).has_room(USUAL_STREAMS.max(queue.len().div_ceil(2)));
                let has_slot = |is_repair| self.has_slot(view, &usage, &slots, to, is_repair);
                if is_too_soon || !has_slot(queue.first().is_some_and(|next| next.copies < COPIES)) {
                    return false;
                }
                let taken = (usage.inflow(to).bytes, Self::host_bytes(view, &usage, to));
                let may_start = |next: &&Waiting| {
                    // One repair may be all that the shard needs. It is ranked again once that has started.
                    let is_started =
                        |orders: &Vec<CopyOrder>| next.copies < COPIES || orders.iter().any(|it| it.to == to);
                    if started.get(&next.shard).is_some_and(is_started) {
                        return false;
                    }
                    let fits = rooms.has_room_for_copy(view, &mut holdings, (to, next.shard), taken);
                    short_of_space.extend((!fits).then_some(to));
                    fits
                };
                let may_move = has_slot(false);
                let queue = queue.iter().take_while(|next| may_move || next.copies < COPIES);
                let Some((shard, from)) = self.choose(view, &usage, to, queue.filter(may_start)) else {
                    return false;
                };
                Self::count(view, &mut usage, shard, CopyOrder { to, from });
                started.entry(shard).or_default().push(CopyOrder { to, from });
                true
            });
        }
        self.queue.short_of_space = short_of_space;
        if !started.is_empty() {
            self.traffic.review(view, true, self.cap(view), actions);
        }
        for (shard, new) in &started {
            self.queue.running.entry(*shard).or_default().extend(new);
        }
        started
    }

    /// Chooses a receiver's next copy: among the shards that are about as urgent and as large as the first, the one
    /// with the best source.
    fn choose<'a>(
        &self,
        view: View,
        usage: &Usage,
        to: MemberId,
        queue: impl Iterator<Item = &'a Waiting>,
    ) -> Option<(ShardId, MemberId)> {
        let mut offers = queue.filter_map(|next| {
            let situation = view.situation(next.shard);
            let (cost, from) = self.first_source(situation, usage, to, next)?;
            Some((next, cost, from))
        });
        let first = offers.next()?;
        let is_alike = |(next, ..): &(&Waiting, f64, MemberId)| {
            (next.copies, next.request) == (first.0.copies, first.0.request)
                && next.bytes.0 >= first.0.bytes.0 / 4 * 3
        };
        let offers = std::iter::once(first).chain(offers.take_while(is_alike)).take(CHOICES);
        offers.min_by(|first, second| first.1.total_cmp(&second.1)).map(|(next, _, from)| (next.shard, from))
    }

    pub(super) fn usage(&self, view: View) -> Usage {
        let mut usage = Usage::default();
        for (shard, order) in self.queue.running() {
            let situation = view.situation(shard);
            let ships = self.transfers.stage(situation, order) <= CopyStage::Shipping;
            if ships && situation.is_running(&order) && !situation.is_returning(order.to) {
                match self.transfers.has_crossed(shard, order) {
                    true => Self::count_crossed(view, &mut usage, shard, order.to),
                    false => Self::count(view, &mut usage, shard, order),
                }
            }
            if self.transfers.is_getting_on(shard, order) {
                // Under a cap, whatever else a member sends is taken from its repairs.
                let comes_first = self.speeds.cap.is_some() && situation.is_repaired_by(order.to);
                let request = if comes_first { 0 } else { self.requests.of(situation) };
                for sender in situation.senders() {
                    usage.requests.entry(sender).and_modify(|it| *it = request.min(*it)).or_insert(request);
                }
            }
        }
        usage
    }

    pub(super) fn count(view: View, usage: &mut Usage, shard: ShardId, CopyOrder { to, from }: CopyOrder) {
        let bytes = view.known(shard).bytes;
        // A copy that a pause holds keeps its room on the disk, but leaves its stream to repairs.
        let copies = usize::from(!view.situation(shard).is_paused());
        let repairs = usize::from(view.situation(shard).is_repaired_by(to));
        let streams = copies as f64 * (bytes as f64 / FULL_COPY_BYTES).clamp(LIGHTEST_COPY, 1.0);
        for flow in [usage.receivers.entry(to).or_default(), usage.sources.entry(from).or_default()] {
            *flow = Flow {
                copies: flow.copies + copies,
                repairs: flow.repairs + repairs,
                streams: flow.streams + streams,
                bytes: flow.bytes + bytes,
                ..*flow
            };
        }
        *usage.hosts.entry(view.roster.members[&to].host).or_default() += bytes;
        *usage.machines.entry(Self::machine_of(view, to)).or_default() += streams;
        *usage.pairs.entry((from, to)).or_default() += copies;
        if !view.roster.is(from, |it| it.is_leaving()) {
            *usage.from_stayers.0.entry(to).or_default() += copies;
            usage.from_stayers.1 += copies;
        }
    }

    fn count_crossed(view: View, usage: &mut Usage, shard: ShardId, to: MemberId) {
        let (bytes, flow) = (view.known(shard).bytes, usage.receivers.entry(to).or_default());
        (flow.crossed, flow.bytes) = (flow.crossed + 1, flow.bytes + bytes);
        *usage.hosts.entry(view.roster.members[&to].host).or_default() += bytes;
    }

    fn host_bytes(view: View, usage: &Usage, member: MemberId) -> u64 {
        view.roster.get(member).and_then(|member| usage.hosts.get(&member.host)).copied().unwrap_or(0)
    }

    pub fn machine_of(view: View, member: MemberId) -> Option<IpAddr> {
        view.roster.session(member).map(|session| session.start.address.ip())
    }

    /// Each machine's pace is the mean of its staying members'.
    fn slots_of_machines(&self, view: View) -> BTreeMap<Option<IpAddr>, f64> {
        let mut paces: BTreeMap<Option<IpAddr>, (usize, f64)> = BTreeMap::new();
        for (&id, _) in
            view.roster.members.iter().filter(|(_, member)| member.is_up() && !member.is_leaving())
        {
            let (members, sum) = paces.entry(Self::machine_of(view, id)).or_default();
            (*members, *sum) = (*members + 1, *sum + self.traffic.pace_of(id).unwrap_or(0.0));
        }
        let slots = |(members, sum): (usize, f64)| {
            let (pace, most) = (sum / members as f64, (members * STREAMS_FOR_EACH).max(STREAMS_IN));
            if !self.traffic.may_have_clients(view.now) {
                return pace * most as f64;
            }
            let most = most.min(STREAMS_INTO_A_MACHINE) as f64;
            let fewest = (most * LEAST_PACE).min(FEWEST_STREAMS_INTO_A_MACHINE);
            let paced = fewest + (most - fewest) * ((pace - LEAST_PACE) / (1.0 - LEAST_PACE)).max(0.0);
            paced.max(members as f64 / MEMBERS_FOR_A_STREAM)
        };
        paces.into_iter().map(|(machine, pace)| (machine, slots(pace))).collect()
    }

    fn has_slot(
        &self,
        view: View,
        usage: &Usage,
        slots: &BTreeMap<Option<IpAddr>, f64>,
        to: MemberId,
        is_repair: bool,
    ) -> bool {
        let (own, machine) = (usage.inflow(to), Self::machine_of(view, to));
        let in_use = usage.machines.get(&machine).copied().unwrap_or(0.0);
        let machine_has_slot = in_use < slots.get(&machine).copied().unwrap_or(0.0).max(1.0);
        let has_slot = match view.map.policy.drain_rate {
            None => machine_has_slot,
            // Moves would take their part of the cap from the repairs.
            Some(_) if own.repairs > 0 && !is_repair => false,
            Some(cap) => {
                let falls_short = self.speeds.of_receiver(to).is_some_and(|rate| rate < 0.8 * cap as f64);
                // Dozens of small copies would each crawl for long, and so would a repair that came after them.
                let are_too_many =
                    own.copies >= USUAL_STREAMS && own.streams < own.copies as f64 && own.bytes >= cap;
                let is_brief = own.bytes < cap / 10;
                let next = self.queue.by_target.get(&to).and_then(|queue| queue.first());
                // A repair doesn't wait for moves to end, nor a small request for a large one's copies.
                let ahead = if is_repair { own.repairs } else { own.copies };
                let requests =
                    1 + usize::from(next.is_some_and(|it| Some(it.request) == self.requests.small()));
                ahead < requests * STREAMS_FOR_EACH
                    || (falls_short && !are_too_many || is_brief) && machine_has_slot
            }
        };
        let filled = || {
            view.roster.members[&to].shards.iter().filter(|it| view.known(**it).filled.contains(&to)).count()
        };
        has_slot
            && own.has_room(STREAMS_IN)
            && view.roster.is_up(to)
            && view.health.allows_copy(to, || own.copies + own.crossed + filled())
    }
}
