//! Random Lua scripts, on Ebb and on Valkey.

use ebb_check::Endpoint;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{Peer, Redis};
use crate::support::{gateways, setting};

const SCRIPTS_IN_A_SEQUENCE: usize = 200;
/// Below this, a rule takes its first choice, which leads to an end.
const DEPTH: usize = 5;

/// A name between `<` and `>` stands for one of its rule's choices, which ` | ` parts.
const GRAMMAR: [(&str, &str); 23] = [
    (
        "script",
        "<statement> return <value> | <statement> <statement> return <value> | return {<value>, <value>} | \
        return {<library>} | return {<library>} | return cjson.encode({<library>}) | return <command> | \
        redis.setresp(3) return <command> | redis.setresp(3) return {<value>, type(redis.call(<words>))}",
    ),
    (
        "statement",
        "do end | <command> | <command> | if <value> then <statement> else <statement> end | \
        for i = 1, 3 do <statement> end | pcall(function() <statement> error(<atom>) end) | \
        if <number> > 100 then error(<atom>) end | redis.log(redis.LOG_DEBUG, <text>)",
    ),
    ("command", "redis.call(<words>) | redis.pcall(<words>)"),
    (
        "words",
        "'get', <key> | 'set', <key>, <word> | 'set', <key>, <word>, 'nx', 'get' | 'incrby', <key>, <number> | \
        'del', <key> | 'exists', <key>, <key> | 'append', <key>, <text> | 'mget', <key>, <key> | 'type', <key> | \
        'incrbyfloat', <key>, <number> | 'expire', <key>, 1e6 | 'persist', <key> | 'echo', <word> | 'ping' | \
        'hset', <key>, 'a', <word> | 'hgetall', <key> | 'hmget', <key>, <word>, 'a' | 'rpush', <key>, <word> | \
        'lrange', <key>, 0, -1 | 'lpop', <key>, 2 | 'zadd', <key>, <number>, <word> | 'zscore', <key>, 'a' | \
        'zrange', <key>, 0, -1, 'withscores' | 'zpopmin', <key> | 'sadd', <key>, 'a' | 'smembers', <key> | \
        'rename', <key>, <key> | 'get' | 'set', <key>, <atom> | 'set', <key>, 1, 'bogus'",
    ),
    ("key", "KEYS[1] | KEYS[2] | KEYS[1] .. 'unnamed'"),
    ("word", "<text> | <number>"),
    ("atom", "<word> | <text> | nil | true | false | {} | {err = 'MY error'} | cjson.null"),
    (
        "value",
        "<atom> | <atom> | <table> | <table> | <command> | (<library>) | {ok = <text>} | {double = <number>} | \
        {map = {a = <value>}} | {set = {[<text>] = true}} | {big_number = '12'} | redis.error_reply(<text>) | \
        {verbatim_string = {format = 'txt', string = <text>}} | redis.status_reply(<atom>) | \
        select(2, pcall(function() return <library> end)) | type(<command>)",
    ),
    (
        "table",
        "{} | {<data>, <data>} | {<data>, nil, <data>} | {a = <data>, b = <data>} | {[<number>] = <data>} | \
        {<data>, x = <data>} | {[<text>] = <data>}",
    ),
    ("data", "<word> | <word> | true | false | cjson.null | <table> | <table>"),
    ("list", "{} | {3, 1, 2} | {'b', 'a', 'c', 'a'} | {<small>, <small>, <small>, <small>, <small>}"),
    (
        "number",
        "<small> | <small> | 0.1 | -2.5 | 127 | 128 | -33 | -129 | 255 | 65536 | -32769 | 2^31 | -2^31 - 1 | 2^32 | \
        2^53 | 1e15 | 1e17 | 1e22 | 1e-5 | 1e-20 | 1/3 | 123456.789 | 2^63 | tonumber(ARGV[2])",
    ),
    ("small", "1 | 0 | 2 | 3 | 5 | 33 | -1 | -2 | -100"),
    (
        "text",
        r#"'a' | 'a' | '' | 'hello world' | '12' | ' x=1, y=22 ' | '(a(b)c) [d]' | 'aaab' | 'A\0b\r\n' | '%^$.-' | ARGV[1] | '"/\\\1\127é'"#,
    ),
    ("pattern", "'<item>' | '<item><item>' | '<item><item><item>' | '^<item><item>' | '<item><item>$'"),
    (
        "item",
        "<class> | <class> | <class>* | <class>+ | <class>- | <class>? | (<item>) | (<item><item>) | () | %1 | \
        %b() | %f[%w] | <class>+ | (<class>+) | <mistake>",
    ),
    (
        "class",
        "a | b | . | . | %a | %d | %s | %w | %p | %S | %u | %z | %c | [a-c] | [^%s,] | []a] | [%]-] | %. | =",
    ),
    ("mistake", "( | ) | [ | % | %f | %b | %2 | [a- | ^ | $ | *"),
    (
        "replacement",
        "'x' | '' | '%0%0' | '[%1]' | '%2' | '%%' | '%' | 7 | {a = 'A', [''] = 1, b = false} | string.upper | \
        function(a, b) return b end | function() return {} end",
    ),
    (
        "json",
        r#"1 | -0.5e2 | 1e999 | 0x1F | 01 | +1 | 1. | nan | true | null | nul | "a" | "\\u00e9\\ud83d\\ude00\\n\\/" | "\\ud800" | "\\q" | "a | [] | [<json>, <json>] | [<json>, <json>] | {"a": <json>} | {"a": <json>, "b":<json>} | [<json>,] | {<json>: 1} | <json> <json> | -"#,
    ),
    (
        "format",
        "b | B | h | H | i | I3 | l | L | f | d | x | c2 | s | Bc0 | !4<format><format> | <format><format> | ><format>",
    ),
    (
        "library",
        "redis.sha1hex(<word>) | string.find(<text>, <pattern>) | string.find(<text>, <pattern>, <small>) | \
        string.find(<text>, <text>, <small>, true) | string.match(<text>, <pattern>) | (<text>):match(<pattern>, <small>) | \
        string.gsub(<text>, <pattern>, <replacement>) | string.gsub(<text>, <pattern>, <replacement>, <small>) | \
        (function() local t = {} for a, b in (<text>):gmatch(<pattern>) do t[#t + 1] = {a, b} end return t end)() | \
        string.rep(<text>, <small>) | string.format('%5.2f %s', <number>, <word>) | tostring(<word>) | \
        cjson.encode(<data>) | cjson.decode('<json>') | cjson.decode(cjson.encode(<table>)) | <codec> | <codec> | \
        bit.band(<number>, <number>), bit.bxor(<number>, <number>, 1), bit.bnot(<number>), bit.bswap(<number>) | \
        bit.lshift(<number>, <small>), bit.arshift(<number>, <small>), bit.rshift(<number>, 4), bit.rol(<number>, 9) | \
        bit.tohex(<number>, <small>), bit.tobit(<word>) | unpack(<list>, <small>, <small>) | \
        (function(t) table.insert(t, <small>, 9) table.insert(t, 8) return t, table.remove(t, <small>) end)(<list>) | \
        (function(t) table.sort(t) return t, table.remove(t) end)(<list>) | \
        (function(t) table.sort(t, function(a, b) return a > b end) return table.concat(t, ',') end)(<list>) | \
        (function() math.randomseed(<small>) return math.random(1000), math.random(<small>, 9), math.random() * 1e9 end)()",
    ),
    (
        "codec",
        "cmsgpack.pack(<data>, <data>) | cmsgpack.unpack(cmsgpack.pack(<data>, <data>)) | cmsgpack.unpack(<text>) | \
        cmsgpack.unpack_one(cmsgpack.pack(<data>, <data>), <small>) | struct.size('<format>') | \
        struct.pack('<format>', <small>, <word>, <small>, nil) | struct.unpack('<format>', '\\2abcdefgh\\0\\255\\254ijklmnopq')",
    ),
];

