#!/usr/bin/env python3
"""`ebb recover` must not delete the sound rows of a table that has no room to be written again.

A bit flips in the end of a table on all three replicas, and their disks are nearly full. A person makes room and runs
`ebb recover` before the table's next check.

--control leaves the disks empty.
"""

from harness import *

own_mounts()
with Lab() as lab:
    hosts = ["a-1", "b-1", "c-1"]
    for host in hosts:
        lab.disk(host, 400)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(1, size=4096)
    keys = list(lab.filled)

    def tables(host):
        found = []
        for path in lab.home.glob(f"hosts/{host}/volumes/*/data/*.table"):
            try:
                found += [path] * (value_of(keys[-1], 4096) in path.read_bytes())
            except FileNotFoundError:
                pass
        return found

    client, deadline = Client(lab.url, 10), time.monotonic() + 60
    while not all(map(tables, hosts)):
        assert time.monotonic() < deadline, "no flush came"
        client.insist([("SET", "other", bytes(MIB))] * 4, deadline)
    fillers = [lab.home / "hosts" / host / "volumes" / "filler" for host in hosts]
    # A member frees its own spare files as the disk fills.
    for filler in fillers * 12:
        disk = shutil.disk_usage(filler.parent)
        assert disk.total <= 400 * MIB
        with filler.open("ab") as file:
            file.write(b"" if "--control" in sys.argv else bytes(max(0, disk.free - 16 * MIB)))
        time.sleep(0.2)
    lab.ebb("down")
    for path in [path for host in hosts for path in tables(host)]:
        data = path.read_bytes()
        spoil_table(path, len(data) - 20)
    lab.ebb("up")

    def read(seconds):
        seen = Client(lab.url, 10).insist([("GET", key) for key in keys], time.monotonic() + seconds)
        kind = lambda key, got: "sound" if got == value_of(key, 4096) else "gone" if got is None else str(got)[:40]
        return dict(collections.Counter(map(kind, keys, seen)))

    lab.say(read(20))
    shown = lab.ebb("recover", "db", "--dry-run", check=False)
    lab.say(shown.stdout + shown.stderr)
    lab.expect("are deleted" not in shown.stdout, "`ebb recover` offers to delete nothing")
    for filler in fillers:
        filler.unlink()
    done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
    lab.say(f"ebb recover: exit {done.returncode}: {done.stdout}{done.stderr}")
    lab.converges(40)
    seen = read(10)
    lab.figure = f"of {len(keys)} acknowledged keys: {seen}"
    lab.expect(set(seen) == {"sound"}, "every key reads back")
