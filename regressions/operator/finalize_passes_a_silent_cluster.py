#!/usr/bin/env python3
# Expected to fail
"""A host's agent is stopped, so its member serves on with the old program through an upgrade to EBB_NEXT.

`ebb upgrade --finalize` is rightly refused. It is given again while the other two members stand still for 3 s.
The cluster must go on taking writes afterwards. With `--control` they stand still just before the command.
"""

from harness import *

with Lab() as lab:

    def send(number, pids):
        for pid in pids:
            os.kill(pid, number)

    lab.start("--hosts", "a=2,b=2,c=2", mib=1, members=3, coordinators=3)
    host = min({it["host"] for it in lab.members().values()} - {lab.get("pods")["ebb-operator"]["host"]})
    os.kill(lab.get("hosts")[host]["pid"], signal.SIGKILL)
    assert lab.until(lambda: not lab.get("hosts")[host]["ready"], 15)
    lab.ebb("upgrade", "--to", os.environ["EBB_NEXT"], "--soak", "1s", check=False)
    finalize = lambda: lab.ebb("upgrade", "--finalize", check=False)
    assert lab.until(lambda: "still serves" in finalize().stderr, 60, 1)

    others = [pod["pid"] for pod in lab.get("pods").values() if pod["role"] == "member" and pod["host"] != host]
    send(signal.SIGSTOP, others)
    (thaw := threading.Timer(3, send, [signal.SIGCONT, others])).start()
    if "--control" in sys.argv:
        time.sleep(8)
    done = finalize()
    lab.say(f"exit {done.returncode}: {(done.stdout + done.stderr).strip()}")
    thaw.join()
    time.sleep(10)
    before = lab.acked()
    lab.expect(lab.until(lambda: lab.acked() > before + 100, 30), "the cluster takes writes")
    lab.figure = f"finalizing exited {done.returncode}, and {lab.acked() - before} writes followed"
    lab.show()
    lab.ebb("up")
    lab.converges(40)
