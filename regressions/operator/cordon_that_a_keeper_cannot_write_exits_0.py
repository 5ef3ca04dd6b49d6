#!/usr/bin/env python3
"""A request that isn't saved fails, with `kubectl` too (docs/adoption.md).

One keeper of three still reports, but can't write its records. `kubectl cordon` must not say `not saved` and exit 0. With --control the keeper
can write.
"""

# Expected to fail: `kubectl cordon` ignores any error but that of reading the node, and nothing shows the fault before a write.
from harness import *

own_mounts()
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

    time.sleep(2)
    if "--control" not in sys.argv:
        for file in [lab.home / "hosts" / "c-1" / name for name in ["records.json", "records.spare"]]:
            subprocess.run(["mount", "--bind", "--read-only", file, file], check=True)
            lab.mounts.append(file)
    done = kubectl("cordon", "a-1")
    lab.expect(bool(done.returncode) == ("not saved" in done.stdout + done.stderr), "it fails if it isn't saved")
    lab.figure = f"it exited {done.returncode}"
