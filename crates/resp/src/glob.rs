//! Redis's glob patterns over raw bytes: `*`, `?`, `[a-c]`, `[^a]` and `\`.

use crate::reply::Reply;

/// For all of one command's patterns together, since nothing else is served while they are matched.
const MAX_PATTERN_BYTES: usize = 1024;

pub(crate) fn check_size(bytes: usize) -> Result<(), Reply> {
    if bytes > MAX_PATTERN_BYTES {
        return Err(Reply::error("ERR pattern is too large: it may have 1 KiB"));
    }
    Ok(())
}

/// Takes at most pattern length times text length steps, whatever the pattern.
pub fn matches(pattern: &[u8], text: &[u8]) -> bool {
    matches_within(pattern, text, &mut { usize::MAX })
}

/// Takes its steps from `steps`. Its answer means nothing if that leaves none.
pub(crate) fn matches_within(mut pattern: &[u8], mut text: &[u8], steps: &mut usize) -> bool {
    // Only the latest star ever needs to take more text.
    let mut last_star: Option<(&[u8], &[u8])> = None;
    while let [byte, later_text @ ..] = text {
        *steps = steps.saturating_sub(if pattern.starts_with(b"[") { pattern.len() } else { 1 });
        if *steps == 0 {
            return false;
        } else if let [b'*', after @ ..] = pattern {
            last_star = Some((after, later_text));
            pattern = after;
        } else if let Some(after) = match_one(pattern, *byte) {
            (pattern, text) = (after, later_text);
        } else if let Some((after_star, untried)) = last_star {
            (pattern, text) = (after_star, untried);
            last_star = untried.get(1..).map(|later| (after_star, later));
        } else {
            return false;
        }
    }
    *steps = steps.saturating_sub(pattern.len());
    pattern.iter().all(|&byte| byte == b'*')
}

/// The rest of the pattern, if its first element matches.
fn match_one(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    let (matched, after) = match pattern {
        [] => return None,
        [b'?', after @ ..] => (true, after),
        [b'[', b'^', class @ ..] => {
            let (found, after) = search_class(class, byte);
            (!found, after)
        }
        [b'[', class @ ..] => search_class(class, byte),
        [b'\\', literal, after @ ..] | [literal, after @ ..] => (*literal == byte, after),
    };
    matched.then_some(after)
}

fn search_class(mut class: &[u8], byte: u8) -> (bool, &[u8]) {
    let mut found = false;
    loop {
        let (from, to, after) = match class {
            [] => return (found, class),
            [b']', after @ ..] => return (found, after),
            [b'\\', literal, after @ ..] => (literal, literal, after),
            [from, b'-', to, after @ ..] => (from.min(to), from.max(to), after),
            [literal, after @ ..] => (literal, literal, after),
        };
        found |= (*from..=*to).contains(&byte);
        class = after;
    }
}

#[cfg(test)]
mod tests {
    use super::matches;

    #[test]
    fn patterns_match_as_in_redis() {
        for (pattern, text, expected) in [
            ("*", "", true),
            ("user:*", "user:1", true),
            ("user:*", "users", false),
            ("*a*b", "xaxbxb", true),
            ("*a*b", "xaxbx", false),
            ("h?llo", "hello", true),
            ("h[ae]llo", "hillo", false),
            ("h[^e]llo", "hallo", true),
            ("h[c-a]llo", "hbllo", true),
            ("a\\*", "a*", true),
            ("a\\*", "ab", false),
            ("[ab", "b", true),
        ] {
            assert_eq!(matches(pattern.as_bytes(), text.as_bytes()), expected, "{pattern} on {text}");
        }
    }

    #[test]
    fn many_stars_take_no_exponential_time() {
        assert!(!matches(format!("{}b", "a*".repeat(100)).as_bytes(), &[b'a'; 10_000]));
    }
}
