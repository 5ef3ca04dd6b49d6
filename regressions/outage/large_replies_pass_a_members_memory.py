#!/usr/bin/env python3
"""A member needs `cacheSize` plus 256 MiB (H13, docs/deploy.md).

On each of five machines, four clients fetch the same 48 values of 1 MiB with `MGET`, twice, and read every reply at once.
The members' links carry 1 Gbit/s. Nothing fails. With --control the clients `GET` the values one by one.
"""

from harness import *
from machines import CONTROL_IP, Machines, run

HOSTS, KEYS, CACHE_MIB = ["a-1", "b-1", "c-1", "d-1", "e-1"], [f"{{model}}:{n}" for n in range(48)], 64
replies = []


def fetch(host):
    link = Link(gateways[host], password, 40)
    for _ in range(2):
        got = [link.call("GET", key) for key in KEYS] if "--control" in sys.argv else link.call("MGET", *KEYS)
        replies.append(got[:60] if isinstance(got, Refusal) else "whole" if got == [value] * len(KEYS) else "other")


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
    lab.create(members=5, coordinators=3, config={"cacheSize": f"{CACHE_MIB}MiB"})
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
    pids = {name: pod["pid"] for name, pod in lab.get("pods").items() if pod["address"]}

    threads = [threading.Thread(target=fetch, args=(host,)) for host in HOSTS for _ in range(4)]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    peak = lambda pid: int(pathlib.Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    peaks = {name: peak(pid) for name, pid in pids.items()}
    lab.expect(max(peaks.values()) <= CACHE_MIB + 256, f"no member passes {CACHE_MIB + 256} MiB")
    lab.figure = f"peaks in MiB {peaks}; replies {dict(collections.Counter(replies))}"
