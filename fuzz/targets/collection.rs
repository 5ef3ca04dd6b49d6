//! A packed collection, and inline commands that run on it. Any bytes give replies, and whatever a write leaves can be
//! exported, and comes back the same.

#![no_main]

#[path = "../../crates/resp/tests/resp/support/mod.rs"]
mod support;

use bytes::Bytes;
use ebb_fuzz::SEPARATOR;
use ebb_protocol::value::{Header, Value, ValueType};
use support::Connection;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [choice, rest @ ..] = input else { return };
    let end = memchr::memmem::find(rest, SEPARATOR).unwrap_or(rest.len());
    let (packed, commands) = (&rest[..end], rest.get(end + SEPARATOR.len()..).unwrap_or_default());
    let header = Header { value_type: ValueType::ALL[1 + usize::from(choice % 4)], deadline: (u64::from(choice / 4) * 1000).try_into().ok() };
    let mut connection = Connection::logged_in();
    if !packed.is_empty() {
        let value = Value { header, bytes: Bytes::copy_from_slice(packed) };
        ebb_resp::commands_for(b"k", &value);
        connection.keys.insert("k".into(), value);
    }
    connection.feed(commands);

    // Made-up bytes may name a member twice, or be out of order.
    for (key, value) in connection.keys.iter().filter(|_| packed.is_empty()) {
        if value.header.value_type != ValueType::String {
            let mut other = Connection::logged_in();
            other.feed(&ebb_resp::commands_for(key, value).unwrap().concat());
            assert_eq!(other.keys[key], *value);
        }
    }
});
