//! What one event loop notes of a cluster's requests, for a person who looks into trouble.
//!
//! Every request costs a few additions. Only one that is sampled, or among the slowest, is described.

mod slowest;
mod top;

use std::collections::BTreeMap;
use std::time::Duration;

use ebb_protocol::metrics::Histogram;

pub use self::slowest::Slowest;
pub use self::top::{Sample, Top};

#[derive(Default)]
pub struct Recorder {
    /// They are few, so a search is quicker than a hash.
    commands: Vec<(&'static str, Histogram)>,
    pub top: Top,
    pub slowest: Slowest,
}

impl Recorder {
    pub fn note_command(&mut self, name: &'static str, took: Duration) {
        let place = self.commands.iter().position(|(known, _)| *known == name).unwrap_or_else(|| {
            self.commands.push((name, Histogram::default()));
            self.commands.len() - 1
        });
        self.commands[place].1.record(took);
    }

    pub fn commands(&self) -> BTreeMap<String, Histogram> {
        self.commands.iter().map(|(name, times)| (name.to_string(), times.clone())).collect()
    }
}
