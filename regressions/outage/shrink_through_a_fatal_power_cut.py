#!/usr/bin/env python3
"""A cluster with three coordinators shrinks by two fifths under checked load. The power fails everywhere midway, and the machine of the
coordinators' leader never boots again.

The shrink must end after one `ebb forget`, and nothing lost. `--members N` sets the size, which is 15. With `--five` there are five
coordinators. With `--late` the machine boots once its shards have gone on, and with `--returns` in place of the command. With `--control` no host reboots.
"""

from backups import *
from outages import expect_wait, forget_awaited

size = int(sys.argv[sys.argv.index("--members") + 1]) if "--members" in sys.argv else 15
with Lab() as lab:
    signal.alarm(150 + size)
    spec = {"members": size, "coordinators": 5 if "--five" in sys.argv else 3, "replaceAfter": "30s"}
    hosts = ",".join(f"{zone}={size // 5}" for zone in "abcde")
    lab.start("--hosts", hosts, mib=2 * size, shards=8 * size, drainRate="1MiB", **spec)
    dead = lab.members()[lab.status()["coordinatorHealth"]["leader"]]["host"]
    hosts = list(lab.get("hosts"))
    lab.scale(size * 3 // 5)
    time.sleep(1.5)
    assert not lab.status()["converged"]
    lab.ebb("chaos", "down", *hosts)
    lab.ebb("chaos", "kill", "all")
    if "--control" not in sys.argv:
        drop_marks(lab.root)
    cut = time.monotonic()
    lab.ebb("up", check=False)
    lab.ebb("chaos", "revive", *(host for host in hosts if host != dead))
    takes_writes = lambda: (lab.status()["shards"] or {}).get("writable") == 8 * size
    time.sleep(2)
    began = time.monotonic()
    if "--returns" in sys.argv:
        expect_wait(lab, dead)
        lab.ebb("chaos", "revive", dead)
    elif "--control" not in sys.argv:
        forget_awaited(lab, dead)
    lab.expect(lab.until(takes_writes, began + 60 - time.monotonic(), 0.5), "every shard takes writes within 60 s")
    served = time.monotonic() - cut
    assert not lab.get("hosts").get(dead, {}).get("ready") or {"--control", "--returns"} & set(sys.argv)
    if "--late" in sys.argv:
        lab.ebb("chaos", "revive", dead)
    lab.converges(60 + size // 2, size * 3 // 5)
    if "--late" in sys.argv:
        is_kept = lambda: any(lab.home.glob(f"hosts/{dead}/volumes/**/set-aside/*"))
        lab.expect(lab.until(is_kept, 20), "what it held is set aside")
    lab.say(f"set aside: {[str(it.relative_to(lab.home)) for it in lab.home.glob('hosts/*/volumes/**/set-aside')]}")
    lab.figure = (
        f"all shards took writes after {served:.0f} s, and the shrink ended after {time.monotonic() - cut:.0f} s"
    )
