//! The commands that make a collection again, on any server.

use std::cell::Cell;

use bytes::Bytes;
use ebb_protocol::expiry::Deadline;
use ebb_protocol::value::{Value, ValueType};

use super::{Collection, Meter};
use crate::{command, double};

/// The command that takes a key and all the elements of a value of this type.
pub fn maker_of(value_type: ValueType) -> &'static str {
    match value_type {
        ValueType::String => "SET",
        ValueType::Hash => "HSET",
        ValueType::Set => "SADD",
        ValueType::SortedSet => "ZADD",
        ValueType::List => "RPUSH",
    }
}

/// For a key that is absent. The value's deadline is in Unix time. `None` for a string, and if it can't be read.
pub fn commands_for(key: &[u8], Value { header, bytes }: &Value) -> Option<Vec<Bytes>> {
    let (work, mut words) = (Cell::new(0), vec![maker_of(header.value_type).as_bytes(), key]);
    let (collection, deadline) = Collection::unpack(*header, bytes, Meter(&work))?;
    // No server takes a later time.
    let time = |deadline: Deadline| deadline.get().min(i64::MAX as u64).to_string().into_bytes();
    let mut commands = Vec::new();
    let scores: Vec<_>;
    match collection {
        Collection::Hash(mut hash) => {
            for &(name, field) in hash.all() {
                words.extend([name, field.value]);
                let expire = |it| command(&[&b"HPEXPIREAT"[..], key, &time(it), b"FIELDS", b"1", name]);
                commands.extend(field.deadline.map(expire));
            }
        }
        Collection::Set(mut set) => words.extend(set.all().iter().map(|(member, ())| member)),
        Collection::SortedSet(mut set) => {
            scores = set.all().iter().map(|&(member, score)| (double::print(score), member)).collect();
            words.extend(scores.iter().flat_map(|(score, member)| [score.as_bytes(), member]));
        }
        Collection::List(list) => words.extend(list.all()),
    }
    commands.insert(0, command(&words));
    commands.extend(deadline.map(|it| command(&[&b"PEXPIREAT"[..], key, &time(it)])));
    Some(commands)
}
