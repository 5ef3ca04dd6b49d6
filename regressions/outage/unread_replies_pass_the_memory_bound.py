#!/usr/bin/env python3
"""A gateway keeps to its 512 MiB, however many event loops and members its clients' replies pass through (docs/deploy.md).

96 connections of a library that has written, and that is therefore never closed, each ask for values of 8 MB and read nothing.
KINDS names the commands, which each get a gateway. Afterwards each reply is whole or an error, and a refused GETDEL has left its value.
With --control there are 8 connections.
"""

import re

from harness import *

CONNECTIONS, SIZE = 8 if "--control" in sys.argv else 96, 8_000_000
ASKS = {
    "GET": lambda key: [("GET", key)] * 3,
    "MGET": lambda key: [("MGET", *[key] * 7)],
    "GETDEL": lambda key: [("GETDEL", key)],
}


def gateways():
    listeners = subprocess.run(["ss", "-ltnpH"], capture_output=True, text=True).stdout
    urls = map(urllib.parse.urlparse, lab.json("endpoint", "db", "--all")["urls"])
    found = {re.search(rf":{url.port} .*pid=(\d+)", listeners)[1]: url for url in urls}
    return [
        (pid, url) for pid, url in found.items() if "\0gateway\0" in pathlib.Path(f"/proc/{pid}/cmdline").read_text()
    ]


def mib(pid, field):
    return int(re.search(rf"{field}:\s*(\d+)", pathlib.Path(f"/proc/{pid}/status").read_text())[1]) >> 10


def connect(url):
    link = Link((url.hostname, url.port), url.password, 60)
    link.send([("AUTH", "proxy", url.password), ("CLIENT", "SETINFO", "LIB-NAME", "a-library"), ("SET", "k", 1)])
    assert [link.read() for _ in range(3)] == ["OK"] * 3
    return link


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=9, coordinators=3)
    keys, value, figures = [f"big:{n}" for n in range(CONNECTIONS)], bytes(SIZE - 1) + b"x", []
    other = connect(gateways()[0][1])
    for key in keys:
        assert other.call("SETRANGE", key, SIZE - 1, "x") == SIZE
    for kind, (pid, url) in zip(os.environ.get("KINDS", ",".join(ASKS)).split(","), gateways()):
        links = [connect(url) for _ in keys]
        before = mib(pid, "VmHWM")
        for key, link in zip(keys, links):
            link.send(ASKS[kind](key))
        time.sleep(10)
        lab.expect(connect(url).call("GET", "k") == b"1", "another client is served")
        lab.say(f"{kind}: {mib(pid, 'VmRSS') - before} MiB more now, and {mib(pid, 'VmHWM') - before} at most")
        got = []
        for key, link in zip(keys, links):
            for _ in ASKS[kind](key):
                reply = link.read()
                got.append("whole" if reply in (value, [value] * 7) else str(reply)[:70])
            is_certain = kind == "GETDEL" and "may or may not" not in got[-1]
            if is_certain and (left := other.call("STRLEN", key)) != (0 if reply == value else SIZE):
                got.append(f"{left} bytes left after {got[-1]}")
        grew = mib(pid, "VmHWM") - before
        is_right = all(it.startswith(("whole", "UNCERTAIN")) for it in got)
        lab.expect("whole" in got and is_right, f"the replies are {collections.Counter(got)}")
        lab.expect(grew <= 512, f"{kind} takes 512 MiB at most")
        figures.append(f"{kind} {grew} MiB")
    lab.figure = ", ".join(figures)
