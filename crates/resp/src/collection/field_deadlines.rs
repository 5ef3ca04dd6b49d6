//! The commands that give a hash's fields deadlines of their own, and ask for them.

use ebb_protocol::expiry::Deadline;

use super::replies::{array, each, number};
use super::words::{WRONG_COUNT_OF_FIELDS, integer};
use super::{Field, Outcome, Verb, Word};
use crate::command::{Draft, OnlyIf, Stop, Unit, When, shown};
use crate::reply::{Reply, SYNTAX_ERROR};
use crate::table::{Data, is};

/// What the commands say of each field.
const ABSENT: i64 = -2;
const LASTING: i64 = -1;
const UNCHANGED: i64 = 0;
const CHANGED: i64 = 1;
const DELETED: i64 = 2;

/// The options of `HSETEX` and `HGETEX`.
#[derive(Default)]
struct Options<'a> {
    time: Option<(Unit, Word<'a>)>,
    /// `KEEPTTL` for the one, and `PERSIST` for the other.
    has_word_for_no_time: bool,
    /// Whether the key must be there, or mustn't.
    key_is_there: Option<bool>,
    fields_are_there: Option<bool>,
}

impl<'a> Options<'a> {
    fn parse(words: &[Word<'a>], verb: Verb) -> Result<Self, Reply> {
        let (mut parsed, mut words, sets) = (Self::default(), words.iter(), verb == Verb::HSetEx);
        while let Some(word) = words.next() {
            let asks = |earlier: Option<bool>, [no, yes]: [&str; 2]| {
                let wanted = is(word, yes);
                Some(wanted).filter(|_| sets && (wanted || is(word, no)) && earlier != Some(!wanted))
            };
            if let Some(unit) = Unit::of_option(word)
                && !parsed.has_word_for_no_time
                && parsed.time.is_none_or(|(earlier, _)| earlier == unit)
            {
                parsed.time = Some((unit, words.next().ok_or(SYNTAX_ERROR)?));
            } else if is(word, if sets { "keepttl" } else { "persist" }) && parsed.time.is_none() {
                parsed.has_word_for_no_time = true;
            } else if let Some(wanted) = asks(parsed.key_is_there, ["nx", "xx"]) {
                parsed.key_is_there = Some(wanted);
            } else {
                parsed.fields_are_there =
                    Some(asks(parsed.fields_are_there, ["fnx", "fxx"]).ok_or(SYNTAX_ERROR)?);
            }
        }
        Ok(parsed)
    }
}

/// The options before `FIELDS`, and the words after its count, of which each field has `each`.
fn split<'w, 'a, T>(
    words: &'w [Word<'a>],
    each: usize,
    parse: impl FnOnce(&[Word<'a>]) -> Result<T, Reply>,
) -> Result<(T, &'w [Word<'a>]), Reply> {
    let place = words[..words.len() - 1].iter().position(|word| is(word, "fields"));
    let (options, rest) = words.split_at(place.ok_or(WRONG_COUNT_OF_FIELDS)?);
    let (options, count, fields) = (parse(options)?, integer(rest[1])?, &rest[2..]);
    let is_right = count > 0 && count.checked_mul(each as i64) == Some(fields.len() as i64);
    is_right.then_some((options, fields)).ok_or(WRONG_COUNT_OF_FIELDS)
}

/// `None` if the time has come already.
fn deadline(keys: &mut Draft, verb: Verb, (unit, word): (Unit, Word)) -> Result<Option<Deadline>, Stop> {
    let deadline = When::parse(Data::Collection(verb), unit, word)?.deadline(keys)?;
    keys.note_new_deadline();
    Ok(deadline)
}

/// Returns what became of each field.
fn expire_all<'a>(
    keys: &mut Draft<'a>,
    (key, fields): (Word<'a>, &[Word<'a>]),
    deadline: Option<Deadline>,
    only_if: OnlyIf,
) -> Result<Vec<i64>, Stop> {
    let hash = keys.hash(key)?;
    let expire = |name: &Word<'a>| match hash.get(name) {
        None => ABSENT,
        Some(old) if !only_if.holds(old.deadline, deadline) => UNCHANGED,
        Some(_) if deadline.is_none() => hash.remove(name).map_or(ABSENT, |_| DELETED),
        Some(old) => {
            hash.insert(name, Field { deadline, ..old });
            CHANGED
        }
    };
    Ok(fields.iter().map(expire).collect())
}

