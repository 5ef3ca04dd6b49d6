#!/usr/bin/env python3
"""One host is away for maintenance, and stand-ins log 400 MiB of overwrites for it. Then two other zones lose their disks.

The host returns with its files, so the shards are rebuilt from those and the stand-ins' logs. Each host has a disk of
640 MiB, and the cluster holds 30 MiB of keys. The shards must serve again, with members inside their 320 MiB, and `status`
must not send anyone to `ebb recover`.

With --control the stand-ins log only 20 MiB, and the same disks are lost. With --keep-disks the two zones only crash.
--roomy gives the disks no limit. The bug takes about 7 GiB of memory.
"""

from harness import *

own_mounts()
LOGGED, SIZE = 20 if "--control" in sys.argv else 400, 256 << 10


def peak_mib(pid):
    try:
        return int(open(f"/proc/{pid}/status").read().split("VmHWM:")[1].split()[0]) >> 10
    except (OSError, IndexError):
        return 0


with Lab() as lab:
    signal.alarm(240)
    lab.home.mkdir(mode=0o700)
    for zone in "abcde" * ("--roomy" not in sys.argv):
        lab.disk(f"{zone}-1", 640)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=60)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(8)
    zones_of = lambda shard: tuple(sorted(replica["zone"] for replica in shard["replicas"]))
    shards = lab.json("shards", "db")
    (*lost, away), _ = collections.Counter(map(zones_of, shards)).most_common(1)[0]
    shards = [shard for shard in shards if zones_of(shard) == (*lost, away)]
    tags = [next(n for n in range(99999) if it["slots"][0] <= slot(str(n)) <= it["slots"][1]) for it in shards]

    lab.ebb("maintenance", f"{away}-1", "--for", "5m")
    lab.ebb("chaos", "down", away)
    time.sleep(1)
    client = Client(lab.url, 20)
    for first in range(0, LOGGED * MIB // SIZE, 8):
        keys = [f"{{{tags[n % len(tags)]}}}{n // len(tags) % 4}" for n in range(first, first + 8)]
        replies = client.insist([("SET", key, value_of(key, SIZE)) for key in keys], time.monotonic() + 20)
        assert set(replies) == {"OK"}, replies
        lab.filled.update((key, SIZE) for key in keys)
        time.sleep(0.02)
    lab.say(f"{LOGGED} MiB of overwrites acknowledged on {len(shards)} shards while zone {away} is away")
    lab.ebb("chaos", "down", *lost)
    if "--keep-disks" not in sys.argv:
        lab.ebb("chaos", "wipe", *lost)
    lab.ebb("chaos", "heal")
    lab.ebb("maintenance", f"{away}-1", "--for", "0s")

    began, most, advice = time.monotonic(), 0, None
    while time.monotonic() < began + 75:
        status = lab.status()
        most = max([most] + [peak_mib(pod["pid"]) for pod in lab.get("pods").values() if pod["pid"]])
        advice = advice or next((it for it in status["waitingOn"] if "has a copy to wait for" in it), None)
        if status["converged"]:
            break
        time.sleep(0.5)
    lab.figure = f"{status['shards']['writable']} of 60 shards take writes after {time.monotonic() - began:.0f} s, a member took {most} MiB"
    if not lab.expect(status["converged"], "the shards are rebuilt within 75 s"):
        lab.show()
        print(
            subprocess.run(
                f"df -h {lab.home}/hosts/*/volumes; tail -qn2 {lab.home}/hosts/*/pods/db-*/log",
                shell=True,
                capture_output=True,
                text=True,
            ).stdout
        )
    lab.expect(most <= 320, f"members stay within 320 MiB ({most})")
    lab.expect(not advice, f"status doesn't say that the copies are gone ({advice})")
    lab.writers.append(Writer(lab.url, "w"))
    time.sleep(1)
