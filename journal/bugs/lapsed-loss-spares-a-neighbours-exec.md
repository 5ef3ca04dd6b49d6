# A lapsed loss spared a neighbour's EXEC

**Found by** an independent test of clients, by a model.

**How it showed.** Two buyers' proxies restarted 27 s apart. The second's `EXEC` ran unwatched, and the last item was sold twice.

**Cause.** Commands [pass once they have been refused for each lost watch](../notes-of-watches.md#retries). The first loss had lapsed, but its refusal still counted.

**Fix.** Refusals are compared with the most lost watches seen since the count began.

**Cost.** A program that connects for each try may be refused once more for each lapsed loss.

**Test.** The script of this name, and `a_loss_that_lapses_spares_no_other_watcher`.
