#!/usr/bin/env python3
"""Three machines lose power. One is late and is forgotten, but then returns and serves again. In a second power cut the other two
boot from snapshots that lack the last moment's writes, and it is late again.

The first `ebb forget` must not count: no read may be stale, and every write must read back once the machine is up.
With --forget a person gives it up again, which must count. With --control it boots with the rest.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=4)
    lab.url, members, hosts = lab.json("endpoint", "db")["url"], lab.members(), list(lab.get("hosts"))
    others = [name for name, member in members.items() if member["host"] != "a-1"]
    keys = [f"key:{n}" for n in range(60)]
    run = lambda commands, seconds: Client(lab.url, 3).insist(commands, time.monotonic() + seconds)
    put = lambda value: set(run([("SET", key, value) for key in keys], 30)) == {"OK"}
    get = lambda seconds: collections.Counter(run([("GET", key) for key in keys], seconds))

    def forget():
        lab.expect(lab.until(lambda: "`ebb forget a-1`" in lab.complaints(), 30), "status gives the command")
        assert lab.until(lambda: not lab.get("hosts").get("a-1", {}).get("ready"), 20)
        lab.say(lab.ebb("forget", "a-1").stderr)

    assert put("first")
    lab.ebb("chaos", "down", *hosts)
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "revive", "b-1", "c-1")
    forget()
    assert set(get(30)) == {b"first"}
    lab.ebb("chaos", "revive", "a-1")
    assert put("old")
    time.sleep(3)

    pods = lab.get("pods")
    lab.ebb("chaos", "snapshot", *others)
    assert put("new")
    for name in members:
        os.kill(pods[name]["pid"], signal.SIGSTOP)
    lab.ebb("chaos", "down", *hosts)
    lab.ebb("chaos", "restore", *others)
    lab.ebb("chaos", "drop-marks", *members)
    lab.ebb("chaos", "revive", *(hosts if "--control" in sys.argv else ["b-1", "c-1"]))
    stale = get(30)[b"old"]
    lab.figure = f"{stale} of {len(keys)} reads were stale"
    lab.expect(not stale, "no read is stale while the machine is late")
    if "--forget" in sys.argv:
        forget()
        lab.expect(not any(isinstance(value, Refusal) for value in get(20)), "the shards go on")
    elif "--control" not in sys.argv:
        lab.expect("`ebb forget a-1`" in lab.complaints(), "status asks for a new command")
        lab.ebb("chaos", "revive", "a-1")
    if "--forget" not in sys.argv:
        lab.expect(set(get(20)) == {b"new"}, "every acknowledged write reads back")
