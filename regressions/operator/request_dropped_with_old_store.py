#!/usr/bin/env python3
"""A running shrink is paused while only one host's agent is able to save the request. The command says so.
That host then goes away, and the orchestrator's store goes back to a copy from before the pause.

An accepted pause must hold, so no volume may be destroyed. With `--cancel` the request is a cancel instead. With `--control`
every agent is able to save the request.
"""

from harness import *

control, request = "--control" in sys.argv, "cancel" if "--cancel" in sys.argv else "pause"
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=24, members=10)
    store = lab.home / "orchestrator" / "store.redb"
    leavers = lab.scale(6, "--drain-rate", "1MiB")
    time.sleep(1)
    hosts, volumes = lab.get("hosts"), lab.get("volumes")
    lab.ebb("chaos", "freeze", "orchestrator")
    shutil.copy(store, lab.root / "backup.redb")
    lab.ebb("chaos", "thaw", "orchestrator")

    # It is a leaver's host, so that the shrink can go on without it. The operator is held too, or it would tell the coordinators.
    operator = lab.get("pods")["ebb-operator"]
    only = next(volumes[leaver]["host"] for leaver in leavers if volumes[leaver]["host"] != operator["host"])
    held = [operator["pid"]] + [host["pid"] for name, host in hosts.items() if name != only and not control]
    for pid in held:
        os.kill(pid, signal.SIGSTOP)
    done = lab.ebb(request, "db", check=False)
    lab.expect(done.returncode == (0 if control else 1), "the command fails unless 3 zones have saved it")
    lab.say(f"ebb {request} db: {done.stdout.splitlines()[0]}; warnings: {done.stderr.strip() or 'none'}")
    time.sleep(0.5)
    lab.ebb("chaos", "kill", "orchestrator")
    lab.ebb("chaos", "down", only)
    for pid in held:
        os.kill(pid, signal.SIGKILL)
    shutil.copy(lab.root / "backup.redb", store)
    lab.ebb("up")

    destroyed = lambda: sorted(member for member, stages in lab.stages().items() if "destroyed" in stages)
    lab.until(destroyed, 45, 0.5)
    lab.show()
    lab.expect(not destroyed(), f"the {request} holds, so no volume is destroyed (destroyed: {destroyed()})")
    lab.figure = f"{len(destroyed())} volumes destroyed after an accepted {request}"
