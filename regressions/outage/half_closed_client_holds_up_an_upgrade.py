#!/usr/bin/env python3
"""An upgrade closes no connection (docs/upgrades.md), and a nameless client may half-close and get its replies (docs/clients.md).

A batch job sends 60 pairs of a large `GET` and an `INCR`, half-closes as `nc -N` does, and takes 1.6 s over each value.
Meanwhile the installation is upgraded to EBB_NEXT. With --control the job doesn't half-close.
"""

from harness import *

PAIRS = 60

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3)
    lab.fill(8, "large", MIB)
    client = Client(lab.url)
    ip, port = client.link(client.seed).call("CLUSTER", "SLOTS")[0][2][:2]
    job = Link((ip.decode(), port), client.password, 30)
    job.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
    job.send([command for n in range(PAIRS) for command in [("GET", f"large:{n % 8}"), ("INCR", "count")]])
    if "--control" not in sys.argv:
        job.socket.shutdown(socket.SHUT_WR)
    time.sleep(0.5)
    lab.ebb("upgrade", "--to", os.path.abspath(os.environ["EBB_NEXT"]))
    answered, began = 0, time.monotonic()
    try:
        while answered < PAIRS and (job.read(), job.read()) == (value_of(f"large:{answered % 8}", MIB), answered + 1):
            answered += 1
            time.sleep(1.6 * (time.monotonic() < began + 72))
    except OSError as error:
        lab.say(f"the job gets {error!r}")
    for log in lab.home.glob("hosts/*/gateway/log"):
        [lab.say(line) for line in log.read_text().splitlines() if "passed" in line or "every client" in line]
    waited = lab.ebb("wait", "--all", "--timeout", "30s", check=False).returncode
    lab.figure = f"{answered} of {PAIRS} pairs answered, {int(client.call('GET', 'count'))} counted, and `wait --all` exits {waited}"
    lab.expect(answered == PAIRS, "the job gets all its replies")
