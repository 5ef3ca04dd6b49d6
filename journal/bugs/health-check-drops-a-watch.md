# A health check drops a watch

Found by an independent test of stock clients, by a model.

- **How it showed.** redis-py with `health_check_interval` replaced a killed connection unnoticed, and its transaction overwrote another client's write.
- **Cause.** No watch was recorded for a library with a pool, or with no name.
- **Fix.** A cut watch is recorded for every client.
- **Test.** The script, and `watch_is_lost_with_its_gateway`, whose client has no name.
- **Cost.** Those clients' new connections can now lose their first transaction on that slot too.
