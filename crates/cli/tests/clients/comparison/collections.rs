//! The same for hashes, sets, sorted sets and lists. `EBB_SEEDS=5000` sends a million commands.

use ebb_check::Endpoint;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{COMMANDS_IN_A_SEQUENCE, Peer, Redis, without_the_time};
use crate::support::{gateways, setting};

/// A word of one capital is a key, or is in [`WORDS`]. `H`, `S`, `Z` and `L` mostly name keys of their own types, and `K`
/// any of them. All members of `X` have one score, since ranges of members mean nothing otherwise. A random command
/// asks for none or all, or its reply is compared only by its length.
const SHAPES: [&str; 5] = [
    "HSET H M V; HSET H M V M V M V; HMSET H M V M V; HSETNX H M V; HGET H M; HMGET H M M M; HGETALL H; HKEYS H; HVALS H; \
    HDEL H M; HDEL H M M M; HEXISTS H M; HLEN H; HSTRLEN H M; HINCRBY H M V; HINCRBYFLOAT H M G; HGETDEL H FIELDS 2 M M; \
    HGETDEL H FIELDS N M; HRANDFIELD H; HRANDFIELD H C; HRANDFIELD H C WITHVALUES; HSCAN H 0 COUNT 9999; \
    HSCAN H 0 MATCH P COUNT 9999; HSCAN H 0 COUNT 9999 NOVALUES",
    "SADD S M; SADD S M M M M; SADD S N N N; SREM S M; SREM S M M N; SISMEMBER S M; SMISMEMBER S M M; SMEMBERS S; SCARD S; \
    SPOP S A; SRANDMEMBER S; SRANDMEMBER S C; SMOVE S S M; SSCAN S 0 COUNT 9999; SSCAN S 0 COUNT 9999 MATCH P; SUNION S; \
    SUNION S S S; SINTER S S; SINTER S S S; SDIFF S S; SDIFF S S S; SUNIONSTORE S S S; SINTERSTORE S S S; SDIFFSTORE S S S; \
    SINTERCARD 2 S S; SINTERCARD 2 S S LIMIT N",
    "ZADD Z F M; ZADD Z F M F M F M; ZADD Z N M N M N M; ZADD Z O F M; ZADD Z O O F M; ZADD Z O O O F M F M; ZINCRBY Z F M; \
    ZREM Z M; ZREM Z M M; ZCARD Z; ZSCORE Z M; ZMSCORE Z M M M; ZRANK Z M; ZREVRANK Z M; ZRANK Z M WITHSCORE; \
    ZREVRANK Z M WITHSCORE; ZPOPMIN Z; ZPOPMAX Z; ZPOPMIN Z N; ZPOPMAX Z N; ZMPOP 2 Z Z MIN; ZMPOP 2 Z Z MAX COUNT N; \
    ZRANDMEMBER Z; ZRANDMEMBER Z C; ZRANDMEMBER Z C WITHSCORES; ZSCAN Z 0 COUNT 9999 MATCH P NOSCORES; ZRANGE Z I I; \
    ZRANGE Z 0 -1 WITHSCORES; ZRANGE Z I I R; ZRANGE Z B B BYSCORE R R; ZREVRANGE Z I I; ZREVRANGE Z I I R; \
    ZRANGEBYSCORE Z B B; ZRANGEBYSCORE Z B B R; ZREVRANGEBYSCORE Z B B R; ZRANGEBYSCORE Z -inf inf LIMIT I I; \
    ZRANGE Z +inf -inf BYSCORE REV LIMIT I I; ZRANGESTORE Z Z I I; ZRANGESTORE Z Z B B BYSCORE R; ZCOUNT Z B B; \
    ZREMRANGEBYRANK Z I I; ZREMRANGEBYSCORE Z B B; ZUNION 2 Z S WITHSCORES; ZUNION 2 Z Z W WITHSCORES; ZINTER 2 Z Z W W; \
    ZINTER 2 Z S WITHSCORES; ZDIFF 2 Z S WITHSCORES; ZDIFF 2 Z Z W; ZUNIONSTORE Z 2 Z Z W; ZUNIONSTORE Z 2 Z S; \
    ZINTERSTORE Z 2 Z Z W W; ZDIFFSTORE Z 2 Z Z; ZINTERCARD 2 Z S; ZINTERCARD 2 Z Z LIMIT N; ZADD X 0 M 0 M 0 M; \
    ZRANGEBYLEX X Y Y; ZREVRANGEBYLEX X Y Y LIMIT I I; ZRANGE X Y Y BYLEX R; ZLEXCOUNT X Y Y; ZREMRANGEBYLEX X Y Y; \
    ZRANGESTORE Z X Y Y BYLEX; ZSCAN X 0 COUNT 9999",
    "LPUSH L M; RPUSH L M; LPUSH L M M M; RPUSH L M M M M; LPUSHX L M M; RPUSHX L M; LPOP L; RPOP L; LPOP L N; RPOP L N; \
    LMPOP 2 L L E; LMPOP 2 L L E COUNT N; LLEN L; LINDEX L I; LRANGE L I I; LRANGE L 0 -1; LPOS L M; LPOS L M RANK I; \
    LPOS L M COUNT N; LPOS L M RANK I COUNT N MAXLEN N; LSET L N M; LSET L -2 M; LINSERT L BEFORE M M; LINSERT L AFTER M M; LREM L I M; \
    LTRIM L I I; LMOVE L L E E; RPOPLPUSH L L",
    "MULTI; MULTI; EXEC; EXEC; EXEC; WATCH K; DEL K; EXISTS K K; TOUCH K; TYPE K; RENAME K K; RENAMENX K K; COPY K K; \
    COPY K K REPLACE; COPY K K DB 0; EXPIRE K 1000000; EXPIRE K 1000000 NX; EXPIRE K 0; PERSIST K; TTL K; TTL K; GET K; \
    MGET K K; SET K V; SET K V NX; SET K V XX KEEPTTL; SET K V GET; SET K V IFEQ V; SETNX K V; GETSET K V; GETDEL K; \
    GETEX K PERSIST; GETEX K EX 1000000; APPEND K V; SETRANGE K 1 V; GETRANGE K 0 1; STRLEN K; INCR K; INCRBYFLOAT K 1; \
    DELIFEQ K V; MSETNX K V K V",
];
/// They turn Valkey's hash into one of no order. No field expires while the test runs.
const SHAPES_OF_FIELDS: &str = "HEXPIRE H T FIELDS 1 M; HEXPIRE H T NX FIELDS 2 M M; HPEXPIRE H T XX FIELDS 2 M M; \
    HEXPIREAT H U D FIELDS 2 M M; HPEXPIREAT H U FIELDS 3 M M M; HPEXPIREAT H U D D FIELDS N M; HTTL H FIELDS 3 M M M; \
    HPTTL H FIELDS N M; HEXPIRETIME H FIELDS 2 M M; HPEXPIRETIME H FIELDS 2 M M; HPERSIST H FIELDS 2 M M; \
    HGETEX H Q FIELDS 2 M M; HGETEX H Q Q FIELDS N M; HGETEX H FIELDS 1 M; HSETEX H Q FIELDS 2 M V M V; \
    HSETEX H Q Q FIELDS 1 M V; HSETEX H Q Q Q FIELDS N M V; HSET H M V M V M V; HINCRBY H M 1; HDEL H M M; HGETALL H; HLEN H; \
    EXPIRE H 1000000; PERSIST H; TTL H; RENAME H H; SET H V XX KEEPTTL; HTTL H FIELDS 6 a b c d e f";
