#!/usr/bin/env python3
"""A sound config is paused in its third zone. The file system of a host in the first zone, whose member has run the config for
over 30 s, then turns read-only. A person deletes that member's pod, to see if it helps. The agent can't start the new one.

Only a config that members can't start with is rolled back. This one must stay, and reach every member once the disk is back.
With `--control` the pod is not deleted.
"""

from harness import *

own_mounts()
with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=1, members=10, shards=16)
    has_it = lambda: [name for name, it in lab.members().items() if (it["config"] or {}).get("cacheSize") == "33MiB"]
    cache = lambda: lab.get("clusters")["db"]["spec"]["config"]["cacheSize"]
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=10, shards=16, config={"cacheSize": "33MiB"}))
    assert lab.until(lambda: len(has_it()) >= 6, 40)
    lab.ebb("pause", "db")
    pods = lab.get("pods")
    victim = next(name for name in has_it() if pods[name]["host"] != pods["ebb-operator"]["host"])
    time.sleep(32)
    lab.say(f"{has_it()} run the config; the host of {victim} turns read-only")
    path = lab.home / "hosts" / pods[victim]["host"]
    lab.mount(path, "--bind", "-o", "ro", path)
    os.kill(pods[victim]["pid"], signal.SIGKILL)
    time.sleep(10)
    lab.expect(cache() == "33MiB", "the failed disk alone leaves the config in place")
    if "--control" not in sys.argv:
        lab.ebb("delete", "pods", victim)
    lab.until(lambda: cache() != "33MiB", 25, 0.5)
    lab.show()
    lab.say(lab.status().get("rollback"))
    subprocess.run(["umount", "--lazy", lab.mounts.pop()], check=True)
    lab.ebb("resume", "db")
    lab.expect(cache() == "33MiB", "the sound config is not rolled back")
    lab.converges(40)
    lab.figure = f"cacheSize is {cache()}, and {len(has_it())} of 10 members run 33MiB"
