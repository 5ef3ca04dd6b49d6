#!/usr/bin/env python3
"""A request that can't be saved fails, with `kubectl` too (docs/adoption.md).

Two keepers of three freeze, and `kubectl` at once cordons one node, and uncordons another by a selector. Each must exit 1. Once the keepers
are back, both work. With --control nothing freezes, and each must exit 0.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    (config := lab.root / "kubeconfig").write_text(lab.ebb("kubeconfig").stdout)

    def kubectl(*words):
        began = time.monotonic()
        command = ["kubectl", "--kubeconfig", config, "--cache-dir", lab.root / "cache", *words]
        done = subprocess.run(command, capture_output=True, text=True)
        lab.say(f"{words} exits {done.returncode} in {time.monotonic() - began:.1f} s: {done.stdout}{done.stderr}")
        return done

    assert not kubectl("label", "node", "b-1", "rack=1").returncode and not kubectl("cordon", "b-1").returncode
    time.sleep(1.5)
    requests, is_control = [["cordon", "a-1"], ["uncordon", "-l", "rack=1"]], "--control" in sys.argv
    if not is_control:
        lab.ebb("chaos", "freeze", "b-1", "c-1")
    codes = [kubectl(*it).returncode for it in requests]
    lab.expect(codes == [0 if is_control else 1] * 2, "the exit codes say whether the requests were saved")
    lab.expect(not kubectl("get", "node", "a-1").returncode, "a node can still be read")
    lab.ebb("chaos", "heal")
    lab.converges(30)
    lab.expect(not any(it.returncode or it.stderr for it in (kubectl(*it) for it in requests)), "both work afterwards")
    lab.figure = f"they exited {codes}"
