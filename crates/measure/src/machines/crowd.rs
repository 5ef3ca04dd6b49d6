//! One worker's clients, each at an address of its own.

use std::net::Ipv4Addr;

use anyhow::{Result, ensure};
use ebb_check::{Bench, Dialler, Workload};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Crowd {
    pub url: String,
    pub addresses: u32,
    /// Of each address.
    pub load: Workload,
}

impl Crowd {
    /// `sources` is the first of the machine's addresses for clients, if it has several.
    pub fn connect(&self, sources: Option<Ipv4Addr>) -> Result<Vec<Bench>> {
        ensure!(self.addresses <= 1 || sources.is_some(), "{} addresses need --sources", self.addresses);
        let dialler = Dialler::plain(&self.url)?;
        let connect = |number: u32| {
            let source = sources.map(|first| Ipv4Addr::from_bits(first.to_bits() + number).into());
            let load = Workload { seed: self.load.seed + u64::from(number), ..self.load.clone() };
            Bench::connect_with(dialler.clone().with_source(source), load)
        };
        (0..self.addresses).map(connect).collect()
    }
}
