//! Writes out one thread's requests, and holds each answer against the oracle.

use rustc_hash::FxHashMap;

use super::keyspace::{Key, Keyspace};
use super::request::{Action, Request, Share};
use crate::Value;
use crate::oracle::{ABSENT, Counter, Fate, Register, Tick, Verdict, Version};
use crate::wire::{write_command, write_word, write_word_count};

pub(super) struct Checker {
    keyspace: Keyspace,
    share: Share,
    now: Tick,
    last_version: Version,
    /// All that is kept of a key at rest: 4 bytes.
    resting: Vec<Version>,
    busy: FxHashMap<usize, Register>,
    written_groups: Vec<bool>,
    counters: Vec<Counter>,
    scratch: Vec<u8>,
    pub violations: Vec<String>,
}

impl Checker {
    pub fn new(keyspace: &Keyspace, share: Share) -> Self {
        let groups = keyspace.all_groups().div_ceil(share.of) as usize;
        Self {
            keyspace: keyspace.clone(),
            share,
            now: 0,
            last_version: ABSENT,
            resting: vec![ABSENT; groups * usize::from(keyspace.group_size)],
            busy: FxHashMap::default(),
            written_groups: vec![false; groups],
            counters: share.among(keyspace.counters).map(|_| Counter::default()).collect(),
            scratch: Vec::new(),
            violations: Vec::new(),
        }
    }

    pub fn written_groups(&self) -> Vec<u32> {
        self.share
            .among(self.keyspace.all_groups())
            .filter(|&group| self.written_groups[self.place(group)])
            .collect()
    }

    pub fn written_counters(&self) -> Vec<u32> {
        let written = |&counter: &u32| !self.counters[self.place(counter)].is_untouched();
        self.share.among(self.keyspace.counters).filter(written).collect()
    }

    /// Begins an attempt.
    pub fn send(&mut self, request: &mut Request, out: &mut Vec<u8>) {
        self.now += 1;
        request.sent = self.now;
        request.attempts += 1;
        if request.action == Action::Set {
            self.last_version = self.keyspace.version_after(self.last_version);
            request.version = self.last_version;
        }
        self.encode(request, out);

        let Request { action, sent, version, .. } = *request;
        let place = self.place(request.first.group);
        match action {
            Action::Increment => self.counters[place].begin_increment(sent),
            Action::GetCounter => self.counters[place].begin_read(sent),
            Action::Get | Action::Set | Action::Delete => {
                self.written_groups[place] |= action != Action::Get;
                self.update_each(request, |register| {
                    if action != Action::Set {
                        register.begin_read(sent);
                    }
                    if action != Action::Get {
                        register.begin_write(version);
                    }
                    Ok(())
                });
            }
        }
    }

    /// Ends an attempt with nothing learnt about the key's value.
    pub fn conclude(&mut self, request: &Request, fate: Fate) {
        self.now += 1;
        let (now, place) = (self.now, self.place(request.first.group));
        let Request { action, sent, version, .. } = *request;
        match action {
            Action::Increment => self.counters[place].cancel_increment(fate, sent),
            Action::GetCounter => self.counters[place].cancel_read(sent),
            Action::Get | Action::Set | Action::Delete => self.update_each(request, |register| {
                if action != Action::Set {
                    register.cancel_read(sent);
                }
                if action == Action::Get { Ok(()) } else { register.end_write(version, fate, sent, now) }
            }),
        }
    }

