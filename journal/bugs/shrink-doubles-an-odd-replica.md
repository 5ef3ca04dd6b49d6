# A shrink doubles an odd replica

**Open. Found by** a model's independent test of survivors that send copies.

**How it showed.** One survivor had a changed row in each shard, which nothing had noticed yet. A shrink then filled the leavers' links. After `ebb compare`, 10 of 192 shards refused requests on `fd65d621`, and 24 on `f796b3ed`.
Those are one run each, so they don't show whether survivors that send make it likelier. No volume went, no wrong value was read, and every key kept two right copies.

**Cause.** A leaver with a full link was sidelined, so its shards counted as repairs. A repair's copy joins without a comparison, and some came from the odd replica. Two replicas then stood against two.
That was known of a lost replica. It takes only a shrink.

**No fix has been tried.** A sidelined leaver still answers, so such a copy could be compared with it before it joins. `outage/shrink_doubles_an_odd_replica.py` shows the bug.
