#!/usr/bin/env python3
"""A pipeline of default redis-py keeps its order, or fails, if a hand-over's notice changes the map while it is split.

Each client sends SET key 1, SET key 2. A `shared` one stands still between routing the two, while another thread goes on
reading. An `idle` one has one thread and never stands still: it only begins its pipeline late, and must get no error.
Each goes on either 2.6 s after the first client has its new map, or once the host is sealed.
In `shared-waking` both threads begin after the seal, and the pipeline stands still only for the other's one GET.
Name cases to run only those.
"""

import redis
from harness import *


class Stalling(str):
    """A key that holds up its thread when its slot is first worked out."""

    def encode(self, *args):
        self.reached.set()
        self.go.wait()
        return str.encode(self, *args)


def send(name, client, go, reached):
    key = name
    if name.startswith("shared"):
        key = Stalling(name)
        key.go, key.reached = go, reached
    else:
        reached.set()
        go.wait()
    try:
        replies = client.pipeline().set(name, 1).set(key, 2).execute()
        seen[name] = "in order" if (replies, client.get(name)) == ([True, True], b"2") else "REORDERED"
    except redis.RedisError as error:
        seen[name] = "refused" if "UNCERTAIN not run" in str(error) else repr(error)


def read_until_moved(client):
    old = client.get_node_from_key("other").name
    while client.get_node_from_key("other").name == old:
        client.get("other")
        time.sleep(0.01)
    moved.set()


def wake(name, client):
    moments["after"].wait()
    go, reached = threading.Event(), threading.Event()
    threading.Thread(target=send, args=(name, client, go, reached), daemon=True).start()
    reached.wait()
    client.get("other")
    go.set()


seen, moved, moments = {}, threading.Event(), {"before": threading.Event(), "after": threading.Event()}
with Lab() as lab:
    lab.ebb("up")
    lab.create(members=5)
    url = lab.json("endpoint", "db")["url"]
    cases = sys.argv[1:] or ["shared-before", "shared-after", "shared-waking", "idle-before", "idle-after"]
    threading.Thread(target=read_until_moved, args=[redis.RedisCluster.from_url(url)], daemon=True).start()
    for name in cases:
        client, reached = redis.RedisCluster.from_url(url), threading.Event()
        client.set(name, 0)
        if name == "shared-waking":
            threading.Thread(target=wake, args=(name, client), daemon=True).start()
            continue
        threading.Thread(target=send, args=(name, client, moments[name.split("-")[1]], reached), daemon=True).start()
        reached.wait()
        if name.startswith("shared"):
            threading.Thread(target=read_until_moved, args=[client], daemon=True).start()
    lab.expect(lab.until(lambda: any(host["clients"] for host in lab.get("hosts").values()), 20), "they are counted")
    host = max(lab.get("hosts").values(), key=lambda host: host["clients"] or 0)["name"]
    lab.ebb("maintenance", host, "--for", "10m")
    lab.expect(moved.wait(20), "a busy client has moved")
    time.sleep(2.6)
    moments["before"].set()
    lab.ebb("wait", "--hosts", host, "--timeout", "20s")
    time.sleep(3)
    moments["after"].set()
    lab.expect(lab.until(lambda: len(seen) == len(cases), 40), "none hangs")
    lab.figure = str(dict(sorted(seen.items())))
    allowed = {"shared": ("in order", "refused"), "idle": ("in order",)}
    lab.expect(all(seen[name] in allowed[name.split("-")[0]] for name in cases), "each keeps its order")
