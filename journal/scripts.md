# Lua scripts

## The problem

Of 21 stock workloads, 6 ran on 0.5.0. Every lock and rate limiter needs `EVAL`, and redis-py's `Lock` could be taken but
not released. Running a script is the easy half: Ebb logs effects, and a request's draft keeps nothing until it ends, so a
script is one more command. The hard half is that a gateway resends a request until some primary answers. A script that
crashes a member therefore crashes each primary in turn.

That happened once while this was built. The first comparison with Valkey killed all three members, over 15 times in 19 s.
`pcall` with over 20 results trips a check of the C API that only debug builds have. The write itself is in bounds, so the
check is now off, as it is in a release.

## The interpreter

| Option | Verdict |
|---|---|
| Luau | Under `panic = "abort"` it aborts whenever a budget fires, and it isn't quite Lua 5.1 |
| An interpreter in safe Rust | Exact costs and no C. Not tried: every difference from 5.1 would be a wrong answer |
| **Lua 5.1 through `mlua`'s safe API** | The language of Valkey, with no `unsafe` here |
| A new state for each run | 85 µs, before any library is added |
| **One state for each thread, with read-only views** | 3.3 µs for a lock's release. A state that has met a limit is thrown away |

Valkey makes tables read-only by patching Lua. Here a library is an empty table that looks names up in the real one. Only
`rawset`, `setmetatable` and three functions of `table` could change such a view, so those are guarded.

## What a count of instructions doesn't stop

The first plan was a hook at every 1,000th instruction, and a budget for patterns. Reading Lua's source with a stall in mind
found more. Each is in `crates/lua/tests/sandbox.rs`.

| Script | Why it runs on | What stops it |
|---|---|---|
| A loop of `pcall`s | It catches the hook's error | A halt is a flag, which every hook, call and catch raises again |
| `xpcall` with a handler that loops | Hooks are off in the handler of a hook's error | The handler isn't called after a halt |
| A backtracking pattern, or 300,000 `a?` | No instructions, and recursion in C | A matcher of our own, with a meter and a depth |
| `a <= a`, `a .. a` or `a + 1` on megabytes | One instruction takes up to 0.1 s | The processor's time, checked at every 4th instruction |
| `table.insert(t, -2e9, 1)`, `(''):rep(2e9)` | A loop in C with no allocation | Charged before it runs |
| `table.sort` with no comparator | It compares in C | It gets one in Lua |
| 40,000 `or`s | The compiler walks the whole list of jumps for each | At most 4,000 such words |
| `{t, t}` nested 90 deep, returned or encoded | 2^90 items from 90 tables | Each item is charged |
| 100,000 scripts in a `MULTI` | Each is within its own budget | The budget is the request's |
| `unpack({}, -2^31, 2^31 - 1)` | An overflow in C (CVE-2025-46817) | Its bounds are checked first |

Steps come out the same everywhere, so the simulator and previews agree. Time is only the backstop. It is the thread's own,
so a starved machine halts no script. Reading that is a system call, so it is read only when the coarse clock has ticked.

`cargo run -p ebb-lua --example costs` times the sandbox alone. These are medians of a debug build, in two runs at a load of
100 to 150 on 32 cores.

| Script | First version | Now |
|---|---|---|
| A lock's release | 3.3 µs | 4.6 µs, which is within the noise |
| 1,000 calls of `table.insert` | 758 µs | 551 µs, once only an empty table is looked up among the views |
| An endless loop | 16 ms | 10 ms, with the same code |
| Endless errors from a library | 108 ms | 22 ms, once each is charged for the traceback that `mlua` makes |
| A backtracking pattern | 45 ms | 27 ms, with twice the charge |
| Endless copies of 1 MB | 108 ms | 164 ms, with the same code: the limit is on processor time |
| Endless comparisons of the longest string | 503 ms | 264 ms, once a library's string may have only 16 MiB |

The last row is the worst stall found. It passes the 100 ms because four instructions run between checks, and the first
four aren't timed.

The stride of 4 is the price of the fourth row: a million instructions take 10 to 16 ms, against 3.6 with a stride of 1,000. A hook
written against Lua's C API could shorten its stride once a script has a large string. That would need `unsafe`, and no stock
script runs long enough to notice.

A pipeline of endless scripts needed nothing new, since a member's [turns](loop-never-waits.md) end by the clock. A script's
steps also count as bytes read, which bounds the burst of requests that waited for a new primary.

### Strings that collide

The table above missed the work that comes before the first instruction. Lua 5.1 keeps each string once, and hashes only every
second byte of one that has 32, and fewer of a longer one. A new string is compared with all that hash alike. Reading the loops
that make strings found two with no check of the time. No fuzzer would have, since its inputs are small.

| Request, on real processes at a load average of 250 | Before | Now |
|---|---|---|
| 20,000 such arguments | The member was taken for dead | Halted after 100 ms |
| 60,000 | It was still silent after 30 s | Halted after 100 ms |
| A script with 7,400 such strings | 0.25 s of processor time | No change |
| The eighth of those, since compiled scripts keep their strings | 3.2 s | The second or third is halted after 300 ms, and the state is thrown away |

