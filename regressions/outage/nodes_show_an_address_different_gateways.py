#!/usr/bin/env python3
"""Every node must show an address the same gateway, and go on showing it, or its clients would change gateways by themselves.

New addresses make their first contact at every node at once. They ask again after every pod has been deleted, while the coordinators
are frozen, and after those are back. Addresses that first come while the coordinators are frozen must be served, and stay where they are.

--control leaves the faults out.
"""

from concurrent.futures import ThreadPoolExecutor

from addresses import LinkFrom, all_gateways, gateway_of
from harness import *


def shown(sources):
    with ThreadPoolExecutor(len(nodes)) as pool:
        return {it: set(pool.map(lambda node, it=it: gateway_of(it, url, node), nodes)) for it in sources}


def signal_coordinators(number):
    for line in subprocess.run(["ps", "-ww", "-eo", "pid,args"], capture_output=True, text=True).stdout.splitlines():
        if "internal member" in line and str(lab.root) in line and any(f"pods/{it}/" in line for it in coordinators):
            os.kill(int(line.split()[0]), number)


with Lab() as lab:
    lab.ebb("up")
    lab.create(members=15, coordinators=3)
    url, has_faults = lab.json("endpoint", "db")["url"], "--control" not in sys.argv
    assert lab.until(lambda: len(all_gateways(url)) == 15, 20)
    nodes = [Client(url).seed, *all_gateways(url)]
    first = shown(f"127.0.1.{n}" for n in range(1, 19))
    lab.expect(all(len(it) == 1 for it in first.values()), "all nodes agree at an address's first contact")

    if has_faults:
        lab.ebb("delete", "pods", "--all")
    lab.converges(40)
    lab.expect(lab.until(lambda: shown(first) == first, 10), "no address has moved after the deletion")

    coordinators = [name for name, member in lab.members().items() if member["coordinator"] and has_faults]
    signal_coordinators(signal.SIGSTOP)
    try:
        time.sleep(4)
        late = shown(f"127.0.2.{n}" for n in range(1, 7))
        lab.expect(all(len(it) == 1 for it in late.values()), "all nodes agree on new addresses without coordinators")
        lab.expect(shown(first) == first, "the last table stands without coordinators")
        links = [LinkFrom(source, min(gateways), url) for source, gateways in late.items()]
        for link in links:
            link.send([("GET", "key")])
        time.sleep(2)
    finally:
        signal_coordinators(signal.SIGCONT)
    lab.converges(40)
    lab.expect(lab.until(lambda: shown(first | late) == first | late, 10), "no address has moved at their return")
    lab.figure = f"{len(first)} addresses use {len(set().union(*first.values()))} gateways"
