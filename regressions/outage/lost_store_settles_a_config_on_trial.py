#!/usr/bin/env python3
"""A new `cacheSize` works in zone a, and has members killed in the other zones, as the kernel would on smaller machines. The
orchestrator's store is lost once zone a runs it. The script kills those processes itself.

The config must be rolled back when zone b can't run it. With `--control` the orchestrator only restarts.
"""

from harness import *


def kill_those_on_small_machines():
    agents = [host["pid"] for name, host in lab.get("hosts").items() if name != "a-1"]
    while not stop.wait(0.0005):
        for children in (it for pid in agents for it in pathlib.Path(f"/proc/{pid}/task").glob("*/children")):
            try:
                for pid in children.read_text().split():
                    *_, role, launch, _ = pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                    if (
                        role == "member"
                        and launch.startswith(str(lab.root))
                        and str(33 * MIB) in pathlib.Path(launch).read_text()
                    ):
                        os.kill(int(pid), signal.SIGKILL)
            except (OSError, ValueError):
                pass


with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5)
    time.sleep(2)
    stop = threading.Event()
    threading.Thread(target=kill_those_on_small_machines, daemon=True).start()
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=5, config={"cacheSize": "33MiB"}))
    assert lab.until(lambda: (lab.members()["db-1"]["config"] or {}).get("cacheSize") == "33MiB", 20, 0.02)
    lab.ebb("chaos", "kill", "orchestrator")
    time.sleep(0.5)
    if "--control" not in sys.argv:
        (lab.home / "orchestrator" / "store.redb").rename(lab.root / "store.redb.aside")
    lab.ebb("up")
    time.sleep(3)
    cache = lambda: lab.get("clusters")["db"]["spec"]["config"]["cacheSize"]
    held = lab.until(lambda: cache() != "33MiB", 45, 1)
    lab.show()
    lab.expect(held, "the config is rolled back within 45 s")
    status = lab.status()
    lab.figure = f"cacheSize is {cache()}, the cluster is {status['state']}, and {[it['name'] for it in status['members'] if not it['up']]} are down"
    stop.set()
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=5))
    lab.converges(30)
