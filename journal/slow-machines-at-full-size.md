# Slow machines at full size

[The first table](where-the-time-goes.md) left three losses on 90 machines: a tail behind slow receivers, a rate that fell by a fifth after the deletion, and clients that stayed on slow hosts.

## The questions

**On 30 machines.** What does a receiver's idle quarter wait for, and why does the rate fall after the deletion? The rig can't tell: its links have no delay and cost no processor time, and its caps, not the machines, set the rate.
Then, do the changes that win in the simulator and on the rig win there too? 30 hosts are the fewest at which a receiver still has more sources than streams.

**On 90 machines.** How long does the main job take with those changes, alternately with `724bd113` on the same machines, and do the clients keep their p99? The seconds of p99 have never shown on 30 hosts, so that needs the job's own size.
