#!/usr/bin/env python3
"""The real previous release is upgraded under default clients' load, rolled back, upgraded and finalized, and every count stays exact.

docs/upgrades.md: "No connection to a gateway or an endpoint closes, and no write runs twice or changes its order."
EBB_PREVIOUS is the old program. Between the first upgrade and its rollback, the new one does whatever could leave something that the old
one can't read: it stores deadlines, tokens and tables, creates a cluster, shrinks another, loses a watch and hands the clients over.
In the next three moves the clients are handed over as soon as the first host has changed its program.

--brief makes only one of those three, with no hand-over. It lets a hand-over refuse calls, if they count at most once and in order.
With --control the old program is this build with one byte added, so both sides have the same formats. CLIENTS and WAYS may be set.
"""

import re

import harness
from harness import *
from stock_clients import PROGRAMS

CLIENTS = os.environ.get("CLIENTS", "redis-py,asyncio,ioredis,node-redis,redis-rs").split(",")
WAYS = os.environ.get("WAYS", "lone,lone,transaction,stream")
mishaps, heard, waits, stalls, doing = collections.Counter(), {}, [], [], ["start"]
# For each cluster, commands that are safe to repeat, and the replies that they must always get.
facts = collections.defaultdict(dict)


def note(name, what):
    mishaps[f"{doing[0]}: {name}"] += 1
    if mishaps[f"{doing[0]}: {name}"] <= 3:
        lab.say(f"{name} {what}"[:400])


def is_clean_refusal(report):
    if "UNCERTAIN" not in report.get("error", "") or report.get("fell"):
        return False
    counts = Client(lab.url, 10).insist([("GET", key) for key in report["calls"]], time.monotonic() + 60)
    return all(int(count or 0) <= calls for count, calls in zip(counts, report["calls"].values()))


def listen(name, child):
    for line in child.stdout:
        report = json.loads(line)
        if "calls" not in report:
            heard[name, report["worker"]] = time.monotonic()
        elif "--brief" in sys.argv and doing[0].startswith("use") and is_clean_refusal(report):
            lab.say(f"{name} was refused: {report['error']}")
        else:
            note(name, json.dumps(report | {"calls": None}))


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


def insist(cluster, commands):
    return Client(lab.json("endpoint", cluster)["url"], 10).insist(commands, time.monotonic() + 60)


def store_facts(cluster, prefix):
    """Writes deadlines and tokens, and then enough else that each replica flushes them to a table."""
    deadline, keys = int(time.time() + 86400) * 1000, [f"{{{prefix}}}:{number}" for number in range(50)]
    writes = [("SET", key, value_of(key, 64), "PXAT", deadline) for key in keys]
    writes += [("SET", f"{key}:brief", "gone", "PX", 1) for key in keys]
    assert set(insist(cluster, writes)) == {"OK"}
    for key in keys:
        facts[cluster] |= {
            ("GET", key): value_of(key, 64),
            ("PEXPIRETIME", key): deadline,
            ("GET", f"{key}:brief"): None,
        }
        facts[cluster] |= {("ONCE", f"{key}:paid", prefix, "INCR", f"{key}:paid"): 1}
    check_facts()

    def is_flushed():
        assert set(insist(cluster, [("SET", f"{{{prefix}}}:ballast", b"x" * 60_000)] * 100)) == {"OK"}
        volumes = [it["path"] for it in rows("volumes") if it["cluster"] == cluster]
        search = ["grep", "-rlsF", "--include=*.table", f"{{{prefix}}}:", *volumes]
        tables = subprocess.run(search, capture_output=True, text=True).stdout.split()
        return len({pathlib.Path(table).parent for table in tables}) >= 3

    assert lab.until(is_flushed, 90), "no flush came"
    lab.say(f"{cluster} has flushed the keys of {prefix}")


def fits(seen, wanted):
    """A failover may lengthen a key's life a little (docs/client-details.md), but never shortens it."""
    return wanted <= seen < wanted + 60_000 if type(seen) is int and seen > 1 << 40 else seen == wanted


def check_facts():
    for cluster, wanted in facts.items():
        wrong = [
            (command, seen)
            for command, seen in zip(wanted, insist(cluster, list(wanted)))
            if not fits(seen, wanted[command])
        ]
        lab.expect(not wrong, f"{cluster} has its values, deadlines and tokens {wrong[:3] or ''}".strip())


