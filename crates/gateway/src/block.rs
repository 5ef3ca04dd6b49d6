//! The block of ports by which one gateway passes for several nodes.
//!
//! redis-py allows 100 connections to a node, and fails any call beyond them. So it is shown its gateway as ten nodes, each
//! with a fixed part of the slots. Such a *side port* carries any key, as the main port does, but scans and counts only its own slots.
//! All ten are one process, so a pipeline that is split between them still meets a fault as a whole.
//!
//! They follow the main port, if the gateway has found room for them.

use std::net::SocketAddr;
use std::ops::RangeInclusive;

use ebb_protocol::slots::SLOTS;

pub const PARTS: u8 = 10;
pub const BLOCK_PORTS: u16 = PARTS as u16 + 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SidePort(pub u8);

/// All on which a gateway with side ports listens.
pub fn ports_from(main: u16) -> RangeInclusive<u16> {
    main..=main.saturating_add(BLOCK_PORTS - 1)
}

impl SidePort {
    /// One more, which no map names as a primary. redis-py adds a redirect's node to its map, and would scan it as well as the
    /// others. A scan that comes here shows that, and the client is made to load a map first.
    pub const UNLISTED: Self = Self(PARTS);

    pub fn of(port: u16, main: u16) -> Option<Self> {
        (port > main && ports_from(main).contains(&port)).then(|| Self((port - main - 1) as u8))
    }

    pub fn listed() -> impl Iterator<Item = Self> {
        (0..PARTS).map(Self)
    }

    /// Its like at a gateway that has side ports.
    pub fn at(self, gateway: SocketAddr) -> SocketAddr {
        SocketAddr::new(gateway.ip(), gateway.port().saturating_add(u16::from(1 + self.0)))
    }

    /// The parts' shares add up to the whole.
    pub fn share_of(self, all: u64) -> u64 {
        if self == Self::UNLISTED { 0 } else { (all + u64::from(self.0)) / u64::from(PARTS) }
    }

    pub fn slots(self) -> RangeInclusive<u16> {
        let [first, end] = [self.0, self.0 + 1].map(|it| usize::from(it) * SLOTS / usize::from(PARTS));
        first as u16..=(end - 1) as u16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_side_ports_have_every_slot_once() {
        let gateway = SocketAddr::from(([10, 0, 0, 1], 12_000));
        let sides = Vec::from_iter(ports_from(12_000).filter_map(|port| SidePort::of(port, 12_000)));
        assert!(sides.iter().map(|side| side.at(gateway).port()).eq(12_001..=12_011));
        assert_eq!(sides.iter().map(|side| side.share_of(1234)).sum::<u64>(), 1234);
        assert!(SidePort::listed().flat_map(|side| side.slots()).eq(0..SLOTS as u16));
    }
}
