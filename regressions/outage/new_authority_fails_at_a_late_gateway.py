#!/usr/bin/env python3
"""A client that is given what `ebb ca` prints can connect.

One host's agent is stopped, which leaves its gateway serving. The authority is rotated, and the command says "Give clients what
`ebb ca` now prints". An application is restarted with that. With --control, the agent runs.
"""

import redis
from harness import *
from rebuilds import folder_of, gateways

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5)
    time.sleep(3)
    host = folder_of(lab, gateways(lab)[0]).parent.name
    if "--control" not in sys.argv:
        os.kill(lab.get("hosts")[host]["pid"], signal.SIGTERM)
    advice = lab.ebb("ca", "--rotate").stdout
    lab.say(advice)
    (authority := lab.root / "ca.pem").write_text(lab.ebb("ca").stdout)
    url, outcomes, ends = (
        lab.ebb("endpoint", "db", "--tls").stdout.strip(),
        collections.Counter(),
        time.monotonic() + 45,
    )
    time.sleep(5)
    while time.monotonic() < ends:
        try:
            outcomes[redis.RedisCluster.from_url(url, ssl_ca_certs=str(authority)).set("key", "value")] += 1
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            outcomes[str(error).partition("[SSL: ")[2][:25] or str(error)] += 1
        time.sleep(1)
    lab.show()
    lab.figure = f"from 5 to 45 s after the rotation, new clients' writes got {dict(outcomes)}"
    is_advised = "now prints" in advice or "--control" in sys.argv
    lab.expect(set(outcomes) == {True} or not is_advised, "a client that follows the command's advice can write")
