//! `ebb recover`: asks the leader and the members, and carries out the [`Plan`] that their answers make. A lost quorum
//! is restarted first, and the shards are then planned afresh. While a lease is waited out, the run ends and its caller
//! starts another, since the members keep the time.

mod shown;

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_api::words::count;
use ebb_api::{Command, Error, Recovery, RecoveryRequest, Result, Shown, Snapshot, member_name};
use ebb_net::admin::{AdminClient, AdminError};
use ebb_protocol::MemberId;
use ebb_protocol::admin::{AdminReply, AdminRequest, Refusal};
use ebb_protocol::recovery::SETTLE_WITHIN;
use ebb_recovery::{GivenUp, Plan, QuorumRestart, are_all_copies, revoke, survey, survey_with_logs};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    core::Author,
    observer::{answered, unexpected_reply},
    service::Service,
};

/// For members to register with a new leader, and for retired ones to start.
const PATIENCE: Duration = Duration::from_secs(30);
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// One run of the command.
struct Run<'a> {
    service: &'a Service,
    name: &'a str,
    by: &'a Author,
    given_up: GivenUp,
    shown: Option<Shown>,
    /// Retired members that it has started again.
    started: BTreeSet<MemberId>,
    has_restarted_quorum: bool,
    has_stated_switched_off: bool,
    unsettled_since: Option<Instant>,
    /// A hole counts only once it has lasted, and a mend may be about to end.
    mending_since: Option<Instant>,
    deadline: Instant,
    recovery: Recovery,
}

impl Service {
    pub async fn recover(&self, name: &str, request: RecoveryRequest, by: &Author) -> Result<Recovery> {
        let mut run = Run {
            service: self,
            name,
            by,
            given_up: GivenUp::parse(name, &request)?,
            shown: request.shown,
            started: BTreeSet::new(),
            has_restarted_quorum: false,
            has_stated_switched_off: false,
            unsettled_since: None,
            mending_since: None,
            deadline: Instant::now() + PATIENCE,
            recovery: Recovery { dry_run: request.dry_run, ..Default::default() },
        };
        loop {
            match run.advance().await {
                Ok(true) => return Ok(run.finish().await),
                Ok(false) => sleep(RETRY_PAUSE).await,
                Err(error) => {
                    run.recovery.messages.push(error.to_string());
                    return Err(Error::new(error.kind, run.recovery.messages.join(". But ")));
                }
            }
        }
    }
}

