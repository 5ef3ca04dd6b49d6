#!/usr/bin/env python3
"""A member's event loop makes no call that can wait for its disk: not for writes, reads of tables or a scan, and not for
the copies and proofs of a shrink. strace follows that one thread of each member.

--control only writes. Needs strace.
"""

import re

from harness import *

# The loop looks only at names that the kernel has in memory: open folders, and those that a reader has just looked at.
HARMLESS = re.compile(r"RWF_NOWAIT|^(close|fcntl|f?statfs|statx)\(")


def is_on_volume(call):
    """A member's working folder is its volume. strace names that beside absolute paths too, and not beside every relative one."""
    return "/volumes/" in re.sub(r'AT_FDCWD<[^>]*>, "/', '"/', call) or re.match(r'\w+\("[^/]', call)


with Lab() as lab:
    lab.start(mib=1, members=5, coordinators=3, config={"cacheSize": "1MiB"})
    traces = {
        pod["pid"]: lab.home / f"{name}.trace" for name, pod in lab.get("pods").items() if pod["role"] == "member"
    }
    strace = ["strace", "-qqy", "-s0", "-etrace=%file,%desc"]
    tracers = [subprocess.Popen([*strace, f"-o{trace}", f"-p{pid}"]) for pid, trace in traces.items()]
    lab.children += tracers
    lab.fill(160)
    assert lab.until(lambda: list(lab.home.glob("hosts/*/volumes/*/data/*.table")), 30), "no flush came"
    if "--control" not in sys.argv:
        client = Client(lab.url, 10)
        client.insist([("GET", key) for key in list(lab.filled)[::10]], time.monotonic() + 30)
        client.call("SCAN", "0", "COUNT", "1000")
        lab.scale(3)
        lab.expect(lab.converges(60, members=3), "the shrink ends")
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()
    calls = [line for trace in traces.values() for line in trace.read_text().splitlines() if is_on_volume(line)]
    # strace prints a read's flags when it returns, so one that it left in the middle shows none.
    calls = [call for call in calls if not re.fullmatch(r"preadv2\(.*<detached \.\.\.>", call)]
    # A tmpfs refuses RWF_NOWAIT, and the read is then made without it.
    waiting = [
        call for last, call in zip(["", *calls], calls) if not HARMLESS.search(call) and "EOPNOTSUPP" not in last
    ]
    lab.figure = f"{len(waiting)} of the loops' {len(calls)} calls on their volumes can wait: {waiting[:3]}"
    lab.expect(calls and not waiting, "no call can wait for the disk")
