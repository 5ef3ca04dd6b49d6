#!/usr/bin/env python3
"""An upgrade from the last release in mid-shrink writes nothing that the last release can't read, until it is finalized.

docs/upgrades.md: collections and scripts "are refused until you finalize". The new release writes tables with long keys,
and a backup of a cluster with a second user. The old one must read both after the rollback. Give it TIMEOUT=900.
"""

import re

import harness
from harness import *
from tallies import Caller, Tallies

NEW, OLD = EBB, os.environ["EBB_PREVIOUS"]
WAITING = [
    ("EVAL", "return redis.call('SET', KEYS[1], 1)", 1, "{new}"),
    ("HSET", "{new}", "a", 1),
    ("SADD", "{new}", 1),
]
WAITING += [("ZADD", "{new}", 1, "a"), ("RPUSH", "{new}", 1), ("EVAL_RO", "return 1", 1, "{new}")]
WAITING += [("COPY", "{new}:old", "{new}"), ("RENAME", "{new}:old", "{new}"), ("HSETEX", "{new}", "FIELDS", 1, "a", 1)]
stored = {}


def store_long_keys(prefix):
    """Short keys lie among them, and some have deadlines or are deleted, since each kind of row ends a block its own way."""
    client, writes = Client(lab.url, 20), []
    for number in range(6000):
        key = f"{{long{number % 3}}}{prefix}{number}:" + "k" * random.choice([0, 0, 300, 600, 1000, 4000])
        stored[key] = value_of(key, random.choice([0, 32, 3000]))
        writes.append(("SET", key, stored[key], *random.choice([(), ("EX", 86400)])))
    deletions = [("DEL", key) for key in random.sample(sorted(stored), 500)]
    stored.update((key, None) for _, key in deletions)
    for commands in writes, deletions:
        for at in range(0, len(commands), 200):
            replies = client.insist(commands[at : at + 200], time.monotonic() + 60)
            assert not any(isinstance(it, Refusal) for it in replies), set(replies)

    def is_flushed():
        ballast = [("SET", f"{{long{number % 3}}}ballast", b"x" * 60_000) for number in range(100)]
        client.insist(ballast, time.monotonic() + 60)
        search = ["grep", "-rlsE", "--include=*.table", f"{prefix}59[0-9][0-9]:kkk", lab.home / "hosts"]
        tables = subprocess.run(search, capture_output=True, text=True).stdout.split()
        return len({pathlib.Path(table).parent for table in tables}) >= 3

    lab.expect(lab.until(is_flushed, 90), f"the long keys of {prefix} are in tables")


def check_long_keys(cluster="db"):
    client, keys, wrong = Client(lab.json("endpoint", cluster)["url"], 20), sorted(stored), []
    for at in range(0, len(keys), 200):
        replies = client.insist([("GET", key) for key in keys[at : at + 200]], time.monotonic() + 60)
        wrong += [(key[:30], str(seen)[:40]) for key, seen in zip(keys[at:], replies) if seen != stored[key]]
    lab.expect(not wrong, f"{cluster} has its {len(keys)} long keys {wrong and (len(wrong), wrong[:3]) or ''}")


def check_refusals():
    call = Caller(lab.url)
    call.insist(("SET", "{new}:old", 1))
    ways = [lambda it: [it], lambda it: [("MULTI",), it, ("EXEC",)], lambda it: [("ONCE", "{new}", str(it[0]), *it)]]
    replies = [call.insist(*way(command)) for command in WAITING for way in ways]
    lab.say(str(collections.Counter(str(it)[:110] for it in replies)))
    refused = all(isinstance(it, Refusal) for it in replies)
    lab.expect(refused and call.insist(("EXISTS", "{new}")) == 0, "scripts and collections are refused")


def move(program, *flags):
    lab.say(f"ebb upgrade {' '.join(flags)}")
    lab.ebb("upgrade", *flags)
    version = subprocess.run([program, "--version"], capture_output=True, text=True).stdout.split()[1]
    rows = lambda kind: json.loads(lab.ebb("get", kind, "-o", "json", check=False).stdout or '[{"version": ""}]')
    runs = lambda: {row["version"] for kind in ["hosts", "pods"] for row in rows(kind)}
    lab.until(lambda: runs() == {version}, 20, 1)
    lab.show()
    lab.ebb("scale", "db", "--drain-rate", "auto")
    lab.ebb("wait", "--all", "--timeout", "200s")
    lab.expect(runs() == {version}, f"everything runs {version}")


with Lab() as lab:
    signal.alarm(870)
    harness.EBB, store = OLD, f"file://{lab.root}/archive"
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.ebb("apply", "-f", "-", stdin=lab.spec(members=10, shards=16, backup={"to": store, "every": "1m"}))
    lab.converges(120)
    lab.load(24)
    lab.ebb("user", "add", "db", "reports", "--read-only")
    store_long_keys("old")
    lab.scale(8, "--drain-rate", "128KiB")
    move(NEW, "--to", NEW, "--soak", "1s")
    harness.EBB = NEW
    check_refusals()
    store_long_keys("unfinalized")
    check_long_keys()
    lab.ebb("backup", "create", "db")
    lab.ebb("diagnose", "db", "--bundle", lab.root / "bundle.json", check=False)
    lab.scale(6, "--drain-rate", "128KiB", "--force")
    time.sleep(3)
    lab.ebb("delete", "pods", "--all")
    move(OLD, "--rollback")
    harness.EBB = OLD
    check_long_keys()
    lab.ebb("down")
    lab.ebb("up")
    lab.converges(120, 6)
    check_long_keys()
    lab.ebb("backup", "verify", store)
    lab.ebb("restore", "restored", "--from", store, "--members", 5)
    lab.ebb("wait", "restored", "--timeout", "120s")
    check_long_keys("restored")
    lab.ebb("delete", "cluster", "restored", "--destroy-data", "restored")
    move(NEW, "--to", NEW, "--soak", "1s")
    harness.EBB = NEW
    # They are refused at first, and so meet the finalize at every gateway and member.
    tallies = Tallies(lab, [lab.url])
    move(NEW, "--finalize")
    tallies.goes_on()
    lab.ebb("delete", "pods", "--all")
    tallies.goes_on()
    check_long_keys()
    lines = (line for log in lab.home.glob("hosts/*/pods/*/*log") for line in log.read_text().splitlines())
    alarms = [line for line in lines if re.search("new id|damaged|missing from|cannot open|panicked", line)]
    lab.expect(not alarms, f"every file was read whole {alarms[:3] or ''}")
    lab.figure = tallies.judge(lab.url)
