#!/usr/bin/env python3
"""The leading controller's clock is two days ahead when a token gets 30 s, and an old password an overlap of 30 s. That leader dies,
and the other two overrule its time. The next leader restarts too. Needs a C compiler.

Both must end on time (docs/security.md). With `BEHIND=1` the clock is two days behind, and an overlap of 1 h must last.
With `--control` the clock is off by 23 h, which isn't overruled.
"""

import struct

from harness import *

IS_BEHIND = bool(os.environ.get("BEHIND"))
GAP, LIFE = (23 if "--control" in sys.argv else 48) * (-3600 if IS_BEHIND else 3600), "1h" if IS_BEHIND else "30s"


def set_clock(seconds):
    os.pwrite(clock, struct.pack("q", seconds), 0)


def fail_over():
    leader = next(it for it in lab.json("get", "controllers") if it["leader"])
    os.kill(leader["pid"], signal.SIGKILL)
    lab.home = next(home for address, home in homes.items() if address != leader["address"])
    time.sleep(4)
    assert lab.until(lambda: lab.ebb("get", "tokens", check=False).returncode == 0, 30)
    set_clock(0)
    lab.ebb("up", home=homes[leader["address"]])
    time.sleep(2)


with Lab() as lab:
    # The library finds a process's clock by the name after `hosts` in its arguments.
    lab.homes[0] = lab.home = lab.root / "hosts" / "control"
    clock, laptop = os.open(lab.root / "control", os.O_RDWR | os.O_CREAT), lab.root / "laptop"
    set_clock(0)
    source = pathlib.Path(sys.modules["harness"].__file__).with_name("time_of_day.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-DEVERY_ROLE", "-o", lab.root / "clock.so", source], check=True)
    plain, lab.env = lab.env, lab.env | {"LD_PRELOAD": str(lab.root / "clock.so"), "CLOCKS": str(lab.root)}
    lab.ebb("up", "--hosts", "none", "--listen", "127.0.0.1:7400")
    lab.env, homes = plain, {"127.0.0.1:7400": lab.home}
    for address in ("127.0.0.2:7400", "127.0.0.3:7400"):
        lab.homes.append(home := homes.setdefault(address, lab.root / f"control-{len(homes) + 1}"))
        join = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token"]
        lab.ebb("up", *join, "--listen", address, home=home)
    for number, host in enumerate(["a-1", "b-1", "c-1"], 4):
        lab.agent(host, host, host[0], f"127.0.0.{number}")
    assert lab.until(lambda: len(lab.get("hosts")) == 3, 20)
    lab.create(members=3, coordinators=3)
    old = lab.json("endpoint", "db")["url"]

    set_clock(GAP)
    time.sleep(3)
    (lab.root / "token").write_text(lab.ebb("token", "create", "lee", "--role", "admin", "--ttl", LIFE).stdout)
    lab.ebb("connect", "https://127.0.0.1:7400", "--token-file", lab.root / "token", home=laptop)
    lab.ebb("user", "rotate", "db", "default", "--overlap", LIFE)
    began = time.monotonic()
    fail_over()
    fail_over()
    time.sleep(max(0, began + 50 - time.monotonic()))

    reads = lab.ebb("endpoint", "db", home=laptop, check=False).returncode == 0
    writes = Client(old, 10).call("SET", "k", "v") == "OK"
    lab.expect(reads == IS_BEHIND, f"the token lasts {LIFE}")
    lab.expect(writes == IS_BEHIND, f"the old password lasts {LIFE}")
    lab.figure = f"50 s into their {LIFE}, the token reads: {reads}, and the old password writes: {writes}"
