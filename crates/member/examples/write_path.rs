//! What a write costs in the cores and the store, with deduplication records and without: a gateway and three replicas
//! in one thread, with every message encoded but no socket.
//!
//! `cargo run --release -p ebb-member --example write_path -- /dev/shm`

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use ebb_gateway::forward::{ClientId, Forwarder, Reply, Shell, Submission, Tag};
use ebb_gateway::wire::Forward;
use ebb_member::core::{Core, Identity, Outputs};
use ebb_net::frame;
use ebb_protocol::control::{Order, Report, ShardNews};
use ebb_protocol::format::Features;
use ebb_protocol::map::{ActiveEpoch, Epoch, Forced, MapUpdate, Peer, Proposal, Replica, ShardRecord};
use ebb_protocol::operation::Session;
use ebb_protocol::slots::slot_of;
use ebb_protocol::store::Store;
use ebb_protocol::{BootId, ClusterId, MemberId, ShardId};
use ebb_replication::Output;
use ebb_resp::Request;
use ebb_storage::{DiskStore, Options};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WRITES: u64 = 500_000;
const CLIENTS: u64 = 512;
const VALUE_BYTES: usize = 192;
const KEYS: f64 = 1e8;
/// The primary leads a sixteenth of them, as in a cluster of 16 members.
const SHARDS: u32 = 256;
const LED_SLOTS: u16 = 1024;
const PRIMARY: MemberId = MemberId(0);
const BOOT: BootId = BootId(1);

struct Cluster {
    members: Vec<Core<DiskStore, Request>>,
    keeps_dedup_records: bool,
    idle_clients: Vec<ClientId>,
    answered: u64,
    buffer: Vec<u8>,
    replicated_bytes: usize,
}

impl Cluster {
    fn carry<T: DeserializeOwned>(&mut self, message: &impl Serialize) -> T {
        self.buffer.clear();
        frame::encode(message, &mut self.buffer).unwrap();
        frame::decode(&self.buffer).unwrap().unwrap().0
    }

    /// Returns whether anything happened.
    fn step(&mut self, now: Duration, gateway: &mut Forwarder<Request>, records: &mut [ShardRecord]) -> bool {
        let (mut outputs, mut was_busy) = (Outputs::default(), false);
        for from in 0..3 {
            self.members[from].set_time(now);
            self.members[from].flush(&mut outputs);
            was_busy |= !outputs.answers.is_empty() || !outputs.others.is_empty();
            outputs.answers.drain(..).for_each(|(_, answer)| gateway.receive(PRIMARY, self.carry(&answer)));
            for output in outputs.others.drain(..) {
                match output {
                    Output::Send(to, message) => {
                        let message = self.carry(&message);
                        self.replicated_bytes += if to.0 == 1 { self.buffer.len() } else { 0 };
                        self.members[to.0 as usize].receive(MemberId(from as u32), BOOT, message);
                    }
                    Output::Report(Report::Shard {
                        shard,
                        news: ShardNews::Prepared { activation, .. },
                        ..
                    }) => {
                        let record = &mut records[usize::from(shard.0)];
                        if let Some(Proposal { epoch, .. }) = record.proposed.take() {
                            record.active = Some(ActiveEpoch { epoch, activation });
                            self.publish(vec![record.clone()]);
                        }
                    }
                    _ => {}
                }
            }
        }
        was_busy
    }

    fn publish(&mut self, shards: Vec<ShardRecord>) {
        let peer = |id| Peer {
            id: MemberId(id),
            address: None,
            boot: Some(BOOT),
            up: true,
            leaving: false,
            weighs_in: None,
            given_up: false,
        };
        let map = MapUpdate {
            sharding: ebb_protocol::sharding::Sharding::even(SHARDS as usize),
            peers: (0..3).map(peer).collect(),
            shards,
            ..MapUpdate::default()
        };
        self.members.iter_mut().for_each(|member| member.obey(Order::Map(map.clone())));
    }
}

impl Shell<Request> for Cluster {
    fn primary(&self, _: u16) -> Option<MemberId> {
        Some(PRIMARY)
    }

    fn dial(&mut self, _: MemberId) {}

    fn hang_up(&mut self, _: MemberId) {}

    fn send(&mut self, _: MemberId, forward: &Forward<&Request>) {
        let mut forward: Forward<Request> = self.carry(forward);
        if !self.keeps_dedup_records {
            (forward.stamp.turn, forward.stamp.after) = (None, 0);
        }
        self.members[0].take(0, forward);
    }

