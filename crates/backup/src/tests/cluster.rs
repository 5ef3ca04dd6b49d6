//! A model of a cluster's logs and tables. As in the real one, a split shares both, and a move copies only the tables.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use ebb_protocol::backup::{KeptLog, Row, ShardSnapshot, Slots};
use ebb_protocol::log::Position;
use ebb_protocol::slots::{SLOTS, rank_of, slot_of};
use ebb_protocol::value::Value;
use ebb_protocol::{MemberId, ShardId};
use jiff::Timestamp;
use rand::prelude::*;
use tokio::time::{Instant, sleep};

use crate::format::Kind;
use crate::members::Logs;
use crate::rows::{Batch, next_batch};
use crate::wire::{Answer, Ask, Keep, Pinned, Shipment, Shipped, Upload};
use crate::{Archive, Digest, Draft, Error, Packer, Replicas, Result, Snapshot};

const MEMBERS: u32 = 6;

pub type Data = BTreeMap<Bytes, Value>;
/// By slot, rank and key.
type Rows = BTreeMap<(u16, (u64, Bytes)), Option<Value>>;

#[derive(Clone)]
pub struct Cluster {
    archive: Archive,
    state: Arc<Mutex<State>>,
}

pub struct State {
    pub random: StdRng,
    pub data: Data,
    pub history: BTreeMap<Timestamp, Data>,
    /// The share of consistent snapshots and calls that fail.
    pub faults: f64,
    pub clock_behind: Duration,
    /// Its tables have wrong values.
    pub odd: Option<MemberId>,
    /// Values change between the tables and the store.
    pub spoils_uploads: bool,
    /// It can't write to the store.
    pub cut_off: Option<MemberId>,
    pins: BTreeMap<(MemberId, u64), (Shard, Replica)>,
    began: Instant,
    shards: Vec<Shard>,
}

#[derive(Clone)]
struct Shard {
    slots: Slots,
    log: Vec<(Bytes, Option<Value>)>,
    /// The primary first.
    replicas: Vec<Replica>,
}

#[derive(Clone, Default)]
struct Replica {
    member: MemberId,
    base: usize,
    flushed: usize,
    tables: Vec<(u128, Rows)>,
}

fn position(index: usize) -> Position {
    Position { epoch: 1, index: index as u64 }
}

fn rows(log: &[(Bytes, Option<Value>)]) -> Rows {
    log.iter().map(|(key, value)| ((slot_of(key), (rank_of(key), key.clone())), value.clone())).collect()
}

fn own_rows(rows: Rows, slots: &Slots) -> impl Iterator<Item = (u16, Row)> {
    let own = rows.into_iter().filter(|((slot, _), _)| slots.contains(slot));
    own.map(|((slot, (_, key)), value)| (slot, Row { is_token: false, key, value }))
}

fn spoil(rows: &mut Rows) {
    rows.values_mut().flatten().for_each(|value| value.bytes = "spoiled".into());
}

impl State {
    pub fn now(&self) -> Timestamp {
        Timestamp::constant(1 << 30, 0) + self.began.elapsed() - self.clock_behind
    }

    pub fn write(&mut self) {
        let key = Bytes::from(format!("key{}", self.random.random_range(0..200)));
        let value = Value::new(self.random.random::<u32>().to_string().into(), None);
        let value = self.random.random_bool(0.8).then_some(value);
        self.data.remove(&key);
        self.data.extend(value.clone().map(|value| (key.clone(), value)));
        self.shards.iter_mut().find(|it| it.slots.contains(&slot_of(&key))).unwrap().log.push((key, value));
    }

    /// Splits a shard, or moves, promotes, compacts or flushes a replica.
    pub fn rearrange(&mut self) {
        let Self { random, shards, .. } = self;
        let shard = shards.choose_mut(random).unwrap();
        let (place, member) = (random.random_range(0..3), MemberId(random.random_range(0..MEMBERS)));
        match random.random_range(0..12) {
            0 if shard.slots.len() > SLOTS / 16 => {
                let middle = shard.slots.start.midpoint(shard.slots.end);
                let upper =
                    Shard { slots: middle..std::mem::replace(&mut shard.slots.end, middle), ..shard.clone() };
                shards.push(upper);
            }
            1 | 2 if shard.replicas.iter().all(|it| it.member != member) => {
                let source = shard.replicas[0].clone();
                shard.replicas[place] = Replica { member, base: source.flushed, ..source };
            }
            3 => shard.replicas.swap(0, place),
            4 => {
                let tables = &mut shard.replicas[place].tables;
                let mut merged = Rows::from_iter(tables.drain(..).flat_map(|(_, rows)| rows));
                merged.retain(|(slot, _), value| shard.slots.contains(slot) && value.is_some());
                tables.push((random.random(), merged));
            }
            _ => {
                let replica = &mut shard.replicas[place];
                let unflushed = std::mem::replace(&mut replica.flushed, shard.log.len());
                replica.tables.push((random.random(), rows(&shard.log[unflushed..])));
            }
        }
    }
}

