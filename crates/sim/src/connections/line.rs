//! A client's end of one connection.

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::IpAddr;

use ebb_gateway::block::SidePort;
use ebb_protocol::Time;
use ebb_resp::command;

use super::NEW;
use super::gateway::Gateway;
use super::wire::{self, End, Path};

/// The line to the successor's unlisted port. The other two have their gateways' numbers.
pub const STOPOVER: usize = 2;

/// Such a client gives no sign of being a library.
pub const NAMELESS: &str = "nameless";

pub struct Line {
    pub socket: End,
    input: Vec<u8>,
    /// With each write's place.
    pub awaited: VecDeque<Option<u64>>,
    pub heard_at: Time,
}

impl Line {
    pub fn open(
        gateways: &mut [Gateway],
        to: usize,
        who: (IpAddr, &str, bool),
        path: Path,
        now: Time,
    ) -> Self {
        Self::open_at(
            &mut gateways[to.min(NEW)],
            (to == STOPOVER).then_some(SidePort::UNLISTED),
            who,
            path,
            now,
        )
    }

    pub fn open_at(
        gateway: &mut Gateway,
        side_port: Option<SidePort>,
        (source, library, takes_notices): (IpAddr, &str, bool),
        path: Path,
        now: Time,
    ) -> Self {
        let (socket, far_end) = wire::connect(path);
        gateway.accept(source, side_port, far_end, now);
        let mut line = Self { socket, input: Vec::new(), awaited: VecDeque::new(), heard_at: now };
        let greeting: [(&[&str], _); 3] = [
            (&["HELLO", "3", "AUTH", "default", "secret"], None),
            (&["CLIENT", "SETINFO", "LIB-NAME", library], None),
            (&["CLIENT", "MAINT_NOTIFICATIONS", "ON"], None),
        ];
        let count = if library == NAMELESS { 1 } else { 2 + usize::from(takes_notices) };
        line.send(&greeting[..count], now);
        line
    }

    pub fn send(&mut self, requests: &[(&[&str], Option<u64>)], now: Time) {
        if self.awaited.is_empty() {
            self.heard_at = now;
        }
        self.awaited.extend(requests.iter().map(|(_, place)| *place));
        let bytes = Vec::from_iter(requests.iter().flat_map(|(words, _)| command(words)));
        self.socket.write_all(&bytes).expect("a wire doesn't fail");
    }

    pub fn next_reply(&mut self) -> Option<String> {
        if self.socket.has_bytes() {
            let _ = self.socket.read_to_end(&mut self.input);
        }
        let length = frame_length(&self.input)?;
        Some(String::from_utf8_lossy(self.input.drain(..length).as_slice()).into())
    }
}

fn frame_length(bytes: &[u8]) -> Option<usize> {
    let header = bytes.iter().position(|byte| *byte == b'\n')? + 1;
    let number = || String::from_utf8_lossy(&bytes[1..header - 2]).parse::<usize>().expect("it is a length");
    let parts = match bytes[0] {
        b'$' => return Some(header + number() + 2).filter(|length| *length <= bytes.len()),
        b'*' | b'>' => number(),
        b'%' => 2 * number(),
        _ => 0,
    };
    (0..parts).try_fold(header, |length, _| Some(length + frame_length(&bytes[length..])?))
}
