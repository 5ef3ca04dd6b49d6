#!/usr/bin/env python3
"""A gateway must keep its ports through a power cut, so that a client which remembers them goes on by itself.

The home is on an ext4 of its own, mounted so that it doesn't flush a file that is renamed over another. XFS never does. A default
redis-py client writes, the cluster shrinks, and a second later the power fails: every process is killed, and the file system is
shut down with no flush. After `ebb up` the same client must work again.

--control leaves out the shrink.
"""

import fcntl
import struct

import redis
from harness import *

SHUT_DOWN, NO_FLUSH = 0x8004587D, 2
own_mounts()


def processes(lab):
    rows = subprocess.run(["ps", "-ww", "-eo", "pid,args"], capture_output=True, text=True).stdout.splitlines()
    return [int(row.split()[0]) for row in rows if "ebb internal" in row and f"{lab.home}/" in row + "/"]


def kill(lab):
    for pid in (pids := processes(lab)):
        try:
            os.kill(pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
    return not pids


def gateways(lab):
    client = Client(lab.url)
    return {int(it.rpartition(b":")[2]) for it in client.link(client.seed).call("CLUSTER", "GATEWAYS")}


with Lab() as lab:
    image, options = lab.root / "disk.img", "loop,noauto_da_alloc"
    with image.open("wb") as file:
        file.truncate(2048 * MIB)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    lab.mount(lab.home, "-o", options, image)
    lab.home.chmod(0o700)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=6, coordinators=3)
    lab.url = lab.json("endpoint", "db")["url"]
    client, before = redis.RedisCluster.from_url(lab.url), gateways(lab)
    assert client.set("key", "value")
    time.sleep(3)
    subprocess.run(["sync", "--file-system", lab.home], check=True)
    if "--control" not in sys.argv:
        lab.create(members=3, coordinators=3)
    time.sleep(1)
    assert client.set("key", "value")

    assert os.path.ismount(lab.home)
    folder = os.open(lab.home, os.O_RDONLY)
    kill(lab)
    fcntl.ioctl(folder, SHUT_DOWN, struct.pack("I", NO_FLUSH))
    os.close(folder)
    assert lab.until(lambda: kill(lab) and subprocess.run(["umount", "--quiet", lab.home]).returncode == 0, 15)
    lab.mount(lab.mounts.pop(), "-o", options, image)
    lab.ebb("up")
    lab.converges(30)
    assert Client(lab.url).insist([("GET", "key")], time.monotonic() + 10) == [b"value"]

    errors = []

    def reads():
        try:
            return client.get("key") == b"value"
        except Exception as error:
            errors.append(error)

    works, after = lab.until(reads, 30, 1), gateways(lab)
    outcome = "works" if works else f"still fails after 30 s: {errors[-1]}"
    lab.figure = f"gateways' ports were {sorted(before)}, and are {sorted(after)}; the client {outcome}"
    lab.expect(before == after, "the gateways keep their ports")
    lab.expect(works, "the client goes on")
