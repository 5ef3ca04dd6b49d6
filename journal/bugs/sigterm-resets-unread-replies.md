# A stopping gateway reset replies that were still unread

**Found by** an independent test of clients, by a model.

**How it showed.** An ioredis whose event loop turned every 300 ms doubled 4 of 975 increments over four signals.

**Cause.** The process ended 100 ms after it had shut its last connection. The client's next write met a reset, and Node dropped the socket with its replies unread. The whole stop was also cut at 6 s, where the manual gives a reader 40 s.

**Fix.** The process stays until each such client has closed its end, or 5 s have passed since its last reply. A pool sends nothing before it has read, so it is not waited for. The limit is 45 s.

**Test.** `sigterm_resets_unread_replies`.

**Cost.** A stop, and so `ebb down` or the gateway's restart, takes up to 5 s beside a client that has just written and keeps its socket, and 45 s beside one that reads nothing.
