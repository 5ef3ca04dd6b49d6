#!/usr/bin/env python3
"""Through the crash of a member each write takes effect once, and the caller sees only a delay (docs/clients.md).

That must hold however many gateways write to one key. Clients log in as `proxy` at each gateway of 90 hosts and raise
one counter, while its primary crashes. None may get an error. With --control only 60 of the gateways are used.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", ",".join(f"{zone}=18" for zone in "abcde"), "--ports", free_ports(400))
    lab.create(members=90, shards=90)
    urls = [urllib.parse.urlparse(url) for url in lab.json("endpoint", "db", "--all")["urls"][1:]]
    urls = urls[:60] if "--control" in sys.argv else urls
    stop, counts, errors = threading.Event(), [], []

    def count(url):
        link = Link((url.hostname, url.port), url.password, 60)
        link.call("AUTH", "proxy", url.password)
        while not stop.wait(0.005):
            began, reply = time.monotonic(), link.call("INCR", "visits")
            errors.append(f"{reply[:9]} after {time.monotonic() - began:.2f} s") if isinstance(
                reply, Refusal
            ) else counts.append(reply)

    threads = [threading.Thread(target=count, args=(url,), daemon=True) for url in urls]
    for thread in threads:
        thread.start()
    for _ in range(10):
        time.sleep(2.5)
        shard = next(it for it in lab.json("shards", "db") if it["slots"][0] <= slot("visits") <= it["slots"][1])
        lab.ebb("chaos", "kill", shard["primary"])
    time.sleep(2)
    stop.set()
    for thread in threads:
        thread.join()
    lab.figure = f"{len(urls)} gateways, {len(counts)} writes acknowledged, {len(errors)} errors"
    lab.expect(len(set(counts)) == len(counts) > 0, "no count was given twice")
    lab.expect(not errors, f"no caller saw an error {errors[:3] or ''}")
