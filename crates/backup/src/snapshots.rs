//! Has the members upload a snapshot's pieces, each member one at a time, while the steps go on.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use ebb_protocol::backup::{KeptLog, ShardCut, Slots, cover_all, overlap};
use ebb_protocol::recovery::predates_recovery;
use ebb_protocol::{MemberId, ShardId};
use tokio::sync::{Mutex, watch};
use tokio::task::{Id, JoinError, JoinSet};

use crate::error::{Error, Result};
use crate::format::{Piece, Step, Unfinished};
use crate::members::Logs;
use crate::shipping::unshared;
use crate::wire::{Answer, Ask, Upload};
use crate::{Archive, Replicas};

const PATIENCE: Duration = Duration::from_hours(2);

pub struct Uploads {
    pub unfinished: Unfinished,
    pub failure: Option<Error>,
    tasks: JoinSet<Result<Piece>>,
    running: HashMap<Id, (ShardId, Slots)>,
    /// Shards whose last upload failed. Their next piece comes from the primary.
    pub failed: BTreeMap<ShardId, Error>,
    turns: BTreeMap<MemberId, Arc<Mutex<()>>>,
}

impl Uploads {
    pub fn new(unfinished: Unfinished) -> Self {
        let (failure, tasks, running, failed, turns) = Default::default();
        Self { unfinished, failure, tasks, running, failed, turns }
    }

    /// Orders the pieces that are missing. Replicas have different files, so it prefers the member that gave the last one.
    pub fn order(
        &mut self,
        archive: &Archive,
        members: &impl Replicas,
        logs: &Logs,
        earlier: &[Piece],
        last: &watch::Sender<Step>,
    ) {
        for (primary, KeptLog { shard, slots, .. }) in logs.all().filter(|(_, log)| log.leads) {
            let done = self.unfinished.pieces.iter().map(|piece| &piece.slots);
            if done.chain(self.running.values().map(|(_, slots)| slots)).any(|it| overlap(it, slots)) {
                continue;
            }
            let earlier =
                earlier.iter().find(|it| it.slots.start <= slots.start && slots.end <= it.slots.end);
            let has_it = |member: &MemberId| {
                let mut own = logs.by_member.get(member).into_iter().flatten();
                own.any(|log| log.slots == *slots && log.has_sound_files) && !self.failed.contains_key(shard)
            };
            let member = earlier.map(|piece| piece.member).filter(has_it).unwrap_or(primary);
            let mut upload = Upload {
                to: archive.url().into(),
                shard: *shard,
                slots: slots.clone(),
                step: 0,
                end: Default::default(),
                earlier: earlier.map(|piece| piece.tables.clone()),
                rereads: self.unfinished.request.is_some(),
            };
            let (archive, members, last) = (archive.clone(), members.clone(), last.subscribe());
            let turn = self.turns.entry(member).or_default().clone();
            let task = self.tasks.spawn(async move {
                let _turn = turn.lock().await;
                let start = |last: &Step| Some((last.moment.step, last.ends.of(&upload.slots)?));
                let start = start(&last.borrow());
                (upload.step, upload.end) =
                    start.ok_or_else(|| Error::Cluster("a shard has split".into()))?;
                let Answer::Uploaded(piece) =
                    members.call_while_alive(member, Ask::Upload(upload), PATIENCE).await?
                else {
                    return Err(Error::Cluster(format!("member {member} gave the wrong kind of answer")));
                };
                archive.check_presence([&piece.tables]).await.map_err(|error| unshared(member, error))?;
                Ok(piece)
            });
            self.running.insert(task.id(), (*shard, slots.clone()));
        }
    }

    pub fn collect(&mut self) {
        while let Some(ended) = self.tasks.try_join_next_with_id() {
            self.take(ended);
        }
    }

    /// Returns when a piece comes in that leaves none missing.
    pub async fn last_piece(&mut self) {
        while let Some(ended) = self.tasks.join_next_with_id().await {
            self.take(ended);
            if self.tasks.is_empty() && self.has_all() {
                return;
            }
        }
        std::future::pending().await
    }

    fn take(&mut self, ended: Result<(Id, Result<Piece>), JoinError>) {
        let (task, piece) = ended.expect("tasks are only aborted with their set");
        let shard = self.running.remove(&task).map(|(shard, _)| shard);
        match piece {
            Ok(piece) => {
                self.failed.retain(|failed, _| Some(*failed) != shard);
                self.unfinished.pieces.push(piece);
            }
            Err(error) => {
                self.failed.extend(shard.map(|shard| (shard, error.clone())));
                self.failure = Some(error);
            }
        }
    }

    /// No log leads on from the pieces of these slots.
    pub fn forget(&mut self, slots: &Slots) {
        self.unfinished.pieces.retain(|piece| !overlap(&piece.slots, slots));
        (self.tasks, self.running) = Default::default();
    }

    fn has_all(&self) -> bool {
        cover_all(self.unfinished.pieces.iter().map(|piece| &piece.slots))
    }

    /// Whether the pieces and the log lead to this cut. One from before a recovery may have writes that it gave up.
    pub fn lead_to(&mut self, cut: &[ShardCut]) -> bool {
        let positions = |slots: Slots| {
            let shards = &cut[cut.partition_point(|it| it.slots.end <= slots.start)..];
            shards.iter().take_while(move |it| it.slots.start < slots.end).map(|it| it.entry.position)
        };
        let pieces = &mut self.unfinished.pieces;
        pieces.retain(|piece| {
            positions(piece.slots.clone()).all(|it| !predates_recovery(piece.position, it.epoch))
        });
        pieces.iter().all(|piece| positions(piece.slots.clone()).all(|it| piece.position <= it))
            && self.has_all()
    }
}
