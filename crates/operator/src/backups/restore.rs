//! Keeps a new cluster's primaries loading a backup, and opens the cluster once every slot is whole.

use std::time::Duration;

use ebb_api::{Restore, RestoreStatus, Write};
use ebb_backup::wire::{Answer, Ask, Source};
use ebb_backup::{Error, Members};
use ebb_protocol::backup::cover_all;
use ebb_protocol::slots::SLOTS;
use tokio::time::sleep;

use super::work::{Work, event, wanted, write};
use crate::links::OrchestratorLink;

const ASK_EVERY: Duration = Duration::from_millis(200);

pub async fn run(mut link: OrchestratorLink, members: Members) {
    let mut percents = vec![0; SLOTS];
    loop {
        let snapshot = link.snapshots.borrow().clone();
        let open = snapshot
            .cluster
            .requests
            .restore
            .clone()
            .filter(|_| wanted(&snapshot.cluster).contains(&Work::Restore));
        let Some(Restore { from, cluster, step, at, hold, .. }) = open else { return };
        if snapshot.cluster.requests.paused {
            members.ask_all(Ask::PauseRestore).await;
            sleep(ASK_EVERY).await;
            continue;
        }
        let (mut done, mut failure) = (Vec::new(), None);
        for answer in members.ask_all(Ask::Restore(Source { from: from.clone(), cluster, step })).await {
            let Answer::Restoring(shards) = answer else { continue };
            for shard in shards {
                let percent = if shard.is_done { 100 } else { usize::from(shard.percent) };
                let own = percents.iter_mut().take(shard.slots.end.into()).skip(shard.slots.start.into());
                own.for_each(|most| *most = percent.max(*most));
                failure = failure.or(shard.failure.filter(|_| !shard.is_done));
                done.extend(shard.is_done.then_some(shard.slots));
            }
        }
        let status = RestoreStatus {
            percent: (percents.iter().sum::<usize>() / SLOTS) as u8,
            failed: matches!(failure, Some(Error::Missing(_) | Error::Damaged(_) | Error::Refused(_))),
            trouble: failure.map(|error| error.to_string()),
        };
        link.session.meter.note_backup(snapshot.cluster.name(), |it| it.restore = Some(status));
        if cover_all(&done) {
            super::holds::release(from.clone(), step, hold).await;
            let event = event(false, "Restored", format!("restored from {from} as of {at}"));
            write(&mut link, vec![Write::FinishRestore, event]).await;
        }
        sleep(ASK_EVERY).await;
    }
}