def busiest_host():
    return max(rows("hosts"), key=lambda it: it["clients"] or 0)["name"]


def hand_over(host):
    assert lab.until(lambda: lab.ebb("maintenance", host, "--for", "10m", check=False).returncode == 0, 20)
    lab.say(f"{host} hands over, and the hosts run {[it['version'] for it in rows('hosts')]}")
    lab.ebb("wait", "--hosts", host, "--timeout", "90s")
    lab.ebb("maintenance", host, "--for", "0s")


def bring_clients_back():
    time.sleep(1.5)
    lab.ebb("rebalance", "db")
    time.sleep(4)


def use_the_new_release(name):
    doing[0] = f"use while {name}"
    lab.create(name, members=5, shards=4)
    for cluster in "db", name:
        store_facts(cluster, name)
    lab.scale(len(lab.members()) - 1)
    lab.converges(120)
    seed = Client(lab.url)
    watcher = Link(seed.seed, seed.password)
    watcher.call("WATCH", "watched")
    watcher.socket.shutdown(socket.SHUT_RDWR)
    hand_over(busiest_host())
    bring_clients_back()


def move(name, program, *flags, hands_over=False):
    version = subprocess.run([program, "--version"], capture_output=True, text=True).stdout.split()[1]
    host, first, doing[0] = busiest_host(), len(waits), name
    lab.say(f"{name}: ebb upgrade {' '.join(flags)}")
    lab.ebb("upgrade", *flags)
    if hands_over:
        lab.until(lambda: any(row["version"] == version for row in rows("hosts")), 60, 0.02)
        hand_over(host)
    lab.ebb("wait", "--all", "--timeout", "180s")
    runs = {row["version"] for kind in ["hosts", "pods", "controllers"] for row in rows(kind)}
    lab.expect(runs == {version}, f"everything runs {version}")
    if hands_over:
        bring_clients_back()
    since = time.monotonic()
    lab.expect(lab.until(lambda: min(heard.values()) > since, 40), "every worker goes on")
    stalls.append(f"{max(waits[first:], default=0):.1f}")
    check_facts()


def alarms():
    """A member repairs a file that it can't read from the other replicas, so only its log would show that."""
    lines = (line for log in lab.home.glob("hosts/*/pods/*/*log") for line in log.read_text().splitlines())
    return [line for line in lines if re.search("new id|damaged|missing from|cannot open|panicked", line)]


with Lab() as lab:
    signal.alarm(280 if "--brief" in sys.argv else 900)
    OLD, NEW = str(lab.root / "ebb"), str(lab.root / "ebb-new")
    # Debug information makes a program over three times as large, and each new process hashes its whole program.
    subprocess.run(["strip", "--strip-debug", "-o", NEW, EBB], check=True)
    shutil.copy(NEW if "--control" in sys.argv else os.environ["EBB_PREVIOUS"], OLD)
    if "--control" in sys.argv:
        with open(OLD, "ab") as file:
            file.write(b"\0")
    harness.EBB = OLD
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1", "--controllers", "3")
    lab.create(members=7, coordinators=3)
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
    store_facts("db", "before")
    move("upgrade", NEW, "--to", NEW, "--soak", "1s")
    use_the_new_release("unfinalized")
    move("rollback", OLD, "--rollback")
    if "--brief" in sys.argv:
        move("repeat", NEW, "--to", NEW, "--soak", "1s")
    else:
        move("upgrade in a hand-over", NEW, "--to", NEW, hands_over=True)
        move("rollback in a hand-over", OLD, "--rollback", hands_over=True)
        move("repeat in a hand-over", NEW, "--to", NEW, hands_over=True)
    move("finalize", NEW, "--finalize")
    harness.EBB = NEW
    use_the_new_release("finalized")
    check_facts()
    lab.expect(not alarms(), f"every file was read whole {alarms()[:3] or ''}".strip())
    lab.expect(not mishaps, f"no client notices {dict(mishaps) or ''}".strip())
    lab.figure = f"stalls of {', '.join(stalls)} s; {sum(mishaps.values())} mishaps"
    doing[0], note = "end", lambda *_: None
