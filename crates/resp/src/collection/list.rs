//! A list, and the commands on it.

use std::collections::VecDeque;

use super::replies::{Element, array, number};
use super::words::{End, NOT_POSITIVE, at_least, counted, end_and_count, integer, places, signed_count};
use super::{Meter, Outcome, Word};
use crate::command::Draft;
use crate::reply::{NO_SUCH_KEY, OK, Reply, SYNTAX_ERROR};
use crate::table::is;

const ENDS: [&str; 2] = ["left", "right"];
const ZERO_RANK: &str = "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... \
    or use negative to start from the end of the list";

#[derive(Clone)]
pub(crate) struct List<'a> {
    elements: VecDeque<Word<'a>>,
    is_changed: bool,
    meter: Meter<'a>,
}

impl<'a> List<'a> {
    pub fn of(elements: Vec<Word<'a>>, meter: Meter<'a>) -> Self {
        Self { elements: elements.into(), is_changed: false, meter }
    }

    pub fn len(&self) -> usize {
        self.elements.len()
    }

    pub fn is_changed(&self) -> bool {
        self.is_changed
    }

    pub fn all(&self) -> impl ExactSizeIterator<Item = Word<'a>> + Clone {
        self.elements.iter().copied()
    }

    fn changed(&mut self) -> &mut VecDeque<Word<'a>> {
        self.is_changed = true;
        &mut self.elements
    }

    fn push(&mut self, end: End, element: Word<'a>) {
        if end == End::First { self.changed().push_front(element) } else { self.changed().push_back(element) }
    }

    /// In the order in which they are taken.
    fn pop(&mut self, end: End, count: usize) -> Vec<Word<'a>> {
        match (count.min(self.len()), self.len()) {
            (0, _) => Vec::new(),
            (count, _) if end == End::First => self.changed().drain(..count).collect(),
            (count, length) => self.changed().drain(length - count..).rev().collect(),
        }
    }

    /// A negative index counts from the end.
    fn place(&self, index: i64) -> Option<usize> {
        let place = if index < 0 { index + self.len() as i64 } else { index };
        usize::try_from(place).ok().filter(|place| *place < self.len())
    }

    /// The places of an element among the `within` that are nearest to an end, from that end.
    fn find(&self, element: &[u8], from: End, within: usize) -> impl Iterator<Item = usize> {
        let (length, steps) = (self.len(), 1 + element.len() / 128);
        let places =
            (0..length.min(within)).map(move |it| if from == End::First { it } else { length - 1 - it });
        places.inspect(move |_| self.meter.steps(steps)).filter(move |place| self.elements[*place] == element)
    }
}

/// Where a search with this count starts.
fn end_of(count: i64) -> End {
    if count < 0 { End::Last } else { End::First }
}

pub(super) fn push<'a>(keys: &mut Draft<'a>, words: &[Word<'a>], end: End) -> Outcome {
    let list = keys.list(words[0])?;
    words[1..].iter().for_each(|element| list.push(end, element));
    Ok(number(list.len()))
}

pub(super) fn push_if_present<'a>(keys: &mut Draft<'a>, words: &[Word<'a>], end: End) -> Outcome {
    if keys.list(words[0])?.len() == 0 { Ok(Reply::Integer(0)) } else { push(keys, words, end) }
}

pub(super) fn pop<'a>(keys: &mut Draft<'a>, words: &[Word<'a>], end: End) -> Outcome {
    let count = match words {
        [key] => return keys.list(key)?.pop(end, 1).pop().reply(keys),
        [_, count] => at_least(0, count, NOT_POSITIVE)?,
        _ => return Err(Reply::wrong_arity(if end == End::First { "lpop" } else { "rpop" }).into()),
    };
    let list = keys.list(words[0])?;
    if list.len() == 0 {
        return Ok(Reply::NullArray);
    }
    let popped = list.pop(end, count);
    array(keys, popped)
}

pub(super) fn pop_from_any<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let (names, options) = counted(words);
    let (end, count) = end_and_count(options, ENDS)?;
    for key in names {
        let popped = keys.list(key)?.pop(end, count);
        if !popped.is_empty() {
            return Ok(Reply::Array(vec![key.reply(keys)?, array(keys, popped)?]));
        }
    }
    Ok(Reply::NullArray)
}

