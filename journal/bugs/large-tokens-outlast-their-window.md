# Large tokens outlasted their window

**Found by** a model's independent test of load at the limits, which saw it in one trial of three.

**How it showed.** 80 tokens of `ONCE` each kept a reply of 4 MiB. Two minutes after their window had ended, the volumes had shrunk only from 1,822 to 1,655 MiB.

**Cause.** The sweep's cursor was a rank, so a page's last row was left to the next page. If that had no other row, the sweep asked for twice as much, and so on. But a store
gives a page that it has read only once, and after each wait for the disk the sweep began again with the smallest. Seven doublings so took over a hundred reads of the same large tokens.
The first guess was that the estimate of garbage overlooked hidden rows, but it counts their bytes.

**Fix.** A primary also remembers the key that it has reached, so each page is used whole. The stored cursor is still a rank.

**Cost.** None.

**Tests.** `each_read_of_a_sweep_gets_it_past_a_large_token`, and the script `large_tokens_outlast_their_window`.
