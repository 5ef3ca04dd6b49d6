//! Unions, intersections and differences. Those of sorted sets also take sets, whose members have the score 1.

use ebb_protocol::value::ValueType;

use super::replies::{listing, number};
use super::words::{NEGATIVE_LIMIT, at_least, counted};
use super::{Collection, Entries, Outcome, Set, SortedSet, Word, set};
use crate::command::{Draft, Stop};
use crate::double;
use crate::reply::{Reply, SYNTAX_ERROR};
use crate::table::is;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Operation {
    Union,
    Intersection,
    Difference,
}

/// What becomes of the result.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Use {
    Listed,
    Counted,
    Stored,
}

struct Source<'a> {
    key: Word<'a>,
    is_sorted: bool,
    length: usize,
    weight: f64,
}

/// Makes one score of two.
type Aggregate = fn(f64, f64) -> f64;
const SUM: Aggregate = |one, other| or_zero(one + other);

pub(super) fn of_sets<'a>(
    keys: &mut Draft<'a>,
    words: &[Word<'a>],
    operation: Operation,
    usage: Use,
) -> Outcome {
    let (names, mut options) = match usage {
        Use::Listed => (words, &[][..]),
        Use::Stored => (&words[1..], &[][..]),
        Use::Counted => counted(words),
    };
    let mut limit = 0;
    while let [option, wanted, rest @ ..] = options
        && is(option, "limit")
    {
        (limit, options) = (at_least(0, wanted, NEGATIVE_LIMIT)?, rest);
    }
    if !options.is_empty() {
        return Err(SYNTAX_ERROR.into());
    }
    let sources = names.iter().map(|key| source(keys, key, false)).collect::<Result<_, _>>()?;
    let members = combine(keys, sources, operation, SUM)?.into_iter().map(|(member, _)| member);
    match usage {
        Use::Listed => set::reply(keys, members.collect()),
        Use::Counted => Ok(count(members.len(), limit)),
        Use::Stored => {
            let set = Set::of(members.map(|member| (member, ())).collect(), keys.meter());
            keys.store(words[0], Collection::Set(set)).map(number)
        }
    }
}

pub(super) fn of_sorted_sets<'a>(
    keys: &mut Draft<'a>,
    words: &[Word<'a>],
    operation: Operation,
    usage: Use,
) -> Outcome {
    let (names, mut options) = counted(&words[usize::from(usage == Use::Stored)..]);
    let mut sources = Vec::new();
    for key in names {
        let is_sorted = keys.presence(key)? != Some(ValueType::Set);
        sources.push(source(keys, key, is_sorted)?);
    }
    let (mut aggregate, mut with_scores, mut limit) = (SUM, false, 0);
    let has_scores = operation != Operation::Difference && usage != Use::Counted;
    while let [option, rest @ ..] = options {
        options = match rest {
            _ if is(option, "weights") && has_scores && rest.len() >= sources.len() => {
                for (source, word) in sources.iter_mut().zip(rest) {
                    source.weight =
                        double::parse(word).ok_or(Reply::error("ERR weight value is not a float"))?;
                }
                &rest[sources.len()..]
            }
            [name, rest @ ..] if is(option, "aggregate") && has_scores => {
                aggregate = match name {
                    _ if is(name, "sum") => SUM,
                    _ if is(name, "min") => |one, other| if other < one { other } else { one },
                    _ if is(name, "max") => |one, other| if other > one { other } else { one },
                    _ => return Err(SYNTAX_ERROR.into()),
                };
                rest
            }
            _ if is(option, "withscores") && usage == Use::Listed => {
                with_scores = true;
                rest
            }
            [wanted, rest @ ..] if is(option, "limit") && usage == Use::Counted => {
                limit = at_least(0, wanted, NEGATIVE_LIMIT)?;
                rest
            }
            _ => return Err(SYNTAX_ERROR.into()),
        };
    }
    let mut set = SortedSet::of_any(combine(keys, sources, operation, aggregate)?, keys.meter());
    match usage {
        Use::Listed => listing(keys, set.all(), with_scores),
        Use::Counted => Ok(count(set.len(), limit)),
        Use::Stored => keys.store(words[0], Collection::SortedSet(set.without_negative_zeros())).map(number),
    }
}

fn source<'a>(keys: &mut Draft<'a>, key: Word<'a>, is_sorted: bool) -> Result<Source<'a>, Stop> {
    let length = if is_sorted { keys.sorted_set(key)?.len() } else { keys.set(key)?.len() };
    Ok(Source { key, is_sorted, length, weight: 1.0 })
}

/// A limit of 0 is none.
fn count(length: usize, limit: usize) -> Reply {
    number(if limit == 0 { length } else { length.min(limit) })
}

fn or_zero(score: f64) -> f64 {
    if score.is_nan() { 0.0 } else { score }
}

fn combine<'a>(
    keys: &mut Draft<'a>,
    mut sources: Vec<Source<'a>>,
    operation: Operation,
    aggregate: Aggregate,
) -> Result<Vec<(Word<'a>, f64)>, Stop> {
    // Valkey adds scores in this order, which decides how they are rounded.
    if operation != Operation::Difference {
        sources.sort_by_key(|source| source.length);
    }
    let mut first = weighted(keys, &sources[0])?;
    first.iter_mut().for_each(|(_, score)| *score = or_zero(*score));
    let mut result = Entries::of(first, keys.meter());
    for source in &sources[1..] {
        if result.len() == 0 && operation != Operation::Union {
            break;
        }
        let members = weighted(keys, source)?.into_iter();
        match operation {
            Operation::Union => members.for_each(|(member, score)| {
                result.update(member, |old| {
                    Some(old.map_or(or_zero(score), |old| aggregate(old, or_zero(score))))
                });
            }),
            Operation::Intersection => {
                let common = members.filter_map(|(it, score)| Some((it, aggregate(result.get(it)?, score))));
                result = Entries::of(common.collect(), keys.meter());
            }
            Operation::Difference => members.for_each(|(member, _)| _ = result.remove(member)),
        }
    }
    Ok(result.all().to_vec())
}

fn weighted<'a>(keys: &mut Draft<'a>, source: &Source<'a>) -> Result<Vec<(Word<'a>, f64)>, Stop> {
    keys.meter().steps(source.length);
    Ok(if source.is_sorted {
        keys.sorted_set(source.key)?.all().iter().map(|&(it, score)| (it, score * source.weight)).collect()
    } else {
        keys.set(source.key)?.all().iter().map(|&(it, ())| (it, source.weight)).collect()
    })
}
