#!/usr/bin/env python3
"""The leading controller's clock is two days ahead, and its machine is switched off. Needs a C compiler.

The other two have the right time, so events must soon be dated by it. With `--control` every clock is right.
"""

import datetime
import struct

from harness import *

with Lab() as lab:
    # The library finds a process's clock by the name after `hosts` in its arguments.
    lab.homes[0] = lab.home = first = lab.root / "hosts" / "control"
    clock = os.open(lab.root / "control", os.O_RDWR | os.O_CREAT)
    os.pwrite(clock, struct.pack("q", 0), 0)
    source = pathlib.Path(sys.modules["harness"].__file__).with_name("time_of_day.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-DEVERY_ROLE", "-o", lab.root / "clock.so", source], check=True)
    plain, lab.env = lab.env, lab.env | {"LD_PRELOAD": str(lab.root / "clock.so"), "CLOCKS": str(lab.root)}
    lab.ebb("up", "--hosts", "none", "--listen", "127.0.0.1:7400")
    lab.env = plain
    for number in 2, 3:
        lab.homes.append(home := lab.root / f"controller-{number}")
        join = ["--join", "https://127.0.0.1:7400", "--token-file", first / "token"]
        lab.ebb("up", *join, "--advertise", f"127.0.0.{number}", home=home)
    for number, host in enumerate(["a-1", "b-1", "c-1"], 4):
        lab.agent(host, host, host[0], f"127.0.0.{number}")
    assert lab.until(lambda: len(lab.get("hosts")) == 3, 20)
    assert lab.until(lambda: sum(row["ready"] for row in lab.json("get", "controllers")) == 3, 20)

    os.pwrite(clock, struct.pack("q", 0 if "--control" in sys.argv else 2 * 86400), 0)
    time.sleep(3)
    lab.ebb("down")
    lab.home = home
    time.sleep(5)
    assert lab.until(lambda: lab.ebb("retire", "a-1", check=False).returncode == 0, 30)
    ahead = datetime.datetime.fromisoformat(lab.json("events")[-1]["at"]).timestamp() - time.time()
    lab.figure = f"the last event is dated {ahead:.0f} s ahead"
    lab.expect(abs(ahead) < 60, "events have the right time")
