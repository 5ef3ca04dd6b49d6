# A few redis-py loaders had most of their commands refused

Found by an independent test of the fixes, by a model.

**How it showed.** With no fault, 12 clients with pipelines of 40 MB got over 11,000 refusals in 19,224 commands. The last release gave none.

**Cause.** A client was refused 2.25 s after it was first left unread, however steadily it was read since. Clients that can't take replies before their sends end also shared the budget evenly, so none ended.

**Fix.** The blocking client times each part of its send, and reading 10 MiB ends any part. So its wait counts from 10 MiB ago, and shortly before it would time out it is read into a reserve of 192 MiB.
Of those that free nothing until their sends end, whoever holds most may use most of the reserve, so they finish one after another.

**Cost.** A gateway may hold 448 MiB of requests. Past that it still refuses.

**Test.** `regressions/outage/bulk_loaders_are_refused.py`.

**Again.** When large replies of writes came to be previewed, so were those of reads that come before a write on their slot. The script then got 2,700 to 6,800 refusals in 70 to 90 s, with either design of maps.
With previews for writes alone it gets none, in 12 s.
