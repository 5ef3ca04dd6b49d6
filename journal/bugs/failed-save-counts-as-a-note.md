# A save that failed counted as a note

**Found by** a model's independent test of local gateways. A review of the code, also by a model, predicted the case of a host.

**How it showed.** With a full disk, a local gateway answered `WATCH`, was killed, and ran the `EXEC` unwatched. A host's gateway did the same if a second holder missed the note and the third was frozen later.

**Cause.** A gateway always counted itself among those that had the note. A holder answered others after 250 ms, whether or not it had saved it. And an empty ranking, as a local gateway's was, gave a quorum of none.

**Fix.** Any holder counts only once its save has succeeded. A gateway whose map names no holder is its own, and one with no map waits for it. Silence about a save is kept apart from silence about an inquiry, so a holder with a full disk doesn't pass for dead.

**Cost.** `WATCH` fails at a local gateway whose disk is full, and anywhere if two of three holders can't save within 1.4 s. One such holder makes the first `WATCH` after a quiet spell wait for half a second. A holder of release 0.6.0 still answers without its save.

**Tests.** The scripts `local_gateway_with_a_full_disk_forgets_a_watch` and `host_with_a_full_disk_counts_as_a_watchs_holder`. `a_holder_counts_only_once_it_has_saved_the_note` and `a_gateway_with_no_holders_is_its_own_once_it_has_a_map`.
