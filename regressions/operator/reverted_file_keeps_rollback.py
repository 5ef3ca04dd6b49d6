#!/usr/bin/env python3
"""A pipeline applies a file whose annotation names its commit. One commit has a bad config, which is rolled back. The next reverts it.

The cluster then runs what the file says, so `ebb wait` must succeed. With --control the file has no annotation.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")

    def apply(commit, cache):
        file = json.loads(lab.spec(members=3, coordinators=3, config={"cacheSize": cache}))
        if "--control" not in sys.argv:
            file["metadata"]["annotations"] = {"commit": commit}
        lab.ebb("apply", "-f", "-", stdin=json.dumps(file))
        return lab.ebb("wait", "db", "--timeout", "30s", check=False).returncode

    assert apply("one", "64MiB") == 0 and apply("two", "1000TiB") == 1
    codes = [apply(commit, "64MiB") for commit in ("three", "four", "five")]
    lab.show()
    lab.figure = f"after the revert and two more commits, ebb wait exits {codes}; the state is {lab.status()['state']}"
    lab.expect(codes == [0, 0, 0], "the reverted file is reported as a success")
