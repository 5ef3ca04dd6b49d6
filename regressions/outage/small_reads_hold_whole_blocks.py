#!/usr/bin/env python3
"""A member needs at most cacheSize plus 256 MiB, which is 320 MiB by default, whatever is read from it.

160 users each have a name of 30 bytes and a photo of 4 MiB, under one hash tag. Then one client sends, one at a time:

  - `SCAN cursor COUNT 1000`, whose reply is 6 kB;
  - `MGET` of the 160 names, whose reply is 6 kB.

No member's anonymous memory may pass 320 MiB during either. `--control` stores photos of 4 KiB.
"""

import re

from crowds import *

USERS, LIMIT = 160, 320


def anonymous_mib(pid):
    try:
        return int(re.search(r"RssAnon:\s+(\d+)", pathlib.Path(f"/proc/{pid}/status").read_text())[1]) // 1024
    except (OSError, TypeError):
        return 0


with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5, shards=8)
    link = Link(Client(lab.url).seed, password(lab), 40)
    assert link.call("AUTH", "proxy", password(lab)) == "OK"
    photo = os.urandom(4096 if CONTROL else 4 * MIB)
    for user in range(USERS):
        assert link.call("MSET", f"{{u}}:{user}:name", "x" * 30, f"{{u}}:{user}:photo", photo) == "OK"
    members = {pid: name for pid, name in processes(lab).items() if name.startswith("member")}
    peaks = []
    for command in [
        ("SCAN", slot("u") << 38, "COUNT", 1000),
        ("MGET", *[f"{{u}}:{user}:name" for user in range(USERS)]),
    ]:
        lab.converges(30)
        lab.until(lambda: max(map(anonymous_mib, members)) < 200, 20)
        seen = {pid: [anonymous_mib(pid)] for pid in members}
        watch = Repeat(lambda: [samples.append(anonymous_mib(pid)) for pid, samples in seen.items()], 0.01)
        began, reply = time.monotonic(), link.call(*command)
        finish(watch)
        grown = {
            members[pid]: f"{samples[0]} -> {max(samples)} MiB" for pid, samples in seen.items() if max(samples) > LIMIT
        }
        peaks.append(max(map(max, seen.values())))
        lab.expect(
            not grown,
            f"{command[0]} (a reply of {len(str(reply))} bytes in {time.monotonic() - began:.1f} s) "
            f"keeps every member within {LIMIT} MiB {grown or ''}",
        )
    lab.figure = f"the largest member had {peaks[0]} MiB in the SCAN and {peaks[1]} MiB in the MGET"
