# Names, and circles of imports

**Problem.** No file of the director could be read before the others, since 20 of them reached each other through their imports. Elsewhere, words of the glossary also named unrelated types.

A *circle* here is a set of files in one crate that can all reach each other through `use` lines and paths, with re-exports followed and tests left out.

| | At `200e88c9` | Afterwards |
|---|---|---|
| Circles, and the files in them | 54, 387 | 47, 263 |
| The same, if a file may import a type to which it adds methods | 54, 367 | 42, 223 |
| By that rule, the largest in `director` | 20 | None |
| `plan`, `cli`, `host`, `orchestrator`, `tls` | 24, 16, 18, 16, 7 | 5, none, 2, 5, none |

Most large circles hung on a few small functions and types that lived with their first user, or in the parent that also calls every part. Giving those their own files broke them, and changed no behaviour, so speed wasn't measured.
The number of circles is a poor measure, since a large one that breaks leaves small ones.

**What was tried and undone.** Moving `Peer` out of the map's file, and a time's `Unit` into the table of commands, each removed an edge and put the type where nobody would look for it.

**What stays.** The largest are in `sim` (46 files), `storage` (32), `gateway` (19) and `member` (12). In each, one struct owns the parts and is passed back to them, or one enum lists all their messages.
No move breaks those: the parts would need narrower arguments, which changes the code that guards the data.

| Name | Now means | Its other use became |
|---|---|---|
| `Ticket` | The bound on a proof's age | `Cookie`, which matches a reply to its request |
| `Cut` | A backup's instant | `Partition` |
| `Lease` | A member's permission to serve | `OperatorLease` |
| `Turn` | A write's place in its session | `RolloutTurn` |
| `Instant` | The standard library's | `RequestTime` |

`Lineage` had one meaning already, and `Heir` had gone with the code for moved homes. `Stamp` still names three types and `Term` two. Plain words such as `Request` and `State` are left to their modules.

A search for runs of seven shared lines found 129 pairs in `crates/`. Only 8 were alike to the letter, mostly in tests and lists, so nothing was folded.

## Crates with one job

**Problem.** The orchestrator's crate had 20,068 lines, and was also a certificate authority, a Kubernetes API and the recovery tool. Any of those could reach any part of the store.

| New crate | Lines | Its seam | What stayed in the orchestrator, and why |
|---|---|---|---|
| `recovery` | 901 | None was needed: it takes a snapshot and the members' answers | The loop that runs `ebb recover`, since nearly every step is a command to the store |
| `identity` | 622 | `Leader`, with four methods | Tokens and rights, which are stored objects that the core decides on |
| `kube` | 1,363 | `Backend`, with ten methods | The table of paths and the right that each needs, beside the gate that checks them |

The orchestrator now has 17,346 lines. The two traits are the only new code, and each method passes on a call that was made before. No stored name or pinned format changed. Speed wasn't measured, since no write's path crosses the new seams.

**The gateway stays one crate.** A crate for its moves of clients was considered and not built. Every request passes the check of tickets, and a connection reads ten of `Moves`'s fields directly, so the seam would have been wide and on the hot path.
Only two constants pointed the wrong way, `FREEZE` and `LONGEST_WITHDRAWAL`, and they tied 35 files into one circle. With those moved, imports go from `server` to `hand_over`, `connection`, `moves` and `forward`, and never back.
Inside `connection`, the files about moves are still methods of the same struct as those that forward.

### Circles again

The review counted 31, but its script wasn't kept, and none of three rules gave that number. These are from a new script, so they don't continue the table above.

| Circles, and the files or modules in them | At `72305d66` | Afterwards |
|---|---|---|
| Between files | 70, 451 | 52, 378 |
| The same, if a file may import a type to which it adds methods | 63, 412 | 42, 322 |
| By that rule, between sibling modules, each taken with its children | 57, 258 | 36, 202 |

**So the circles have not ended.** By the second rule, `backup`, `cli`, `import`, `install`, `measure`, `monitor`, `operator` and `release` now have none, and nor do the new crates.
The largest are in `sim` (48 files), `storage` (47), `resp` (40), the gateway's `server` (23) and `member` (16), for the reasons given above. Many of the small ones are a parent and its child that share one type.

**Tried and undone.**

- Moving `FrameError` beside `NetError` took the limit on a frame's size into the file of errors.
- Moving two functions between the files of the simulator's fleet left them where nobody would look.
- In `plan`, moving `forget_command` and `LONGEST_HOLD` ended no circle. The functions there call each other both ways.
- Giving the storage engine's handling of failures its own file changed 24 files, all of which guard data, to end at most one small circle.

### One program of tests

`crates/cli/tests` linked 28 programs apart from `long_faults`, and compiled its harness for each. It is now one, `cli`, with the same 380 tests, whose names gain their module's. It and `long_faults` compile in 174 processor-seconds together. The old programs weren't timed apart from the rest.
The files stayed where they were, since about 30 files of this journal name them. The price is `autotests = false`: a new file runs only once `tests/main.rs` lists it.
