#!/usr/bin/env python3
"""A gateway's only client, which reads its replies steadily, gets all of them.

It has read 1,100 small values on its connection. Then it sends one pipeline of 800 `GET`s of values of 1 MiB, and reads the
replies at 100 MB/s, as over a gigabit link. `--control` leaves out the small reads.

With `--redis-py` the client is redis-py with its defaults, on a link of 300 Mbit/s, and its pipeline is one `INCR` and 500 `GET`s
of 2 MiB. The `INCR` must take effect once. That needs root, `tc` and the `redis` package, and makes a network namespace.
"""

from harness import *

COUNT, VALUE, SMALL_READS = 800, os.urandom(MIB), 0 if "--control" in sys.argv else 1100

if "--redis-py" in sys.argv:
    import redis

    if not os.environ.get("EBB_OWN_NETWORK"):
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "EBB_OWN_NETWORK": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Lab() as lab:
        lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
        lab.create(members=5)
        client = redis.RedisCluster.from_url(lab.json("endpoint", "db")["url"])
        for number in range(20):
            client.set(f"{{t}}image:{number}", VALUE * 2)
        for _ in range(SMALL_READS):
            client.get("{t}small")
        # Gateways and members on one machine use Unix sockets, so this slows the client's traffic and little else.
        subprocess.run(
            ["tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "300mbit", "burst", "1mb", "latency", "20ms"],
            check=True,
        )
        pipeline = client.pipeline().incr("{t}count")
        for number in range(500):
            pipeline.get(f"{{t}}image:{number % 20}")
        count = pipeline.execute()[0]
        lab.expect(count == 1, "the INCR takes effect once")
        lab.figure = f"one INCR of a new key gave {count}"

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5)
    client = Client(lab.json("endpoint", "db")["url"])
    loader, link = links = [Link(client.seed, client.password, 30) for _ in range(2)]
    assert all(one.call("AUTH", "proxy", client.password) == "OK" for one in links)
    assert all(loader.call("SET", f"image:{number}", VALUE) == "OK" for number in range(40))
    for _ in range(SMALL_READS):
        link.call("GET", "small")

    link.send([("GET", f"image:{number % 40}") for number in range(COUNT)])
    got, began, ending = 0, time.monotonic(), "all came"
    try:
        while got < COUNT:
            assert link.read() == VALUE
            got += 1
            time.sleep(max(0, began + got * MIB / 100e6 - time.monotonic()))
    except OSError as error:
        ending = f"{error!r} after {time.monotonic() - began:.1f} s"
        lab.say("the endpoint's log ends: " + (lab.home / "endpoint" / "log").read_text().splitlines()[-1])
    lab.expect(got == COUNT, f"all {COUNT} replies come")
    lab.figure = f"{got} of {COUNT} replies; {ending}"
