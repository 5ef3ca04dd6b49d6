//! `HRANDFIELD`, `SRANDMEMBER` and `ZRANDMEMBER`. Every run of one request picks the same elements.

use rand::Rng;
use rand::seq::index;

use super::replies::{Element, array, check_length, listing};
use super::words::signed_count;
use super::{Entries, Outcome, Word};
use crate::command::{Draft, Stop};
use crate::reply::{Reply, SYNTAX_ERROR};
use crate::table::is;

/// Finds the entries under a key.
pub(super) type Open<'a, V> = for<'k> fn(&'k mut Draft<'a>, Word<'a>) -> Result<&'k mut Entries<'a, V>, Stop>;

pub(super) fn field<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    with_values(keys, words, "withvalues", Draft::hash)
}

pub(super) fn scored_member<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    with_values(keys, words, "withscores", |keys, key| Ok(keys.sorted_set(key)?.in_order()))
}

pub(super) fn member<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    match *words {
        [key] => one(keys, key, Draft::set),
        [key, count] => {
            let picked = pick(keys, key, signed_count(count)?, Draft::set)?;
            array(keys, picked.into_iter().map(|(member, ())| member))
        }
        _ => Err(SYNTAX_ERROR.into()),
    }
}

/// A negative count allows repeats.
pub(super) fn pick<'a, V: Copy>(
    keys: &mut Draft<'a>,
    key: Word<'a>,
    count: i64,
    open: Open<'a, V>,
) -> Result<Vec<(Word<'a>, V)>, Stop> {
    let (length, wanted) = (open(keys, key)?.len(), count.unsigned_abs() as usize);
    let places = if count < 0 && length > 0 {
        check_length(keys, wanted)?;
        (0..wanted).map(|_| keys.random().random_range(0..length)).collect()
    } else if wanted < length {
        index::sample(keys.random(), length, wanted).into_vec()
    } else {
        Vec::from_iter(0..length)
    };
    let all = open(keys, key)?.all();
    Ok(places.into_iter().map(|place| all[place]).collect())
}

fn one<'a, V: Copy>(keys: &mut Draft<'a>, key: Word<'a>, open: Open<'a, V>) -> Outcome {
    pick(keys, key, 1, open)?.pop().map(|(word, _)| word).reply(keys)
}

fn with_values<'a, V: Element>(
    keys: &mut Draft<'a>,
    words: &[Word<'a>],
    option: &str,
    open: Open<'a, V>,
) -> Outcome {
    let [key, count, ref options @ ..] = *words else { return one(keys, words[0], open) };
    let count = signed_count(count)?;
    match options {
        [] => {}
        [word] if is(word, option) && count.abs() <= i64::MAX / 2 => {}
        [word] if is(word, option) => return Err(Reply::error("ERR value is out of range").into()),
        _ => return Err(SYNTAX_ERROR.into()),
    }
    let picked = pick(keys, key, count, open)?;
    listing(keys, &picked, !options.is_empty())
}