fn persist_all<'a>(keys: &mut Draft<'a>, key: Word<'a>, fields: &[Word<'a>]) -> Result<Vec<i64>, Stop> {
    let hash = keys.hash(key)?;
    let lasting =
        |old: Option<Field<'a>>| old.filter(|old| old.deadline.is_some()).map(|old| old.value.into());
    let outcome = |old: Field| if old.deadline.is_some() { CHANGED } else { LASTING };
    Ok(fields.iter().map(|name| hash.update(name, lasting).map_or(ABSENT, outcome)).collect())
}

pub(super) fn expire<'a>(keys: &mut Draft<'a>, words: &[Word<'a>], verb: Verb, unit: Unit) -> Outcome {
    let (only_if, fields) = split(&words[2..], 1, OnlyIf::parse)?;
    let deadline = deadline(keys, verb, (unit, words[1]))?;
    let outcomes = expire_all(keys, (words[0], fields), deadline, only_if)?;
    array(keys, outcomes)
}

pub(super) fn persist<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let outcomes = persist_all(keys, words[0], super::words::fields(words, WRONG_COUNT_OF_FIELDS)?)?;
    array(keys, outcomes)
}

pub(super) fn time_to_live<'a>(keys: &mut Draft<'a>, words: &[Word<'a>], unit: Unit) -> Outcome {
    let (names, hash) = (super::words::fields(words, SYNTAX_ERROR)?, keys.hash(words[0])?);
    let fields = Vec::from_iter(names.iter().map(|name| hash.get(name)));
    let mut replies = each(keys, fields.iter().map(|field| field.map_or(ABSENT, |_| LASTING)))?;
    for (reply, field) in replies.iter_mut().zip(fields) {
        if let Some(deadline) = field.and_then(|field| field.deadline) {
            *reply = shown(keys, deadline, unit)?;
        }
    }
    Ok(Reply::Array(replies))
}

pub(super) fn get<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let (options, names) = split(&words[1..], 1, |options| Options::parse(options, Verb::HGetEx))?;
    keys.hash(words[0])?;
    let deadline = options.time.map(|time| deadline(keys, Verb::HGetEx, time)).transpose()?;
    let hash = keys.hash(words[0])?;
    let found = Vec::from_iter(
        names.iter().map(|name| if deadline == Some(None) { hash.remove(name) } else { hash.get(name) }),
    );
    match deadline {
        Some(deadline) => _ = expire_all(keys, (words[0], names), deadline, OnlyIf::default())?,
        None if options.has_word_for_no_time => _ = persist_all(keys, words[0], names)?,
        None => {}
    }
    array(keys, found)
}

pub(super) fn set<'a>(keys: &mut Draft<'a>, words: &[Word<'a>]) -> Outcome {
    let (options, pairs) = split(&words[1..], 2, |options| Options::parse(options, Verb::HSetEx))?;
    let (is_there, (pairs, _)) = (keys.hash(words[0])?.len() > 0, pairs.as_chunks());
    if options.key_is_there == Some(!is_there) {
        return Ok(number(false));
    }
    let deadline = options.time.map(|time| deadline(keys, Verb::HSetEx, time)).transpose()?;
    let hash = keys.hash(words[0])?;
    if options
        .fields_are_there
        .is_some_and(|wanted| pairs.iter().any(|[name, _]| hash.get(name).is_some() != wanted))
    {
        return Ok(number(false));
    }
    for &[name, value] in pairs {
        let kept = |old: Option<Field>| old?.deadline.filter(|_| options.has_word_for_no_time);
        match deadline {
            Some(None) => hash.remove(name),
            _ => hash.update(name, |old| Some(Field { value, deadline: deadline.flatten().or(kept(old)) })),
        };
    }
    Ok(number(true))
}
