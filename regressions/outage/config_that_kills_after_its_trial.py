#!/usr/bin/env python3
"""A new `cacheSize` works in zone a. In the other zones it has each member killed 10 s after its start, as the kernel would once
the cache has filled. The script kills those processes itself.

The config must be rolled back. With `--control` they are killed after 0.3 s.
"""

import re

from harness import *

spared, lifetime = ["a-1"], 0.3 if "--control" in sys.argv else 10


def kill_those_on_small_machines():
    first_seen = {}
    while not stop.wait(0.03):
        for launch in lab.home.glob("hosts/*/pods/db-*/launch.json"):
            try:
                if launch.parts[-4] not in spared and str(33 * MIB) in launch.read_text():
                    # A search of a busy machine's processes would add up to a second to each life.
                    started = re.findall(r"started pod db-\d+ with pid (\d+)", (launch.parents[2] / "log").read_text())
                    for pid in started[-1:]:
                        is_due = time.monotonic() - first_seen.setdefault(pid, time.monotonic()) > lifetime
                        if is_due and str(launch) in pathlib.Path(f"/proc/{pid}/cmdline").read_text():
                            os.kill(int(pid), signal.SIGKILL)
            except OSError:
                pass


with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5)
    time.sleep(2)
    stop = threading.Event()
    threading.Thread(target=kill_those_on_small_machines, daemon=True).start()
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=5, config={"cacheSize": "33MiB"}))
    cache = lambda: lab.get("clusters")["db"]["spec"]["config"]["cacheSize"]
    held = lab.until(lambda: cache() != "33MiB", 90, 1)
    lab.show()
    lab.expect(held, "the config is rolled back within 90 s")
    status = lab.status()
    lab.figure = f"cacheSize is {cache()}, and the cluster is {status['state']} and {status['safety']}"
    stop.set()
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=5))
    lab.converges(30)
