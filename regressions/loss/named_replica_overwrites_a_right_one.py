#!/usr/bin/env python3
"""A replica that `ebb compare` has named gives its rows to no sound one (docs/runbook.md), and holes are mended from others (D15).

The two right replicas then each get a bad block, in different places, so they could mend each other. No acknowledged value may go.
With --control no replica differs.
"""

import re

from harness import *

control = "--control" in sys.argv
VALUE = b"balance of account 7: 1000"


def flip(pid):
    os.kill(pid, signal.SIGSTOP)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for line in pathlib.Path(f"/proc/{pid}/maps").read_text().splitlines():
            span, rights, *_, inode = line.split()[:5]
            start, end = (int(it, 16) for it in span.split("-"))
            for at in range(start, end if (rights, inode) == ("rw-p", "0") else start, 1 << 24):
                chunk = os.pread(memory.fileno(), min(end - at, (1 << 24) + len(VALUE)), at)
                for found in re.finditer(VALUE, chunk):
                    os.pwrite(memory.fileno(), b"9", at + found.end() - 4)
    os.kill(pid, signal.SIGCONT)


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
        flip(lab.get("pods")["db-3"]["pid"])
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
