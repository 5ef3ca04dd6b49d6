//! One pass over one cluster: observe, plan, act.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ebb_api::{Batch, ErrorKind, Founding, Reply, Request, Snapshot, Write};
use ebb_breakpoint::reach;
use ebb_plan::{Orders, Step};
use ebb_protocol::MemberId;
use ebb_protocol::admin::{AdminReply, AdminRequest, Change, Inspection, Observation, Proof, Refusal};
use ebb_protocol::format::{Feature, Features};
use ebb_protocol::guard::Guard;
use jiff::Timestamp;

/// The orchestrator, as the operator of one cluster sees it.
#[allow(async_fn_in_trait)]
pub trait Orchestrator {
    fn now(&self) -> Timestamp;

    fn features(&self) -> Features;

    /// The number of the lease that this operator holds.
    fn lease(&self) -> u64;

    /// The cluster, or `None` if it is gone. A stale copy costs time and nothing else.
    fn snapshot(&mut self) -> Option<Arc<Snapshot>>;

    async fn request(&mut self, request: Request) -> ebb_api::Result<Reply>;

    /// Sends [`Request::RaiseLease`], and holds the new lease from then on.
    async fn raise_lease(&mut self, floor: u64) -> ebb_api::Result<()>;
}

/// The coordinators of one cluster.
#[allow(async_fn_in_trait)]
pub trait Database {
    /// After an error, which says why no answer came, a change may or may not have been made.
    async fn request(&mut self, request: AdminRequest) -> Result<AdminReply, String>;

    /// What each member that answers says of itself, now.
    async fn inspect(&mut self) -> BTreeMap<MemberId, Inspection>;
}

/// What a pass came to, which says how soon the next one is due.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    /// It changed something, so there may be more to do at once.
    Acted,
    /// It waits for the cluster, which has this much still to copy.
    Waiting {
        bytes_left: u64,
        shards: usize,
    },
    Converged,
}

