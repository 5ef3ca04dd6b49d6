# A client that read steadily was closed for its replies

Found by an independent test of stress and guards, by a model.

**How it showed.** After 1,100 small replies, a pipeline of 800 reads of 1 MiB was closed as over budget, and redis-py sent its `INCR` again.

**Cause.** The small replies had opened the window, so all the large ones came at once, and the gateway closed whoever held most.

**Fix.** A large answer to a read is dropped if its client has 64 MiB waiting, or 256 KiB while the buffers are full, and is asked for again as the client reads (`credit.rs`).
Nobody who reads is closed. At twice the budget a large reply that can't be asked for again, such as that of `GETDEL`, is replaced by `UNCERTAIN`. A library that has sent a write is
[never closed for its replies](waiting-reader-is-cut-off.md), and makes room for a login only when it has been idle for 3 s.

**An attempt that failed.** Dropping alone was not enough: the reads that were asked for again timed out behind a gigabyte of answers that were still coming. So each pipeline also begins with at most 64 reads under way.
Leaving the link unread would have held up every other client.

**Cost.** Some reads run twice, and a pipeline of 1,000 reads takes five round trips to the members.

**Tests.** `a_slow_reader_...` in `crates/gateway/tests/forwarding.rs` and `crates/cli/tests/clients/giving_up.rs`, and `regressions/wrong/steady_reader_is_cut_off.py`, also with `--redis-py`.
