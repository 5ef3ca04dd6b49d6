//! Times some scripts in the sandbox alone, and the slowest that its limits allow.

use std::time::{Duration, Instant};

use ebb_lua::{Budget, Called, Host, Reply, Script};

const SCRIPTS: [(&str, &str); 12] = [
    ("nothing", "return 1"),
    (
        "a lock's release",
        "local token = redis.call('get', KEYS[1])
        if not token or token ~= ARGV[1] then return 0 end
        redis.call('del', KEYS[1])
        return 1",
    ),
    ("100 commands", "for i = 1, 100 do redis.call('incrby', KEYS[1], i) end"),
    (
        "JSON of 100 fields, both ways",
        "local t = {} for i = 1, 100 do t['f' .. i] = i end return #cjson.decode(cjson.encode(t))",
    ),
    ("1,000 insertions", "local t = {} for i = 1, 1000 do table.insert(t, i) end"),
    ("an endless loop", "while true do end"),
    ("endless commands", "while true do redis.call('get', KEYS[1]) end"),
    ("endless errors", "while true do pcall(string.rep) end"),
    ("a backtracking pattern", "string.find(('a'):rep(40), ('a*'):rep(20) .. 'b')"),
    ("a memory hog", "local a = 'a' while true do a = a .. a end"),
    ("endless copies", "local a = ('a'):rep(1e6) while true do local b = a .. a end"),
    ("the slowest instruction", "local a = ('\\0'):rep(16e6) while a <= a do end"),
];

struct Token;

impl Host for Token {
    fn call(&mut self, _: Vec<Reply>, _: bool) -> Option<Called> {
        Some(Called { reply: Reply::Bulk("token".into()), bytes: 0 })
    }
}

fn main() {
    for (name, source) in SCRIPTS {
        let (keys, arguments) = (&["lock".into()], &["token".into()]);
        let script = Script { source: source.as_bytes(), keys, arguments, seed: 0 };
        let (mut times, mut halt, began) = (Vec::new(), None, Instant::now());
        while times.len() < 5 || began.elapsed() < Duration::from_millis(300) {
            let start = Instant::now();
            halt = ebb_lua::run(&script, &mut Token, &mut Budget::default()).err();
            times.push(start.elapsed());
        }
        times.sort();
        let halt = halt.map(|halt| format!(", halted for {halt:?}")).unwrap_or_default();
        println!("{name}: median {:.1?}{halt}", times[times.len() / 2]);
    }
}
