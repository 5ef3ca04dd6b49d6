#!/usr/bin/env python3
"""15 members with 40 MiB of evenly spread data shrink to 7, and one zone is given up. The request is accepted, since
no member need be over 78% full. Nothing is written meanwhile but a few bytes.

The data fits and has not grown, so the shrink must end. With `--control` volumeSize is 32MiB instead of 26MiB.
"""

from harness import *

size = 32 if "--control" in sys.argv else 26
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=40, members=15, volumeSize=f"{size}MiB")
    done = lab.ebb("scale", "db", "--zones", "a=2,b=1,c=1,d=0,e=3", "--coordinator-zones", 4, check=False)
    lab.say(f"scale exits {done.returncode}\n{done.stdout}{done.stderr}")
    lab.converges(60)
    staying = {
        name: (it["zone"], round(100 * it["bytes"] / (size * MIB)))
        for name, it in lab.members().items()
        if not it["stage"]
    }
    lab.say(f"zone and fullness in percent of the members that stay: {staying}")
    lab.figure = f"{len(lab.get('volumes'))} volumes"
