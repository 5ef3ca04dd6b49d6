//! `redis.call`: the commands of a running script.

use std::collections::HashSet;

use bytes::Bytes;
use ebb_lua::{Called, Host};
use ebb_protocol::slots::{MAX_KEY_BYTES, MAX_VALUE_BYTES, slot_of};

use super::{Script, replies};
use crate::command::{Command, Draft, Stop};
use crate::reply::Reply;
use crate::table::{self, Data, Kind, Query, Spec, is};
use crate::{discovery, double};

/// Only `KEYS` are read ahead. Each other key that must come from the disk may cost one more run of the request.
const MOST_UNNAMED_KEYS: usize = 1000;
/// Up to so many `KEYS` are searched one by one.
const FEW_KEYS: usize = 16;

/// What the scripts of one request have used.
#[derive(Default)]
pub(crate) struct Usage {
    unnamed_keys: HashSet<Bytes>,
}

pub(super) struct Commands<'a, 'b> {
    script: &'a Script,
    draft: &'a mut Draft<'b>,
    /// `KEYS`. It is filled only when a search of the first few has failed.
    named_keys: HashSet<Bytes>,
    /// Why the script was halted.
    pub stop: Option<Stop>,
}

impl Host for Commands<'_, '_> {
    fn call(&mut self, words: Vec<ebb_lua::Reply>, wants_resp3: bool) -> Option<Called> {
        let reply = match self.run(words.into_iter().map(word).collect()) {
            Ok(reply) | Err(Stop::Error(reply)) => reply,
            Err(stop) => {
                self.stop = Some(stop);
                return None;
            }
        };
        let bytes = reply.value_bytes();
        Some(Called { reply: replies::for_script(reply, wants_resp3), bytes })
    }
}

impl<'a, 'b> Commands<'a, 'b> {
    pub fn new(script: &'a Script, draft: &'a mut Draft<'b>) -> Self {
        Self { script, draft, named_keys: HashSet::new(), stop: None }
    }

    fn run(&mut self, mut words: Vec<Bytes>) -> Result<Reply, Stop> {
        let name = words.remove(0);
        let Some(spec) = table::find(&name) else {
            return if is(&name, "time") && words.is_empty() {
                self.time()
            } else {
                Err(unknown(&name).into())
            };
        };
        if !spec.takes(words.len()) {
            return Err(Reply::error("ERR Wrong number of args calling command from script").into());
        }
        match spec.kind {
            Kind::Query(query @ (Query::Ping | Query::Echo | Query::Select)) => {
                Ok(discovery::answer_alone(query, &words))
            }
            Kind::Data(data) if !matches!(data, Data::Eval(_)) => {
                self.admit(spec, &words)?;
                let reply = Command::parse(data, words)?.run(self.draft)?;
                self.draft.count_work().map(|()| reply)
            }
            _ => Err(Reply::error("ERR This command is not allowed from script").into()),
        }
    }

    /// Holds a command to all that a gateway would, and to what the script has declared.
    fn admit(&mut self, spec: &Spec, words: &[Bytes]) -> Result<(), Stop> {
        let refuse = |why| Err(Reply::error(why).into());
        if spec.writes() && self.script.is_read_only {
            return refuse("ERR Write commands are not allowed from read-only scripts.");
        } else if words.iter().any(|word| word.len() > MAX_VALUE_BYTES) {
            return refuse("ERR value is too large: a value may have 8 MiB");
        }
        let Some(first) = self.script.keys.first() else {
            return refuse(
                "ERR Script attempted to access a key, but names none in KEYS: name one of its slot",
            );
        };
        for key in spec.keys(words).filter(|key| !self.script.keys.iter().take(FEW_KEYS).any(|it| it == *key))
        {
            if key.len() > MAX_KEY_BYTES {
                return refuse("ERR key is too large: a key may have 16 KiB");
            } else if slot_of(key) != slot_of(first) {
                return refuse("ERR Script attempted to access keys that do not hash to the same slot");
            } else if self.named_keys.is_empty() {
                self.named_keys.extend(self.script.keys.iter().cloned());
            }
            if !self.named_keys.contains(key) {
                self.draft.scripts.unnamed_keys.insert(key.clone());
            }
        }
        if self.draft.scripts.unnamed_keys.len() > MOST_UNNAMED_KEYS {
            let why =
                "ERR script used too many keys, and had no effect: it may use 1,000 that KEYS doesn't name";
            return Err(Stop::Limit(why));
        }
        self.draft.count_written(if spec.writes() { words.iter().map(Bytes::len).sum() } else { 0 })
    }

    /// The shard's clock, by which its keys expire.
    fn time(&mut self) -> Result<Reply, Stop> {
        let micros = self.draft.unique_time()?;
        Ok(Reply::Array(
            [micros / 1_000_000, micros % 1_000_000].map(|part| Reply::bulk(part.to_string())).into(),
        ))
    }
}

fn unknown(name: &[u8]) -> Reply {
    let name = crate::reply::excerpt(name);
    Reply::error(format!("ERR Unknown command called from script: Ebb does not support '{name}'"))
}

fn word(word: ebb_lua::Reply) -> Bytes {
    match word {
        ebb_lua::Reply::Bulk(bytes) => bytes,
        // -0 too.
        ebb_lua::Reply::Double(0.0) => "0".into(),
        ebb_lua::Reply::Double(number) => double::print(number).into(),
        _ => unreachable!("a word is a string or a number"),
    }
}
