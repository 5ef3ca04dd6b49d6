# `status` and the page were green while clients waited

**Found by** a model's independent test of the page, in a browser.

**How it showed.** With disks of 700 ms and one write in 200 requests, the page said "Served well", with a p99 of 1.8 ms. With three zones down it said "Idle", while 5,000 requests were open.

**Cause.** The flag went by one p99 over all commands, so any kind of request that makes up under 1% could take as long as it liked. And a request entered the histogram only with its answer.

**Fix.** A command whose median is over 250 ms makes the cluster slow, and so does one of under three requests from a second on. Gateways also report how many open requests are over a second old, and one is enough.

| Option | Verdict |
|---|---|
| Each command's own p99 | A rare command's p99 is its one worst request, which would flag a healthy cluster |
| Reads and writes apart | A script or a transaction is neither, and one slow command would still hide among the writes |
| Open requests' ages in the histogram | They would count again with their answers, and 1% would still hide |

**Cost.** A gateway walks its open requests once for each report. A failover now shows as `SLOW` for a few seconds. The alert needs minutes of that. Gateways of 0.6.0 report no open requests.

**Tests.** `quick_reads_hide_neither_slow_writes_nor_requests_that_hang`, and `status_is_green_while_clients_wait` on real processes.
