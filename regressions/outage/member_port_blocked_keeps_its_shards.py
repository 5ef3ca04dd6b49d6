#!/usr/bin/env python3
# Expected to fail
"""A member that no other host can connect to doesn't keep its keys from clients, or else Ebb says so (H1, H4, T1, T3).

The firewall of one host of five drops what other machines send to its member's port. Its own connections still work.
With --control the rule names a port that nothing uses.
"""

import itertools

from harness import *
from machines import CONTROL_IP, Machines

HOSTS, KEYS = ["a-1", "b-1", "c-1", "d-1", "e-1"], [f"key:{n}" for n in range(40)]


def failures(host):
    """Of a write and a read of each key, each on a connection of its own."""
    failed = []

    def attempt(*command):
        try:
            link = Link(gateways[host], password, 8)
            link.call("CLIENT", "SETINFO", "LIB-NAME", "mine")
            failed.extend(reply[:70] for reply in [link.call(*command)] if isinstance(reply, Refusal))
        except OSError as error:
            failed.append(repr(error))

    threads = [threading.Thread(target=attempt, args=it) for key in KEYS for it in (("SET", key, 1), ("GET", key))]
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
    lab.create(members=5, coordinators=3)
    lab.until(
        lambda: all(f"@10.9.0.{n}:" in lab.ebb("endpoint", "db", "--all").stdout for n in range(2, len(HOSTS) + 2)), 20
    )
    lab.until(lambda: len({shard["primary"] for shard in lab.json("shards", "db")}) == len(HOSTS), 20)
    time.sleep(2)
    urls = {url.hostname: url for url in map(urllib.parse.urlparse, lab.json("endpoint", "db", "--all")["urls"])}
    gateways = {host: (f"10.9.0.{n}", urls[f"10.9.0.{n}"].port) for n, host in enumerate(HOSTS, 2)}
    password = urls["10.9.0.2"].password
    lab.expect(not failures("a-1"), "every key can be written and read at first")

    port = next(pod["address"] for pod in lab.get("pods").values() if pod["host"] == "e-1" and pod["address"])
    rule = f"iifname own tcp dport {9 if '--control' in sys.argv else port.split(':')[1]} drop"
    table = f"table ip wall {{\n chain c {{ type filter hook input priority 0; {rule}; }}\n}}\n"
    subprocess.run([*machines.entries["e-1"], "nft", "-f", "-"], input=table, text=True, check=True)

    end, rounds = time.monotonic() + 70, []
    while time.monotonic() < end and len(rounds) < 100:
        failed, status = failures("a-1"), lab.status()
        rounds.append((len(failed), status["state"] == "converged" and lab.complaints() == "[[], [], []]"))
        lab.say(f"{dict(collections.Counter(failed))}; {status['state']} {lab.complaints()[:150]}")
        time.sleep(1)
    lab.show()
    hidden = sum(bool(before and is_calm and after) for (before, is_calm), (after, _) in itertools.pairwise(rounds))
    lab.expect(not hidden, "a sound host's clients are served again, or else `ebb status` says that something is wrong")
    lab.figure = (
        f"after 70 s {rounds[-1][0]} of {2 * len(KEYS)} requests fail; {hidden} statuses amid failures were calm"
    )
