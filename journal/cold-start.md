# A cold start

## The problem

A member with the rows and files of 333 GB, on a disk of 3,000 reads a second, had a p99 of seconds for 8 s after a reboot. A lookup passes a dozen tables. Opening each took about six small reads, and
clients then fetched its filter and index page by page.

## Measured

`storage_bench cold --keys 10000000 --value-bytes 100 --rate 66` ran in a cgroup with 200 reads a second. That is a fifteenth of the disk and of the clients' rate, with about an eighth of the tables but a hundredth of the rows.
These are debug builds on a busy machine, with 147 to 235 tables.

| | Mean wait in the first 4 s | Waits are under 0.1 s after |
|---|---|---|
| Tables are only opened in the background | 4 s, 5 s | 24 s, 28 s |
| Each table's end is loaded first, and then all filters, and all indexes | 4 s, 3 s, 4 s | 20 s, 16 s, 20 s |
| **And any opening loads that end, which for a small table is one read** | 0.7 s, 0.7 s, 0.6 s | 8 s, 8 s, 8 s |

We had expected the filters to matter most. But clients' lookups ran ahead of the background threads and opened tables the slow way, and those threads needed two reads for each. Most tables are small, and the
last 32nd of their rows' bytes holds the index, the filter and the contents, with the parity just behind. So one read of up to 256 KiB now leaves nothing else to fetch.

The filters go before the indexes, since a lookup needs a dozen of them and one index. The smallest runs go first, since every run is asked as often. Pages that are cached already aren't read, so a restart costs little.

## Not measured

The full size wasn't run again. Its 4 GB of filters and indexes take 16,000 reads, or 16 s at 250 MB/s, beside the clients'. If the page cache is smaller than that, the indexes push out the filters, which clients then fetch again.
