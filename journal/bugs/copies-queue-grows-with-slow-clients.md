# The copies' queue grows with the clients' latency

**Found by** the main job on 90 machines, alternately with 0.6.0. Our own [changes to the pace](../pace-of-a-slow-machine.md) had caused it, and neither 30 machines, the rig nor the simulator had shown it.

**How it showed.** With `f796b3ed`, the median address's write p99 went from 123 ms to between 400 and 2,100 in the shrink, and the worst one's to 11 s. With 0.6.0 it went from 73 to between 134 and 180. The copies ran at 11.5 GB/s in both.
An address sends 10,000 requests a second over a pool of 1,000, so it falls behind for good once its mean passes 100 ms. Half of the addresses did.

**Cause.** A receiver's window holds a round trip and a queue, which was a sixth of the calm latency, and the pace scales both. The longer estimate of the tail and noisier machines raised the calm latency from 34 ms to 55.
The pace also stayed at 97%, where it had been 78, since it now leaves out slow followers' shards and the leader's calm latency doesn't. With a round trip of 2 ms, that makes 11 ms of bytes on their way, against 6.
The machines were full at 6, so the rest only stood in front of clients' packets.

**Wrong guess.** The median write was also slower before the shrink, at 33 to 36 ms against 25 to 27, so we suspected the gateway's new timing of its loops. On one machine, 0.6.0 and the new build took the same 12.5 ms and the same processor time
within 2%. The next run of 0.6.0 on the 90 machines had 36 ms too.

**Fix.** The queue is at most 4 ms, or the round trip if that is longer, since a distant link needs that much to find its rate. It replaces the limit of 20 ms. We chose 4 because it gives 0.6.0's window on these machines, and an earlier run at 2 had taken a third longer. No other value was tried.
[The runs](../slow-machines-at-full-size.md#90-machines) show what it gained.

**Test.** `clients_that_were_slow_before_get_no_longer_queue_than_fills_the_link` got 22 ms without the fix. The pace and the leader [have since measured the tail alike](pace-tolerates-too-much.md).
