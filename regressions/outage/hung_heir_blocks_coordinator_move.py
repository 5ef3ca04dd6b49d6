#!/usr/bin/env python3
"""Zone b has three members: a coordinator, one whose disk hangs, and a sound one. The coordinator's host is retired.

The hung member's replicas have been rebuilt elsewhere, and a sound member can take the seat, so the retirement must
end. Needs root, for a loop device and `fsfreeze`. With `--control` the hung disk is the other member's.
"""

from harness import *

own_mounts()
control = "--control" in sys.argv
with Lab() as lab:
    host = "b-3" if control else "b-2"
    image, volumes = lab.root / "disk.img", lab.home / "hosts" / host / "volumes"
    with image.open("wb") as file:
        file.truncate(1024 * MIB)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    lab.mount(volumes, "-o", "loop", image)
    lab.start("--hosts", "a=1,b=3,c=1,d=1,e=1", mib=4, members=7, zones={"a": 1, "b": 3, "c": 1, "d": 1, "e": 1})
    members = lab.members()
    in_zone = [name for name, it in members.items() if it["zone"] == "b"]
    hung = next(name for name in in_zone if members[name]["host"] == host)
    seat = next(name for name in in_zone if members[name]["coordinator"])
    lab.say(f"zone b: { {name: members[name]['host'] for name in in_zone} }; {seat} is the coordinator, {hung} hangs")
    subprocess.run(["fsfreeze", "--freeze", volumes], check=True)
    try:
        lab.expect(lab.until(lambda: "can't be written to" in lab.complaints(), 50, 0.5), "status names the disk")
        lab.expect(not lab.short_without({hung}), "the hung member's replicas have been rebuilt")
        lab.ebb("retire", members[seat]["host"])
        is_gone = lab.until(lambda: seat not in lab.get("volumes"), 60, 0.5)
        lab.show()
        lab.expect(is_gone, f"{seat} leaves its retiring host within 60 s")
        lab.figure = f"{seat} is {lab.stages()[seat][-1]}"
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", volumes], check=True)
