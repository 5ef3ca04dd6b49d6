# Resends that a living gateway can notice

## The problem

Default redis-py sends a write again after 5 s. With no gateway lost, that doubled writes [on a slow link](bugs/slow-link-makes-redis-py-resend.md), [when a link stalled in mid-pipeline](bugs/gathering-ends-between-packets.md), and
[when its event loop stood still](bugs/asyncio-refusals-outlast-the-margin.md). We had called these unfixable, since a resend has the same bytes as a new write, and had changed their scripts to use `ONCE`.

That overlooked two things. The gateway sees the first connection end badly. And it needn't tell the two apart, since `UNCERTAIN` is a true answer to both.

## The rule

A pool's connection keeps the digests of its last pipeline's writes. Its client may have missed replies if the connection is reset, ends while anything is owed, half sent or unacknowledged, or ends after a late reply once the library's
timeout has passed. For 15 s, as many equal writes from that address and library then get `UNCERTAIN`, and don't run.

Giving the first reply again would save a `GETDEL`'s value. But if the write were a neighbour's, it would be acknowledged and never run. So that value is lost, as it is when a gateway is
[cut off for 20 s](bugs/dead-gateway-leaves-values-for-ever.md). Either way its caller gets `UNCERTAIN`, and only `ONCE` brings it back.

| Script, one run each | Before | After |
| --- | --- | --- |
| `plain_blocking_pipeline_on_a_slow_link` | The `INCR` ran twice | Once, and an error |
| `plain_asyncio_getdel_on_a_slow_link` | 10 of 10 were told that there is no such key | None was |
| `stalled_link_doubles_a_pipelines_head` | Both `INCR`s ran twice | Once, and an error |
| `asyncio_loop_outlasts_its_timeout` | 8 of 30 `INCR`s ran twice | None did |
| `plain_asyncio_refusals_outlast_the_margin` | Not rerun | None did, in nine stalls |

## Costs

Each of a pool's writes is hashed and takes a lock, which wasn't timed. A resend that would have been harmless, or a neighbour's equal write, now gets an error.

## What is left

- The resend goes to another gateway, as after a death (`gateway_dies --plain`), or arrives before the end of the first connection does.
- A client stands still for its whole timeout with a prompt reply in its buffer. That looks like a program that writes, sleeps and exits, whose next run would be refused with no fault.
- Other libraries' writes aren't remembered. A stream has no pipeline's end to forget them at, and Jedis closes every connection by a reset.

We first took the failures of `stalled_link_doubles_a_pipelines_head` for that race, from the code alone. A capture showed that the gateway had [forgotten a short head](bugs/short-head-is-forgotten.md).
