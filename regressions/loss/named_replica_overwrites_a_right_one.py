#!/usr/bin/env python3
"""A replica that `ebb compare` has named gives its rows to no sound one (docs/runbook.md), and holes are mended from others (D15).

The two right replicas then each get a bad block, in different places, so they could mend each other. No acknowledged value may go.
With --control no replica differs.
"""

from harness import *
from odd import make_odd

control = "--control" in sys.argv
VALUE = b"balance of account 7: 1000"


def mismatches():
    done = lab.ebb("compare", "db", "-o", "json", check=False)
    found = json.loads(done.stdout)["mismatches"]
    assert done.returncode == bool(found)
    return [it["members"] for it in found]


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(8)
    insist = lambda *commands: Client(lab.url).insist(commands, time.monotonic() + 10)
    insist(("SET", "balance", VALUE), ("SET", "{balance}next", "x" * 20000))
    assert not mismatches()
    if not control:
        make_odd(lab, "db-3", VALUE)
        assert mismatches() == [["db-3"]]
    # These writes have the rows flushed to tables.
    for _ in range(40):
        insist(*[("SET", f"{{pad}}{n}", bytes(65536)) for n in range(64)])
    time.sleep(2)
    volumes = lab.get("volumes")
    lab.ebb("chaos", "down", *volumes)
    for third, member in enumerate(["db-1", "db-2"], 1):
        table = max(pathlib.Path(volumes[member]["path"]).glob("data/*.table"), key=lambda it: it.stat().st_size)
        spoil_table(table, table.stat().st_size * third // 3)
    lab.ebb("chaos", "heal")
    compare = lambda: subprocess.run(["timeout", "15", EBB, "--home", lab.home, "compare", "db"], capture_output=True)
    # This reads every replica, and so finds the blocks.
    lab.say(compare())
    time.sleep(15)
    lab.show()
    replies = insist(*[("GET", key) for key in lab.filled])
    refused = collections.Counter(reply[:80] for reply in replies if isinstance(reply, Refusal))
    lab.ebb("chaos", "down", *volumes)
    export = lambda it: subprocess.run([EBB, "export", "--from", f"{it['path']}/data"], capture_output=True).stdout
    wrong = [member for member, volume in volumes.items() if b"account 7: 9000" in export(volume)]
    lab.expect(set(wrong) <= {"db-3"}, "the wrong rows replace no right ones")
    lab.expect(not refused, "the holes are mended")
    lab.figure = f"the wrong value is on {wrong}, and refusals are {dict(refused)}"
