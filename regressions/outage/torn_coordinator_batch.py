#!/usr/bin/env python3
"""After a loss of power everywhere, with every disk back and nothing lost that was synced, the cluster must come back by itself.

The power fails during a shrink, while two of five coordinators are syncing one write that holds several records. A disk
may keep any of the pages of a write that isn't synced. Here it keeps all but the first, which has its old bytes. The script
finds that instant by comparing each log with its mark, and touches only bytes that lie after the last synced record.
Each sync of those two logs takes 30 ms (strace adds that), so that the instant is easy to catch.

--control loses all the pages of those writes, at the same kind of instant. Needs strace.
"""

from harness import *

PAGE = 4096


def unsynced(log, mark):
    """Where each record after the one that the mark names begins, and where the last ends."""
    synced, data, at, starts = mark.read_bytes(), log.read_bytes(), 0, None
    checksum = sum((byte & 127) << 7 * n for n, byte in enumerate(synced[17 : 16 + synced[4]]))
    while data[at : at + 4] == b"EbbQ":
        if starts is not None:
            starts.append(at)
        elif int.from_bytes(data[at + 8 : at + 16], "little") == checksum:
            starts = []
        at += 16 + int.from_bytes(data[at + 4 : at + 8], "little")
    return starts or [], at


def spans_pages(files):
    starts, _ = unsynced(*files)
    return len(starts) > 1 and starts[0] // PAGE < starts[-1] // PAGE


with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=16, members=15, shards=512)
    pods = {name: pod for name, pod in lab.get("pods").items() if pod["role"] == "member"}
    launch = {
        name: json.loads((lab.home / "hosts" / pod["host"] / "pods" / name / "launch.json").read_text())
        for name, pod in pods.items()
    }
    voters = [name for name, member in lab.members().items() if member["coordinator"]][-2:]
    files = {
        name: (
            pathlib.Path(launch[name]["volume"], "coordinator", "log"),
            pathlib.Path(launch[name]["marks"], "coordinator"),
        )
        for name in voters
    }
    for name in voters:
        lab.children.append(
            subprocess.Popen(
                [
                    "strace",
                    "-f",
                    "-qq",
                    "-o",
                    "/dev/null",
                    "-p",
                    str(pods[name]["pid"]),
                    "-P",
                    files[name][0],
                    "-e",
                    "trace=fdatasync",
                    "-e",
                    "inject=fdatasync:delay_enter=30ms",
                ],
                stderr=subprocess.DEVNULL,
            )
        )
    time.sleep(1)
    lab.scale(10)

    def signal_all(number):
        for name in voters + list(pods):
            os.kill(pods[name]["pid"], number)

    def caught():
        if all(map(spans_pages, files.values())):
            signal_all(signal.SIGSTOP)
            time.sleep(0.1)
            if all(map(spans_pages, files.values())):
                return True
            signal_all(signal.SIGCONT)

    assert lab.until(caught, 30, 0.002), "the instant wasn't caught"
    lab.ebb("chaos", "kill", "all")
    for name, (log, mark) in files.items():
        starts, end = unsynced(log, mark)
        lost = (end if "--control" in sys.argv else (starts[0] // PAGE + 1) * PAGE) - starts[0]
        lab.say(
            f"{name} was syncing {len(starts)} records, bytes {starts[0]} to {end}; the first {lost} didn't reach the disk"
        )
        with log.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(lost), starts[0])
    for one in launch.values():
        shutil.rmtree(one["marks"])
    lab.ebb("up")
    converged = lab.converges(60, 10)
    lab.figure = "it came back" if converged else "the database is still down after 60 s"
    if not converged:
        for writer in lab.writers:
            writer.stop.set()
        lab.writers.clear()
