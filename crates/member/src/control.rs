//! The member's side of its session with the coordinators: registration, heartbeats and orders.

use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use ebb_coordinator::LinkEvent;
use ebb_protocol::ShardId;
use ebb_protocol::control::{HEARTBEAT_INTERVAL, Heartbeat, Order, Registration, ReplicaSize, Report, Room};
use ebb_protocol::store::Store;
use ebb_protocol::waits::Load;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tracing::{info, trace};

use crate::allocator::Allocator;
use crate::load::LoadMeter;
use crate::member::Member;
use crate::neighbours::Allowance;

/// A size is reported again once it has changed by one part in this many.
const SIZE_PRECISION: u64 = 64;
/// A heartbeat waits this much longer for the leader's pulse, so that the two fall into step. The runtime wakes up to
/// 64 ms before a timer is due, and with less grace would often do so before the pulse.
const PULSE_GRACE: Duration = Duration::from_millis(70);

pub async fn converse(member: Rc<Member>, mut events: mpsc::UnboundedReceiver<LinkEvent>) {
    let mut reported_sizes = BTreeMap::new();
    let mut allowance = Allowance::new(&member.launch);
    let mut allocator = Allocator::new(member.launch.config.cache_size);
    let mut load = LoadMeter::new();
    let mut heartbeat_due = pin!(sleep(Duration::ZERO));
    loop {
        let event = tokio::select! {
            event = events.recv() => Some(event.expect("the link to the coordinators runs as long as the process")),
            () = &mut heartbeat_due => None,
            () = member.copies.finished.notified() => None,
        };
        match event {
            Some(LinkEvent::Pulse) if heartbeat_due.deadline() > Instant::now() + HEARTBEAT_INTERVAL / 2 => {}
            None | Some(LinkEvent::Pulse) => {
                // A timer that is only put off still wakes the thread at its old time.
                heartbeat_due.set(sleep(HEARTBEAT_INTERVAL + PULSE_GRACE));
                member.control.report(Report::Heartbeat(heartbeat(&member, &mut reported_sizes, &mut load)));
                let data_bytes = reported_sizes.values().map(|size| size.bytes).sum();
                allocator.suit(member.now(), data_bytes, member.clients.back_pressure.get() > 0.0);
                allowance.review(&member.copies);
                member.node.borrow_mut().store_mut().sync_drag = member.endpoint.disk_drag();
            }
            Some(LinkEvent::SessionOpened) => {
                info!("reached the coordinators");
                reported_sizes.clear();
                note_room(&member, &BTreeMap::new());
                member.control.report(Report::Register(registration(&member)));
                heartbeat_due.as_mut().reset(Instant::now());
            }
            Some(LinkEvent::SessionLost) => info!("lost the coordinators"),
            Some(LinkEvent::Order(Order::Pace { bytes_per_second, fixed })) => {
                allowance.set(&member.copies, bytes_per_second, fixed);
            }
            Some(LinkEvent::Order(Order::Room(shards))) => note_room(&member, &shards),
            Some(LinkEvent::Order(order)) => obey(&member, order),
        }
    }
}

fn obey(member: &Member, order: Order) {
    trace!(?order);
    if let Order::Map(update) = &order {
        update.peers.iter().for_each(|peer| member.peers.notice(peer));
        member.topology.note_led_here(&update.led_here);
    }
    member.feed().order(order);
}

fn note_room(member: &Member, shards: &BTreeMap<ShardId, Room>) {
    let without_room = shards.iter().filter(|(_, room)| **room == Room::None);
    member.clients.without_room.replace(without_room.map(|(shard, _)| *shard).collect());
    member.feed().store_mut().keep_compact(shards.keys().copied().collect());
}

fn registration(member: &Member) -> Registration {
    let mut node = member.feed();
    Registration {
        member: member.launch.member,
        boot: member.boot,
        disk: node.store().disk_id(),
        address: member.launch.address,
        config: member.launch.config,
        holdings: node.open_session(),
        sidelined: node.sidelined(),
    }
}

fn heartbeat(
    member: &Member,
    reported: &mut BTreeMap<ShardId, ReplicaSize>,
    meter: &mut LoadMeter,
) -> Heartbeat {
    let load = meter.take(member.node.borrow().store().throttle());
    let mut waits = member.node.borrow_mut().take_waits(member.now());
    waits.load = Load { bytes: waits.load.bytes + load.bytes, ..load };
    let node = member.node.borrow();
    let store = node.store();
    let differs = |old: u64, new: u64| old.abs_diff(new) > old / SIZE_PRECISION;
    let mut sizes = Vec::new();
    for shard in store.shards() {
        let usage = store.usage(shard);
        let size = ReplicaSize { shard, bytes: usage.bytes, backlog_bytes: usage.backlog_bytes };
        let is_news = |old: &ReplicaSize| {
            differs(old.bytes, size.bytes) || differs(old.backlog_bytes, size.backlog_bytes)
        };
        if reported.get(&shard).is_none_or(is_news) {
            reported.insert(shard, size);
            sizes.push(size);
        }
    }
    reported.retain(|&shard, _| store.state(shard).log.last().index > 0);
    let answered = member.clients.meter.answered();
    let copied_bytes = member.copies.received_bytes();
    let disk =
        member.space.measure(store.shards().into_iter().map(|shard| (shard, store.usage(shard).bytes)));
    Heartbeat { sizes, disk_free_bytes: disk.free, copied_bytes, answered, waits }
}