/// With `*`, a word is repeated for many members. Valkey then changes to the encodings of large collections.
const LARGE_SHAPES: &str = "HSET H *M_V; HDEL H *M; HMGET H *M; SADD S *M; SREM S *M; SMISMEMBER S *M; ZADD Z *N_M; \
    ZADD Z *F_M; ZREM Z *M; ZMSCORE Z *M; ZADD X *0_M; RPUSH L *M";
/// A `_` is a space.
const WORDS: [(&str, &str); 19] = [
    ("M", "a b c d e f 1 2 10 -3 '' aa \"\\x00\\xff\\r\\n\""),
    ("V", "0 1 7 -3 007 1.5 word '' 9223372036854775807 -9223372036854775808"),
    ("N", "0 1 1 2 2 3 5 100 -1 x"),
    ("I", "0 0 1 2 5 -1 -1 -2 -100 30 x 9223372036854775807 -9223372036854775808"),
    (
        "F",
        "0 -0 1 2 3 -1 0.1 0.2 .5 5. 1e3 1e-7 1.5e-5 0.000123456789 1234567.125 1e17 1e22 123456789012345678901 \
        1e308 inf -inf +inf 1700000000123.456",
    ),
    ("G", "0 1 -1 0.1 .5 1e3 1e-18 1234.5678 1e22 0x1p3 inf nan"),
    ("T", "1000000 30000000 30000000 0 -1 x 9223372036854775807"),
    ("U", "5000000000499 5000000000500 7000000000000 1 0 -5"),
    ("D", "NX XX GT LT gt BOGUS"),
    ("Q", "EX_1000000 PX_30000000 PXAT_5000000000500 EXAT_1 EX_0 PX_-1 EX KEEPTTL PERSIST NX XX FNX FXX"),
    ("B", "0 1 (1 2 (2 5 -1 0.5 -inf -inf +inf +inf (inf ( 1e999 x nan"),
    ("Y", "- - + + [a (a [c (e [ ( [1 a"),
    ("O", "NX XX GT LT CH INCR ch"),
    ("R", "WITHSCORES WITHSCORES REV LIMIT_0_2 LIMIT_1_-1 LIMIT_-1_5 LIMIT_2_0"),
    (
        "W",
        "WEIGHTS_2_0.5 WEIGHTS_0_-1 WEIGHTS_inf_1 WEIGHTS_1_x AGGREGATE_MIN AGGREGATE_max AGGREGATE_SUM WITHSCORES",
    ),
    ("E", "LEFT RIGHT left right UP"),
    ("P", "* a* ? [a-c] *1* ''"),
    ("C", "0 1 2 9999 9999 -1 -5 x -9223372036854775808"),
    ("A", "0 9999 -1 x"),
];
/// Any of these may stand for a word, or be added.
const MISTAKES: &str = "x 0 -1 '' nan 1e999 1e-999 COUNT LIMIT MATCH WITHSCORES NOVALUES WEIGHTS";
const KEYS: &str = "HSZL";

