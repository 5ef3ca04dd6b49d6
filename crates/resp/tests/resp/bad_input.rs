//! Oversized, endless, cut and mangled requests. `PROPTEST_CASES=1000000` turns the properties into a fuzzing pass.

use ebb_protocol::slots::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use ebb_resp::Skimmer;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::support::{Connection, readable, request};

#[test]
fn the_largest_key_and_value_fit_and_one_byte_more_gets_an_error_on_a_usable_connection() {
    let mut connection = Connection::logged_in();
    let long = vec![b'x'; MAX_VALUE_BYTES + 1];
    assert!(connection.call(&[b"SET", &long[..=MAX_KEY_BYTES], b"v"]).starts_with("-ERR key is too large"));
    assert!(connection.call(&[b"SET", b"k", &long, b"NX"]).starts_with("-ERR argument is too large"));
    assert!(connection.keys.is_empty());
    assert_eq!(connection.call(&[b"SET", &long[..MAX_KEY_BYTES], &long[..MAX_VALUE_BYTES]]), "+OK");
}

#[test]
fn a_transaction_that_is_dropped_for_room_ends_with_its_exec_wherever_it_is_cut() {
    let sent =
        [request(&[b"MULTI"]), request(&["SET", "k", &"x".repeat(2000)]), request(&[b"EXEC"])].concat();
    for cut in 0..sent.len() {
        let mut connection = Connection::logged_in();
        let mut replies = connection.feed(&sent[..cut]);
        if connection.session.drop_unfinished(1000, "NOROOM") {
            replies.extend_from_slice(b"-NOROOM\r\n");
        }
        replies.extend_from_slice(&connection.feed(&sent[cut..]));
        let endings = ["+OK +QUEUED *1 +OK", "+OK +QUEUED -NOROOM", "+OK -NOROOM -NOROOM"];
        let ending = endings.iter().position(|ending| *ending == readable(&replies));
        assert_eq!(ending.map(|ending| ending > 0), Some(connection.keys.is_empty()), "{replies:?} at {cut}");
        assert_eq!(connection.say("EXISTS other"), ":0");
    }
}

#[test]
fn a_skimmer_knows_each_end_of_a_request_and_no_other() {
    let requests = [request(&["SET", "k", "\r\n*1\r\n"]), b"PING\r\n".to_vec(), request(&["GET", ""])];
    let mut skimmer = Skimmer::default();
    for (request, count) in requests.iter().zip(1..) {
        for (place, byte) in request.iter().enumerate() {
            skimmer.feed(&[*byte]);
            assert_eq!(skimmer.is_between_requests(), place + 1 == request.len());
        }
        assert_eq!(skimmer.requests(), count);
    }
}

