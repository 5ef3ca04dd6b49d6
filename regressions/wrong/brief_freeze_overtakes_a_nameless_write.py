#!/usr/bin/env python3
"""A frozen gateway runs nothing that was overtaken (docs/guarantees.md), also for a client that names no library.

The client sends a write to a frozen gateway, and doesn't await it. Once the map names another gateway, it writes the key again
there, and the first then wakes. With --control the client names a library that is known not to await its calls.
"""

# Expected to fail: a nameless client passes no barrier, and the maps drop a gateway before it counts itself as frozen.
from streams import *

with Lab() as lab:
    streams = Streams(lab)
    url = urllib.parse.urlparse(streams.url)
    serving = lambda: streams.ask("SLOTS")[0][2][1]

    def connect(port: int) -> Link:
        link = Link((url.hostname, port), url.password, 20)
        assert link.call("CLIENT", "NO-TIMEOUT", "OFF") == "OK"
        assert "--control" not in sys.argv or link.call("CLIENT", "SETINFO", "LIB-NAME", "redis-rs") == "OK"
        return link

    port, pid = serving(), streams.pid(streams.host)
    link = connect(port)
    assert link.call("SET", "key", 0) == "OK"
    os.kill(pid, signal.SIGSTOP)
    frozen_at, threads = time.monotonic(), list(pathlib.Path(f"/proc/{pid}/task").glob("*/status"))
    # On a busy machine, a thread can serve a request before the signal stops it.
    assert lab.until(lambda: all("(stopped)" in it.read_text() for it in threads), 5, 0.01)
    link.send([("SET", "key", 1)])
    assert lab.until(lambda: serving() != port, 30)
    assert lab.until(lambda: connect(serving()).call("SET", "key", 2) == "OK", 20)
    os.kill(pid, signal.SIGCONT)
    frozen_for, reply = time.monotonic() - frozen_at, link.read()
    [value] = Client(streams.url).insist([("GET", "key")], time.monotonic() + 20)
    lab.figure = f"after a freeze of {frozen_for:.1f} s the key is {value}, and the earlier write got {reply}"
    lab.expect(value == b"2", "the key has its later value")
