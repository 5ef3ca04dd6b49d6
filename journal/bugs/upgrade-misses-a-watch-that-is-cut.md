# An upgrade missed a watch that was cut on its way

**Found by** a model's independent test of upgrades.

**How it showed.** Watchers' connections were reset while their gateway passed them to its successor. Up to 14 of about 6,500 transactions then ran unwatched, at hosts' gateways and at local ones.

**Cause.** The predecessor withdrew a watch's note as it let the socket go. The successor dropped a socket that had been reset, without a note. It also read the predecessor's notes only at its start and at the end.
By the code, it took a reset for an orderly close, and was told nothing of a watch whose `EXEC` had been answered but perhaps not read.

**Fix.** A watch that is passed on [counts as cut until the successor gives a receipt](../vouching-for-watches.md#successions). The successor notes every watch that reaches it, whatever became of the socket. Meanwhile each process reads the other's notes before it answers for the gateway.

**Cost.** During the move, a connection's first transaction waits about 5 ms longer. A predecessor waits up to 5 s for receipts. In an upgrade from 0.6.0 only the successor's part applies, and in a rollback to it neither does.

**Tests.** The script of this name, and `upgrade_of_a_local_gateway_misses_lost_watches`. `a_watch_that_is_passed_on_stands_until_the_successor_has_given_its_receipt` and `a_divided_gateway_answers_only_once_it_has_read_the_other_processs_notes`.