#[test]
fn an_oversized_value_is_refused_before_it_arrives_and_is_not_kept() {
    let mut connection = Connection::logged_in();
    let reply = connection.feed(b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$104857600\r\n");
    assert!(readable(&reply).starts_with("-ERR argument is too large"));
    for _ in 0..100 {
        assert!(connection.feed(&[b'x'; 1 << 20]).is_empty() && connection.input.is_empty());
    }
    assert_eq!(connection.say("\r\nPING"), "+PONG");
}

#[test]
fn no_size_closes_a_connection_whose_client_could_resend_a_write() {
    for first in ["INCR k", "CLIENT SETINFO LIB-NAME redis-py"] {
        let feed = |bytes: &[u8]| {
            let mut connection = Connection::logged_in();
            connection.say(first);
            assert!(readable(&connection.feed(bytes)).contains("is too large") && !connection.closed);
            connection
        };
        feed(b"*9223372036854775807\r\n$1\r\nx\r\n");
        feed(b"*1\r\n$9223372036854775807\r\n");
        let (mut connection, mebibyte) =
            (feed(b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1074790400\r\n"), vec![0; 1 << 20]);
        for _ in 0..1025 {
            assert!(connection.feed(&mebibyte).is_empty() && connection.session.held_bytes() == 0);
        }
        assert_eq!(connection.say("\r\nPING"), "+PONG");
    }
}

#[test]
fn a_request_or_a_transaction_is_capped_as_a_whole() {
    let mut connection = Connection::logged_in();
    let value = vec![b'x'; MAX_VALUE_BYTES];
    let pairs = [b"k".as_slice(), &value].repeat(4);
    assert!(
        connection
            .call(&[&[b"MSET".as_slice()], &pairs[..]].concat())
            .starts_with("-ERR request is too large")
    );

    connection.say("MULTI");
    let replies = [(); 4].map(|()| connection.call(&[b"SET", b"k", &value]));
    assert!(replies[2] == "+QUEUED" && replies[3].starts_with("-ERR request is too large"));
    assert!(connection.say("EXEC").starts_with("-EXECABORT"));
    assert!(connection.keys.is_empty());
}

#[test]
fn a_short_request_cannot_ask_for_an_endless_reply() {
    let mut connection = Connection::logged_in();
    connection.call(&[b"SET", b"k", &vec![b'x'; MAX_VALUE_BYTES]]);
    assert!(connection.say(&format!("MGET {}", "k ".repeat(1000))).starts_with("-ERR reply is too large"));
}

#[test]
fn a_transaction_that_meets_a_limit_changes_nothing() {
    let mut connection = Connection::logged_in();
    let value = bytes::Bytes::from(vec![b'x'; MAX_VALUE_BYTES]);
    connection.keys.extend((0..200).map(|number| (format!("{{k}}{number}").into(), value.clone().into())));
    let before = connection.keys.len();
    for (command, count, error) in
        [("GETDEL", 9, "reply is too large"), ("DEL", 129, "request reads too much")]
    {
        connection.say("MULTI; SET {k}begun yes");
        (0..count).for_each(|number| _ = connection.say(&format!("{command} {{k}}{number}")));
        let replies = connection.say("SET {k}done yes; EXEC");
        assert!(replies.starts_with(&format!("+QUEUED -ERR {error}")), "{replies:.80}");
        assert_eq!(connection.keys.len(), before);
    }
}

#[test]
fn a_command_holds_no_more_of_a_large_value_than_it_needs() {
    let mut connection = Connection::logged_in();
    let value = bytes::Bytes::from(vec![b'1'; MAX_VALUE_BYTES]);
    for (command, reply) in [
        ("GETRANGE k -2 -1", "$2 11"),
        ("DELIFEQ k 11", ":0"),
        ("SET k new IFEQ 11", "$-1"),
        ("SET k new XX KEEPTTL", "+OK"),
        ("INCR k", "-ERR value is not an integer"),
        ("INCRBYFLOAT k 1", "-ERR value is not a valid float"),
        ("EXPIRE k 10 XX", ":0"),
        ("EXPIRE k -1", ":1"),
        ("PERSIST k", ":0"),
    ] {
        connection.keys.insert("k".into(), value.clone().into());
        assert!(connection.say(command).starts_with(reply) && connection.bytes_given < 8 << 10, "{command}");
    }
    assert!(connection.say(&format!("MULTI; {} EXEC", "GETRANGE k 0 0;".repeat(1000))).ends_with("$1 1"));
}

#[test]
fn a_failed_watch_stops_a_transaction_unless_it_was_of_another_slot() {
    for (watches, reply) in [("", "*1 +OK"), ("WATCH b", "*-1")] {
        let mut connection = Connection::logged_in();
        connection.is_stalled = true;
        connection.say(&format!("WATCH a; {watches}"));
        connection.is_stalled = false;
        assert!(connection.say("MULTI; SET b 1; EXEC").ends_with(reply));
        connection.say("WATCH a");
        connection.session.fail_watch();
        assert!(connection.say("MULTI; SET b 1; EXEC").ends_with("*-1"));
    }
}

#[test]
fn a_value_that_is_named_many_times_is_read_once() {
    let mut connection = Connection::logged_in();
    connection.call(&[b"SET", b"k", &vec![b'x'; MAX_VALUE_BYTES]]);
    assert_eq!(connection.say(&format!("EXISTS {}", "k ".repeat(1000))), ":1000");
}

#[test]
fn the_patterns_of_one_command_are_capped_together() {
    let (mut connection, half) = (Connection::logged_in(), [b'*'; 512]);
    assert!(connection.call(&[b"CONFIG", b"GET", &half, &half]).contains("appendonly"));
    assert!(connection.call(&[b"CONFIG", b"GET", &half, &half, b"*"]).contains("too large"));
}

#[test]
fn short_arguments_are_capped_by_their_number() {
    let mut connection = Connection::logged_in();
    let mset = |pairs| [&[b"MSET".as_slice()], &[b"k".as_slice(), b"v"].repeat(pairs)[..]].concat();
    assert_eq!(connection.call(&mset(300_000)), "+OK");
    assert!(connection.call(&mset(325_000)).starts_with("-ERR request is too large"));
}

#[test]
fn endless_or_broken_framing_closes_the_connection() {
    let endless_line = vec![b'x'; 100_000];
    let endless_header = [b"*".as_slice(), &[b'1'; 100]].concat();
    let cases: [&[u8]; 8] = [
        &endless_line,
        &endless_header,
        b"*9223372036854775807\r\n",
        b"*1\r\n$9223372036854775807\r\n",
        b"*1\r\n$-1\r\n",
        b"*1\r\n:1\r\n",
        b"*1\r\n$1\r\nabc",
        b"SET k \"open\r\n",
    ];
    for bytes in cases {
        let mut connection = Connection::logged_in();
        assert!(readable(&connection.feed(bytes)).starts_with("-ERR Protocol error") && connection.closed);
        assert!(connection.feed(b"PING\r\n").is_empty());
    }
}

#[test]
fn before_the_password_only_tiny_requests_are_read() {
    for bytes in [b"*11\r\n".as_slice(), b"*2\r\n$4\r\nAUTH\r\n$16385\r\n"] {
        let mut connection = Connection::default();
        assert!(readable(&connection.feed(bytes)).contains("unauthenticated") && connection.closed);
    }
}

#[test]
fn stored_bytes_do_not_keep_the_read_buffer_alive() {
    let mut connection = Connection::logged_in();
    connection.call(&[b"MSET", b"{k}1", b"one", b"{k}2", b"two"]);
    connection.written.clear();
    assert!(connection.keys.iter().all(|(key, value)| key.is_unique() && value.bytes.is_unique()));
}

#[test]
fn inline_commands_may_quote_and_escape() {
    let mut connection = Connection::logged_in();
    assert_eq!(connection.say(r#"ECHO "a\x41\t\"b"; ECHO 'it\'s \n'"#), "$5 aA\t\"b $7 it's \\n");
}

fn word() -> impl Strategy<Value = Vec<u8>> {
    let known = "k {k}2 other 0 1 -1 9223372036854775807 -9223372036854775808 2 3 nx xx get ifeq ex match count type \
                 [a-* slots nodes shards info keyslot getkeys list auth default secret setname id mset";
    let known = select(Vec::from_iter(known.split_whitespace())).prop_map(Vec::from);
    prop_oneof![8 => known, 1 => vec(any::<u8>(), 0..12)]
}

/// Requests that are framed well, and often make sense.
fn stream() -> impl Strategy<Value = Vec<u8>> {
    let listing = Connection::logged_in().say("COMMAND LIST");
    let names = listing.split(' ').filter(|word| !word.starts_with(['*', '$'])).map(Vec::from);
    let command = (select(Vec::from_iter(names)), vec(word(), 0..5), any::<bool>()).prop_map(
        |(name, mut words, inline)| {
            words.insert(0, name);
            if inline { [words.join(&b' '), b"\r\n".into()].concat() } else { request(&words) }
        },
    );
    vec(command, 0..20).prop_map(|commands| commands.concat())
}

fn mangled_stream() -> impl Strategy<Value = Vec<u8>> {
    let byte = prop_oneof![select(b"*$\r\n-09\"'\\ ".as_slice()), any::<u8>()];
    (stream(), vec((any::<Index>(), vec(byte, 0..9), 0..3usize), 0..4)).prop_map(|(mut bytes, edits)| {
        for (place, inserted, removed) in edits {
            let from = place.index(bytes.len() + 1);
            bytes.splice(from..bytes.len().min(from + removed), inserted);
        }
        bytes
    })
}

proptest! {
    #[test]
    fn any_bytes_get_the_same_replies_however_they_are_cut(bytes in mangled_stream(), cut in 1..40usize) {
        let (mut whole, mut pieces) = (Connection::logged_in(), Connection::logged_in());
        let replies: Vec<u8> = bytes.chunks(cut).flat_map(|piece| pieces.feed(piece)).collect();
        prop_assert_eq!(readable(&whole.feed(&bytes)), readable(&replies));
        prop_assert_eq!(whole.keys, pieces.keys);
    }

    #[test]
    fn any_key_and_value_come_back_unchanged(key in vec(any::<u8>(), 0..50), value in vec(any::<u8>(), 0..200)) {
        let mut connection = Connection::logged_in();
        connection.call(&[b"SET", &key, &value]);
        let expected = [format!("${}\r\n", value.len()).as_bytes(), &value, b"\r\n"].concat();
        prop_assert_eq!(connection.feed(&request(&[b"GET".as_slice(), &key])), expected);
    }
}
