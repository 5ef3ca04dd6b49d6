//! A store with an event loop that does nothing but write to it.

use std::collections::VecDeque;
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use ebb_protocol::log::{Effect, Entry, Position};
use ebb_protocol::store::{Store, SyncId};
use ebb_protocol::{BootId, ClusterId, MemberId, ShardId};
use ebb_storage::{DiskCopy, DiskStore, Export, Import, Options, Unlimited};
use rand::{Rng, RngCore};

#[derive(Clone, Copy)]
pub struct Place<'a> {
    pub volumes: &'a Path,
    pub high_water_dir: &'a Path,
}

pub struct Member {
    pub store: DiskStore,
    unsynced: VecDeque<(SyncId, ShardId, u64, Instant)>,
    /// From when each write was due until it was durable.
    pub latencies: Vec<Duration>,
    noise: Bytes,
}

impl Member {
    pub fn open(place: Place, number: usize) -> (Self, mpsc::Receiver<()>) {
        let (waker, wakes) = mpsc::sync_channel(1);
        let options = Options {
            dir: place.volumes.join(number.to_string()),
            origin: Default::default(),
            high_water_dir: place.high_water_dir.join(number.to_string()),
            cluster: ClusterId(1),
            member: MemberId(number as u32),
            boot: BootId(rand::random()),
            features: Default::default(),
            cache_bytes: 64 << 20,
            wake: Arc::new(move || waker.try_send(()).unwrap_or_default()),
        };
        let mut noise = vec![0; 256 << 10];
        rand::rng().fill_bytes(&mut noise);
        let store = DiskStore::open(options).unwrap();
        (Self { store, unsynced: VecDeque::new(), latencies: Vec::new(), noise: noise.into() }, wakes)
    }

    pub fn write(&mut self, shard: ShardId, key: u64, value_bytes: usize, due: Instant) {
        let start = rand::rng().random_range(0..self.noise.len() - value_bytes);
        let value = Some(self.noise.slice(start..start + value_bytes));
        let position = Position { epoch: 1, index: self.store.state(shard).log.last().index + 1 };
        let effects = vec![Effect { key: key_named(key).into(), value: value.map(Into::into) }];
        self.store.hold_log(shard, false);
        self.store.append(shard, &[Entry::new(position, &effects, None)]);
        self.unsynced.push_back((self.store.pending_sync(), shard, position.index, due));
    }

    /// Returns how many writes are still waiting.
    pub fn acknowledge(&mut self) -> usize {
        assert_eq!(self.store.maintain(), []);
        let synced = self.store.synced();
        while let Some((_, shard, index, due)) = self.unsynced.pop_front_if(|write| write.0 <= synced) {
            self.store.commit(shard, index);
            if index % 8 == 0 {
                self.latencies.push(due.elapsed());
            }
        }
        self.unsynced.len()
    }

    /// Writes as fast as the store allows, with at most 2,048 writes waiting.
    pub fn write_all(
        &mut self,
        wakes: &mpsc::Receiver<()>,
        writes: impl Iterator<Item = (ShardId, u64, usize)>,
    ) {
        for (count, (shard, key, value_bytes)) in writes.enumerate() {
            self.write(shard, key, value_bytes, Instant::now());
            while count % 256 == 0 && self.acknowledge() > 2048 - 256 {
                wakes.recv().unwrap();
            }
        }
        while self.acknowledge() > 0 {
            wakes.recv().unwrap();
        }
    }
}

pub fn key_named(key: u64) -> String {
    format!("key:{key:012}")
}

pub fn transfer(export: Export, import: Import) -> DiskCopy {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut sending = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let sender = std::thread::spawn(move || export.send(&mut sending, &mut Unlimited).unwrap());
    let copy = import.receive(&mut listener.accept().unwrap().0, &mut Unlimited).unwrap();
    sender.join().unwrap();
    copy
}
