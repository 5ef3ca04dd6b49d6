#!/usr/bin/env python3
"""A home whose cluster is stopped is moved by copying, and started with `--from-copy`. Its next plain `ebb up`, as at a boot, must work.

The cluster's volumes are still copies, so it must not serve before `ebb recover`. With `--control` the home isn't moved.
"""

from backups import *

SPEC = {"members": 3, "coordinators": 3, "shards": 4}

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(**SPEC)
    call = lambda *words: Client(lab.json("endpoint", "db")["url"]).insist([words], time.monotonic() + 5)[0]
    assert call("SET", "balance", "kept") == "OK"
    lab.ebb("delete", "cluster", "db")
    assert lab.until(lambda: not list(lab.home.glob("hosts/*/pods/db-*/pod.json")), 10)
    lab.ebb("down")
    if "--control" not in sys.argv:
        subprocess.run(["sh", "-ec", "cp -a home moved; rm -r home; mv moved home"], cwd=lab.root, check=True)
        up_from_copy(lab)
        lab.ebb("down")
    lab.ebb("up")
    lab.ebb("apply", "-f", "-", stdin=lab.spec(**SPEC))
    if "--control" not in sys.argv:
        lab.expect(isinstance(call("GET", "balance"), Refusal), "the copied volumes serve nothing unasked")
        lab.recover()
    lab.converges(20)
    lab.expect(call("GET", "balance") == b"kept", "the cluster has its data")
    lab.ebb("down")
    each = "for v in home/hosts/*/volumes; do cp -a $v moved; rm -r $v; mv moved $v; done"
    subprocess.run(["sh", "-ec", each], cwd=lab.root, check=True)
    expect_refusal(lab, "copied volumes of a running cluster in an original home")
    lab.figure = "the home starts"
