#!/usr/bin/env python3
"""Reads within the limits are answered by a healthy cluster, or refused at once as an overload (L30, H6).

On each of five machines, four clients fetch the same 60 values of 1 MiB with `MGET`, twice. The hosts' links carry 1 Gbit/s,
so each round could arrive in 9 s, and the clients wait for 30 s. With --control the clients `GET` the values one by one.
"""

from harness import *
from machines import CONTROL_IP, Machines, run

HOSTS, KEYS = ["a-1", "b-1", "c-1", "d-1", "e-1"], [f"{{model}}:{n}" for n in range(60)]
replies, sent_at = [], []


def fetch(host):
    link = Link(gateways[host], password, 40)
    for _ in range(2):
        began = time.monotonic()
        got = [link.call("GET", key) for key in KEYS] if "--control" in sys.argv else link.call("MGET", *KEYS)
        sent_at.extend([] if isinstance(got, Refusal) else [began])
        replies.append(got[:90] if isinstance(got, Refusal) else "whole" if got == [value] * len(KEYS) else "other")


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
    value, link = os.urandom(MIB), Link(gateways["a-1"], password, 40)
    lab.expect(all(link.call("SET", key, value) == "OK" for key in KEYS), "the values are written")
    for host in HOSTS:
        run(" ".join(machines.entries[host]) + " tc qdisc add dev own root tbf rate 1gbit burst 200k latency 20ms")

    threads = [threading.Thread(target=fetch, args=(host,)) for host in HOSTS for _ in range(4)]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    lab.expect(
        all(it == "whole" or "overloaded" in it for it in replies),
        "each client gets its values, or hears of an overload",
    )
    if "--control" not in sys.argv:
        lead = max((began - min(sent_at[place:]) for place, began in enumerate(sent_at)), default=0)
        lab.expect(lead < 10, f"no request is overtaken by one that was sent 10 s later: the most was {lead:.1f} s")
    lab.figure = f"replies {dict(collections.Counter(replies))}"
