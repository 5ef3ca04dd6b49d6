#!/usr/bin/env python3
"""`ebb import --from` a Valkey cluster that tells clients to use its hostnames, as behind NAT or in Kubernetes.

Its nodes' own IP addresses can't be reached from here. With --control they can.
"""

import redis
from harness import *

OWN_IP = "127.0.0.1" if "--control" in sys.argv else "127.0.0.9"
with Lab() as lab:
    words = f"""valkey-server --port 6401 --bind 127.0.0.1 --cluster-enabled yes --cluster-announce-ip {OWN_IP}
        --cluster-announce-hostname localhost --cluster-preferred-endpoint-type hostname"""
    lab.children.append(subprocess.Popen(words.split(), cwd=lab.root, stdout=subprocess.DEVNULL))
    assert lab.until(lambda: socket.socket().connect_ex(("127.0.0.1", 6401)) == 0, 20)
    node = redis.Redis("127.0.0.1", 6401)
    node.execute_command("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
    assert lab.until(lambda: "cluster_state:ok" in str(node.execute_command("CLUSTER", "INFO")), 20)
    assert redis.RedisCluster("localhost", 6401).set("key", "v")
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    done = lab.ebb("import", "db", "--from", "redis://localhost:6401", check=False)
    lab.figure = f"exit {done.returncode}: {done.stderr.strip()}"
    lab.expect(Client(lab.json("endpoint", "db")["url"]).call("GET", "key") == b"v", "the key is loaded")
