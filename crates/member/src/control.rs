//! The member's side of its session with the coordinators: registration, heartbeats and orders.

use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use ebb_coordinator::LinkEvent;
use ebb_net::leader::SUSPICION;
use ebb_protocol::ShardId;
use ebb_protocol::control::{COMMITS_LAG_AFTER, HEARTBEAT_INTERVAL, Order, Report};
use ebb_protocol::log::Position;
use ebb_protocol::store::Store;
use tokio::sync::{mpsc, watch};
use tokio::task::{spawn_blocking, spawn_local};
use tokio::time::{Instant, sleep, sleep_until};
use tracing::{info, trace};

use crate::allocator::Allocator;
use crate::core::Measured;
use crate::load::LoadMeter;
use crate::member::Member;
use crate::note::{self, NeighboursNote};
use crate::turns::TURN;

/// A heartbeat waits this much longer for the leader's pulse, so that the two fall into step. The runtime wakes up to
/// 64 ms before a timer is due, and with less grace would often do so before the pulse.
const PULSE_GRACE: Duration = Duration::from_millis(70);
const SYNC_NOTES_EVERY: Duration = Duration::from_secs(1);

pub async fn converse(member: Rc<Member>, mut events: mpsc::UnboundedReceiver<LinkEvent>) {
    let mut allocator = Allocator::new(member.launch.config.cache_size);
    let mut load = LoadMeter::new();
    let mut heartbeat_due = pin!(sleep(Duration::ZERO));
    let (map_version, to_keep) = watch::channel(member.node.borrow().map_version());
    let (ask_for_note, asks) = watch::channel(());
    spawn_local(keep_map_version(member.clone(), to_keep, asks));
    let (neighbours_commits, to_keep) = watch::channel(Default::default());
    spawn_local(keep(note::neighbours_commits(&member.launch), to_keep));
    loop {
        if let Some(heard) = member.node.borrow_mut().neighbours().take_unsaved() {
            neighbours_commits.send_replace(heard);
        }
        member.control.note_map_version(*map_version.borrow());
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
                let report = heartbeat(&member, &mut load);
                if let Report::Heartbeat(heartbeat) = &report {
                    member.copies.steer(member.now(), member.node.borrow_mut().pace(), &heartbeat.waits);
                }
                member.control.report(report);
                let costs = member.node.borrow_mut().costs();
                costs.into_iter().for_each(|costs| member.control.report(costs));
                if member.control.has_heard_within(SUSPICION) {
                    member.peers.notice_all(member.node.borrow().routing());
                }
                let until = member.now() + TURN;
                let has_swept = member.node.borrow_mut().sweep_dedup_records(|| member.now() < until);
                if has_swept || member.node.borrow().wants_flush() {
                    drop(member.feed());
                }
                let core = member.node.borrow();
                let is_overloaded = core.store().back_pressure() > 0.0
                    || core.store().has_huge_entries()
                    || member.backups.is_restoring();
                allocator.adapt(member.now(), core.data_bytes(), is_overloaded);
                core.store().set_sync_drag(member.endpoint.disk_drag());
            }
            Some(LinkEvent::SessionOpened) => {
                info!("reached the coordinators");
                member.control.report(member.feed().register());
                member.map_feed.reports().for_each(|report| member.control.report(report));
                heartbeat_due.as_mut().reset(Instant::now());
            }
            Some(LinkEvent::SessionLost) => info!("lost the coordinators"),
            Some(LinkEvent::Lineage(lineage)) => {
                info!(lineage, "the coordinators were restarted, so earlier epochs are over");
                member.feed().enter_lineage(lineage);
            }
            Some(LinkEvent::Order(order)) => {
                let weights = member.node.borrow().weights().digest();
                if matches!(order, Order::NoteVersion(_)) {
                    ask_for_note.send_replace(());
                }
                obey(&member, order);
                // A recovery can count on a new member only once all have said that they weigh it.
                if member.node.borrow().weights().digest() != weights {
                    heartbeat_due.as_mut().reset(Instant::now());
                }
                let latest = member.node.borrow().map_version();
                map_version.send_if_modified(|kept| std::mem::replace(kept, latest) != latest);
            }
        }
    }
}

