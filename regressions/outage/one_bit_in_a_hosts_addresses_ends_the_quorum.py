#!/usr/bin/env python3
"""One bit flips on one host's disk, in its file of a cluster's addresses. That host reboots while the orchestrator is down.

The other four hosts, with four of the five coordinators, are never touched. The cluster must converge with no person.
With --control the host reboots with no flipped bit.
"""

from backups import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1")
    home = lab.agent("e", "e-1", "e").home
    assert lab.until(lambda: len(lab.get("hosts")) == 5, 20)
    lab.create(members=5)
    lab.load(1)
    host = home / "hosts" / "e-1"
    lab.ebb("chaos", "kill", "orchestrator")
    lab.ebb("chaos", "kill", "all", home=home)
    drop_marks(host)
    if "--control" not in sys.argv:
        [file] = host.glob("clusters/*.json")
        sound = file.read_bytes()
        assert b'"lineage": 0' in sound
        file.write_bytes(sound.replace(b'"lineage": 0', b'"lineage": 1'))
    lab.agent("e", "e-1", "e")
    assert lab.until(lambda: lab.member_processes("db-5"), 30), "its member starts without the orchestrator"
    time.sleep(3)
    lab.ebb("up")
    lab.converges(40, members=5)
    keys = [f"probe:{n}" for n in range(50)]
    replies = Client(lab.url, 5).insist([("SET", key, "x") for key in keys], time.monotonic() + 5)
    lab.expect(set(replies) == {"OK"}, "writes go on")
    logs = sorted({log.parts[-5] for log in lab.home.glob("hosts/*/volumes/*/coordinator/log.*")})
    lab.figure = f"the cluster is {lab.status()['state']}, and the coordinators on {logs} set their logs aside"
