//! `ebb recover`: first the coordinators' quorum, if that is lost, and then the shards.

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_api::words::{count, list};
use ebb_api::{Command, Error, Recovery, Result, ShardAtRisk, Snapshot, Volume, member_name};
use ebb_net::admin::{AdminClient, AdminError, Survivor};
use ebb_protocol::MemberId;
use ebb_protocol::admin::{self, AdminReply, AdminRequest, Inventory, MemberSpec, Refusal};
use tokio::time::{Instant, sleep};

use crate::{
    observer::answered,
    service::{Service, unexpected_reply},
};

/// A new leader judges no shard until the members have had time to register.
const REGISTRATION_PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// How a lost quorum is to be started again.
pub struct QuorumRestart {
    pub founder: MemberId,
    pub inventory: Inventory,
    /// What was found, for people.
    found: String,
}

impl QuorumRestart {
    /// `answers` has each member that answered, and the coordinator's log that it holds.
    pub fn plan(snapshot: &Snapshot, answers: &BTreeMap<MemberId, Option<Survivor>>) -> Result<Self> {
        let (founder, mut found) = match answers.values().flatten().max() {
            Some(best) => {
                let (name, logs) = (snapshot.member_name(best.member), answers.values().flatten().count());
                (best.member, format!("{name} has the best log of those left ({logs})"))
            }
            None => (founder_without_a_log(snapshot, answers)?, "no running member has their log".into()),
        };
        let silent = snapshot.volumes.keys().filter(|member| !answers.contains_key(member));
        let silent = Vec::from_iter(silent.map(|member| snapshot.member_name(*member)));
        if !silent.is_empty() {
            found += &format!("; no copy counts on {}, which gave no answer", list(silent));
        }
        let spec = |volume: &Volume| MemberSpec {
            id: volume.member,
            zone: volume.zone.clone(),
            host: volume.host.clone(),
            capacity_bytes: volume.size,
        };
        let inventory = Inventory {
            members: snapshot.volumes.values().map(spec).collect(),
            last_member: MemberId(snapshot.cluster.state.next_member.0.saturating_sub(1)),
            shards: snapshot.cluster.layout.shards,
            lineage: snapshot.cluster.state.lineage,
        };
        Ok(Self { founder, inventory, found: format!("the coordinators have no quorum, and {found}") })
    }
}

/// Coordinators that are only down would come back as a second quorum, so most must be known to have no log.
fn founder_without_a_log(
    snapshot: &Snapshot,
    answers: &BTreeMap<MemberId, Option<Survivor>>,
) -> Result<MemberId> {
    let (name, state) = (snapshot.cluster.name(), &snapshot.cluster.state);
    if !state.initialised {
        return Err(Error::refused(format!("{name} is still being created, so there is nothing to recover")));
    }
    let may_return = |member: &&MemberId| {
        !answers.contains_key(member) && snapshot.host_of(**member).is_some_and(|host| !host.forgotten)
    };
    let away =
        Vec::from_iter(state.coordinators.iter().filter(may_return).map(|it| snapshot.member_name(*it)));
    if 2 * away.len() > state.coordinators.len() {
        return Err(Error::refused(format!(
            "no running member of {name} holds the coordinators' log, but {} may; start them, or if their hosts \
             are gone for good, run `ebb forget HOST`, and then run this again",
            list(away)
        )));
    }
    let founder = answers.keys().copied().min_by_key(|member| snapshot.stage(*member).is_some());
    founder.ok_or_else(|| Error::failed(format!("no member of {name} answers; see `ebb status {name}`")))
}

impl Service {
    pub async fn recover(&self, name: &str, dry_run: bool, by: &str) -> Result<Recovery> {
        let mut client = self.observer.client(name)?;
        let mut recovery = Recovery { dry_run, ..Default::default() };
        let mut reply = ask_after_registration(&mut client, dry_run).await;
        if let Err(AdminError::NoLeader(_)) = reply {
            let message = self.restart_quorum(&client, name, dry_run).await?;
            recovery.messages.push(message.clone());
            if dry_run {
                return Ok(recovery);
            }
            self.note_recovery(name, message, by).await?;
            reply = ask_after_registration(&mut client, dry_run).await;
        }
        let AdminReply::AtRisk(at_risk) = answered(name, reply)? else { return Err(unexpected_reply()) };
        let message = match (at_risk.len(), dry_run) {
            (0, _) => format!("no shard of {name} needs recovery"),
            (number, true) => {
                format!("{} may lose acknowledged writes if {name} is recovered", count(number, "shard"))
            }
            (number, false) => {
                format!("recovered {} from the best copies left; writes may be lost", count(number, "shard"))
            }
        };
        if !dry_run && !at_risk.is_empty() {
            self.note_recovery(name, message.clone(), by).await?;
        }
        recovery.messages.push(message);
        recovery.shards_at_risk = at_risk.iter().map(|risk| describe(name, risk)).collect();
        Ok(recovery)
    }

    /// Returns what it did, or would do.
    async fn restart_quorum(&self, client: &AdminClient, name: &str, dry_run: bool) -> Result<String> {
        let answers = client.inspect().await;
        let snapshot = self.feed.read().objects.snapshot(name);
        let snapshot = snapshot.ok_or_else(|| Error::failed(format!("{name} was destroyed meanwhile")))?;
        let QuorumRestart { founder, inventory, found } = QuorumRestart::plan(&snapshot, &answers)?;
        let on = member_name(name, founder);
        if dry_run {
            return Ok(format!(
                "{found}; they would start again on {on}, and only then are the shards at risk known"
            ));
        }
        answered(name, client.force_quorum(founder, inventory).await)?;
        Ok(format!("{found}; they have started again on {on}"))
    }

    async fn note_recovery(&self, cluster: &str, message: String, by: &str) -> Result<()> {
        let note = Command::Note { cluster: cluster.into(), reason: "Recovered".into(), message };
        self.command(note, by.into(), false).await.map(drop)
    }
}

async fn ask_after_registration(client: &mut AdminClient, dry_run: bool) -> Result<AdminReply, AdminError> {
    let deadline = Instant::now() + REGISTRATION_PATIENCE;
    loop {
        match client.request(&AdminRequest::Recover { dry_run }).await {
            Ok(AdminReply::Refused(Refusal::Waiting(_))) if Instant::now() < deadline => {
                sleep(RETRY_PAUSE).await
            }
            reply => return reply,
        }
    }
}

fn describe(cluster: &str, risk: &admin::ShardAtRisk) -> ShardAtRisk {
    let source = match risk.best_copy {
        Some(member) => format!("goes on from the copy on {}", member_name(cluster, member)),
        None => "starts again empty".into(),
    };
    let detail = format!("{}; {source}", ebb_plan::name_members(cluster, &risk.reason));
    ShardAtRisk { id: risk.shard.0.into(), slots: risk.slots, detail }
}
