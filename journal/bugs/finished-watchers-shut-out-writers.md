# Finished watchers shut out writers

**Found by** an independent test of clients, by a model.

**How it showed.** On a healthy cluster, one program closed a connection with a watch open each second. Another, which connects for each try, had 30 of 30 transactions on that slot refused.

**Cause.** An orderly close had just begun to [count as a lost watch](../notes-of-watches.md). Each new one restarted the count of refusals and the 5 s.

**Fix.** Such endings stop only four tries in a row, once 5 s have passed. A try counts only if it connected after the last was refused, so watchers that reconnect together count once. A refused connection that starts again from `WATCH` ends the row.

**Cost.** Beside such a program, each unwatched transaction still needs a retry on its connection, or five connections. If five watchers with the same commands return one after another, and none starts again, the fifth runs unwatched.

**Rejected on paper.** Never restarting the count: 30 closes would still cost 30 tries, and an old refusal would let a new watcher through.

**Later.** The fifth watcher [did run unwatched](fifth-equal-watcher-runs-unwatched.md), so the count is gone. The writer now takes the lost watches over, and runs if their keys haven't changed.

**Test.** The script of this name, and `a_transaction_takes_over_the_watches_of_connections_that_were_closed`.
