#!/usr/bin/env python3
"""A write that got `UNCERTAIN` never takes effect after one that was sent later (docs/guarantees.md).

A gateway's large packets to one member are lost for half a second, in which a watcher's connection is reset behind its `EXEC`. It sends
that again, as ioredis would, and gets `UNCERTAIN`. Its next write, to another member, gets `OK`. With --control there is no reset.
"""

from harness import *
from links import FAR, FarHost
from watchers import end


def connect(address):
    link = Link(address, seed.password, 20)
    assert link.call("AUTH", "proxy", seed.password) == link.call("CLIENT", "SETINFO", "LIB-NAME", "ioredis") == "OK"
    return link


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


with Lab() as lab:
    far = FarHost(lab)
    seed, late = Client(far.gateway.geturl()), 0
    other = connect(Client(lab.url).seed)
    for n in range(5):
        shards = lab.json("shards", "db")
        keys = [f"key:{n}:{m}" for m in range(50)]
        led = {it["primary"]: key for key in keys for it in shards if it["slots"][0] <= slot(key) <= it["slots"][1]}
        first = led.pop(next(name for name, pod in lab.get("pods").items() if pod["address"] == far.member))
        second = led.popitem()[1]
        link, transaction = connect(seed.seed), [("MULTI",), ("SET", first, "new" * 400), ("EXEC",)]
        assert link.call("SET", first, "old") == link.call("SET", second, "old") == link.call("WATCH", first) == "OK"
        rule = f"ip saddr {FAR} tcp dport {far.member.split(':')[1]} meta length > 1000 drop"
        nft(f"table ip cut {{\n chain c {{ type filter hook input priority 0; {rule}; }}\n}}\n")
        (mend := threading.Timer(0.5, nft, ["delete table ip cut\n"])).start()
        link.send(transaction)
        if "--control" not in sys.argv:
            time.sleep(0.05)
            end(link, by_reset=True)
            time.sleep(0.05)
            (link := connect(seed.seed)).send(transaction)
        reply = [link.read() for _ in transaction][-1]
        assert link.call("SET", second, "new") == "OK"
        before = other.call("GET", first)[:3]
        mend.join()
        time.sleep(2)
        after = other.call("GET", first)[:3]
        lab.say(f"after the later write's OK the key was {before}, and then {after}. Its transaction got {reply}")
        late += before != after
    lab.figure = f"{late} of 5 transactions took effect after their client's next write"
    lab.expect(not late, "no write lands after a later one")
