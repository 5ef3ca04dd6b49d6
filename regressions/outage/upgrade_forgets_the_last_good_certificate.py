#!/usr/bin/env python3
"""If `clients.pem` is wrong, the gateway keeps the last good one.

A renewal leaves the file without its key, and clients go on. The installation is upgraded later. With --control, the file stays good.
"""

import redis
from harness import *
from rebuilds import rebuild

with Lab() as lab:
    openssl = lambda words: subprocess.run(["openssl", *words.split()], cwd=lab.root, check=True, capture_output=True)
    new = "req -x509 -days 30 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256"
    openssl(f"{new} -subj /CN=company -keyout ca.key -out ca.pem")
    leaf = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"
    openssl(f"{new} -subj /CN=db -CA ca.pem -CAkey ca.key {leaf} -keyout leaf.key -out leaf.pem")
    supply = lambda *names: (lab.home / "clients.pem").write_text("".join((lab.root / it).read_text() for it in names))

    def connect():
        try:
            url = lab.ebb("endpoint", "db", "--tls").stdout.strip()
            return redis.RedisCluster.from_url(url, ssl_ca_certs=str(lab.root / "ca.pem")).set("key", "value")
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            return str(error).partition("[SSL: ")[2][:25] or str(error)

    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3)
    supply("leaf.pem", "leaf.key"), time.sleep(3)
    assert connect() is True
    if "--control" not in sys.argv:
        supply("leaf.pem")
    time.sleep(10)
    lab.expect(connect() is True, f"a new client connects, and the warnings are {lab.status()['warnings']}")
    if not lab.ebb(
        "upgrade", "--to", os.environ.get("EBB_NEXT") or rebuild(lab), check="--control" in sys.argv
    ).returncode:
        lab.ebb("wait", "--all", "--timeout", "90s")
    lab.show()
    lab.figure = f"after the upgrade, a new client's write gives {connect()}"
    lab.expect(connect() is True, "a new client still connects")
