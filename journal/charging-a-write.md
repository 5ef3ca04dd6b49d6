# A write is charged what it logs

**The problem.** A member judged a write by its command's class and the length of its arguments, but the log gets whole values. A `COPY` of 20 bytes logs a megabyte.
Scripts counted their own writes, collections had a dry run on a full shard, and `EXPIRE` was refused there though it adds nothing. Each kind had its own hole.

**The rule.** A request runs once, and its member then looks at what it has written.

| Question | Measure | If it is too much |
|---|---|---|
| May a full shard take it? | How much each value has grown, and any new token | `OOM` |
| Has the disk [room](floor-of-free-space.md)? | The values, the tokens and a stored reply | The run is dropped, and the request waits |
| Has memory room? | The same, beyond what the request carried | Likewise |

| Option | Verdict |
|---|---|
| Count in each command, or in the draft | The simulator's requests have no draft, and a stored reply is made outside it |
| Let one value's shrinking pay for another's growth | A script could delete an expiring key and add a lasting one, for ever. `RENAME` and `LMOVE` stay refused for that |
| Judge a plain `SET` by its effect too | It would read the disk for each refused write, on the disks that can least afford it. It keeps its early refusal, and `SET ... XX` is judged by its effect |
| Admit first, and charge afterwards | One entry may have 32 MiB, and a script that only deletes couldn't be told from one that doesn't |
| **Count in the shard's view, which has every write** | Chosen |

**Cost.** A write that finds no room runs twice or more. With ample room a plain `SET` costs one sum and one comparison more, and that is lost in the noise.
In a debug build on a crowded machine, three members together spent 32.2, 32.7 and 29.0 µs of user time on a `SET` of 100 bytes before, and 32.4, 30.1 and 32.5 after, in alternate runs.
For 500 KB that was 9.8 to 10.1 ms before, and 9.5 to 9.9 after. With 64 clients that overwrote 16 values of 8 MB on disks of 1,000 MiB, one run each gave 131 writes before and 97 after, and left at least 126 and 356 MiB free.
A gateway no longer sees a queue of writes to a full shard, so it refuses them as an overload only when they carry many bytes.
