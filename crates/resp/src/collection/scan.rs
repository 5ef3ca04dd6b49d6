//! `HSCAN`, `SSCAN` and `ZSCAN`. A collection is read whole, so its first page is its last, as with Valkey's small ones.

use super::picks::Open;
use super::replies::{Element, each};
use super::words::integer;
use super::{Outcome, Word};
use crate::command::{Draft, Stop};
use crate::reply::{Reply, SYNTAX_ERROR};
use crate::scan::{MAX_MATCH_STEPS, parse_cursor};
use crate::table::is;
use crate::{double, glob};

const TOO_SLOW: &str = "ERR pattern takes too long to match: use a shorter one";

pub(super) fn hash<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    page(keys, words, Draft::hash, Some("novalues"), |keys, value| value.reply(keys))
}

pub(super) fn set<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    page(keys, words, Draft::set, None, |_, ()| Ok(Reply::Null))
}

pub(super) fn sorted_set<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let open: Open<'a, f64> = |keys, key| Ok(keys.sorted_set(key)?.in_order());
    page(keys, words, open, Some("noscores"), |keys, score| double::print(score).as_bytes().reply(keys))
}

/// `bare` is the option that leaves the values out, for a type that has any.
fn page<'a, V: Copy>(
    keys: &mut Draft<'a>,
    words: &[Word<'a>],
    open: Open<'a, V>,
    bare: Option<&str>,
    reply: fn(&mut Draft, V) -> Outcome,
) -> Outcome {
    parse_cursor(words[1])?;
    let entries = open(keys, words[0])?;
    let (pattern, has_values) = if entries.len() == 0 { (None, false) } else { parse(&words[2..], bare)? };
    let mut all = entries.all().to_vec();
    keys.meter().steps(all.len());
    if let Some(pattern) = pattern {
        let mut steps = MAX_MATCH_STEPS;
        all.retain(|(word, _)| glob::matches_within(pattern, word, &mut steps));
        keys.meter().steps(MAX_MATCH_STEPS - steps);
        if steps == 0 {
            return Err(Stop::Limit(TOO_SLOW));
        }
    }
    let mut found = Vec::new();
    if has_values {
        for (word, value) in all {
            found.extend([word.reply(keys)?, reply(keys, value)?]);
        }
    } else {
        found = each(keys, all.into_iter().map(|(word, _)| word))?;
    }
    Ok(Reply::Array(vec![Reply::bulk("0"), Reply::Array(found)]))
}

/// The pattern, and whether values are wanted.
fn parse<'a>(mut options: &[Word<'a>], bare: Option<&str>) -> Result<(Option<Word<'a>>, bool), Reply> {
    let (mut pattern, mut has_values) = (None, bare.is_some());
    while let [option, rest @ ..] = options {
        options = match rest {
            [count, rest @ ..] if is(option, "count") => {
                (integer(count)? > 0).then_some(rest).ok_or(SYNTAX_ERROR)?
            }
            [wanted, rest @ ..] if is(option, "match") => {
                glob::check_size(wanted.len())?;
                pattern = Some(*wanted);
                rest
            }
            _ if bare.is_some_and(|bare| is(option, bare)) => {
                has_values = false;
                rest
            }
            _ if is(option, "novalues") => {
                return Err(Reply::error("ERR NOVALUES option can only be used in HSCAN"));
            }
            _ if is(option, "noscores") => {
                return Err(Reply::error("ERR NOSCORES option can only be used in ZSCAN"));
            }
            _ => return Err(SYNTAX_ERROR),
        };
    }
    Ok((pattern, has_values))
}
