//! Replicated controllers by themselves: the shipped replica and core on machines that crash, lose power, pause, lose
//! touch, and return on old or empty disks.
//!
//! The rest of the simulator shows that one orchestrator which restarts now and then keeps the promises. These runs
//! show that several behave as that one. A lone controller grows to three or five, under `callers` that write, read,
//! take leases, and spend tickets a while after taking them. Then the `faults` stop, and all must be served again.

mod callers;
mod faults;
mod machine;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_orchestrator::replica::{Amendment, Call, Input, PeerMessage};
use ebb_protocol::Time;
use rand::{Rng, SeedableRng};
use tracing::info;

use self::callers::{Callers, Job};
pub use self::faults::ControllerFault;
use self::faults::{Losses, Sequel};
use self::machine::{Machine, TermId, place_of};
use crate::Summary;
use crate::environment::{Random, millis};
use crate::verdict::{self, Broken, Promise, fail};

const STORM: Duration = Duration::from_secs(30);
/// How long a person waits for a leader before restarting the quorum.
const LEADERLESS_PATIENCE: Duration = Duration::from_secs(15);
const PATIENCE: Duration = Duration::from_secs(60);

/// A run that broke no promise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    steps: u64,
    length: Duration,
    faults: u32,
    pub terms: u64,
    pub writes: u64,
    pub tickets_spent: u64,
    /// Refused by a later leader, well within their lifetime.
    pub tickets_voided: u64,
    pub disks_lost: u64,
    pub recoveries: u64,
    pub unaided_restarts: u64,
}

impl From<Tally> for Summary {
    fn from(tally: Tally) -> Summary {
        let (acknowledged_writes, needed_recovery) = (tally.writes, tally.recoveries > 0);
        let Tally { steps, length, faults, .. } = tally;
        Summary { steps, length, faults, acknowledged_writes, needed_recovery, ..Summary::default() }
    }
}

/// With no faults named, the seed chooses some.
pub fn run(faults: &[ControllerFault], seed: u64) -> Result<Tally, Broken> {
    verdict::catch(|| Group::new(faults, seed).run())
}

/// Machines are numbered from 1. A destroyed one's number is never used again.
type MachineId = u8;

enum Event {
    Mail {
        from: MachineId,
        pid: u32,
        message: PeerMessage,
    },
    PeerLost(MachineId),
    /// For the process with this pid.
    Written(u32),
    Deadline,
    Start,
    Arrival(Job),
    /// The job's turn at the core of the term that was confirmed for it, which may have ended since.
    Decision(TermId, Job),
}

enum Turn {
    Machine(MachineId, Event),
    Caller,
    Job(Job),
    Fault,
    Sequel(Sequel),
    Administrator,
}

struct Group {
    now: Time,
    random: Random,
    agenda: BTreeMap<(Time, u64), Turn>,
    last_id: u64,
    machines: BTreeMap<MachineId, Machine>,
    /// How many controllers a person wants.
    size: usize,
    /// Each machine that its peers can't reach, and until when.
    isolated: BTreeMap<MachineId, Time>,
    /// The chance that a message is lost, and that anything is very late.
    mishap: f64,
    faults: Vec<ControllerFault>,
    losses: Losses,
    callers: Callers,
    led_at: Time,
    tally: Tally,
}

impl Group {
    fn new(faults: &[ControllerFault], seed: u64) -> Group {
        let mut random = Random::seed_from_u64(seed);
        let size = if random.random_bool(0.7) { 3 } else { 5 };
        let (agenda, last_id, isolated, losses, callers, led_at, tally) = Default::default();
        Group {
            now: Time::ZERO,
            machines: (1..=size as u8).map(|id| (id, Machine::default())).collect(),
            mishap: [0.0, 0.01, 0.05][random.random_range(0..3)],
            faults: if faults.is_empty() { ControllerFault::draw(&mut random) } else { faults.into() },
            random,
            agenda,
            last_id,
            size,
            isolated,
            losses,
            callers,
            led_at,
            tally,
        }
    }

    fn run(mut self) -> Tally {
        info!("{} controllers under {:?}", self.size, self.faults);
        self.found(1, callers::lone_store());
        (2..=self.size as u8).for_each(|id| self.after(Duration::ZERO, Turn::Machine(id, Event::Start)));
        [Turn::Caller, Turn::Fault, Turn::Administrator].into_iter().for_each(|turn| self.soon(turn));
        self.run_until(|group| group.now >= STORM);

        self.mishap = 0.0;
        self.run_until(|group| group.now >= STORM + millis(5000) && group.is_whole());
        let before = self.tally;
        self.run_until(|group| {
            group.tally.writes > before.writes && group.tally.tickets_spent > before.tickets_spent
        });
        self.tally
    }

