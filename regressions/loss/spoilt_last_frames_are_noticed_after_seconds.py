#!/usr/bin/env python3
"""A last frame that is spoilt on all three replicas must not pass for a torn write, once it has been on the disks for a few seconds.

Three members have their volumes on a real ext4. The power fails WAIT seconds (3) after a write, long before the kernel would write out its
trailer and mirror. Two bits of that write are then bad in the logs of all three members. The write must read back, or the shard must wait.

--control spoils nothing.
"""

import fcntl
import struct

from backups import *

SHUT_DOWN, NO_FLUSH = 0x8004587D, 2
with Lab() as lab:
    image, top, hosts = lab.root / "disk.img", lab.root / "disk", ["a-1", "b-1", "c-1"]
    with image.open("wb") as file:
        file.truncate(2048 * MIB)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)

    def attach():
        lab.mount(top, "-o", "loop", image)
        for host in hosts:
            (top / host).mkdir(exist_ok=True, mode=0o700)
            lab.mount(lab.home / "hosts" / host / "volumes", "--bind", top / host)

    attach()
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1)
    lab.url, value = lab.json("endpoint", "db")["url"], value_of("new", 128)
    client, folder = Client(lab.url), os.open(top, os.O_RDONLY)
    assert os.path.ismount(top) and client.call("SET", "key", "old") == "OK"
    time.sleep(3)
    assert client.call("SET", "key", value) == "OK"
    time.sleep(float(os.environ.get("WAIT", 3)))
    fcntl.ioctl(folder, SHUT_DOWN, struct.pack("I", NO_FLUSH))
    os.close(folder)
    lab.ebb("down")
    while lab.mounts:
        subprocess.run(["umount", lab.mounts.pop()], check=True)
    drop_marks(lab.root)
    attach()
    for log in [] if "--control" in sys.argv else top.glob("*/*/data/*.log"):
        with log.open("r+b") as file:
            os.pwrite(file.fileno(), bytes([value[0] ^ 3]), log.read_bytes().index(value))
    lab.ebb("up")
    lab.ebb("wait", "db", "--timeout", "15s", check=False)
    (got,), status = Client(lab.url).insist([("GET", "key")], time.monotonic() + 3), lab.status()
    lab.figure = f"GET gives {'the last value' if got == value else repr(got)}; status says {status['state']}, {status['safety']}"
    lab.expect(got == value or isinstance(got, Refusal) and "--control" not in sys.argv, "the read isn't stale")
