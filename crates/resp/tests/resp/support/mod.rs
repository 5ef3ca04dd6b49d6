//! One connection to a member that keeps its keys in memory.

#![allow(dead_code, reason = "the fuzzer uses only a part")]

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Bytes, BytesMut};
use ebb_protocol::ClusterId;
use ebb_protocol::expiry::Now;
use ebb_protocol::format::Features;
use ebb_protocol::operation::{Keys, Operation, Outcome};
use ebb_protocol::sharding::Sharding;
use ebb_protocol::slots::{rank_of, shard_of, slot_of};
use ebb_protocol::store::{KeyPage, ReadError};
use ebb_protocol::token::Token;
use ebb_protocol::users::Users;
use ebb_protocol::value::{Metadata, Part, Span, Value};
use ebb_resp::{Request, Server, Session, Spending, Step, Topology};

const SHARDS: usize = 4;

#[derive(Default)]
pub struct Connection {
    pub session: Session,
    pub input: BytesMut,
    pub keys: BTreeMap<Bytes, Value>,
    pub written: Vec<Bytes>,
    pub now: Now,
    pub tokens: BTreeMap<Token, Bytes>,
    pub closed: bool,
    /// No request is run or answered.
    pub is_stalled: bool,
    /// Of values, as a member would hold them for the last request.
    pub bytes_given: usize,
    pub features: Features,
    pub seed: u64,
    /// Requests have a member's limits on processor time.
    pub is_timed: bool,
    /// A run that asks for one of these keys must wait for the disk, which then brings it into the cache.
    pub cold: BTreeSet<Bytes>,
    /// Of the last request.
    pub runs: usize,
    /// If set, requests are only rehearsed, and this gets the keys whose whole values they ask for.
    pub rehearsed: Option<Vec<Bytes>>,
}

struct Member(Features);

struct Shard<'a> {
    slot: u16,
    writable: bool,
    bytes_given: usize,
    keys: &'a mut BTreeMap<Bytes, Value>,
    written: &'a mut Vec<Bytes>,
    now: Now,
    tokens: &'a mut BTreeMap<Token, Bytes>,
    cold: &'a mut BTreeSet<Bytes>,
    awaited: Vec<Bytes>,
    rehearsed: Option<&'a mut Vec<Bytes>>,
}

impl Connection {
    pub fn logged_in() -> Self {
        let mut connection = Self::default();
        assert_eq!(connection.say("AUTH secret"), "+OK");
        connection
    }

    /// Sends inline commands, separated by `;`, and returns the replies with spaces for line ends.
    pub fn say(&mut self, commands: &str) -> String {
        readable(&self.feed(format!("{}\r\n", commands.replace(';', "\n")).as_bytes()))
    }

    pub fn call(&mut self, words: &[&[u8]]) -> String {
        readable(&self.feed(&request(words)))
    }

    pub fn feed(&mut self, bytes: &[u8]) -> BytesMut {
        self.input.extend_from_slice(bytes);
        let mut output = BytesMut::new();
        let member = Member(self.features.clone());
        while let Some(step) = self.session.next(&mut self.input, &member) {
            assert!(!self.closed, "a step came after the close");
            match step {
                Step::Reply(reply) => output.extend_from_slice(&reply),
                Step::Close(reply) => {
                    output.extend_from_slice(&reply);
                    self.closed = true;
                }
                Step::CountKeys => output.extend_from_slice(b":42\r\n"),
                Step::Run(_) if self.is_stalled => {}
                Step::Run(request) if request.needs_a_join() => {
                    let (parts, mut join) = request.split();
                    let parts = parts.into_iter().enumerate().rev();
                    output.extend(parts.filter_map(|(place, part)| join.add(place, self.run(part))));
                }
                Step::Inspect(inspection) => output.extend_from_slice(&inspection.reply(Default::default())),
                Step::Run(request) => output.extend_from_slice(&self.run(request)),
            }
        }
        output
    }

    fn run(&mut self, mut request: Request) -> Bytes {
        request.seed(self.seed);
        if !self.is_timed {
            request.spending().set(Spending::untimed());
        }
        let Self { keys, tokens, written, now, cold, runs, rehearsed, .. } = self;
        let mut shard = Shard {
            slot: request.slot(),
            writable: request.may_write(),
            keys,
            tokens,
            written,
            now: *now,
            bytes_given: 0,
            cold,
            awaited: Vec::new(),
            rehearsed: rehearsed.as_mut(),
        };
        let mut reply = BytesMut::new();
        let outcome = Outcome::Done(shard.run(&request, runs));
        ebb_resp::encode(&outcome, request.protocol(), &mut reply);
        self.bytes_given = shard.bytes_given;
        reply.freeze()
    }
}

