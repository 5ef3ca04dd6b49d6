//! What goes wrong with controllers. A disk is lost only while all of them are whole, so no two are ever old at once.

use std::time::Duration;

use ebb_protocol::Time;
use jiff::SignedDuration;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tracing::info;

use super::machine::{Disk, Machine};
use super::{Event, Group, MachineId, STORM, Turn};
use crate::environment::{Random, millis};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ControllerFault {
    Crash,
    PowerLoss,
    PowerLossEverywhere,
    Pause,
    /// From the other controllers, but not from callers.
    Isolation,
    ClockJump,
    /// A leader's core stalls with jobs in hand, while the lead goes elsewhere and perhaps comes back.
    StalledCore,
    /// Its blocks are rolled back.
    OldDisk,
    /// Its files are put back from a backup.
    CopiedDisk,
    /// The first controller returns on its log from before any other joined, with no high-water mark.
    FoundersFirstDisk,
    EmptyDisk,
    /// For good. A person adds another machine.
    MachineDestroyed,
    /// A bare majority commits. One of them returns on an old disk with no high-water mark, while the rest are away.
    ForgetfulMajority,
    /// The same, but the rest return at once on empty disks.
    OldDiskBesideEmptyOnes,
    /// The power fails everywhere, and one machine is destroyed.
    FatalPowerLoss,
}

impl ControllerFault {
    const ALL: [Self; 15] = [
        Self::Crash,
        Self::PowerLoss,
        Self::PowerLossEverywhere,
        Self::Pause,
        Self::Isolation,
        Self::ClockJump,
        Self::StalledCore,
        Self::OldDisk,
        Self::CopiedDisk,
        Self::FoundersFirstDisk,
        Self::EmptyDisk,
        Self::MachineDestroyed,
        Self::ForgetfulMajority,
        Self::OldDiskBesideEmptyOnes,
        Self::FatalPowerLoss,
    ];

    pub(super) fn draw(random: &mut Random) -> Vec<Self> {
        let kinds = random.random_range(2..=6);
        Self::ALL.choose_multiple(random, kinds).copied().collect()
    }
}

#[derive(Default)]
pub struct Losses {
    /// When a disk was lost, until the controllers are whole again.
    unrepaired: Option<Time>,
    /// A second controller has voted since the quorum was started. Until then, no log can confirm the first one's.
    pub has_grown: bool,
    /// A power cut came before either, so too little may be left to prove the latest state.
    pub may_be_stuck: bool,
    /// A disk went back or was emptied, so the best log that is left may lack commits.
    pub has_spoilt_disks: bool,
}

/// The second step of a fault that has a bare majority commit.
pub struct Sequel {
    fault: ControllerFault,
    old: (MachineId, Disk),
    rest: Vec<MachineId>,
}

impl Group {
    pub(super) fn next_fault(&mut self) {
        if self.now >= STORM {
            return;
        }
        let (gap, length) = (self.up_to(millis(2500)), self.up_to(millis(4000)));
        self.after(gap, Turn::Fault);
        for machine in self.machines.values_mut().filter(|machine| !machine.disk.log.is_empty()) {
            machine.backups.push(machine.disk.clone());
        }
        let fault = *self.faults.choose(&mut self.random).expect("a storm has faults");
        let anyone = *self.machines.keys().choose(&mut self.random).expect("there are machines");
        let id = self.leaders().pop().filter(|_| self.random.random_bool(0.6)).unwrap_or(anyone);
        info!("FAULT {fault:?} at {id}, for {length:.3?}");
        self.tally.faults += 1;
        self.strike(fault, id, length);
    }

