# A full gateway left a nameless client unread

**Found by** an independent test of clients, by a model.

**How it showed.** While others' writes to a stalled shard filled the gateway, redis-rb's send timed out after 5 s, and the start of its pipeline ran twice.

**Cause.** A nameless client got a short wait because it may time out, but was left unread as if it could not.

**Fix.** Treating it as an unknown library was rejected on paper: `redis-cli --pipe` would be refused whenever its window stayed full for 0.8 s, and a few loaders, each read 64 MiB ahead, would fill the gateway. So it is read at a least pace, of 256 KiB in 500 ms, and into the reserve if the budget holds it up. Only if that fails is the rest of its send refused.

**Test.** `full_gateway_outwaits_nameless_clients`, where the longest call fell from 10.1 s to 1.3 s, and the unit test in `pace.rs`.

**Cost.** A nameless bulk load gets `UNCERTAIN not run` if the reserve is used up, or if it is served at under 512 KiB a second with 64 MiB waiting. `CLIENT NO-TIMEOUT ON` avoids that. A library with one deadline for a whole send can still time out.
