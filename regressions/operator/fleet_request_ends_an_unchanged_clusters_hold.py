#!/usr/bin/env python3
""" "Each leaver keeps the limits that it was given, whoever asks for something else". "To loosen a running change's or rollout's limits,
name only those" (docs/planning.md).

`db` has shrunk under a hold of an hour. Someone then applies the fleet's file, which shrinks `other` and leaves `db` as it is, with a hold
of 5 s for that shrink. The leaver of `db` must still be kept. With `SCALE=1` the request is `ebb scale db other --members 3 --hold 5s`.

--control also changes a key of `db` in that request.
"""

from harness import *

with Lab() as lab:
    spec = {"coordinators": 3, "shards": 8}
    lab.start("--hosts", "a=2,b=2,c=2", members=4, **spec, mib=4)
    lab.create("other", members=4, **spec)
    lab.ebb("apply", "-f", "-", "--hold", "1h", stdin=lab.spec(members=3, **spec))
    assert lab.until(lambda: "`ebb cancel db` keeps them" in lab.complaints(), 40, 0.5), "the hold never began"
    [leaver] = lab.stages()
    folder, is_control = lab.get("volumes")[leaver]["path"], "--control" in sys.argv
    if os.environ.get("SCALE"):
        done = lab.ebb("scale", "db", "other", "--members", 3, "--hold", "5s", *["--drain-rate", "50MiB"] * is_control)
    else:
        ours = lab.spec(members=3, **spec, **({"drainRate": "50MiB"} if is_control else {}))
        done = lab.ebb("apply", "-f", "-", "--hold", "5s", stdin=f"{ours}\n---\n{lab.spec('other', members=3, **spec)}")
    lab.say(done.stdout + done.stderr)
    is_gone = lab.until(lambda: not os.path.exists(folder), 15)
    lab.figure = f"{leaver} is {', '.join(lab.stages()[leaver])}"
    lab.expect(not is_gone, "the leaver is still held")
