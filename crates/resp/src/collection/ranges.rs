//! The commands on a range of a sorted set.

use std::ops::Range;

use super::replies::{listing, number};
use super::words::{End, integer, places};
use super::{Collection, Outcome, SortedSet, Word};
use crate::command::Draft;
use crate::double;
use crate::reply::{Reply, SYNTAX_ERROR};
use crate::table::is;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum By {
    Rank,
    Score,
    Member,
}

enum Bounds<'a> {
    /// They count from the end at which the command starts.
    Ranks(i64, i64),
    Scores([Bound<f64>; 2]),
    Members([Bound<Limit<'a>>; 2]),
}

struct Bound<T> {
    at: T,
    is_included: bool,
}

#[derive(PartialEq, PartialOrd)]
enum Limit<'a> {
    BeforeAll,
    Member(Word<'a>),
    AfterAll,
}

impl<'a> Bounds<'a> {
    fn parse(by: By, low: Word<'a>, high: Word<'a>) -> Result<Self, Reply> {
        match by {
            By::Rank => Ok(Self::Ranks(integer(low)?, integer(high)?)),
            By::Score => (score_bound(low).zip(score_bound(high)))
                .map(|bounds| Self::Scores(bounds.into()))
                .ok_or(Reply::error("ERR min or max is not a float")),
            By::Member => (member_bound(low).zip(member_bound(high)))
                .map(|bounds| Self::Members(bounds.into()))
                .ok_or(Reply::error("ERR min or max not valid string range item")),
        }
    }

    /// From the lowest.
    fn ranks(&self, all: &[(Word<'a>, f64)], from: End) -> Range<usize> {
        match self {
            Self::Ranks(first, last) => match (places(*first, *last, all.len()), from) {
                (ranks, End::First) => ranks,
                (ranks, End::Last) => all.len() - ranks.end..all.len() - ranks.start,
            },
            Self::Scores(bounds) => between(all, bounds, |(_, score)| *score),
            Self::Members(bounds) => between(all, bounds, |(member, _)| Limit::Member(member)),
        }
    }
}

fn between<E, T: PartialOrd>(all: &[E], [low, high]: &[Bound<T>; 2], of: impl Fn(&E) -> T) -> Range<usize> {
    let start = all.partition_point(|it| if low.is_included { of(it) < low.at } else { of(it) <= low.at });
    let is_within = |it: &E| if high.is_included { of(it) <= high.at } else { of(it) < high.at };
    start..start + all[start..].partition_point(is_within)
}

fn score_bound(word: Word) -> Option<Bound<f64>> {
    let open = word.strip_prefix(b"(");
    let number = open.unwrap_or(word);
    Some(Bound {
        at: if number.is_empty() { 0.0 } else { double::nearest(number)? },
        is_included: open.is_none(),
    })
}

fn member_bound(word: Word) -> Option<Bound<Limit>> {
    let at = match word {
        b"-" => Limit::BeforeAll,
        b"+" => Limit::AfterAll,
        [b'[' | b'(', member @ ..] => Limit::Member(member),
        _ => return None,
    };
    Some(Bound { at, is_included: word[0] == b'[' })
}

/// What `ZRANGE` and its like ask for.
struct Query<'a> {
    bounds: Bounds<'a>,
    from: End,
    with_scores: bool,
    /// A negative one leaves nothing.
    offset: i64,
    /// A negative one is none.
    limit: i64,
}

impl<'a> Query<'a> {
    /// `words` follow the key. `fixed` is what the command's name says, if options don't.
    fn parse(words: &[Word<'a>], fixed: Option<(By, End)>, is_stored: bool) -> Result<Self, Reply> {
        let (mut by, mut from) = fixed.unzip();
        let (mut with_scores, mut offset, mut limit, mut options) = (false, 0, -1, words[2..].iter());
        while let Some(option) = options.next() {
            match options.as_slice() {
                _ if is(option, "withscores") && !is_stored => with_scores = true,
                [first, second, rest @ ..] if is(option, "limit") => {
                    (offset, limit, options) = (integer(first)?, integer(second)?, rest.iter());
                }
                _ if is(option, "rev") && from.is_none() => from = Some(End::Last),
                _ if is(option, "bylex") && by.is_none() => by = Some(By::Member),
                _ if is(option, "byscore") && by.is_none() => by = Some(By::Score),
                _ => return Err(SYNTAX_ERROR),
            }
        }
        let (by, from) = (by.unwrap_or(By::Rank), from.unwrap_or(End::First));
        if by == By::Rank && limit != -1 {
            let error =
                "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX";
            return Err(Reply::error(error));
        } else if by == By::Member && with_scores {
            return Err(Reply::error("ERR syntax error, WITHSCORES not supported in combination with BYLEX"));
        }
        let low = usize::from(by != By::Rank && from == End::Last);
        let bounds = Bounds::parse(by, words[low], words[1 - low])?;
        Ok(Self { bounds, from, with_scores, offset: if by == By::Rank { 0 } else { offset }, limit })
    }

    /// From the lowest.
    fn select(&self, set: &mut SortedSet<'a>) -> Vec<(Word<'a>, f64)> {
        let all = set.all();
        let within = &all[self.bounds.ranks(all, self.from)];
        let at_most = |wanted: i64, most: usize| usize::try_from(wanted).map_or(most, |it| it.min(most));
        let skipped = at_most(self.offset, within.len());
        let count = at_most(self.limit, within.len() - skipped);
        let start = if self.from == End::First { skipped } else { within.len() - skipped - count };
        within[start..start + count].to_vec()
    }
}

pub(super) fn list<'a>(keys: &mut Draft<'a>, words: &[Word<'a>], fixed: Option<(By, End)>) -> Outcome {
    let query = Query::parse(&words[1..], fixed, false)?;
    let mut selected = query.select(keys.sorted_set(words[0])?);
    if query.from == End::Last {
        selected.reverse();
    }
    listing(keys, &selected, query.with_scores)
}

pub(super) fn store<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let selected = Query::parse(&words[2..], None, true)?.select(keys.sorted_set(words[1])?);
    keys.store(words[0], Collection::SortedSet(SortedSet::of_ordered(selected, keys.meter()))).map(number)
}

pub(super) fn count<'a>(keys: &mut Draft<'a>, words: &[Word<'a>], by: By) -> Outcome {
    let bounds = Bounds::parse(by, words[1], words[2])?;
    Ok(number(bounds.ranks(keys.sorted_set(words[0])?.all(), End::First).len()))
}

pub(super) fn remove<'a>(keys: &mut Draft<'a>, words: &[Word<'a>], by: By) -> Outcome {
    let bounds = Bounds::parse(by, words[1], words[2])?;
    let set = keys.sorted_set(words[0])?;
    let ranks = bounds.ranks(set.all(), End::First);
    set.remove_ranks(ranks.clone());
    Ok(number(ranks.len()))
}