impl Run<'_> {
    async fn finish(mut self) -> Recovery {
        let Recovery { dry_run, shown, shards_at_risk, messages, .. } = &mut self.recovery;
        if (*dry_run || !shards_at_risk.is_empty())
            && let Err(error) = self.service.note_shown(self.name, shown.clone()).await
            && shown.is_some()
        {
            messages.push(format!("a command from another home won't be held to this dry run: {error}"));
        }
        self.recovery
    }

    /// Returns whether it has finished. If not, everything is to be asked again.
    async fn advance(&mut self) -> Result<bool> {
        let (name, observer) = (self.name, &self.service.observer);
        let mut client = observer.client(name)?;
        let has_time = Instant::now() < self.deadline;
        let impasses = match client.request(&AdminRequest::Impasses).await {
            Ok(AdminReply::Impasses(impasses))
                if impasses.may_grow
                    && self.unsettled_since.get_or_insert_with(Instant::now).elapsed() < SETTLE_WITHIN =>
            {
                return Ok(false);
            }
            Ok(AdminReply::Impasses(impasses)) => Some(impasses),
            Ok(AdminReply::Refused(Refusal::Waiting(_))) if has_time => return Ok(false),
            Err(AdminError::NoLeader(_)) if !self.has_restarted_quorum => None,
            reply => return answered(name, reply).and_then(|_| Err(unexpected_reply())),
        };
        self.unsettled_since.take_if(|_| impasses.as_ref().is_none_or(|it| !it.may_grow));
        let snapshot = self.service.feed.read().objects.snapshot(name);
        let snapshot = snapshot.ok_or_else(|| Error::failed(format!("{name} was destroyed meanwhile")))?;
        if impasses.as_ref().is_some_and(|impasses| impasses.shards.is_empty()) {
            // Without the weight of those that are off, shards may go on, or turn out to be stuck.
            if self.state_switched_off(&mut client, &snapshot).await? {
                return Ok(false);
            }
            self.recovery.messages.push(format!("no shard of {name} needs recovery"));
            return Ok(true);
        }
        let endpoint = observer.endpoint(name)?;
        let answers = match &impasses {
            Some(_) => survey(&endpoint, &snapshot, Some(client.lineage()), ANSWER_WITHIN).await,
            None => survey_with_logs(&endpoint, &client, &snapshot, ANSWER_WITHIN).await,
        };
        let has_leader = impasses.is_some();
        let named = observer.last_named(snapshot.cluster.id);
        let plan = Plan::new(&snapshot, &answers, impasses).having_heard(named);
        if has_time && !plan.away(&self.given_up).is_disjoint(&self.started) {
            return Ok(false);
        }
        if plan.mending > 0 && self.mending_since.get_or_insert_with(Instant::now).elapsed() < SETTLE_WITHIN {
            return Ok(false);
        }
        if plan.shards.is_empty() {
            self.recovery.messages.extend(plan.remark_on_mending());
            return Ok(true);
        }
        plan.check(&self.given_up)?;
        if self.recovery.dry_run {
            if !has_leader {
                let QuorumRestart { founder, found, .. } = plan.quorum_restart()?;
                let on = member_name(name, founder);
                self.recovery.messages.push(format!("{found}; they would start again on {on}"));
            }
            let shards = count(plan.shards.len(), "shard");
            self.recovery.messages.extend(plan.remark_on_lease(&self.given_up));
            self.recovery.shown = Some(plan.shown());
            self.report(&plan, format!("{shards} may lose acknowledged writes if {name} is recovered"));
            return Ok(true);
        }
        let stopped = plan.stopped(&self.given_up);
        let recalled = &stopped | &plan.recalled();
        if !recalled.is_empty() {
            self.command(Command::Recall { cluster: name.into(), members: recalled.clone() }).await?;
            self.started.extend(recalled);
        }
        if !stopped.is_empty() {
            return if has_time {
                Ok(false)
            } else {
                Err(Error::refused("retired members have yet to start; run this again"))
            };
        }
        let stored = self.service.feed.read().objects.shown.get(name).cloned();
        self.shown.iter().chain(&stored).try_for_each(|shown| plan.check_shown(shown))?;
        if let Some(revoked) = plan.to_revoke(&self.given_up).filter(|_| has_leader) {
            let kept = revoke(&endpoint, &snapshot, &answers, &revoked, ANSWER_WITHIN).await;
            let left =
                plan.lease_left(&self.given_up, &kept).ok_or_else(|| plan.cannot_fence(&self.given_up))?;
            if !left.is_zero() {
                self.recovery.lease_seconds_left = Some(left.as_secs() + 1);
                return Ok(true);
            }
        }
        let (members, unknown) = (plan.passed_over(), plan.lacks_names);
        let loses_tokens = !plan.lost_tokens().is_empty();
        let keep = Command::KeepVolumes { cluster: name.into(), members, unknown, loses_tokens };
        let kept = self.service.command(keep, self.by.clone(), false).await?;
        let about_the_mark = |warning| format!("of the order to keep what is passed over: {warning}");
        self.recovery.messages.extend(kept.unsaved.iter().map(about_the_mark));
        self.recovery.messages.dedup();
        if !has_leader {
            if are_all_copies(&answers) {
                self.disown_backups(&snapshot).await?;
            }
            return self.restart_quorum(&client, &plan).await.map(|()| false);
        }
        self.state_switched_off(&mut client, &snapshot).await?;
        match client.request(&plan.request()).await {
            Ok(AdminReply::Refused(Refusal::Waiting(_) | Refusal::Conflict)) if has_time => return Ok(false),
            Ok(AdminReply::Refused(Refusal::Conflict)) => {
                return Err(Error::refused("members keep restarting; run this again"));
            }
            reply => answered(name, reply)?,
        };
        let shards = count(plan.shards.len(), "shard");
        let message = format!("recovered {shards} from the best copies left; writes may be lost");
        self.note(message.clone()).await?;
        self.report(&plan, message);
        Ok(true)
    }

    /// Returns whether there was anything left to tell the leader.
    async fn state_switched_off(&mut self, client: &mut AdminClient, snapshot: &Snapshot) -> Result<bool> {
        let is_due = self.given_up.are_switched_off && !self.recovery.dry_run;
        if !is_due || std::mem::replace(&mut self.has_stated_switched_off, true) {
            return Ok(false);
        }
        let request = AdminRequest::SwitchedOff(self.given_up.switched_off(snapshot));
        answered(self.name, client.request(&request).await)?;
        self.recovery.messages.extend(self.given_up.remarks_on_switched_off(snapshot));
        Ok(true)
    }

    /// Due before a copy can take a cut, however its home was started.
    async fn disown_backups(&mut self, Snapshot { cluster, .. }: &Snapshot) -> Result<()> {
        self.command(Command::DisownBackups { cluster: self.name.into() }).await?;
        self.recovery.messages.extend(cluster.spec.backup.iter().map(|it| it.why_a_copy_lacks_it(self.name)));
        Ok(())
    }

    async fn restart_quorum(&mut self, client: &AdminClient, plan: &Plan<'_>) -> Result<()> {
        let QuorumRestart { founder, inventory, earlier, found } = plan.quorum_restart()?;
        answered(self.name, client.force_quorum(founder, inventory, earlier).await)?;
        self.command(Command::RaiseLineage { cluster: self.name.into(), lineage: client.lineage() }).await?;
        (self.has_restarted_quorum, self.deadline) = (true, Instant::now() + PATIENCE);
        let message = format!("{found}; they have started again on {}", member_name(self.name, founder));
        self.recovery.messages.push(message.clone());
        self.recovery.messages.extend(plan.remark_on_unknown());
        self.note(message).await?;
        // Shards would otherwise open for reads first, and only then for writes.
        if timeout(SETTLE_WITHIN, self.until_seated()).await.is_err() {
            let name = self.name;
            let remark = format!(
                "no shard takes writes until the other coordinators are seated; see `ebb status {name}`"
            );
            self.recovery.messages.push(remark);
        }
        Ok(())
    }

    async fn until_seated(&self) {
        while self.service.observer.observe(self.name).await.is_none_or(|seen| seen.quorum.voters.len() == 1)
        {
            sleep(RETRY_PAUSE).await;
        }
    }

    fn report(&mut self, plan: &Plan, summary: String) {
        self.recovery.shards_at_risk = plan.rows();
        self.recovery.messages.extend(plan.remarks(&self.given_up).into_iter().chain([summary]));
    }

    async fn note(&self, message: String) -> Result<()> {
        self.command(Command::Note { cluster: self.name.into(), reason: "Recovered".into(), message }).await
    }

    async fn command(&self, command: Command) -> Result<()> {
        self.service.command(command, self.by.clone(), false).await.map(drop)
    }
}
