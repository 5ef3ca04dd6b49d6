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
- For a day after a watch is lost, each new connection of that address and library loses its first transaction, if that is on the slot. Nothing shows which connection replaced the lost one.

These figures are from before the next two sections, and before holders saved notes. Each connection's watch is now noted by itself, so a hot slot no longer spares the wait. That wasn't timed.

## Other addresses

Behind a load balancer or a NAT, a client may return from another address.

| Option | Verdict |
| --- | --- |
| Drop the address from notes | On paper. Every transaction on a key that several machines watch would ask other gateways |
| Carry the lost watch's versions to the shard, and refuse only if a key has changed | On paper. Notes would hold up to 32 MiB of keys, and once a key has changed it gains nothing. It was [built later](bugs/fifth-equal-watcher-runs-unwatched.md) for closes in good order |
| **Note each watch a second time, for its library and user, and ask about that only for a connection's first transaction** | Kept. A connection from a new address is new |

One person's `redis-cli` could then stop a slot's transactions on every machine for a day. So other addresses are spared from a minute after a lost watch's first refusal.

## Retries

A program that connects for each try looks, each time, like the client that lost the watch. But a retry repeats itself, and a lost watch has one owner.

| Option | Verdict |
| --- | --- |
| Spare all connections some time after the first refusal | What there was for watched transactions. It [lost the first of two watches](bugs/cut-between-two-watches.md), and redis-rs reconnects only at its next call |
| Spare commands that have been refused once | On paper. Workers that lose their watches together send the same commands |
| **Spare them once they have been refused as often as there are lost watches** | Kept, so a note counts its slot's watches. A watched transaction goes by its watched keys. Only watches that were cut spare anyone, since closes in good order never end |

## Silence

A gateway used to go on without any holder that was silent for half a second, since those of 0.4.0 never answer. `silent_holders_let_exec_run_unwatched` ran three of three transactions unwatched: with the holders frozen, once the maps had dropped them,
and after a `WATCH` that had reached none.

| Option | Verdict |
| --- | --- |
| Refuse if no holder answers | On paper. One that answers may have missed the note |
| Need every holder, for the note or for the inquiry | On paper. One frozen gateway would stop every `WATCH`, or every first transaction |
| **Need two of three for both** | Kept. A `WATCH` that lacks them gets an error. Spoiling its watch wouldn't do, since the danger is on the next connection |
| Also need two of the holders of each recent ranking | On paper. Switching two retired hosts off would cost a minute of errors |
| **Also need one of them, for a minute** | Kept. The ranking drops dead holders within seconds, and their replacements would truly answer that they know nothing |

That rule also hit holders that had left in good order. After a shrink from nine members to three, with the freed hosts retired and switched off, each new connection's first transaction got `UNCERTAIN` for 52 s,
where 0.5.0 gave no error (`freed_hosts_stop_transactions`). It takes all three holders, which such a shrink frees for about three addresses in ten, and a retirement of three hosts at once for all.

| Option | Verdict |
| --- | --- |
| Forget a ranking whose gateways were alive when they left it | On paper. They may die before they have passed their notes on |
| Have `ebb wait --hosts` wait out the minute | On paper. Every retirement would pay for it |
| Each gateway asks those that left | On paper. It needs a new letter, so it would wait for a finalize |
| **A gateway that has left says when most of the next holders have each of its notes** | Kept. It sends a `Keep` with no notes, which 0.5.0 never sends and takes for nothing. Two of three such holders end a ranking, since any note had two |

The word counts only for the rankings that were replaced before it came, so it is repeated four times a second for 5 s. It goes to the gateways of recent rankings and to the endpoint. Any other gateway still refuses for the minute.

The third holder is now in a third zone, so that two lost zones leave one. A gateway that has had no map knows no holders, and counts that as silence. Quorums are waited for up to 1.4 s, so that a busy machine isn't refused at 0.5 s.
With a client's gateway and standby frozen for good, 20 of 20 first transactions ran once the maps had dropped them.

