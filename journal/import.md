# Import, and reading a folder

## Import is a client

| Option | Against |
| --- | --- |
| Build tables and install them | It can't merge with live writes, which `--only-missing` is for |
| Send rows to primaries, as a restore does | It would pass round admission, full disks and watches |
| Ebb's own test client | It has no TLS, and must stay apart from the product so as to check it |
| **redis-rs, as the user `proxy`, over TLS** | Every key crosses the endpoint's one gateway |

A `SET` can be sent again, so a broken connection or a refusal only repeats a pipeline from its first unconfirmed key. With `--only-missing`, such a key then counts as having been there. Without it, a resend can overwrite what
another client wrote meanwhile, as the first send might have. A key always takes the same one of 8 connections, so the last of its values in a file wins.

The file's reader is written by hand, because the library's parser doesn't give an offset, and takes any length that a line announces. An export has no trailer, so that `redis-cli --pipe` can load it. A file that is cut exactly between two commands
therefore looks whole, and only the exit code of `ebb export` shows it.

From a server, a deadline is its `PTTL` plus the time here after the reply. `PEXPIRETIME` would be exact, but needs Redis 7, and would end keys early if that server's clock is behind.

## Reading a folder

Opening a store rewrites its identity, may mend its log's mirror, and starts a segment. None of that may happen to what could be the last copy. A read-only mode would have touched every one of those paths. Instead, recovery runs in a scratch folder with copies of the
log and links to the tables, and no store is opened.

## Results

From Valkey, 60,000 small keys and one of 8 MiB took 2.2 s, through a deletion of every pod. That was a debug build on a busy machine.

The first version stopped at any page of a scan that had no string, such as an empty server's, because the library refuses an empty pipeline. The test's servers had strings on every page.
