# TLS on the links

## The problem

Keys, values and passwords crossed the network in clear. Peers proved a shared key with an HMAC, and nothing after that was even signed. TLS had to cost the main job and peak
writes a tenth at most, let 90 restarted members take writes within a second, fit 3,600 members on one machine, and let a gateway pass its clients to a successor.
[Whose certificates count](identities.md) is another page.

## Which connections

| Option | Verdict |
|---|---|
| TLS everywhere | On one machine a deletion of every pod would redo some thousands of links' handshakes, and copies would lose `sendfile`, to hide bytes that only root could see. |
| Nothing within a machine | No default test would run TLS between members, and scripts that filter loopback would stop reaching the coordinators' traffic. |
| **A Unix socket for requests, replication, copies and metrics within a machine, and TLS for all else** | Chosen. Each end checks that the other is the same user. Sessions and maps [followed later](control-plane-at-scale.md#tls-made-every-dial-dear). |

So figures from one machine say little about TLS, and `regressions/measures/between_machines.py` gives each member a network namespace.

A member's port is bound before the member runs. A dialler used to greet it over TCP to learn that it had started, and then change to the Unix socket. That would now waste a handshake on
nearly every link of a restart, so it sends nothing, and waits for the member to close the connection. With 90 members on one machine, a deletion of every pod then makes 1,290 handshakes, counted in a capture. An
undisturbed cluster makes none. Session resumption would save about half of each, but needs tickets that survive the acceptor's restart, which is the very case. We didn't build it.

Gateways still probe each other with a plain `PING`. It carries no secret, and whoever can forge its answer can as well drop the packets.

## Records

| Option | Verdict |
|---|---|
| `rustls` throughout | It can't rebuild a session in another process, so an upgrade would hand every TLS client over, with that risk. Its halves share a lock and it keeps buffers for each link. |
| Kernel TLS | The session would travel with the socket, and `sendfile` would stay. Our kernel lacks it, so it would be a second path that no test runs. |
| Our own records for inherited sessions only | The first plan. The rarest path would have had code of its own. |
| **`rustls` for the handshake, and our own framing around `ring`'s AES-GCM for every session** | Chosen. Only TLS 1.3 and its one mandatory suite are offered. |

The traffic's secrets come from the key log's hook. With no tickets, and one record fed at a time, both directions begin at record 0. Tests run it against `rustls`'s own records, through key updates and saves at random
points, and the stock clients bring OpenSSL's.

Three rules let every caller treat a session as a plain socket:

- **A write's last byte counts as unsent until the kernel has the whole record.** If a write claimed all its bytes and kept a tail to flush, a sealed gateway would think a client was owed nothing, and close it in mid-reply.
  The client would send its write again. OpenSSL's rule, to repeat the whole write, doesn't fit a gateway that replaces unsent replies with errors. Now only that one byte must stay.
- A short read shows that nothing more is there, so the event loops save the same system call as before.
- An idle session has no buffer. Each thread lends its own.

A gateway finds a pipeline's end by whether it stops at a full segment. Under TLS it counts the bytes on the wire, and also waits after a full record or inside one.

## What failed

- **We assumed the libraries' defaults were the quick curves.** `rcgen` makes P-384 keys, which a test caught at once. `rustls` also begins its key exchange with P-384, which nothing caught: it was half of all
  user time while 250 members started. Putting X25519 first did nothing for clients, since a server follows the client's order, and our OpenSSL's begins with P-384 too. So it isn't offered at all. Such a client
  needs one more round trip, and its handshake costs the gateway 290 µs in place of 1,280.
- Without tickets a server has nothing to send after the client's last message, so its acknowledgement was delayed, and a client under Nagle's rule held its first request. Two tests of the API's routes took 175 s. With `TCP_QUICKACK` they take 23.
- A limit of 30 s on a client's handshake cut off the end of a crowd. The event loop already closes strangers after a minute, so it went.

## A crowd of clients

Handshakes run on threads of their own, while the connection keeps its place among the event loop's strangers. `regressions/outage/handshakes_stall_clients.py` sends 27,000 hellos at once to three gateways, since one
could open only 20,000 files. On a busy machine, with a debug build, all had logged in after 20 s, of which each gateway's handshakes took 2.6 s of processor time. A connected client's `PING` had a p99 of 5 ms meanwhile, and took 67 ms at worst.

## What it costs

`cargo run --release -p ebb-tls --example tls_cost` times both ends together. 300 B through a socket take 2.6 µs in place of 1.7. 64 KiB take 37 µs in place of 10, so a copy costs 0.4 s of processor time more for each GB.
A session has 1.4 KB, and a handshake between peers takes 0.42 ms (that one with a debug build, on a busy machine).

`regressions/measures/between_machines.py` ran alternately on the commit before TLS and on the first with it, on an idle machine with 32 cores: 90 namespaces, 2 GB, 180,000 requests a second, plain clients.

| | Plain | TLS |
|---|---|---|
| Peak writes a second, 54 members | 207,000, 207,000, 200,000 | 202,000, 199,000, 199,000 |
| Processor time for a request before the shrink, µs | 118, 113, 122 | 113, 119, 122 |
| A member's own memory, MiB | 72, 67, 66 | 61, 65, 64 |
| Shrink, s | 7.2, 13.7, 7.6 | 9.8, 13.9, 13.4 |
| Longest wait of a write, with every pod deleted, s | 3.8, 10.3, 4.3 | 6.4, 10.5, 9.6 |

Peak writes lose 4%, and steady load nothing that shows. The shrink is the deletion's stall and 3.3 to 3.8 s more, either way. That stall is long and uneven in both builds, and its median is twice as long with TLS. So **this run misses the
target for the main job**.

That build had X25519 first and still offered P-384, which we believed cost peers nothing. The example showed otherwise: their handshake took 1.7 ms, and takes 0.42 without it. So a restart's handshakes now cost a quarter of what they did in
the table. The comparison hasn't been repeated since.