/// `LMOVE`, and `RPOPLPUSH`, which names no ends.
pub(super) fn move_element<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let (from, to) = match words {
        [_, _, from, to] => (End::parse(from, ENDS)?, End::parse(to, ENDS)?),
        _ => (End::Last, End::First),
    };
    let source = &keys.list(words[0])?.elements;
    let element = if from == End::First { source.front() } else { source.back() }.copied();
    // It is pushed first, so that a list that is moved onto itself is never empty, and keeps its deadline.
    if let Some(element) = element {
        keys.list(words[1])?.push(to, element);
        keys.list(words[0])?.pop(from, 1);
    }
    element.reply(keys)
}

pub(super) fn get<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let list = keys.list(words[0])?;
    let place = if list.len() == 0 { None } else { list.place(integer(words[1])?) };
    place.map(|place| list.elements[place]).reply(keys)
}

pub(super) fn set<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let list = keys.list(words[0])?;
    if list.len() == 0 {
        return Err(NO_SUCH_KEY.into());
    }
    let place = list.place(integer(words[1])?).ok_or(Reply::error("ERR index out of range"))?;
    list.changed()[place] = words[2];
    Ok(OK)
}

pub(super) fn range<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let (first, last, list) = (integer(words[1])?, integer(words[2])?, keys.list(words[0])?);
    let elements = Vec::from_iter(list.elements.range(places(first, last, list.len())).copied());
    array(keys, elements)
}

pub(super) fn trim<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let (first, last, list) = (integer(words[1])?, integer(words[2])?, keys.list(words[0])?);
    // As in Valkey, it is a write to a watcher even if all is kept.
    if list.len() > 0 {
        let kept = places(first, last, list.len());
        list.changed().truncate(kept.end);
        list.changed().drain(..kept.start);
    }
    Ok(OK)
}

pub(super) fn insert<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let (side, list) = (End::parse(words[1], ["before", "after"])?, keys.list(words[0])?);
    let Some(pivot) = list.find(words[2], End::First, usize::MAX).next() else {
        return Ok(Reply::Integer(if list.len() == 0 { 0 } else { -1 }));
    };
    list.changed().insert(pivot + usize::from(side == End::Last), words[3]);
    Ok(number(list.len()))
}

pub(super) fn remove<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let (count, list) = (signed_count(words[1])?, keys.list(words[0])?);
    let most = if count == 0 { usize::MAX } else { count.unsigned_abs() as usize };
    let mut found = Vec::from_iter(list.find(words[2], end_of(count), usize::MAX).take(most));
    if let [place] = found[..] {
        list.changed().remove(place);
    } else if !found.is_empty() {
        found.sort_unstable();
        list.meter.steps(list.len());
        let (mut places, mut found) = (0.., found.iter().copied().peekable());
        list.changed().retain(|_| places.next().and_then(|place| found.next_if_eq(&place)).is_none());
    }
    Ok(number(found.len()))
}

pub(super) fn position<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let (mut rank, mut count, mut within) = (1, None, 0);
    for option in words[2..].chunks(2) {
        match option {
            [name, word] if is(name, "rank") => {
                rank = Some(signed_count(word)?).filter(|rank| *rank != 0).ok_or(Reply::error(ZERO_RANK))?;
            }
            [name, word] if is(name, "count") => {
                count = Some(at_least(0, word, "ERR COUNT can't be negative")?)
            }
            [name, word] if is(name, "maxlen") => within = at_least(0, word, "ERR MAXLEN can't be negative")?,
            _ => return Err(SYNTAX_ERROR.into()),
        }
    }
    let or_all = |limit: usize| if limit == 0 { usize::MAX } else { limit };
    let found = keys.list(words[0])?.find(words[1], end_of(rank), or_all(within));
    let found = Vec::from_iter(found.skip(rank.unsigned_abs() as usize - 1).take(or_all(count.unwrap_or(1))));
    if count.is_some() { array(keys, found) } else { found.first().copied().reply(keys) }
}
