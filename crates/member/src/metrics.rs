//! Counting, and answering whoever holds the peer key and asks. Nothing runs while nobody does.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use ebb_net::{FrameWriter, Handshake};
use ebb_protocol::control::Answered;
use ebb_protocol::metrics::{Copies, Histogram, MemberMetrics, Requests};
use ebb_protocol::operation::Outcome;
use ebb_protocol::store::Store;
use tokio::net::TcpStream;

use crate::member::Member;

#[derive(Default)]
pub struct RequestMeter {
    requests: RefCell<Requests>,
    square_micros: Cell<u128>,
}

impl RequestMeter {
    pub fn note_received(&self, bytes: usize) {
        self.requests.borrow_mut().received_bytes += bytes as u64;
    }

    pub fn note_sent(&self, bytes: usize) {
        self.requests.borrow_mut().sent_bytes += bytes as u64;
    }

    pub fn note_reply<Reply>(&self, outcome: &Outcome<Reply>, may_write: bool, took: Duration) {
        let mut requests = self.requests.borrow_mut();
        if matches!(outcome, Outcome::Done(_)) {
            self.square_micros.update(|sum| sum + Answered::square_of(took));
        }
        match outcome {
            Outcome::Done(_) if may_write => requests.writes.record(took),
            Outcome::Done(_) => requests.reads.record(took),
            Outcome::Moved { .. } => requests.moved += 1,
            Outcome::TryAgain(_) => requests.try_again += 1,
            Outcome::ClusterDown(_) => requests.cluster_down += 1,
            Outcome::Uncertain => requests.uncertain += 1,
            Outcome::NoRoom => requests.no_room += 1,
        }
    }

    pub fn answered(&self) -> Answered {
        let Requests { reads, writes, .. } = &*self.requests.borrow();
        let micros = reads.total_micros + writes.total_micros;
        Answered::new(reads.count() + writes.count(), micros, self.square_micros.get())
    }
}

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

pub async fn serve(member: &Member, peer: Handshake, stream: TcpStream) {
    // Whoever hangs up has stopped wanting them.
    let _ = FrameWriter::new(stream, member.endpoint.gate(peer.member)).send(&read(member)).await;
}

fn read(member: &Member) -> MemberMetrics {
    let mut metrics = MemberMetrics {
        requests: member.clients.meter.requests.borrow().clone(),
        syncs: member.meter.syncs.borrow().clone(),
        copies: Copies { received_bytes: member.copies.received_bytes(), ..*member.meter.copies.borrow() },
        ..MemberMetrics::default()
    };
    let node = member.node.borrow();
    for usage in node.store().shards().into_iter().map(|shard| node.store().usage(shard)) {
        metrics.backlog_bytes += usage.backlog_bytes;
        metrics.keys += usage.keys;
    }
    metrics
}
