# A value that takes over 5 s to cross the link makes redis-py resend

Found by an independent test of stock clients, by a model. 02cd9fd has the first case too, and nothing in it guards against the second.

**How it shows.** The blocking client sends an `INCR` and a `SET` of 8 MB over 8 Mbit/s, and the `INCR` counts twice. Or ten asyncio `GETDEL`s of 1 MB share 10 Mbit/s, and their callers are told that there is no such key.

**Cause.** A write has run, the client's timeout then passes on the link, and it sends the write again as a new one. That is the resend of [a gateway's death](resend-after-a-gateway-dies.md).

**Why the reply's case has no fix.** A reply must follow the commit, and the link may slow down only after that. The resend can't be told from a new request.

**Why the request's case stands.** The only safe rule is to gather the blocking client's pipelines too, since a large value may come anywhere in one. That was the rule once, and it
[refused pipelines](gathered-pipeline-outwaits-its-reader.md) on any busy link, where this needs a single value to take 5 s. Holding back only what arrives along with a large value's header would miss every earlier write.
Two ways to gather without refusing were worked through on paper, and neither was built:

| Design | Fault |
| --- | --- |
| Answer a slow pipeline with `TRYAGAIN`, so that the client sends it again one command at a time | Nothing shows where the pipeline ends, and a tail that is served overtakes the rest |
| Answer with `ASK`, until `ASKING` shows that the client has read it | The asyncio client sends `ASKING` on another connection of its pool, so the first stays slow for good |

The manual now names the slow link beside a gateway's death, with the same settings against it.

**Tests.** `blocking_pipeline_on_a_slow_link.py` and `asyncio_getdel_on_a_slow_link.py` in `regressions/wrong/`, which are expected to fail.

**Later.** A gateway that sees the connection given up now [refuses the resend](../missed-replies.md).
