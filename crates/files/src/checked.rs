//! A JSON object that shows its own damage. Its first field is a checksum of the rest, which other readers ignore.

use xxhash_rust::xxh3::xxh3_64;

const START: &[u8] = b"{\"checksum\":\"";

/// White space doesn't count, since a person's copy may have other line ends.
fn field_for(rest: &[u8]) -> Vec<u8> {
    let text = Vec::from_iter(rest.iter().copied().filter(|byte| !byte.is_ascii_whitespace()));
    [START, format!("{:016x}\",", xxh3_64(&text)).as_bytes()].concat()
}

/// `object` must have a field already.
pub fn with_checksum(object: &[u8]) -> Vec<u8> {
    let rest = object.strip_prefix(b"{").expect("it is an object");
    [&field_for(rest), rest].concat()
}

/// Whether the object begins with a checksum. The objects of release 0.4.0 have none.
pub fn has_checksum(object: &[u8]) -> bool {
    object.starts_with(START)
}

pub fn is_damaged(object: &[u8]) -> bool {
    let parts = object.split_at_checked(field_for(b"").len());
    has_checksum(object) && parts.is_none_or(|(field, rest)| field != field_for(rest))
}

#[test]
fn other_line_ends_are_no_damage_but_a_cut_is() {
    let text = String::from_utf8(with_checksum(b"{\n\"a\": 1\n}")).unwrap();
    assert!(!is_damaged((text.replace('\n', "\r\n") + "\n").as_bytes()));
    assert!((START.len()..text.len()).all(|length| is_damaged(&text.as_bytes()[..length])));
}
