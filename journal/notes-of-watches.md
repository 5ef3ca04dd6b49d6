# Notes of watches

## The problem

A gateway [reported a watch](what-a-move-leaves-behind.md) only when its client moved or was cut off, and only to the gateways that it guessed the client would use. Four scripts ran `EXEC` unwatched: after a death, at a former
standby, at another endpoint, and with a library that was taken to be safe.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Note once that an address uses `WATCH` | After a death, the first transaction of each of its connections fails for a day, on any slot. That stops a program that connects for each request |
| Log each watch at its shard | It is durable, and every gateway finds it. But `WATCH` becomes a write, which a full shard or one with two zones refuses. A transaction with no key has no shard to ask |
| Tell every gateway of each watch | Up to 1,000 letters for one command, and hosts don't know every endpoint |
| **Keep the slot at a few gateways that any other can find, and ask them** | Kept |

The ranking that chooses a client's gateway also names three holders. The reply to `WATCH` waits until they and the gateway's own disk have the note. The request itself doesn't wait, so a pipeline's watches share one round.

A note doesn't say that a watch is lost. The asker goes on to its author, and only one that is dead, restarted or silent counts against the transaction. So two clients at one address can still watch and write one key through different gateways.
Each process has its own file, since a successor runs beside its predecessor. That one empties its notes before it ends.

## Costs

In one run on a crowded machine, with files in memory, the median `WATCH` of a new slot took 1.9 ms, against 0.16 ms for a noted one. A real disk adds two syncs.
Twelve clients at one address shared a slot through six gateways, and none of their 5,260 transactions was refused.

- A `WATCH` of a slot that isn't noted yet waits for a synced file and a round trip between gateways. A connection keeps its last slots for 2 s, so a loop on one key pays once.
- A connection's first transaction waits for one or two round trips. A silent gateway adds up to half a second to each.
- For a day after a watch is lost, each new connection of that address and library loses its first transaction, if that is on the slot. Nothing shows which connection replaced the lost one. A retry on the same connection runs,
  so a program that reconnects for every try can't use `MULTI` on that slot meanwhile, [unless it watches](bugs/reset-after-exec-aborts-every-later-one.md).

## What is left

`proxy_hides_a_lost_watch` shows the first two.

| A lost watch | Looks the same as |
| --- | --- |
| A proxy drops the client and keeps the gateway's connection | One client watching while another at its address writes the key in a transaction. That is what `WATCH` is for, so it can't be refused. It can't wait either, since the watcher may be waiting for it |
| A proxy or a library closes an idle watching connection in good order | A program that watches, finds nothing to do, and exits. Ebb could refuse in both. But such a program would then fail its own transactions on that slot for a day, with no fault |

A gateway also goes on without a holder that is silent for half a second. So a watch is missed if the asker reaches neither its author nor any holder that got the note. Refusing then would fail every transaction beside gateways of 0.4.0, which never answer.
