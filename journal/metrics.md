# Metrics from members and the operator

At first the orchestrator served only what `status` knew. That had a mean latency, which hides the tail that a drain
causes, and nothing at all from members while the coordinators were down, which is when it is wanted.

## How the counts reach Prometheus

Only the last way was built, so only it has figures.

| Way | Against it |
| --- | --- |
| An HTTP server in each member | Addresses change with every pod, so it needs discovery. The key would cross the network in clear, or each member needs TLS |
| In heartbeats, through the coordinators | The leader pays for it four times a second whether or not anyone looks, and it is gone with the quorum |
| **The orchestrator asks each member at a scrape** | One handshake a member, and no metrics while the orchestrator is down |

It reuses the peer handshake, on a channel of its own. No connection is kept, so 3,600 members cost no open files between scrapes.
The operator has no port, and reports every 2 s instead. Its counts are cumulative, so a lost report doesn't matter.

With 1,000 idle members, 15 s each, on a 32-core machine that was busy with other work:

| | A member, of a core | The orchestrator |
| --- | --- | --- |
| Nobody looks | 0.095% | 0.9% |
| A scrape every 5 s | 0.097% | 6.1% |
| The web page's requests | 0.110% | 5.8% |

Members that don't vote had 2 threads and at most 8.8 MiB throughout.

## The request path

The histogram is a plain array with four buckets to each doubling, indexed by a bit scan, and uses times that the member
had already read. Recording takes 3.4 ns in a loop. A library's histogram for Prometheus can't be sent to another
process or subtracted, which the page needs. Prometheus gets every fourth bound, to keep the series down.

Five members in memory, `ebb bench --clients 16 --pipeline 64 --keys 10000 --duration 4s`, run alternately. The figures
are microseconds of the members' main threads for each request:

| | Runs | Median |
| --- | --- | --- |
| Without counting | 20.2, 20.7, 19.0, 17.9, 19.4 | 19.4 |
| With | 21.4, 19.4, 19.3, 19.1, 20.5 | 19.4 |

The machine was busy, so this would show a cost of 5% and not one of 1%.

## What went wrong

- `promtool check metrics` reads everything as the older text format, and so finds no help text for an OpenMetrics counter.
  Gauges alone had hidden that. The endpoint now serves the older format.
- A shrink with a deletion of every pod showed 13 refusals as errors. Refusals include the coordinators' "not now",
  which is an ordinary answer while a proof waits. That one now counts as waiting.

## The cost of a scrape

A member has about 80 series. On a busy 32-core machine, a scrape of 1,000 idle members took 0.5 to 0.8 s and was 8 MB. Scraped every 5 s,
each used 0.1% of a core, as it did unscraped.
