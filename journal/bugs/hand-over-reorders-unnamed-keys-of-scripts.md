# A hand-over reorders scripts on keys that they don't name (open)

**Found by** a model's test of a limit that [the entry on scripts](../scripts.md) had by reasoning.

**How it shows.** A default redis-py client is idle through a hand-over. It then sends a pipeline of two scripts, which name different keys and set a third to 1 and 2. Another thread calls the client while that pipeline is being routed.
Both scripts answer `OK`, and the key ends as 1. That happened to 6 of 6 clients in each of two runs, with no fault. The script forces the second thread's timing. If `KEYS` names the third key, each pipeline gets an error and none is reordered.

Such scripts from ioredis 6 kept their order, or were refused, in six hand-overs. Those included a map loaded ahead of the pilot, and a first call after the seal. Its barriers and refusals go by the client, and not by keys.

**Cause,** from the code. The other thread's redirect changes the map, so the second script goes straight to the next gateway, and the first is redirected after it. A ticket is refused only if its caller has used one of its keys there, and a script's footprint is its `KEYS`.

**Fixes to try.** None was built.

| Option | On paper |
|---|---|
| A script's footprint also has its slot | Only scripts pay. It orders two scripts, but not a script and a plain command |
| Every request also notes its slot, and a script's ticket looks at that | It closes the case, for one more write to the table of recent keys in each request |
| A script's ticket is refused once its caller has used any key at the next gateway | It closes the case too, but a busy neighbour would fail an idle client's first script |

**Test.** `hand_over_reorders_unnamed_keys_of_scripts`, which is expected to fail.
