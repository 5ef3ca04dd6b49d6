#!/usr/bin/env python3
"""The runbook's harmless case of `ebb recover`: two of a shard's three disks are lost, and the third's host has rebooted.

`status`, the dry run and the command itself all say that each shard goes on from the copy on the third member. That
member is paused for 3 s just as the command runs, and then goes on as before, with its disk intact.

Every acknowledged write must read back: a shard that was to go on from a copy must wait for it, and must not start
again empty. With `--crash` the member is killed as the command returns, and its agent restarts it at once. With
`--control` it is left alone.
"""

from harness import *

control = "--control" in sys.argv
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=8, members=10)
    for writer in lab.writers:
        writer.stop.set()
    status = lab.status()
    # Three members that share shards, and are no coordinators, so that the quorum is never in question.
    shared = collections.Counter(
        tuple(sorted(replica["member"] for replica in shard["replicas"])) for shard in lab.json("shards", "db")
    )
    trio = max(shared, key=lambda trio: (len(set(trio) - set(status["coordinators"])), shared[trio]))
    last, *lost = sorted(trio, key=lambda member: member in status["coordinators"])
    lab.say(f"{lost} lose their disks, and the host of {last} reboots; they alone hold {shared[trio]} shards")
    lab.ebb("chaos", "down", *trio)
    lab.ebb("chaos", "wipe", *lost)
    lab.ebb("chaos", "drop-marks", last)
    lab.ebb("chaos", "revive", *trio)
    lab.expect(lab.until(lambda: "loses nothing" in lab.complaints(), 30), "`status` says that going on loses nothing")
    time.sleep(5)
    last_lines = lambda text: "\n".join(text.strip().splitlines()[-3:])
    lab.say("the dry run ends:\n" + last_lines(lab.ebb("recover", "db", "--dry-run").stdout))

    pid = lab.get("pods")[last]["pid"]
    if not control:
        os.kill(pid, signal.SIGSTOP)
    done = lab.ebb("recover", "db", "--accept-data-loss", "db", check=False)
    lab.expect(done.returncode in (0, 3), "the command is accepted, or refused because its source is silent")
    said = done.stdout + done.stderr
    lab.say("the command ends:\n" + last_lines(said))
    if "--crash" in sys.argv and not control:
        os.kill(pid, signal.SIGKILL)
    else:
        time.sleep(3)
        os.kill(pid, signal.SIGCONT)
    if done.returncode == 3:
        lab.until(lambda: "loses nothing" in lab.complaints(), 30)
        said = lab.recover().stdout
    lab.expect(
        f"goes on from the copy on {last}" in said and "empty" not in said, f"the command names the copy on {last}"
    )
    lab.converges(60, 10)
    lab.show()
    lab.figure = f"{last} was {'left alone' if control else 'restarted' if '--crash' in sys.argv else 'paused for 3 s'} during `ebb recover`"
