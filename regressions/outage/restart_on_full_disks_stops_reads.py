#!/usr/bin/env python3
"""Members that restart on full disks serve reads (CHANGELOG.md).

Three members have 2,048 shards. Other files fill their disks, and each in turn is down for 4 s, three times over.
With --control the disks have room.
"""

from harness import *

members = int(os.environ.get("MEMBERS", "3"))
own_mounts()
with Lab() as lab:
    hosts = ["a-1", "b-1", "c-1"]
    for host in hosts:
        lab.disk(host, 70 + 60 * members)
    lab.start("--hosts", "a=1,b=1,c=1", mib=5, members=members, coordinators=3, shards=2048)
    junk = [lab.home / "hosts" / host / "volumes" / "junk" for host in hosts if "--control" not in sys.argv]

    def fill():
        for path in junk:
            with path.open("ab") as file:
                subprocess.run(["cat", "/dev/zero"], stdout=file, stderr=subprocess.DEVNULL)

    def count_unread():
        seen = Client(lab.url).insist([("GET", key) for key in lab.filled], time.monotonic() + 30)
        return sum(got != value_of(key, 8192) for key, got in zip(lab.filled, seen))

    fill()
    time.sleep(5)
    fill()
    assert not count_unread()
    signal.alarm(280)
    for member in [*lab.members()][:3] * 3:
        lab.ebb("chaos", "down", member)
        fill()
        time.sleep(4)
        lab.ebb("chaos", "revive", member)
        time.sleep(2)
        unread = count_unread()
        if unread:
            break
    lab.show()
    lab.figure = f"{unread} of {len(lab.filled)} keys can't be read for 30 s after {member}'s restart"
    lab.expect(not unread, "reads go on")
    for path in junk:
        path.unlink()
    lab.converges(40)
