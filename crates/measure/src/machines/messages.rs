//! What the driver and its workers say to each other.

use std::net::SocketAddr;

use ebb_check::{Distribution, Report, Workload};
use serde::{Deserialize, Serialize};

use super::crowd::{Crowd, LocalGateway};
use super::reading::Reading;

pub const VERSION: u32 = 5;

#[derive(Serialize, Deserialize)]
pub struct Greeting {
    pub version: u32,
    pub host: Option<String>,
}

/// One line of JSON each. All but `Start` and `Phase` get a reply.
#[derive(Serialize, Deserialize)]
pub enum Request {
    Preload { url: String, gateway: Option<LocalGateway>, bulk: Vec<Workload>, load: Box<Workload> },
    Connect(Box<Crowd>),
    Gauge,
    Start(String),
    Phase(String),
    Finish,
    Offer { pieces: u64 },
    Fetch { from: Vec<SocketAddr> },
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Loaded,
    /// One for each address.
    Finished(Vec<Results>),
    Gauged(Reading),
    Offering(SocketAddr),
    Fetched {
        seconds: f64,
    },
}

#[derive(Serialize, Deserialize)]
pub struct Results {
    pub bulk: Vec<Report>,
    pub load: Report,
    /// One for each of the load's phases.
    pub distributions: Vec<Distribution>,
}

impl Results {
    pub fn reports(&self) -> impl Iterator<Item = &Report> {
        self.bulk.iter().chain([&self.load])
    }
}
