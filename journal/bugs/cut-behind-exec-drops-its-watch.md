# A cut behind `EXEC` drops its watch

Found by an independent test of the gateway, by a model.

- **How it showed.** A connection was killed while its `EXEC` waited in a stall. redis-rs sent the transaction again, and it ran unwatched.
- **Cause.** The watch ended when `EXEC` was parsed.
- **Fix.** It can be lost until the reply has been sent, and for 2 s more if the connection is reset. A client that closes while it is owed a reply has lost its watch too.
- **Test.** `watch_is_lost_with_its_gateway`, with a reset. The first script already passed once `CLIENT KILL` waited for replies.
