//! A blocking cluster client that resends a write only when it knows that the write didn't happen.

use std::collections::BTreeMap;
use std::io;
use std::thread;
use std::time::{Duration, Instant};

use ebb_protocol::slots::slot_of;

use crate::routes::{Routes, SlotMap};
use crate::wire::{self, Setback};
use crate::{Connection, Dialler, Value};

const READS: [&str; 4] = ["GET", "MGET", "EXISTS", "STRLEN"];
const RETRY_PAUSE: Duration = Duration::from_millis(25);
const MAX_REPLY_WAIT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("the command did not take effect: {0}")]
    Refused(String),
    #[error("the command may or may not take effect: {0}")]
    Uncertain(String),
}

pub struct Client {
    dialler: Dialler,
    map: SlotMap,
    routes: Routes,
    connections: BTreeMap<usize, Connection>,
    patience: Duration,
}

/// Commands that are sent together. The last one's reply is the answer, unless a redirect aborted them.
struct Batch {
    slot: u16,
    bytes: Vec<u8>,
    commands: usize,
    reads_only: bool,
}

impl Client {
    pub fn connect(url: &str) -> anyhow::Result<Self> {
        let dialler = Dialler::plain(url)?;
        let map = SlotMap::first(&dialler)?;
        let routes = Routes::new(&map);
        Ok(Self { dialler, map, routes, connections: BTreeMap::new(), patience: Duration::from_secs(30) })
    }

    /// How long a call goes on retrying: 30 s unless set.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Sends a command to the primary of its first argument. An error reply such as `ERR` is an `Ok` value.
    pub fn call(&mut self, words: &[impl AsRef<[u8]>]) -> Result<Value, CallError> {
        let mut bytes = Vec::new();
        wire::write_command(words, &mut bytes);
        let reads_only = words
            .first()
            .is_some_and(|name| READS.iter().any(|read| name.as_ref().eq_ignore_ascii_case(read.as_bytes())));
        self.deliver(&Batch { slot: first_slot(words), bytes, commands: 1, reads_only })
    }

    /// Runs the commands between `MULTI` and `EXEC`, and returns the reply to `EXEC`.
    pub fn transaction<W: AsRef<[u8]>>(&mut self, commands: &[impl AsRef<[W]>]) -> Result<Value, CallError> {
        let mut bytes = Vec::new();
        wire::write_command(&["MULTI"], &mut bytes);
        commands.iter().for_each(|words| wire::write_command(words.as_ref(), &mut bytes));
        wire::write_command(&["EXEC"], &mut bytes);
        let slot = commands.first().map_or(0, |words| first_slot(words.as_ref()));
        self.deliver(&Batch { slot, bytes, commands: commands.len() + 2, reads_only: false })
    }

    fn deliver(&mut self, batch: &Batch) -> Result<Value, CallError> {
        let started = Instant::now();
        let mut attempts = 0;
        loop {
            attempts += 1;
            let error = match self.attempt(batch) {
                Ok(reply) => match reply.setback() {
                    None => return Ok(reply),
                    Some(Setback::Moved(address)) if attempts % 4 != 0 => {
                        self.routes.assign(batch.slot..=batch.slot, address);
                        continue;
                    }
                    Some(Setback::Uncertain) => CallError::Uncertain(format!("{reply:?}")),
                    Some(_) => CallError::Refused(format!("{reply:?}")),
                },
                Err(error) => error,
            };
            if let Ok(map) = self.map.newer(&self.dialler) {
                self.routes.adopt(&map);
                self.map = map;
            }
            let may_resend = batch.reads_only || matches!(error, CallError::Refused(_));
            if !may_resend || started.elapsed() >= self.patience {
                return Err(error);
            }
            thread::sleep(RETRY_PAUSE);
        }
    }

    fn attempt(&mut self, batch: &Batch) -> Result<Value, CallError> {
        let member =
            self.routes.owner(batch.slot).ok_or(CallError::Refused("no member has the slot".into()))?;
        let address = self.routes.address(member);
        let mut connection = match self.connections.remove(&member) {
            Some(connection) if !connection.was_closed() => connection,
            _ => self
                .dialler
                .log_in(address, self.patience.min(MAX_REPLY_WAIT))
                .map_err(|error| CallError::Refused(format!("{address}: {error}")))?,
        };
        let reply = exchange(&mut connection, batch)
            .map_err(|error| CallError::Uncertain(format!("{address}: {error}")))?;
        self.connections.insert(member, connection);
        Ok(reply)
    }
}

fn exchange(connection: &mut Connection, batch: &Batch) -> io::Result<Value> {
    connection.send_bytes(&batch.bytes)?;
    let mut redirect = None;
    for _ in 1..batch.commands {
        redirect = redirect.or(Some(connection.receive()?).filter(|reply| reply.setback().is_some()));
    }
    let last = connection.receive()?;
    Ok(redirect.filter(|_| matches!(last, Value::Error(_))).unwrap_or(last))
}

fn first_slot(words: &[impl AsRef<[u8]>]) -> u16 {
    words.get(1).map_or(0, |key| slot_of(key.as_ref()))
}