pub fn request(words: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut bytes = format!("*{}\r\n", words.len()).into_bytes();
    for word in words.iter().map(AsRef::as_ref) {
        bytes.extend([format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat());
    }
    bytes
}

pub fn readable(replies: &[u8]) -> String {
    String::from_utf8_lossy(replies).replace("\r\n", " ").trim_end().into()
}

pub fn shard_of_key(key: &[u8]) -> usize {
    shard_of(slot_of(key), SHARDS).0.into()
}

impl Server for Member {
    fn users(&self) -> &Users {
        static USERS: std::sync::LazyLock<Users> = std::sync::LazyLock::new(|| Users::only_default("secret"));
        &USERS
    }

    fn features(&self) -> &Features {
        &self.0
    }

    fn topology(&self) -> Topology {
        let [myself, primary, standby] = [7001, 7002, 7003].map(|port| ([127, 0, 0, 1], port).into());
        Topology {
            cluster: ClusterId(0xabc),
            version: 9,
            myself,
            ranges: vec![ebb_resp::SlotRange::all(primary, vec![standby])],
        }
    }

    fn sharding(&self) -> Sharding {
        Sharding::even(SHARDS)
    }
}

impl Shard<'_> {
    fn run(&mut self, request: &Request, runs: &mut usize) -> ebb_resp::Reply {
        *runs = 1;
        loop {
            let written = self.written.len();
            match request.run(self) {
                Ok(reply) => return reply,
                Err(error) => assert!(error == ReadError::Pending && self.written.len() == written),
            }
            self.awaited.drain(..).for_each(|key| _ = self.cold.remove(&key));
            *runs += 1;
        }
    }

    fn live(&mut self, key: &[u8]) -> Result<Option<Value>, ReadError> {
        assert!(slot_of(key) == self.slot);
        if let Some(cold) = self.cold.get(key) {
            self.awaited.push(cold.clone());
            return Err(ReadError::Pending);
        }
        Ok(self.keys.get(key).filter(|value| !value.has_expired(self.now.millis)).cloned())
    }
}

/// Also holds each request to what it declared: its slot, and whether it writes.
impl Keys for Shard<'_> {
    fn value(&mut self, key: &[u8]) -> Result<Option<Value>, ReadError> {
        self.rehearsed.iter_mut().for_each(|asked| asked.push(Bytes::copy_from_slice(key)));
        Ok(self.live(key)?.inspect(|value| self.bytes_given += value.size()))
    }

    fn metadata(&mut self, key: &[u8]) -> Result<Option<Metadata>, ReadError> {
        Ok(self.live(key)?.as_ref().map(Value::metadata))
    }

    fn part(&mut self, key: &[u8], span: Span) -> Result<Option<Part>, ReadError> {
        Ok(self.live(key)?.map(|value| value.part(span)).inspect(|part| self.bytes_given += part.bytes.len()))
    }

    fn put(&mut self, key: Bytes, value: Option<Value>) {
        assert!(self.writable && slot_of(&key) == self.slot);
        self.written.push(key.clone());
        match value {
            Some(value) => self.keys.insert(key, value),
            None => self.keys.remove(&key),
        };
    }

    fn now(&mut self) -> Result<Now, ReadError> {
        Ok(self.now)
    }

    fn is_rehearsal(&self) -> bool {
        self.rehearsed.is_some()
    }

    fn note_made(&mut self, bytes: usize) {
        self.bytes_given += bytes;
    }

    fn watch(&mut self, key: &[u8]) -> u64 {
        self.written.iter().filter(|written| *written == key).count() as u64
    }

    fn token(&mut self, token: &Token) -> Result<Option<Bytes>, ReadError> {
        assert!(token.slot == self.slot);
        Ok(self.tokens.get(token).cloned())
    }

    fn keep_token(&mut self, token: &Token, reply: Bytes) -> Result<(), ReadError> {
        assert!(self.writable && token.slot == self.slot);
        self.tokens.insert(*token, reply);
        Ok(())
    }

    fn scan(&mut self, from_rank: u64, limit: usize) -> Result<KeyPage, ReadError> {
        let shard = usize::from(shard_of(self.slot, SHARDS).0);
        let wanted = |key: &&Bytes| shard_of_key(key) == shard && rank_of(key) >= from_rank;
        let mut keys: Vec<_> = self.keys.keys().filter(wanted).cloned().collect();
        keys.sort_by_key(|key| rank_of(key));
        let next_rank = keys.get(limit).map(|key| rank_of(key));
        keys.truncate(limit);
        Ok(KeyPage::of(keys.into_iter().map(|key| (key.clone(), self.keys[&key].header)), next_rank))
    }
}
