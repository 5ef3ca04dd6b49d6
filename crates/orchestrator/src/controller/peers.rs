//! Raft's messages between controllers, over the API's own port.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use axum::http::{HeaderValue, Method, header::DATE};
use ebb_api::{Error, PEER_PATH, Result};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::{Controller, runner::Job};
use crate::replica::PeerMessage;

const VERSION: u8 = 2;
/// Raft repeats whatever is dropped.
const MOST_QUEUED: usize = 256;
const PATIENCE: Duration = Duration::from_secs(2);
/// A checkpoint gets as long as it takes at this rate.
const SLOWEST_BYTES_PER_SECOND: u64 = 256 << 10;

#[derive(Serialize, Deserialize)]
pub(super) struct Envelope {
    pub from: SocketAddr,
    pub pid: u32,
    pub version: String,
    /// The time of day, if the sender leads.
    pub now: Option<jiff::Timestamp>,
    pub messages: Vec<PeerMessage>,
}

impl Envelope {
    pub fn decode(body: &[u8]) -> Result<Self> {
        let envelope = body.strip_prefix(&[VERSION]).and_then(|rest| postcard::from_bytes(rest).ok());
        envelope.ok_or_else(|| Error::invalid("the controllers run different versions of ebb"))
    }
}

/// Sends in order, as many messages to a request as have gathered, until the sender is dropped.
pub(super) fn open(controller: Arc<Controller>, to: SocketAddr) -> mpsc::Sender<PeerMessage> {
    let (sender, mut queue) = mpsc::channel(MOST_QUEUED);
    tokio::spawn(async move {
        let (mut messages, mut last_error) = (Vec::new(), None);
        while queue.recv_many(&mut messages, MOST_QUEUED).await > 0 {
            let error = post(&controller, to, std::mem::take(&mut messages)).await.err();
            if let Some(error) = &error {
                let _ = controller.jobs.send(Job::Lost(to));
                if last_error.is_none() {
                    tracing::warn!("{error}");
                }
            }
            last_error = error;
        }
    });
    sender
}

async fn post(controller: &Controller, to: SocketAddr, messages: Vec<PeerMessage>) -> Result<()> {
    let now = controller.standing.borrow().term.is_some().then(|| controller.clock.now());
    let version = controller.settings.release.to_string();
    let envelope =
        Envelope { from: controller.place.address, pid: std::process::id(), version, now, messages };
    let body = postcard::to_extend(&envelope, vec![VERSION]).expect("it has no map of unknown length");
    let limit = PATIENCE + Duration::from_secs(body.len() as u64 / SLOWEST_BYTES_PER_SECOND);
    let link = controller.link_to(to)?;
    let send = async {
        let request = link.request(Method::POST, PEER_PATH).body(body).timeout(limit);
        let answer = request.send().await?.error_for_status()?;
        let theirs = answer.headers().get(DATE).and_then(time_in);
        answer.bytes().await.map(|_| theirs)
    };
    let answer = send.await.map_err(|error| link.explain(&error));
    let standing = controller.standing.borrow();
    if standing.term.is_some() {
        controller.clock.compare(to, answer.as_ref().ok().copied().flatten(), standing.rows.len());
    }
    answer.map(drop)
}

fn time_in(date: &HeaderValue) -> Option<jiff::Timestamp> {
    jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(date).ok()
}

#[cfg(test)]
ebb_pins::pin! { postcard: Envelope; }
