//! A sorted set, and the commands on its members. Those on ranges are in [`super::ranges`].

use std::cmp::Ordering;
use std::ops::Range;

use super::replies::{Element, alternating, array, number};
use super::words::{End, NOT_POSITIVE, at_least, counted, end_and_count};
use super::{Entries, Meter, Outcome, Word};
use crate::command::{Draft, Stop, float};
use crate::double;
use crate::reply::{Reply, SYNTAX_ERROR};
use crate::table::is;

/// What sorting counts as, for each member that is out of place.
const STEPS_OF_SORTING: usize = 40;
/// That covers comparing so much of two members. If they are alike so far, all their bytes count.
const START_BYTES: usize = 256;

/// Its members are put in order only when that is asked for, so that adding many takes one sort. No score is NaN.
#[derive(Clone)]
pub(crate) struct SortedSet<'a> {
    members: Entries<'a, f64>,
    out_of_place: usize,
}

impl<'a> SortedSet<'a> {
    pub fn of_ordered(members: Vec<(Word<'a>, f64)>, meter: Meter<'a>) -> Self {
        Self { members: Entries::of(members, meter), out_of_place: 0 }
    }

    pub(super) fn of_any(members: Vec<(Word<'a>, f64)>, meter: Meter<'a>) -> Self {
        Self { out_of_place: members.len(), members: Entries::of(members, meter) }
    }

    /// As Valkey stores a small one.
    pub(super) fn without_negative_zeros(mut self) -> Self {
        self.members.rearranged().iter_mut().for_each(|(_, score)| *score += 0.0);
        self
    }

    pub fn len(&self) -> usize {
        self.members.len()
    }

    pub fn is_changed(&self) -> bool {
        self.members.is_changed()
    }

    /// By score, and then by member.
    pub fn all(&mut self) -> &[(Word<'a>, f64)] {
        self.in_order().all()
    }

    pub(super) fn in_order(&mut self) -> &mut Entries<'a, f64> {
        if self.out_of_place > 0 {
            self.members.meter.steps(self.len() + STEPS_OF_SORTING * std::mem::take(&mut self.out_of_place));
            let meter = self.members.meter;
            self.members.rearranged().sort_by(|one, other| {
                let shorter = one.0.len().min(other.0.len());
                if shorter > START_BYTES && one.1 == other.1 && one.0[..START_BYTES] == other.0[..START_BYTES]
                {
                    meter.bytes(shorter);
                }
                order(one, other)
            });
        }
        &mut self.members
    }

    pub(super) fn remove_ranks(&mut self, ranks: Range<usize>) {
        self.in_order().remove_range(ranks);
    }

    /// In the order in which they are taken.
    fn pop(&mut self, end: End, count: usize) -> Vec<(Word<'a>, f64)> {
        let (length, count) = (self.len(), count.min(self.len()));
        let ranks = if end == End::First { 0..count } else { length - count..length };
        let mut popped = self.all()[ranks.clone()].to_vec();
        self.remove_ranks(ranks);
        if end == End::Last {
            popped.reverse();
        }
        popped
    }
}

fn order(one: &(Word, f64), other: &(Word, f64)) -> Ordering {
    one.1.partial_cmp(&other.1).unwrap_or(Ordering::Equal).then_with(|| one.0.cmp(other.0))
}

/// The options of `ZADD`.
#[derive(Default)]
struct Adding {
    only_new: bool,
    only_old: bool,
    only_higher: bool,
    only_lower: bool,
    counts_changes: bool,
    increments: bool,
}

impl Adding {
    /// Also gives the scores and members that follow the options.
    fn parse<'a>(mut self, mut words: &[Word<'a>]) -> Result<(Self, Vec<(Word<'a>, f64)>), Reply> {
        while let [word, rest @ ..] = words {
            *match word {
                _ if is(word, "nx") => &mut self.only_new,
                _ if is(word, "xx") => &mut self.only_old,
                _ if is(word, "gt") => &mut self.only_higher,
                _ if is(word, "lt") => &mut self.only_lower,
                _ if is(word, "ch") => &mut self.counts_changes,
                _ if is(word, "incr") => &mut self.increments,
                _ => break,
            } = true;
            words = rest;
        }
        let (pairs @ [_, ..], []) = words.as_chunks() else { return Err(SYNTAX_ERROR) };
        if self.only_new && self.only_old {
            return Err(Reply::error("ERR XX and NX options at the same time are not compatible"));
        } else if [self.only_new, self.only_higher, self.only_lower].into_iter().filter(|it| *it).count() > 1
        {
            return Err(Reply::error("ERR GT, LT, and/or NX options at the same time are not compatible"));
        } else if self.increments && pairs.len() > 1 {
            return Err(Reply::error("ERR INCR option supports a single increment-element pair"));
        }
        let scored = pairs.iter().map(|&[score, member]| Some((member, double::parse(score)?)));
        Ok((self, scored.collect::<Option<_>>().ok_or(float::NOT_A_FLOAT)?))
    }

    /// The score that a member is to have, unless an option leaves it alone. It may be NaN.
    fn score(&self, old: Option<f64>, given: f64) -> Option<f64> {
        let Some(old) = old else { return (!self.only_old).then_some(given) };
        let new = if self.increments { old + given } else { given };
        (!(self.only_new || self.only_higher && new <= old || self.only_lower && new >= old)).then_some(new)
    }

    fn run<'a>(self, keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
        let (options, scored) = self.parse(&words[1..])?;
        let (set, mut added, mut changed, mut last) = (keys.sorted_set(words[0])?, 0_usize, 0, None);
        for (member, given) in scored {
            set.members.update(member, |old| {
                last = options.score(old, given);
                let new = last.filter(|new| !new.is_nan() && Some(*new) != old)?;
                *if old.is_none() { &mut added } else { &mut changed } += 1;
                // As in Valkey's small sorted sets, a zero has no sign.
                Some(new + 0.0)
            });
        }
        set.out_of_place += added + changed;
        match last {
            Some(score) if score.is_nan() => {
                Err(Reply::error("ERR resulting score is not a number (NaN)").into())
            }
            score if options.increments => score.reply(keys),
            _ => Ok(number(if options.counts_changes { added + changed } else { added })),
        }
    }
}

