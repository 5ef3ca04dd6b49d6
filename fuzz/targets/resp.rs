//! RESP and inline commands, through the session and on to the keys. However the bytes are cut, the replies and
//! the keys are the same, and nothing is stored without the password.

#![no_main]

#[path = "../../crates/resp/tests/resp/support/mod.rs"]
mod support;

use support::Connection;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [choices, bytes @ ..] = input else { return };
    let (is_logged_in, cut) = (choices & 0x80 != 0, usize::from(choices & 0x1f) + 1);
    let connect = if is_logged_in { Connection::logged_in } else { Connection::default };
    let (mut whole, mut pieces) = (connect(), connect());
    let replies: Vec<u8> = bytes.chunks(cut).flat_map(|piece| pieces.feed(piece)).collect();
    assert_eq!(whole.feed(bytes), replies);
    assert_eq!(whole.keys, pieces.keys);
    // An inline command can spell the password with quotes and escapes.
    let may_have_password = is_logged_in || replies.windows(3).any(|part| part == b"+OK" || part == b"ver");
    assert!(may_have_password || whole.keys.is_empty());
});
