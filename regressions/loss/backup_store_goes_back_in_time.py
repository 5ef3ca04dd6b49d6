#!/usr/bin/env python3
"""A backup's store loses its last seconds, as a file server does that fails over to a late replica. Whatever `status` and
`backup list` then claim can be restored.

--control leaves the store alone.
"""

from restores import *

with Lab() as lab:
    folder, old = lab.root / "backups", lab.root / "old"
    place = f"file://{folder}"
    lab.start("--hosts", "a=1,b=1,c=1", mib=2, members=3, coordinators=3, backup={"to": place})
    historian = Historian(lab.url, "h")

    def catches_up():
        now = time.time()
        return lab.until(lambda: unix(lab.status()["backup"]["latest"] or rfc3339(0)) > now, 40)

    assert catches_up() and catches_up()
    shutil.copytree(folder, old)
    assert catches_up() and catches_up() and catches_up()
    if "--control" not in sys.argv:
        folder.rename(lab.root / "lost")
        old.rename(folder)
    time.sleep(3)
    historian.stop.set()
    historian.join()
    lab.expect(catches_up(), "the backup goes on")
    verified = lab.ebb("backup", "verify", place, check=False)
    lab.expect(verified.returncode == 0, f"it is sound {verified.stderr}".strip())
    check_restore(lab, lab.home, "copy", place, [historian], 3)
    lab.figure = f"{len(lab.json('backup', 'list', place))} spans"
