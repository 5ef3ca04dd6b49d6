//! The functions of `string` that could run for long: those with a pattern, and `rep`.

use std::ops::Range;

use memchr::memmem;
use mlua::{IntoLuaMulti, MultiValue, Result, Value};

use crate::Halt;
use crate::call::{Call, Library};
use crate::pattern::{Capture, Failure, Matcher, before_nul};

/// So many bytes are tried against a pattern in a step.
const TRIES_IN_A_STEP: usize = 2;

pub(super) fn fill(library: &Library) -> Result<()> {
    library.define("find", find)?;
    library.define("match", |call| {
        let from = start(call)?;
        let found = search(call, from, true, Wanted::AllOrWhole)?;
        Ok(found.map_or_else(|| vec![Value::Nil].into(), |(_, captures)| captures))
    })?;
    library.define("rep", |call| {
        let (text, times) = (call.string(1)?.as_bytes(), (call.integer(2)? as i32).max(0) as usize);
        call.state.check_size(text.len() * times)?;
        call.make_string(&text.repeat(times))
    })?;
    // `sandbox.lua` makes `gmatch` and `gsub` of these three.
    library.define("gmatch", |call| Ok((call.string(1)?, call.string(2)?)))?;
    library.define("gsub", gsub)?;
    library.define("search", |call| {
        let (from, may_anchor) = (call.integer(3)? as usize - 1, call.is_true(4));
        let is_past_anchor = may_anchor && from > 0 && call.string(2)?.as_bytes().starts_with(b"^");
        let wanted = if call.is_true(5) { Wanted::FirstOrWhole } else { Wanted::AllOrWhole };
        with_places(call, if is_past_anchor { None } else { search(call, from, may_anchor, wanted)? })
    })
}

type Found = Option<(Range<usize>, MultiValue)>;

fn find(call: &Call) -> Result<MultiValue> {
    let (text, pattern, from) = (call.string(1)?.as_bytes(), call.string(2)?.as_bytes(), start(call)?);
    let is_plain = call.is_true(4) || !before_nul(&pattern).iter().any(|byte| b"^$*+?.([%-".contains(byte));
    if !is_plain {
        return with_places(call, search(call, from, true, Wanted::All)?);
    }
    let offset = memmem::find(&text[from..], &pattern);
    call.state.charge_bytes(offset.unwrap_or(text.len() - from) + pattern.len())?;
    with_places(call, offset.map(|it| (from + it..from + it + pattern.len(), MultiValue::new())))
}

fn with_places(call: &Call, found: Found) -> Result<MultiValue> {
    match found {
        Some((range, captures)) => (range.start + 1, range.end, captures).into_lua_multi(call.lua),
        None => Value::Nil.into_lua_multi(call.lua),
    }
}

/// Where the third argument says to begin, counting from 0.
fn start(call: &Call) -> Result<usize> {
    let (length, _) = (call.string(1)?.as_bytes().len() as i64, call.string(2)?);
    let place = call.optional_integer(3)?.unwrap_or(1);
    Ok((if place < 0 { place + length } else { place - 1 }).clamp(0, length) as usize)
}

/// The captures to return. One that was never closed is an error only if it is among them.
enum Wanted {
    All,
    /// The whole match stands in if the pattern has no captures.
    AllOrWhole,
    FirstOrWhole,
}

fn search(call: &Call, from: usize, may_anchor: bool, wanted: Wanted) -> Result<Found> {
    with_matcher(call, may_anchor, |text, matcher| {
        let Some(whole) = next_match(call, matcher, from)? else { return Ok(None) };
        let count = match wanted {
            Wanted::All => matcher.captures.len(),
            Wanted::AllOrWhole => matcher.captures.len().max(1),
            Wanted::FirstOrWhole => 1,
        };
        let value = |number| match capture(call, matcher, &whole, number)? {
            Ok(range) => call.make_string(&text[range]),
            Err(place) => Ok(Value::Number(place as f64)),
        };
        let captures = (0..count).map(value).collect::<Result<_>>()?;
        Ok(Some((whole, captures)))
    })
}

/// With a table or a function to replace by, it returns the text, the most matches to replace, and the pattern.
fn gsub(call: &Call) -> Result<MultiValue> {
    let (text, pattern) = (call.string(1)?, call.string(2)?);
    let most = call.optional_integer(4)?.map_or(i32::MAX, |most| most as i32);
    if let Value::Table(_) | Value::Function(_) = call.get(3) {
        return (text, most, pattern).into_lua_multi(call.lua);
    }
    let template = call.string(3).map_err(|_| call.bad_argument(3, "string/function/table expected"))?;
    with_matcher(call, true, |text, matcher| {
        let (mut out, mut count, mut kept, mut from) = (Vec::new(), 0, 0, 0);
        let most = if matcher.is_anchored() { most.min(1) } else { most };
        while count < most
            && let Some(whole) = next_match(call, matcher, from)?
        {
            out.extend(&text[kept..whole.start]);
            expand(call, &template.as_bytes(), (text, matcher, &whole), &mut out)?;
            (count, kept, from) = (count + 1, whole.end, whole.end.max(whole.start + 1));
        }
        out.extend(&text[kept..]);
        (call.make_string(&out)?, count).into_lua_multi(call.lua)
    })
}

fn expand(
    call: &Call,
    template: &[u8],
    (text, matcher, whole): (&[u8], &Matcher, &Range<usize>),
    out: &mut Vec<u8>,
) -> Result<()> {
    call.state.charge(1 + template.len() / TRIES_IN_A_STEP)?;
    let mut bytes = template.iter().copied();
    while let Some(byte) = bytes.next() {
        match (byte == b'%').then(|| bytes.next().unwrap_or(0)) {
            Some(b'0') => out.extend(&text[whole.clone()]),
            Some(digit @ b'1'..=b'9') => match capture(call, matcher, whole, usize::from(digit - b'1'))? {
                Ok(range) => out.extend(&text[range]),
                Err(place) => out.extend(place.to_string().bytes()),
            },
            escaped => out.push(escaped.unwrap_or(byte)),
        }
        call.state.check_size(out.len())?;
    }
    Ok(())
}

/// The bytes that it has, or else the place that it marks, counting from 1.
fn capture(
    call: &Call,
    matcher: &Matcher,
    whole: &Range<usize>,
    number: usize,
) -> Result<std::result::Result<Range<usize>, usize>> {
    match matcher.captures.get(number) {
        Some(Capture::Text(range)) => Ok(Ok(range.clone())),
        Some(Capture::Place(place)) => Ok(Err(place + 1)),
        Some(Capture::Open(_)) => Err(call.error("unfinished capture")),
        None if number == 0 => Ok(Ok(whole.clone())),
        None => Err(call.error("invalid capture index")),
    }
}

fn with_matcher<T>(
    call: &Call,
    may_anchor: bool,
    work: impl FnOnce(&[u8], &mut Matcher) -> Result<T>,
) -> Result<T> {
    let (text, pattern) = (call.string(1)?.as_bytes(), call.string(2)?.as_bytes());
    let meter = |tries| call.state.charge(tries / TRIES_IN_A_STEP).is_ok();
    work(&text, &mut Matcher::new(&text, &pattern, may_anchor, &meter))
}

fn next_match(call: &Call, matcher: &mut Matcher, from: usize) -> Result<Option<Range<usize>>> {
    matcher.find(from).map_err(|failure| match failure {
        Failure::Malformed(why) => call.error(why),
        Failure::TooDeep => call.state.stop(Halt::Depth),
        Failure::Interrupted => call.state.stop(Halt::Time),
    })
}
