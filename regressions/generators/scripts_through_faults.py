#!/usr/bin/env python3
"""Scripts and collections are atomic, linearizable and counted once, through ordinary faults and a shrink.

docs/scripts.md: "A script is atomic and linearizable, and takes effect once, like any other command."
Clients use the hosts' gateways and two local ones. The home is on a loop device, for power cuts. A backup and an export
are taken under load. SEED picks the faults, and --control leaves them out. Give it TIMEOUT=900.
"""

from backups import Image, drop_marks
from harness import *
from tallies import Tallies, local_gateway

rng = random.Random(SEED := int(os.environ.get("SEED", "1")))
FAULTS = ["kill MEMBER", "freeze MEMBER", "partition MEMBER", "partition MEMBER --one-way", "wipe MEMBER", "down ZONE"]
FAULTS += ["freeze ZONE", "partition ZONE", "kill HOST/gateway", "freeze HOST/gateway", "local", "power", "power"]


def cut_power():
    lab.ebb("chaos", "kill", "all")
    disk.cut_power()
    disk.detach()
    disk.attach()
    drop_marks(lab.home)
    lab.ebb("up")


def strike(kind):
    host = max(lab.get("hosts").values(), key=lambda it: it["clients"] or 0)["name"]
    member = rng.choice(sorted(name for name, pod in lab.get("pods").items() if pod["cluster"] == "db"))
    lab.say(line := kind.replace("MEMBER", member).replace("HOST", host).replace("ZONE", rng.choice("abcde")))
    if kind == "power":
        cut_power()
    elif kind == "local":
        gateway.send_signal(signal.SIGSTOP)
        lab.ebb("delete", "pods", "--all")
        time.sleep(7)
        gateway.send_signal(signal.SIGCONT)
    else:
        lab.ebb("chaos", *line.split(), check=False)
        time.sleep(rng.uniform(3, 6))
        lab.ebb("chaos", "heal")
    tallies.goes_on()


with Lab() as lab:
    signal.alarm(870)
    disk, store = Image(lab, lab.home, mib=16384), f"file://{lab.root}/archive"
    lab.home.chmod(0o700)
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=10, shards=32, backup={"to": store, "every": "1m"}))
    lab.converges(120)
    lab.load(24)
    (first, gateway), (second, _) = local_gateway(lab, 6379), local_gateway(lab, 6380)
    tallies = Tallies(lab, [lab.url, first, second])
    tallies.goes_on()
    faults = [] if "--control" in sys.argv else rng.sample(FAULTS, len(FAULTS))
    for kind in faults[:9]:
        strike(kind)
    lab.converges(150)
    lab.scale(6, "--drain-rate", "256KiB", "--force")
    time.sleep(4)
    lab.ebb("delete", "pods", "--all")
    tallies.goes_on()
    for kind in faults[9:]:
        strike(kind)
    lab.ebb("scale", "db", "--drain-rate", "auto")
    lab.converges(200, 6)

    began = time.monotonic()
    lab.ebb("backup", "create", "db")
    lab.ebb("restore", "restored", "--from", store, "--members", 5)
    lab.ebb("wait", "restored", "--timeout", "120s")
    tallies.check_copy(lab.json("endpoint", "restored")["url"], began, time.monotonic(), "the backup")
    lab.ebb("delete", "cluster", "restored", "--destroy-data", "restored")
    lab.create("imported", members=3, coordinators=3, shards=4)
    began, words = time.monotonic(), [EBB, "--home", lab.home]
    export = subprocess.run([*words, "export", "db", "--match", "{tally*"], stdout=subprocess.PIPE, check=True).stdout
    ended = time.monotonic()
    subprocess.run([*words, "import", "imported", "-f", "-"], input=export, check=True)
    tallies.check_copy(lab.json("endpoint", "imported")["url"], began, ended, "the export")
    lab.figure = f"seed {SEED}: {tallies.judge(lab.url)}"
