#!/usr/bin/env python3
"""A password is rotated with an overlap of 10 s, and the orchestrator stops. The machine then seems to reboot, one host with
its clock an hour behind. Needs a C compiler.

"A port that hasn't heard the orchestrator since its machine booted refuses old passwords" (docs/security.md), and takes them
again once it has, if they still overlap. With `--control` the clock is right, and nothing reboots.
"""

import struct
import uuid

from harness import *


def logs_in(address, user):
    ip, port = address.split(":")
    return Link((ip, int(port)), old[user], 5).call("AUTH", user, old[user]) == "OK"


def taking(user):
    return sorted(name for name, address in ports.items() if logs_in(address, user))


own_mounts()
with Lab() as lab:
    # Only this script's processes see that boot id.
    (boot := lab.root / "boot_id").write_text(f"{uuid.uuid4()}\n")
    lab.mounts.append("/proc/sys/kernel/random/boot_id")
    subprocess.run(["mount", "--bind", boot, lab.mounts[-1]], check=True)
    source = pathlib.Path(sys.modules["harness"].__file__).with_name("time_of_day.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-DEVERY_ROLE", "-o", lab.root / "clock.so", source], check=True)
    lab.ebb("up", "--hosts", "none")
    lab.env |= {"LD_PRELOAD": str(lab.root / "clock.so"), "CLOCKS": str(lab.root)}
    for number, zone in enumerate("abc", 2):
        (lab.root / f"{zone}-1").write_bytes(struct.pack("q", 0))
        lab.agent(zone, f"{zone}-1", zone, f"127.0.0.{number}")
    assert lab.until(lambda: len(lab.get("hosts")) == 3, 20)
    lab.create(members=3, coordinators=3)
    old = {it: urllib.parse.urlparse(lab.json("user", "add", "db", it)["url"]).password for it in ("app", "lasting")}
    client = Client(lab.json("endpoint", "db")["url"])
    listed = lambda: sorted(it.decode() for it in client.link(client.seed).call("CLUSTER", "GATEWAYS"))
    assert lab.until(lambda: len(listed()) == 3, 10)
    member = next(it for it in lab.get("pods").values() if it["cluster"] and it["host"] == "a-1")
    ports = {"gateway": listed()[0], "member": member["address"]}

    lab.ebb("user", "rotate", "db", "lasting", "--overlap", "1h")
    lab.ebb("user", "rotate", "db", "app", "--overlap", "10s")
    assert taking("app") == sorted(ports)
    lab.ebb("down")
    if "--control" not in sys.argv:
        os.pwrite(os.open(lab.root / "a-1", os.O_RDWR), struct.pack("q", -3600), 0)
        boot.write_text(f"{uuid.uuid4()}\n")
        for pid in subprocess.check_output(["pgrep", "-f", f"internal (gateway|member) {lab.root}/a/"]).split():
            os.kill(int(pid), signal.SIGKILL)
    time.sleep(20)
    ended = taking("app")
    lab.expect(not ended, "the old password has ended at every port")
    lab.figure = f"10 s after its end, these ports take it: {ended}"

    # A reboot restarts the agent too. It came last, since `ebb agent` needs the orchestrator.
    lab.children[0].kill()
    lab.ebb("up")
    lab.agent("a", "a-1", "a", "127.0.0.2")
    lab.expect(lab.until(lambda: taking("lasting") == sorted(ports), 30), "a password that still overlaps works again")