A new letter needs a connection each way, so by the count of round trips a gateway that is about 300 ms from most holders refuses first transactions. That wasn't run.

## What is left

Each of these has the bytes and times of an ordinary use, which refusing would stop for as long as the refusal lasted.

| A lost watch | Looks the same as | Why Ebb can't stop both |
| --- | --- | --- |
| A proxy or the network drops the client, and the gateway's connection stays (`proxy_hides_a_lost_watch`) | One client watches, and another connects and writes the key in a transaction | That is what `WATCH` is for. A wait wouldn't end if the watcher waits for the writer. A proxy acknowledges TCP's probes, and the protocol has none that a client must answer |
| A connection that shows no library closes in good order | A script that watches, finds nothing to do, and exits | Such scripts connect for each request and seldom retry, so they would fail each other on a healthy cluster |
| A library's does, and the transaction only reads, or comes after 30 s | The same, with a library | Any limit has a client that returns after it. A reader of a busy key would never get through |
| The transaction has the very commands, or watched keys, of a neighbour's that was refused once for each lost watch | That neighbour's retry | Refusing both stops the neighbour for a day |
| The client returns from another address, a minute after the first refusal | Any other machine's first transaction | One client's fault would cost every machine errors for a day |
| All three holders die with the author, and the client returns a minute later | Any first transaction beside long-dead hosts | It would be refused for good |

Refusing in the fourth and fifth rows was [built and measured](stricter-refusals.md).

Two more need several faults within seconds. One holder misses a note, and is the only one to outlive the others before the note is repeated 10 s later. Or a pipeline has sent `EXEC` before its `WATCH` could fail, and is cut between the two replies as its gateway dies.

### A second look

A review called the second and third rows a choice, since taking the watch over would refuse only if its key had changed. We ran that rule on plain use, with a library's name standing in for it. One script watches a key, finds nothing to do and exits. A second
increments the key, and a third does so in a transaction. On a healthy cluster, 50 of 50 such transactions were refused, against none for nameless scripts today. So it would cost plain use its transactions, and a longer limit than 30 s would do the same for longer. Both stay.

The first of the two cases with several faults shows on real processes, and is open (`lone_holder_that_missed_a_note_runs_exec`). To the holder that is left, it looks like the loss of two gateways with no watch at all. We weighed two fixes, and built neither.
Needing two holders of each recent ranking refuses every first transaction for a minute after that loss, which `dead_hosts_stop_ordinary_transactions` forbids. Needing all three for a note lets one frozen gateway fail every `WATCH` until the map drops it. The second case showed too, and [is fixed](bugs/unnoted-watch-in-a-pipeline-runs-exec.md).

### A third look

We built the first of those, which is one line. It refused transactions on slots that nobody had watched, at every gateway, after any two holders had died (`every_gateway_knows_of_a_watch_after_its_own_has_died_with_any_other`, `holders_that_die_in_turn_stop_only_what_was_watched`).

No rule among three gateways does better. Call them A, B and C. In one history, C's links to A and B fail, a `WATCH` is answered on their two notes, and both die. In the other they die at the moment when those links failed, and there is no watch.
C and the members get the same letters, apart from a difference in the time of death that is shorter than it takes to detect one. So one of three things must go: the `WATCH` while one holder is silent, the plain transaction after two are lost, or this `EXEC`. The first two need one and two faults, and this needs three.

| Option | Verdict |
| --- | --- |
| A holder that has just restarted doesn't count as the last of its ranking | On paper. It would pass the script, in which C is killed, and leave the history above. It needs a letter by which a holder learns that it has caught up |
| A fourth gateway takes the note in the silent one's place | On paper. It narrows the case where there are four, and a `WATCH` would wait for a second round |
| The key's shard takes the note in its place | This would close it. But members would store something new, which 0.6.0 couldn't open after a rollback, so it needs a new format |