    /// Ends an attempt with its reply. Returns whether the reply is of a kind that the request can have.
    pub fn answer(&mut self, request: &Request, reply: &Value) -> bool {
        self.now += 1;
        let (sent, place) = (request.sent, self.place(request.first.group));
        match (request.action, reply) {
            (Action::Set, Value::Status(status)) if status == "OK" => self.conclude(request, Fate::Applied),
            (Action::Delete, &Value::Integer(count @ 0..=1)) => {
                self.update_each(request, |register| register.check_delete(count == 1, sent));
                self.conclude(request, Fate::Applied);
            }
            (Action::Get, Value::Bulk(_) | Value::Null) if request.keys == 1 => {
                self.check_value(request.first, reply, sent);
            }
            (Action::Get, Value::Array(values)) if values.len() == usize::from(request.keys) => {
                for (key, value) in request.each_key(self.keyspace.group_size).zip(values) {
                    self.check_value(key, value, sent);
                }
            }
            (Action::Increment, &Value::Integer(result)) => {
                let verdict = self.counters[place].end_increment(result, sent);
                self.note(&self.keyspace.counter_name(request.first.group), verdict);
            }
            (Action::GetCounter, _) if *reply == Value::Null || reply.number().is_some() => {
                let verdict = self.counters[place].end_read(reply.number().unwrap_or(0), sent);
                self.note(&self.keyspace.counter_name(request.first.group), verdict);
            }
            (action, _) => {
                self.violations.push(format!("{action:?} in slot {} got the reply {reply:?}", request.slot));
                self.conclude(request, Fate::Uncertain);
                return false;
            }
        }
        true
    }

    fn encode(&mut self, request: &Request, out: &mut Vec<u8>) {
        let counter = || self.keyspace.counter_name(request.first.group);
        let (name, words_for_each_key) = match (request.action, request.keys) {
            (Action::Increment, _) => return write_command(&[b"INCR".as_slice(), &counter()], out),
            (Action::GetCounter, _) => return write_command(&[b"GET".as_slice(), &counter()], out),
            (Action::Get, 1) => ("GET", 1),
            (Action::Get, _) => ("MGET", 1),
            (Action::Set, 1) => ("SET", 2),
            (Action::Set, _) => ("MSET", 2),
            (Action::Delete, _) => ("DEL", 1),
        };
        write_word_count(1 + words_for_each_key * usize::from(request.keys), out);
        write_word(name.as_bytes(), out);
        for key in request.each_key(self.keyspace.group_size) {
            write_word(&self.keyspace.key_name(key), out);
            if request.action == Action::Set {
                self.keyspace.write_value(key, request.version, &mut self.scratch);
                write_word(&self.scratch, out);
            }
        }
    }

    fn check_value(&mut self, key: Key, value: &Value, sent: Tick) {
        let found = match value {
            Value::Null => Some(ABSENT),
            Value::Bulk(bytes) => self.keyspace.version_of(key, bytes, &mut self.scratch),
            _ => None,
        };
        let now = self.now;
        self.update(key, |register| match found {
            Some(version) => register.end_read(version, sent, now),
            None => {
                register.cancel_read(sent);
                Err(format!("a read found {value:?}, which was never written"))
            }
        });
    }

    fn update_each(&mut self, request: &Request, change: impl Fn(&mut Register) -> Verdict) {
        request.each_key(self.keyspace.group_size).for_each(|key| self.update(key, &change));
    }

    fn update(&mut self, key: Key, change: impl FnOnce(&mut Register) -> Verdict) {
        let place = self.place(key.group) * usize::from(self.keyspace.group_size) + usize::from(key.index);
        let register = self.busy.entry(place).or_insert_with(|| Register::holding(self.resting[place]));
        let verdict = change(register);
        if let Some(version) = register.at_rest() {
            self.resting[place] = version;
            self.busy.remove(&place);
        }
        if verdict.is_err() {
            self.note(&self.keyspace.key_name(key), verdict);
        }
    }

    fn note(&mut self, name: &[u8], verdict: Verdict) {
        if let Err(reason) = verdict {
            let slot = ebb_protocol::slots::slot_of(name);
            self.violations.push(format!("key {} in slot {slot}: {reason}", name.escape_ascii()));
        }
    }

    /// Where a group or counter is in this thread's lists.
    fn place(&self, number: u32) -> usize {
        (number / self.share.of) as usize
    }
}
