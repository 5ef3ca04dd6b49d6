//! The state that a member's tasks share, and the pump that carries out what the node decides.

use std::cell::{RefCell, RefMut};
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

use ebb_coordinator::ControlPlane;
use ebb_net::Endpoint;
use ebb_protocol::launch::MemberLaunch;
use ebb_protocol::{BootId, Time};
use ebb_replication::{Output, TICK};
use ebb_storage::DiskStore;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tracing::debug;

use crate::cadence::Cadence;
use crate::clients::Clients;
use crate::copies::Copies;
use crate::metrics::DiskMeter;
use crate::parting::Parting;
use crate::peers::Peers;
use crate::space::Space;
use crate::ticker;
use crate::topology::TopologyCache;

pub type Node = ebb_replication::Node<DiskStore, ebb_resp::Request>;

pub struct Member {
    pub launch: MemberLaunch,
    pub boot: BootId,
    pub endpoint: Endpoint,
    pub control: ControlPlane,
    pub node: RefCell<Node>,
    pub clients: Clients,
    pub parting: Parting,
    pub peers: Peers,
    pub copies: Copies,
    pub space: Arc<Space>,
    pub meter: DiskMeter,
    pub topology: TopologyCache,
    wake: Arc<Notify>,
    started: Instant,
}

impl Member {
    pub fn new(
        launch: MemberLaunch,
        boot: BootId,
        store: DiskStore,
        control: ControlPlane,
        wake: Arc<Notify>,
    ) -> Self {
        Self {
            boot,
            endpoint: Endpoint::for_member(&launch, boot),
            control,
            topology: TopologyCache::default(),
            node: RefCell::new(Node::new(launch.member, boot, store, Time::ZERO)),
            clients: Clients::default(),
            parting: Parting::default(),
            peers: Peers::default(),
            copies: Copies::default(),
            space: Space::new(&launch),
            meter: DiskMeter::default(),
            wake,
            started: Instant::now(),
            launch,
        }
    }

    pub fn now(&self) -> Time {
        self.started.elapsed()
    }

    /// The node, for a call whose results the pump is to carry out.
    pub fn feed(&self) -> RefMut<'_, Node> {
        self.wake.notify_one();
        let mut node = self.node.borrow_mut();
        node.set_time(self.now());
        node
    }

    pub async fn pump(self: Rc<Self>, cadence: Arc<Cadence>) -> Infallible {
        let mut outputs = Vec::new();
        let mut tick = pin!(sleep(TICK));
        let (mut is_ticking, mut gap, mut wakes) = (true, TICK, 0);
        loop {
            let is_tick = tokio::select! {
                biased;
                () = &mut tick, if is_ticking => true,
                () = self.wake.notified() => false,
            };
            let now = self.now();
            let mut node = self.node.borrow_mut();
            node.set_time(now);
            if is_tick {
                node.tick();
            }
            outputs.extend(node.flush());
            self.topology.follow(&node);
            wakes += u32::from(!is_tick);
            if is_tick || !is_ticking {
                let late = (self.started + now).duration_since(tick.deadline());
                gap = if is_tick { ticker::next_gap(gap, wakes, late) } else { TICK };
                (is_ticking, wakes) = (!node.is_idle(), 0);
                tick.as_mut().reset(self.started + now + gap);
            }
            let answered = || self.clients.meter.answered();
            let finished_sync =
                cadence.note_batch((self.started + now).into_std(), node.store_mut(), answered);
            finished_sync.into_iter().for_each(|took| self.meter.note_sync(took));
            self.clients.turns.note_pump();
            self.clients.back_pressure.set(node.store().back_pressure());
            drop(node);
            outputs.drain(..).for_each(|output| self.carry_out(output, now));
        }
    }

    fn carry_out(self: &Rc<Self>, output: Output<ebb_resp::Reply>, now: Time) {
        match output {
            Output::Reply(ticket, outcome) => self.clients.reply(ticket, outcome, now),
            Output::Send(to, message) => self.peers.send(self, to, &message),
            Output::Report(report) => {
                debug!(?report);
                self.control.report(report);
            }
            Output::StartCopy(request) => self.copies.start(self, request),
            Output::CancelCopy(id) => self.copies.cancel(id),
        }
    }
}