#[test]
fn generated_commands_on_collections_get_the_replies_that_valkey_gives() {
    let valkey = Redis::start();
    if !valkey.is_valkey_9() {
        return eprintln!("Valkey 9 isn't on PATH, so collections are not compared");
    }
    let (_ebb, url) = crate::clients::small_cluster();
    let log_in = format!("AUTH proxy {}", Endpoint::parse(&url).unwrap().password);
    let gateway = gateways(&url)[0].to_string();
    for seed in 0..setting("EBB_SEEDS", 200) {
        let (mut ours, mut theirs) = (Peer::connect(&gateway), Peer::connect(&valkey.address));
        let (hello, is_large) = (format!("HELLO {}", 2 + seed % 2), seed % 8 >= 6);
        ours.exchange(&[log_in.clone(), hello.clone()]);
        theirs.exchange(&[hello]);

        let commands = generate(seed, is_large);
        let [got, expected] = [ours, theirs].map(|mut peer| peer.exchange(&commands));
        assert_eq!((got.len(), expected.len()), (commands.len(), commands.len()));
        let mut queued = Vec::<String>::new();
        for (place, command) in commands.iter().enumerate() {
            let (replies, context) =
                ([&got[place], &expected[place]], place.saturating_sub(8 + queued.len())..=place);
            let check = |command: &str, replies: [&str; 2]| {
                let is_same = is_same(command, replies, is_large);
                assert!(
                    is_same,
                    "seed {seed}: {command} gave {replies:#?}, after {:#?}",
                    &commands[context.clone()]
                );
            };
            match replies.map(|reply| split(reply).1) {
                [ours, theirs]
                    if command == "EXEC" && [ours.len(), theirs.len()] == [queued.len().max(1); 2] =>
                {
                    (0..queued.len()).for_each(|at| check(&queued[at], [&ours[at], &theirs[at]]));
                }
                _ => check(command, replies.map(String::as_str)),
            }
            match &expected[place][..] {
                "+QUEUED\r\n" => queued.push(command.clone()),
                _ if command == "EXEC" => queued.clear(),
                _ => {}
            }
        }
    }
}

