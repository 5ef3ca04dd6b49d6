# Leads on crashes and hangs that needed no fix of their own

These came from readings and single sightings by models. Each was checked against the code, and not run again.

| Lead | What settled it |
|---|---|
| The controllers share the torn batch's code, and `--recover-controllers` the lineage's | [One fix for both](torn-coordinator-batch.md), and [another](recover-controllers-picks-the-empty-log.md) |
| The 4 GiB panic in a log's frame, and a receipt too large for a copy | [Reads are charged, and a copy takes any receipt](short-epoch-entry-crashes-for-ever.md) |
| Unflushed memory reached 250 MiB | [Syncs wait for a flush](large-writes-pass-memory-bound.md) |
| Rebuilds of 40 to 58 s after two zones were wiped | Most likely a rebuilding primary that was found unfit for 30 s. [It now reports its progress](rebuild-from-long-stand-in-log.md) |
| A short receipt held its slot's writes | There are none now, since an epoch of fewer than three replicas commits nothing |
| The sweep closed links that were owed answers | [It asks the forwarder](strangers-starve-large-requests.md) |
| A member in a crash loop stayed | [It counts as down](member-in-a-crash-loop.md) |
| Repairs could stick as a shrink did | [Placement makes way for any vacant replica](admitted-shrink-finds-no-room.md) |
| A paused growth dropped its claims | [It stays open](pause-ends-a-growth.md) |
| Nothing failed over from a frozen gateway | It does: `other_gateways_stand_in_for_one_that_is_frozen_while_its_member_lives` |

## Still open

- **One slow link** (`one_slow_link`). A gateway could go round it as it does [a cut one](gateway-cut-from-one-member.md), but it can't tell a slow link from a slow
  member, and under overload every relay would add work. The rule for a cut doesn't cover it: a lossy link connects and answers, so only a comparison of its times with a
  relay's would show anything. That comparison [is now made](../grey-failures.md#one-slow-link).
- **A gateway's port that is blocked for clients alone** (`gateway_port_blocked_for_clients`). No process of Ebb's stands where the clients do, so none can see it. A rejected
  packet never reaches the gateway, which looks the same as one that no client wants. Probes from other hosts would find a port that is shut to everybody, but not one
  that is shut to clients.
- **Requests failed on one overloaded disk** while a dozen clusters grew, rolled a config and retired hosts. This was seen once, and hasn't been repeated.
