#!/usr/bin/env python3
"""A write that got `UNCERTAIN` never takes effect after one that was sent later (docs/guarantees.md).

A gateway's large packets to one member are lost for half a second, in which default redis-py's connection is reset. Its resend gets
`UNCERTAIN`, and its next write, to another member, `OK`. With --control the connection isn't reset.
"""

import select
import struct

import redis
from harness import *
from links import FAR, FarHost


def relay(server, address, cut):
    """Resets both sides of a connection once `cut(is_reply)` says so, which it asks before a reply and after a request."""

    def carry(near):
        with near, socket.create_connection(address) as far:
            while data := (side := select.select([near, far], [], [])[0][0]).recv(1 << 20):
                if side is near:
                    far.sendall(data)
                if cut(side is far):
                    for each in near, far:
                        each.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                    far.close()
                    time.sleep(0.05)
                    return
                if side is far:
                    near.sendall(data)

    while True:
        threading.Thread(target=carry, args=[server.accept()[0]], daemon=True).start()


def cut(is_reply):
    if armed and not is_reply:
        time.sleep(0.05)
        return armed.pop()


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


with Lab() as lab:
    far = FarHost(lab)
    seed, other, armed, late = Client(far.gateway.geturl()), Client(lab.url), [], 0
    other = Link(other.seed, other.password)
    other.call("AUTH", "proxy", seed.password)
    server = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=relay, args=[server, seed.seed, cut], daemon=True).start()
    client = redis.Redis(*server.getsockname(), username="proxy", password=seed.password)
    for n in range(10):
        shards = lab.json("shards", "db")
        keys = [f"key:{n}:{m}" for m in range(50)]
        led = {it["primary"]: key for key in keys for it in shards if it["slots"][0] <= slot(key) <= it["slots"][1]}
        first = led.pop(next(name for name, pod in lab.get("pods").items() if pod["address"] == far.member))
        second = led.popitem()[1]
        client.set(first, "old"), client.set(second, "old")
        rule = f"ip saddr {FAR} tcp dport {far.member.split(':')[1]} meta length > 1000 drop"
        nft(f"table ip cut {{\n chain c {{ type filter hook input priority 0; {rule}; }}\n}}\n")
        (mend := threading.Timer(0.5, nft, ["delete table ip cut\n"])).start()
        armed += [True] * ("--control" not in sys.argv)
        try:
            reply = client.set(first, "new" * 400)
        except redis.ResponseError as error:
            reply = error
        client.set(second, "new")
        before = other.call("GET", first)[:3]
        mend.join()
        time.sleep(2)
        after = other.call("GET", first)[:3]
        lab.say(f"after the later write's OK the key was {before}, and then {after}. Its write got {reply}")
        late += before != after
    lab.figure = f"{late} of 10 writes took effect after their client's next one"
    lab.expect(not late, "no write lands after a later one")
