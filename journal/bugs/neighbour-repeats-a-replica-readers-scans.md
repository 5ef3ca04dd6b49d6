# A neighbour makes a replica reader's scans repeat keys

**Found by** an independent test of clients, by a model.

**How it showed.** A redis-py that read from replicas, and had stayed at a former gateway, got 544 keys for 500 in every scan.

**Cause.** It says `READONLY` to its primaries too, so its new connections were redirected as strays, and it added a primary to its map.

**Fix.** Only a pool's reads of slot 0 are redirected, and to the port that makes it load a map before a scan.

**Cost.** None that we know of.

**Test.** The script of this name.
