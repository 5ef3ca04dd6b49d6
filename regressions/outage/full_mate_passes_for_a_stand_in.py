#!/usr/bin/env python3
"""Three zones have two members each. In zone c one member's disk is full, and then the other's packets are held for 450 ms.

Nobody can stand in, so the slow member must be waited for (docs/health.md): writes are slow, but none stalls for 20 s.
With `--control` the disk isn't filled.
"""

from harness import *

own_mounts()
with Lab() as lab:
    lab.disk("c-1", 600)
    lab.disk("c-2", 600)
    lab.start("--hosts", "a=2,b=2,c=2", mib=1, shards=16, members=6, coordinators=3)
    lab.writers += [Writer(lab.url, f"x{number}") for number in range(8)]
    for writer in lab.writers:
        writer.client.timeout, writer.client.links = 30, {}
    seats, members = lab.status()["coordinators"], lab.members()
    mate, slow = sorted((name for name, it in members.items() if it["zone"] == "c"), key=lambda name: name in seats)
    if "--control" not in sys.argv:
        volumes = lab.home / "hosts" / members[mate]["host"] / "volumes"
        with (volumes / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(volumes).free - 3 * MIB)
        lab.expect(lab.until(lambda: "others stand in" in lab.complaints(), 20), "the full member is left out")
    time.sleep(5)
    lab.ebb("chaos", "slow", slow, "--link", "450ms")
    writable = []
    for _ in range(8):
        time.sleep(5)
        writable.append(lab.status()["shards"]["writable"])
    lab.show()
    lab.ebb("chaos", "heal")
    time.sleep(2)
    stall = max(writer.stall for writer in lab.writers)
    lab.expect(stall < 20, "no write stalls for 20 s")
    lab.figure = f"the longest stall was {stall:.1f} s, and of 16 shards {writable} took writes"
