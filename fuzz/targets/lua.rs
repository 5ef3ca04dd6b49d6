//! A script and its arguments, in the sandbox. Whatever they are, the run ends soon, nothing follows a halt, and the next
//! script finds all as it was.

#![no_main]

use std::sync::OnceLock;

use bytes::Bytes;
use ebb_fuzz::SEPARATOR;
use ebb_lua::{Budget, Called, Halt, Host, Reply, Script};

/// Lists all that a script can see.
const CENSUS: &str = "
    local seen = {math.random(1e9), cjson.encode({1 / 3, {[5] = 1}}), tostring({}), true, #KEYS, #ARGV, ('a'):upper()}
    local function list(library, depth)
      seen[#seen + 1] = tostring(next(library))
      for name, value in pairs(library) do
        seen[#seen + 1] = name .. type(value)
        if type(value) == 'table' and depth > 0 then list(value, depth - 1) end
      end
    end
    list(_G, 1)
    list(getmetatable(''), 0)
    return seen";

/// It gives a command's words back, refuses a lone one, and halts at `cold`.
#[derive(Default)]
struct Echo {
    has_halted: bool,
}

impl Host for Echo {
    fn call(&mut self, words: Vec<Reply>, wants_resp3: bool) -> Option<Called> {
        assert!(!self.has_halted);
        self.has_halted = words[0] == Reply::Bulk("cold".into());
        let reply = match words.len() {
            1 => Reply::Error("ERR alone".into()),
            _ if wants_resp3 => Reply::Map(words),
            _ => Reply::Array(words),
        };
        (!self.has_halted).then_some(Called { reply, bytes: 0 })
    }
}

fn run(source: &[u8], arguments: &[Bytes]) -> Result<Reply, Halt> {
    let (script, mut host) = (Script { source, keys: &[], arguments, seed: 0 }, Echo::default());
    let outcome = ebb_lua::run(&script, &mut host, &mut Budget::default());
    assert_eq!(host.has_halted, outcome == Err(Halt::ByHost));
    outcome
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    static FIRST_CENSUS: OnceLock<Reply> = OnceLock::new();
    let census = || run(CENSUS.as_bytes(), &[]);
    let first = FIRST_CENSUS.get_or_init(|| census().unwrap());

    let (mut parts, mut start) = (Vec::new(), 0);
    for end in memchr::memmem::find_iter(input, SEPARATOR).chain([input.len()]) {
        parts.push(Bytes::copy_from_slice(&input[start..end]));
        start = end + SEPARATOR.len();
    }
    let outcome = run(&parts[0], &parts[1..]);
    if !matches!(&outcome, Ok(Reply::Error(error)) if error.starts_with("ERR Error compiling")) {
        assert_eq!(census().as_ref(), Ok(first));
    }
});
