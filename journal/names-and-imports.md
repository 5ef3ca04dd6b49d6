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
