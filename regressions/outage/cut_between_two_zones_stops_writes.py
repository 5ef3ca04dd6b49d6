#!/usr/bin/env python3
"""When the link between two sound members fails, the third replica leads their shards (H4, docs/health.md).

Three members in three zones. The two that don't lead the coordinators can't reach each other, and all else works.
With --control nothing is cut.
"""

from harness import *
from machines import CONTROL_IP, Machines

HOSTS, KEYS = ["a-1", "b-1", "c-1"], [f"key:{n}" for n in range(60)]


def failures(host):
    """Of a write of each key, each on a connection of its own."""
    failed = []

    def attempt(*command):
        try:
            link = Link(gateways[host], password, 8)
            link.call("CLIENT", "SETINFO", "LIB-NAME", "mine")
            failed.extend(reply[:70] for reply in [link.call(*command)] if isinstance(reply, Refusal))
        except OSError as error:
            failed.append(repr(error))

    threads = [threading.Thread(target=attempt, args=("SET", key, 1)) for key in KEYS]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    return failed


with Lab() as lab:
    machines = Machines(lab)
    lab.ebb("up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400")
    token = lab.ebb("token", "create", "hosts", "--role", "join", check=False).stdout
    for host in HOSTS:
        (machines.add(host) / "token").write_text(token)
    machines.acquaint()
    for host in HOSTS:
        machines.agent(host)
    lab.until(lambda: len(lab.get("hosts")) == len(HOSTS), 20)
    lab.create(members=3, coordinators=3)
    lab.until(
        lambda: all(f"@10.9.0.{n}:" in lab.ebb("endpoint", "db", "--all").stdout for n in range(2, len(HOSTS) + 2)), 20
    )
    lab.until(lambda: len({shard["primary"] for shard in lab.json("shards", "db")}) == len(HOSTS), 20)
    time.sleep(2)
    urls = {url.hostname: url for url in map(urllib.parse.urlparse, lab.json("endpoint", "db", "--all")["urls"])}
    gateways = {host: (f"10.9.0.{n}", urls[f"10.9.0.{n}"].port) for n, host in enumerate(HOSTS, 2)}
    password = urls["10.9.0.2"].password
    hub = lab.get("pods")[lab.status()["coordinatorHealth"]["leader"]]["host"]
    one, other = (host for host in HOSTS if host != hub)
    lab.expect(not failures(hub), "every key can be written at first")

    if "--control" not in sys.argv:
        rule = f"ip saddr {gateways[other][0]} drop"
        table = f"table ip cut {{\n chain c {{ type filter hook input priority 0; {rule}; }}\n}}\n"
        subprocess.run([*machines.entries[one], "nft", "-f", "-"], input=table, text=True, check=True)

    end, rounds = time.monotonic() + 90, []
    while time.monotonic() < end and len(rounds) < 100:
        rounds.append(len(failed := failures(hub)))
        led = collections.Counter(shard["primary"] for shard in lab.json("shards", "db"))
        lab.say(f"{dict(collections.Counter(failed))}; primaries {dict(led)}")
        time.sleep(1)
    lab.show()
    lab.expect(not all(rounds[-5:]), f"within 90 s, clients at {hub} can write every key again")
    lab.figure = f"after 90 s {rounds[-1]} of {len(KEYS)} writes fail"
