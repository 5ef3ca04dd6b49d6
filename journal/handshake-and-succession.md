# One design for versions, TLS and a gateway's succession

This was designed before [TLS](tls.md) was built, so that nothing would stand in its way.

## The problem

A stock client sends a write again when its connection closes, so replacing a gateway must close none. A socket can be passed to another process. A TLS session
can't: its keys, its sequence numbers and any half-read record are in the old process's memory. And peers' handshakes had one version byte that had to match, so
any change cut off every gateway.

## Succession

| Option | Verdict |
|---|---|
| Hand the clients over, as for maintenance | It has a small risk, needs another gateway, and does nothing for `proxy` clients or at the endpoint. |
| A small process in front that never changes | One more hop for every request. It would hold the TLS library, which is what most needs patches. |
| `exec` in place, with the sockets left open | All connections must be at rest in the same instant, and a new program that fails to start takes them all with it. |
| Pass requests that are under way too, with the forwarder's session | Nothing waits, but the forwarder's whole state becomes a format. |
| **Start a successor, and pass each connection once nothing of it is under way** | Built. One connection waits for one round trip. A successor that fails to start costs nothing. |

A connection travels as a descriptor, a snapshot in JSON, and its unparsed and unsent bytes. Under TLS the snapshot also has each direction's secret and record number, and whatever is
half received or half sent. The secrets cross only a socket pair between a parent and its child. A connection in mid-handshake stays until that ends, or is closed after 5 s, which is safe before any request.

Links to members aren't passed. The successor dials its own, and has no session in common with its predecessor.

## The peers' handshake

The hello now has the dialler's committed format and its newest. The acceptor refuses if it can't read the first, or has committed to more than the second. Nothing is
negotiated: each frame says which format it is in, so a link outlasts a finalization, and a process that has missed one can't misread a frame.

The hello is the first message inside the TLS session. We rejected putting the format in ALPN, since it would be fixed for the link's life.

The plan was for TLS to arrive a release later, as a format: both handshakes on one port, certificates fetched while the old format was committed, and the old handshake refused at finalization. But coming from
`735e710f` takes a full stop anyway, so TLS came in the same release, and the old handshake was simply deleted.