pub(super) fn add<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    Adding::default().run(keys, words)
}

pub(super) fn increment<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    Adding { increments: true, ..Adding::default() }.run(keys, words)
}

pub(super) fn remove<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let set = keys.sorted_set(words[0])?;
    Ok(number(words[1..].iter().filter_map(|member| set.members.remove(member)).count()))
}

pub(super) fn score<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    keys.sorted_set(words[0])?.members.get(words[1]).reply(keys)
}

pub(super) fn scores<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let set = keys.sorted_set(words[0])?;
    let scores = Vec::from_iter(words[1..].iter().map(|member| set.members.get(member)));
    array(keys, scores)
}

pub(super) fn rank<'a>(keys: &mut Draft<'a>, words: &[Word<'a>], from: End) -> Outcome {
    let with_score = match words {
        [_, _] => false,
        [_, _, option] => is(option, "withscore").then_some(true).ok_or(SYNTAX_ERROR)?,
        _ => return Err(Reply::wrong_arity(if from == End::First { "zrank" } else { "zrevrank" }).into()),
    };
    let (set, member) = (keys.sorted_set(words[0])?, words[1]);
    let Some(score) = set.members.get(member) else {
        return Ok(if with_score { Reply::NullArray } else { Reply::Null });
    };
    let before = set.all().partition_point(|other| order(other, &(member, score)).is_lt());
    let rank = number(if from == End::First { before } else { set.len().saturating_sub(before + 1) });
    Ok(if with_score { Reply::Array(vec![rank, Reply::double(score)]) } else { rank })
}

pub(super) fn pop<'a>(keys: &mut Draft<'a>, words: &[Word<'a>], end: End) -> Outcome {
    let count = match words {
        [_] => None,
        [_, count] => Some(at_least(0, count, NOT_POSITIVE)?),
        _ => return Err(SYNTAX_ERROR.into()),
    };
    let popped = keys.sorted_set(words[0])?.pop(end, count.unwrap_or(1));
    alternating(keys, &popped).map(if count.is_some() { Reply::Couples } else { Reply::Array })
}

pub(super) fn pop_from_any<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let (names, options) = counted(words);
    let (end, count) = end_and_count(options, ["min", "max"])?;
    for key in names {
        let popped = keys.sorted_set(key)?.pop(end, count);
        if !popped.is_empty() {
            let couples = popped.iter().map(|couple| alternating(keys, &[*couple]).map(Reply::Array));
            let couples = Reply::Array(couples.collect::<Result<_, Stop>>()?);
            return Ok(Reply::Array(vec![key.reply(keys)?, couples]));
        }
    }
    Ok(Reply::NullArray)
}