impl Cluster {
    pub fn new(archive: Archive, seed: u64) -> Self {
        let replicas = (0..3).map(|id| Replica { member: MemberId(id), ..Replica::default() }).collect();
        let state = State {
            random: StdRng::seed_from_u64(seed),
            data: Data::new(),
            history: BTreeMap::new(),
            faults: 0.0,
            clock_behind: Duration::ZERO,
            odd: None,
            spoils_uploads: false,
            cut_off: None,
            pins: BTreeMap::new(),
            began: Instant::now(),
            shards: vec![Shard { slots: 0..SLOTS as u16, log: Vec::new(), replicas }],
        };
        Self { archive, state: Arc::new(Mutex::new(state)) }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    fn fails(&self) -> bool {
        let State { random, faults, .. } = &mut *self.state();
        random.random_bool(*faults)
    }

    fn replica(&self, member: MemberId, slots: &Slots) -> Option<(Shard, Replica)> {
        let shard = self.state().shards.iter().find(|it| it.slots == *slots)?.clone();
        let replica = shard.replicas.iter().find(|it| it.member == member)?.clone();
        Some((shard, replica))
    }

    fn batches(&self, rows: Rows, slots: &Slots) -> Vec<Batch> {
        let mut own = own_rows(rows, slots);
        let size = self.state().random.random_range(1..50);
        std::iter::from_fn(|| next_batch(&mut own.by_ref().take(size))).collect()
    }

    async fn ship(&self, member: MemberId, step: u64, logs: Vec<Shipment>) -> Result<Answer> {
        let (mut packer, mut all) = (Packer::new(&self.archive, Kind::Log, step), Vec::new());
        for Shipment { slots, after, through, .. } in logs {
            let (wanted, mut end, mut chunks) =
                (after.position.index as usize..through as usize, None, Vec::new());
            if let Some((shard, _)) = self.replica(member, &slots).filter(|(_, it)| it.base <= wanted.start) {
                end = Some(position(wanted.end).into());
                for batch in self.batches(rows(&shard.log[wanted]), &slots) {
                    chunks.push(packer.add(batch).await?);
                }
            }
            all.push(Shipped { slots, end, chunks });
        }
        packer.finish().await.map(|()| Answer::Shipped(all))
    }

    fn pin(&self, member: MemberId, id: u64, slots: &Slots) -> Result<Answer> {
        let (shard, mut replica) =
            self.replica(member, slots).ok_or(Error::Cluster("it has moved".into()))?;
        if self.state().odd == Some(member) {
            let mut all = rows(&shard.log);
            spoil(&mut all);
            (replica.tables, replica.flushed) = (vec![(rand::random(), all)], shard.log.len());
        }
        let entry = position(shard.log.len()).into();
        self.state().pins.insert((member, id), (shard, replica));
        Ok(Answer::Pinned { entry, millis: 0 })
    }

    /// No write comes between two pins here.
    fn unpin(&self, member: MemberId, pinned: Pinned) -> (Shard, Replica, Digest) {
        let (shard, replica) = self.state().pins.remove(&(member, pinned.id)).unwrap();
        let tables = replica.tables.iter().flat_map(|(_, rows)| rows.clone());
        let (merged, mut digest) = (tables.chain(rows(&shard.log[replica.flushed..])), Digest::new(0));
        own_rows(merged.collect(), &shard.slots).for_each(|(slot, row)| digest.add(slot, &row));
        (shard, replica, digest)
    }

    async fn upload(&self, member: MemberId, pinned: Pinned, order: Upload) -> Result<Answer> {
        let (shard, replica, digest) = self.unpin(member, pinned);
        let delay = Duration::from_millis(self.state().random.random_range(0..1500));
        sleep(delay).await;
        let mut draft = Draft::begin(self.archive.clone(), order, digest).await?;
        let is_new = draft.list(replica.tables.iter().map(|it| Some(it.0)).chain([None]));
        let tables = replica.tables.into_iter().map(|it| it.1).chain([rows(&shard.log[replica.flushed..])]);
        for (table, mut rows) in Vec::from_iter(tables.enumerate().filter(|(table, _)| is_new[*table])) {
            if self.state().spoils_uploads {
                spoil(&mut rows);
            }
            for batch in self.batches(rows, &shard.slots) {
                draft.add(table, batch).await?;
            }
        }
        draft.finish(member, position(shard.log.len())).await.map(Answer::Uploaded)
    }
}

impl Replicas for Cluster {
    async fn snapshot_for_backup(
        &self,
        _: impl Fn(MemberId) -> Keep + Send + Sync,
    ) -> (Logs, Option<Snapshot>) {
        let (is_void, mut state) = (self.fails(), self.state());
        let (mut logs, mut shards) = (Logs::default(), Vec::new());
        for (shard, Shard { slots, log, replicas }) in (0..).map(ShardId).zip(&state.shards) {
            let (primary, entry) = (replicas[0].member, position(log.len()).into());
            shards.push(ShardSnapshot {
                primary,
                shard,
                slots: slots.clone(),
                entry,
                time: Default::default(),
            });
            for Replica { member, base, .. } in replicas {
                logs.by_member.entry(*member).or_default().push(KeptLog {
                    shard,
                    slots: slots.clone(),
                    base: *base as u64,
                    committed: log.len() as u64,
                    has_sound_files: true,
                    leads: *member == primary,
                });
            }
        }
        shards.sort_by_key(|it| it.slots.start);
        let (at, data) = (state.now(), state.data.clone());
        state.history.insert(at, data);
        (logs, (!is_void).then(|| Snapshot { at, shards, connections: Vec::new() }))
    }

    async fn call_while_alive(&self, member: MemberId, ask: Ask, _: Duration) -> Result<Answer> {
        let answer = match ask {
            Ask::Pin(pin) => self.pin(member, pin.id, &pin.slots),
            Ask::Digest(pinned, _) => Ok(Answer::Digest(self.unpin(member, pinned).2)),
            _ if self.state().cut_off == Some(member) => Err(Error::Store("it is read-only".into())),
            Ask::Ship { step, logs, .. } => self.ship(member, step, logs).await,
            Ask::UploadPinned(pinned, order) => self.upload(member, pinned, order).await,
            other => panic!("{other:?}"),
        };
        if self.fails() { Err(Error::Cluster("no answer".into())) } else { answer }
    }
}
