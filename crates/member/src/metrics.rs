//! Counting, and answering whoever holds the peer key and asks. Nothing runs while nobody does.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use ebb_net::{FrameWriter, Handshake, Stream};
use ebb_protocol::Time;
use ebb_protocol::metrics::vitals::Vitals;
use ebb_protocol::metrics::{Copies, Histogram, MemberMetrics, Requests};
use ebb_protocol::store::{Store, SyncId};

use crate::member::Member;
use crate::round_trips::RoundTrips;

#[derive(Default)]
pub struct DiskMeter {
    syncs: RefCell<Histogram>,
    copies: RefCell<Copies>,
    /// The last sync that had ended when a later one was seen to be awaited, and when that was first seen.
    stood_at: Cell<Option<(SyncId, Time)>>,
}

impl DiskMeter {
    pub fn note_sync(&self, took: Duration) {
        self.syncs.borrow_mut().record(took);
    }

    pub fn note_copy_start(&self) {
        self.copies.borrow_mut().started += 1;
    }

    pub fn note_copy_end(&self, is_whole: bool) {
        let Copies { finished, abandoned, .. } = &mut *self.copies.borrow_mut();
        *(if is_whole { finished } else { abandoned }) += 1;
    }
}

pub async fn serve(member: &Rc<Member>, peer: Handshake, stream: Stream) {
    let mut writer = FrameWriter::new(stream, member.endpoint.gate(peer.member));
    let (metrics, vitals) = (read(member), serde_json::json!(vitals(member)).to_string());
    // Whoever hangs up has stopped wanting them.
    let _ = (writer.push(&metrics), writer.send(&vitals).await);
}

fn vitals(member: &Rc<Member>) -> Vitals {
    let round_trip_micros = RoundTrips::ask(member);
    let (node, now) = (member.node.borrow(), member.now());
    let synced = node.store().synced();
    let stood_at = member.meter.stood_at.get().filter(|(sync, _)| *sync == synced).unwrap_or((synced, now));
    member.meter.stood_at.set((node.store().pending_sync() > synced).then_some(stood_at));
    Vitals {
        process: ebb_net::usage::with_one_loop(),
        store: node.store().vitals(),
        syncing_micros: (now - stood_at.1).as_micros() as u64,
        round_trip_micros,
        sidelined: node.sidelined().map(|it| it.slowness),
    }
}

fn read(member: &Member) -> MemberMetrics {
    let (node, gateways) = (member.node.borrow(), &member.gateways);
    let (received_bytes, sent_bytes) = (gateways.received_bytes.get(), gateways.sent_bytes.get());
    let mut metrics = MemberMetrics {
        requests: Requests { received_bytes, sent_bytes, ..node.meter().requests().clone() },
        syncs: member.meter.syncs.borrow().clone(),
        copies: Copies { received_bytes: node.store().copied_bytes(), ..*member.meter.copies.borrow() },
        gateway: member.map_feed.own_gateway(),
        ..MemberMetrics::default()
    };
    for usage in node.store().shards().into_iter().map(|shard| node.store().usage(shard)) {
        metrics.backlog_bytes += usage.backlog_bytes;
        metrics.keys += usage.keys;
    }
    metrics
}
