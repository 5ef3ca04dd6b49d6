//! A crash before and after every effect of one shrink, from 10 members to 6, that moves a coordinator
//! to one of two members that could take its place.
//!
//! An undisturbed run lists the steps that had an effect. Runs are deterministic, so each later one follows
//! it exactly up to its own crash.

use ebb_api::{Command, Scale};
use rayon::prelude::*;

use crate::environment::Zone;
use crate::scenario::{CLUSTER, Scenario};
use crate::world::World;
use crate::{Broken, Promise, Summary, verdict};

/// Something that outlasts a crash: a transaction or ticket of the operator's, an entry that the
/// coordinators commit, a shard's files arriving, or a folder being removed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Effect {
    pub step: u64,
    pub what: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Victim {
    Operator,
    /// A power cut on every machine.
    Everything,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Crash {
    pub before_step: u64,
    pub victim: Victim,
}

pub struct Sweep {
    pub undisturbed: Summary,
    pub runs: usize,
    pub failures: Vec<(Crash, Broken)>,
}

impl World {
    /// A coordinator's host retires, and its zone alone keeps two members: the other old one, and a new one.
    pub(crate) fn begin_shrink(&mut self) {
        let host = self.env.hosts[self.checks.voters.first().expect("there are coordinators")];
        let zones = (0..self.scenario.zones)
            .map(Zone)
            .map(|zone| (zone.to_string(), 1 + u32::from(zone == host.zone)));
        let scale = Scale { members: 6, zones: Some(zones.collect()), ..Scale::default() };
        let accepted = self.command(Command::Retire { hosts: vec![host.to_string()], undo: false })
            && self.command(Command::Scale { cluster: CLUSTER.into(), scale });
        assert!(accepted, "the shrink is possible");
    }
}

pub fn shrink(seed: u64, crash: Option<Crash>) -> Result<Summary, Broken> {
    verdict::catch(|| World::new(Scenario::shrink(seed, crash)).run())
}

pub fn sweep(seed: u64) -> Result<Sweep, Broken> {
    let undisturbed = shrink(seed, None)?;
    let steps = undisturbed.effects.iter().flat_map(|effect| [effect.step, effect.step + 1]);
    let both =
        |before_step| [Victim::Operator, Victim::Everything].map(|victim| Crash { before_step, victim });
    let crashes: Vec<Crash> = steps.flat_map(both).collect();
    let judge = |&crash: &Crash| {
        let outcome = shrink(seed, Some(crash)).and_then(|summary| compare(&undisturbed, &summary));
        Some((crash, outcome.err()?))
    };
    let failures = crashes.par_iter().filter_map(judge).collect();
    Ok(Sweep { runs: crashes.len(), failures, undisturbed })
}

fn compare(undisturbed: &Summary, crashed: &Summary) -> Result<(), Broken> {
    let end = |summary: &Summary| (summary.members.clone(), summary.voters.clone(), summary.ledger.clone());
    if end(crashed) == end(undisturbed) {
        return Ok(());
    }
    let detail = format!("it ended with {:?}, not {:?}", end(crashed), end(undisturbed));
    Err(Broken { promise: Promise::Convergence, at: crashed.length, detail })
}
