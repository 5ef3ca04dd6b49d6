//! Replies with elements. Each is counted before it is copied, so no count or repeated word makes one without bounds.

use bytes::Bytes;

use super::{Field, Outcome, Word};
use crate::command::{Draft, Stop};
use crate::reply::Reply;

/// About the memory that an element of a reply takes beyond its bytes.
const ELEMENT_BYTES: usize = 64;

/// What a reply may have of a collection.
pub(super) trait Element: Copy {
    fn reply(self, keys: &mut Draft) -> Outcome;
}

impl Element for Word<'_> {
    fn reply(self, keys: &mut Draft) -> Outcome {
        keys.count_element(ELEMENT_BYTES + self.len())?;
        Ok(Reply::Bulk(Bytes::copy_from_slice(self)))
    }
}

impl Element for Field<'_> {
    fn reply(self, keys: &mut Draft) -> Outcome {
        self.value.reply(keys)
    }
}

impl Element for i64 {
    fn reply(self, keys: &mut Draft) -> Outcome {
        keys.count_element(ELEMENT_BYTES).map(|()| Reply::Integer(self))
    }
}

impl Element for f64 {
    fn reply(self, keys: &mut Draft) -> Outcome {
        keys.count_element(ELEMENT_BYTES).map(|()| Reply::double(self))
    }
}

impl Element for usize {
    fn reply(self, keys: &mut Draft) -> Outcome {
        keys.count_element(ELEMENT_BYTES).map(|()| number(self))
    }
}

impl<T: Element> Element for Option<T> {
    fn reply(self, keys: &mut Draft) -> Outcome {
        match self {
            Some(element) => element.reply(keys),
            None => keys.count_element(ELEMENT_BYTES).map(|()| Reply::Null),
        }
    }
}

pub(super) fn number(number: impl Into<usize>) -> Reply {
    Reply::Integer(number.into() as i64)
}

/// Refuses a reply of so many elements before any is made.
pub(super) fn check_length(keys: &Draft, elements: usize) -> Result<(), Stop> {
    keys.check_reply(elements.saturating_mul(ELEMENT_BYTES))
}

pub(super) fn each(
    keys: &mut Draft,
    all: impl IntoIterator<Item = impl Element>,
) -> Result<Vec<Reply>, Stop> {
    all.into_iter().map(|element| element.reply(keys)).collect()
}

pub(super) fn array(keys: &mut Draft, all: impl IntoIterator<Item = impl Element>) -> Outcome {
    each(keys, all).map(Reply::Array)
}

/// Words and their values, alternating.
pub(super) fn alternating<V: Element>(keys: &mut Draft, all: &[(Word, V)]) -> Result<Vec<Reply>, Stop> {
    let mut replies = Vec::with_capacity(2 * all.len());
    for (word, value) in all {
        replies.extend([word.reply(keys)?, value.reply(keys)?]);
    }
    Ok(replies)
}

/// For the commands that have `WITHVALUES` or `WITHSCORES`.
pub(super) fn listing<V: Element>(keys: &mut Draft, all: &[(Word, V)], with_values: bool) -> Outcome {
    if with_values {
        alternating(keys, all).map(Reply::Couples)
    } else {
        array(keys, all.iter().map(|it| it.0))
    }
}
