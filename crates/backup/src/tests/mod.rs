//! Runs the real writer and readers between a model of a cluster and a faulty store, in simulated time.

mod cluster;
mod random;
mod store;
mod stories;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use ebb_protocol::slots::SLOTS;
use jiff::Timestamp;
use rand::prelude::*;
use tokio::time::sleep;

use self::cluster::{Cluster, Data};
use self::store::Faulty;
use crate::wire::Source;
use crate::{Archive, Catalog, Claim, Error, Found, Recipe, Result, Schedule, Wish, Writer};

const STEP: Duration = Duration::from_secs(2);
const KEEP: Duration = Duration::from_secs(60);

struct World {
    cluster: Cluster,
    store: Faulty,
    /// The same store, with no faults.
    archive: Archive,
    writer: Option<Writer<Cluster>>,
    claim: Claim,
    wish: Wish,
    may_prune: bool,
    /// The times that the writer has called restorable.
    claimed: Vec<Timestamp>,
}

impl World {
    fn new(seed: u64) -> Self {
        let faults = Arc::new(Mutex::new((StdRng::seed_from_u64(seed), 0.0)));
        let store = Faulty { sound: Arc::default(), faults, delays: Arc::default() };
        let schedule = Some(Schedule { every: 8 * STEP, keep: KEEP });
        Self {
            cluster: Cluster::new(Archive::over(Arc::new(store.clone())), seed),
            archive: Archive::over(store.sound.clone()),
            store,
            writer: None,
            claim: Claim::default(),
            wish: Wish { spec: String::new(), schedule, request: None },
            may_prune: true,
            claimed: Vec::new(),
        }
    }

    fn fail_store(&self, share: f64) {
        self.store.faults.lock().unwrap().1 = share;
    }

    async fn step(&mut self) -> Result<()> {
        sleep(STEP).await;
        if self.writer.is_none() {
            let archive = Archive::over(Arc::new(self.store.clone()));
            self.writer = Some(Writer::open(archive, self.cluster.clone(), &self.claim, &self.wish).await?);
        }
        let writer = self.writer.as_mut().unwrap();
        let stepped = writer.step(&self.wish, async { self.may_prune }).await.map(drop);
        self.claimed.extend(writer.latest());
        self.writer.take_if(|_| !matches!(stepped, Ok(()) | Err(Error::Store(_))));
        stepped
    }

    /// Writes before each step. Returns the latest time that can be restored.
    async fn run(&mut self, steps: usize) -> Timestamp {
        for _ in 0..steps {
            (0..10).for_each(|_| self.cluster.state().write());
            _ = self.step().await;
        }
        *self.claimed.last().unwrap()
    }

    async fn find(&self, time: Timestamp) -> Result<Option<Found>> {
        Catalog::read(&self.archive).await?.find(Some(time)).await
    }

    async fn restore(&self, step: u64, shards: usize) -> Result<Data> {
        let (source, mut data) =
            (Source { from: String::new(), cluster: self.claim.cluster, step }, Data::new());
        for shard in 0..shards {
            let slots = (shard * SLOTS / shards) as u16..((shard + 1) * SLOTS / shards) as u16;
            let recipe = Recipe::read(self.archive.clone(), source.clone(), vec![slots.clone()]).await?;
            recipe.check(&slots).await?;
            let chunks = recipe.chunks(&slots).await?;
            let mut fetched = recipe.fetch(&chunks);
            for (place, _) in chunks {
                for row in recipe.select(place, fetched.next().await?, &slots) {
                    data.remove(&row.key);
                    data.extend(row.value.map(|value| (row.key, value)));
                }
            }
        }
        Ok(data)
    }

    /// Whether the time just after a consistent snapshot restores its data. Other data always comes with a warning.
    async fn restores(&self, snapshot: Timestamp, shards: usize) -> bool {
        let Ok(Some(found)) = self.find(snapshot + Duration::from_nanos(1)).await else { return false };
        let Ok(data) = self.restore(found.snapshot.step, shards).await else { return false };
        let history = &self.cluster.state().history;
        assert!(
            data == history[&found.snapshot.at],
            "step {} restores other data than it had",
            found.snapshot.step
        );
        assert!(
            data == history[&snapshot] || found.doubt.is_some(),
            "{snapshot} silently gives {}",
            found.snapshot.at
        );
        data == history[&snapshot]
    }
}
