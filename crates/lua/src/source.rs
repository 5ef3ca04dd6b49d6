//! A script's text, and what it must keep to before Lua's compiler sees it.

use memchr::memmem;
use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};

pub const MAX_SOURCE_BYTES: usize = 256 << 10;
/// The compiler takes quadratic time over a chain of these, and the same script must compile on any machine.
const BRANCHES: [&str; 4] = ["and", "or", "elseif", "break"];
const MOST_BRANCHES: usize = 4000;

pub fn sha1_hex(bytes: &[u8]) -> String {
    hex::encode(digest(&SHA1_FOR_LEGACY_USE_ONLY, bytes))
}

/// The part to compile, or the error for its client. A line with `#!` is for the caller, but keeps its number.
pub(crate) fn code(source: &[u8]) -> Result<&[u8], &'static str> {
    if source.len() > MAX_SOURCE_BYTES {
        return Err("ERR script is too large: it may have 256 KiB");
    }
    // After a digit or an underscore, it may be part of a name or not.
    let count = |word: &str| {
        let is_letter = |place: usize| source.get(place).is_some_and(u8::is_ascii_alphabetic);
        let is_alone = |start: &usize| !is_letter(start.wrapping_sub(1)) && !is_letter(start + word.len());
        memmem::find_iter(source, word).filter(is_alone).count()
    };
    if BRANCHES.into_iter().map(count).sum::<usize>() > MOST_BRANCHES {
        return Err("ERR script is too large: it may have 4,000 of the words and, or, elseif and break");
    }
    let has_flags = source.starts_with(b"#!");
    Ok(&source[if has_flags { memchr::memchr(b'\n', source).unwrap_or(source.len()) } else { 0 }..])
}
