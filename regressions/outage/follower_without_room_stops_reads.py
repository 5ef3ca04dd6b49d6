#!/usr/bin/env python3
"""Reads go on while one of three members' disks is full (docs/capacity.md: "Reads and deletions go on").

Another program leaves 3 MiB on a-1, just as some values of 2 MB are being written. No more is written.
From 17 s later, each key is read twice a second. THEN may name a further fault, such as `delete pods --all`.

--control fills the disk after those writes have been answered. 0.6.0 passes.
"""

from bystanders import *

HOSTS = ["a-1", "b-1", "c-1"]
own_mounts()
with Lab() as lab:
    for host in HOSTS:
        lab.disk(host, 600)
    small_cluster(lab, shards=16)
    url, link, keys = lab.json("endpoint", "db")["url"], connect(lab), [f"key:{n}" for n in range(48)]
    assert all(link.call("SET", key, 1) == "OK" for key in keys)
    links, value, top = [connect(lab) for _ in range(8)], os.urandom(2_000_000), lab.home / "hosts" / "a-1" / "volumes"
    time.sleep(3)
    # All but each request's last bytes, so that the writes come before the coordinators have heard of the disk.
    for n, one in enumerate(links):
        one.socket.sendall(b"*3\r\n$3\r\nSET\r\n$5\r\nbig:%d\r\n$%d\r\n%s" % (n, len(value), value))
    if "--control" in sys.argv:
        assert all(one.socket.sendall(b"\r\n") or one.read() == "OK" for one in links)
    # A ballast would take long to allocate on tmpfs, so the disk is made smaller.
    subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(top).used + 3 * MIB}", top], check=True)
    if "--control" not in sys.argv:
        [one.socket.sendall(b"\r\n") for one in links]
    time.sleep(2)
    if os.environ.get("THEN"):
        lab.ebb(*os.environ["THEN"].split())
    time.sleep(15)

    waits, end = collections.defaultdict(list), time.monotonic() + 60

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
    lab.expect(not stalls, "no read waits for over 3 s")
    lab.figure = f"{len(stalls)} of 48 keys stalled, the worst for {max(stalls.values(), key=sum, default=[])} s of 60"
