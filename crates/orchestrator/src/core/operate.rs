//! The operator's lease, and the writes that it fences.

use ebb_api::{
    Batch, Change, Cluster, Config, Error, ErrorKind, Moved, OPERATOR_POD, OperatorLease, OperatorState, Pod,
    PodStatus, Record, Restore, Result, Role, Rollback, Stage, Uid, Volume, Write, member_name,
};
use ebb_protocol::{MemberId, guard::Guard};

use super::{Observations, Transaction};
use crate::lookup;

/// A cluster part-way through a batch.
struct Working {
    cluster: Cluster,
    first_unused_member: MemberId,
}

impl Transaction<'_> {
    pub(super) fn acquire_lease(&mut self, pod: Option<Uid>, floor: u64) -> Result<OperatorLease> {
        if pod.is_some() && pod != self.objects().pods.get(OPERATOR_POD).map(|pod| pod.metadata.uid) {
            return Err(Error::new(ErrorKind::Fenced, "this operator's pod has been deleted"));
        }
        Ok(self.advance_lease(floor))
    }

    pub(super) fn raise_lease(&mut self, lease: u64, floor: u64) -> Result<OperatorLease> {
        self.check_lease(lease)?;
        Ok(self.advance_lease(floor))
    }

    pub(super) fn advance_lease(&mut self, floor: u64) -> OperatorLease {
        let number = self.objects().lease.number.max(floor).saturating_add(1);
        let lease = OperatorLease { number, since: self.now.wall, ..self.objects().lease };
        self.change(Change::Lease(lease));
        lease
    }

    pub(super) fn check_lease(&self, lease: u64) -> Result<()> {
        match self.objects().lease.number {
            current if current == lease => Ok(()),
            current => {
                Err(Error::new(ErrorKind::Fenced, format!("lease {lease} has passed; it is now {current}")))
            }
        }
    }

    pub(super) fn operate(&mut self, batch: Batch, observed: &Observations) -> Result<()> {
        self.check_lease(batch.lease)?;
        if matches!(batch.writes[..], [Write::AbandonRestore]) {
            return self.check_is_destroyed(batch.cluster_id);
        }
        let cluster = lookup::cluster(self.objects(), &batch.cluster)?.clone();
        let only_pods = |write: &Write| {
            matches!(write, Write::CreatePod { .. } | Write::DeletePod { .. } | Write::Event { .. })
        };
        let decides = !batch.writes.iter().all(only_pods);
        if decides && batch.if_version.is_none() {
            return Err(Error::invalid("only pod and event writes can go without the cluster's version"));
        }
        // An empty batch asks whether the store can be relied on.
        if decides || batch.writes.is_empty() {
            self.check_store_is_current(&batch.cluster)?;
            self.check_is_judged(&cluster)?;
        }
        let stale = batch.if_version.is_some_and(|version| version != cluster.metadata.resource_version);
        if stale || cluster.id != batch.cluster_id {
            return Err(Error::conflict(format!(
                "{} changed since these writes were planned",
                batch.cluster
            )));
        }
        // The operator is about to bootstrap it, and a store from before that looks the same as one that is current.
        if batch.writes.is_empty() && !cluster.state.initialised {
            self.check_no_request_is_missed()?;
        }
        self.check_holds(&batch, observed)?;
        let is_question = matches!(batch.writes[..], [Write::CheckFounding]);
        let mut working = Working { first_unused_member: cluster.state.next_member, cluster };
        for write in batch.writes {
            self.write(&mut working, write)?;
        }
        if decides && !is_question {
            self.follow_leavers(&mut working.cluster);
            self.put_cluster(working.cluster);
        }
        Ok(())
    }

    pub(super) fn note_moved(&mut self, name: String, moved: Moved) -> Result<()> {
        let operation = &lookup::cluster(self.objects(), &name)?.state.operation;
        let is_more = self
            .objects()
            .moved
            .get(&name)
            .is_none_or(|it| it.since != moved.since || it.bytes < moved.bytes);
        if is_more && operation.as_ref().is_some_and(|operation| operation.started_at == moved.since) {
            self.change(Change::Moved(name, Some(moved)));
        }
        Ok(())
    }

    fn write(&mut self, working: &mut Working, write: Write) -> Result<()> {
        let cluster = &mut working.cluster;
        match write {
            Write::SetState(state) => {
                let next_member = state.next_member.max(cluster.state.next_member);
                let initialised = state.initialised || cluster.state.initialised;
                let lineage = state.lineage.max(cluster.state.lineage);
                let recovered_lineages = cluster.state.recovered_lineages.clone();
                let continuity = cluster.state.continuity.take();
                cluster.state = OperatorState {
                    next_member,
                    initialised,
                    lineage,
                    recovered_lineages,
                    continuity,
                    ..*state
                };
            }
            Write::CreateVolume { member, host } => self.create_volume(working, member, &host)?,
            Write::ResizeVolume { member, size } => {
                let volume = lookup::volume(self.objects(), cluster.name(), member)?.clone();
                self.put_volume(Volume { size, ..volume });
            }
            Write::CreatePod { member, config } => self.create_pod(cluster, member, config)?,
            Write::DeletePod { member } => self.remove_pod(&member_name(cluster.name(), member)),
            Write::Record { member: member_id, stage, operation, by, reason, proof } => {
                let member = lookup::volume(self.objects(), cluster.name(), member_id)?.metadata.name.clone();
                let (at, lease) = (self.now.wall, self.objects().lease.number);
                self.record(
                    working,
                    Record {
                        operation,
                        member,
                        member_id,
                        stage,
                        at,
                        by,
                        reason,
                        lease,
                        proof,
                        folder_remains_on: None,
                    },
                )?;
            }
            Write::RollBack { mut spec, layout, reason } => {
                spec.keep_guards_of(&cluster.spec);
                let from_generation = cluster.metadata.generation;
                let to_generation = from_generation + 1;
                (cluster.metadata.generation, cluster.spec, cluster.layout) = (to_generation, *spec, layout);
                self.warn(
                    Some(cluster.name()),
                    "RolledBack",
                    format!("generation {from_generation}: {reason}"),
                );
                cluster.state.rollback =
                    Some(Rollback { from_generation, to_generation, reason, at: self.now.wall });
            }
            Write::Finish => {
                (cluster.requests.origin, cluster.requests.claims) = Default::default();
                cluster.requests.called_back.clear();
                let requests = &mut cluster.requests;
                (requests.limits, requests.leavers, requests.hold_count) = Default::default();
                self.finish_changes(cluster);
                self.finish_rebalance(cluster)?;
            }
            Write::KeepVolume { member } => {
                cluster.requests.kept.insert(member);
                self.mark_kept_volumes(cluster);
            }
            Write::FinishBackup { number, outcome } => {
                if let Some(request) = cluster.requests.backup.as_mut().filter(|it| it.number == number) {
                    request.outcome = Some(outcome);
                }
            }
            Write::BeginBackup { to, lineages } => {
                cluster.requests.backup_places.note(&to, lineages, cluster.spec.backup.as_ref())
            }
            Write::PruneBackup => self.check_may_prune(cluster)?,
            Write::CheckFounding if !Guard::FoundingIsSavedFirst.holds() => {}
            Write::CheckFounding => self.check_is_saved(&ebb_api::RecordKey::Cluster(cluster.id))?,
            Write::AbandonRestore => self.check_is_destroyed(cluster.id)?,
            Write::FinishRestore if cluster.requests.restore.as_ref().is_some_and(Restore::has_failed) => {
                return Err(Error::refused(Restore::why_it_failed(cluster.name())));
            }
            Write::FinishRestore => cluster.requests.restore = None,
            Write::ConfirmAdoption => cluster.requests.adopted = false,
            Write::Recall { member } => {
                let last =
                    self.objects().newest_record(cluster.id, member).filter(|it| it.stage <= Stage::Verified);
                let last = last
                    .cloned()
                    .ok_or_else(|| Error::conflict(format!("member {member} is not leaving")))?;
                let (at, by) = (self.now.wall, "operator".into());
                let reason = "too many of the members that stay are down".into();
                self.append(
                    cluster.id,
                    Record { stage: Stage::Cancelled, at, by, reason, proof: None, ..last },
                );
            }
            Write::HoldForLostRequest { number } => {
                (cluster.requests.paused, cluster.requests.count) = (true, number);
                let name = cluster.name();
                let message = format!(
                    "the store has lost the latest request for {name}, so {name} is paused; make that request again, \
                     and run `ebb resume {name}`"
                );
                self.warn(Some(name), "Held", message);
            }
            Write::Event { warning, reason, message } => {
                self.event(Some(cluster.name()), warning, &reason, message)
            }
        }
        Ok(())
    }

    fn create_volume(&mut self, working: &mut Working, member: MemberId, host: &str) -> Result<()> {
        let cluster = &mut working.cluster;
        let name = member_name(cluster.name(), member);
        if member < working.first_unused_member || self.objects().volumes.contains_key(&name) {
            return Err(Error::conflict(format!("there has already been a member {name}")));
        }
        // A store that was put back to before the first volumes looks like that of a new cluster.
        if !cluster.state.initialised && !self.core.heard.contains_key(host) {
            return Err(Error::conflict(format!("host {host} has yet to report its volumes")));
        }
        let host = lookup::host(self.objects(), host)?.clone();
        self.check_no_request_is_missed()?;
        let volume = Volume::new(cluster, member, &host, self.new_uid(), self.now.wall);
        self.put_volume(Volume { is_pending: Guard::NumberIsSavedFirst.holds(), ..volume });
        cluster.state.next_member = cluster.state.next_member.max(MemberId(member.0.saturating_add(1)));
        Ok(())
    }

    fn create_pod(&mut self, cluster: &Cluster, member: MemberId, config: Config) -> Result<()> {
        let cluster_name = cluster.name();
        if cluster.requests.deleted {
            return Err(Error::conflict(format!("{cluster_name} has been deleted")));
        }
        let Volume { metadata, host, zone, .. } =
            lookup::volume(self.objects(), cluster_name, member)?.clone();
        if !self.objects().pods.contains_key(&metadata.name) {
            let role = Role::Member { cluster: cluster_name.into(), member, config };
            let metadata = self.new_metadata(&metadata.name);
            self.put_pod(Pod { metadata, host, zone, role, status: PodStatus::default() });
        }
        Ok(())
    }

    fn record(&mut self, working: &mut Working, record: Record) -> Result<()> {
        let Record { member, member_id, stage, .. } = &record;
        if *stage == Stage::Destroyed {
            return Err(Error::refused(
                "`destroyed` is recorded only together with the deletion, on a proof",
            ));
        }
        if *stage == Stage::Verified {
            self.check_no_request_is_missed()?;
        }
        let last = self.objects().newest_record(working.cluster.id, *member_id).map(|last| last.stage);
        if !stage.may_follow(last) {
            let last = last.map_or("not in the ledger".into(), |last| last.to_string());
            return Err(Error::conflict(format!("{member} is {last}, so it cannot become {stage}")));
        }
        if *stage == Stage::Cancelled {
            working.cluster.requests.leavers.remove(member_id);
        }
        self.append(working.cluster.id, record);
        Ok(())
    }
}
