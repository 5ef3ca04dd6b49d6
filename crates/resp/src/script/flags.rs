//! A script's first line, if it is like `#!lua flags=no-writes`.

use crate::reply::{Reply, excerpt};

/// Ebb judges a script by what it does, so these change nothing.
const IDLE_FLAGS: [&[u8]; 5] = [b"", b"allow-oom", b"allow-stale", b"no-cluster", b"allow-cross-slot-keys"];

/// `None` if it has no such line.
pub(super) fn says_no_writes(source: &[u8]) -> Result<Option<bool>, Reply> {
    let Some(rest) = source.strip_prefix(b"#!") else { return Ok(None) };
    let end =
        rest.iter().position(|byte| *byte == b'\n').ok_or(Reply::error("ERR Invalid script shebang"))?;
    let mut words = rest[..end].split(u8::is_ascii_whitespace);
    let engine = words.next().unwrap_or_default();
    if !engine.eq_ignore_ascii_case(b"lua") {
        return Err(Reply::error(format!("ERR Could not find scripting engine '{}'", excerpt(engine))));
    }
    let mut says_no_writes = false;
    for option in words.filter(|word| !word.is_empty()) {
        let unknown = || Reply::error(format!("ERR Unknown lua shebang option: {}", excerpt(option)));
        for flag in option.strip_prefix(b"flags=").ok_or_else(unknown)?.split(|byte| *byte == b',') {
            if flag == b"no-writes" {
                says_no_writes = true;
            } else if !IDLE_FLAGS.contains(&flag) {
                return Err(Reply::error(format!(
                    "ERR Unexpected flag in script shebang: {}",
                    excerpt(flag)
                )));
            }
        }
    }
    Ok(Some(says_no_writes))
}
