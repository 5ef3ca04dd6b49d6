//! Has the members upload their logs, each shard's from whichever replica goes on from the archive's end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::backup::{KeptLog, Slots};
use ebb_protocol::{MemberId, ShardId};
use futures::future::join_all;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::error::{Error, Result};
use crate::format::Step;
use crate::members::{Logs, Snapshot};
use crate::wire::{Answer, Ask, Shipment, Shipped};
use crate::{Archive, Replicas};

/// One for each replica that a shard may have moved through, and one for its primary. Those that rule a member out are extra.
const ROUNDS: usize = 4;
/// A member gives up on its store by itself, and its link may be slow.
const PATIENCE: Duration = Duration::from_hours(1);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// The members that can't write to the store, each with why, and with a task that ends once it can.
#[derive(Default)]
pub struct CutOff(BTreeMap<MemberId, (Error, JoinSet<()>)>);

impl CutOff {
    pub fn has(&self, member: MemberId) -> bool {
        self.0.contains_key(&member)
    }

    pub fn cause(&self) -> Option<&Error> {
        self.0.values().next().map(|(error, _)| error)
    }

    fn add(&mut self, archive: &Archive, members: &impl Replicas, member: MemberId, step: u64, error: Error) {
        let (archive, members, mut trials) = (archive.clone(), members.clone(), JoinSet::new());
        trials.spawn(async move {
            while order(&archive, &members, member, step, Vec::new()).await.is_err_and(|it| is_of_store(&it))
            {
                sleep(TRY_AGAIN_AFTER).await;
            }
        });
        self.0.insert(member, (error, trials));
    }
}

fn is_of_store(error: &Error) -> bool {
    !matches!(error, Error::Cluster(_))
}

struct Goal {
    primary: MemberId,
    shard: ShardId,
    slots: Slots,
    through: u64,
}

#[derive(Default)]
pub struct Shortfall {
    /// No member that answered has the entries that come next.
    pub stranded: BTreeSet<ShardId>,
    pub failure: Option<Error>,
}

/// Brings a step up to the consistent snapshot, or without one to what the primaries have committed.
pub async fn ship(
    archive: &Archive,
    members: &impl Replicas,
    step: &mut Step,
    logs: &Logs,
    snapshot: Option<&Snapshot>,
    cut_off: &mut CutOff,
) -> Shortfall {
    cut_off.0.retain(|_, (_, trials)| trials.try_join_next().is_none());
    let (goals, holders) = (goals(logs, snapshot), logs.by_shard());
    let (mut shortfall, mut lacking, mut failed) = (Shortfall::default(), BTreeSet::new(), BTreeSet::new());
    let mut rounds = 0;
    while rounds < ROUNDS {
        let ruled_out = lacking.len() + failed.len();
        let mut orders: BTreeMap<MemberId, Vec<Shipment>> = BTreeMap::new();
        for Goal { primary, shard, slots, through } in &goals {
            let Some(after) = step.ends.of(slots).filter(|end| end.position.index < *through) else {
                continue;
            };
            // Followers have got further since the look, so they can stand in for the primary.
            let is_passed_over = cut_off.has(*primary) || failed.contains(primary);
            let reach = |log: &KeptLog| if is_passed_over { *through } else { log.committed.min(*through) };
            let goes_on =
                |log: &KeptLog| log.slots == *slots && (log.base..reach(log)).contains(&after.position.index);
            let others = holders.get(shard).into_iter().flatten().filter(|(_, log)| goes_on(log));
            let sources = others.map(|(member, log)| (*member, reach(log))).chain([(*primary, *through)]);
            match sources
                .filter(|(member, _)| !lacking.contains(&(*member, slots.start)))
                .max_by_key(|(member, through)| (!cut_off.has(*member) && !failed.contains(member), *through))
            {
                Some((member, _)) if failed.contains(&member) => {}
                Some((member, through)) => {
                    let shipment = Shipment { shard: *shard, slots: slots.clone(), after, through };
                    orders.entry(member).or_default().push(shipment);
                }
                None => _ = shortfall.stranded.insert(*shard),
            }
        }
        let number = step.moment.step;
        let order =
            |(member, logs)| async move { (member, order(archive, members, member, number, logs).await) };
        for (member, answer) in join_all(orders.into_iter().map(order)).await {
            let shipped = answer.unwrap_or_else(|error| {
                failed.insert(member);
                if is_of_store(&error) {
                    cut_off.add(archive, members, member, number, error.clone());
                }
                shortfall.failure = Some(error);
                Vec::new()
            });
            for Shipped { slots, end, chunks } in shipped {
                match end {
                    Some(end) => step.ends.set(slots, end),
                    None => _ = lacking.insert((member, slots.start)),
                }
                step.log.extend(chunks);
            }
        }
        rounds += usize::from(lacking.len() + failed.len() == ruled_out);
    }
    shortfall
}

/// No two of them overlap, though a deposed primary may claim a shard.
fn goals(logs: &Logs, snapshot: Option<&Snapshot>) -> Vec<Goal> {
    let goal =
        |primary, shard, slots: &Slots, through| Goal { primary, shard, slots: slots.clone(), through };
    if let Some(snapshot) = snapshot {
        return snapshot
            .shards
            .iter()
            .map(|it| goal(it.primary, it.shard, &it.slots, it.entry.position.index))
            .collect();
    }
    let led = logs.all().filter(|(_, log)| log.leads);
    let mut goals =
        Vec::from_iter(led.map(|(member, log)| goal(member, log.shard, &log.slots, log.committed)));
    goals.sort_by_key(|it| (it.slots.start, it.slots.end, u64::MAX - it.through));
    goals.dedup_by(|next, kept| next.slots.start < kept.slots.end);
    goals
}

async fn order(
    archive: &Archive,
    members: &impl Replicas,
    member: MemberId,
    step: u64,
    logs: Vec<Shipment>,
) -> Result<Vec<Shipped>> {
    let ask = Ask::Ship { to: archive.url().into(), step, logs };
    let Answer::Shipped(shipped) = members.call_while_alive(member, ask, PATIENCE).await? else {
        return Ok(Vec::new());
    };
    // The member's folder or endpoint may not be this one.
    let chunks = Vec::from_iter(shipped.iter().flat_map(|it| it.chunks.clone()));
    archive.check_presence(&chunks).await.map_err(|error| unshared(member, error))?;
    Ok(shipped)
}

pub fn unshared(member: MemberId, error: Error) -> Error {
    match error {
        Error::Missing(object) => Error::Store(format!(
            "member {member} wrote {object}, which isn't there; every host must reach the same store"
        )),
        error => error,
    }
}
