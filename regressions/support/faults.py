"""Six faults that an on-call engineer must be able to name, on a cluster of 15 under load. Needs root."""

import multiprocessing

from harness import *

HOSTS = [f"{zone}-{number}" for zone in "abcde" for number in (1, 2, 3)]


def start(lab, rate):
    """Each host gets a small disk of its own, whichever fault is to come. Call `own_mounts()` first."""
    for host in HOSTS:
        lab.disk(host, 600)
    lab.start(mib=8)
    load = [EBB, "--home", lab.home, "bench", "db", "--rate", str(rate), "--keys", "20000", "--duration", "2h"]
    lab.children.append(subprocess.Popen(load, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))


def processes(lab, role=""):
    """The ids of this lab's processes, by their command lines."""
    lines = subprocess.run(["ps", "-ww", "-eo", "pid=,args="], capture_output=True, text=True).stdout.splitlines()
    return [int(line.split()[0]) for line in lines if f"internal {role}" in line and str(lab.home) in line]


def pin(pids, processors):
    for thread in (thread for pid in pids for thread in pathlib.Path(f"/proc/{pid}/task").glob("*")):
        try:
            os.sched_setaffinity(int(thread.name), processors)
        except ProcessLookupError:
            pass


def hammer(url, tag):
    client = Client(url, 30)
    while True:
        client.batch([("SET", f"{tag}:{random.randrange(50_000)}", "x" * 100) for _ in range(200)])


# Each of these begins a fault. It returns the words that a right diagnosis has, and a function that ends the fault.


def slow_disks(lab):
    zones = random.sample("abcde", random.choice([1, 3, 5]))
    lab.ebb("chaos", "slow", *zones, "--disk", f"{random.choice([60, 200, 700])}ms")
    return "disks are slow", lambda: lab.ebb("chaos", "heal")


def slow_zone(lab):
    zone = random.choice("abcde")
    lab.ebb("chaos", "slow", zone, "--link", f"{random.choice([15, 40])}ms")
    return f"the network of zone {zone} is slow", lambda: lab.ebb("chaos", "heal")


def hot_tag(lab):
    tag = f"{{cart:{random.randrange(1000)}}}"
    senders = [
        multiprocessing.get_context("fork").Process(target=hammer, args=(lab.url, tag), daemon=True) for _ in range(3)
    ]
    for sender in senders:
        sender.start()
    return f"the hash tag {tag} is hot", lambda: [sender.kill() for sender in senders]


def frozen_gateway(lab):
    host = max(lab.get("hosts").values(), key=lambda host: host["clients"] or 0)["name"]
    lab.ebb("chaos", "freeze", f"{host}/gateway")
    return f"the gateway of {host} is frozen", lambda: lab.ebb("chaos", "heal")


def full_disk(lab):
    host = random.choice(HOSTS)
    ballast = lab.home / "hosts" / host / "volumes" / "ballast"
    with ballast.open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(ballast.parent).free - 60 * MIB)
    return f"the disk of {host} is full", ballast.unlink


def few_processors(lab):
    everywhere = os.sched_getaffinity(0)
    pin(processes(lab, "member"), {random.choice(sorted(everywhere))})
    return "processors are short", lambda: pin(processes(lab, "member"), everywhere)


FAULTS = {
    fault.__name__.replace("_", "-"): fault
    for fault in [slow_disks, slow_zone, hot_tag, frozen_gateway, full_disk, few_processors]
}
