//! Reads a server's hashes, sets, sorted sets and lists. Each is read in one command, and so as it was at one time.

use std::time::Instant;

use anyhow::Result;
use ebb_protocol::value::ValueType;
use ebb_resp::MAX_COLLECTION_BYTES;
use redis::{Connection, Value as Reply, from_redis_value};

use crate::pipelines::{MOST_BYTES, ask, deadline, exchange, is_wrong_type};
use crate::{COLLECTION_TOO_LARGE, Item, Value};

/// No collection that fits takes this much of its server's memory. One that does isn't even read.
const MOST_MEMORY: usize = 64 * MAX_COLLECTION_BYTES;
const CHANGED_TYPE: &str = "its type changed while it was read";

type Key = (Vec<u8>, ValueType);

pub(crate) fn read_collections(
    connection: &mut Connection,
    keys: Vec<Vec<u8>>,
    take: &mut impl FnMut(Item) -> Result<()>,
) -> Result<()> {
    let (names, mut typed) = (ask(connection, &["TYPE"], &keys)?, Vec::new());
    for (key, name) in keys.into_iter().zip(names) {
        let name: String = from_redis_value(name.extract_error()?)?;
        match ValueType::ALL.into_iter().find(|it| it.name() == name) {
            Some(ValueType::String) => take((key, Err(CHANGED_TYPE.into())))?,
            Some(value_type) => typed.push((key, value_type)),
            None if name == "none" => {}
            None => take((key, Err(format!("it is a {name}, which Ebb does not support"))))?,
        }
    }
    // Lengths come first, since a server takes long to weigh a long collection.
    let length = |value_type| match value_type {
        ValueType::Hash => "HLEN",
        ValueType::Set => "SCARD",
        ValueType::SortedSet => "ZCARD",
        _ => "LLEN",
    };
    let measure = |(key, value_type): &Key| redis::cmd(length(*value_type)).arg(key).take();
    let short = within(connection, typed, measure, MAX_COLLECTION_BYTES / 2, take)?;
    let weigh = |(key, _): &Key| redis::cmd("MEMORY").arg("USAGE").arg(key).arg("SAMPLES").arg(0).take();
    let light =
        within(connection, short.into_iter().map(|(key, _)| key).collect(), weigh, MOST_MEMORY, take)?;
    let (mut batch, mut bytes) = (Vec::new(), 0);
    for (key, memory) in light {
        batch.push(key);
        bytes += memory.unwrap_or(MAX_COLLECTION_BYTES);
        if bytes >= MOST_BYTES {
            read(connection, std::mem::take(&mut batch), take)?;
            bytes = 0;
        }
    }
    read(connection, batch, take)
}

/// The keys for which a command gives at most `most`, or no number. It skips the others.
fn within(
    connection: &mut Connection,
    keys: Vec<Key>,
    command: impl Fn(&Key) -> redis::Cmd,
    most: usize,
    take: &mut impl FnMut(Item) -> Result<()>,
) -> Result<Vec<(Key, Option<usize>)>> {
    let (mut pipeline, mut kept) = (redis::pipe(), Vec::new());
    keys.iter().for_each(|key| _ = pipeline.add_command(command(key)));
    for (key, reply) in keys.into_iter().zip(exchange(connection, &pipeline)?) {
        match from_redis_value(reply).ok() {
            Some(size) if size > most => take((key.0, Err(COLLECTION_TOO_LARGE.into())))?,
            size => kept.push((key, size)),
        }
    }
    Ok(kept)
}

fn read(
    connection: &mut Connection,
    keys: Vec<Key>,
    take: &mut impl FnMut(Item) -> Result<()>,
) -> Result<()> {
    let mut pipeline = redis::pipe();
    for (key, value_type) in &keys {
        match value_type {
            ValueType::Hash => pipeline.cmd("HGETALL").arg(key),
            ValueType::Set => pipeline.cmd("SMEMBERS").arg(key),
            ValueType::SortedSet => pipeline.cmd("ZRANGE").arg(key).arg(&["0", "-1", "WITHSCORES"]),
            _ => pipeline.cmd("LRANGE").arg(key).arg(&["0", "-1"]),
        };
        pipeline.cmd("PTTL").arg(key);
    }
    let (mut replies, mut hashes) = (exchange(connection, &pipeline)?.into_iter(), Vec::new());
    // After the replies, so that no key's life is cut short.
    let now = Instant::now();
    for (key, value_type) in keys {
        let [elements, life] = [(); 2].map(|()| replies.next().expect("each command has a reply"));
        if is_wrong_type(&elements) {
            take((key, Err(CHANGED_TYPE.into())))?;
            continue;
        }
        let (words, life) =
            (words(value_type, elements.extract_error()?)?, from_redis_value(life.extract_error()?)?);
        if !words.is_empty() && life >= -1 {
            match Value::collection(value_type, words, deadline(now, life)) {
                Ok(hash) if value_type == ValueType::Hash => hashes.push((key, hash)),
                value => take((key, value))?,
            }
        }
    }
    take_hashes(connection, hashes, take)
}

fn words(value_type: ValueType, elements: Reply) -> Result<Vec<Vec<u8>>> {
    Ok(match value_type {
        ValueType::Hash => {
            let pairs: Vec<(Vec<u8>, Vec<u8>)> = from_redis_value(elements)?;
            pairs.into_iter().flat_map(<[_; 2]>::from).collect()
        }
        ValueType::SortedSet => {
            let pairs: Vec<(Vec<u8>, f64)> = from_redis_value(elements)?;
            pairs.into_iter().flat_map(|(member, score)| [format!("{score:e}").into(), member]).collect()
        }
        _ => from_redis_value(elements)?,
    })
}

/// With their fields' deadlines, if the server has such.
fn take_hashes(
    connection: &mut Connection,
    hashes: Vec<(Vec<u8>, Value)>,
    take: &mut impl FnMut(Item) -> Result<()>,
) -> Result<()> {
    let mut pipeline = redis::pipe();
    for (key, Value { words, .. }) in &hashes {
        pipeline.cmd("HPTTL").arg(key).arg("FIELDS").arg(words.len() / 2);
        words.iter().step_by(2).for_each(|field| _ = pipeline.arg(field));
    }
    let (replies, now) = (exchange(connection, &pipeline)?, Instant::now());
    for ((key, mut hash), lives) in hashes.into_iter().zip(replies) {
        let lives: Vec<i64> = match lives {
            Reply::ServerError(error)
                if error.details().is_some_and(|it| it.starts_with("unknown command")) =>
            {
                Vec::new()
            }
            lives if is_wrong_type(&lives) => Vec::new(),
            lives => from_redis_value(lives.extract_error()?)?,
        };
        let fields = hash.words.iter().step_by(2).zip(&lives);
        hash.field_deadlines =
            fields.filter_map(|(it, life)| deadline(now, *life).map(|end| (it.clone(), end))).collect();
        // A field that has gone since may have expired.
        let mut is_there = lives.iter().flat_map(|life| [*life != -2; 2]);
        hash.words.retain(|_| is_there.next().unwrap_or(true));
        if !hash.words.is_empty() {
            take((key, Ok(hash)))?;
        }
    }
    Ok(())
}
