#!/usr/bin/env python3
"""One read that is within the documented limits doesn't take a cluster down.

One client sends one command, and closes its connection after 6 s. Meanwhile two others write small keys.

  (default)  EXISTS naming one key 100,000 times, which is 700 kB. The key has a value of 8 MiB that has been flushed.
  --scan     SCAN ... COUNT 1000 with a pattern of 1,002 bytes, over 1,000 keys of 16,000 bytes.

The command may be answered or refused. From 8 s after it was sent, which is time for a failover, the others' writes must be
acknowledged, and no more than one member may be down. `--control` sends a cheap command of the same kind.
"""

from harness import *

CONTROL, SCAN = "--control" in sys.argv, "--scan" in sys.argv

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5)
    url = urllib.parse.urlparse(lab.url)
    link = Link((url.hostname, url.port), url.password, 30)
    assert link.call("AUTH", "proxy", url.password) == "OK"
    if SCAN:
        for first in range(0, 1000, 50):
            pairs = [word for n in range(first, first + 50) for word in (b"{k}%04d" % n + b"a" * 16000, "v")]
            assert link.call("MSET", *pairs) == "OK"
        command = ("SCAN", slot("k") << 38, "MATCH", "*b" if CONTROL else "*" + "a" * 1000 + "b", "COUNT", 1000)
    else:
        assert link.call("SET", "k", os.urandom(8 * MIB)) == "OK"
        for _ in range(16):  # Later writes push it out of memory and into a table.
            assert link.call("SET", "{k}other", os.urandom(8 * MIB)) == "OK"
        command = ("EXISTS", *["k"] * (10 if CONTROL else 100_000))
    lab.converges(30)

    link.send([command])
    began = time.monotonic()
    time.sleep(6)
    link.socket.shutdown(socket.SHUT_RDWR)
    time.sleep(2)
    dead = []
    while time.monotonic() < began + (20 if SCAN or CONTROL else 60):
        before = lab.acked()
        time.sleep(4)
        status = lab.status()
        down = [member["name"] for member in status["members"] if not member["up"]]
        lab.say(
            f"{time.monotonic() - began:.0f} s after the command: {lab.acked() - before} writes in 4 s, {status['state']}, "
            f"{status['shards']['writable']} of {status['shards']['total']} shards writable, down: {down}"
        )
        dead += [time.monotonic() - began] * (lab.acked() == before or len(down) > 1)
    lab.expect(not dead, "the other clients' writes go on, and at most one member is down")
    lab.figure = f"the cluster was still down {max(dead):.0f} s after one command" if dead else "the cluster served on"
    lab.ebb("delete", "pods", "--all")
    lab.converges(30)
