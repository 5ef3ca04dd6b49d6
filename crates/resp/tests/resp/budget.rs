//! A request has one budget over all its runs, which short and ordinary ones never meet.

use bytes::Bytes;

use crate::support::{Connection, request};

fn eval(connection: &mut Connection, source: &str) -> String {
    connection.call(&[b"EVAL", source.as_bytes(), b"1", b"k"])
}

/// The reply to `EXEC`.
fn repeat(connection: &mut Connection, commands: &str, times: usize) -> String {
    connection.say("MULTI");
    (0..times).for_each(|_| _ = connection.say(commands));
    connection.say("EXEC")
}

fn add(connection: &mut Connection, command: &str, key: &str, words: impl Iterator<Item = String>) {
    connection.feed(&request(&Vec::from_iter([command.into(), key.into()].into_iter().chain(words))));
}

/// Each of `{k}1` and so on has the next one's number.
fn with_cold_keys(count: usize) -> Connection {
    let mut connection = Connection::logged_in();
    for number in 1..=count {
        let key = Bytes::from(format!("{{k}}{number}"));
        connection.keys.insert(key.clone(), Bytes::from((number + 1).to_string()).into());
        connection.cold.insert(key);
    }
    connection
}

#[test]
fn a_script_finds_a_thousand_cold_keys_in_a_few_runs_and_only_its_last_has_an_effect() {
    let mut connection = with_cold_keys(1000);
    let source = "local sum = 0
        for i = 1, 1000 do sum = sum + (redis.call('getdel', '{k}' .. i) or -1e6) end
        return redis.call('incrby', 'k', sum)";
    assert_eq!(eval(&mut connection, source), ":501500");
    assert!(connection.runs < 12, "{}", connection.runs);
    assert_eq!((connection.keys.len(), connection.written.len()), (1, 1001));
}

/// No rehearsal helps here, as with a hash whose start shows that its fields have deadlines.
#[test]
fn a_transaction_finds_a_thousand_cold_keys_in_a_few_runs_and_only_its_last_has_an_effect() {
    let mut connection = with_cold_keys(1000);
    let commands = Vec::from_iter((1..=1000).map(|number| format!("INCR {{k}}{number}")));
    assert!(repeat(&mut connection, &commands.join(";"), 1).ends_with(":1001 :1002"));
    assert!(connection.runs < 12 && connection.written.len() == 1000, "{}", connection.runs);
}

#[test]
fn a_run_that_took_a_cold_key_for_absent_gives_neither_its_error_nor_its_halt() {
    for if_absent in ["error('absent')", "while true do end", "return 'absent'"] {
        let source = format!("if not redis.call('get', '{{k}}1') then {if_absent} end return 1");
        assert_eq!(eval(&mut with_cold_keys(1), &source), ":1");
    }
}

/// Its thousand runs would take over 5 s on any machine.
#[test]
fn a_script_that_runs_again_for_each_cold_key_gets_no_new_time() {
    let mut connection = Connection { is_timed: true, ..with_cold_keys(1000) };
    let source = "redis.call('set', 'k', 1)
        local text, number = ('\\0'):rep(3e5), 1
        for i = 1, 10 do local _ = text <= text end
        for i = 1, 1000 do number = redis.call('get', '{k}' .. number) + 0 end";
    let reply = eval(&mut connection, source);
    assert!(reply.contains("ran too long, and had no effect") && connection.written.is_empty(), "{reply}");
}

#[test]
fn a_sort_counts_the_bytes_that_it_compares() {
    let pair = "ZUNIONSTORE {z}level 1 z WEIGHTS 0; ZCOUNT {z}level 0 0";
    for (is_alike_at_first, reply) in [(true, "-ERR request reads too much"), (false, "*1000 :60 :60")] {
        let (mut connection, filler) = (Connection::logged_in(), "x".repeat(17_000));
        let member = |id| if is_alike_at_first { format!("{filler}{id}") } else { format!("{id}{filler}") };
        add(&mut connection, "ZADD", "z", (0..60).flat_map(|id| [(id * 37 % 60).to_string(), member(id)]));
        assert!(repeat(&mut connection, pair, 500).starts_with(reply));
    }
}

#[test]
fn no_estimate_of_a_commands_work_uses_up_a_scripts_steps() {
    let mut connection = Connection::logged_in();
    assert_eq!(
        eval(&mut connection, "for i = 1, 70 do redis.call('incrbyfloat', 'k', 1) end return 1"),
        ":1"
    );
    let source = "for i = 1, 200 do redis.call('hincrbyfloat', '{k}hash', 'f', '1e0') end return 1";
    assert_eq!(eval(&mut connection, source), ":1");
}

#[test]
fn an_unnamed_key_counts_once_for_a_request() {
    let mut connection = Connection::logged_in();
    // Together they pass the limit of 1,000. A thousand scripts would come much nearer to their limit on time.
    let source = "local sum = 0 for i = 1, 501 do sum = sum + redis.call('incr', '{k}' .. i) end return sum";
    assert_eq!(repeat(&mut connection, &format!("EVAL \"{source}\" 1 k"), 2), "*2 :501 :1002");
}

#[test]
fn a_length_needs_only_the_start_of_its_collection() {
    let mut connection = Connection::logged_in();
    add(&mut connection, "RPUSH", "list", std::iter::repeat_n("x".repeat(100_000), 5));
    assert_eq!(connection.say("LLEN list"), ":5");
    assert!(connection.bytes_given < 10_000, "{}", connection.bytes_given);
}

#[test]
fn a_rehearsal_asks_for_a_whole_value_after_its_start() {
    let mut connection = Connection { rehearsed: Some(Vec::new()), ..Connection::logged_in() };
    repeat(&mut connection, "HLEN {k}a; HGET {k}a f; LLEN {k}b; GETRANGE {k}c 0 9; GET {k}c", 1);
    assert_eq!(connection.rehearsed.unwrap(), ["{k}a", "{k}c"]);
}

#[test]
fn a_collection_may_be_renamed_or_copied_while_it_is_too_large() {
    let mut connection = Connection::logged_in();
    add(&mut connection, "RPUSH", "k", std::iter::repeat_n("x".repeat(100_000), 10));
    let grow = format!("EXPIRE k 100; RPUSH k {}", "y".repeat(60_000));
    let moves = "COPY k {k}copy; RENAME k {k}new; LTRIM {k}new 0 0";
    assert!(
        repeat(&mut connection, &format!("{grow}; {moves}"), 1).starts_with("-ERR collection is too large")
    );
    assert!(
        repeat(&mut connection, &format!("{grow}; {moves}; LPOP {{k}}copy"), 1)
            .starts_with("*6 :1 :11 :1 +OK")
    );
    assert_eq!(connection.say("EXISTS k; LLEN {k}new; LLEN {k}copy; TTL {k}new"), ":0 :1 :10 :100");
}
