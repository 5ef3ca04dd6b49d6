#!/usr/bin/env python3
"""Clients count on one key through two gateways. Through a third, another deletes large values of the same slot.

Each deletion must read its value from a table first, and must not be overtaken for ever meanwhile.
With --control nobody counts.
"""

from harness import *


def link_to(url):
    url = urllib.parse.urlparse(url)
    link = Link((url.hostname, url.port), url.password, 40)
    link.call("AUTH", "proxy", url.password)
    return link


def count(link):
    while not stop.is_set():
        link.call("INCR", "{a}:count")


with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", members=5, mib=1, config={"cacheSize": "8MiB"})
    urls, stop = lab.json("endpoint", "db", "--all")["urls"][-3:], threading.Event()
    link = link_to(urls[0])
    for number in range(40):
        link.call("SET", f"{{a}}:{number}", os.urandom(8 * MIB))
    time.sleep(3)
    counters = [threading.Thread(target=count, args=[link_to(url)]) for url in urls[1:] * 4]
    for counter in [] if "--control" in sys.argv else counters:
        counter.start()
    took = []
    while len(took) < 20 and sum(took) < 20:
        began = time.monotonic()
        reply = link.call("DEL", f"{{a}}:{len(took)}")
        took.append(time.monotonic() - began)
        if reply != 1:
            lab.expect(False, f"a deletion runs: {reply}")
    stop.set()
    lab.expect(max(took) < 3, "each takes under 3 s")
    lab.figure = f"{len(took)} deletions, the slowest in {max(took):.2f} s"
