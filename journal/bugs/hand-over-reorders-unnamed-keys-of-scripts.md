# A hand-over reorders scripts on keys that they don't name

**Found by** a model's test of a limit that [the entry on scripts](../scripts.md) had by reasoning.

**How it showed.** A default redis-py client is idle through a hand-over. It then sends a pipeline of two scripts, which name different keys and set a third to 1 and 2. Another thread calls the client while that pipeline is being routed.
Both scripts answer `OK`, and the key ends as 1. That happened to 6 of 6 clients in each of two runs, with no fault. The script forces the second thread's timing. If `KEYS` names the third key, each pipeline gets an error and none is reordered.

Such scripts from ioredis 6 kept their order, or were refused, in six hand-overs. Those included a map loaded ahead of the pilot, and a first call after the seal. Its barriers and refusals go by the client, and not by keys.

**Cause.** The other thread's redirect changed the map, so the second script went straight to the next gateway, and the first was redirected after it. A ticket was refused only if its caller had used one of its keys there, and a script's footprint was its `KEYS`.

**Fix.** A script counts as using its whole slot. Each slot has two groups for each caller: all requests, and those with scripts. A script's rivals are the first group, and a plain command's the second. The table of recent keys and the index of tickets both have these groups, so the rule holds whichever call comes first.

The letter's format is fixed, so the slot travels as one more word among a footprint's keys. Release 0.6.0 takes it for a key that nobody uses.

| Option | Verdict, on paper |
|---|---|
| Only a script's footprint has its slot | It orders two scripts, but not a script and a plain command |
| Every request also notes its slot | Chosen, since it is exact about what a script may touch |
| Every request notes its hash tag | It would refuse far less, but misses a script that uses two tags of one slot |
| A script's ticket is refused once its caller has used any key | Any neighbour would fail an idle client's first script |

**Cost.** Each request makes one more hash and one more entry, which wasn't timed. The table grows from 2 to 3 MiB.

Programs with one address and library count as one caller. So a redirected script is now refused if a neighbour has used its slot at the next gateway since the move began, and so is a redirected command if a neighbour's script has.
By arithmetic, that is 6% of such calls after 1,000 random keys, and 46% after 10,000. A caller that runs no scripts gets no new refusal.

**What is left.** If either gateway runs 0.6.0, only named keys count.

**Tests.** `hand_over_reorders_unnamed_keys_of_scripts`, `a_script_has_used_every_key_of_its_slot` and `a_script_keeps_its_order_with_every_ticket_of_its_slot`.
