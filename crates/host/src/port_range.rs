//! The ports that a machine may use, as `--ports` gives them.

use std::fmt;
use std::str::FromStr;

use anyhow::Result;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PortRange {
    pub(crate) first: u16,
    pub(crate) last: u16,
}

impl Default for PortRange {
    /// Below the ports that Linux gives to outgoing connections.
    fn default() -> Self {
        PortRange { first: 12000, last: 32767 }
    }
}

impl PortRange {
    pub fn contains(self, port: u16) -> bool {
        (self.first..=self.last).contains(&port)
    }

    /// An endpoint has one port on every controller's machine, so all else keeps off the first few while it can.
    pub fn is_for_endpoints(self, port: u16) -> bool {
        usize::from(port) < usize::from(self.first) + (self.count() / 4).min(2000)
    }

    pub fn count(self) -> usize {
        (self.first..=self.last).count()
    }
}

impl FromStr for PortRange {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parsed = text.split_once('-').and_then(|(a, b)| Some((a.parse().ok()?, b.parse().ok()?)));
        match parsed {
            Some((first, last)) if 0 < first && first <= last => Ok(PortRange { first, last }),
            _ => Err("give the first and the last port, such as 12000-12999".into()),
        }
    }
}

impl fmt::Display for PortRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.first, self.last)
    }
}
