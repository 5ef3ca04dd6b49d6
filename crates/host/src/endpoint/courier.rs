//! Takes the proxy's requests to their primaries, and keeps at each until its fate is known.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use ebb_protocol::ShardId;
use ebb_protocol::slots::{shard_of, slots_of};
use ebb_resp::{Errand, Fate, Protocol, Receipt, command, moved_to};
use futures::future::join_all;
use rand::seq::IndexedRandom;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::link::Link;
use super::relay::Targets;

const PATIENCE: Duration = Duration::from_secs(30);
/// Longer than a member holds a request, so that silence means that it is frozen or cut off.
const ATTEMPT: Duration = Duration::from_secs(4);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const NO_ANSWER: &[u8] = b"-CLUSTERDOWN no primary has taken this request in 30 s; see `ebb status`\r\n";
const UNKNOWN_FATE: &[u8] =
    b"-UNCERTAIN the write may or may not take effect, and its shard cannot say; see `ebb status`\r\n";

/// One for each cluster, shared by all its proxied clients.
pub(super) struct Courier {
    password: String,
    targets: watch::Receiver<Targets>,
    state: Mutex<State>,
}

struct State {
    shards: Vec<Shard>,
    links: BTreeMap<(SocketAddr, Protocol), Link>,
    last_number: i64,
}

#[derive(Clone, Default)]
struct Shard {
    /// Learned from `MOVED`.
    primary: Option<SocketAddr>,
    lanes: u32,
    free_lanes: Vec<u32>,
}

impl Courier {
    pub fn new(password: String, shard_count: usize, targets: watch::Receiver<Targets>) -> Self {
        // The clock puts this process's numbers above those in an earlier one's receipts.
        let last_number = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64;
        let state =
            State { shards: vec![Shard::default(); shard_count], links: BTreeMap::new(), last_number };
        Self { password, targets, state: Mutex::new(state) }
    }

    pub fn password(&self) -> &str {
        &self.password
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }

    /// Returns the encoded reply for the client.
    pub async fn run(&self, errand: Errand) -> Bytes {
        if errand.counts_keys {
            return self.count_keys(&errand).await;
        }
        let shard = shard_of(errand.slot, self.state().shards.len());
        let deadline = Instant::now() + PATIENCE;
        if !errand.may_write {
            return self.insist(shard, &errand, deadline).await.0;
        }
        let receipt = self.state().issue_receipt(shard);
        let commands = [receipt.to_command(), errand.commands.clone()].concat().into();
        let errand = Errand { commands, count: errand.count + 1, ..errand };
        let (reply, is_in_doubt) = self.insist(shard, &errand, deadline).await;
        let mut fate = Fate::of(&reply);
        if fate == Fate::Refused && is_in_doubt {
            // An earlier copy may have run, or may still be on its way.
            let void = Errand { commands: receipt.to_void_command(), count: 1, ..errand };
            fate = Fate::of(&self.insist(shard, &void, deadline).await.0);
        }
        let mut state = self.state();
        state.shards[usize::from(shard.0)].free_lanes.push(receipt.lane);
        match fate {
            Fate::Ran(reply) => reply,
            Fate::Voided => reply,
            Fate::Refused if !is_in_doubt => reply,
            Fate::Refused => Bytes::from_static(UNKNOWN_FATE),
            Fate::Overtaken(last) => {
                state.last_number = state.last_number.max(last);
                Bytes::from_static(UNKNOWN_FATE)
            }
        }
    }

    /// Returns the last reply, and whether an earlier attempt may have run.
    async fn insist(&self, shard: ShardId, errand: &Errand, deadline: Instant) -> (Bytes, bool) {
        let shard = usize::from(shard.0);
        let (mut is_in_doubt, mut was_moved) = (false, false);
        while Instant::now() < deadline {
            let known = self.state().shards[shard].primary;
            let to = known.or_else(|| self.any_member());
            let mut primary = None;
            match self.attempt(to, errand).await {
                Ok(reply) if reply.starts_with(b"-MOVED") => primary = moved_to(&reply),
                Ok(reply) if reply.starts_with(b"-TRYAGAIN") || reply.starts_with(b"-CLUSTERDOWN") => {}
                Ok(reply) if reply.starts_with(b"-UNCERTAIN") => is_in_doubt = true,
                Ok(reply) => {
                    self.state().shards[shard].primary = to;
                    return (reply, is_in_doubt);
                }
                Err(error) => is_in_doubt |= error.kind() != io::ErrorKind::NotConnected,
            }
            self.state().shards[shard].primary = primary;
            if std::mem::replace(&mut was_moved, primary.is_some()) || primary.is_none() {
                sleep(RETRY_PAUSE).await;
            }
        }
        (Bytes::from_static(NO_ANSWER), is_in_doubt)
    }

    fn any_member(&self) -> Option<SocketAddr> {
        let (targets, random) = (self.targets.borrow(), &mut rand::rng());
        targets.staying.choose(random).or_else(|| targets.others.choose(random)).copied()
    }

    /// `NotConnected` means that nothing was sent.
    async fn attempt(&self, to: Option<SocketAddr>, errand: &Errand) -> io::Result<Bytes> {
        let link = self.link(to.ok_or(io::ErrorKind::NotConnected)?, errand.protocol);
        let reply = timeout(ATTEMPT, link.call(errand.commands.clone(), errand.count)).await;
        reply.inspect_err(|_| link.close())?
    }

    fn link(&self, to: SocketAddr, protocol: Protocol) -> Link {
        let links = &mut self.state().links;
        if let Some(link) = links.get(&(to, protocol)).filter(|link| link.is_open()) {
            return link.clone();
        }
        links.retain(|_, link| link.is_open());
        let version = if protocol == Protocol::Resp3 { "3" } else { "2" };
        let link = Link::open(to, command(&["HELLO", version, "AUTH", "default", &self.password]));
        links.entry((to, protocol)).or_insert(link).clone()
    }

    /// An estimate, in which a member that doesn't answer counts for nothing.
    async fn count_keys(&self, errand: &Errand) -> Bytes {
        let Targets { staying, others } = self.targets.borrow().clone();
        let replies =
            join_all(staying.into_iter().chain(others).map(|to| self.attempt(Some(to), errand))).await;
        let count =
            |reply: Bytes| str::from_utf8(&reply).ok()?.strip_prefix(':')?.trim_end().parse::<u64>().ok();
        format!(":{}\r\n", replies.into_iter().flatten().filter_map(count).sum::<u64>()).into()
    }
}

impl State {
    fn issue_receipt(&mut self, shard: ShardId) -> Receipt {
        let slot = *slots_of(shard, self.shards.len()).start();
        let shard = &mut self.shards[usize::from(shard.0)];
        let lane = shard.free_lanes.pop().unwrap_or_else(|| {
            shard.lanes += 1;
            shard.lanes
        });
        self.last_number = self.last_number.saturating_add(1);
        Receipt { slot, lane, number: self.last_number }
    }
}
