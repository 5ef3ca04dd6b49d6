#!/usr/bin/env python3
"""The only control machine's home is put back from its files, while three storage machines serve on their original disks.

"One machine that is put back from files stops no backup" (CHANGELOG.md). With `--control` no files are copied.
"""

from restores import *


def catches_up():
    now = time.time()
    return lab.until(lambda: unix((lab.status()["backup"] or {}).get("latest") or rfc3339(0)) > now, 30, 0.5)


with Lab() as lab:
    lab.ebb("up", "--hosts", "none", "--listen", "127.0.0.1:7400")
    for zone in "abc":
        lab.agent(zone, zone, zone)
    assert lab.until(lambda: sum(it["ready"] for it in lab.get("hosts").values()) == 3, 20)
    lab.create(members=3, coordinators=3, backup={"to": f"file://{lab.root}/backups"})
    lab.load(1)
    assert catches_up()
    lab.ebb("down")
    if "--control" not in sys.argv:
        subprocess.run(["cp", "-a", lab.home, copy := lab.root / "copy"], check=True)
        shutil.rmtree(lab.home)
        copy.rename(lab.home)
    if (done := lab.ebb("up", check=False)).returncode:
        lab.say(done.stderr)
        lab.say(lab.ebb("up", "--from-copy").stderr)
    time.sleep(8)
    lab.converges(40)
    goes_on = lab.expect(catches_up(), "the backup goes on")
    lab.show()
    lab.figure = f"the backup {'goes on' if goes_on else 'has stopped'}"
