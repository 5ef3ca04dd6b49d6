//! Lua 5.1's patterns. Its own matcher can't be interrupted, and recurses until the process's stack overflows.

use std::ops::Range;

const MOST_CAPTURES: usize = 32;
/// Each repeated item and each capture of a pattern takes a level.
const MOST_DEPTH: usize = 200;
/// So many bytes are tried between two calls of the meter.
const BATCH: usize = 256;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// With Lua's message.
    Malformed(&'static str),
    TooDeep,
    Interrupted,
}

#[derive(Clone, Debug)]
pub(crate) enum Capture {
    Open(usize),
    Text(Range<usize>),
    /// `()`, counting from 0.
    Place(usize),
}

pub(crate) struct Matcher<'a> {
    text: &'a [u8],
    pattern: &'a [u8],
    is_anchored: bool,
    /// Those of the latest match.
    pub captures: Vec<Capture>,
    /// It is told how many bytes were tried, and says whether to go on.
    meter: &'a dyn Fn(usize) -> bool,
    unmetered: usize,
}

/// Where a match ends.
type End = Result<Option<usize>, Failure>;

impl<'a> Matcher<'a> {
    /// To `gmatch`, a `^` is no anchor.
    pub fn new(
        text: &'a [u8],
        pattern: &'a [u8],
        may_anchor: bool,
        meter: &'a dyn Fn(usize) -> bool,
    ) -> Self {
        let pattern = before_nul(pattern);
        let anchored = pattern.strip_prefix(b"^").filter(|_| may_anchor);
        let (pattern, is_anchored) = (anchored.unwrap_or(pattern), anchored.is_some());
        Self { text, pattern, is_anchored, captures: Vec::new(), meter, unmetered: pattern.len() }
    }

    pub fn is_anchored(&self) -> bool {
        self.is_anchored
    }

    /// The first match that begins at `from` or later.
    pub fn find(&mut self, from: usize) -> Result<Option<Range<usize>>, Failure> {
        for start in (from..=self.text.len()).take(if self.is_anchored { 1 } else { usize::MAX }) {
            self.captures.clear();
            if let Some(end) = self.match_rest(start, self.pattern, 0)? {
                return Ok(Some(start..end));
            }
        }
        Ok(None)
    }

    fn count(&mut self, bytes: usize) -> Result<(), Failure> {
        self.unmetered += bytes;
        let may_go_on = self.unmetered < BATCH || (self.meter)(std::mem::take(&mut self.unmetered));
        if may_go_on { Ok(()) } else { Err(Failure::Interrupted) }
    }

    fn match_rest(&mut self, mut at: usize, mut pattern: &'a [u8], depth: usize) -> End {
        if depth > MOST_DEPTH {
            return Err(Failure::TooDeep);
        }
        loop {
            self.count(1)?;
            let (end, rest) = match pattern {
                [] => return Ok(Some(at)),
                [b'$'] => return Ok((at == self.text.len()).then_some(at)),
                [b'(', b')', rest @ ..] => return self.open(Capture::Place(at), at, rest, depth),
                [b'(', rest @ ..] => return self.open(Capture::Open(at), at, rest, depth),
                [b')', rest @ ..] => return self.close(at, rest, depth),
                [b'%', b'b', open, close, rest @ ..] => (self.balanced(at, *open, *close)?, rest),
                [b'%', b'b', ..] => return Err(Failure::Malformed("unbalanced pattern")),
                [b'%', b'f', rest @ ..] => self.frontier(at, rest)?,
                [b'%', digit @ b'0'..=b'9', rest @ ..] => (self.repeat_of_capture(at, *digit)?, rest),
                _ => match self.split_class(pattern)? {
                    (class, [b'?', rest @ ..]) => {
                        if self.is_in(at, class)?
                            && let Some(end) = self.match_rest(at + 1, rest, depth + 1)?
                        {
                            return Ok(Some(end));
                        }
                        (Some(at), rest)
                    }
                    (class, [b'*', rest @ ..]) => return self.longest(at, at, class, rest, depth),
                    (class, [b'+', rest @ ..]) => return self.longest(at, at + 1, class, rest, depth),
                    (class, [b'-', rest @ ..]) => return self.shortest(at, class, rest, depth),
                    (class, rest) => (self.is_in(at, class)?.then_some(at + 1), rest),
                },
            };
            let Some(end) = end else { return Ok(None) };
            (at, pattern) = (end, rest);
        }
    }

    fn longest(&mut self, mut at: usize, least: usize, class: &[u8], rest: &'a [u8], depth: usize) -> End {
        while self.is_in(at, class)? {
            at += 1;
        }
        (least..=at).rev().find_map(|at| self.match_rest(at, rest, depth + 1).transpose()).transpose()
    }

    fn shortest(&mut self, mut at: usize, class: &[u8], rest: &'a [u8], depth: usize) -> End {
        loop {
            match self.match_rest(at, rest, depth + 1)? {
                None if self.is_in(at, class)? => at += 1,
                end => return Ok(end),
            }
        }
    }