    fn strike(&mut self, fault: ControllerFault, id: MachineId, length: Duration) {
        let until = self.now + length;
        match fault {
            ControllerFault::Crash => self.kill(id, length),
            ControllerFault::PowerLoss => self.cut_power(id, length),
            ControllerFault::PowerLossEverywhere => {
                for id in Vec::from_iter(self.machines.keys().copied()) {
                    let length = self.up_to(length);
                    self.cut_power(id, length);
                }
            }
            ControllerFault::Pause => {
                self.machine(id).paused_until = until;
                // It may wake to its callers before it hears from its peers.
                self.isolated.extend(self.random.random_bool(0.5).then_some((id, until + millis(500))));
            }
            ControllerFault::Isolation => drop(self.isolated.insert(id, until)),
            ControllerFault::ClockJump => {
                let error = SignedDuration::from_secs(self.random.random_range(-600..600));
                self.machine(id).clock_error = error;
                self.machine(id).jump_clock(length);
            }
            ControllerFault::StalledCore => {
                self.machine(id).stalled_until = until + millis(2000);
                self.isolated.insert(id, self.now + millis(1200));
            }
            _ if !self.may_lose_disk() => info!("held back: the controllers aren't whole"),
            ControllerFault::OldDisk | ControllerFault::CopiedDisk => {
                let Some(mut old) = self.machines[&id].backups.choose(&mut self.random).cloned() else {
                    return;
                };
                old.is_copy |= fault == ControllerFault::CopiedDisk;
                let keeps_high_water = self.random.random();
                self.swap_disk(id, old, keeps_high_water);
            }
            ControllerFault::FoundersFirstDisk => {
                let first = self.machines.get(&1).map(|founder| founder.backups[0].clone());
                first.into_iter().for_each(|disk| self.swap_disk(1, disk, false));
            }
            ControllerFault::EmptyDisk => self.swap_disk(id, Disk::default(), false),
            ControllerFault::MachineDestroyed | ControllerFault::FatalPowerLoss => {
                let hit = self.machines.keys().copied().filter(|_| fault == ControllerFault::FatalPowerLoss);
                for id in Vec::from_iter(hit) {
                    self.kill(id, length);
                    self.machine(id).high_water.clear();
                    // Four of five confirm each other.
                    self.losses.may_be_stuck |= self.size == 3;
                }
                let new = self.machines.keys().max().expect("there are machines") + 1;
                self.machines.remove(&id);
                self.machines.insert(new, Machine::default());
                self.after(length, Turn::Machine(new, Event::Start));
            }
            ControllerFault::ForgetfulMajority | ControllerFault::OldDiskBesideEmptyOnes => {
                let mut rest = Vec::from_iter(self.machines.keys().copied());
                let leader = self.leaders().pop();
                rest.sort_by_key(|id| Some(*id) != leader);
                let minority = rest.split_off(self.size / 2 + 1);
                self.isolated.extend(minority.into_iter().map(|id| (id, self.now + millis(500))));
                let old = rest.pop().expect("a majority has two or more");
                let old = (old, self.machine(old).disk.clone());
                self.after(millis(499), Turn::Sequel(Sequel { fault, old, rest }));
            }
        }
    }

    pub(super) fn finish(&mut self, Sequel { fault, old: (id, disk), rest }: Sequel) {
        self.swap_disk(id, disk, false);
        for id in rest {
            if fault == ControllerFault::ForgetfulMajority {
                self.kill(id, millis(3000));
            } else {
                self.swap_disk(id, Disk::default(), false);
                self.losses.may_be_stuck = true;
            }
        }
    }

    fn may_lose_disk(&mut self) -> bool {
        let may = self.losses.unrepaired.is_none() && self.is_whole();
        if may {
            (self.losses.unrepaired, self.losses.has_spoilt_disks) = (Some(self.now), false);
            self.tally.disks_lost += 1;
        }
        may
    }

    /// Every voter has shown its log, so nothing may be lost.
    pub(super) fn note_unaided_restart(&mut self, id: MachineId) {
        info!("{id} restarts the quorum unaided");
        self.tally.unaided_restarts += 1;
        self.losses.has_grown = false;
    }

    pub(super) fn note_repairs(&mut self) {
        let is_repaired = |at: Time| self.now > at + millis(1500) && self.is_whole();
        if self.losses.unrepaired.map_or(self.is_whole(), is_repaired) {
            (self.losses.unrepaired, self.losses.may_be_stuck) = (None, false);
        }
        self.losses.has_grown |= self.rows().iter().filter(|row| row.ready).count() > 1;
    }

    fn cut_power(&mut self, id: MachineId, length: Duration) {
        self.kill(id, length);
        self.machine(id).high_water.clear();
        self.losses.may_be_stuck |= self.losses.unrepaired.is_some() || !self.losses.has_grown;
    }

    fn swap_disk(&mut self, id: MachineId, disk: Disk, keeps_high_water: bool) {
        let length = self.up_to(millis(500));
        self.kill(id, length);
        self.losses.has_spoilt_disks = true;
        let machine = self.machine(id);
        machine.disk = disk;
        if !keeps_high_water {
            machine.high_water.clear();
        }
    }
}
