#!/usr/bin/env python3
# Expected to fail
"""The real previous release is upgraded under default clients' load, rolled back, upgraded and finalized, and every count stays exact.

docs/upgrades.md: "No connection to a gateway or an endpoint closes, and no write runs twice or changes its order."
EBB_PREVIOUS is the old program. First come an upgrade and a rollback alone. In the next three moves the clients are also handed over,
by `ebb maintenance` of their host, as soon as the first host has changed its program.
With --control the old program is this build with one byte added, so both sides have the same formats. CLIENTS and WAYS may be set.
"""

import harness
from harness import *
from stock_clients import PROGRAMS

NEW = EBB
CLIENTS = os.environ.get("CLIENTS", "redis-py,asyncio,ioredis,node-redis,redis-rs").split(",")
WAYS = os.environ.get("WAYS", "lone,lone,transaction,stream")
mishaps, heard, waits, doing = collections.Counter(), {}, [], ["start"]


def note(name, what):
    mishaps[f"{doing[0]}: {name}"] += 1
    if mishaps[f"{doing[0]}: {name}"] <= 3:
        lab.say(f"{name} {what}"[:400])


def listen(name, child):
    for line in child.stdout:
        report = json.loads(line)
        if "calls" in report:
            note(name, json.dumps(report | {"calls": None}))
        else:
            heard[name, report["worker"]] = time.monotonic()


def probe():
    """Counts on keys all over the cluster, and reads a large value, on a connection that it never replaces."""
    seed = Client(lab.url)
    link = Link(seed.seed, seed.password, 60)
    for count in range(1, 1 << 60):
        began = time.monotonic()
        try:
            link.send([("INCR", f"probe:{key}") for key in range(64)] + [("GET", f"large:{count % 8}")])
            replies, large = {link.read() for _ in range(64)}, link.read()
        except OSError as error:
            replies = {error}
        if replies != {count}:
            return note("probe", replies)
        if large != value_of(f"large:{count % 8}", MIB // 4):
            note("probe", f"GET gave {large[:100]}")
        waits.append(time.monotonic() - began)
        time.sleep(0.05)


def rows(kind):
    """No command is answered while the leading controller restarts."""
    return json.loads(lab.until(lambda: lab.ebb("get", kind, "-o", "json", check=False).stdout, 20))


def move(name, program, *flags, hands_over=False):
    version = subprocess.run([program, "--version"], capture_output=True, text=True).stdout.split()[1]
    host, first, doing[0] = max(rows("hosts"), key=lambda it: it["clients"] or 0)["name"], len(waits), name
    lab.say(f"{name}: ebb upgrade {' '.join(flags)}")
    lab.ebb("upgrade", *flags)
    if hands_over:
        lab.until(lambda: any(row["version"] == version for row in rows("hosts")), 60, 0.02)
        lab.until(lambda: lab.ebb("maintenance", host, "--for", "10m", check=False).returncode == 0, 20)
        lab.say(
            f"{host} hands over, and these have moved: {[it['name'] for it in rows('hosts') if it['version'] == version]}"
        )
        lab.ebb("wait", "--hosts", host, "--timeout", "60s")
        lab.ebb("maintenance", host, "--for", "0s")
    lab.ebb("wait", "--all", "--timeout", "90s")
    runs = {row["version"] for kind in ["hosts", "pods", "controllers"] for row in rows(kind)}
    lab.expect(runs == {version}, f"everything runs {version}")
    if hands_over:
        time.sleep(1.5)
        lab.ebb("rebalance", "db")
        time.sleep(4)
    since = time.monotonic()
    lab.expect(lab.until(lambda: min(heard.values()) > since, 40), "every worker goes on")
    return f"{max(waits[first:], default=0):.1f}"


with Lab() as lab:
    signal.alarm(280)
    OLD = str(lab.root / "ebb")
    shutil.copy(NEW if "--control" in sys.argv else os.environ["EBB_PREVIOUS"], OLD)
    if "--control" in sys.argv:
        with open(OLD, "ab") as file:
            file.write(b"\0")
    harness.EBB = OLD
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1", "--controllers", "3")
    lab.create(members=5)
    lab.load(8)
    lab.fill(2, "large", MIB // 4)
    threading.Thread(target=probe, daemon=True).start()
    for kind in CLIENTS:
        lab.children.append(
            subprocess.Popen([*PROGRAMS[kind], lab.url, kind, WAYS, "1", "0"], stdout=subprocess.PIPE, text=True)
        )
        threading.Thread(target=listen, args=(kind, lab.children[-1]), daemon=True).start()
    lab.expect(lab.until(lambda: len({name for name, _ in list(heard)}) == len(CLIENTS), 30), "all have begun")
    time.sleep(2)
    stalls = [
        move("upgrade", NEW, "--to", NEW),
        move("rollback", OLD, "--rollback"),
        move("upgrade in a hand-over", NEW, "--to", NEW, hands_over=True),
        move("rollback in a hand-over", OLD, "--rollback", hands_over=True),
        move("repeat in a hand-over", NEW, "--to", NEW, hands_over=True),
        move("finalize", NEW, "--finalize"),
    ]
    harness.EBB = NEW
    lab.expect(not mishaps, f"no client notices {dict(mishaps) or ''}".strip())
    lab.figure = f"stalls of {', '.join(stalls)} s; {sum(mishaps.values())} mishaps"
    doing[0], note = "end", lambda *_: None
