#!/usr/bin/env python3
"""Six members are replaced. The new ones' hosts are then switched off, the coordinators lose their logs, and the orchestrator's store
goes back to a copy from before the replacement. A person runs `ebb recover`, and later the hosts return.

The command must be refused until those members are given up, and their copies must not be deleted. With `--control` the store is lost
instead of old.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=5,b=5,c=5")
    lab.create(members=9, coordinators=3, shards=32)
    store, voters = lab.home / "orchestrator" / "store.redb", lab.status()["coordinators"]
    lab.ebb("chaos", "freeze", "orchestrator")
    shutil.copy(store, lab.root / "backup.redb")
    lab.ebb("chaos", "thaw", "orchestrator")
    first = lab.get("volumes")
    lab.ebb("replace", "db", *(set(first) - set(voters)))
    assert lab.converges(20, 9)
    lab.url, volumes = lab.json("endpoint", "db")["url"], lab.get("volumes")
    values = {f"k{n}": os.urandom(32).hex().encode() for n in range(300)}
    assert set(Client(lab.url).insist([("SET", *it) for it in values.items()], time.monotonic() + 10)) == {"OK"}
    away = [volume["host"] for name, volume in volumes.items() if name not in first]
    assert not set(away) & {volume["host"] for volume in first.values()}
    lab.ebb("chaos", "kill", "orchestrator")
    lab.ebb("chaos", "down", *away, *voters)
    for member in voters:
        shutil.rmtree(volumes[member]["path"] + "/coordinator")
    store.unlink() if control else shutil.copy(lab.root / "backup.redb", store)
    lab.ebb("chaos", "revive", *voters)
    lab.ebb("up")
    time.sleep(8)
    words = ["recover", "db", "--accept-data-loss", "db"]
    done = lab.ebb(*words, check=False)
    lab.say(done.stderr + "\n".join(done.stdout.splitlines()[-3:]))
    lab.expect(done.returncode == 3, "the command is refused while members are away")
    if done.returncode:
        lab.ebb(*words, "--give-up", "unknown", "--switched-off")
    lab.ebb("chaos", "heal")
    time.sleep(10)
    lab.ebb("wait", "db", "--timeout", "20s", check=False)
    disks = b"".join(f.read_bytes() for f in lab.home.glob("hosts/*/volumes/**/*") if f.is_file())
    gone = sum(value not in disks for value in values.values())
    lab.expect(not gone, "every acknowledged value is still on some disk")
    lab.figure = f"recover exited {done.returncode}; {gone} of {len(values)} values are on no disk"
