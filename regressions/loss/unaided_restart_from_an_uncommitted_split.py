#!/usr/bin/env python3
"""Only one disk is old. The coordinators' leader B is cut off just as it logs a split, which is never committed. The other two, A and C,
replace it in the unsplit shard, which takes writes. Then A and C lose power. A comes back on a snapshot, C is late, and the cut heals.

Every acknowledged write must read back. With --control nobody asks for a split. With --forget a person gives C up.
Needs strace, to stall two syncs.
"""

from harness import *
from outages import expect_wait, forget_awaited


def log_thread(pid):
    return next(
        it.name for it in pathlib.Path(f"/proc/{pid}/task").iterdir() if "coordinator-log" in (it / "comm").read_text()
    )


with Lab() as lab:
    lab.env["EBB_OPERATOR_TIMEOUT"] = "30s"
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    spec = {"coordinators": 3, "shards": 1}
    # So the coordinators are the shard's replicas.
    lab.create(members=3, zones=dict.fromkeys("abc", 1), **spec)
    spec |= {"members": 5, "zones": dict.fromkeys("abcde", 1)}
    lab.create(**spec)
    lab.url, status = lab.json("endpoint", "db")["url"], lab.status()
    b = status["coordinatorHealth"]["leader"]
    a, c = (name for name in status["coordinators"] if name != b)
    replicas = lambda: [[replica["member"] for replica in shard["replicas"]] for shard in lab.json("shards", "db")]
    assert set(replicas()[0]) == {a, b, c}
    keys = [f"key:{n}" for n in range(100)]
    put = lambda value: set(Client(lab.url, 10).insist([("SET", key, value) for key in keys], time.monotonic() + 10))
    assert put("old") == {"OK"}
    # The operator treats younger members apart.
    time.sleep(31)
    load = Writer(lab.url, "load")

    # The next steps only aim the cut. First the operator takes the request up, and is paused before it can split.
    lab.ebb("chaos", "down", c)
    if "--control" not in sys.argv:
        lab.ebb("apply", "-f", "-", stdin=lab.spec(**spec | {"shards": 2}))
    time.sleep(2)
    lab.ebb("chaos", "freeze", "operator")
    lab.ebb("chaos", "revive", c)
    assert lab.until(lambda: set(replicas()[0]) == {a, b, c}, 10)
    time.sleep(2)
    lab.ebb("chaos", "snapshot", a)
    pods = lab.get("pods")
    # Then the followers' logs stall until the leader has three commands in flight, so that the split waits its turn.
    strace = ["strace", "-qq", "-o/dev/null", "-etrace=fdatasync", "-einject=fdatasync:delay_enter=30s", "-p"]
    lab.children += (stalls := [subprocess.Popen([*strace, log_thread(pods[name]["pid"])]) for name in (a, c)])
    time.sleep(4.5)
    lab.ebb("chaos", "thaw", "operator")
    time.sleep(2.5)
    lab.ebb("chaos", "freeze", "operator")
    lab.ebb("chaos", "partition", b, "--one-way", "--from", f"{a},{c}")
    time.sleep(0.25)
    [stall.kill() for stall in stalls]
    time.sleep(0.05)
    lab.ebb("chaos", "partition", b)

    time.sleep(1)
    assert put("new") == {"OK"}
    load.stop.set()
    lab.say(f"A is {a}, B {b} and C {c}; the writes were acknowledged by {replicas()}")
    lab.ebb("chaos", "down", pods[a]["host"], pods[c]["host"])
    lab.ebb("chaos", "restore", a)
    lab.ebb("chaos", "drop-marks", a, c)
    lab.ebb("chaos", "kill", "operator", check=False)
    time.sleep(3)
    # `ebb chaos heal` would start C too.
    for cuts in lab.home.rglob("*.cuts"):
        cuts.unlink()
    lab.ebb("chaos", "revive", pods[a]["host"])
    time.sleep(3)
    forgets = "--forget" in sys.argv
    (forget_awaited if forgets else expect_wait)(lab, pods[c]["host"])
    serves = lab.until(lambda: (shards := lab.status()["shards"]) and 0 < shards["total"] == shards["writable"], 40, 1)
    lab.expect(bool(serves) == forgets, "the shards go on without C if it is forgotten, and only then")
    lab.show()
    lab.ebb("chaos", "heal")
    lab.ebb("wait", "db", "--timeout", "20s", check=False)
    lab.show()
    seen = Client(lab.url, 3).insist([("GET", key) for key in keys], time.monotonic() + 5)
    lab.figure = f"{seen.count(b'old')} of {len(keys)} acknowledged writes are lost, and {seen.count(b'new')} read back; the state is {lab.status()['state']}"
    lab.expect(b"old" not in seen, "no acknowledged write is lost")
    lab.expect(set(seen) == {b"new"}, "with every machine back, every key reads back")