| Option for the compiler | Verdict |
|---|---|
| Hash every byte, as Valkey does | It needs a fork of Lua's source, and a hash with no key still has collisions for whoever seeks them |
| Throw the state away after a slow compilation | Many quick ones can fill it first |
| A smaller limit on the source | It would refuse stock scripts |
| **Give `load` the source in pieces of 256 bytes, and read the time between them** | It bounds whatever makes the compiler slow. `load` takes bytecode too, so that is refused first |

Compiling has a limit of its own, since the 4,000 `or`s that are allowed must not come near it on a slow machine.

## Cold reads

A read that needs the disk drops the run. If `pcall` could catch that, a slow disk would commit the script's other branch.
The simulator's script reopens an account when its `pcall` fails, and four requests in ten meet a cold read somewhere in it.
With a cold read turned into an ordinary error, all 32 seeds broke. As shipped, 500 hold.

The usual read-ahead runs a request with every key absent. A script would then take some other branch, and might spin, so it
only reads `KEYS` ahead. Each other cold key costs a run. A cap on reruns would make a script's fate depend on what is in the
cache, so the cap is on such keys instead: 1,000. That still allowed 1,000 runs of 100 ms, so
[a request's budget](request-budget.md) later came to cover all its runs, and a run to find many cold keys.

## A full cluster

Whether a request may add data was decided before it ran, so a full cluster would have refused a lock's release. A script
now gets a dry run there, and passes if it only deletes or shrinks values. A refusal still leaves no receipt, unless another
copy may have run.

## Where scripts are kept

| Option | Verdict |
|---|---|
| In the shards | Survives anything, but `EVALSHA` reads another slot, and backups, splits and limits all need a rule |
| At each member, by hash | A round trip for each miss, and a guest could name any hash |
| **At the gateway, which sends the source** | Members keep nothing that matters. A long script crosses the network at each call |

The gateway rewrites `EVALSHA` as `EVAL` before anything else sees it. A library that gets `NOSCRIPT` resends the source, and
both `ONCE` and a hand-over's tickets must take that for the same request.

At first each gateway kept only its own. But a cluster client that loads a script on every primary of its map reaches one
gateway, and `redis-cli -c` loads it at the endpoint, which then redirects the `EVALSHA`. So a loaded script now goes to
all gateways, and again to those that take clients over. Nothing waits for that.

## What the checks found

- **Random scripts against Valkey 9.1** found the crash above, and four differences. An object with a key above 2^31, such
  as a time in milliseconds, was refused by `cjson.encode` as a sparse array. Valkey ends a status or an error at a NUL.
  The other two were the text of `error(cjson.null)`, and `struct.pack` of a number past 2^64. The grammar leaves out two
  more that remain: the order of a map that a command gave to a script, and `no value` for `nil` in one message.
  Of a million scripts, 2 then differed, at seeds 1874 and 4369. Both give `gsub` a table and the malformed pattern `()($`,
  which Ebb refused and Valkey lets pass: Lua looks only at the first capture there, and Ebb made them all.
  The million now give Valkey's replies.
- **Valkey's `scripting.tcl`** passes 91 of 126. `regressions/measures/valkey_suite.py` has the reasons for the rest.
- **The fuzzer** ran about 480,000 inputs in 24 minutes, which is few. It had AddressSanitizer on the C too, through
  `RUSTC_BOOTSTRAP=1` and `CFLAGS=-fsanitize=address`, but coverage only of the Rust. It found one trace of an earlier
  script: a collection cleared `KEYS`, which changed the order of `pairs(_G)`. The last 125,000 inputs found nothing.
  Its reports of leaks in `mlua`'s `clone_shared` are false, since a pointer to an empty `Rc` lies past its allocation.
  Through `fuzz/run`, with coverage of the C too and Valkey's test scripts among the seeds, three processes then ran 178,000 inputs
  in 15 minutes, and 367,000 in 13 once the compiler could be halted. They found nothing, and no input took a second. The machine
  was crowded, and the coverage was still growing.
- **Reading the code** found another trace. Each compiled script held one of `mlua`'s 8,000 references, so a call's most
  arguments depended on the scripts before it.

## Speed

[The manual](../docs/scripts.md#what-a-script-costs) has the figures. No quiet machine was free, so only the processor times
say much, and they vary by a tenth. The tool times a lock's taking and release together. If the taking costs as much as
`DELIFEQ`, 75 µs, the release costs 99, or 1.3 times as much. With 40 KB of source it costs 157, or 2.1 times, which misses
the aim of 1.5. A plain `SET` took 112 µs in the same run.

JSON costs three times what it does on Valkey, since each value crosses `mlua`'s protected calls. A parser on Lua's C API
would close that gap, at the price of `unsafe`.

Plain strings are no slower. In three alternating runs each, a `SET` took 107 to 123 µs before scripts and collections, and
102 to 120 after. A `GET` took 52 to 53, and 46 to 51. Those builds also differ in other ways.

## What is left

- A script with no `KEYS` can use no key. The gateway could run it up to its first command to learn the slot, but it would
  then run clients' code in a process that serves all of a host's clusters.
- A hand-over counts a script as using [its whole slot](bugs/hand-over-reorders-unnamed-keys-of-scripts.md), which refuses some calls needlessly.
- `mlua` holds 8,000 values at once, so a call has about 7,900 arguments where Valkey's has 7,999.