/// Syncs at once when the leader asks, and otherwise at leisure.
async fn keep_map_version(
    member: Rc<Member>,
    mut versions: watch::Receiver<u64>,
    mut asks: watch::Receiver<()>,
) -> Option<()> {
    let (mut note, mut is_asked, mut due) = (note::map_version(&member.launch), false, Instant::now());
    loop {
        let is_retry = is_asked;
        let at_leisure = async {
            sleep_until(due).await;
            if is_retry { Ok(()) } else { versions.changed().await }
        };
        is_asked |= tokio::select! {
            biased;
            asked = asks.changed() => asked.map(|()| true).ok()?,
            changed = at_leisure => changed.map(|()| false).ok()?,
        };
        let version = *versions.borrow_and_update();
        let is_synced;
        (is_synced, note) = spawn_blocking(move || (note.write_durably(version), note)).await.ok()?;
        if is_synced && std::mem::take(&mut is_asked) {
            member.control.report(Report::VersionNoted(version));
        }
        due = Instant::now() + SYNC_NOTES_EVERY;
    }
}

/// Writes on another thread, since the volume may hang.
async fn keep(
    mut note: NeighboursNote,
    mut values: watch::Receiver<BTreeMap<ShardId, Position>>,
) -> Option<()> {
    loop {
        values.changed().await.ok()?;
        let value = values.borrow_and_update().clone();
        let write = move || {
            note.write_durably(&value);
            note
        };
        note = spawn_blocking(write).await.ok()?;
        sleep(SYNC_NOTES_EVERY).await;
    }
}

fn obey(member: &Member, order: Order) {
    trace!(?order);
    if let Order::Map(update) = &order {
        update.peers.iter().for_each(|peer| member.peers.notice(peer));
        member.map_feed.note_update(update);
        member.node.borrow_mut().store_mut().expect_splits_of(update.sharding);
    }
    if let Order::Clients(changes) = &order {
        return member.map_feed.note_clients(changes);
    }
    if let Order::VolumeSize(bytes) = order {
        member.space.set_volume_size(bytes);
    }
    if let Order::Pace(pace) = order {
        member.copies.set_cap(pace.bytes_per_second);
    }
    member.feed().obey(order);
}

fn heartbeat(member: &Member, meter: &mut LoadMeter) -> Report {
    let mut core = member.node.borrow_mut();
    core.set_time(member.now());
    let clock = member.machine_clock(core.now());
    core.set_machine_clock(clock);
    if core.is_survey_due()
        && let Ok(text) =
            std::fs::read(member.launch.high_water_dir.with_file_name(ebb_protocol::launch::BOOTED_AT))
        && let Ok(second) = serde_json::from_slice(&text)
    {
        core.set_boot_time(Duration::from_secs(second));
    }
    member.space.set_log_share(core.sync_cycle().take_share(member.now()));
    let store = core.store();
    if core.is_survey_due() {
        member.space.set_held(store.shards().into_iter().map(|shard| (shard, store.usage(shard).bytes)));
    }
    let disk = member.space.measure();
    let load = meter.take(store.throttle());
    core.store_mut().set_claims(member.space.claims());
    core.store_mut().set_log_room(disk.room_for_a_log());
    member.backups.note_disk(&mut core, disk);
    core.sync_cycle().steer(member.now(), member.space.waiting_logs(), || meter.processors.take_used());
    let disk = member.space.to_report(disk, core.store().borrowed_bytes());
    core.heartbeat(Measured { disk, load, has_leader: member.control.has_heard_within(COMMITS_LAG_AFTER) })
}
