//! The clock on which gateways' requests expire. It is the member's own, and no other need agree with it.
//! It also gives out the serials by which writes are fenced.

use std::cell::Cell;
use std::rc::Rc;

use ebb_protocol::Time;

/// A clone is the same clock, since a request may run long after it has started.
#[derive(Clone, Default)]
pub(super) struct Clock(Rc<Cell<Reading>>);

#[derive(Clone, Copy, Default)]
struct Reading {
    process: Time,
    /// How long the process's clock is known to have stood still, as that of a paused virtual machine may.
    lost: Time,
    serial: u64,
    /// The process's time by which every consistent snapshot that holds the member has had its instant, or is void.
    held_until: Time,
}

impl Clock {
    pub fn now(&self) -> Time {
        let Reading { process, lost, .. } = self.0.get();
        process.saturating_add(lost)
    }

    /// Only a copy that lives beyond this may run. A snapshot lacks what is logged during its hold, so no such write may be
    /// given up before the snapshot's instant: its client could go on to a shard that is yet to be held.
    pub fn horizon(&self) -> Time {
        let Reading { process, lost, held_until, .. } = self.0.get();
        process.max(held_until).saturating_add(lost)
    }

    pub fn hold_until(&self, held_until: Time) {
        self.0.update(|reading| Reading { held_until, ..reading });
    }

    pub fn last_serial(&self) -> u64 {
        self.0.get().serial
    }

    pub fn next_serial(&self) -> u64 {
        self.0.update(|it| Reading { serial: it.serial + 1, ..it });
        self.0.get().serial
    }

    pub fn set(&self, process: Time) {
        self.0.update(|reading| Reading { process, ..reading });
    }

    /// A gateway has seen enough time pass for the clock to have reached this.
    pub fn catch_up(&self, time: Time) {
        self.0.update(|it| Reading { lost: it.lost.max(time.saturating_sub(it.process)), ..it });
    }
}
