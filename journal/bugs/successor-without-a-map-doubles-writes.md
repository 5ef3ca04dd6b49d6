# A successor left inherited clients unread until it had a map

**Found by** an independent test of upgrades, by a model.

**How it showed.** When members stalled during an upgrade, clients with a 2 s timeout resent writes, and both copies ran.

**Cause.** Inherited connections were held for 4 s like new ones. A client's close then passed for a half-close.

**Fix.** Only connections that haven't logged in are held. An inherited one's wait counts from when its bytes arrived, and the successor asks its socket for a hang-up before it runs anything.

**Test.** `successor_without_a_map_doubles_writes`: 20 doubled before, and none after.

**Cost.** Until the successor has a map, an inherited client that asks for one gets an empty one. Passing the predecessor's map on would spare it that, and wasn't built.
