# One cut watch refused a local gateway's old connections

**Found by** a model's independent test of local gateways.

**How it showed.** A watcher was reset, and five pooled connections that had run transactions before each got `UNCERTAIN`.

**Cause.** A connection is spared after its first transaction if its client belongs at that gateway. A local gateway's ranking was empty, so no client belonged there.

**Fix.** A local gateway ranks itself, and only itself. That costs nothing.

**Tests.** The script of this name, and `a_watch_that_is_cut_spares_the_old_connections_of_local_gateways`.
