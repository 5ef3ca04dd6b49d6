#!/usr/bin/env python3
"""A cluster is destroyed by mistake, and its home is put back from a file-level backup, over the files that are there.

After `ebb recover` it serves again. Later it is shrunk in the usual way, which leaves some hosts with none of its
volumes, and then the orchestrator restarts.

The cluster is live and nobody has deleted it since, so it must go on serving. With `--control` the cluster is not
destroyed before the backup is put back.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=4, members=10)
    for writer in lab.writers:
        writer.stop.set()
    time.sleep(0.5)
    lab.ebb("down")
    shutil.copytree(lab.home, lab.root / "backup", symlinks=True)
    lab.ebb("up")
    if not control:
        folders = [pathlib.Path(volume["path"]) for volume in lab.get("volumes").values()]
        lab.ebb("delete", "cluster", "db", "--destroy-data", "db")
        lab.until(lambda: not any(folder.exists() for folder in folders), 10)
        time.sleep(1)
    lab.ebb("down")
    subprocess.run(["cp", "-a", "--remove-destination", f"{lab.root}/backup/.", lab.home], check=True)
    lab.ebb("up", "--from-copy")
    if lab.ebb("wait", "db", "--timeout", "8s", check=False).returncode:
        lab.ebb("recover", "db", "--accept-data-loss", "db")
    lab.converges(40, 10)
    lab.writers.append(Writer(lab.url, "later"))
    lab.scale(5)
    lab.converges(40, 5)

    stopped = 0
    for _ in range(2):
        lab.ebb("chaos", "kill", "orchestrator")
        lab.ebb("up")
        time.sleep(4)
        state, reply = lab.status()["state"], Client(lab.url, 6).call("SET", "probe", "1")
        if not lab.expect(
            state != "deleted" and reply == "OK",
            f"after a restart of the orchestrator it is {state}, and a write gets {reply}",
        ):
            stopped += 1
            lab.say("\n".join([line for line in lab.ebb("events").stdout.splitlines() if "destroyed" in line][-1:]))
            lab.create(members=5)
    lab.figure = f"{stopped} of 2 restarts of the orchestrator stopped the live cluster"
