#!/usr/bin/env python3
"""A sound config is paused in its third zone. The file system of a host that has it turns read-only, and its member's pod is deleted,
so the agent can't start the new one. The file system is mended, the member runs for 10 s, and its process is killed once.

Only a config that members can't start with is rolled back. With `--control` the file system never turns read-only.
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
    time.sleep(3)
    path = lab.home / "hosts" / pods[victim]["host"]
    if "--control" not in sys.argv:
        lab.mount(path, "--bind", "-o", "ro", path)
    lab.ebb("delete", "pods", victim)
    time.sleep(10)
    if lab.mounts:
        subprocess.run(["umount", "--lazy", lab.mounts.pop()], check=True)
    assert lab.until(lambda: lab.get("pods")[victim]["pid"], 20)
    time.sleep(10)
    lab.expect(cache() == "33MiB", "the failed starts alone leave the config in place")
    os.kill(lab.get("pods")[victim]["pid"], signal.SIGKILL)
    lab.until(lambda: cache() != "33MiB", 10, 0.5)
    lab.say(lab.status().get("rollback"))
    lab.ebb("resume", "db")
    lab.expect(cache() == "33MiB", "the sound config is not rolled back")
    lab.converges(40)
    lab.figure = f"cacheSize is {cache()}, and {len(has_it())} of 10 members run 33MiB"
