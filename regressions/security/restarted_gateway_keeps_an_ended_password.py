#!/usr/bin/env python3
"""One host's clock is an hour behind. A password is rotated with an overlap of 10 s, and the orchestrator stops.
That host's gateway is killed once, and its agent starts another. Needs a C compiler.

"An overlap that a port knows of ends on time even without the orchestrator" (docs/security.md). With `--control` the clock is right.
"""

import struct

from harness import *


def writes(address):
    ip, port = address.split(":")
    link = Link((ip, int(port)), old, 5)
    return link.call("AUTH", "app", old) == "OK" and any(link.call("SET", f"k{n}", "v") == "OK" for n in range(50))


with Lab() as lab:
    source = pathlib.Path(sys.modules["harness"].__file__).with_name("time_of_day.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-DEVERY_ROLE", "-o", lab.root / "clock.so", source], check=True)
    lab.ebb("up", "--hosts", "none")
    lab.env |= {"LD_PRELOAD": str(lab.root / "clock.so"), "CLOCKS": str(lab.root)}
    for number, zone in enumerate("abc", 2):
        (lab.root / f"{zone}-1").write_bytes(struct.pack("q", 0))
        lab.agent(zone, f"{zone}-1", zone, f"127.0.0.{number}")
    assert lab.until(lambda: len(lab.get("hosts")) == 3, 20)
    lab.create(members=3, coordinators=3)
    old = urllib.parse.urlparse(lab.json("user", "add", "db", "app")["url"]).password
    client = Client(lab.json("endpoint", "db")["url"])
    listed = lambda: sorted(it.decode() for it in client.link(client.seed).call("CLUSTER", "GATEWAYS"))
    assert lab.until(lambda: len(listed()) == 3, 10)
    ports = dict(zip(["a-1", "b-1", "c-1"], listed()))
    if "--control" not in sys.argv:
        os.pwrite(os.open(lab.root / "a-1", os.O_RDWR), struct.pack("q", -3600), 0)

    lab.ebb("user", "rotate", "db", "app", "--overlap", "10s")
    assert writes(ports["a-1"])
    lab.ebb("down")
    os.kill(int(subprocess.check_output(["pgrep", "-f", f"internal gateway {lab.root}/a/"])), signal.SIGKILL)
    time.sleep(30)
    taking = [host for host, address in ports.items() if writes(address)]
    lab.expect(not taking, "the old password has ended at every port")
    lab.figure = f"20 s after its end, it writes at the gateways of {taking}"
