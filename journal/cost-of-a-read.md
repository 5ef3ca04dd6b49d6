# The cost of a read

## The problem

On 15 members, reads ran at 0.6 of Valkey's rate from 512 clients, and at 0.4 in pipelines of 64. The target is 1, which is 392,000 and 3,970,000 a second. [The first roofline](rooflines-of-requests.md#what-a-read-needs) counted exchanges. This one counts threads.

## The roofline

| | Alone | In a pipeline |
| --- | --- | --- |
| In the gateway, µs | 17, two thirds of it in the kernel | 2.1 |
| So four loops carry, and did | 230,000/s | 1,900,000/s |
| In members, µs | 33: the read's own packets, and a round to both followers | 4.5 |
| So 15 members' loops carry at most | 450,000/s | 3,300,000/s |
| Cores that the target would take, beside the client's eight | 20 | 26 |

Lone reads can come near the target with more loops. Pipelines can't: the members alone fall short, with every loop always busy. Valkey's 1.1 µs is one parse and one hash table. Ebb's read is parsed twice, crosses a socket twice more, and searches a sorted table.
The profile is flat. Wake-ups take 13%, copying 9% and the store about 13%, and no function of Ebb's own has 3%.

## What each change gained

`experiments/gateway/reads.py` on 32 cores, three times alternately. The host was contended throughout the first round, in which every build ran at 40 to 100% of these rates, so the table has the other two. Rates are thousands a second, and answers weren't checked.

| | Alone | Its µs in gateway and members | In pipelines | Its µs |
| --- | --- | --- | --- | --- |
| Before | 230, 219 | 17.4 + 32.8, 18.3 + 34.4 | 1,890, 1,762 | 2.04 + 4.44, 2.22 + 4.68 |
| **Fewer copies and allocations**, four runs | 237 to 241 | 16.6 to 16.9 + 31.8 to 32.5 | 1,837 to 1,944 | 2.01 to 2.13 + 4.22 to 4.45 |
| And a member with many reads pauses for 80 µs, four runs | 247 to 260 | 15.3 to 16.3 + 30.8 to 32.6 | 1,737 to 1,827 | 2.06 to 2.18 + 4.52 to 4.80 |
| Or for 200 µs | 273, 237 | 14.7 + 22.5, 16.9 + 26.5 | 1,694, 1,624 | 2.10 + 4.19, 2.21 + 4.36 |

- **In the gateway**, a request is boxed, lanes are used again, a slot's first read lies inline, answers are decoded where they arrived, and a connection is reviewed once for all its replies. That gains 6% alone, and too little to be sure of in pipelines.
  The guess was a fifth. It came from a profile of a crowded machine, where cold caches doubled the share of these. A write's time in the gateway fell by 2 to 4%, which is also within the noise.
- **In the member**, a lone `GET` needs no draft, and its reply one allocation. That gains about 4%.
- **The pause** isn't kept. It takes as much from pipelines as it gives to lone reads, and delays each read three times.
- **Eight loops** for a cluster with over 16 connections, on a machine of 32 cores. This run was meant to time them too, and showed nothing: each loop had 1,024 links set aside, so a limit of 20,000 open files allowed four whatever was asked for.
  A cluster now uses the other four while links are plentiful. The figures are from [an earlier trial](rooflines-of-requests.md#beside-valkey): lone reads gain 48%, pipelined reads 17% and pipelined writes 12%. Lone writes lose 5%, and cost a quarter more processor time.

## Not built

| Way | Why not |
| --- | --- |
| The gateway asks the followers itself, in the packets that it sends them anyway | It saves a round trip between zones and all the rounds' packets, and needs no clock. But it adds to the gateway, which is the limit here, and with 90 members few packets would be shared. It is the best lead for latency |
| One round for all of a member's shards | Rounds for one peer already share a packet. The rest is about 3% in pipelines and 6% alone |
| Moving connections to spare loops only when a loop is full | It would spare the lone writes. A connection between two loops is missed by a hand-over's barriers |
| A cache of rows in the member | At most the store's 13%, for memory that blocks now have |