fn is_same(command: &str, [ours, theirs]: [&str; 2], is_large: bool) -> bool {
    let [ours, theirs] = [ours, theirs].map(|reply| comparable(command, reply, is_large));
    // Valkey writes a few scores with more digits than they need.
    let score = |line: &str| line.trim_start_matches(',').parse::<f64>().ok();
    let [our_lines, their_lines] =
        [&ours, &theirs].map(|it| it.lines().filter(|line| !line.starts_with('$')));
    let is_same_score = |(ours, theirs): (&str, &str)| {
        ours == theirs
            || theirs.trim_matches('0').len() > 16 && score(ours).is_some() && score(ours) == score(theirs)
    };
    ours == theirs
        || command.starts_with('Z')
            && ours.lines().count() == theirs.lines().count()
            && our_lines.zip(their_lines).all(is_same_score)
}

/// Without what Valkey leaves to chance.
fn comparable(command: &str, reply: &str, is_large: bool) -> String {
    // Only Valkey's large sorted sets keep the sign of a zero.
    let reply = if is_large {
        reply.replace("$2\r\n-0\r", "$1\r\n0\r").replace(",-0\r", ",0\r")
    } else {
        reply.into()
    };
    let (name, (head, items)) = (command.split(' ').next().unwrap(), split(&reply));
    let sorted = |head: &str, items: &[String], together: usize| {
        let mut groups = Vec::from_iter(items.chunks(together).map(<[String]>::concat));
        groups.sort();
        head.to_owned() + &groups.concat()
    };
    match name {
        _ if reply.starts_with('-') || reply.starts_with('+') => reply,
        "TTL" | "HTTL" | "HPTTL" | "HEXPIRETIME" | "HPEXPIRETIME" => without_the_time(&reply),
        "HRANDFIELD" | "SRANDMEMBER" | "ZRANDMEMBER" if command.contains(" 9999") => sorted(&head, &items, 1),
        "HRANDFIELD" | "SRANDMEMBER" | "ZRANDMEMBER" if head.starts_with('$') && head != "$-1\r\n" => {
            "one".into()
        }
        "HRANDFIELD" | "SRANDMEMBER" | "ZRANDMEMBER" => head,
        "SMEMBERS" | "SUNION" | "SINTER" | "SDIFF" | "SPOP" => sorted(&head, &items, 1),
        "HKEYS" | "HVALS" if is_large => sorted(&head, &items, 1),
        "HGETALL" if is_large => sorted(&head, &items, 2),
        "SSCAN" | "HSCAN" | "ZSCAN" if is_large || name == "SSCAN" => {
            let (head, found) = split(&items[1]);
            items[0].clone() + &sorted(&head, &found, 1)
        }
        _ => reply,
    }
}

/// A reply's first line, and its items if it has any.
fn split(reply: &str) -> (String, Vec<String>) {
    let bytes = Vec::from_iter(reply.chars().map(|it| it as u8));
    let (head, mut rest) = bytes.split_at(reply.find('\n').unwrap() + 1);
    let mut items = Vec::new();
    while !rest.is_empty() && b"*~%".contains(&head[0]) {
        items.push(super::read_reply(&mut rest));
    }
    (String::from_utf8_lossy(head).into(), items)
}

