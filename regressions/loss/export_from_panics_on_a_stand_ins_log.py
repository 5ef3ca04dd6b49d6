#!/usr/bin/env python3
"""`ebb export --from` must read what `ebb recover` has set aside (docs/runbook.md, Files set aside).

One replica's machine dies, and a stand-in takes its place. Clients write. The two other replicas lose their disks, so `ebb recover`
starts the shard empty, and sets the stand-in's log aside. That log is the only copy of those acknowledged writes.

--control waits until a third member has been given the shard's files, and exports that one's folder instead.
"""

from harness import *

is_control = "--control" in sys.argv
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, coordinators=5, coordinatorZones=5, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    folders = {name: pathlib.Path(volume["path"]) for name, volume in lab.get("volumes").items()}
    replicas = lambda: {it["member"]: it["full"] for it in lab.json("shards", "db")[0]["replicas"]}
    lab.fill(4)
    dead, *others = replicas()
    assert lab.until(lambda: all(list(folders[it].glob("data/*.table")) for it in [dead, *others]), 70), "no flush came"
    time.sleep(1)
    lab.ebb("chaos", "down", dead)
    assert lab.fill(1 / 8, prefix="late") == 0
    late = [key for key in lab.filled if key.startswith("late")]
    (stand_in,) = set(replicas()) - set(others)
    if is_control:
        (filled,) = lab.until(lambda: [it for it, full in replicas().items() if full and it not in others], 60, 0.5)
        lab.ebb("down")
        sources = [folders[filled] / "data"]
    else:
        assert not replicas()[stand_in], "it was filled too soon"
        lab.ebb("chaos", "down", *others)
        for name in [dead, *others]:
            shutil.rmtree(folders[name] / "data")
        lab.ebb("chaos", "revive", dead, *others)
        time.sleep(8)
        lab.say(lab.recovery().stdout)
        lab.ebb("wait", "db", "--timeout", "30s")
        sources = lab.until(lambda: list(folders[stand_in].glob("set-aside/log-of-*[0-9]")), 10)
        assert sources, "nothing was set aside"
    done = subprocess.run([EBB, "--home", lab.home, "export", "--from", sources[0]], capture_output=True)
    lab.say(f"ebb export --from {sources[0].name}: exit {done.returncode}: {done.stderr.decode()[:400]}")
    found = sum(value_of(key, 8192) in done.stdout for key in late)
    lab.figure = f"exit {done.returncode}, with {found} of {len(late)} acknowledged writes"
    lab.expect(found == len(late), "the export has every write that the stand-in acknowledged")
