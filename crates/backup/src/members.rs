//! Calls to a cluster's members, and the two that go to all of them: a look at their logs, and a consistent snapshot.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ebb_net::{Channel, Endpoint, FrameReader, FrameWriter, Stream};
use ebb_protocol::backup::{Hold, KeptLog, ShardSnapshot, SnapshotTaker, cover_all};
use ebb_protocol::{MemberId, ShardId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use jiff::{SignedDuration, Timestamp};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::clocks;
use crate::error::{Error, Result};
use crate::wire::{Answer, Ask, Keep};

const ANSWER_WITHIN: Duration = Duration::from_millis(1500);
/// For members that lead nothing, once the primaries have answered.
const GRACE: Duration = Duration::from_millis(10);
/// A hold may last a few times as long as the look before it took, within these bounds.
const HOLD_LIMITS: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(500));
/// After each hold, so that a distant primary can't stall the others for more than a tenth of the time.
const REST_IN_HOLDS: u32 = 9;
const SNAPSHOT_ATTEMPTS: u32 = 4;
/// A void snapshot is most often due to changes of primary. In a lull, those under way are over by then.
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// What a backup asks of a cluster.
pub trait Replicas: Clone + Send + Sync + 'static {
    fn snapshot_for_backup(
        &self,
        keep: impl Fn(MemberId) -> Keep + Send + Sync,
    ) -> impl Future<Output = (Logs, Option<Snapshot>)> + Send;

    /// For long work. It is given up as soon as the member stops answering on another connection.
    fn call_while_alive(
        &self,
        member: MemberId,
        ask: Ask,
        patience: Duration,
    ) -> impl Future<Output = Result<Answer>> + Send;
}

#[derive(Clone)]
pub struct Members {
    endpoint: Endpoint,
    known: Arc<Mutex<BTreeMap<MemberId, Known>>>,
    rests_until: watch::Sender<Instant>,
    /// How far the members' clocks were ahead of this one at the last snapshot.
    ahead: watch::Sender<SignedDuration>,
    /// Whether the coordinators should be asked for one.
    pub wants_lull: watch::Sender<bool>,
}

struct Known {
    address: SocketAddr,
    idle: Vec<Connection>,
    /// From its last answer, unless a call has failed since.
    logs: Vec<KeptLog>,
}

pub struct Connection {
    member: MemberId,
    reader: FrameReader<Stream>,
    writer: FrameWriter<Stream>,
}

#[derive(Default)]
pub struct Logs {
    pub by_member: BTreeMap<MemberId, Vec<KeptLog>>,
    /// Each with what it had at the look before, if it is only slow.
    pub silent: Vec<(MemberId, Vec<KeptLog>)>,
    /// How long it took to hear of a primary for every slot.
    pub led_after: Option<Duration>,
}

pub struct Snapshot {
    pub at: Timestamp,
    pub shards: Vec<ShardSnapshot>,
    /// The connections on which the snapshot was confirmed.
    pub connections: Vec<Connection>,
}

impl Logs {
    pub fn why_no_snapshot(&self) -> Error {
        match (self.led_after, self.silent.first()) {
            (None, Some((member, _))) => {
                at(*member, "it doesn't answer the operator, and some shard has no primary that does")
            }
            (None, None) => Error::Cluster("some shard takes no writes".into()),
            (Some(_), _) => {
                Error::Cluster("the primaries are changing, or are slow to answer the operator".into())
            }
        }
    }

    /// Slow members' too.
    pub fn by_shard(&self) -> BTreeMap<ShardId, Vec<(MemberId, &KeptLog)>> {
        let slow = self.silent.iter().flat_map(|(member, logs)| logs.iter().map(|log| (*member, log)));
        let mut all = BTreeMap::<_, Vec<_>>::new();
        self.all()
            .chain(slow)
            .for_each(|(member, log)| all.entry(log.shard).or_default().push((member, log)));
        all
    }

    pub fn all(&self) -> impl Iterator<Item = (MemberId, &KeptLog)> {
        self.by_member.iter().flat_map(|(member, logs)| logs.iter().map(|log| (*member, log)))
    }
}

impl Connection {
    pub async fn call(&mut self, ask: &Ask) -> Result<Answer> {
        let member = self.member;
        self.writer.send(ask).await.map_err(|error| at(member, error))?;
        self.reader.next::<Result<Answer>>().await.map_err(|error| at(member, error))?.map_err(|error| {
            match error {
                Error::Cluster(why) => at(member, why),
                Error::Store(why) => Error::Store(format!("member {member}: {why}")),
                error => error,
            }
        })
    }
}

fn at(member: MemberId, error: impl std::fmt::Display) -> Error {
    Error::Cluster(format!("member {member}: {error}"))
}

