//! The commands on one set's members. Those that combine sets are in [`super::algebra`].

use super::picks::pick;
use super::replies::{Element, array, each, number};
use super::words::{NOT_POSITIVE, at_least};
use super::{Outcome, Set, Word};
use crate::command::Draft;
use crate::parser::parse_integer;
use crate::reply::{Reply, SYNTAX_ERROR};

/// Valkey lists a set of up to this many integers in their order, and applications come to rely on that.
const MOST_ORDERED_INTEGERS: usize = 512;

pub(super) fn add<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let set = keys.set(words[0])?;
    Ok(number(words[1..].iter().filter(|member| insert(set, member)).count()))
}

/// Returns whether it is new. If not, the set needn't be written.
fn insert<'a>(set: &mut Set<'a>, member: Word<'a>) -> bool {
    set.update(member, |old| old.is_none().then_some(())).is_none()
}

pub(super) fn remove<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let set = keys.set(words[0])?;
    Ok(number(words[1..].iter().filter_map(|member| set.remove(member)).count()))
}

pub(super) fn has<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    Ok(number(keys.set(words[0])?.get(words[1]).is_some()))
}

pub(super) fn has_many<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let set = keys.set(words[0])?;
    let found = Vec::from_iter(words[1..].iter().map(|member| usize::from(set.get(member).is_some())));
    array(keys, found)
}

pub(super) fn members<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let all = keys.set(words[0])?.all().iter().map(|(member, ())| *member).collect();
    reply(keys, all)
}

pub(super) fn reply(keys: &mut Draft, mut members: Vec<Word>) -> Outcome {
    if members.len() <= MOST_ORDERED_INTEGERS && members.iter().all(|member| parse_integer(member).is_some())
    {
        members.sort_by_cached_key(|member| parse_integer(member));
    }
    each(keys, members).map(Reply::Set)
}

pub(super) fn pop<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let count = match words {
        [_] => None,
        [_, count] => Some(at_least(0, count, NOT_POSITIVE)?),
        _ => return Err(SYNTAX_ERROR.into()),
    };
    let picked = pick(keys, words[0], count.unwrap_or(1) as i64, Draft::set)?;
    let set = keys.set(words[0])?;
    let members = Vec::from_iter(picked.into_iter().map(|(member, ())| member));
    members.iter().for_each(|member| _ = set.remove(member));
    if count.is_some() { reply(keys, members) } else { members.first().copied().reply(keys) }
}

pub(super) fn move_member<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let (from, to, member) = (words[0], words[1], words[2]);
    if keys.set(from)?.len() == 0 {
        return Ok(number(false));
    }
    keys.set(to)?;
    let is_there = keys.set(from)?.get(member).is_some();
    if is_there && from != to {
        keys.set(from)?.remove(member);
        insert(keys.set(to)?, member);
    }
    Ok(number(is_there))
}
