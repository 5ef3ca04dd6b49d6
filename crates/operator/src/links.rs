//! The real orchestrator and the real database, behind the two traits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use ebb_api::{Client, Error, ErrorKind, Reply, Request, Snapshot};
use ebb_net::admin::AdminClient;
use ebb_protocol::MemberId;
use ebb_protocol::admin::{AdminReply, AdminRequest, Inspection};
use ebb_protocol::format::Features;
use ebb_protocol::launch::Directory;
use jiff::Timestamp;
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};

use crate::catch_up::CatchUp;
use crate::meter::Meter;
use crate::{Database, Orchestrator};

/// How long a write may take to show in the watch before the next pass goes on without it.
const WATCH_LAG: Duration = Duration::from_secs(1);
/// How long an observation may stay unanswered after addresses changed, before it is sent to the new ones.
const REDIRECT_AFTER: Duration = Duration::from_millis(50);
/// For the coordinators, unless they have just said that their disks are slow.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

pub type Snapshots = watch::Receiver<Arc<Snapshot>>;

/// What the operators of all clusters share.
pub struct Session {
    pub client: Client,
    pub keyring: ebb_tls::Keyring,
    pub lease: AtomicU64,
    /// Held while the lease is being raised.
    pub raising: Mutex<()>,
    /// The store's version that the snapshots have reached.
    pub version: watch::Sender<u64>,
    pub meter: Meter,
}

#[derive(Clone)]
pub struct OrchestratorLink {
    pub session: Arc<Session>,
    pub snapshots: Snapshots,
}

impl Orchestrator for OrchestratorLink {
    fn now(&self) -> Timestamp {
        self.session.client.now()
    }

    fn features(&self) -> Features {
        Features::of_process().clone()
    }

    fn lease(&self) -> u64 {
        self.session.lease.load(Ordering::SeqCst)
    }

    fn snapshot(&mut self) -> Option<Arc<Snapshot>> {
        Some(self.snapshots.borrow_and_update().clone())
    }

    async fn request(&mut self, request: Request) -> ebb_api::Result<Reply> {
        let used = lease_in(&request);
        let reply = self.session.client.request(request).await;
        match &reply {
            Ok(Reply::Version(written)) => {
                let _ = timeout(WATCH_LAG, self.session.version.subscribe().wait_for(|seen| seen >= written))
                    .await;
            }
            Err(error) if error.kind == ErrorKind::Fenced => {
                // This process may itself have raised the lease, for another cluster.
                let _raised = self.session.raising.lock().await;
                if used != Some(self.lease()) {
                    return Err(Error::conflict("the lease was raised meanwhile"));
                }
            }
            _ => {}
        }
        reply
    }

    async fn raise_lease(&mut self, floor: u64) -> ebb_api::Result<()> {
        let _raising = self.session.raising.lock().await;
        if self.lease() < floor {
            let lease = self.session.client.raise_lease(self.lease(), floor).await?;
            self.session.lease.store(lease.number, Ordering::SeqCst);
        }
        Ok(())
    }
}

fn lease_in(request: &Request) -> Option<u64> {
    match request {
        Request::Operate(batch) => Some(batch.lease),
        Request::TakeTicket { lease, .. } => Some(*lease),
        Request::Destroy { ticket, .. } => Some(ticket.lease),
        _ => None,
    }
}

pub struct DatabaseLink {
    client: AdminClient,
    snapshots: Snapshots,
    session: Arc<Session>,
    unanswered_since: Option<Instant>,
    pub backups: CatchUp,
    pub observed: watch::Sender<ebb_backup::Observed>,
}

impl DatabaseLink {
    pub fn new(peer_key: &str, snapshots: Snapshots, session: Arc<Session>) -> Self {
        let cluster = snapshots.borrow().cluster.id;
        let client = AdminClient::new(cluster, peer_key, &session.keyring, Directory::default());
        DatabaseLink {
            client,
            snapshots,
            session,
            unanswered_since: None,
            backups: CatchUp::default(),
            observed: watch::Sender::default(),
        }
    }
}

impl Database for DatabaseLink {
    async fn request(&mut self, request: AdminRequest) -> Result<AdminReply, String> {
        let directory = ebb_plan::directory(&self.snapshots.borrow_and_update());
        self.client.set_directory(directory.clone());
        let name = self.snapshots.borrow().cluster.name().to_owned();
        self.unanswered_since.get_or_insert_with(Instant::now);
        // A change or a proof may take its time.
        if request == AdminRequest::Observe {
            self.session.meter.set_unanswered(&name, self.unanswered_since);
        }
        // Giving up on an observation lets the pass act on what has changed, such as a pod that can't start.
        let changed = async {
            let _ = self.snapshots.changed().await;
            sleep(REDIRECT_AFTER).await;
        };
        let backed_up = matches!(request, AdminRequest::Prove { .. }).then(|| self.backups.ask());
        let reply = tokio::select! {
            reply = self.client.request(&request) => reply.map_err(|error| error.to_string()),
            () = changed, if request == AdminRequest::Observe => Err("no leader has answered yet".into()),
        };
        if let (Some(backed_up), Ok(AdminReply::Proved(_))) = (backed_up, &reply) {
            backed_up.await;
        }
        self.unanswered_since.take_if(|_| reply.is_ok());
        self.session.meter.set_unanswered(&name, self.unanswered_since);
        match &reply {
            Ok(AdminReply::Observation(seen)) => {
                self.client.set_timeout(ANSWER_WITHIN + seen.proof_stretch);
                self.observed.send_modify(|observed| {
                    // A new leader has yet to hear of sizes.
                    observed.data_bytes = Some(ebb_plan::data_bytes(seen)).filter(|bytes| *bytes > 0);
                    observed.odd.clone_from(&seen.comparisons.mismatches);
                });
            }
            Ok(_) => {}
            Err(_) => self.client.set_timeout(ANSWER_WITHIN),
        }
        reply
    }

    async fn inspect(&mut self) -> BTreeMap<MemberId, Inspection> {
        self.client.set_directory(ebb_plan::directory(&self.snapshots.borrow()));
        self.client.inspect_all().await
    }
}
