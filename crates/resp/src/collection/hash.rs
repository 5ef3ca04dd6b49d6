//! The commands on hashes.

use super::replies::{Element, alternating, array, number};
use super::words::{WRONG_COUNT_OF_FIELDS, integer};
use super::{Field, Outcome, Word};
use crate::command::{Draft, Stop, float};
use crate::parser::parse_integer;
use crate::reply::{OK, Reply};

pub(super) fn set<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    set_all(keys, words, "hset").map(number)
}

pub(super) fn set_many<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    set_all(keys, words, "hmset").map(|_| OK)
}

/// Returns how many fields are new.
fn set_all<'a>(keys: &mut Draft<'a>, words: &[Word<'a>], name: &str) -> Result<usize, Stop> {
    let (pairs, []) = words[1..].as_chunks() else { return Err(Reply::wrong_arity(name).into()) };
    let hash = keys.hash(words[0])?;
    Ok(pairs.iter().filter(|&&[field, value]| hash.insert(field, value.into())).count())
}

pub(super) fn set_if_absent<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let old = keys.hash(words[0])?.update(words[1], |old| old.is_none().then_some(words[2].into()));
    Ok(number(old.is_none()))
}

pub(super) fn get<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    keys.hash(words[0])?.get(words[1]).reply(keys)
}

pub(super) fn get_many<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let hash = keys.hash(words[0])?;
    let values = Vec::from_iter(words[1..].iter().map(|field| hash.get(field)));
    array(keys, values)
}

pub(super) fn get_all<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let all = keys.hash(words[0])?.all().to_vec();
    alternating(keys, &all).map(Reply::Pairs)
}

pub(super) fn fields<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let all = keys.hash(words[0])?.all().to_vec();
    array(keys, all.into_iter().map(|(field, _)| field))
}

pub(super) fn values<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let all = keys.hash(words[0])?.all().to_vec();
    array(keys, all.into_iter().map(|(_, value)| value))
}

pub(super) fn has<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    Ok(number(keys.hash(words[0])?.get(words[1]).is_some()))
}

pub(super) fn value_length<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    Ok(number(keys.hash(words[0])?.get(words[1]).map_or(0, |field| field.value.len())))
}

pub(super) fn delete<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let hash = keys.hash(words[0])?;
    Ok(number(words[1..].iter().filter_map(|field| hash.remove(field)).count()))
}

pub(super) fn get_and_delete<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let fields = super::words::fields(words, WRONG_COUNT_OF_FIELDS)?;
    let hash = keys.hash(words[0])?;
    let values = Vec::from_iter(fields.iter().map(|field| hash.remove(field)));
    array(keys, values)
}

pub(super) fn add<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let amount = integer(words[2])?;
    let old = keys.hash(words[0])?.get(words[1]).map_or(Some(0), |old| parse_integer(old.value));
    let sum = old.ok_or(Reply::error("ERR hash value is not an integer"))?.checked_add(amount);
    let sum = sum.ok_or(Reply::error("ERR increment or decrement would overflow"))?;
    let text = keys.hold_one(itoa::Buffer::new().format(sum).as_bytes())?;
    edit(keys, words, text)?;
    Ok(Reply::Integer(sum))
}

pub(super) fn add_float<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    keys.count_read(float::cost_bytes(words[2]))?;
    let amount = float::parse(words[2]).ok_or(float::NOT_A_FLOAT)?;
    if !float::is_finite(amount) {
        return Err(Reply::error("ERR value is NaN or Infinity").into());
    }
    let old = keys.hash(words[0])?.get(words[1]).map_or(&b"0"[..], |old| old.value);
    keys.count_read(float::cost_bytes(old))?;
    let old = float::parse(old).ok_or(Reply::error("ERR hash value is not a float"))?;
    let text = keys.hold_one(float::add(old, amount)?.as_bytes())?;
    edit(keys, words, text)?;
    text.reply(keys)
}

/// The field keeps its deadline.
fn edit<'a>(keys: &mut Draft<'a>, words: &[Word<'a>], value: Word<'a>) -> Result<(), Stop> {
    keys.hash(words[0])?
        .update(words[1], |old| Some(Field { value, deadline: old.and_then(|old| old.deadline) }));
    Ok(())
}
