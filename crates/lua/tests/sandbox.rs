//! No script crashes or stalls its thread, reaches past its host, or leaves anything for the next.

use bytes::Bytes;
use ebb_lua::{Budget, Called, Halt, Host, Reply, Script};

/// Answers `echo`, refuses `fail`, and halts at `cold`.
#[derive(Default)]
struct Commands {
    run: Vec<Reply>,
}

impl Host for Commands {
    fn call(&mut self, mut words: Vec<Reply>, _: bool) -> Option<Called> {
        self.run.push(words[0].clone());
        let reply = match &words[0] {
            Reply::Bulk(name) if name == "cold" => return None,
            Reply::Bulk(name) if name == "fail" => Reply::Error("OOPS it failed".into()),
            _ => words.pop()?,
        };
        Some(Called { reply, bytes: 0 })
    }
}

fn run_with(source: &str, commands: &mut Commands) -> Result<Reply, Halt> {
    let script = Script { source: source.as_bytes(), keys: &["key".into()], arguments: &[], seed: 7 };
    ebb_lua::run(&script, commands, &mut Budget::default())
}

fn run(source: &str) -> Result<Reply, Halt> {
    run_with(source, &mut Commands::default())
}

fn error(source: &str) -> String {
    match run(source) {
        Ok(Reply::Error(error)) => error,
        other => panic!("{source} gave {other:?}"),
    }
}

fn text(text: &'static str) -> Result<Reply, Halt> {
    Ok(Reply::Bulk(Bytes::from(text)))
}

/// Each is also tried where a script could hope to catch the halt, and then to run a command.
fn assert_halts(halts: &[Halt], sources: &[&str]) {
    let wrappers = [
        "(function() WORK end)()",
        "pcall(function() WORK end)",
        "xpcall(function() WORK end, function() redis.call('echo') while true do end end)",
        "xpcall(error, function() WORK end)",
        "pcall(string.gsub, 'a', 'a', function() WORK end)",
        "pcall(table.sort, {1, 2}, function() WORK end)",
    ];
    for (source, wrapper) in sources.iter().flat_map(|source| wrappers.map(|wrapper| (source, wrapper))) {
        let (source, mut commands) =
            (wrapper.replace("WORK", source) + " redis.call('echo')", Commands::default());
        let outcome = run_with(&source, &mut commands);
        assert!(outcome.as_ref().is_err_and(|halt| halts.contains(halt)), "{source} gave {outcome:?}");
        assert!(!commands.run.contains(&Reply::Bulk("echo".into())), "{source} went on");
        assert_eq!(run("return 'next'"), text("next"));
    }
}

#[test]
fn whatever_runs_long_is_halted() {
    let huge_list = "local t = {1, 2, 3, 4, [5] = 5 BIG}";
    let huge_list =
        huge_list.replace("BIG", &String::from_iter((0..28).map(|power| format!(", [5 * 2^{power}] = 1"))));
    assert_halts(
        &[Halt::Time],
        &[
            "while true do end",
            "while true do pcall(function() while true do end end) end",
            "local function f() return f() end f()",
            "while true do redis.pcall('fail') end",
            "string.find(('a'):rep(40), ('a*'):rep(20) .. 'b')",
            "string.gsub(('a'):rep(1e6), '.-b', '')",
            "for _ in ('('):rep(1e6):gmatch('%b()') do end",
            "table.insert({}, -2e9, 1)",
            "local t = {} for i = 1, 90 do t = {t, t} end cjson.encode(t)",
            "local t = {} for i = 1, 15 do t = {t, t, t, t, t, t} end cmsgpack.pack(t)",
            // Few instructions, each of which takes long.
            "local a = ('\\0'):rep(1e6) while a <= a do end",
            "local a = ('1'):rep(1e6) while a + 1 do end",
            "local a = ('a'):rep(1e6) while true do local b = a .. a end",
            "local t = {} for i = 1, 1e4 do t[i] = i end while true do table.concat(t) end",
            &format!("{huge_list} while true do table.insert(t, 1, 0) end"),
            &format!("{huge_list} while true do table.remove(t, 1) end"),
        ],
    );
    assert_eq!(run("local t = {} for i = 1, 90 do t = {t, t} end return t"), Err(Halt::Time));
    assert_eq!(run("return (''):rep(2e9)"), text(""));
}

/// Lua 5.1 hashes only every second byte of these, and so compares each new one with all before it.
fn colliding_word(number: usize) -> String {
    String::from_iter(format!("{number:016}").chars().flat_map(|digit| [digit, 'x']))
}