    fn run_until(&mut self, is_done: impl Fn(&Group) -> bool) {
        while !is_done(self) {
            let ((at, _), turn) = self.agenda.pop_first().expect("callers always recur");
            (self.now, self.tally.length) = (at, at);
            self.tally.steps += 1;
            crate::trace::enter(at, None);
            if at > STORM + PATIENCE {
                fail(Promise::Convergence, format!("the controllers never settle: {:?}", self.rows()));
            }
            match turn {
                Turn::Machine(id, event) => self.deliver(id, event),
                Turn::Caller => self.call(),
                Turn::Job(job) => self.send(job),
                Turn::Fault => self.next_fault(),
                Turn::Sequel(sequel) => self.finish(sequel),
                Turn::Administrator => self.administer(),
            }
        }
    }

    fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn after(&mut self, delay: Duration, turn: Turn) {
        let order = self.new_id();
        self.agenda.insert((self.now + delay, order), turn);
    }

    /// Within milliseconds, unless there is a mishap.
    fn soon(&mut self, turn: Turn) {
        let longest = if self.random.random_bool(self.mishap) { 2000 } else { 3 };
        let delay = self.up_to(millis(longest));
        self.after(delay, turn);
    }

    fn up_to(&mut self, most: Duration) -> Duration {
        self.random.random_range(most / 20..most)
    }

    /// Those that believe that they lead, with the latest last.
    fn leaders(&self) -> Vec<MachineId> {
        let terms = self.machines.iter().filter_map(|(id, machine)| Some((machine.term()?.order, *id)));
        BTreeSet::from_iter(terms).into_iter().map(|(_, id)| id).collect()
    }

    fn rows(&self) -> Vec<ebb_api::ControllerRow> {
        self.leaders().last().map_or(Vec::new(), |leader| self.machines[leader].rows(self.now))
    }

    /// By the leader's list, exactly the machines that there are vote, each with its present process.
    fn is_whole(&self) -> bool {
        let rows = self.rows();
        let is_ready = |(id, machine): (&MachineId, &Machine)| {
            rows.iter()
                .any(|row| row.address == place_of(*id).address && row.ready && row.pid == machine.pid())
        };
        rows.len() == self.machines.len() && self.machines.iter().all(is_ready)
    }

    /// A person adds each machine that isn't listed, and forgets each that is gone.
    fn administer(&mut self) {
        self.after(millis(300), Turn::Administrator);
        let Some(&leader) = self.leaders().last() else { return self.recover_if_stuck() };
        self.led_at = self.now;
        self.note_repairs();
        let (rows, places) = (self.rows(), Vec::from_iter(self.machines.keys().copied().map(place_of)));
        let new = places.iter().find(|place| rows.iter().all(|row| row.address != place.address));
        let gone = rows.into_iter().find(|row| places.iter().all(|place| place.address != row.address));
        let amendment = new.copied().map(Amendment::Add).or(gone.map(|row| Amendment::Forget(row.name)));
        if let Some(amendment) = amendment {
            self.order(leader, Call::Amend(amendment));
        }
    }

    fn recover_if_stuck(&mut self) {
        if self.now < self.led_at.max(STORM) + LEADERLESS_PATIENCE {
            return;
        }
        if !self.losses.may_be_stuck {
            fail(Promise::Convergence, "no controller leads, though enough of them have their disks".into());
        }
        // As `ebb up --recover-controllers` chooses.
        let best = self.machines.iter().max_by_key(|(_, machine)| machine.log().and_then(|log| log.last));
        let id = *best.expect("there are machines").0;
        info!("a person restarts the quorum on {id}");
        self.led_at = self.now;
        if self.losses.has_spoilt_disks || !self.losses.has_grown {
            self.callers = Callers::after_loss(self.now);
        }
        self.tally.recoveries += 1;
        self.order(id, Call::Recover { spare: callers::lone_store(), highest: 0 });
    }

    /// A call whose outcome a person reads from the list.
    fn order(&mut self, id: MachineId, call: Call) {
        let number = self.new_id();
        if self.machines[&id].paused_until <= self.now {
            self.feed(id, Input::Call { id: number, call });
        }
    }
}
