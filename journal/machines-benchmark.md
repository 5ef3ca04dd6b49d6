# The benchmark on separate machines

Earlier runs on separate machines were put together by hand, with data that fitted in memory and two connections from each load
machine. Both hid faults: a review with 9 GB a member and 290 connections a member found a shrink six times as long, and a control
plane that collapsed. `ebb-measure machines` makes that run one command.

## Choices

- **It calls only `ebb`'s commands.** The library client is tied to one version of the API, and the point is to time two versions
  with one driver.
- **Latencies are merged, not compared.** Each load machine used to report its own p99 in its own windows. Now the driver starts
  each window on all of them, and adds up their histograms.
- **The deletion has a window of its own,** 5 s from the command, so that "apart from the deletion" is not a judgement.
- **The crowd is real connections.** Each request takes the next connection in turn, and lost ones are all dialled again at once.
  One thing is kinder than 26,000 separate programs would be: a load machine fetches the slot map once for all its connections.

## The machines

Virtual machines with 4 cores and 16 GiB, of which a file in memory took all but 3 GB. The control machine had 2 cores. Their
traffic passes through tunnels that use their own cores, and they are 2 ms apart.

| One machine, MB/s | |
|---|---|
| Synced direct writes, 4 streams; cold direct reads (6 machines) | 1,120 to 2,090; 1,590 to 2,490 |
| Receiving from memory: one stream (15 pairs at once) | 52 to 231 |
| Four streams from four peers; eight from eight | 202 to 510, median 350; 308 to 563, median 440 |
| Four streams in, while also sending | 150 to 429, median 250 |

So here the network is the roofline, not the disk, and it costs two of the four cores at full rate.

**The first plain copy was wrong.** It gave 163 MB/s into the median receiver, less than Ebb's own 215 in mid-drain. Every receiver
walked the list of sources in the same order, with four streams, so all asked the same few at once. It now shuffles, with eight.

## `b02935d` on 30 machines

30 to 18 members, 9 GB each, 50,000 writes/s from 6 machines, every pod deleted at half the bytes. One run each.

| | 18 connections a member | 870 a member, 26,000 in all; 1 GB a member |
|---|---|---|
| Shrink | 49.9 s; 122 MB/s a survivor | Not converged after 120 s |
| Moved over the least; the last 1% | 1.11; 15% of the time | |
| Write p99 before; worst window | 31 ms; 99 ms | |
| Writes of unknown fate | 2,109 of 3.4 million | |
| The endpoint | | 20,000 descriptors within 6 s, and 16,000 dials half open from then on |
| `status` | Always answered | "database down ... try `ebb up`" |
