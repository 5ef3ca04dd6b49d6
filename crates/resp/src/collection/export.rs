//! How a value leaves its shard: with its deadlines in Unix time, and as commands that make it again on any server.

use std::cell::Cell;

use bytes::Bytes;
use ebb_protocol::backup::LoggedTime;
use ebb_protocol::expiry::Deadline;
use ebb_protocol::value::{Value, ValueType};

use super::packed::Head;
use super::{Collection, Meter};
use crate::{command, double};

/// The value with its deadlines in Unix time, less what its shard had found expired. A deadline may come out later than
/// it was, which must bring back neither a key nor a field.
pub fn in_unix_time(time: LoggedTime, value: Value) -> Option<Value> {
    let may_have_fields = value.header.value_type == ValueType::Hash && !value.has_expired(time.millis);
    let pruned = may_have_fields.then(|| without_expired_fields(&value, time.millis)).flatten();
    time.in_unix_time(pruned.unwrap_or(value))
}

/// `None` if it has none. A hash that hasn't expired has a field that hasn't.
fn without_expired_fields(Value { header, bytes }: &Value, millis: u64) -> Option<Value> {
    Head::read(*header, &mut &bytes[..]).filter(|head| head.has_field_deadlines)?;
    let work = Cell::new(0);
    let (mut collection, deadline) = Collection::unpack(*header, bytes, Meter(&work))?;
    let Collection::Hash(hash) = &mut collection else { return None };
    let before = hash.len();
    hash.forget(|field| field.deadline.is_some_and(|it| it.get() < millis));
    (hash.len() < before).then(|| collection.pack(deadline))?
}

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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::collection::{Field, Hash};

    #[test]
    fn a_field_that_had_expired_stays_gone_though_deadlines_come_out_later() {
        let field = |deadline| Field { value: b"v", deadline: Deadline::new(deadline) };
        let time = LoggedTime { millis: 100, unix_offset_millis: 1000 }.after_jump(5000);
        let commands = |fields: Vec<(&[u8], Field)>, deadline| {
            let work = Cell::new(0);
            let value =
                Collection::Hash(Hash::of(fields, Meter(&work))).pack(Deadline::new(deadline)).unwrap();
            let commands = commands_for(b"key", &in_unix_time(time, value)?).unwrap().concat();
            let words =
                commands.split(|byte| *byte == b'\n').filter(|it| !matches!(it, [] | [b'*' | b'$', ..]));
            Some(Vec::from_iter(words.map(|it| str::from_utf8(it).unwrap().trim())).join(" "))
        };
        assert_eq!(
            commands(vec![(b"gone", field(99)), (b"soon", field(100)), (b"lasts", field(0))], 0).unwrap(),
            "HSET key soon v lasts v HPEXPIREAT key 6100 FIELDS 1 soon"
        );
        assert_eq!(
            commands(vec![(b"gone", field(99)), (b"lasts", field(0))], 900).unwrap(),
            "HSET key lasts v PEXPIREAT key 6900"
        );
        assert_eq!(commands(vec![(b"gone", field(99))], 900), None);
    }
}
