#!/usr/bin/env python3
"""Two replicas of a shard lose their disks, and `ebb recover` gives up the third. The backup shows a gap, and goes on
while that member is still away. When it returns, what it sets aside is exported, and the lost keys are put back.

With --control the member returns right after the recovery.
"""

from restores import *

with Lab() as lab:
    place = f"file://{lab.root}/backups"
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3, shards=32, backup={"to": place})
    lab.url, voters = lab.json("endpoint", "db")["url"], set(lab.status()["coordinators"])
    shard = next(s for s in lab.json("shards", "db") if not voters & {r["member"] for r in s["replicas"]})
    away, *lost = [r["member"] for r in shard["replicas"]]
    key = next(key for n in range(9999) if shard["slots"][0] <= slot(key := f"k{n}") <= shard["slots"][1])
    volume = pathlib.Path(lab.get("volumes")[away]["path"])

    def catches_up():
        now = time.time()
        return lab.until(lambda: unix(lab.status()["backup"]["latest"] or rfc3339(0)) > now, 20, 0.25)

    def exported(folder):
        return subprocess.run([EBB, "export", "--from", folder], capture_output=True)

    # Its neighbours stay empty, so that their new logs are soon longer than those that the backup has.
    lab.fill(40, f"{{{key}}}")
    assert catches_up()
    before = time.time()
    lab.ebb("chaos", "down", away, *lost)
    lab.ebb("chaos", "wipe", *lost)
    lab.ebb("chaos", "revive", *lost)
    assert lab.until(lambda: f"`--give-up {away}`" in lab.ebb("recover", "db", "--dry-run", check=False).stderr, 20)
    lab.recover([away])
    assert Client(lab.url).insist([("SET", key, "later")], time.monotonic() + 30) == ["OK"]
    if "--control" in sys.argv:
        lab.ebb("chaos", "revive", away)
    began = time.time()
    lab.expect(catches_up(), "the backup goes on")
    lab.figure = f"it took {time.time() - began:.0f} s"
    lab.expect(len(lab.json("backup", "list", place)) == 2, "in a new span")
    check_restore(lab, lab.home, "copy", place, [], 3, before)

    lab.ebb("chaos", "revive", away)
    assert lab.until((volume / "set-aside").exists, 20)
    lab.ebb("replace", "db", away)
    lab.converges(40)
    kept = volume.parent / "set-aside" / volume.name
    copies = lab.until(lambda: list(kept.glob("set-aside/*")), 10)
    whole, several = exported(kept), exported(kept / "set-aside")
    lab.expect(whole.returncode == 0 and b"copy-of-shard" in whole.stderr, "a volume is read, and names its copies")
    lab.expect(several.returncode == 1 and b"copy-of-shard" in several.stderr, "a folder of copies only names them")
    (lab.root / "export").write_bytes(whole.stdout + b"".join(exported(copy).stdout for copy in copies))
    lab.say(lab.ebb("import", "db", "-f", lab.root / "export", "--only-missing").stdout)
    lab.load(0)
