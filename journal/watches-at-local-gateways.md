# Watches at local gateways

## The problem

A local gateway's only [note of a watch](notes-of-watches.md) was in its own home. A client that returned at its second seed, or at a container with an empty home, [ran `EXEC` unwatched](bugs/another-local-gateway-runs-exec-unwatched.md).

Three things stood in the way. Nothing can connect to a local gateway, and it has no key with which to sign letters. And the fix had to fit format 3, beside members of 0.6.0.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Refuse each connection's first transaction for a minute after a start with an empty home | It does nothing for a second seed, and every new container would begin with errors |
| Keep notes as keys in the watched shard | A reader's token can't write, and a full shard refuses. A transaction with no key has no shard |
| Let members hold notes, and take any note of another local gateway for lost | Machines that share a key would stop each other's first transactions with no fault |
| Let members hold notes, and ask the authors | A second set of holders, with its own saving and passing on. A client whose other seed is the endpoint would still be missed |
| Let a member be the author on the gateway's behalf | Each restart of that member would leave lost watches for a day |
| **The same holders as for everyone, reached through two members** | Kept |

A local gateway keeps a line to each of the two oldest members that are up, its *post offices*. Anyone can work out from the map which those are. It sends each letter through both, so a frozen one costs nothing and no timer chooses between them.
An office sends the letter under its own address and number, so even a holder of 0.6.0 can answer.

An author's address is a multicast one that holds its token and its process. Gateways of 0.6.1 send letters for it to the offices. One of 0.6.0 dials it, which its kernel refuses.

Only the note for the library and user goes out. Every machine's clients come from 127.0.0.1, so the note for the address would mix them all up.

An office carries only notes of the guest's own token, and only to gateways of which the guest was told. Our first version still let a guest's answer explain another gateway's loss away, by its number. Losses are now kept by who reported them.

## Knowing the release

A member of 0.6.0 must get no new question, and silence must not pass for an old member.

| Option | Verdict |
| --- | --- |
| A field in the permit | It goes stale if the members are rolled back while the orchestrator is out of reach |
| Ask an old question that 0.6.0 refuses | It refuses by closing the connection, as a crash does |
| Add bytes to an answer | 0.6.0 rejects a frame with bytes left over |
| **The member's view forgets an id that no member has** | Kept. It does nothing in 0.6.0, and each connection says afresh what it is |

With only such members, a local gateway is its own sole holder, as before. In a rollback, two of 862 transactions first lost their `WATCH`, since a round waited out its 1.4 s on lines that had closed. A round that lacks its quorum now starts again when a line opens or the holders change.

## Costs

Medians of 300 connections, in milliseconds, with the range of three alternating runs. The machine had 32 cores and a load of about 90. 0.6.0 was a release build and this was a development build, so the last two rows, whose code hasn't changed, show what that alone costs.

| | Host's, 0.6.0 | Host's, now | Local, 0.6.0 | Local, now |
| --- | --- | --- | --- | --- |
| `WATCH` of a new slot, files in memory | 1.6 to 1.7 | 2.3 to 2.7 | 0.5 | 3.8 to 4.4 |
| The same, on ext4 | 11 to 12 | 12 to 14 | 9 to 11 | 13 to 16 |
| First transaction, files in memory | 1.8 to 2.1 | 2.5 to 3.0 | 0.5 to 0.6 | 4.2 to 5.2 |
| The same, on ext4 | 4.0 to 5.7 | 5.6 to 7.3 | 2.7 to 3.1 | 6.6 to 9.8 |
| `WATCH` of a noted slot, files in memory | 0.2 | 0.4 | 0.2 | 0.5 to 0.6 |
| A later transaction, files in memory | 0.4 | 0.6 to 0.7 | 0.4 | 0.8 to 1.0 |

So at a local gateway, a new slot's `WATCH` and a connection's first transaction each take about 3 ms longer. Both now fail if two of three holders, or both offices, are silent for [as long as the client waits](bugs/members-outage-fails-local-transactions.md). Two members each have one more connection from every local gateway, and carry its letters on their own thread.

Eight programs shared one key through three local gateways and a host's, and none of 3,345 transactions was refused. That includes 30 with one member frozen.
