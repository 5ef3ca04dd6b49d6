//! The commands that give a value of any type another key, with its deadline.

use super::replies::number;
use super::words::integer;
use super::{Outcome, Word};
use crate::command::{Draft, Stop};
use crate::reply::{NO_SUCH_KEY, OK, Reply, SYNTAX_ERROR};
use crate::table::is;

pub(super) fn rename<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    move_key(keys, words[0], words[1], true).map(|_| OK)
}

pub(super) fn rename_if_absent<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    move_key(keys, words[0], words[1], false).map(number)
}

/// Returns whether it was moved.
fn move_key<'a>(keys: &mut Draft<'a>, from: Word, to: Word<'a>, replaces: bool) -> Result<bool, Stop> {
    let value = keys.sealed(from)?.ok_or(NO_SUCH_KEY)?;
    if from == to || !replaces && keys.presence(to)?.is_some() {
        return Ok(false);
    }
    keys.delete(from);
    keys.put_sealed(to, value).map(|()| true)
}

pub(super) fn copy<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let (mut replaces, mut options) = (false, words[2..].iter());
    while let Some(option) = options.next() {
        if is(option, "replace") {
            replaces = true;
        } else if integer(options.next().filter(|_| is(option, "db")).ok_or(SYNTAX_ERROR)?)? != 0 {
            return Err(Reply::error("ERR DB index is out of range").into());
        }
    }
    if words[0] == words[1] {
        return Err(Reply::error("ERR source and destination objects are the same").into());
    }
    match keys.sealed(words[0])? {
        Some(value) if replaces || keys.presence(words[1])?.is_none() => {
            keys.put_sealed(words[1], value).map(|()| number(true))
        }
        _ => Ok(number(false)),
    }
}
