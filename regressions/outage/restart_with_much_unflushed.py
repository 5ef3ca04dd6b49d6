#!/usr/bin/env python3
"""After every member is killed under write load, each shard must serve again with nobody's help.

The disks take 20 ms for each sync (strace adds that, and ends with the processes), and clients write values of 256 KiB, so
flushes fall behind. All members are then killed at once. They restart on quick disks, with no load.

--control leaves the disks quick. Needs strace.
"""

from harness import *

SYNCS = "fsync,fdatasync,sync_file_range"
with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=128)
    lab.url = lab.json("endpoint", "db")["url"]
    lab.fill(1, size=1024)
    pids = [pod["pid"] for pod in lab.get("pods").values() if pod["role"] == "member"]
    for pid in pids if "--control" not in sys.argv else []:
        lab.children.append(
            subprocess.Popen(
                [
                    "strace",
                    "-f",
                    "-qq",
                    "-o",
                    "/dev/null",
                    "-p",
                    str(pid),
                    "-e",
                    f"trace={SYNCS}",
                    "-e",
                    f"inject={SYNCS}:delay_exit=20ms",
                ],
                stderr=subprocess.DEVNULL,
            )
        )
    stop, value, acked = threading.Event(), b"x" * (256 << 10), []

    def write(number):
        client = Client(lab.url, 20)
        while not stop.is_set():
            if client.call("SET", f"large:{number}:{random.randrange(8)}", value) == "OK":
                acked.append(number)

    for number in range(256):
        threading.Thread(target=write, args=(number,), daemon=True).start()
    lab.until(lambda: len(acked) >= 2500, 40)
    stop.set()
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    lab.say(f"killed every member after {len(acked)} writes")
    time.sleep(3)
    converged = lab.converges(60)
    keys, unread = list(lab.filled)[:256], []

    def read(key):
        if Client(lab.url, 3).insist([("GET", key)], time.monotonic() + 2) != [value_of(key, 1024)]:
            unread.append(key)

    readers = [threading.Thread(target=read, args=(key,)) for key in keys]
    [reader.start() for reader in readers]
    [reader.join() for reader in readers]
    lab.figure = f"{len(unread)} of {len(keys)} keys can't be read"
    lab.expect(not unread, "every key can be read")
    if not converged:
        lab.say("ebb recover db --dry-run\n" + lab.ebb("recover", "db", "--dry-run", check=False).stdout[:400])
