//! Counting, and answering whoever holds the peer key and asks. Nothing runs while nobody does.

use std::cell::RefCell;
use std::time::Duration;

use ebb_net::{FrameWriter, Handshake, Stream};
use ebb_protocol::metrics::{Copies, Histogram, MemberMetrics, Requests};
use ebb_protocol::store::Store;

use crate::member::Member;

#[derive(Default)]
pub struct DiskMeter {
    syncs: RefCell<Histogram>,
    copies: RefCell<Copies>,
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

pub async fn serve(member: &Member, peer: Handshake, stream: Stream) {
    // Whoever hangs up has stopped wanting them.
    let _ = FrameWriter::new(stream, member.endpoint.gate(peer.member)).send(&read(member)).await;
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
