# A sealed gateway kept a stream's replies back, and its writes ran twice or out of order

**Found by** models' independent tests of hand-overs. Release 0.6.0 has it too.

**How it showed.** A busy ioredis's hand-over reached the cut-off, because it had a watch open or the members paused. With a successor 30 ms away it then heard nothing for 41 s, timed out, and resent writes that had run.
If the successor entered maintenance too, acknowledged writes changed their order: in 2 of 11 rounds, and in 3 of 14 with a rolling maintenance.

**Cause.** A connection's first redirects leave together, so its replies were kept back until no redirect awaited a ticket. That never happens while calls come more often than tickets. Hundreds of redirects then left at once, seconds late,
and some named one successor and some the next. Only the first is a pilot, and a ticket keeps the order only at the gateway that issued it.

**Fix.** Once the gateway has caught up with a stream, no more calls join its first redirects. Later ones wait until those have left, and are then treated as if they had come that late, so most get `UNCERTAIN not run`.
For ioredis that holds at once. Other libraries get 600 ms first, since more of their redirected calls would otherwise become errors.

| Option | Result |
|---|---|
| Refuse redirects to a second successor for a second after those to the first. [The patch](../../experiments/attempts/one-successor-at-a-time.patch) | Worse: 8 of 17 rounds were out of order. Its refusals released the whole backlog just as the first successor was being sealed. The client then loaded a map without that gateway, and probably resent its calls there behind later ones. Its simulated test never passed either |
| Keep no replies back | On paper. New calls could come between a pipeline's resends |
| **End the batch** | Kept. See the tests below |

**A wrong guess.** We first took the two successors for the cause. They only showed the size of the batch.

**Cost.** A stream's calls that arrive during one application for tickets are refused, where they might have been redirected.

**What is left,** by reasoning. A batch is still large if calls have piled up before the first redirect, as while a late pilot is announced. All but its first can be overtaken if the successor is sealed just then.

**Tests.** `hand_over_withholds_every_reply`, `withheld_redirects_reorder_ioredis`, `rolling_maintenance_reorders_a_watching_ioredis`, and `a_stream_gets_its_first_redirects_though_its_calls_come_faster_than_tickets`.
After the fix the first passed twice, with pauses of 3 and 4 s. The other two had no write out of order in 42 and 28 rounds.
