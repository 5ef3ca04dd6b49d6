//! `ebb recover`: first the coordinators' quorum, if that is lost, and then the shards.

use std::time::Duration;

use ebb_api::{Command, Error, Recovery, Result, ShardAtRisk, member_name, words::count};
use ebb_net::admin::{AdminClient, AdminError};
use ebb_protocol::admin::{self, AdminReply, AdminRequest, Refusal};
use tokio::time::{Instant, sleep};

use crate::{
    lookup,
    observer::answered,
    service::{Service, slot_range, unexpected_reply},
};

/// A new leader judges no shard until the members have had time to register.
const ROLL_CALL_PATIENCE: Duration = Duration::from_secs(15);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

impl Service {
    pub async fn recover(&self, name: &str, dry_run: bool, by: &str) -> Result<Recovery> {
        let shard_count = lookup::running_cluster(&self.feed.read().objects, name)?.layout.shards as usize;
        let mut client = self.observer.client(name)?;
        let mut recovery = Recovery { dry_run, ..Default::default() };
        let mut reply = ask_after_roll_call(&mut client, dry_run).await;
        if let Err(AdminError::NoLeader(_)) = reply {
            let message = restart_quorum(&client, name, dry_run).await?;
            recovery.messages.push(message.clone());
            if dry_run {
                return Ok(recovery);
            }
            self.note_recovery(name, message, by).await?;
            reply = ask_after_roll_call(&mut client, dry_run).await;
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
        recovery.shards_at_risk = at_risk.iter().map(|risk| describe(name, shard_count, risk)).collect();
        Ok(recovery)
    }

    async fn note_recovery(&self, cluster: &str, message: String, by: &str) -> Result<()> {
        let note = Command::Note { cluster: cluster.into(), reason: "Recovered".into(), message };
        self.command(note, by.into(), false).await.map(drop)
    }
}

async fn ask_after_roll_call(client: &mut AdminClient, dry_run: bool) -> Result<AdminReply, AdminError> {
    let deadline = Instant::now() + ROLL_CALL_PATIENCE;
    loop {
        match client.request(&AdminRequest::Recover { dry_run }).await {
            Ok(AdminReply::Refused(Refusal::Waiting(_))) if Instant::now() < deadline => {
                sleep(RETRY_PAUSE).await
            }
            reply => return reply,
        }
    }
}

/// Returns what it did, or would do.
async fn restart_quorum(client: &AdminClient, name: &str, dry_run: bool) -> Result<String> {
    let survivors = client.survivors().await;
    let best = survivors.first().ok_or_else(|| {
        Error::refused(format!(
            "no running member of {name} holds the coordinators' log, which says where each shard is; bring back \
             the volume of any one coordinator, however old, and run this again"
        ))
    })?;
    let (source, logs) = (member_name(name, best.member), survivors.len());
    let found =
        format!("the coordinators have no quorum, and {source} has the best log of those left ({logs})");
    if dry_run {
        return Ok(format!(
            "{found}; they would start again from it, and only then are the shards at risk known"
        ));
    }
    answered(name, client.force_quorum(best.member).await)?;
    Ok(format!("{found}; they have started again from it"))
}

fn describe(cluster: &str, shard_count: usize, risk: &admin::ShardAtRisk) -> ShardAtRisk {
    let source = match risk.best_copy {
        Some(member) => format!("goes on from the copy on {}", member_name(cluster, member)),
        None => "starts again empty".into(),
    };
    let detail = format!("{}; {source}", ebb_plan::name_members(cluster, &risk.reason));
    ShardAtRisk { id: risk.shard.0.into(), slots: slot_range(risk.shard, shard_count), detail }
}
