//! Has the members upload a base's pieces, each member one at a time, while the steps go on.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use ebb_protocol::backup::{KeptLog, ShardSnapshot, Slots, cover_all, overlap};
use ebb_protocol::comparison::Mismatches;
use ebb_protocol::recovery::predates_recovery;
use ebb_protocol::{COPIES, MemberId, ShardId};
use tokio::sync::{Mutex, watch};
use tokio::task::{Id, JoinError, JoinSet};

use crate::error::{Error, Result};
use crate::format::{Piece, Step, Unfinished};
use crate::members::Logs;
use crate::shipping::{CutOff, unshared};
use crate::wire::{Answer, Ask, Pin, Pinned, Upload};
use crate::{Archive, Replicas};

/// A member gives up on its store by itself, and its link may be slow.
const PATIENCE: Duration = Duration::from_hours(24);

/// What decides which replica gives a piece.
pub struct Sources<'a> {
    pub logs: &'a Logs,
    pub odd: &'a Mismatches,
    pub cut_off: &'a CutOff,
    pub earlier: &'a [Piece],
}

enum Uploaded {
    Piece(Piece),
    Disputed([MemberId; 2]),
}

#[derive(Default)]
pub struct Uploads {
    pub unfinished: Unfinished,
    pub failure: Option<Error>,
    tasks: JoinSet<Result<Uploaded>>,
    running: HashMap<Id, (ShardId, Slots)>,
    /// Shards whose last upload failed.
    pub failed: BTreeMap<ShardId, Error>,
    attempts: BTreeMap<ShardId, usize>,
    disputed: BTreeSet<ShardId>,
    findings: Vec<String>,
    turns: BTreeMap<MemberId, Arc<Mutex<()>>>,
}

impl Uploads {
    pub fn new(unfinished: Unfinished) -> Self {
        Self { unfinished, ..Self::default() }
    }

    /// Orders the pieces that are missing. Replicas have different files, so it prefers the member that gave the last one.
    /// Each further attempt takes another pair of replicas.
    pub fn order(
        &mut self,
        archive: &Archive,
        members: &impl Replicas,
        Sources { logs, odd, cut_off, earlier }: Sources,
        last: &watch::Sender<Step>,
    ) {
        let holders = logs.by_shard();
        for (primary, KeptLog { shard, slots, .. }) in logs.all().filter(|(_, log)| log.leads) {
            let done = self.unfinished.pieces.iter().map(|piece| &piece.slots);
            if done.chain(self.running.values().map(|(_, slots)| slots)).any(|it| overlap(it, slots)) {
                continue;
            }
            let earlier =
                earlier.iter().find(|it| it.slots.start <= slots.start && slots.end <= it.slots.end);
            let mut sound = sound_replicas(&holders[shard], slots, odd.get(shard));
            sound.sort_by_key(|&it| {
                (cut_off.has(it), earlier.is_none_or(|piece| piece.member != it), it != primary, it)
            });
            if sound.len() < 2 {
                self.failed.insert(*shard, Error::Cluster(format!("shard {shard} lacks two sound replicas")));
                continue;
            }
            let attempt = *self.attempts.entry(*shard).and_modify(|count| *count += 1).or_default();
            let pair = [attempt, attempt + 1].map(|place| sound[place % sound.len()]);
            let shares = !matches!(self.failed.get(shard), Some(Error::Damaged(_) | Error::Missing(_)));
            let mut order = Upload {
                to: archive.url().into(),
                shard: *shard,
                slots: slots.clone(),
                step: 0,
                end: Default::default(),
                earlier: earlier.filter(|_| shares).map(|piece| piece.tables.clone()),
                rereads: self.unfinished.request.is_some(),
            };
            let (archive, members, last) = (archive.clone(), members.clone(), last.subscribe());
            let turn = self.turns.entry(pair[0]).or_default().clone();
            let task = self.tasks.spawn(async move {
                let _turn = turn.lock().await;
                let start = |last: &Step| Some((last.moment.step, last.ends.of(&order.slots)?));
                let start = start(&last.borrow());
                (order.step, order.end) = start.ok_or_else(|| Error::Cluster("a shard has split".into()))?;
                upload(&archive, &members, pair, order).await
            });
            self.running.insert(task.id(), (*shard, slots.clone()));
        }
    }

