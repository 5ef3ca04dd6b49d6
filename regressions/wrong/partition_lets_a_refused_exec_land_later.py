#!/usr/bin/env python3
"""A transaction that got `UNCERTAIN` never takes effect after a write that was sent later (docs/guarantees.md).

A watcher's gateway is cut off just before its `EXEC`. The watcher gives that connection up, and resends the transaction at another
gateway, as ioredis would. That is refused, and its next write, to another key, gets `OK`. The partition then heals.

The first connection stays open, unless CLOSE is set. With --control it is reset, so that its kernel drops the first try.
"""

# Expected to fail: a gateway that is silent counts as having lost its watches, but keeps them.
from harness import *
from links import FAR, FarHost, run
from watchers import end


def connect(address: tuple[str, int]) -> Link:
    link = Link(address, seed.password, 20)
    assert link.call("AUTH", "proxy", seed.password) == link.call("CLIENT", "SETINFO", "LIB-NAME", "ioredis") == "OK"
    return link


with Lab() as lab:
    far = FarHost(lab)
    seed = Client(far.gateway.geturl())
    near = Client(next(url for url in lab.json("endpoint", "db", "--all")["urls"][::-1] if FAR not in url)).seed
    shards, keys = lab.json("shards", "db"), [f"key:{n}" for n in range(50)]
    led = {it["primary"]: key for key in keys for it in shards if it["slots"][0] <= slot(key) <= it["slots"][1]}
    key = next(key for member, key in led.items() if lab.get("pods")[member]["host"] != "e-1")
    first, other, transaction = connect(seed.seed), connect(near), [("MULTI",), ("SET", key, "new"), ("EXEC",)]
    assert first.call("SET", key, "old") == first.call("WATCH", key) == "OK"
    ports = f"tcp dport {far.gateway_ports}" if "ONLY_THE_GATEWAY" in os.environ else ""
    rule = f"type filter hook input priority 0; ip saddr != 127.0.0.1 {ports} drop;"
    run(f"{far.inside} nft -f -", input=f"table ip cut {{\n chain c {{ {rule} }}\n}}\n")
    first.send(transaction)
    if "--control" in sys.argv or "CLOSE" in os.environ:
        end(first, by_reset="--control" in sys.argv)
    (second := connect(near)).send(transaction)
    reply = [second.read() for _ in transaction][-1]
    assert lab.until(lambda: second.call("SET", "later", "new") == "OK", 20)
    before = other.call("GET", key)
    lab.say("the partition heals")
    run(f"{far.inside} nft delete table ip cut")
    lab.until(lambda: other.call("GET", key) == b"new", 20)
    after = other.call("GET", key)
    lab.figure = f"after the later write the key was {before}, and then {after}. The resend got {reply}"
    lab.expect(before == after, "no write lands after a later one")
