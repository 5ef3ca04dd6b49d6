//! Fetches the shard map for all threads, off their paths, and never in a storm.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::{Duration, Instant};

use crate::Dialler;
use crate::routes::SlotMap;

const MIN_PAUSE: Duration = Duration::from_millis(40);
const MAX_PAUSE: Duration = Duration::from_millis(200);

pub(super) struct MapWatch {
    dialler: Dialler,
    map: Mutex<Arc<SlotMap>>,
    version: AtomicU64,
    wanted: SyncSender<()>,
}

impl MapWatch {
    /// Its thread ends when it is dropped.
    pub fn start(dialler: Dialler, unasked_after: Duration) -> anyhow::Result<Arc<Self>> {
        let map = Mutex::new(Arc::new(SlotMap::first(&dialler)?));
        let (wanted, requests) = mpsc::sync_channel(1);
        let watch = Arc::new(Self { dialler, map, version: AtomicU64::new(0), wanted });
        let weak = Arc::downgrade(&watch);
        thread::Builder::new()
            .name("bench-map".into())
            .spawn(move || fetch_on_request(&weak, &requests, unasked_after))?;
        Ok(watch)
    }

    pub fn dialler(&self) -> &Dialler {
        &self.dialler
    }

    pub fn version(&self) -> u64 {
        self.version.load(Ordering::Acquire)
    }

    pub fn latest(&self) -> (u64, Arc<SlotMap>) {
        (self.version(), self.map.lock().unwrap().clone())
    }

    pub fn refresh(&self) {
        // A full channel means that a fetch is already wanted.
        let _ = self.wanted.try_send(());
    }
}

fn fetch_on_request(watch: &Weak<MapWatch>, requests: &Receiver<()>, unasked_after: Duration) {
    while requests.recv_timeout(unasked_after) != Err(RecvTimeoutError::Disconnected)
        && let Some(watch) = watch.upgrade()
    {
        let started = Instant::now();
        if let Ok(map) = watch.latest().1.newer(&watch.dialler) {
            *watch.map.lock().unwrap() = Arc::new(map);
            watch.version.fetch_add(1, Ordering::Release);
        }
        // A larger map costs more, so it is fetched less often.
        thread::sleep((started.elapsed() * 4).clamp(MIN_PAUSE, MAX_PAUSE));
    }
}
