#!/usr/bin/env python3
"""A fleet under default clients' load is upgraded, rolled back, upgraded and finalized, and every count stays exact.

Every pod is deleted in the middle of each move. EBB_NEXT is the release to go to, as `scripts/next-release` builds it.
CLUSTERS, MEMBERS, HOSTS, MIB, CLIENTS and WAYS may be set. With --control no pod is deleted, which shows each move's own stall.
"""

from harness import *
from stock_clients import PROGRAMS

NEXT = os.path.abspath(os.environ["EBB_NEXT"])
CLUSTERS, MEMBERS, DATA = (int(os.environ.get(*pair)) for pair in [("CLUSTERS", 2), ("MEMBERS", 10), ("MIB", 16)])
CLIENTS = os.environ.get("CLIENTS", "redis-py,asyncio,ioredis,node-redis,redis-rs").split(",")
WAYS = os.environ.get("WAYS", "lone,lone,pipeline,transaction,scan,stream")
NAMES, SCANNED = ["db", *(f"db{number}" for number in range(2, CLUSTERS + 1))], 1000
mishaps, heard, waits = [], {}, []


def listen(name, child):
    for line in child.stdout:
        report = json.loads(line)
        if "calls" in report:
            mishaps.append(name)
            lab.say(f"{name} {json.dumps(report | {'calls': None})[:400]}")
        else:
            heard[name, report["worker"]] = time.monotonic()


def probe(url):
    """Writes to keys all over the cluster at once, on a connection that it never replaces."""
    link = Link(Client(url).seed, Client(url).password, 60)
    for count in range(1, 1 << 60):
        began = time.monotonic()
        try:
            link.send([("INCR", f"probe:{key}") for key in range(256)])
            replies = {link.read() for _ in range(256)}
        except OSError as error:
            replies = {error}
        if replies != {count}:
            return mishaps.append(f"the probe got {replies}")
        waits.append(time.monotonic() - began)
        time.sleep(0.02)


def connections():
    """The stock clients' own ends of them."""
    lines = subprocess.run(["ss", "-Htnp", "state", "established"], capture_output=True, text=True).stdout.splitlines()
    return {line.split()[2] for line in lines if any(f"pid={child.pid}," in line for child in lab.children)}


def move(program, *flags):
    version = subprocess.run([program, "--version"], capture_output=True, text=True).stdout.split()[1]
    runs = lambda *kinds: {row["version"] for kind in kinds for row in lab.json("get", kind)}
    first = len(waits)
    lab.say(f"ebb upgrade {' '.join(flags)}")
    lab.ebb("upgrade", *flags)
    if "--control" not in sys.argv:
        # While a lone controller restarts, no command is answered.
        shown = lambda: lab.ebb("get", "pods", check=False).stdout
        lab.expect(lab.until(lambda: shown().count(version) > 1, 60), "a cluster has moved")
        lab.until(lambda: lab.ebb("delete", "pods", "--all", check=False).returncode == 0, 10)
    lab.ebb("wait", "--all", "--timeout", "120s")
    lab.expect(runs("hosts", "pods", "controllers") == {version}, f"everything runs {version}")
    since = time.monotonic()
    lab.expect(lab.until(lambda: min(heard.values()) > since, 20), "every worker goes on")
    return f"{max(waits[first:], default=0):.2f}"


with Lab() as lab:
    signal.alarm(280)
    lab.ebb("up", "--hosts", os.environ.get("HOSTS", "a=1,b=1,c=1,d=1,e=1"), "--controllers", "3")
    for cluster in NAMES:
        lab.create(cluster, members=MEMBERS)
    lab.load(DATA)
    for cluster in NAMES:
        url = lab.json("endpoint", cluster)["url"]
        Client(url).insist([("SET", f"scanned:{n}", n) for n in range(SCANNED)], time.monotonic() + 20)
        threading.Thread(target=probe, args=[url], daemon=True).start()
        for kind in CLIENTS:
            words = [*PROGRAMS[kind], url, f"{cluster}.{kind}", WAYS, "1", str(SCANNED)]
            lab.children.append(subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
            threading.Thread(target=listen, args=(f"{cluster}.{kind}", lab.children[-1]), daemon=True).start()
    lab.expect(lab.until(lambda: len({name for name, _ in list(heard)}) == len(lab.children), 30), "all have begun")
    time.sleep(2)
    before = connections()
    stalls = [move(NEXT, "--to", NEXT), move(EBB, "--rollback"), move(NEXT, "--to", NEXT), move(NEXT, "--finalize")]
    lab.expect(not mishaps, f"no client notices {mishaps or ''}".strip())
    lab.figure = f"stalls of {', '.join(stalls)} s; {len(before & connections())} of {len(before)} connections kept"
