//! Takes part of some machines' processors, links or disks in mid-drain.

use std::time::Instant;

use anyhow::{Context, Result};
use clap::ValueEnum;
use ebb::output::note;
use itertools::Itertools;
use rand::seq::SliceRandom;
use serde::Serialize;
use tokio::sync::watch;

use super::hardware::{self, Hardware};
use super::meters::Reading;
use super::options::Shape;
use crate::machines::command::Address;

/// The share of the bytes that has moved when the machines are slowed.
const MOVED_BY_THEN: f64 = 0.3;
/// Their use of processors is measured from this share on, since the first copies start slowly.
const MEASURED_FROM: f64 = 0.05;
const PROCESSORS_KEPT: f64 = 0.4;
const RATE_KEPT: f64 = 1.0 / 3.0;
/// A host is taken to have as many processors as make it this busy in the drain, as real receivers were.
/// A fixed number would bind one build and not another.
const BUSY_IN_A_DRAIN: f64 = 0.6;

#[derive(Clone, Copy, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "camelCase")]
pub enum Victim {
    /// One that stays, and serves no clients
    Receiver,
    Leaver,
    /// The host that serves the most requests. It is a receiver too
    Gateway,
    /// One in ten of those that stay, and of those that leave
    Tenth,
}

#[derive(Clone, Copy, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "camelCase")]
pub enum Loss {
    /// 60% of them
    Processors,
    /// Two thirds of it, each way
    Link,
    /// Two thirds of its reads and of its writes
    Disk,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Slowed {
    #[serde(skip)]
    pub when: Instant,
    pub host: String,
    pub leaves: bool,
    /// What it is left with, if it lost processors.
    pub cores: Option<f64>,
    /// The bytes of copies that its caps still let in in a second. Fewer processors set no such limit,
    /// since a busy host does more with each turn.
    pub copy_rate: f64,
}

/// Draws at random among the hosts that fit.
pub fn choose(
    victims: &[Victim],
    mut hosts: Vec<String>,
    leavers: &[String],
    addresses: &[Address],
) -> Result<Vec<String>> {
    hosts.shuffle(&mut rand::rng());
    let served = |host: &String| addresses.iter().filter(|it| it.hosts.contains(host)).count();
    let (mut leaving, mut staying): (Vec<_>, Vec<_>) = hosts.into_iter().partition(|it| leavers.contains(it));
    let mut chosen = Vec::new();
    for victim in victims {
        let (index, hosts) = match victim {
            Victim::Tenth => {
                for hosts in [&mut staying, &mut leaving] {
                    chosen.extend(hosts.drain(..(hosts.len() + 5) / 10));
                }
                continue;
            }
            Victim::Receiver => (staying.iter().position_min_by_key(served), &mut staying),
            Victim::Gateway => (staying.iter().position_max_by_key(served), &mut staying),
            Victim::Leaver => (leaving.first().map(|_| 0), &mut leaving),
        };
        chosen.push(hosts.remove(index.context("--slow names more machines than there are")?));
    }
    Ok(chosen)
}

pub struct Slowdown<'a> {
    pub hardware: &'a Hardware,
    pub shape: &'a Shape,
    pub loss: Loss,
    pub hosts: Vec<String>,
    pub leavers: Vec<String>,
}

impl Slowdown<'_> {
    /// `moved` is the share of the bytes that has moved. Nothing is slowed if the shrink ends too soon.
    pub async fn strike(&self, mut moved: watch::Receiver<f64>) -> Result<Vec<Slowed>> {
        let mut readings = Vec::new();
        for share in [MEASURED_FROM, MOVED_BY_THEN] {
            // The two readings must be of different moments, even if one report passes both shares.
            if moved.changed().await.is_err() || moved.wait_for(|moved| *moved >= share).await.is_err() {
                return Ok(Vec::new());
            }
            readings.push(Reading::take(&self.hardware.hosts)?);
        }
        let mut slowed = Vec::new();
        for name in &self.hosts {
            slowed.push(self.slow(name, &readings).await?);
        }
        Ok(slowed)
    }

    async fn slow(&self, name: &String, drain: &[Reading]) -> Result<Slowed> {
        let (index, host) =
            self.hardware.hosts.iter().find_position(|it| it.name == *name).expect("it is one of them");
        let (mut shape, mut cores) = (*self.shape, None);
        let kept = |rate: u64| (rate as f64 * RATE_KEPT) as u64;
        match self.loss {
            Loss::Link => {
                shape.link_rate = kept(shape.link_rate);
                hardware::cap_link(name, shape.link_rate).await?;
            }
            Loss::Disk => {
                shape.disk_rate = kept(shape.disk_rate);
                self.hardware.cap_disk(host, shape.disk_rate)?;
            }
            Loss::Processors => {
                let used = drain[1].rate_since(&drain[0], index, |it| it.processor_nanos) / 1e9;
                let left = *cores.insert(used / BUSY_IN_A_DRAIN * PROCESSORS_KEPT);
                host.processors.limit(left)?;
                note(&format!("{name} was using {used:.3} cores, and keeps {left:.3}"));
            }
        }
        let leaves = self.leavers.contains(name);
        note(&format!("Slowed {name}, which {}", if leaves { "leaves" } else { "stays" }));
        Ok(Slowed { when: Instant::now(), host: name.clone(), leaves, cores, copy_rate: shape.copy_rate() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_victim_is_a_different_host_of_its_kind() {
        let hosts = Vec::from_iter((0..20).map(|number| number.to_string()));
        let (leavers, served) = (&hosts[12..], &hosts[..10]);
        let address = |hosts: &[String]| Address { address: [10, 0, 0, 1].into(), hosts: hosts.into() };
        let addresses = [address(served), address(&hosts[3..4])];
        let chosen = |victims: &[Victim]| choose(victims, hosts.clone(), leavers, &addresses);

        assert_eq!(chosen(&[Victim::Gateway]).unwrap(), ["3"]);
        assert_eq!(chosen(&[Victim::Receiver; 2]).unwrap().iter().sorted().join(" "), "10 11");
        let tenth = chosen(&[Victim::Tenth]).unwrap();
        assert_eq!(tenth.iter().map(|host| leavers.contains(host)).collect_vec(), [false, true]);
        assert!(chosen(&[Victim::Leaver; 9]).is_err());
    }
}
