//! A cluster in this process, with all its keys in one map, that can be told to misbehave.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use bytes::{Bytes, BytesMut};
use ebb_protocol::ClusterId;
use ebb_protocol::expiry::Now;
use ebb_protocol::operation::{Keys, Operation, Outcome};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::store::{KeyPage, ReadError};
use ebb_protocol::token::Token;
use ebb_protocol::users::Users;
use ebb_protocol::value::Value;
use ebb_resp::{Reply, Request, Server, Session, Step, Topology};
use rand::Rng;

const SHARDS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Refusals, closed connections, and uncertain writes that apply now, late or never. None is a wrong answer.
    Unreliable,
    StaleRead,
    LostWrite,
    DoubledWrite,
    DeletedKeyReturns,
    RefusedButApplied,
    FlippedBit,
}

#[derive(Clone)]
pub struct FakeCluster {
    endpoint: SocketAddr,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    members: Vec<SocketAddr>,
    fault: Option<Fault>,
    keys: Map,
    late_write: Option<Request>,
    maps_served: usize,
}

#[derive(Default)]
struct Map {
    current: HashMap<Bytes, Bytes>,
    previous: HashMap<Bytes, Option<Bytes>>,
    /// Applies to the request that is running.
    fault: Option<Fault>,
}

impl FakeCluster {
    pub fn start(fault: Option<Fault>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let state = Arc::new(Mutex::new(State { fault, ..State::default() }));
        let cluster = Self { endpoint: listener.local_addr().unwrap(), state };
        cluster.accept(listener);
        cluster.move_to_new_addresses();
        cluster
    }

    pub fn url(&self) -> String {
        format!("redis://:secret@{}", self.endpoint)
    }

    /// The old addresses hang up on everyone from now on.
    pub fn move_to_new_addresses(&self) {
        let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        self.state.lock().unwrap().members =
            listeners.iter().map(|listener| listener.local_addr().unwrap()).collect();
        listeners.into_iter().for_each(|listener| self.accept(listener));
    }

    pub fn move_every_shard(&self) {
        self.state.lock().unwrap().members.rotate_left(1);
    }

    pub fn lose_one_key(&self) {
        let keys = &mut self.state.lock().unwrap().keys.current;
        let key = keys.keys().next().unwrap().clone();
        keys.remove(&key);
    }

    pub fn key_count(&self) -> usize {
        self.state.lock().unwrap().keys.current.len()
    }

    pub fn maps_served(&self) -> usize {
        self.state.lock().unwrap().maps_served
    }

    fn accept(&self, listener: TcpListener) {
        let cluster = self.clone();
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let cluster = cluster.clone();
                thread::spawn(move || cluster.serve(stream));
            }
        });
    }

    fn serve(&self, mut stream: TcpStream) -> Option<()> {
        stream.set_nodelay(true).ok()?;
        let address = stream.local_addr().ok()?;
        let (mut session, mut input, mut chunk) = (Session::new(1), BytesMut::new(), [0; 16 << 10]);
        loop {
            let length = stream.read(&mut chunk).ok().filter(|&length| length > 0)?;
            if address != self.endpoint && !self.state.lock().unwrap().members.contains(&address) {
                return None;
            }
            input.extend_from_slice(&chunk[..length]);
            let mut output = BytesMut::new();
            while let Some(step) = session.next(&mut input, self) {
                match step {
                    Step::Inspect(_) => unreachable!("the load asks nothing about clients"),
                    Step::Reply(reply) | Step::Close(reply) => output.extend_from_slice(&reply),
                    Step::CountKeys => unreachable!("no check counts keys"),
                    Step::Run(request) => {
                        let protocol = request.protocol();
                        ebb_resp::encode(
                            &self.state.lock().unwrap().run(request, address)?,
                            protocol,
                            &mut output,
                        );
                    }
                }
            }
            stream.write_all(&output).ok()?;
        }
    }
}

impl State {
    /// `None` closes the connection.
    fn run(&mut self, request: Request, at: SocketAddr) -> Option<Outcome<Reply>> {
        let (slot, random) = (request.slot(), &mut rand::rng());
        let to = self.members[0];
        if to != at {
            return Some(Outcome::Moved { slot, to });
        }
        let fault = self.fault.filter(|_| random.random_ratio(1, 20));
        self.keys.fault = fault;
        let mut apply = |request: &Request| request.run(&mut self.keys).unwrap();
        Some(match (fault, random.random_range(0..20)) {
            (Some(Fault::Unreliable), 0) => {
                apply(&request);
                return None;
            }
            (Some(Fault::Unreliable), 1..5) => {
                self.late_write.replace(request).as_ref().map(apply);
                Outcome::Uncertain
            }
            (Some(Fault::Unreliable), 5..8) => Outcome::Uncertain,
            (Some(Fault::Unreliable), _) => Outcome::TryAgain("busy"),
            (Some(Fault::RefusedButApplied), _) => {
                apply(&request);
                Outcome::TryAgain("busy")
            }
            (Some(Fault::DoubledWrite), _) => {
                let first = apply(&request);
                apply(&request);
                Outcome::Done(first)
            }
            _ => Outcome::Done(apply(&request)),
        })
    }
}

impl Keys for Map {
    fn value(&mut self, key: &[u8]) -> Result<Option<Value>, ReadError> {
        let previous = || self.previous.get(key).cloned().flatten();
        Ok(match (self.fault, self.current.get(key)) {
            (Some(Fault::StaleRead), Some(_)) | (Some(Fault::DeletedKeyReturns), None) => previous(),
            (Some(Fault::FlippedBit), Some(value)) => {
                let mut bytes = value.to_vec();
                *bytes.last_mut().unwrap() ^= 1;
                Some(bytes.into())
            }
            (_, value) => value.cloned(),
        }
        .map(Into::into))
    }

    fn put(&mut self, key: Bytes, value: Option<Value>) {
        let old = match value {
            _ if self.fault == Some(Fault::LostWrite) => return,
            Some(value) => self.current.insert(key.clone(), value.bytes),
            None => self.current.remove(&key),
        };
        self.previous.insert(key, old);
    }

    fn now(&mut self) -> Result<Now, ReadError> {
        unreachable!("nothing expires")
    }

    fn watch(&mut self, _: &[u8]) -> u64 {
        unreachable!("nothing is watched")
    }

    fn token(&mut self, _: &Token) -> Result<Option<Bytes>, ReadError> {
        unreachable!("nothing has a token")
    }

    fn keep_token(&mut self, _: &Token, _: Bytes) -> Result<(), ReadError> {
        unreachable!("nothing has a token")
    }

    fn scan(&mut self, _: u64, _: usize) -> Result<KeyPage, ReadError> {
        unreachable!("no check scans")
    }
}

impl Server for FakeCluster {
    fn users(&self) -> &Users {
        static USERS: std::sync::LazyLock<Users> = std::sync::LazyLock::new(|| Users::only_default("secret"));
        &USERS
    }

    fn topology(&self) -> Topology {
        let mut state = self.state.lock().unwrap();
        state.maps_served += 1;
        let (primary, standbys) = (state.members[0], vec![state.members[1]]);
        Topology {
            cluster: ClusterId(1),
            version: 1,
            myself: self.endpoint,
            ranges: vec![ebb_resp::SlotRange::all(primary, standbys)],
        }
    }

    fn sharding(&self) -> Sharding {
        Sharding::even(SHARDS)
    }
}
