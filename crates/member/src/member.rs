//! The state that a member's tasks share, and the pump that carries out what its core decides.

use std::cell::{RefCell, RefMut};
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::SystemTime;

use ebb_coordinator::ControlPlane;
use ebb_gateway::wire::Verdict;
use ebb_net::{Endpoint, Stopwatch};
use ebb_protocol::format::Features;
use ebb_protocol::launch::MemberLaunch;
use ebb_protocol::{BootId, Time};
use ebb_replication::{MachineClock, Output};
use ebb_storage::DiskStore;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};
use tracing::debug;

use crate::backup::Backups;
use crate::batching::Batching;
use crate::copies::Copies;
use crate::core::{Identity, Notes, Outputs};
use crate::gateways::Gateways;
use crate::map_feed::MapFeed;
use crate::metrics::DiskMeter;
use crate::note;
use crate::peers::Peers;
use crate::space::Space;
use crate::turns::TURN;

pub type Core = crate::core::Core<DiskStore, ebb_resp::Request>;

pub struct Member {
    pub launch: MemberLaunch,
    pub endpoint: Endpoint,
    pub control: ControlPlane,
    pub node: RefCell<Core>,
    pub gateways: Gateways,
    pub peers: Peers,
    pub copies: Copies,
    pub backups: Backups,
    pub space: Arc<Space>,
    pub meter: DiskMeter,
    pub map_feed: MapFeed,
    wake: Arc<Notify>,
    started: Stopwatch,
    kernel_boot: u64,
}

impl Member {
    pub fn new(
        launch: MemberLaunch,
        boot: BootId,
        store: DiskStore,
        control: ControlPlane,
        wake: Arc<Notify>,
    ) -> Self {
        let identity =
            Identity { member: launch.member, boot, address: launch.address, config: launch.config };
        let mut core = Core::new(identity, store, Features::of_process().clone());
        core.recall(Notes {
            commits: note::CommitsNote::open(&launch.high_water_dir).read(),
            neighbours_commits: note::neighbours_commits(&launch).read(),
            map_version: note::map_version(&launch).read(),
        });
        let saved_pace = note::pace(&launch);
        *core.pace() = saved_pace.read();
        Self {
            endpoint: control.endpoint().clone(),
            control,
            map_feed: MapFeed::default(),
            node: RefCell::new(core),
            gateways: Gateways::default(),
            peers: Peers::default(),
            copies: Copies::new(saved_pace),
            backups: Backups::default(),
            space: Space::new(&launch),
            meter: DiskMeter::default(),
            wake,
            started: Stopwatch::start(),
            // Without it, each start counts as one of the machine.
            kernel_boot: procfs::sys::kernel::random::boot_id()
                .map_or(boot.0, |id| xxhash_rust::xxh3::xxh3_64(id.as_bytes())),
            launch,
        }
    }

    pub fn now(&self) -> Time {
        self.started.elapsed()
    }

    /// `now` has just been read.
    pub fn machine_clock(&self, now: Time) -> MachineClock {
        let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        MachineClock { kernel_boot: self.kernel_boot, uptime: self.started.started_at() + now, unix }
    }

    /// The core, for a call whose results the pump is to carry out.
    pub fn feed(&self) -> RefMut<'_, Core> {
        self.wake.notify_one();
        let mut node = self.node.borrow_mut();
        node.set_time(self.now());
        node
    }

    pub async fn pump(self: Rc<Self>, batching: Arc<Batching>) -> Infallible {
        let (mut outputs, mut commits) =
            (Outputs::default(), note::CommitsNote::open(&self.launch.high_water_dir));
        let (mut timer, mut due) = (pin!(sleep(Time::ZERO)), Some(Time::ZERO));
        loop {
            tokio::select! {
                biased;
                () = &mut timer, if due.is_some() => {}
                () = self.wake.notified() => {}
            };
            let (now, instant) = (self.now(), Instant::now());
            let has_time = || self.now() < now + TURN;
            {
                let mut node = self.node.borrow_mut();
                node.set_time(now);
                node.flush_while(&mut outputs, has_time);
                node.commits().take_unsaved().into_iter().for_each(|known| commits.write(known));
                self.map_feed.follow(node.routing());
                if std::mem::replace(&mut due, node.flush_due()) != due
                    && let Some(due) = due
                {
                    timer.as_mut().reset(instant + due.saturating_sub(now));
                }
                let finished_sync = batching.note_batch(instant.into_std(), &mut node);
                finished_sync.into_iter().for_each(|took| self.meter.note_sync(took));
            }
            self.gateways.note_flush();
            // Links write in the order of waking. So a neighbour is told of a commit before a client is.
            outputs.others.drain(..).for_each(|output| self.carry_out(output));
            outputs.answers.drain(..).for_each(|(link, answer)| self.gateways.answer(link, &answer));
            outputs.others.shrink_to(ebb_replication::KEPT_OUTPUTS);
            if !has_time() {
                // A sync has probably ended meanwhile, and the next round would follow ahead of heartbeats.
                yield_now().await;
            }
        }
    }

    fn carry_out(self: &Rc<Self>, output: Output<Verdict>) {
        match output {
            Output::Reply(..) => unreachable!("the core makes answers of them"),
            Output::Send(to, message) => self.peers.send(self, to, message),
            Output::Report(report) => {
                debug!(?report);
                self.control.report(report);
            }
            Output::StartCopy(request) => self.copies.start(self, request),
            Output::CancelCopy(id) => self.copies.cancel(id),
        }
    }
}
