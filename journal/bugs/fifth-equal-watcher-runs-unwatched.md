# A fifth equal watcher ran unwatched

**Found by** a review of [the fix that caused it](finished-watchers-shut-out-writers.md), by a model.

**How it showed.** Six watchers in turn had their connections closed in good order, and sent the same transaction on new ones. The fifth ran.

**Cause.** They passed for one writer that connects for each try, whose fifth try was spared. Five watchers that each exit at their error send the same bytes as five finished watchers and one writer's five tries.

| Option | Result |
| --- | --- |
| Count a try only once the connection of the one before has ended | The first fix. It missed watchers that exit |
| Spare nobody | On a healthy cluster it refused 30 of that writer's 30 tries, and would have for ever |
| Fail new watches of the slot until the old losses lapse | On paper. One writer could stop every watcher for 30 s |
| **Spare nobody, and have the transaction take the lost watches over** | Kept. No watcher of six ran, and the writer ran at its first try |

**Fix.** The two histories have the same connections, but they needn't have the same data. A transaction is right in both if no watched key has changed. So a gateway keeps a closed connection's keys and versions for 30 s, and gives them to whoever asks.
They are added to the suspect transaction, which its shard then checks like any other. If the client had watched nothing, it gets an error in the place of the abort, which it might not look for.
This [had been rejected](../notes-of-watches.md#other-addresses) for its size. But these keys go in no note and on no disk, and a watch of over 1 KiB is simply refused.

Since an unchanged key now costs nothing, such a close also stops a transaction that has a watch of its own. That ends the case of a proxy that closes between two `WATCH` commands. Keys that it watches again don't count, or loops on one key would abort each other.

**A failed attempt.** Transactions that only read were stopped too. `cut_connection_drops_a_watch` rightly objected: a reader of a busy key would be refused for as long as any program exits with a watch on it, and it overwrites nothing.

**Cost.** If the key keeps changing and watchers keep closing, a writer that connects for each try is refused for as long as that lasts. There the histories agree in everything, and safety comes first. A retry on the same connection runs.
Until an upgrade is finalized, only the watcher's own gateway knows the keys, and the others refuse.

**Tests.** The scripts `fifth_equal_watcher_runs_unwatched`, `fifth_exiting_watcher_runs_unwatched` and `finished_watchers_shut_out_writers`, and `no_number_of_equal_watchers_lets_one_through`.
