# A value of over 1 GiB made redis-py run the rest of its pipeline twice

Found by an independent test of the clients, by a model.

**How it showed.** A pipeline of an `INCR` and a `SET` of 1,025 MiB returned 2 and a `ConnectionError`.

**Cause.** The gateway threw away an oversized request only up to 1 GiB, and past that closed the connection. redis-py then sent the node's commands again.

**Fix.** A request of any size is thrown away, if its connection has named a library or run a request. Any other connection has nothing that could run twice, and is cut off as before.

**Cost.** A client that has logged in can keep a gateway reading for ever, as it could with many requests. That takes no memory.

**What is left.** A value that takes over 5 s to send times out, as [any request does](../../docs/clients.md#when-a-machine-dies).

**Tests.** `no_size_closes_a_connection_...`, and `regressions/wrong/oversized_value_repeats_a_pipeline.py`.
