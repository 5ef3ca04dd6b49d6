#!/usr/bin/env python3
"""A copy of a home leaves the backup alone while its original writes there. It takes the place over once the original is
gone and an admin says so, and a restore never mixes the two.

The two can't run on one machine at once, so the script acts an idle original, which only rewrites the head. --control doesn't.
"""

from restores import *

with Lab() as lab:
    place, head, copy = f"file://{lab.root}/backups", lab.root / "backups" / "head", lab.root / "copy"
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, backup={"to": place})

    def write(key):
        assert Client(lab.json("endpoint", "db")["url"]).insist([("SET", key, 1)], time.monotonic() + 30) == ["OK"]

    def next_head():
        now = time.time()
        assert lab.until(lambda: unix(lab.status()["backup"]["latest"] or rfc3339(0)) > now, 60), lab.complaints()
        return head.read_bytes()

    def restored_keys(name, *flags):
        lab.ebb("restore", name, "--from", place, *flags)
        lab.ebb("wait", name, "--timeout", "30s")
        return sorted(re.findall(r"key:(\w+)", lab.ebb("export", name).stdout))

    write("key:both")
    next_head()
    lab.ebb("down")
    subprocess.run(["cp", "-a", lab.home, copy], check=True)
    lab.ebb("up")
    write("key:original")
    lab.converges(30)
    heads, is_gone = itertools.cycle([next_head() for _ in range(5)]), threading.Event()
    lab.ebb("down")

    def act_the_original():
        while not is_gone.wait(6):
            head.with_name("next").write_bytes(next(heads))
            head.with_name("next").replace(head)

    lab.homes.append(copy)
    lab.home, stopped = copy, time.time()
    if "--control" not in sys.argv:
        threading.Thread(target=act_the_original, daemon=True).start()
    lab.ebb("up", "--from-copy")
    write("key:copy")
    if "--control" not in sys.argv:
        lab.expect(lab.until(lambda: "is a copy" in lab.complaints(), 30), "the copy is refused")
        early = lab.ebb("backup", "create", "db", "--take-over", check=False)
        lab.expect("still writes" in early.stderr, "even on an admin's word")
        lab.expect(restored_keys("first") == ["both", "original"], "the backup is the original's")
    is_gone.set()
    lab.expect(lab.ebb("backup", "create", "db", check=False).returncode == 1, "silence gives it no right")
    lab.ebb("backup", "create", "db", "--take-over")
    next_head()
    lab.expect(restored_keys("second") == ["both", "copy"], "with the original gone, it is the copy's")
    lab.expect(restored_keys("third", "--at", rfc3339(stopped)) == ["both", "original"], "and still has the original")
    lab.figure = f"{len(lab.json('backup', 'list', place))} spans"
