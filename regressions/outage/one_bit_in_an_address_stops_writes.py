#!/usr/bin/env python3
"""One bit flips in one member's address, in one host's list. That host reboots while the orchestrator is down.

Members restart without the orchestrator, and its member has the other's right address, so the three zones must take writes.
With --control no bit flips.
"""

from backups import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1")
    home = lab.agent("c", "c-1", "c").home
    assert lab.until(lambda: len(lab.get("hosts")) == 3, 20)
    lab.create(members=3, coordinators=3, shards=4)
    lab.load(1)
    host = home / "hosts" / "c-1"
    lab.ebb("chaos", "kill", "orchestrator")
    lab.ebb("chaos", "kill", "all", home=home)
    drop_marks(host)
    if "--control" not in sys.argv:
        [file] = host.glob("clusters/*.json")
        sound = file.read_bytes()
        assert b'"1": "127.0.0.1' in sound
        file.write_bytes(sound.replace(b'"1": "127.0.0.1', b'"1": "127.0.0.3'))
    lab.agent("c", "c-1", "c")
    assert lab.until(lambda: lab.member_processes("db-3"), 30), "its member starts without the orchestrator"
    time.sleep(5)
    replies = Client(lab.url, 5).insist([("SET", f"probe:{n}", "x") for n in range(50)], time.monotonic() + 15)
    lab.expect(set(replies) == {"OK"}, f"writes go on: {set(replies)}")
    lab.figure = f"{replies.count('OK')} of 50 writes ran without the orchestrator"
    lab.ebb("up")
    lab.converges(40)
