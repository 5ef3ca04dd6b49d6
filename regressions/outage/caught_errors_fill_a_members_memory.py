#!/usr/bin/env python3
"""A script may take 32 MiB (docs/scripts.md, Limits), and a member stays within `cacheSize` plus 256 MiB (docs/capacity.md, Memory).

A library's error is kept outside Lua's heap until the collector frees its small handle. The error of `cjson`'s switches
quotes the whole argument. A read-only user's scripts catch a few such errors of 4 MB each. They succeed and hardly grow the
heap, so the collector doesn't run, and the member keeps it all after they have ended. This stops at about 900 MB.

--control gives the same text to `cjson.decode`, whose error doesn't quote it.
"""

from bystanders import *

FUNCTION = "decode" if "--control" in sys.argv else "encode_keep_buffer"
SOURCE = f"local text = string.rep('a', 4e6) for i = 1, 2 do pcall(cjson.{FUNCTION}, text) end return 1"
BOUND_MIB = 64 + 256


def resident_mib(lab):
    pids = [pod["pid"] for pod in lab.get("pods").values() if pod["role"] == "member"]
    statuses = [pathlib.Path(f"/proc/{pid}/status").read_text() for pid in pids]
    lines = [line for status in statuses for line in status.splitlines() if line.startswith("RssAnon")]
    return max(int(line.split()[1]) for line in lines) // 1024


with Lab() as lab:
    small_cluster(lab, shards=1)
    user = urllib.parse.urlparse(lab.json("user", "add", "db", "reports", "--read-only")["url"])
    reader, before = connect(lab, password=user.password), resident_mib(lab)
    replies = collections.Counter(str(reader.call("EVAL", SOURCE, 1, "key"))[:60] for _ in range(110))
    time.sleep(5)
    after = resident_mib(lab)
    lab.figure = f"5 s after 110 scripts with the replies {dict(replies)}, a member has {after} MiB, up from {before}"
    lab.expect(after <= BOUND_MIB, f"every member stays within {BOUND_MIB} MiB")
