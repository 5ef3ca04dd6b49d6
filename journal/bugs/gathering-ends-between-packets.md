# A gap between two packets passed for the end of a pipeline

Found by an independent test of the gateway's fixes, by a model.

**How it showed.** Over a link of 10 Mbit/s, an asyncio redis-py client's send of 300,000 `INCR`s timed out, and about 55,000 of them ran twice.

**Cause.** A millisecond of silence ended a pipeline of up to 64 KiB, and the link's packets came further apart than that.

**Fix.** The network cuts a send only after a full segment. So after a whole number of segments the gateway waits 750 ms, and otherwise as long again as the pipeline has taken, up to the same. A pipeline that is
still arriving after 3.5 s is refused whole.

**What is left.** The end is still inferred from silence, since the protocol doesn't mark it, and the client sends the rest even after it has timed out. The head can run twice if the stream stalls exactly between two requests for longer
than that wait, and the send then times out. A proxy that cuts the stream anew hides the segments. Waiting 750 ms for every pipeline would narrow this and not close it.
Two histories give the same bytes: a pipeline of two whose client awaits the replies, and the first two of a longer one whose link has stalled. No server can tell that resend from a new write. `a_stalled_pipeline_that_is_sent_again_counts_once_with_tokens` shows that `ONCE` covers it.

**Cost.** A gathered pipeline of over 1 KiB waits about as long again as it took to arrive. One that fills its last segment exactly, about one in 1,400 on Ethernet, waits 750 ms.

**Tests.** `no_gap_between_the_packets_...` in `gathering.rs`, and `regressions/wrong/gathering_ends_between_packets.py`.

**Later.** A gateway that sees the connection given up now [refuses the resend](../missed-replies.md).
