#!/usr/bin/env python3
"""An `EXEC` whose watch was lost aborts or is refused (docs/clients.md, Watch).

Two of three gateways are frozen, so a watch can't be noted. A client sends `WATCH` and its transaction in one pipeline, and gets
only the `OK` of `WATCH` before its gateway dies. The frozen two restart. Another client writes the key, and the first then resends
what has no reply, as ioredis would.

The other client's acknowledged write must stand. With --control the two aren't frozen, and so have the note.
"""

import re

from harness import *
from own_gateways import small_cluster
from watchers import end


def connect(host: str) -> Link:
    link = Link(("127.0.0.1", ports[host]), password, 10)
    link.call("AUTH", "proxy", password)
    link.call("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
    return link


def set_balance(link: Link, balance: int) -> object:
    link.send([("MULTI",), ("SET", "balance", balance), ("EXEC",)])
    return [link.read() for _ in range(3)][-1]


with Lab() as lab:
    small_cluster(lab)
    time.sleep(4)
    served = lab.home.glob("hosts/*/gateway/served.json")
    ports = {path.parts[-3]: json.loads(path.read_text())["clusters"]["db"]["port"] for path in served}
    pid = int(re.findall(r"pid=(\d+)", subprocess.getoutput(f"ss -Hltnp sport = {ports['a-1']}"))[0])
    password = Client(lab.url).password
    watcher = connect("a-1")
    assert set_balance(watcher, 100) == ["OK"]
    if "--control" not in sys.argv:
        lab.ebb("chaos", "freeze", "b-1/gateway", "c-1/gateway")
    watcher.send([("WATCH", "balance"), ("MULTI",), ("SET", "balance", 90), ("EXEC",)])
    watched = watcher.read()
    os.kill(pid, signal.SIGSTOP)
    end(watcher, by_reset=True)
    lab.ebb("chaos", "kill", "b-1/gateway", "c-1/gateway")
    time.sleep(8)
    assert connect("b-1").call("SET", "balance", 150) == "OK"
    reply = set_balance(connect("c-1"), 90) if watched == "OK" else "no resend"
    balance = connect("c-1").call("GET", "balance")
    os.kill(pid, signal.SIGKILL)
    lab.figure = f"the balance is {balance}. WATCH got {watched}, and the resend {reply}"
    lab.expect(balance == b"150", "the other client's write stands")
