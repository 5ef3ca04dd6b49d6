//! The control plane inside a member's process: its link to the leader, and, on a coordinator, the
//! threads that run the quorum.

mod callers;
mod directory;
mod events;
mod lineage;
mod link;
mod peers;
mod service;
mod shared;

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use ebb_net::leader::Greeting;
use ebb_net::lineage::Highest;
use ebb_net::{Channel, Endpoint, Handshake, NetError, Stream, relay};
use ebb_protocol::control::Report;
use ebb_protocol::launch::{Directory, MemberLaunch};
use ebb_protocol::{BootId, DiskId, MemberId};
use ebb_tls::Keyring;
use tokio::io::AsyncReadExt;
use tokio::sync::{mpsc, watch};

pub use self::shared::LinkEvent;
use self::shared::{Shared, log_path};
pub use directory::DirectoryFile;
use lineage::LineageFile;
use service::ServiceThread;

/// Cheap to clone. Dropping the last clone ends the link and the coordinator.
#[derive(Clone)]
pub struct ControlPlane {
    shared: Arc<Shared>,
    reports: mpsc::UnboundedSender<Report>,
    service: Arc<Mutex<Option<ServiceThread>>>,
    directory: Arc<Mutex<(DirectoryFile, Directory)>>,
}

impl ControlPlane {
    /// Call inside a tokio runtime, once the volume is locked.
    pub fn start(
        launch: &MemberLaunch,
        boot: BootId,
        disk: DiskId,
        keyring: &Keyring,
    ) -> (Self, mpsc::UnboundedReceiver<LinkEvent>) {
        let endpoint = Endpoint::for_member(launch, boot, keyring);
        let shared = Arc::new(Shared {
            launch: launch.clone(),
            disk,
            endpoint,
            belief: watch::Sender::default(),
            highest: Highest::default(),
            heard: Mutex::default(),
            map_version: AtomicU64::new(0),
        });
        let file = LineageFile::open(launch);
        shared.highest.raise(file.kept);
        let service = log_path(launch).exists().then(|| ServiceThread::spawn(shared.clone()));
        let (reports, outgoing) = mpsc::unbounded_channel();
        let (events, incoming) = mpsc::unbounded_channel();
        tokio::spawn(link::run(shared.clone(), file, outgoing, events));
        let directory = Arc::new(Mutex::new((DirectoryFile::new(launch), Directory::default())));
        (Self { shared, reports, service: Arc::new(Mutex::new(service)), directory }, incoming)
    }

    pub fn endpoint(&self) -> &Endpoint {
        &self.shared.endpoint
    }

    /// Takes a connection on any channel that isn't the member's own.
    pub fn accept(&self, peer: Handshake, stream: Stream) {
        match peer.channel {
            // Only format 1 dialled it.
            Channel::Raft => {}
            Channel::AcknowledgedRaft | Channel::Direct => self.pass_to_service(peer, stream),
            Channel::RelayedSession => {
                if self.shared.belief.borrow().serving {
                    self.pass_to_service(peer, stream);
                }
            }
            Channel::SessionRelay => {
                let Shared { belief, highest, endpoint, .. } = &*self.shared;
                if let Some(leader) = belief.borrow().clone().for_others(highest.get()).leader {
                    tokio::spawn(relay::carry_session(endpoint.clone(), (peer.member, stream), leader));
                }
            }
            Channel::Session | Channel::Admin => drop(tokio::spawn(self.clone().keep_posted(peer, stream))),
            Channel::Lineage => {
                let Shared { highest, endpoint, .. } = &*self.shared;
                tokio::spawn(highest.clone().exchange(endpoint.clone(), peer.member, stream));
            }
            Channel::Shard
            | Channel::Copy
            | Channel::HotKeys
            | Channel::Metrics
            | Channel::Clients
            | Channel::Gateway
            | Channel::Map
            | Channel::Relay
            | Channel::Revoke
            | Channel::Backup
            | Channel::Survey => {
                unreachable!("these channels belong to the member")
            }
        }
    }

    /// Whether a leader has spoken to this member so recently.
    pub fn has_heard_within(&self, time: Duration) -> bool {
        self.shared.heard().is_some_and(|heard| heard.elapsed() < time)
    }

    /// Where the host last heard that a member listens. With no leader, the map doesn't follow a pod that moves.
    pub fn listed_address(&self, member: MemberId) -> Option<SocketAddr> {
        let (file, directory) = &mut *self.directory.lock().unwrap_or_else(PoisonError::into_inner);
        file.read_if_changed().into_iter().for_each(|newer| *directory = newer);
        directory.members.get(&member).copied()
    }

    /// The latest that this member was sent. No quorum resumes from an earlier one.
    pub fn note_map_version(&self, version: u64) {
        self.shared.map_version.store(version, Ordering::Relaxed);
    }

    /// Dropped when there is no session.
    pub fn report(&self, report: Report) {
        // The link ends only with the runtime.
        let _ = self.reports.send(report);
    }

    /// Tells a caller where the leader is until it hangs up, or until this member leads.
    async fn keep_posted(self, peer: Handshake, mut stream: Stream) -> Result<(), NetError> {
        let mut beliefs = self.shared.belief.subscribe();
        let mut writer = ebb_net::FrameWriter::new(stream.clone(), self.shared.endpoint.gate(peer.member));
        loop {
            let belief = beliefs.borrow_and_update().clone();
            if belief.serving {
                self.pass_to_service(peer, stream);
                return Ok(());
            }
            let lineage = self.shared.highest.get();
            writer.send(&Greeting::Elsewhere(belief.for_others(lineage))).await?;
            tokio::select! {
                _ = beliefs.changed() => {}
                _ = stream.read_u8() => return Ok(()),
                () = tokio::time::sleep(2 * ebb_net::leader::LONGEST_SILENCE) => return Ok(()),
            }
        }
    }

    fn pass_to_service(&self, peer: Handshake, stream: Stream) {
        let mut service = self.service.lock().unwrap_or_else(PoisonError::into_inner);
        service
            .get_or_insert_with(|| ServiceThread::spawn(self.shared.clone()))
            .pass((peer, stream.into_socket()));
    }
}