#[test]
fn arguments_that_lua_hashes_alike_are_halted() {
    let arguments = Vec::from_iter((0..50_000).map(|number| Bytes::from(colliding_word(number))));
    let script = Script { source: b"return #ARGV", keys: &[], arguments: &arguments, seed: 7 };
    assert_eq!(ebb_lua::run(&script, &mut Commands::default(), &mut Budget::default()), Err(Halt::Time));
}

#[test]
fn the_compiler_is_halted_among_strings_that_lua_hashes_alike() {
    // Each script's strings stay, so the last would take seconds.
    let source = |round: usize| {
        let words = (0..7400).map(|number| format!("'{}',", colliding_word(7400 * round + number)));
        format!("return #{{{}}}", String::from_iter(words))
    };
    let error = (0..9).find_map(|round| ebb_lua::check(source(round).as_bytes()));
    assert_eq!(error.as_deref(), Some("ERR script took too long to compile"));
    assert_eq!(run("return 'next'"), text("next"));
}

#[test]
fn whatever_takes_much_memory_is_halted() {
    // On a slow machine, the time may end first.
    assert_halts(
        &[Halt::Memory, Halt::Time],
        &[
            "local a = 'a' while true do a = a .. a end",
            "local t = {} for i = 1, 1e3 do t[i] = ('a'):rep(1e5) .. i end",
            "local a = ('a'):rep(1e5) a:gsub('.', a)",
            "local a, t = ('a'):rep(1e6), {} for i = 1, 100 do t[i] = a end table.concat(t)",
        ],
    );
    assert_halts(&[Halt::Memory], &["local a = ('a'):rep(2e9)"]);
}

#[test]
fn whatever_nests_deeply_is_halted_within_a_small_stack() {
    let work = || {
        assert_halts(
            &[Halt::Depth, Halt::Time],
            &[
                "local function f() return 1 + f() end f()",
                "local function f() pcall(f) end f()",
                "local function f() string.gsub('a', 'a', f) end f()",
                "local t = setmetatable({}, {__index = function(t, k) return t[k + 1] .. string.format('') end}) return t[1]",
                "string.find(('a'):rep(3e5), ('a?'):rep(3e5))",
                "cmsgpack.unpack(('\\145'):rep(1e5))",
            ],
        );
        assert_eq!(run("local t = {} t[1] = t return t"), Err(Halt::Depth));
        assert!(
            error(&format!("return {}1{}", "(".repeat(1000), ")".repeat(1000)))
                .contains("too many syntax levels")
        );
        // The deepest of the libraries, below the deepest of calls.
        let deepest = "local json = ('['):rep(1000) .. (']'):rep(1000)
            local function dive(left)
              if left == 0 then return #cjson.encode(cjson.decode(json)) end
              local length
              table.concat({tostring(setmetatable({}, {__tostring = function() length = dive(left - 1) return '' end}))})
              return length
            end
            return dive(190)";
        assert_eq!(run(deepest), Ok(Reply::Integer(2000)));
    };
    // Every thread has twice that.
    std::thread::Builder::new().stack_size(1 << 20).spawn(work).unwrap().join().unwrap();
}

#[test]
fn nothing_catches_the_hosts_halt() {
    assert_halts(&[Halt::ByHost], &["redis.call('cold')", "redis.pcall('cold')"]);
}

#[test]
fn the_scripts_of_a_request_share_one_budget() {
    let (mut budget, source) = (Budget::default(), b"for i = 1, 1e4 do end");
    let script = Script { source, keys: &[], arguments: &[], seed: 0 };
    let ran = (0..200).take_while(|_| ebb_lua::run(&script, &mut Commands::default(), &mut budget).is_ok());
    assert!((1..100).contains(&ran.count()));
}

#[test]
fn a_script_that_would_take_long_to_compile_is_refused() {
    assert!(error(&format!("local a return a{}", " or a".repeat(40_000))).contains("4,000 of the words"));
    assert!(error(&" ".repeat(ebb_lua::MAX_SOURCE_BYTES + 1)).contains("256 KiB"));
    assert_eq!(run(&format!("local a return a{} or 'last'", " or a".repeat(3900))), text("last"));
}

#[test]
fn no_script_reaches_files_or_bytecode() {
    let names = "io debug package require module dofile loadfile load loadstring coroutine print newproxy getfenv setfenv";
    for name in names.split(' ') {
        assert!(error(&format!("return {name}")).contains("nonexistent global variable"), "{name}");
    }
    assert_eq!(run("return type(string.dump or ('').dump or os.execute or os.getenv)"), text("nil"));
    for prefix in ["", "#!lua\n"] {
        assert!(error(&format!("{prefix}\x1bLuaQ\0\x01\x04\x08\x04\x08\0")).contains("Error compiling"));
    }
    assert_eq!(run("return unpack({}, -2^31, 2^31 - 1)"), Err(Halt::Values));
    assert_eq!(run("local t = {} return tostring(t) .. tostring(type) .. tostring(t)"), {
        text("table: 0x00000001function: 0x00000002table: 0x00000001")
    });
}

