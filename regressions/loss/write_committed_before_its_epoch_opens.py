#!/usr/bin/env python3
"""A handover fails half way, the old primary goes on, and then it crashes too. No disk is lost.

A leaver A leads a shard with B and C. Its replacement P is to take over, and can't reach A. P seals B and C, logs the
first entry of its epoch, and crashes. A goes straight on into the next epoch, with some writes that were open,
and crashes as soon as it has acknowledged the first of them. B, C and P then go on without it.

Every write that was acknowledged must be there afterwards. The faults have to fall within about 100 ms, so the story is
played up to four times. With --control, P can reach A, and all the other faults are the same.
"""

from harness import *

CONTROL = "--control" in sys.argv
LARGE = b"n" * (8 * MIB)


def play(lab):
    """Returns whether an acknowledged write is gone."""
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=5, zones={"a": 1, "b": 2, "c": 2}, coordinators=3, shards=2)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(4)
    voters = set(lab.status()["coordinators"])
    holders = lambda shard: [r["member"] for r in sorted(shard["replicas"], key=lambda r: r["zone"])]
    shard = next(it for it in lab.json("shards", "db") if not voters.issuperset(holders(it)[1:]))
    primary = lambda: next(it["primary"] for it in lab.json("shards", "db") if it["id"] == shard["id"])
    host = lambda member: lab.members()[member]["host"]
    a, b, c = holders(shard)

    # Maintenance only sets the stage: it makes A the primary, and holds the handover until P's copy is in.
    lab.ebb("maintenance", host(b), host(c), "--for", "10m", "--force")
    assert lab.until(lambda: primary() == a, 10)
    lab.ebb("scale", "db", "--drain-rate", "64KiB")
    p = lab.json("replace", "db", a)["clusters"][0]["joining"][0]["member"]
    lab.until(lambda: (lab.status()["drain"] or {}).get("bytesMoved"), 10)
    lab.ebb("maintenance", (host_of_p := host(p)), "--for", "10m", "--force")
    time.sleep(0.5)
    lab.ebb("scale", "db", "--drain-rate", "auto")
    time.sleep(3)

    tag = next(str(n) for n in range(99999) if shard["slots"][0] <= slot(str(n)) <= shard["slots"][1])
    client = Client(lab.url)
    key, large = f"{{{tag}}}key", f"{{{tag}}}large"
    link = Link(client.seed, client.password, 40)
    assert {
        link.call("AUTH", "proxy", client.password),
        link.call("SET", large, LARGE),
        link.call("SET", key, "old"),
    } == {"OK"}
    link = Link(client.seed, client.password, 40)
    link.call("AUTH", "proxy", client.password)
    time.sleep(1)
    pids = {name: pod["pid"] for name, pod in lab.get("pods").items()}
    volume = next(it["path"] for it in lab.get("volumes").values() if it["member"] == p)
    files = lambda: (file for file in pathlib.Path(volume, "data").iterdir() if not file.name.startswith("stamp"))
    written = lambda: {file.name: file.stat().st_mtime_ns for file in files()}

    if not CONTROL:
        lab.ebb("chaos", "partition", p, "--from", a)
    lab.ebb("chaos", "slow", p, "--link", "300ms")
    lab.ebb("chaos", "slow", a, "--link", "50ms")
    time.sleep(0.3)
    before = written()
    lab.ebb("maintenance", host_of_p, "--for", "0s")
    lab.until(lambda: written() != before, 5, 0.002)  # P has logged the first entry of its epoch.
    time.sleep(0.02)
    # Each large reply is logged in a receipt, which is the quickest way to give A more log than it sends in one go.
    link.send([("SET", key, "new")] + [("SET", large, "", "NX", "GET")] * 6)
    time.sleep(0.1)
    os.kill(pids[p], signal.SIGKILL)  # Its agent starts it again at once.
    lab.ebb("chaos", "slow", p, "--link", "1ms")
    reply = link.read()
    os.kill(pids[a], signal.SIGSTOP)
    lab.ebb("chaos", "down", a)
    time.sleep(3)

    lab.ebb("chaos", "heal")
    lab.ebb("maintenance", host(b), host(c), "--for", "0s")
    lab.ebb("wait", "db", "--timeout", "30s")
    seen = client.insist([("GET", key)], time.monotonic() + 10)[0]
    assert not isinstance(seen, Refusal), seen
    lab.say(f"SET key new was answered {reply}, GET key is answered {seen}, and safety is {lab.status()['safety']}")
    return reply == "OK" and seen != b"new"


signal.signal(signal.SIGTERM, signal.default_int_handler)
began = time.monotonic()
for attempt in range(1, 5):
    lab = Lab()
    try:
        lost = play(lab)
    finally:
        lab.ebb("chaos", "heal", check=False)
        lab.clean()
    if lost:
        sys.exit(f"FAIL: in attempt {attempt}, a SET was answered OK, and its key has the older value")
    if time.monotonic() > began + 100:
        break
print("PASS: every acknowledged write reads back")
