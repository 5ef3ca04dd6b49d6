#!/usr/bin/env python3
"""A cluster is stopped, and started again with a spec that its data doesn't fit: 5 members with a volumeSize of 4MiB,
where 10 members hold 9 MiB each. (An `ebb scale` just after `ebb delete pods --all` does the same.)

While the database answers, that spec is refused with exit 3. While it doesn't, the spec must be refused too, or be
held whole until room has been checked, as the warning says: no member may be excluded, and clients must still be able
to write. With `--control` the cluster is not stopped first.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=30, members=10)
    if "--control" not in sys.argv:
        lab.ebb("delete", "cluster", "db")
    done = lab.ebb("apply", "-f", "-", stdin=lab.spec(members=5, volumeSize="4MiB"), check=False)
    lab.say(f"apply exits {done.returncode}\n{done.stdout}{done.stderr}")
    if done.returncode:
        lab.create(members=10)
    time.sleep(8)
    lab.show()
    client = Client(lab.url)
    written = sum(client.call("SET", f"probe:{number}", 1) == "OK" for number in range(50))
    lab.expect(not lab.stages(), f"no removal has begun {list(lab.stages()) or ''}".strip())
    lab.expect(written == 50, f"every write is taken ({written} of 50)")
    lab.figure = f"exit {done.returncode}, {len(lab.stages())} members excluded, {written} of 50 writes taken"
