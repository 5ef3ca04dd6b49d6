//! Reads arguments, with Valkey's errors for wrong ones.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;

use super::{Verb, Word};
use crate::parser::parse_integer;
use crate::reply::{NOT_AN_INTEGER, Reply, SYNTAX_ERROR};
use crate::table::is;

pub(super) const NOT_POSITIVE: &str = "ERR value is out of range, must be positive";
pub(super) const NEGATIVE_LIMIT: &str = "ERR LIMIT can't be negative";
pub(super) const WRONG_COUNT_OF_FIELDS: Reply = Reply::Error(Cow::Borrowed(
    "ERR numfields should be greater than 0 and match the provided number of fields",
));

/// The end of a list, or of a sorted set's order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum End {
    First,
    Last,
}

impl End {
    /// `names` are those of the first and of the last.
    pub fn parse(word: Word, names: [&str; 2]) -> Result<Self, Reply> {
        match word {
            _ if is(word, names[0]) => Ok(Self::First),
            _ if is(word, names[1]) => Ok(Self::Last),
            _ => Err(SYNTAX_ERROR),
        }
    }
}

pub(super) fn integer(word: Word) -> Result<i64, Reply> {
    parse_integer(word).ok_or(NOT_AN_INTEGER)
}

pub(super) fn at_least(least: i64, word: Word, error: &'static str) -> Result<usize, Reply> {
    parse_integer(word).filter(|number| *number >= least).map(|it| it as usize).ok_or(Reply::error(error))
}

/// A count whose sign chooses between two meanings.
pub(super) fn signed_count(word: Word) -> Result<i64, Reply> {
    let error = "ERR value is out of range, value must between -9223372036854775807 and 9223372036854775807";
    Some(integer(word)?).filter(|count| *count != i64::MIN).ok_or(Reply::error(error))
}

/// The places from `first` to `last` among `length`. Both are included, and a negative one counts from the end.
pub(super) fn places(first: i64, last: i64, length: usize) -> Range<usize> {
    let place = |index: i64| if index < 0 { index + length as i64 } else { index };
    let end = place(last).saturating_add(1).clamp(0, length as i64);
    place(first).clamp(0, end) as usize..end as usize
}

/// Of the commands that say how many keys they have. A gateway checks it, since it finds the slot by the keys.
pub(super) fn check_count_of_keys(verb: Verb, words: &[Bytes]) -> Result<(), Reply> {
    use Verb::*;
    let Some(place) = verb.spec().place_of_count() else { return Ok(()) };
    let (word, after) = (&words[place], words.len() - place - 1);
    let count = match verb {
        SInterCard | LMPop | ZMPop => at_least(1, word, "ERR numkeys should be greater than 0")?,
        _ => usize::try_from(integer(word)?).ok().filter(|count| *count > 0).ok_or_else(|| {
            Reply::error(format!("ERR at least 1 input key is needed for '{}' command", verb.spec().name))
        })?,
    };
    match verb {
        _ if count <= after => Ok(()),
        SInterCard => Err(Reply::error("ERR Number of keys can't be greater than number of args")),
        _ => Err(SYNTAX_ERROR),
    }
}

/// The keys after a count that has been checked, and the words after them.
pub(super) fn counted<'w, 'a>(words: &'w [Word<'a>]) -> (&'w [Word<'a>], &'w [Word<'a>]) {
    words[1..].split_at(parse_integer(words[0]).unwrap_or(0) as usize)
}

/// Those after a key, `FIELDS` and their count.
pub(super) fn fields<'w, 'a>(words: &'w [Word<'a>], wrong_count: Reply) -> Result<&'w [Word<'a>], Reply> {
    let fields = Some(&words[3..]).filter(|fields| parse_integer(words[2]) == Some(fields.len() as i64));
    let fields = integer(words[2]).and(fields.ok_or(wrong_count))?;
    is(words[1], "fields").then_some(fields).ok_or(SYNTAX_ERROR)
}

/// What follows the keys of `LMPOP` and `ZMPOP`.
pub(super) fn end_and_count(words: &[Word], ends: [&str; 2]) -> Result<(End, usize), Reply> {
    let (end, options) = words.split_first().ok_or(SYNTAX_ERROR)?;
    let end = End::parse(end, ends)?;
    match options {
        [] => Ok((end, 1)),
        [option, count, rest @ ..] if is(option, "count") => {
            let count = at_least(1, count, "ERR count should be greater than 0")?;
            rest.is_empty().then_some((end, count)).ok_or(SYNTAX_ERROR)
        }
        _ => Err(SYNTAX_ERROR),
    }
}