/// Every failure is answered by another pass, except the loss of the lease.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("the orchestrator: {0}")]
    Orchestrator(#[from] ebb_api::Error),
    #[error("the database: {0}")]
    Unanswered(String),
    #[error("the coordinators refused: {0}")]
    Refused(#[from] Refusal),
}

impl Failure {
    /// Another operator has taken over, and this one must stop.
    pub fn is_fenced(&self) -> bool {
        matches!(self, Failure::Orchestrator(error) if error.kind == ErrorKind::Fenced)
    }
}

/// Recreates deleted pods. It is apart from [`reconcile`] so that a silent database never delays it.
pub async fn keep_pods(orchestrator: &mut impl Orchestrator) -> Result<Progress, Failure> {
    let Some(snapshot) = orchestrator.snapshot() else { return Ok(Progress::Converged) };
    let writes = ebb_plan::missing_pods(&snapshot);
    if writes.is_empty() {
        return Ok(Progress::Converged);
    }
    tracing::info!("recreating {} pods", writes.len());
    let batch = Batch { if_version: None, ..batch(&snapshot, orchestrator.lease(), writes) };
    orchestrator.request(Request::Operate(batch)).await?;
    Ok(Progress::Acted)
}

/// Takes the cluster one step toward its spec.
pub async fn reconcile(
    orchestrator: &mut impl Orchestrator,
    database: &mut impl Database,
) -> Result<Progress, Failure> {
    let Some(before) = orchestrator.snapshot() else { return Ok(Progress::Converged) };
    let is_given_up = matches!(before.cluster.state.founding, Some(Founding::Again { .. }));
    let running = before.cluster.state.initialised && !before.cluster.requests.deleted && !is_given_up;
    let observed = if running { Some(observe(database).await) } else { None };
    let observation = observed.as_ref().and_then(|observed| observed.as_ref().ok());

    // Observing can take seconds, in which a person may have changed their mind.
    let snapshot = orchestrator.snapshot().filter(|snapshot| snapshot.cluster.id == before.cluster.id);
    let Some(snapshot) = snapshot else { return Ok(Progress::Converged) };
    let lease = orchestrator.lease();
    if let Some(seen) = observation.filter(|seen| seen.fence > lease) {
        // Either the orchestrator's store is old, or a newer operator exists and this is refused.
        orchestrator.raise_lease(seen.fence).await?;
        return Ok(Progress::Acted);
    }

    let mut step = ebb_plan::next_step(&snapshot, observation, lease, orchestrator.now());
    if step == Step::Inspect {
        let answers = database.inspect().await;
        step = Step::after_inspection(&snapshot, &answers, &orchestrator.features(), orchestrator.now());
    }
    let (bytes_left, shards) = observation.map_or((0, 0), |seen| (seen.bytes_left, seen.shards.total));
    let waiting = Progress::Waiting { bytes_left, shards };
    let mut pass = Pass { orchestrator, database, snapshot: &snapshot, lease };
    match step {
        Step::Write(writes) => pass.write(writes).await?,
        Step::Bootstrap { seed, if_blank, then } => {
            if !if_blank.is_empty() && !pass.are_blank(&if_blank).await {
                return Ok(waiting);
            }
            reach("before-bootstrap");
            pass.check_store().await?;
            pass.change(Change::Bootstrap { seed }).await?;
            pass.write(then).await?;
        }
        Step::FoundAgain { seed, lineage, then } => {
            if !pass.is_founding_saved().await? {
                return Ok(waiting);
            }
            pass.change(Change::FoundAgain { seed, lineage }).await?;
            pass.write(then).await?;
        }
        Step::Order(orders) => {
            // No store that has missed the bootstrap, or the seating, may outlive what follows from it.
            let builds_on_it =
                |it: &Change| matches!(it, Change::SetVoters { .. } | Change::CreateShards { .. });
            if snapshot.cluster.state.founding.is_none() || !orders.changes.iter().any(builds_on_it) {
                pass.check_store().await?;
            } else if !pass.is_founding_saved().await? {
                return Ok(waiting);
            }
            pass.carry_out(orders).await?;
        }
        Step::Wait | Step::Inspect => return observed.transpose().map(|_| waiting),
        Step::Rest => return Ok(Progress::Converged),
    }
    Ok(Progress::Acted)
}

async fn observe(database: &mut impl Database) -> Result<Observation, Failure> {
    match ask(database, AdminRequest::Observe).await? {
        AdminReply::Observation(observation) => Ok(*observation),
        _ => Err(wrong_reply()),
    }
}

async fn ask(database: &mut impl Database, request: AdminRequest) -> Result<AdminReply, Failure> {
    match database.request(request).await.map_err(Failure::Unanswered)? {
        AdminReply::Refused(refusal) => Err(refusal.into()),
        reply => Ok(reply),
    }
}

fn proof_in(reply: AdminReply) -> Result<Proof, Failure> {
    match reply {
        AdminReply::Proved(proof) => Ok(proof),
        _ => Err(wrong_reply()),
    }
}

fn wrong_reply() -> Failure {
    Failure::Unanswered("the wrong kind of reply came; is everything the same version of ebb?".into())
}

fn batch(snapshot: &Snapshot, lease: u64, writes: Vec<Write>) -> Batch {
    let cluster = &snapshot.cluster;
    let if_version = Some(cluster.metadata.resource_version);
    Batch { lease, cluster: cluster.name().into(), cluster_id: cluster.id, if_version, writes }
}

struct Pass<'a, O, D> {
    orchestrator: &'a mut O,
    database: &'a mut D,
    snapshot: &'a Snapshot,
    lease: u64,
}

