# A gateway on the application's machine

## The problem

A request that enters at a host's gateway crosses the network twice, and a few hosts handle all the packets. Its client must also be moved whenever that host leaves, which is where nearly
all of our reorders came from. A gateway beside the application has neither fault. But members trusted gateways wholly: a gateway had a host's certificate, the cluster's key and every
user's hash, and only it checked logins. An application's machine can't have any of those.

## Who it is

Only the last was built. The others fell on reasoning.

| Option | Verdict |
|---|---|
| A certificate of a new kind | Every port that takes a certificate, now or later, would have to remember to refuse that kind. It also needs renewal, so a long outage of the orchestrator would end it. |
| Showing members the token | Any host has a certificate that passes for a member's. One that serves another cluster, and has taken over a port, would collect the token. |
| Passing each client's login on to members | Members could tell users apart, but the gateway sees every password anyway. Each request would grow, and the members would check thousands of logins. |
| **No certificate, and a key derived from the cluster's for each token** | Chosen. Both ends sign the TLS session's binding with it. Members derive it from the token's id, so they store no secret for it, and it never expires. |

The handshake begins with a byte of its own, and gives the member one of two values: requests, or the map. So a channel that is added later is closed to it without anybody thinking of that. The relay is
closed too, since a relay logs in at the target as itself. That costs a local gateway its way round one cut link.

The gateway's code wants a keyring. It gets one whose certificates are signed by a key that is thrown away, and whose authorities are the real ones. It so cuts links to forgotten hosts like any host does.

## How members know that a token is valid

The cluster's list of users has the valid tokens. That list already has a version that only rises, outlives a lost store, is saved by every agent, and has a command wait for every port. A list of revoked
tokens would grow for ever, and a member that had lost it would let them all in. The price is that every volume's label has the list, hence the limit of 256.

A token's record is as any other's. Each transaction strikes a token from the list once its record has ended or been replaced, which also repairs a store in which only one of the two came back.

## What a member no longer believes

Going through a request field by field showed more than the rights.

| Field | What a wrong one did | Now |
|---|---|---|
| The session's id | Read or blocked another gateway's receipts | It is hashed with the token and the cluster's key |
| When the copy was sent | Moved the member's clock, so that all others' writes were late | Only that copy's lifetime moves |
| The serial of its arrival | Fenced the slot for the rest of the epoch | It is cut to the member's last |
| The generation, and the open numbers | Could saturate a slot's floor, or make a receipt's key too long, which aborts the member | They have limits |
| The slot, and the sizes | Put a key in the wrong shard, or beyond the limits | They are checked again |

A token that may write can still delete every key.

The generation's limit was at first a constant, 2^48. A guest that claimed it took other gateways' seats, and 4,097 of its sessions raised the floor above the limit. Every honest guest then counted on from there, and had its link cut.

| Option | Verdict |
|---|---|
| A higher constant, or one above the slot's newest | A guest claims the limit, or climbs by one with each write |
| The member lowers the claim | Two copies of a request could get different generations, and the second would pass the floor that the first had left |
| A floor for each token | It changes the stored list, and leaves the seats to be taken |
| **Refuse a claim of over 5 minutes past the member's time of day, and name one that would do** | Kept. The floor itself is always allowed, so nobody is shut out. The gateway lowers its generation on that slot alone, so one member's slow clock reaches no other's slots |

A guest can still fill a slot's 4,096 seats. That costs another gateway a round trip, or an `UNCERTAIN` if its write is in doubt just then. The test is `a_guests_generation_costs_no_other_gateway_its_dedup_record_or_a_write`.

An honest gateway with a clock far ahead would take live gateways' seats, and applications' machines are less looked after than hosts. So a local gateway ranks its session by the orchestrator's time, whenever it has heard that since its machine booted.

## Its upgrade

A host's gateway starts a successor and ends. Under systemd or in a container, the end of the first process ends the service.

| Option | Verdict |
|---|---|
| Telling systemd the new process's id | It helps under no other supervisor. |
| A small parent that stays | It is never upgraded, and must pass signals on. |
| Following `ebb upgrade` | The orchestrator would run programs on applications' machines. |
| **Two successions: to a child, and back after `exec`** | Chosen. The id stays, and the new program has served the clients before the old one is gone. Each connection moves twice. |

## Receipts for 2,000 gateways

We began in the belief that a slot keeps 64 sessions. It has [kept 4,096](bugs/hot-key-at-many-gateways.md) for some time, so writes already counted once. The simulator's `crowd` shows it: 2,000 gateways write one key, over nine tenths
of the answers are held back at once and then lost, in half of the runs with the primary, and each gateway gets its own reply. A quarter of the gateways in all other runs now take the guests' path too.

What didn't scale was the cost. A gateway renews its seat on a slot every 5 minutes, and each renewal rewrote a page of 64 seats. With 2,000 gateways, 16,384 slots and 150,000 writes a second, a gateway meets a slot every
218 s, so by arithmetic about four writes in ten are renewals. Beyond the first page, a renewal now has a row of its own.

| A renewing write's receipts, in a slot with 2,000 seats | Bytes of log |
|---|---|
| With the page | 1,036 |
| With the row | 62 |

The row must be read before its seat is given away, or the floor would be too low and a repeat could run again. With that read taken out, both of the new tests of failovers fail. We first gave the row the last place among the seat's cells,
whose key is a byte too long for an entry.

Two costs remain, and only sessions that span a shard would remove them. A gateway's first write to a slot still rewrites a page. And a primary keeps about 100 B for each gateway on each slot that it has written, which by arithmetic is
60 MB on each of 54 members if all 2,000 write everywhere.

## What gateways cost a member

`regressions/measures/many_local_gateways.py`, once, with a debug build, three members, 200 gateways and a busy machine, before renewals had rows. Each gateway has a link to every member, and follows the map at one.

| While idle | Before | With 200 |
|---|---|---|
| A member | 0.7% of a core, 4.3 MiB | 3.6%, 6.2 MiB |
| The orchestrator | 1.9%, 15.6 MiB | 8.7%, 28.2 MiB |
| A gateway | | 0.19%, 10.2 MiB |

So a gateway costs each member about 10 KB. The member's processor time should be mostly the 67 followers of its map, and a larger cluster spreads those over more members. By proportion, 2,000 would cost a member 20 MiB, and the
orchestrator two thirds of a core and 130 MiB. All 200 raised one counter through three kills of its primary with no error, and each round of 200 took 0.4 s at most.

**The run with 2,000 failed.** On a machine that was busy with compilers, only 1,790 had started when its time ran out, and it gave no figure. They outlived the script, which now has them die with it.

## What remains

- A gateway learns its users only from the orchestrator. Members could send them too, which would reach one that is cut off from it.
