#!/usr/bin/env python3
"""'One machine's clock neither ends nor lengthens a token or an old password' (docs/security.md). Needs a C compiler.

The control machine also runs the host a-1. Everything restarts. That one machine comes up two days ahead, and is put right 12 s
later. b-1 has the right time, and so has c-1, which comes up 10 s after the others. An old password with an overlap of 24 h, and a
local gateway's token of 24 h, must still work.

--control starts c-1 with the others.
"""

import struct

from harness import *
from own_gateways import make_token

IPS = {"a-1": "127.0.0.2", "b-1": "127.0.0.3", "c-1": "127.0.0.4"}


def on_the_control_machine(start):
    plain, lab.env = lab.env, lab.env | {"LD_PRELOAD": str(lab.root / "clock.so"), "CLOCKS": str(lab.root)}
    start()
    lab.env = plain


def start_host(name):
    lab.agent("hosts/control/agent" if name == "a-1" else name, name, name[0], IPS[name])


def boot(late):
    on_the_control_machine(lambda: (lab.ebb("up", "--hosts", "none"), start_host("a-1")))
    start_host("b-1")
    time.sleep(late)
    start_host("c-1")


with Lab() as lab:
    # The library finds a process's clock by the name after `hosts` in its arguments.
    lab.homes[0] = lab.home = lab.root / "hosts" / "control" / "home"
    clock = os.open(lab.root / "control", os.O_RDWR | os.O_CREAT)
    os.pwrite(clock, struct.pack("q", 0), 0)
    source = pathlib.Path(sys.modules["harness"].__file__).with_name("time_of_day.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-DEVERY_ROLE", "-o", lab.root / "clock.so", source], check=True)
    boot(0)
    lab.until(lambda: len(lab.get("hosts")) == 3, 20)
    lab.create(members=3, coordinators=3)
    lab.url = old = lab.json("endpoint", "db")["url"]
    make_token(lab, "app", "default", "--ttl", "24h")
    lab.ebb("user", "rotate", "db", "default")
    assert Client(old, 10).call("SET", "k", "v") == "OK"

    for home in lab.homes:
        lab.ebb("down", home=home)
    os.pwrite(clock, struct.pack("q", 2 * 86400), 0)
    began = time.monotonic()
    boot(0 if "--control" in sys.argv else 10)
    time.sleep(max(0, began + 12 - time.monotonic()))
    os.pwrite(clock, struct.pack("q", 0), 0)
    lab.converges(60)
    time.sleep(8)
    reply, has_token = Client(old, 10).call("SET", "k", "v"), "app" in lab.get("tokens")
    lab.expect(reply == "OK", "the old password works, a minute into its 24 h")
    lab.expect(has_token, "the token is valid, a minute into its 24 h")
    lab.figure = f"the old password got {reply[:9]}, and the token is {'valid' if has_token else 'ended'}"
