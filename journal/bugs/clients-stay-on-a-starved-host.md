# Clients and primaries stayed on a host that had lost half of its processors

**Found by** a model's run of the main job on 90 machines.

**How it showed.** Two addresses of 18 had a write p99 of 3 to 4 s for 20 s, while 36 hosts had no clients. Every other address waited for those hosts' members.

**Cause.** Addresses were placed by their requests alone, and the judge of health excuses a member that waits for a processor.

**Fix.** Gateways report how their event loops keep up. The leader [moves the clients](../hosts-that-cannot-keep-up.md) of one that is behind, places none on such a host, and has others lead a starved member's shards.

**Cost.** Such a move is a hand-over, which fails a write for some libraries. The first 4 s are as slow as before.

**Test.** `clients::slow_hosts` and `clients::starved_members` in the director's model, and `regressions/measures/hosts_that_cannot_keep_up.py`.