impl<O: Orchestrator, D: Database> Pass<'_, O, D> {
    async fn write(&mut self, writes: Vec<Write>) -> Result<(), Failure> {
        self.orchestrator.request(Request::Operate(batch(self.snapshot, self.lease, writes.clone()))).await?;
        writes.iter().for_each(|write| self.announce(write));
        Ok(())
    }

    /// Refused while the store may be an old copy, or if the cluster has changed since the plan was made.
    async fn check_store(&mut self) -> Result<(), Failure> {
        self.write(Vec::new()).await
    }

    /// It checks the store too. Saving takes the keepers a moment, which is no failure.
    async fn is_founding_saved(&mut self) -> Result<bool, Failure> {
        match self.write(vec![Write::CheckFounding]).await {
            Err(Failure::Orchestrator(error)) if error.kind == ErrorKind::Conflict => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    async fn are_blank(&mut self, members: &BTreeSet<MemberId>) -> bool {
        let answers = self.database.inspect().await;
        members.iter().all(|member| answers.get(member).is_some_and(|answer| answer.voters.is_empty()))
    }

    fn announce(&self, write: &Write) {
        match write {
            Write::Record { member, stage, .. } => {
                tracing::info!("{} is {stage}", self.snapshot.member_name(*member));
                reach(stage);
            }
            Write::RollBack { reason, .. } => tracing::warn!("rolling back: {reason}"),
            Write::Event { message, .. } => tracing::info!("{message}"),
            _ => {}
        }
    }

    async fn change(&mut self, change: Change) -> Result<AdminReply, Failure> {
        tracing::debug!("asking for {change:?}");
        let step = match &change {
            Change::Exclude { members, .. } if !members.is_empty() => Some("exclusion-committed"),
            Change::SetVoters { .. } => Some("voters-requested"),
            _ => None,
        };
        let reply = ask(self.database, AdminRequest::Change { fence: self.lease, change }).await?;
        step.into_iter().for_each(reach);
        Ok(reply)
    }

    /// An order that must wait doesn't hold up those after it, which may be what it waits for.
    async fn carry_out(&mut self, orders: Orders) -> Result<(), Failure> {
        let mut refused = Ok(());
        let mut note = |result: Result<(), Failure>| match result {
            Err(Failure::Refused(refusal)) => {
                refused = Err(refusal.into());
                Ok(())
            }
            other => other,
        };
        for change in orders.changes {
            note(self.change(change).await.map(drop))?;
        }
        if !orders.renew.is_empty() {
            // Its record outdates the snapshot, so the other orders wait for the next pass.
            return self.renew(orders.renew).await.and(refused);
        }
        if !orders.verify.is_empty() {
            note(self.verify(orders.verify).await)?;
        }
        if !orders.retire.is_empty() {
            note(self.change(Change::ProveAndRetire(orders.retire)).await.map(drop))?;
        }
        if !orders.destroy.is_empty() {
            note(self.destroy(orders.destroy).await)?;
        }
        if let Some(window) = orders.shorter_window {
            self.write(vec![Write::PruneBackup]).await?;
            note(self.change(Change::SetOnceWindow(window)).await.map(drop))?;
        }
        refused
    }

    async fn renew(&mut self, members: BTreeSet<MemberId>) -> Result<(), Failure> {
        if self.orchestrator.features().has(Feature::RenewedExclusions) {
            self.change(Change::RenewExclusions(members.clone())).await?;
        }
        self.write(ebb_plan::record_renewed(self.snapshot, &members)).await
    }

    /// The record is the point of no return, and is refused if a person has asked for something since the plan.
    async fn verify(&mut self, members: BTreeSet<MemberId>) -> Result<(), Failure> {
        let prove = AdminRequest::Prove { fence: self.lease, leavers: members.clone() };
        let proof = proof_in(ask(self.database, prove).await?)?;
        reach("proved");
        let writes = ebb_plan::record_verified(self.snapshot, &members, &proof);
        if writes.is_empty() { Ok(()) } else { self.write(writes).await }
    }

    /// The ticket comes first: the orchestrator's clock then bounds the age of the proof, however long this
    /// process is paused.
    async fn destroy(&mut self, members: BTreeSet<MemberId>) -> Result<(), Failure> {
        let cluster = self.snapshot.cluster.name().to_owned();
        let take =
            Request::TakeTicket { lease: self.lease, cluster: cluster.clone(), members: members.clone() };
        let Reply::Ticket(ticket) = self.orchestrator.request(take).await? else { return Err(wrong_reply()) };
        reach("ticket-taken");
        let proof = if Guard::FreshProof.holds() {
            proof_in(self.change(Change::ProveAndRetire(members.clone())).await?)?
        } else {
            unproved(self.snapshot, &members)
        };
        let members: BTreeSet<MemberId> = proof.leavers.iter().map(|(member, _)| *member).collect();
        let volumes = ebb_api::words::count(members.len(), "volume");
        tracing::info!("proved that {volumes} can be destroyed");
        reach("proved-again");
        self.orchestrator.request(Request::Destroy { cluster, members, ticket, proof }).await?;
        tracing::info!("destroyed {volumes}");
        reach("destroyed");
        Ok(())
    }
}

/// What an operator that trusted its last look at the cluster would send. Only tests that switch the guard off
/// get here.
fn unproved(snapshot: &Snapshot, members: &BTreeSet<MemberId>) -> Proof {
    let leavers = members.iter().map(|&member| (member, 0)).collect();
    let staying = snapshot.volumes.keys().copied().filter(|&member| snapshot.stage(member).is_none());
    Proof {
        nonce: snapshot.cluster.metadata.resource_version,
        map_version: 0,
        leavers,
        replicas: staying.collect(),
        ..Proof::default()
    }
}
