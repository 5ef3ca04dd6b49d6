#!/usr/bin/env python3
"""The main job, and then peak writes, with each member in a network namespace of its own, so that no link is a Unix socket.

HOSTS (a multiple of 5), RATE and DATA give its size. Any further arguments go to `ebb bench`.
"""

from crowds import processes
from harness import *
from machines import CONTROL_IP, Machines

HOSTS, RATE, DATA = int(os.environ.get("HOSTS", 90)), int(os.environ.get("RATE", 180000)), os.environ.get("DATA", "2GB")


def usage():
    """Seconds of processor time in all of Ebb's processes, and the mean private memory of a member in MiB."""
    fields = {pid: pathlib.Path(f"/proc/{pid}/stat").read_text().split() for pid in processes(lab)}
    members = [pid for pid, name in processes(lab).items() if name.startswith("member")]
    statuses = [pathlib.Path(f"/proc/{pid}/status").read_text() for pid in members]
    memory = sum(int(status.split("RssAnon:")[1].split()[0]) for status in statuses) / len(members) / 1024
    return sum(int(it[13]) + int(it[14]) for it in fields.values()) / os.sysconf("SC_CLK_TCK"), memory


def bench(*flags):
    words = [EBB, "--home", lab.home, "bench", "db", "-o", "json", *map(str, flags), *sys.argv[1:]]
    lab.children.append(subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True))
    return lab.children[-1]


def report_of(load):
    output, errors = load.communicate()
    lab.expect(load.returncode == 0, f"the load finds nothing wrong or lost {errors[-300:] * bool(load.returncode)}")
    return json.loads(output)


with Lab() as lab:
    signal.alarm(280)
    machines, names = Machines(lab), [f"{zone}-{n}" for zone in "abcde" for n in range(1, HOSTS // 5 + 1)]
    lab.ebb("up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400")
    for name in names:
        shutil.copy(lab.home / "token", machines.add(name))
    machines.acquaint()
    for name in names:
        machines.agent(name)
    lab.until(lambda: len(lab.get("hosts")) == HOSTS, 30)
    lab.create(members=HOSTS)

    load = bench("--rate", RATE, "--data", DATA, "--duration", "1h")
    while "/s" not in (line := load.stderr.readline()) and line:
        pass
    time.sleep(2)
    (spent, _), began = usage(), time.monotonic()
    time.sleep(4)
    (now_spent, memory), elapsed = usage(), time.monotonic() - began
    each = (now_spent - spent) / elapsed / RATE * 1e6

    began = time.monotonic()
    to_move = lab.json("scale", "db", "--members", HOSTS * 3 // 5)["clusters"][0]["bytesToMove"]
    lab.until(lambda: lab.status()["drain"]["bytesMoved"] > to_move / 2, 100, 0.2)
    lab.ebb("delete", "pods", "--all")
    lab.converges(120, HOSTS * 3 // 5)
    took = time.monotonic() - began
    load.send_signal(signal.SIGINT)
    stall = report_of(load)["longestWriteStallMs"] / 1000

    peak = report_of(bench("--clients", 64, "--pipeline", 64, "--mix", "set=1", "--duration", "5s"))
    lab.figure = (
        f"shrink {took:.1f} s, longest stall {stall:.2f} s, {each:.0f} us a request, {memory:.1f} MiB a member, "
        f"peak {peak['counts']['writes'] / peak['seconds']:.0f} writes/s"
    )
