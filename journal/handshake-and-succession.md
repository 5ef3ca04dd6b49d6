# One design for versions, TLS and a gateway's succession

Versions and the succession of plain connections are built. TLS is not: that half is a design, reasoned and not measured. It is written down now so that
what was built doesn't stand in its way.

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

A connection travels as a descriptor, a snapshot in JSON, and its unparsed and unsent bytes. For TLS the snapshot gains one field:

1. The gateway reads no further records. It passes the plain text that it has as unparsed bytes, and the cipher text on either side as it is.
2. It takes each direction's key, IV and sequence number out of `rustls`, which offers that for kernel TLS.
3. The successor needs only a record layer, since the handshake is over. Kernel TLS would be one, but can't be counted on, and `rustls` can't rebuild a session from keys. So it is
   TLS 1.3's framing around the same AEAD, perhaps 150 lines. It is used only for inherited connections, and can pass them on again.
4. A `KeyUpdate` needs the traffic secret and not just the key. The key log hook gives that at the handshake, so it is kept with the connection.
5. A connection in mid-handshake stays until that ends, or is closed, which is safe before any request. TLS 1.2 is not offered, or else its clients are handed over.

The secrets cross only a socket pair between a parent and its child. `Connection` is generic over its `Socket`, so all this lies beneath it. Check points 2 and 4 against the
library first. If they fail, TLS clients are handed over, which is why only plain connections are promised to stay open.

Links to members aren't passed. The successor dials its own, and has no session in common with its predecessor.

## The peers' handshake

The hello now has the dialler's committed format and its newest. The acceptor refuses if it can't read the first, or has committed to more than the second. Nothing is
negotiated: each frame says which format it is in, so a link outlasts a finalization, and a process that has missed one can't misread a frame.

With TLS the same hello, less its nonce and tag, is the first message inside the session. The certificate gives the role and the host, and the acceptor checks the channel
against the role. We rejected putting the format in ALPN, since it would be fixed for the link's life.

TLS itself arrives as a format, with no stop:

1. The next release accepts both handshakes on one port. Their first bytes differ: `0xEB`, and `0x16`. The server's name tells a peer from a TLS client on a member's port.
2. While the old format is committed it dials the old way, and agents obtain their certificates. A rollback ignores those files.
3. Finalizing is refused until every machine that is up has one. Diallers then use TLS, and acceptors refuse the old handshake and close its links, which is safe because requests have receipts.
4. A host that was away reaches only the orchestrator, and gets the program and then its certificate there. So fetching a program must stay open to a join token. Sending one is for admins.
