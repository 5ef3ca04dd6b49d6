#!/usr/bin/env python3
"""A hand-over keeps the order of a client's writes of one key (docs/guarantees.md).

A nameless client on raw sockets gets MOVED for an INCR. It makes equal calls at the successor for 6 s, and only then resends the
first, which must not run behind those. With --control it resends after 2 s. The figure says how long equal calls were refused,
which is also what a loop that awaits each reply would see. $SILENCE adds that many seconds before the resend.
"""

# Expected to fail: a fence lasts 4 s.
from streams import *


def connect(port: int) -> Link:
    return Link(("127.0.0.1", port), Client(streams.url).password, 20)


def is_moved(reply: object) -> bool:
    return str(reply).startswith("MOVED")


with Lab() as lab:
    streams = Streams(lab)
    old = connect(streams.ports[streams.host])
    assert old.call("INCR", "count") == 1
    threading.Thread(target=lab.ebb, args=("maintenance", streams.host, "--for", "10m")).start()
    moved = lab.until(lambda: is_moved(reply := old.call("INCR", "count")) and reply, 20, 0.02)
    new, began = connect(int(moved.rpartition(":")[2])), time.monotonic()
    later = [new.call("INCR", "count")]
    assert isinstance(later[0], int), later
    while time.monotonic() < began + (2 if "--control" in sys.argv else 6):
        time.sleep(0.1)
        later.append(new.call("INCR", "count"))
    time.sleep(int(os.environ.get("SILENCE", 0)))
    resent = new.call("INCR", "count")
    lab.expect(isinstance(resent, Refusal), f"the resend doesn't run behind later calls: it got {resent}")
    lab.until(lambda: isinstance(new.call("INCR", "count"), int), 40)
    refused = sum(isinstance(it, Refusal) for it in later)
    lab.figure = (
        f"{refused} of {len(later)} equal calls were refused, and they ran again by {time.monotonic() - began:.0f} s"
    )
