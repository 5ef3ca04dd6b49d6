#!/usr/bin/env python3
"""A request may read 1 GiB of values (docs/clients.md, Limits), and a member needs `cacheSize` plus 256 MiB (docs/deploy.md).

One transaction asks with `GETRANGE` for the first byte of each of 700 values of 1 MiB that are in tables. With --control it names 20.
"""

from harness import *

KEYS = [f"{{a}}{n}" for n in range(700)]

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1, config={"cacheSize": "64MiB"})
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    link, value = Link((url.hostname, url.port), url.password, 60), os.urandom(MIB)
    assert link.call("AUTH", "proxy", url.password) == "OK"
    for at in range(0, len(KEYS), 2):
        assert link.call("MSET", *[word for key in KEYS[at : at + 2] for word in (key, value)]) == "OK"
    time.sleep(3)
    keys = KEYS[:20] if "--control" in sys.argv else KEYS
    link.send([("MULTI",), *[("GETRANGE", key, 0, 0) for key in keys], ("EXEC",)])
    reply = [link.read() for _ in range(len(keys) + 2)][-1]
    lab.expect(reply == [value[:1]] * len(keys), "the transaction is answered")
    peak = lambda pid: int(pathlib.Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    highest = max(peak(pod["pid"]) for pod in lab.get("pods").values() if pod["address"])
    lab.figure = f"a member took {highest} MiB, and the reply was {str(reply)[:30]}"
    lab.expect(highest <= 320, "no member passes 320 MiB")
