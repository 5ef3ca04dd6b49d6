//! Offers a cluster load on a schedule, whether or not it keeps up, and counts what is answered in time.
//!
//! `flood PASSWORD ADDRESS,... KIND KEYS TIMEOUT_MS CONNECTIONS STAGE...`
//!
//! A kind is `get`, `scan` or the size of a `SET`'s value. A stage is `RATE:SECONDS`, or `xCLIENTS:SECONDS` for clients
//! that each send as soon as they are answered. Each request takes a connection from a pool, and closes it at its
//! timeout. With `CONNECTIONS` as `sCOUNT`, that many are shared instead, and stay open. Each second gives a line of JSON.

use std::collections::VecDeque;
use std::io::{ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use slab::Slab;

struct Connection {
    socket: TcpStream,
    output: Vec<u8>,
    input: Vec<u8>,
    /// When each open request was due. `None` for the greeting's.
    open: VecDeque<Option<Instant>>,
    /// Follows the greeting's replies, as a stock client's first request does.
    first: Option<Instant>,
}

#[derive(Default)]
struct Second {
    served: Vec<Duration>,
    refused: Vec<Duration>,
    late: u32,
    /// For want of a connection.
    unsent: u32,
    other_errors: u32,
}

struct Flood {
    greeting: Vec<u8>,
    addresses: Vec<SocketAddr>,
    kind: String,
    value: Vec<u8>,
    keys: u64,
    timeout: Duration,
    is_shared: bool,
    most_connections: usize,
    poll: Poll,
    connections: Slab<Connection>,
    idle: Vec<Vec<usize>>,
    turn: usize,
    under_way: usize,
    second: Second,
}

fn command(words: &[&[u8]], output: &mut Vec<u8>) {
    write!(output, "*{}\r\n", words.len()).unwrap();
    for word in words {
        write!(output, "${}\r\n", word.len()).unwrap();
        output.extend_from_slice(word);
        output.extend_from_slice(b"\r\n");
    }
}

/// The length of the first reply, if it is whole.
fn reply_length(bytes: &[u8]) -> Option<usize> {
    let line = bytes.iter().position(|byte| *byte == b'\n')? + 1;
    let count = || str::from_utf8(&bytes[1..line - 2]).ok()?.parse::<usize>().ok();
    match bytes[0] {
        b'$' => Some(line + count().map_or(0, |length| length + 2)).filter(|end| *end <= bytes.len()),
        b'*' => (0..count()?).try_fold(line, |at, _| Some(at + reply_length(&bytes[at..])?)),
        _ => Some(line),
    }
}

impl Flood {
    fn offer(&mut self, due: Instant) {
        self.turn += 1;
        let (gateway, is_full) =
            (self.turn % self.addresses.len(), self.connections.len() == self.most_connections);
        let shared = (self.is_shared && is_full).then(|| self.turn % self.most_connections);
        if let Some(key) = shared.or_else(|| self.idle[gateway].pop()) {
            self.send(key, due);
        } else if is_full {
            return self.second.unsent += 1;
        } else {
            let mut socket = TcpStream::connect(self.addresses[gateway]).unwrap();
            socket.set_nodelay(true).unwrap();
            let token = Token(self.connections.vacant_key() * self.addresses.len() + gateway);
            self.poll
                .registry()
                .register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)
                .unwrap();
            let (output, open) = (self.greeting.clone(), [None, None].into());
            self.connections.insert(Connection { socket, output, input: Vec::new(), open, first: Some(due) });
        }
        self.under_way += 1;
    }

    fn send(&mut self, key: usize, due: Instant) {
        let Connection { output, open, .. } = &mut self.connections[key];
        let number = rand::random_range(0..self.keys);
        match &self.kind[..] {
            "get" => command(&[b"GET", format!("base:{number}").as_bytes()], output),
            "scan" => {
                let cursor = ebb_protocol::slots::rank_of(&number.to_le_bytes()).to_string();
                command(&[b"SCAN", cursor.as_bytes(), b"COUNT", b"1000", b"MATCH", b"*777"], output);
            }
            _ => command(&[b"SET", format!("flood:{number}").as_bytes(), &self.value], output),
        }
        open.push_back(Some(due));
        self.write(key);
    }

    fn write(&mut self, key: usize) {
        let Connection { socket, output, .. } = &mut self.connections[key];
        while !output.is_empty()
            && let Ok(count) = socket.write(output)
        {
            output.drain(..count);
        }
    }

    fn read(&mut self, key: usize, gateway: usize, scratch: &mut [u8]) {
        let Connection { socket, input, open, first, .. } = &mut self.connections[key];
        loop {
            match socket.read(scratch) {
                Ok(count) if count > 0 => {
                    input.extend_from_slice(&scratch[..count]);
                    if count < scratch.len() {
                        break;
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                ended => panic!("a gateway closed a connection: {ended:?} {}", input.escape_ascii()),
            }
        }
        let mut at = 0;
        while let Some(length) = reply_length(&input[at..]) {
            if let Some(due) = open.pop_front().flatten() {
                self.under_way -= 1;
                match &input[at..at + length] {
                    _ if due.elapsed() > self.timeout => self.second.late += 1,
                    reply if reply.starts_with(b"-UNCERTAIN not run") => {
                        self.second.refused.push(due.elapsed())
                    }
                    [b'-', ..] => self.second.other_errors += 1,
                    _ => self.second.served.push(due.elapsed()),
                }
            }
            at += length;
        }
        input.drain(..at);
        if at > 0 && (self.is_shared || open.is_empty()) {
            match first.take() {
                Some(due) => self.send(key, due),
                None if self.is_shared => {}
                None => self.idle[gateway].push(key),
            }
        }
    }

    fn hang_up_on_the_late(&mut self) {
        let before = self.connections.len();
        let due = |connection: &Connection| connection.first.or(*connection.open.front()?);
        self.connections
            .retain(|_, it| self.is_shared || due(it).is_none_or(|due| due.elapsed() < self.timeout));
        self.second.late += (before - self.connections.len()) as u32;
        self.under_way -= before - self.connections.len();
    }

    fn run_a_second(&mut self, load: &str) {
        let (began, mut offered, mut sweeps) = (Instant::now(), 0, 0);
        let (mut events, mut scratch) = (Events::with_capacity(4096), vec![0; 64 << 10]);
        let (is_closed_loop, count) =
            (load.starts_with('x'), load.trim_start_matches('x').parse::<u32>().unwrap());
        while began.elapsed() < Duration::from_secs(1) {
            if is_closed_loop {
                (self.under_way..count as usize).for_each(|_| self.offer(Instant::now()));
            } else {
                let due = (began.elapsed().as_secs_f64() * f64::from(count)) as u32;
                for request in std::mem::replace(&mut offered, due)..due {
                    self.offer(began + Duration::from_secs(request.into()) / count);
                }
            }
            self.poll.poll(&mut events, Some(Duration::from_millis(1))).unwrap();
            for event in &events {
                let (key, gateway) =
                    (event.token().0 / self.addresses.len(), event.token().0 % self.addresses.len());
                self.write(key);
                if event.is_readable() {
                    self.read(key, gateway, &mut scratch);
                }
            }
            if std::mem::replace(&mut sweeps, began.elapsed().as_millis() / 50) < sweeps {
                self.hang_up_on_the_late();
            }
        }
        let Second { mut served, mut refused, late, unsent, other_errors } = std::mem::take(&mut self.second);
        served.sort_unstable();
        refused.sort_unstable();
        let millis = |times: &[Duration], percent| {
            times
                .get(times.len() * percent / 100_usize)
                .map_or(0.0, |time: &Duration| time.as_secs_f64() * 1e3)
        };
        println!(
            r#"{{"load":"{load}","served":{},"refused":{},"late":{late},"unsent":{unsent},"otherErrors":{other_errors},"p50":{:.1},"p99":{:.1},"refusalP50":{:.1}}}"#,
            served.len(),
            refused.len(),
            millis(&served, 50_usize),
            millis(&served, 99),
            millis(&refused, 50),
        );
    }
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [password, addresses, kind, keys, timeout, connections, stages @ ..] = &arguments[..] else {
        panic!("the top of flood.rs has its usage");
    };
    let addresses = Vec::from_iter(addresses.split(',').map(|address| address.parse().unwrap()));
    let mut flood = Flood {
        greeting: format!("AUTH proxy {password}\r\nCLIENT NO-TIMEOUT ON\r\n").into(),
        idle: vec![Vec::new(); addresses.len()],
        addresses,
        value: rand::random_iter().take(kind.parse().unwrap_or(0)).collect(),
        kind: kind.clone(),
        keys: keys.parse().unwrap(),
        timeout: Duration::from_millis(timeout.parse().unwrap()),
        is_shared: connections.starts_with('s'),
        most_connections: connections.trim_start_matches('s').parse().unwrap(),
        poll: Poll::new().unwrap(),
        connections: Slab::new(),
        turn: 0,
        under_way: 0,
        second: Second::default(),
    };
    for (load, seconds) in stages.iter().map(|stage| stage.split_once(':').unwrap()) {
        (0..seconds.parse().unwrap()).for_each(|_: u32| flood.run_a_second(load));
    }
}