impl Members {
    pub fn new(endpoint: Endpoint) -> Self {
        Self {
            endpoint,
            known: Arc::default(),
            rests_until: watch::Sender::new(Instant::now()),
            ahead: watch::Sender::default(),
            wants_lull: watch::Sender::default(),
        }
    }

    /// By the clocks that date snapshots.
    pub fn now(&self) -> Timestamp {
        Timestamp::now() + *self.ahead.borrow()
    }

    fn known(&self) -> MutexGuard<'_, BTreeMap<MemberId, Known>> {
        self.known.lock().expect("a panic ends the process")
    }

    pub fn set_addresses(&self, addresses: &BTreeMap<MemberId, SocketAddr>) {
        let mut known = self.known();
        known.retain(|member, it| addresses.get(member) == Some(&it.address));
        for (&member, &address) in addresses {
            known.entry(member).or_insert(Known { address, idle: Vec::new(), logs: Vec::new() });
        }
    }

    async fn start_call(&self, member: MemberId, ask: &Ask) -> Result<(Connection, Answer)> {
        let found = self.known().get_mut(&member).map(|it| (it.address, it.idle.pop()));
        let mut connection = match found.ok_or_else(|| at(member, "its address is unknown"))? {
            (_, Some(idle)) => idle,
            (address, None) => {
                let dialled = self.endpoint.dial(member, address, Channel::Backup).await;
                let (reader, writer) =
                    self.endpoint.framed(member, dialled.map_err(|error| at(member, error))?.1);
                Connection { member, reader, writer }
            }
        };
        let answer = connection.call(ask).await;
        if let (Err(_), Some(known)) = (&answer, self.known().get_mut(&member)) {
            known.idle.clear();
        }
        Ok((connection, answer?))
    }

    fn put_back(&self, connection: Connection) {
        if let Some(known) = self.known().get_mut(&connection.member) {
            known.idle.push(connection);
        }
    }

    async fn call(&self, member: MemberId, ask: Ask, patience: Duration) -> Result<Answer> {
        let call = timeout(patience, self.start_call(member, &ask)).await;
        let (connection, answer) = call.map_err(|_| at(member, "it did not answer in time"))??;
        self.put_back(connection);
        Ok(answer)
    }

    /// The calls go on if the stream is dropped, so that their connections can be used again.
    fn call_all(
        &self,
        ask: impl Fn(MemberId) -> Ask,
    ) -> FuturesUnordered<tokio::task::JoinHandle<(MemberId, Result<Answer>)>> {
        let members = Vec::from_iter(self.known().keys().copied());
        let call = |member| {
            let (this, ask) = (self.clone(), ask(member));
            tokio::spawn(async move {
                let answer = this.call(member, ask, ANSWER_WITHIN).await;
                match (&answer, this.known().get_mut(&member)) {
                    (Ok(Answer::Logs(logs)), Some(known)) => known.logs.clone_from(logs),
                    (Err(_), Some(known)) => known.logs.clear(),
                    _ => {}
                }
                (member, answer)
            })
        };
        members.into_iter().map(call).collect()
    }

    /// The answers that come in time.
    pub async fn ask_all(&self, ask: Ask) -> Vec<Answer> {
        let answers: Vec<_> = self.call_all(|_| ask.clone()).collect().await;
        answers.into_iter().flatten().filter_map(|(_, answer)| answer.ok()).collect()
    }

    async fn logs(&self, keep: impl Fn(MemberId) -> Option<Keep>) -> Logs {
        let (began, mut answers) = (Instant::now(), self.call_all(|member| Ask::Logs(keep(member))));
        let mut deadline = began + ANSWER_WITHIN;
        let (mut logs, mut led) = (Logs::default(), Vec::new());
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            let Ok((member, Ok(Answer::Logs(own)))) = answer else { continue };
            led.extend(own.iter().filter(|log| log.leads).map(|log| log.slots.clone()));
            logs.by_member.insert(member, own);
            if logs.led_after.is_none() && cover_all(&led) {
                logs.led_after = Some(began.elapsed());
                deadline = deadline.min(Instant::now() + began.elapsed() + GRACE);
            }
        }
        let known = self.known();
        let silent = known.iter().filter(|(member, _)| !logs.by_member.contains_key(member));
        Logs { silent: silent.map(|(member, it)| (*member, it.logs.clone())).collect(), ..logs }
    }

    /// The date of an instant at which this machine's clock showed `own`.
    async fn date(&self, own: Timestamp, instant: Instant) -> Timestamp {
        let (asked, mut answers) = (instant.elapsed(), self.call_all(|_| Ask::Clock));
        let (half, mut readings, mut agreeing) = (answers.len() / 2, Vec::new(), 0);
        while agreeing <= half
            && let Some(answer) = answers.next().await
        {
            let Ok((_, Ok(Answer::Clock(unix)))) = answer else { continue };
            let Ok(shown) = Timestamp::UNIX_EPOCH.checked_add(unix) else { continue };
            let reading = shown - instant.elapsed()..=shown - asked;
            agreeing += usize::from(clocks::agrees(&reading, own));
            readings.push(reading);
        }
        let date = if readings.len() > half { clocks::agreed(own, &readings) } else { own };
        self.ahead.send_replace(date.duration_since(own));
        date
    }

    /// Nobody is held unless every primary has just answered, so a member that hangs doesn't stall the others.
    pub(crate) async fn look_and_snapshot(
        &self,
        keep: impl Fn(MemberId) -> Option<Keep>,
        is_for_export: bool,
    ) -> (Logs, Option<Snapshot>) {
        let mut attempt = 1;
        loop {
            let rested = *self.rests_until.borrow();
            sleep_until(rested).await;
            if attempt > 1 {
                self.wants_lull.send_replace(true);
                sleep(RETRY_AFTER * (attempt - 1)).await;
            }
            let logs = self.logs(&keep).await;
            let mut snapshot = self.snapshot(&logs, is_for_export).await;
            if let Some(snapshot) = snapshot.as_mut().filter(|_| !is_for_export) {
                snapshot.connections.drain(..).for_each(|connection| self.put_back(connection));
            }
            if snapshot.is_some() || attempt == SNAPSHOT_ATTEMPTS {
                self.wants_lull.send_if_modified(std::mem::take);
                return (logs, snapshot);
            }
            attempt += 1;
        }
    }

    /// Each of its connections then answers [`Ask::Rows`].
    pub async fn snapshot_for_export(&self) -> Option<Snapshot> {
        let mut snapshot = self.look_and_snapshot(|_| None, true).await.1?;
        // A member whose hold came late may have taken a shard over, and would give its keys a second time.
        snapshot.connections.retain(|it| snapshot.shards.iter().any(|shard| shard.primary == it.member));
        Some(snapshot)
    }

    async fn snapshot(&self, logs: &Logs, is_for_export: bool) -> Option<Snapshot> {
        let limit =
            (4 * logs.led_after.filter(|it| *it < HOLD_LIMITS.1)?).clamp(HOLD_LIMITS.0, HOLD_LIMITS.1);
        let (began, hold) =
            (Instant::now(), Ask::Hold(Hold { snapshot: rand::random(), limit, is_for_export }));
        let mut holding = FuturesUnordered::new();
        logs.by_member.keys().for_each(|member| holding.push(self.start_call(*member, &hold)));
        let release =
            |mut connection: Connection| async move { (connection.call(&Ask::Release).await, connection) };
        // These do nothing until they are polled.
        let (mut taker, mut releasing) = (SnapshotTaker::default(), FuturesUnordered::new());
        while !taker.is_released() {
            let held = timeout_at(began + limit, holding.next()).await;
            self.rests_until.send_replace(Instant::now() + REST_IN_HOLDS * began.elapsed().min(limit));
            if let Ok((connection, Answer::Held(slots))) = held.ok()?? {
                taker.held(connection.member, slots);
                releasing.push(release(connection));
            }
        }
        let (own, instant, mut connections) = (Timestamp::now(), Instant::now(), Vec::new());
        tracing::debug!("all shards were held after {:?}", began.elapsed());
        let confirm = async {
            loop {
                tokio::select! {
                    Some(late) = holding.next() => releasing.extend(late.map(|(connection, _)| release(connection))),
                    answer = releasing.next() => if let (Ok(Answer::Confirmed(shards)), connection) = answer? {
                        connections.push(connection);
                        if let Some(shards) = taker.confirmed(shards) {
                            return Some(shards);
                        }
                    },
                }
            }
        };
        let shards = timeout(ANSWER_WITHIN, confirm).await.ok()??;
        let at = if is_for_export { own } else { self.date(own, instant).await };
        Some(Snapshot { at, shards, connections })
    }
}

impl Replicas for Members {
    async fn snapshot_for_backup(
        &self,
        keep: impl Fn(MemberId) -> Keep + Send + Sync,
    ) -> (Logs, Option<Snapshot>) {
        self.look_and_snapshot(|member| Some(keep(member)), false).await
    }

    async fn call_while_alive(&self, member: MemberId, ask: Ask, patience: Duration) -> Result<Answer> {
        let silence = async {
            loop {
                sleep(ANSWER_WITHIN).await;
                self.call(member, Ask::Ping, 2 * ANSWER_WITHIN).await?;
            }
        };
        tokio::select! {
            answer = self.call(member, ask, patience) => answer,
            error = silence => error,
        }
    }
}
