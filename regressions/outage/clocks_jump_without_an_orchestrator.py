#!/usr/bin/env python3
"""With no orchestrator, a cluster restarts and serves on machines whose clocks are years apart, far past any certificate's end."""

from harness import *

HOSTS, YEAR = {"a-1": 20, "b-1": -20, "c-1": 3}, 365 * 86400

with Lab() as lab:
    (clocks := lab.root / "clocks").mkdir()
    for host in HOSTS:
        (clocks / host).write_bytes(bytes(8))
    source = pathlib.Path(__file__).parent.parent / "support/time_of_day.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-DEVERY_ROLE", "-o", lab.root / "clock.so", source], check=True)
    lab.env |= {"LD_PRELOAD": str(lab.root / "clock.so"), "CLOCKS": str(clocks)}
    lab.ebb("up", "--hosts", "none")
    start = lambda: [lab.agent(host, host, host[0], f"127.0.0.{n}") for n, host in enumerate(HOSTS, 2)]
    start()
    lab.until(lambda: len(lab.get("hosts")) == len(HOSTS), 20)
    lab.create(members=3, coordinators=3)
    lab.load(1)

    lab.ebb("chaos", "kill", "orchestrator")
    for host, years in HOSTS.items():
        lab.ebb("down", home=lab.root / host)
        ahead = 0 if "--control" in sys.argv else years * YEAR
        (clocks / host).write_bytes(ahead.to_bytes(8, sys.byteorder, signed=True))
    acked, began = lab.acked(), time.monotonic()
    start()
    lab.expect(lab.until(lambda: lab.acked() > acked + 20, 40), "writes go on")
    lab.figure = f"writes went on after {time.monotonic() - began:.1f} s"
    years = {next((lab.root / host).glob("hosts/*/pods/db-*/log")).read_text().splitlines()[-1][:4] for host in HOSTS}
    lab.expect(len(years) == (1 if "--control" in sys.argv else 3), f"the members log the years {sorted(years)}")

    lab.ebb("up")
    lab.ebb("ca", "--rotate")
    lab.expect(lab.until(lambda: "old key" not in lab.complaints(), 30), "such hosts renew their certificates")
    lab.ebb("delete", "pods", "--all")
    lab.converges(40)
