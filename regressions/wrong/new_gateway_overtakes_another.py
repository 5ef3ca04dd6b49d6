#!/usr/bin/env python3
"""In an upgrade no write changes its order (docs/upgrades.md).

A client has sent a write to a gateway that stands still, and a later one to its own, which is replaced while that write waits for
the first. The new process must not run it yet, nor another that comes just after. It goes forward with the first write at the standby, and
back with it at a third gateway. With --control nothing is upgraded.
"""

import select

from harness import *
from rebuilds import as_library, folder_of, gateways, pid_of, rebuild


def overtakers(other, *flags):
    earlier, waiting, late = (as_library(lab, it) for it in (other, own, own))
    predecessor = pid_of(lab, own)
    log = (folder_of(lab, own) / "log").open()
    log.read()
    has_logged = lambda words: "--control" in sys.argv or words in log.read()
    [link.call("SET", "key", 0) for link in (earlier, waiting, late)]
    if "--control" not in sys.argv:
        lab.ebb("upgrade", *flags)
    lab.expect(
        lab.until(lambda: earlier.call("GET", "key") and has_logged("changing from"), 60, 0.001), "it is replaced"
    )
    time.sleep(0.6 * ("--control" in sys.argv))
    os.kill(predecessor, signal.SIGSTOP)
    os.kill(pid := pid_of(lab, other), signal.SIGSTOP)
    try:
        earlier.send([("SET", "key", 1)])
        waiting.send([("SET", "key", 2)])
        os.kill(predecessor, signal.SIGCONT)
        lab.until(lambda: has_logged("connections on"), 2, 0.005)
        late.send([("SET", "key", 2)])
        time.sleep(0.3)
        answered = select.select([waiting.socket, late.socket], [], [], 0)[0]
    finally:
        os.kill(pid, signal.SIGCONT)
    replies = {link: link.read() for link in (earlier, waiting, late)}
    lab.say(f"replies {list(replies.values())}, and the key is {late.call('GET', 'key')}")
    [link.socket.shutdown(socket.SHUT_RDWR) for link in replies]
    lab.ebb("wait", "--all", "--timeout", "60s")
    return sum(link.socket in answered and reply == "OK" for link, reply in replies.items())


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.until(lambda: len(gateways(lab)) == 3, 20)
    time.sleep(4)
    own, standby, third = gateways(lab)
    counts = [overtakers(standby, "--to", rebuild(lab), "--soak", "1s"), overtakers(third, "--rollback")]
    lab.figure = f"{counts} writes overtook"
    lab.expect(not any(counts), "later writes wait for the earlier one")
