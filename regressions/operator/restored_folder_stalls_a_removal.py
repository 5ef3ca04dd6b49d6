#!/usr/bin/env python3
"""A removal ends though a second folder of its volume is in the way, and that folder is kept (docs/recovery.md).

An agent moves a leaver's folder aside before it deletes it. If it stops just then, and a person restores the folder from a backup,
both names are taken when it starts again. The scenario puts a second folder under the other name, and then shrinks the cluster.

--control puts none there.
"""

from harness import *

with Lab() as lab:
    lab.start("--hosts", "a=2,b=1,c=1", members=4, coordinators=3, shards=4, mib=1)
    [leaver] = lab.scale(3, "--hold", "1h")
    folder, second = pathlib.Path(lab.get("volumes")[leaver]["path"]), "--control" not in sys.argv
    if second:
        (aside := folder.with_name(f"{folder.name}.aside")).mkdir()
        (aside / "rows").write_text("only here")
    lab.ebb("scale", "db", "--hold", "0s")
    lab.converges(60, 3)
    kept = [path.read_text() for path in folder.parent.glob("set-aside/*/rows")]
    lab.expect(not folder.exists(), "the leaver's folder goes")
    lab.expect(kept == ["only here"] * second, "the other is kept")
    lab.figure = f"the leaver's folder {'stays' if folder.exists() else 'went'}, and {len(kept)} other was kept"
