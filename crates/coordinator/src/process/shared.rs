//! What the threads and tasks of a member's control plane share.

use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use ebb_net::Endpoint;
use ebb_net::lineage::Highest;
use ebb_net::search::{Contact, Whereabouts};
use ebb_protocol::control::Order;
use ebb_protocol::launch::MemberLaunch;
use ebb_protocol::{DiskId, Lineage};
use tokio::sync::watch;

#[derive(Debug)]
pub enum LinkEvent {
    /// Answer with [`Report::Register`]. Reports before that one are dropped.
    SessionOpened,
    Order(Order),
    /// The leader is awake and expects heartbeats. One sent now costs neither side a wake-up of its own.
    Pulse,
    SessionLost,
    /// The highest that this member has heard of has risen. It comes between sessions.
    Lineage(Lineage),
}

/// What the link and the coordinator's thread have found out.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Belief {
    pub known: Whereabouts,
    /// This member leads, and takes sessions.
    pub serving: bool,
    /// The link has a session, so `known` came from a leader.
    pub linked: bool,
    /// Whom this member's own coordinator follows, if it runs one.
    pub followed: Option<Contact>,
}

impl Belief {
    /// The leader of a session that has ended is worth a try, but others would take its name for a sign of life.
    pub(super) fn for_others(self, lineage: Lineage) -> Whereabouts {
        let leader = if self.linked { self.known.leader } else { self.followed };
        Whereabouts { leader, lineage, ..self.known }
    }
}

pub(super) struct Shared {
    pub launch: MemberLaunch,
    pub disk: DiskId,
    pub endpoint: Endpoint,
    pub belief: watch::Sender<Belief>,
    pub highest: Highest,
    /// When a leader that serves this member last spoke to it.
    pub heard: Mutex<Option<Instant>>,
    pub map_version: AtomicU64,
}

impl Shared {
    pub(super) fn heard(&self) -> MutexGuard<'_, Option<Instant>> {
        self.heard.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn believe(&self, change: impl FnOnce(&mut Belief)) {
        self.belief.send_if_modified(|belief| {
            let before = belief.clone();
            change(belief);
            *belief != before
        });
    }
}

pub(super) fn log_path(launch: &MemberLaunch) -> PathBuf {
    launch.volume.join("coordinator").join("log")
}

/// A task that ends when this is dropped.
pub(super) struct Task(tokio::task::AbortHandle);

impl Task {
    pub(super) fn spawn<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> Self {
        Self(tokio::spawn(work).abort_handle())
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// A coordinator that can't keep its promises must not limp on. The pod is restarted.
pub(super) fn stop_process(cause: impl std::fmt::Display) -> ! {
    tracing::error!("the coordinator stops this member: {cause}");
    std::process::exit(1)
}
