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

A member then had about 80 series. On a busy 32-core machine, a scrape of 1,000 idle members took 0.5 to 0.8 s and was 8 MB. Scraped every 5 s,
each used 0.1% of a core, as it did unscraped.

## Too many series

Each gateway had a histogram of 19 series for each command and cluster. With 16 commands at every gateway that made over 400 series
for each member, against the manual's 80 (`regressions/outage/series_outnumber_the_manuals.py`).

| Change | Series for each member |
| --- | --- |
| Each command's histogram summed over the gateways, one of 8 buckets for each gateway and each of a member's three, and the new metrics | 120 |
| 7 buckets in those | 115 |

Of the 115, 20 are the commands', which grow with the clusters and not with the members. A sum of the gateways' counts would fall when one
restarts, and Prometheus would take that for a reset of them all. So the orchestrator adds up each gateway's growth instead.

## Metrics without the orchestrator

With a lone orchestrator down there were no metrics, just when they were wanted.

| Who serves a host's metrics | Verdict |
| --- | --- |
| The agent | It lacks clients' latency, which only the gateway has |
| The gateway, on a cluster's own port | No new port, but a target for each host and cluster, and HTTP in the clients' path |
| **The gateway, on one more port** | It already keeps each cluster's addresses and key through restarts. Its control thread serves, so no event loop does |

The port isn't passed on in an upgrade. The successor binds it once the predecessor has gone, which costs a scrape at most and needed no change to that hand-over.

A host must judge tokens alone. The keepers' records wouldn't do, since other hosts lack them, and only a control machine can check their
signatures. A long poll for each host would have had the orchestrator check every token's signature at each change of the store. So a host
asks for the valid tokens' hashes when it is scraped, at most once a second, and every 30 s otherwise. It saves the answer. A store that may
be old gives none.

`ebb status` doesn't use that port. A person's token may be an admin's, and a host that saw it could give orders. The command asks the
coordinators itself, with the key that this machine's gateway remembers. It still exits 1, since scripts take that for the orchestrator's absence, and
coordinators can't say whether a spec is met.