    /// Returns what it has newly found of replicas that differ.
    pub fn collect(&mut self) -> Vec<String> {
        while let Some(ended) = self.tasks.try_join_next_with_id() {
            self.take(ended);
        }
        std::mem::take(&mut self.findings)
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

    fn take(&mut self, ended: Result<(Id, Result<Uploaded>), JoinError>) {
        let (task, uploaded) = ended.expect("tasks are only aborted with their set");
        let (shard, _) = self.running.remove(&task).expect("every task is listed");
        let error = match uploaded {
            Ok(Uploaded::Piece(piece)) => {
                self.failed.remove(&shard);
                return self.unfinished.pieces.push(piece);
            }
            Ok(Uploaded::Disputed([one, other])) => {
                let finding = format!("members {one} and {other} have different rows in shard {shard}");
                self.findings.extend(self.disputed.insert(shard).then(|| finding.clone()));
                Error::Cluster(finding)
            }
            Err(error) => error,
        };
        self.failed.insert(shard, error.clone());
        self.failure = Some(error);
    }

    /// No log leads on from the pieces of these slots.
    pub fn forget(&mut self, slots: &Slots) {
        self.unfinished.pieces.retain(|piece| !overlap(&piece.slots, slots));
        (self.tasks, self.running) = Default::default();
    }

    fn has_all(&self) -> bool {
        cover_all(self.unfinished.pieces.iter().map(|piece| &piece.slots))
    }

    /// Whether the pieces and the log lead to this consistent snapshot. One from before a recovery may have writes that
    /// it gave up.
    pub fn lead_to(&mut self, snapshot: &[ShardSnapshot]) -> bool {
        let positions = |slots: Slots| {
            let shards = &snapshot[snapshot.partition_point(|it| it.slots.end <= slots.start)..];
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

/// A member that the shard has left may still have an older copy.
fn sound_replicas(
    holders: &[(MemberId, &KeptLog)],
    slots: &Slots,
    odd: Option<&BTreeSet<MemberId>>,
) -> Vec<MemberId> {
    let mut holders = Vec::from_iter(holders.iter().filter(|(_, log)| log.slots == *slots));
    holders.sort_by_key(|(_, log)| Reverse((log.leads, log.committed)));
    holders.truncate(COPIES);
    holders.retain(|(member, log)| log.has_sound_files && odd.is_none_or(|odd| !odd.contains(member)));
    holders.into_iter().map(|(member, _)| *member).collect()
}

/// One replica gives the piece, and the other must have the same rows at the same entry.
async fn upload(
    archive: &Archive,
    members: &impl Replicas,
    pair @ [giver, other]: [MemberId; 2],
    order: Upload,
) -> Result<Uploaded> {
    let call = |member, ask| members.call_while_alive(member, ask, PATIENCE);
    let wrong_kind = || Error::Cluster("a member gave the wrong kind of answer".into());
    let id = rand::random();
    let pin = |end| Ask::Pin(Pin { id, shard: order.shard, slots: order.slots.clone(), end });
    let (mut end, mut pinned) = (order.end, Pinned { id, millis: 0 });
    for member in [other, giver] {
        let Answer::Pinned { entry, millis } = call(member, pin(end)).await? else {
            return Err(wrong_kind());
        };
        (end, pinned.millis) = (entry, millis.max(pinned.millis));
    }
    let (answer, expected) = match tokio::try_join!(
        call(giver, Ask::UploadPinned(pinned, order)),
        call(other, Ask::Digest(pinned, end))
    )? {
        (answer, Answer::Digest(digest)) => (answer, Some(digest)),
        _ => return Err(wrong_kind()),
    };
    let Answer::Uploaded(piece) = answer else { return Err(wrong_kind()) };
    let (_, digest) = archive.tables(&piece.tables).await.map_err(|error| unshared(giver, error))?;
    Ok(if digest == expected { Uploaded::Piece(piece) } else { Uploaded::Disputed(pair) })
}
