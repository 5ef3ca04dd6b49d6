# A redirected pipeline of scripts froze the next gateway

**Found by** a model's independent test of [the rule that a script uses its whole slot](hand-over-reorders-unnamed-keys-of-scripts.md). That rule caused it, so no release has it.

**How it showed.** A default redis-py sent 20,000 read-only scripts on one hash tag after a maintenance. The next gateway spent 34 s of processor time, against 1.4 with 0.6.0. A bystander waited 87 s, and 15,347 calls were refused.
With 10,000 redirected `INCR`s and then as many scripts, redis-py timed out, and in one run of three 14 writes ran twice.

**Cause.** Every ticket of the slot was in one list, and each request went through all of it, under the lock. Reads did so only to find that none was a write. A pool's used tickets stay for a minute.

| Option | Verdict |
|---|---|
| Take the rule out | It brings back a reorder with no fault |
| Look at only the latest few tickets of a slot | An awaited ticket that is passed over isn't voided, so its request could run late |
| Keep a record for each connection's run in place of used tickets | The fences for equal calls need the tickets, so it is a second mechanism |
| Index reads and writes, awaited and used tickets, and connections apart | Chosen |

**Fix.** A request now meets only true rivals. It meets every awaited one, but voids it, so each is met once after the wait. Of the used ones it meets the latest 32 reads and 32 writes.
The index of named keys keeps reads apart too, since by the code a long pipeline of `HGET`s on one key had the same cost in 0.6.0.

The first case now takes 1.8 to 2.8 s of processor time, like its control, and the bystander waits 0.2 s at most. That is one run of each, of a development build at a load of 300.

**What is left.** On keys that it doesn't name, a script isn't held up or fenced by a used ticket that 32 later ones of its slot have followed. By the code, many redirected reads of one key, followed within a minute by many
writes of it, still cost their product.

**Tests.** `redirected_scripts_freeze_the_next_gateway`, also with `MIXED=1`, failed before the fix. `a_script_voids_every_awaited_ticket_of_its_slot_and_goes_through_few_used_ones` calls a new function, so it wasn't run without it.