#[test]
fn generated_scripts_get_the_replies_that_valkey_gives() {
    let valkey = Redis::start();
    if !valkey.is_valkey_9() {
        return eprintln!("Valkey 9 isn't on PATH, so scripts are not compared");
    }
    let (_ebb, url) = crate::clients::small_cluster();
    let log_in = format!("AUTH proxy {}", Endpoint::parse(&url).unwrap().password);
    let gateway = gateways(&url)[0].to_string();
    let (mut differences, mut errors, seeds) = (Vec::new(), 0, setting("EBB_SEEDS", 100));
    for seed in 0..seeds {
        let (mut ours, mut theirs) = (Peer::connect(&gateway), Peer::connect(&valkey.address));
        let hello = format!("HELLO {}", 2 + seed % 2);
        ours.exchange(&[log_in.clone(), hello.clone()]);
        theirs.exchange(&[hello]);

        let random = &mut SmallRng::seed_from_u64(seed);
        let scripts = Vec::from_iter((0..SCRIPTS_IN_A_SEQUENCE).map(|_| expand("<script>", 0, random)));
        let eval = |script: &String| format!("EVAL {script:?} 2 {{{seed}}}a {{{seed}}}b argument 42");
        let commands = Vec::from_iter(scripts.iter().map(eval));
        let [got, expected] = [ours, theirs].map(|mut peer| peer.exchange(&commands));
        assert_eq!((got.len(), expected.len()), (commands.len(), commands.len()));
        errors += expected.iter().filter(|reply| reply.starts_with('-')).count();
        // The keys may differ from then on.
        let first = (0..got.len()).find(|&place| got[place] != expected[place]);
        differences.extend(
            first.map(|at| format!("seed {seed}: {}\n{:?}\n{:?}", scripts[at], got[at], expected[at])),
        );
    }
    assert!(differences.is_empty(), "Ebb's reply, and then Valkey's:\n{}", differences.join("\n"));
    assert!(errors < seeds as usize * SCRIPTS_IN_A_SEQUENCE / 3, "{errors} scripts only failed");
}

fn expand(text: &str, depth: usize, random: &mut SmallRng) -> String {
    let named = |(name, choices): &(&str, &'static str)| {
        Some((text.find(&format!("<{name}>"))?, name.len(), *choices))
    };
    let Some((start, length, choices)) = GRAMMAR.iter().filter_map(named).min() else { return text.into() };
    let choices = Vec::from_iter(choices.split(" | "));
    let is_deep =
        depth >= DEPTH && choices.iter().any(|choice| choice.contains('<')) && random.random_ratio(3, 4);
    let choice = if is_deep { choices[0] } else { choices.choose(random).unwrap() };
    [&text[..start], &expand(choice, depth + 1, random), &expand(&text[start + length + 2..], depth, random)]
        .concat()
}