/// Inline commands on a few keys in one slot. At its end it reads them all.
fn generate(seed: u64, is_large: bool) -> Vec<String> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let one_of = |random: &mut SmallRng, all: &str, between: &str| {
        Vec::from_iter(all.split(between)).choose(random).unwrap().to_string()
    };
    let fill = |random: &mut SmallRng, word: &str| match WORDS.iter().find(|(name, _)| *name == word) {
        Some(("M", _)) if is_large && random.random_ratio(3, 4) => {
            format!("m{}", random.random_range(0..300))
        }
        Some((_, choices)) => one_of(random, choices, " ").replace('_', " "),
        None if word == "X" => format!("{{{seed}}}X"),
        None if word == "K" || KEYS.contains(word) && word.len() == 1 => {
            let any = random.random_range(0..KEYS.len());
            let kind = if word == "K" || random.random_ratio(1, 20) { &KEYS[any..=any] } else { word };
            format!("{{{seed}}}{kind}{}", random.random_range(0..2))
        }
        None => word.into(),
    };
    // Most commands of a sequence are of one type, so that its collections grow.
    let (mut commands, usual) = (Vec::new(), random.random_range(0..KEYS.len()));
    for _ in 0..COMMANDS_IN_A_SEQUENCE {
        let shapes = if random.random_ratio(1, 2) { SHAPES[usual] } else { SHAPES.choose(random).unwrap() };
        let shapes = if is_large && random.random_ratio(1, 6) { LARGE_SHAPES } else { shapes };
        let has_fields = is_large && seed % 16 >= 8 && random.random_ratio(1, 2);
        let shapes = if has_fields { SHAPES_OF_FIELDS } else { shapes };
        let shape = one_of(random, shapes, "; ");
        let mut words = Vec::new();
        for word in shape.split(' ') {
            let repeated = word.strip_prefix('*');
            for _ in 0..if repeated.is_some() { random.random_range(10..200) } else { 1 } {
                let filled = repeated.unwrap_or(word).split('_').map(|word| fill(random, word));
                words.extend(
                    filled.map(|word| if word == "x" && repeated.is_some() { "4".into() } else { word }),
                );
            }
        }
        // Others would make a key of another slot, a partial scan, a random pop, or a second score in `X`.
        let last_key = words.iter().rposition(|word| word.starts_with('{')).unwrap_or(0);
        let takes_mistakes =
            !["SCAN", "BYFLOAT", "HGETDEL", "LSET", "SPOP", " X ", "STORE S", "SUNION", "SINTER ", "SDIFF"]
                .iter()
                .any(|it| shape.contains(it));
        if takes_mistakes && !has_fields && !SHAPES[4].contains(&shape) && random.random_ratio(1, 12) {
            let (place, mistake) =
                (random.random_range(last_key + 1..=words.len()), one_of(random, MISTAKES, " "));
            match random.random_range(0..3) {
                0 => words.insert(place, mistake),
                1 => words.truncate(place),
                _ => _ = words.splice(place..words.len().min(place + 1), [mistake]),
            }
        }
        // Valkey's large sorted sets count a negative offset from the end. Its small ones give nothing, as its manual says.
        commands.push(words.join(" ").replace("LIMIT -", if is_large { "LIMIT " } else { "LIMIT -" }));
    }
    commands.push("EXEC".into());
    for key in KEYS.chars().flat_map(|kind| [0, 1].map(|number| format!("{{{seed}}}{kind}{number}"))) {
        let reads =
            ["HGETALL K", "SMEMBERS K", "ZRANGE K 0 -1 WITHSCORES", "LRANGE K 0 -1", "GET K", "TTL K"];
        commands.extend(reads.map(|read| read.replace(" K", &format!(" {key}"))));
    }
    commands
}
