# A spare node strands an idle ioredis

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** Of 12 clients, 6 kept the earlier of two values, and all scanned no key.

**Cause.** By reading, ioredis is shown every gateway where its address has a connection as a spare. It keeps one that it never used, and so doesn't start afresh after the next seal.

**Fix.** None yet. It should be shown only gateways where it has connections itself.

**Cost.** It is open.

**Test.** The script `spare_node_strands_idle_ioredis`.
