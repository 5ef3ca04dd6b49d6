#!/usr/bin/env python3
"""A shard's three replicas are cut off, while the coordinators keep their quorum. A person gives the three up, the shard starts again
elsewhere and takes a write, and a client on the far side then reads at once.

That read may be refused, but not stale. With --control nobody runs the recovery.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=3,b=3,c=3")
    lab.create(members=9, coordinators=3, shards=64)
    lab.url, voters, pods = lab.json("endpoint", "db")["url"], lab.status()["coordinators"], lab.get("pods")
    side = lambda shard: sorted(replica["member"] for replica in shard["replicas"])
    shard = next(shard for shard in lab.json("shards", "db") if not set(side(shard)) & set(voters))
    apart = side(shard)
    other = next(name for name in lab.members() if name not in apart)
    key = next(key for n in range(9999) if shard["slots"][0] <= slot(key := f"k{n}") <= shard["slots"][1])
    hosts = [pods[name]["host"] for name in apart]
    lab.ebb("maintenance", *hosts, "--for", "1m", "--force")
    lab.until(lambda: (pod := lab.get("pods")["ebb-operator"])["pid"] and pod["host"] not in hosts, 10)
    lab.ebb("maintenance", *hosts, "--for", "0s")

    def ask(name, *command):
        """At a member's own port. A host's gateway would cross the cut, and a named library isn't sent to one."""
        host, port = pods[name]["address"].rsplit(":", 1)
        link = Link((host, int(port)), Client(lab.url).password, 10)
        link.call("CLIENT", "SETINFO", "LIB-NAME", "redis-py")
        return link.call(*command)

    assert ask(shard["primary"], "SET", key, "before") == "OK"
    agents = [lab.get("hosts")[host]["pid"] for host in hosts]
    lab.ebb("chaos", "partition", *apart)
    try:
        for pid in agents:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(6)
        if "--control" not in sys.argv:
            lab.say(lab.recovery(give_up=apart).stderr)
        wrote = lab.until(lambda: ask(other, "SET", key, "after") == "OK", 15)
        seen = ask(shard["primary"], "GET", key)
    finally:
        for pid in agents:
            os.kill(pid, signal.SIGCONT)
    lab.ebb("chaos", "heal")
    lab.figure = f"written: {wrote}; the read gave {seen!r}"
    lab.expect(not wrote or seen != b"before", "the read is not stale")