#[test]
fn no_script_changes_what_the_next_one_sees() {
    let tables = "_G string table math redis cjson cmsgpack bit struct os getmetatable(_G) getmetatable('') \
        getmetatable('').__index rawget(_G,'string')";
    let changes =
        ["T.x = 1", "rawset(T, 'x', 1)", "table.insert(T, 1)", "setmetatable(T, {})", "table.sort(T)"];
    for (table, change) in tables.split_whitespace().flat_map(|table| changes.map(|change| (table, change))) {
        let source = format!("local T = {table} {change}");
        assert!(error(&source).contains("Attempt to modify a readonly table"), "{source}");
    }
    assert_eq!(run("return select('#', pairs(string))"), Ok(Reply::Integer(1)));

    let look =
        "return {math.random(1e9), cjson.encode(1/3), tostring({}), true, KEYS, collectgarbage('count')}";
    let first = run(look);
    let meddle =
        "math.randomseed(1) cjson.encode_number_precision(2) tostring(type) redis.setresp(3) KEYS[2] = 'x'";
    assert_eq!(run(meddle), Ok(Reply::Null));
    assert_eq!(run(look), first);
}

#[test]
fn an_error_names_the_scripts_line() {
    assert_eq!(error("\n\nreturn redis.call('fail')"), "OOPS it failed script: on @user_script:3.");
    assert_eq!(error("\nerror('x')"), "ERR user_script:2: x script: on @user_script:2.");
    assert_eq!(
        error("#!lua\nx = 1"),
        "ERR user_script:2: Attempt to modify a readonly table script: on @user_script:2."
    );
    assert_eq!(run("return select(2, pcall(redis.call, 'fail'))"), text("OOPS it failed"));
}

#[test]
fn gsub_with_a_table_looks_only_at_the_first_capture() {
    assert_eq!(run("return (('ab'):gsub('()($', {[3] = '!'}))"), text("ab!"));
    assert_eq!(run("return (('ab'):gsub('(a)(b', {a = 'x'}))"), text("x"));
    for call in ["'(a(b)', {}", "'(a)(b', type"] {
        assert!(error(&format!("return ('ab'):gsub({call})")).contains("unfinished capture"), "{call}");
    }
}

#[test]
fn thousands_of_values_pass_through_a_call() {
    assert_eq!(run("return select('#', pcall(unpack, {}, 1, 7000))"), Ok(Reply::Integer(7001)));
    // Those that are kept compiled must leave the room.
    (0..900).for_each(|number| assert_eq!(run(&format!("return {number}")), Ok(Reply::Integer(number))));
    for count in [100, 7900, 7980, 7990, 7995, 7999] {
        let list = format!("local t = {{}} for i = 1, {count} do t[i] = 'v' .. i end");
        for call in ["redis.call", "cmsgpack.pack", "redis.log", "table.insert", "string.find", "pcall"] {
            let outcome = run(&format!("{list} return {call}(unpack(t))"));
            assert!(outcome.is_ok() || count > 7900, "{call} with {count}: {outcome:?}");
        }
        let outcome = run(&format!("return select('#', cmsgpack.unpack(('\\161a'):rep({count})))"));
        assert!(outcome == Ok(Reply::Integer(count)) || count > 7900, "{outcome:?}");
    }
}

#[test]
fn unpack_past_its_limit_is_halted_unless_the_script_catches_that() {
    assert_eq!(run("return select('#', unpack({}, 1, 7900))"), Ok(Reply::Integer(7900)));
    for count in [7901, 7999, 9000] {
        let caught = format!("local _, problem = pcall(function() unpack({{}}, 1, {count}) end)");
        assert_eq!(run(&format!("unpack({{}}, 1, {count})")), Err(Halt::Values));
        assert_eq!(run(&format!("{caught} error(problem)")), Err(Halt::Values));
        assert_eq!(run(&format!("{caught} return 1")), Ok(Reply::Integer(1)));
        assert!(error(&format!("{caught} error('its own')")).contains("its own"));
    }
    assert!(error("error('too many results to unpack')").contains("too many results"));
    assert_halts(&[Halt::Values], &["cmsgpack.unpack(('\\1'):rep(9000))"]);
}

