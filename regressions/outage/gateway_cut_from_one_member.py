#!/usr/bin/env python3
"""One host can't reach one member, and both reach everything else. A plain client of that host's gateway must be able
to write every key within 15 s, as a client of any other gateway is, and each increment must count once.

The host has a network namespace of its own, and a firewall rule drops the packets. With --control nothing is dropped.
"""

import harness
from harness import *

run = lambda command, **more: subprocess.run(command, shell=True, check=True, text=True, **more)
with Lab() as lab:
    lab.children.append(holder := subprocess.Popen(["unshare", "--net", "sleep", "200"]))
    lab.until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
    inside = f"nsenter --net=/proc/{holder.pid}/ns/net"
    run(f"ip link add near type veth peer name far netns {holder.pid}")
    run("ip address add 10.9.0.1/24 dev near && ip link set near up")
    run(f"{inside} sh -c 'ip address add 10.9.0.2/24 dev far && ip link set far up && ip link set lo up'")
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1", "--listen", "10.9.0.1:7000")
    wrapper = lab.root / "ebb-inside"
    wrapper.write_text(f'#!/bin/sh\nexec {inside} {EBB} "$@"\n')
    wrapper.chmod(0o700)
    harness.EBB = str(wrapper)
    lab.agent("e", "e-1", "e", "10.9.0.2")
    harness.EBB = EBB
    lab.until(lambda: len(lab.get("hosts")) == 5, 10)
    lab.create(members=5)
    lab.load(1)

    url = urllib.parse.urlparse(next(url for url in lab.json("endpoint", "db", "--all")["urls"] if "10.9.0.2" in url))
    link, keys = Link((url.hostname, url.port), url.password, 30), [f"count:{n}" for n in range(200)]
    done, unsure = collections.Counter(), collections.Counter()

    def all_succeed():
        link.send([("INCR", key) for key in keys])
        replies = [link.read() for _ in keys]
        done.update(key for key, reply in zip(keys, replies) if isinstance(reply, int))
        unsure.update(key for key, reply in zip(keys, replies) if str(reply).startswith("UNCERTAIN"))
        return all(isinstance(reply, int) for reply in replies)

    lab.expect(all_succeed(), "every key can be written before the cut")
    leader = lab.status()["coordinatorHealth"]["leader"]
    pods = lab.get("pods")
    far = next(pod for name, pod in pods.items() if pod["address"] and name != leader and pod["host"] != "e-1")
    if "--control" not in sys.argv:
        rule = f"ip saddr 10.9.0.2 tcp dport {far['address'].split(':')[1]} drop"
        run("nft -f -", input=f"table ip cut {{\n chain in {{ type filter hook input priority 0; {rule}; }}\n}}\n")
    began = time.monotonic()
    held = lab.until(all_succeed, 15) and time.monotonic() - began < 15
    lab.figure = f"{'all' if held else 'not all'} keys are written after {time.monotonic() - began:.0f} s"
    lab.show()
    lab.expect(held and all(all_succeed() for _ in range(50)), "every key can be written while the link is cut")

    run("nft flush ruleset")
    is_direct = lambda: far["address"] in run(f"{inside} ss -Htnp state established", capture_output=True).stdout
    lab.expect(lab.until(lambda: all_succeed() and is_direct(), 15), "and once it has healed")
    lab.expect(all(all_succeed() for _ in range(50)), "with no error after that")
    counts = Client(lab.url).insist([("GET", key) for key in keys], time.monotonic() + 10)
    lab.expect(
        all(0 <= int(count) - done[key] <= unsure[key] for key, count in zip(keys, counts)), "each counted once"
    )
