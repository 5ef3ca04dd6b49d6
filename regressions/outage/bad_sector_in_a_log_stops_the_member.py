#!/usr/bin/env python3
"""An unreadable sector at the end of a log file must not cost all that the member holds.

One member of three restarts, and from then on the read at the end of its newest log segment fails with EIO (strace injects
that; all frames before it are read). It must keep what is sound, and the cluster must take writes again, as with 02cd9fd.

--last-copy also wipes the two other members, and expects every key back after `ebb recover`.
--control injects nothing. Needs strace.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=12)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(1)
    segment = max(lab.home.glob("hosts/*/volumes/db-1.*/data/*.log"))
    agent = lab.get("hosts")[lab.get("pods")["db-1"]["host"]]["pid"]
    if "--control" not in sys.argv:
        lab.children.append(
            subprocess.Popen(
                [
                    "strace",
                    "-f",
                    "-qq",
                    "-o",
                    "/dev/null",
                    "-p",
                    str(agent),
                    "-e",
                    "trace=read",
                    "-e",
                    "inject=read:error=EIO:when=2+2",
                    f"-P{segment}",
                ]
            )
        )
    time.sleep(1)
    if "--last-copy" in sys.argv:
        lab.ebb("chaos", "down", "db-1", "db-2", "db-3")
        lab.ebb("chaos", "wipe", "db-2", "db-3")
        lab.ebb("chaos", "revive", "db-1", "db-2", "db-3")
        time.sleep(10)
        for given_up in [], ["db-1"]:
            done = lab.recovery(give_up=given_up, check=False)
            lab.say(f"ebb recover, without {given_up}: exit {done.returncode}: {(done.stdout + done.stderr)[-400:]}")
            if not done.returncode:
                break
    else:
        lab.ebb("chaos", "kill", "db-1")
        time.sleep(2)
        lab.expect(
            lab.until(lambda: Client(lab.url, 3).call("SET", "k", "v") == "OK", 60, 0.5), "it takes writes within 60 s"
        )
    lab.show()
    keys = list(lab.filled)
    seen = Client(lab.url, 6).insist([("GET", key) for key in keys], time.monotonic() + 10)
    seen = collections.Counter("sound" if got == value_of(key, 8192) else str(got)[:40] for key, got in zip(keys, seen))
    lab.figure = f"keys: {dict(seen)}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
