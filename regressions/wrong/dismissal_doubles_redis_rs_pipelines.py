#!/usr/bin/env python3
"""A gateway that closes a connection for `CLIENT KILL` or `SIGTERM` refuses the rest of a half-run pipeline, so nothing runs twice
(docs/clients.md, When a machine dies).

The 200 tasks of one default redis-rs client send pipelines of 200 increments, each to keys of its own. Its gateway is stopped with
`SIGTERM` four times, or with --kill its connection is ended by `CLIENT KILL`. --control does neither.
"""

from harness import *
from rebuilds import as_library, gateways, pid_of
from stock_clients import PROGRAMS

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    lab.url, output = lab.json("endpoint", "db")["url"], lab.root / "output"
    assert lab.until(lambda: len(gateways(lab)) == 3, 20)
    words = [*PROGRAMS["redis-rs"], lab.url, "rs", ",".join(["pipeline"] * 200), "1", "0"]
    lab.children.append(client := subprocess.Popen(words, stdout=output.open("w")))
    for _ in range(4):
        time.sleep(3)
        if "--control" in sys.argv:
            continue
        in_use = lambda it: b"cmd=incr" in as_library(lab, it).call("CLIENT", "LIST")
        gateway = next(filter(in_use, gateways(lab)))
        if "--kill" in sys.argv:
            as_library(lab, gateway).call("CLIENT", "KILL", "USER", "default")
        else:
            os.kill(pid_of(lab, gateway), signal.SIGTERM)
    time.sleep(3)
    client.kill(), client.wait()
    reports, reader = [json.loads(line) for line in output.read_text().splitlines()[:-1]], Client(lab.url)
    calls = {key: made for report in reports for key, made in report.get("calls", {}).items()}
    stored = reader.insist([("GET", key) for key in calls], time.monotonic() + 10)
    surplus = sum(max(0, int(count or 0) - made) for count, made in zip(stored, calls.values()))
    wrong, errors = (sum(field in report for report in reports) for field in ["wrong", "error"])
    lab.figure = f"{surplus} increments counted twice, in {wrong} pipelines, and callers saw {errors} errors"
    lab.expect(reports and not surplus, "no increment counts twice")