    fn open(&mut self, capture: Capture, at: usize, rest: &'a [u8], depth: usize) -> End {
        if self.captures.len() == MOST_CAPTURES {
            return Err(Failure::Malformed("too many captures"));
        }
        self.captures.push(capture);
        let end = self.match_rest(at, rest, depth + 1)?;
        self.captures.pop_if(|_| end.is_none());
        Ok(end)
    }

    fn close(&mut self, at: usize, rest: &'a [u8], depth: usize) -> End {
        let open = self.captures.iter().enumerate().rev().find_map(|(place, capture)| match capture {
            Capture::Open(start) => Some((place, *start)),
            _ => None,
        });
        let (place, start) = open.ok_or(Failure::Malformed("invalid pattern capture"))?;
        self.captures[place] = Capture::Text(start..at);
        let end = self.match_rest(at, rest, depth + 1)?;
        if end.is_none() {
            self.captures[place] = Capture::Open(start);
        }
        Ok(end)
    }

    fn balanced(&mut self, start: usize, open: u8, close: u8) -> End {
        if self.text.get(start) != Some(&open) {
            return Ok(None);
        }
        let mut depth = 1;
        let length = self.text[start + 1..].iter().position(|&byte| {
            depth += if byte == close { -1 } else { i32::from(byte == open) };
            depth == 0
        });
        self.count(length.unwrap_or(self.text.len() - start))?;
        Ok(length.map(|length| start + length + 2))
    }

    fn frontier(&mut self, at: usize, pattern: &'a [u8]) -> Result<(Option<usize>, &'a [u8]), Failure> {
        if !pattern.starts_with(b"[") {
            return Err(Failure::Malformed("missing '[' after '%f' in pattern"));
        }
        let (class, rest) = self.split_class(pattern)?;
        let has = |at: usize| class_has(class, self.text.get(at).copied().unwrap_or(0));
        Ok(((!has(at.wrapping_sub(1)) && has(at)).then_some(at), rest))
    }

    fn repeat_of_capture(&mut self, at: usize, digit: u8) -> End {
        match self.captures.get(usize::from(digit.wrapping_sub(b'1'))).cloned() {
            Some(Capture::Text(range)) => {
                self.count(range.len() / 16)?;
                Ok(self.text[at..].starts_with(&self.text[range.clone()]).then_some(at + range.len()))
            }
            Some(Capture::Place(_)) => Ok(None),
            _ => Err(Failure::Malformed("invalid capture index")),
        }
    }

    fn is_in(&mut self, at: usize, class: &[u8]) -> Result<bool, Failure> {
        self.count(1 + class.len() / 4)?;
        Ok(self.text.get(at).is_some_and(|byte| class_has(class, *byte)))
    }

    /// The item that a pattern begins with, which matches one byte, and the rest.
    fn split_class(&mut self, pattern: &'a [u8]) -> Result<(&'a [u8], &'a [u8]), Failure> {
        let length = match pattern {
            [b'%'] => return Err(Failure::Malformed("malformed pattern (ends with '%')")),
            [b'%', ..] => 2,
            [b'[', rest @ ..] => {
                // Its first member may be a `]`.
                let mut end = if rest.starts_with(b"^") { 2 } else { 1 };
                loop {
                    let member =
                        pattern.get(end).ok_or(Failure::Malformed("malformed pattern (missing ']')"));
                    end += if *member? == b'%' { 2 } else { 1 };
                    if pattern.get(end) == Some(&b']') {
                        break end + 1;
                    }
                }
            }
            _ => 1,
        };
        self.count(length / 4).map(|()| pattern.split_at(length))
    }
}

/// For a text that C would read, such as a pattern.
pub(crate) fn before_nul(text: &[u8]) -> &[u8] {
    &text[..memchr::memchr(0, text).unwrap_or(text.len())]
}

fn class_has(class: &[u8], byte: u8) -> bool {
    match class {
        [b'.'] => true,
        [b'%', letter] => is_of_kind(*letter, byte),
        [b'[', b'^', members @ .., b']'] => !set_has(members, byte),
        [b'[', members @ .., b']'] => set_has(members, byte),
        _ => class == [byte],
    }
}

fn set_has(mut members: &[u8], byte: u8) -> bool {
    loop {
        let is_member;
        (is_member, members) = match members {
            [] => return false,
            [b'%', letter, rest @ ..] => (is_of_kind(*letter, byte), rest),
            // A range may have taken the `%` that escaped this one, which then escapes the bracket.
            [b'%'] => return byte == b']',
            [first, b'-', last, rest @ ..] => ((*first..=*last).contains(&byte), rest),
            [member, rest @ ..] => (*member == byte, rest),
        };
        if is_member {
            return true;
        }
    }
}

fn is_of_kind(letter: u8, byte: u8) -> bool {
    let is_of_kind = match letter.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => matches!(byte, b' ' | b'\t'..=b'\r'),
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return letter == byte,
    };
    is_of_kind == letter.is_ascii_lowercase()
}