    fn reply(&mut self, client: ClientId, _: Tag, reply: Reply) {
        assert!(matches!(reply, Reply::Done(_)), "{reply:?}");
        self.idle_clients.push(client);
        self.answered += 1;
    }
}

/// Skewed about as Zipf's law is, with new and incompressible values.
fn writes() -> Vec<Request> {
    let mut random = SmallRng::seed_from_u64(1);
    let draw = || {
        let key = Bytes::from(format!("key:{:012}", KEYS.powf(random.random()) as u64));
        let is_led = slot_of(&key) < LED_SLOTS;
        is_led.then(|| Request::set(key, Vec::from(random.random::<[u8; VALUE_BYTES]>()).into()))
    };
    std::iter::repeat_with(draw).flatten().take(WRITES as usize).collect()
}

/// The process's time on processors, and the bytes that it has written to files.
fn usage() -> (f64, f64) {
    let process = procfs::process::Process::myself().unwrap();
    let (stat, io) = (process.stat().unwrap(), process.io().unwrap());
    ((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64, io.wchar as f64)
}

fn run(folder: &Path, keeps_dedup_records: bool) {
    let home = tempfile::tempdir_in(folder).unwrap();
    let (waker, wakes) = mpsc::channel();
    let open = |id: u32| {
        let (member, waker) = (MemberId(id), waker.clone());
        let options = Options {
            dir: home.path().join(format!("data-{id}")),
            origin: Default::default(),
            high_water_dir: home.path().join(format!("marks-{id}")),
            cluster: ClusterId(1),
            member,
            boot: BOOT,
            features: Default::default(),
            cache_bytes: 64 << 20,
            wake: Arc::new(move || waker.send(()).unwrap_or_default()),
        };
        let identity =
            Identity { member, boot: BOOT, address: ([127, 0, 0, 1], 1).into(), config: Default::default() };
        Core::new(identity, DiskStore::open(options).unwrap(), Features::default())
    };
    let members: Vec<_> = (0..3).map(open).collect();
    let replica = |(id, core): (u32, &Core<DiskStore, Request>)| Replica {
        member: MemberId(id),
        boot: BOOT,
        disk: core.store().disk_id(),
        full: true,
    };
    let epoch = Epoch { number: 1, primary: PRIMARY, replicas: (0..).zip(&members).map(replica).collect() };
    let proposed = Some(Proposal { epoch, forced: Forced::No });
    let record = |id| ShardRecord { id: ShardId(id), proposed: proposed.clone(), ..ShardRecord::default() };
    let mut records: Vec<_> = (0..SHARDS as u16 / 16).map(record).collect();
    let idle_clients = (0..CLIENTS).collect();
    let mut cluster = Cluster {
        members,
        keeps_dedup_records,
        idle_clients,
        answered: 0,
        buffer: Vec::new(),
        replicated_bytes: 0,
    };
    cluster.publish(records.clone());

    let mut gateway = Forwarder::new(Session { generation: 1_800_000_000, id: rand::random() });
    gateway.link_opened(PRIMARY);
    let (mut writes, mut burst) = (writes().into_iter(), Vec::new());
    let (before, start) = (usage(), Instant::now());
    while cluster.answered < WRITES {
        let since = start.elapsed();
        gateway.set_time(since);
        for (client, operation) in cluster.idle_clients.drain(..).zip(&mut writes) {
            burst.push(Submission::new(0, operation, since));
            gateway.submit(client, &mut burst);
        }
        gateway.flush(&mut cluster);
        if !cluster.step(start.elapsed(), &mut gateway, &mut records) && cluster.idle_clients.is_empty() {
            let _ = wakes.recv_timeout(Duration::from_millis(10));
            wakes.try_iter().for_each(drop);
        }
    }
    let (after, writes) = (usage(), WRITES as f64);
    println!(
        "receipts {keeps_dedup_records:5}: {:.2} µs, {:.1} B to a follower, {:.1} B to each replica's files, {:.0} writes/s",
        (after.0 - before.0) * 1e6 / writes,
        cluster.replicated_bytes as f64 / writes,
        (after.1 - before.1) / 3.0 / writes,
        writes / start.elapsed().as_secs_f64()
    );
}

fn main() {
    let folder = std::env::args().nth(1).map_or_else(std::env::temp_dir, Into::into);
    (0..10).for_each(|round| run(&folder, round % 2 == 1));
}
