#!/usr/bin/env python3
"""Reads go on through a restart or a death on full disks (docs/capacity.md: "Reads and deletions go on").

Other programs take all but 3 MiB of the disks of FULL, while values of 2 MB are overwritten, so the logs differ.
Two seconds later comes THEN, and from then on each key is read twice a second.

--control overwrites nothing.
"""

from bystanders import *

HOSTS = ["a-1", "b-1", "c-1"]
FULL = os.environ.get("FULL", "a-1,b-1,c-1").split(",")
THEN = os.environ.get("THEN", "delete pods --all").split()
own_mounts()
with Lab() as lab:
    for host in HOSTS:
        lab.disk(host, 600)
    small_cluster(lab, shards=16)
    url, link, keys = lab.json("endpoint", "db")["url"], connect(lab), [f"key:{n}" for n in range(48)]
    assert all(link.call("SET", key, 1) == "OK" for key in keys)
    links, value = [connect(lab) for _ in range(24)], os.urandom(2_000_000)
    assert all(link.call("SET", f"big:{n}", value) == "OK" for n in range(len(links)))
    time.sleep(3)
    filled = FULL[:1]

    def fill():
        for host in filled:
            disk = shutil.disk_usage(top := lab.home / "hosts" / host / "volumes")
            if disk.free > 3 * MIB:
                subprocess.run(["mount", "-o", f"remount,size={disk.used + 3 * MIB}", top], capture_output=True)

    def keep_full():
        while not time.sleep(0.02):
            fill()

    fill()
    threading.Thread(target=keep_full, daemon=True).start()
    if "--control" not in sys.argv:
        for n, one in enumerate(links):
            threading.Thread(target=one.send, args=[[("SET", f"big:{n}", value, "XX")]], daemon=True).start()
    time.sleep(1.5)
    filled = FULL
    time.sleep(0.5)
    lab.ebb(*THEN)

    waits, end = collections.defaultdict(list), time.monotonic() + 35

    def read(key):
        client = Client(url, 35)
        while (began := time.monotonic()) < end:
            while client.call("GET", key) != b"1" and time.monotonic() < end:
                time.sleep(0.1)
            waits[key].append(time.monotonic() - began)
            time.sleep(0.5)

    readers = [threading.Thread(target=read, args=[key], daemon=True) for key in keys]
    [it.start() for it in readers], [it.join() for it in readers]
    lab.show()
    print(lab.ebb("shards", "db").stdout)
    stalls = {key: long for key in keys if (long := [round(it) for it in waits[key] if it > 3])}
    lab.expect(all(sum(it) <= 8 for it in stalls.values()), "no key's reads stop for over 8 s")
    lab.figure = f"{len(stalls)} of 48 keys stalled, the worst for {max(stalls.values(), key=sum, default=[])} s of 35"