#[test]
fn no_text_of_an_error_passes_for_a_limit() {
    let texts = [
        "stack overflow",
        "C stack overflow",
        "not enough memory",
        "error in error handling",
        "sandbox: a b",
    ];
    let raisers = [
        "pcall(error, TEXT)",
        "pcall(assert, false, TEXT)",
        "pcall(function() error(TEXT, 0) end)",
        "pcall(function(text) return error(text, 0) end, TEXT)",
        "pcall(setmetatable({}, {__call = function(_, text) error(text, 0) end}), TEXT)",
        "xpcall(function() error(TEXT, 0) end, function(problem) return problem end)",
        "xpcall(error, function() return TEXT end)",
    ];
    for said in texts {
        for raiser in raisers {
            let source = format!("return select(2, {})", raiser.replace("TEXT", &format!("'{said}'")));
            assert_eq!(run(&source), text(said), "{source}");
        }
        for raiser in ["error(", "return error(", "assert(false, "] {
            let expected = format!("ERR user_script:1: {said} script: on @user_script:1.");
            assert_eq!(error(&format!("{raiser}'{said}')")), expected);
        }
    }
    assert_eq!(run("return select(2, xpcall(error, error))"), text("error in error handling"));
}

/// The limits are what a turn of each loop took in 0.6.0.
#[test]
fn guards_take_none_of_a_scripts_steps() {
    for (call, most) in
        [("pcall(f)", 14), ("pcall(f, i)", 15), ("pcall(cjson.decode, '1')", 33), ("table.concat(t, '')", 6)]
    {
        let source = format!(
            "local f, t = function() end, {{'a', 'b', 'c', 'd'}} local began = os.clock()
            for i = 1, 100 do {call} end return (os.clock() - began) * 1e6"
        );
        let Ok(Reply::Integer(steps)) = run(&source) else { panic!("{call} failed") };
        assert!((most / 2..=most).contains(&steps), "{call} takes {steps} steps");
    }
}

#[test]
fn a_join_of_long_strings_takes_the_steps_of_a_short_one() {
    let [short, long] = [1, 5000].map(|bytes| {
        run(&format!(
            "local t = {{('x'):rep({bytes}), ('y'):rep({bytes})}} local began = os.clock()
            for i = 1, 100 do table.concat(t) end return (os.clock() - began) * 1e6 + 0.5"
        ))
    });
    assert!(matches!(short, Ok(Reply::Integer(1..))) && short == long, "{short:?} and {long:?}");
}

#[test]
fn errors_count_as_memory() {
    let name = "n".repeat(100_000);
    let source = format!("local {name} = string.rep for i = 1, 500 do pcall(function() {name}() end) end");
    assert!(matches!(run(&source), Err(Halt::Memory | Halt::Time)));
    let quoted = "return #select(2, pcall(cjson.encode_keep_buffer, ('a'):rep(1e6))) < 1000";
    assert_eq!(run(quoted), Ok(Reply::Integer(1)));
}

/// If the instruction came to its end, it would run out of memory there.
#[test]
fn a_halt_ends_a_concatenation_between_its_metamethods() {
    let fill = "local big, t = ('a'):rep(8e6), {} for i = 1, 4e5 do t[i] = '' end";
    let operands = format!("{}{}''", "big .. ".repeat(5), "t .. ".repeat(180));
    assert_eq!(
        run(&format!("{fill} setmetatable(t, {{__concat = table.maxn}}) return {operands}")),
        Err(Halt::Time)
    );
}

#[test]
fn concat_is_luas_but_can_be_halted() {
    assert_eq!(
        run("return table.concat({1.5, 'b', 1e15, 'd'}, 0, 1, 3) .. table.concat({}, 'x')"),
        text("1.50b01e+15")
    );
    assert!(
        error("return table.concat({'a', {}})")
            .contains("1: invalid value (table) at index 2 in table for 'concat'")
    );
    for length in [4095, 4096, 4097, 8192, 8193] {
        let fill = format!("local t = {{}} for i = 1, {length} do t[i] = 'a' end");
        let is_right = format!("table.concat(t, ', ') == ('a, '):rep({length} - 1) .. 'a'");
        assert_eq!(run(&format!("{fill} return {is_right}")), Ok(Reply::Integer(1)));
        let gap = format!("(nil) at index {} in", length + 1);
        assert!(error(&format!("{fill} table.concat(t, '', 1, 2^31 - 1)")).contains(&gap));
    }
    // If the call came to its end, it would run out of memory there.
    let fill = "local big, t = ('a'):rep(4e6), {} for i = 1, 4e5 do t[i] = 1.2345678901e-300 end";
    let source = format!("{fill} for i = 1, 9 do t[#t + 1] = big end table.concat(t)");
    assert_eq!(run(&source), Err(Halt::Time));
}
