#!/usr/bin/env python3
"""Five members shrink to three, and the machine of a zone's only member dies just as the leavers pass their proof. That zone has a
spare host, on which the member is replaced.

The cluster must take writes again and converge, with no person. With --control the machine dies once the shrink has ended.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    spec = lambda zones: {
        "members": sum(zones.values()),
        "zones": zones,
        "coordinators": 3,
        "shards": 8,
        "replaceAfter": "10s",
    }
    small, keys = spec({"a": 1, "b": 1, "c": 1}), [f"key:{n}" for n in range(100)]
    lab.create(**small)
    lab.url = lab.json("endpoint", "db")["url"]
    put = lambda seconds: (
        Client(lab.url).insist([("SET", k, "x") for k in keys], time.monotonic() + seconds).count("OK")
    )
    # The moment lasts about a tenth of a second, so it may take a few tries.
    for attempt in range(1, 5):
        operator, leader = lab.get("pods")["ebb-operator"], lab.members()[lab.status()["coordinatorHealth"]["leader"]]
        zone = next(zone for zone in "abc" if zone not in (operator["host"][0], leader["zone"]))
        lab.create(**spec({name: 1 if name == zone else 2 for name in "abc"}))
        assert put(10) == len(keys)
        [victim] = (pod for pod in lab.get("pods").values() if pod["role"] == "member" and pod["host"][0] == zone)
        with (lab.home / "hosts" / operator["host"] / "pods" / "ebb-operator" / "log").open() as log:
            log.seek(0, os.SEEK_END)
            threading.Thread(target=lambda: lab.ebb("apply", "-f", "-", stdin=lab.spec(**small))).start()
            assert lab.until(lambda: "is verified" in log.read(), 30, 0.001)
        if "--control" in sys.argv:
            lab.ebb("wait", "db", "--timeout", "30s")
            time.sleep(2)
        os.kill(victim["pid"], signal.SIGSTOP)
        lab.ebb("chaos", "down", victim["host"])
        written = put(60)
        lab.say(f"try {attempt}: {written} keys written, and the stages are {dict(lab.stages())}")
        if written < len(keys) or time.monotonic() - lab.began > 60 or "--control" in sys.argv:
            break
        lab.ebb("chaos", "heal")
        lab.ebb("wait", "db", "--timeout", "30s")
    lab.show()
    lab.figure = f"at try {attempt}, {written} of {len(keys)} keys can be written within 60 s"
    if not lab.expect(written == len(keys), "every key can be written with no person"):
        done = lab.ebb("forget", victim["host"], check=False)
        lab.figure += f", and {put(15)} after `ebb forget` (exit {done.returncode})"
