"""Scenes that take the data out, put it back, or compare its replicas."""

import collections
import concurrent.futures
import datetime
import io
import json
import subprocess
import time

from harness import EBB, Link

from .access_scenes import password
from .faults import OF_DATA, cut_power, faults, strike
from .record import now
from .session import Connection, text
from .stage import LASTING
from .values import joined, parts, read_values
from .workers import Worker


class Export(Link):
    def __init__(self, content):
        self.file, self.rows = io.BytesIO(content), []
        while self.file.tell() < len(content):
            self.rows.append(text(self.read()))
        first, *self.rows, last = self.rows
        assert first[0] == last[0] == "ECHO"

    def values(self):
        found = collections.defaultdict(list)
        for name, *words in self.rows:
            match name, words:
                case "SET", [key, value, *_]:
                    found[key] = value
                case "RPUSH" | "SADD", [key, *elements]:
                    found[key] += elements
                case "HSET", [key, *pairs]:
                    found[key] += pairs[::2]
                case "ZADD", [key, *pairs]:
                    found[key] += pairs[1::2]
        return {key: joined(key, it) for key, it in found.items()}


def read_all(stage, session):
    """Asks for every key that was ever sent, so as not to rely on a scan."""
    keys = {it.key for kind in ("append", "insert", "lease", "push") for it in stage.record[kind][:]}
    return read_values(session, sorted(keys | {part for key in keys for part in parts(key)}))


def deadlines(session):
    return session.insist([("PEXPIRETIME", key) for key in LASTING])


def export(stage):
    """Returns the file's content. An export may fail if a member restarts or leaves, and then promises nothing."""
    start = now()
    done = subprocess.run([EBB, "--home", stage.lab.home, "export", "db"], capture_output=True)
    end = now()
    stage.lab.say(f"ebb export db: exit {done.returncode}")
    if done.returncode == 0:
        stage.record.add("export", earliest=start, latest=end, values=Export(done.stdout).values())
        return done.stdout


def export_and_import(stage):
    lab = stage.lab
    stage.resize()
    with faults(stage, OF_DATA):
        content = export(stage)
    stage.settle()
    (file := lab.root / "export").write_bytes(content := content or export(stage))
    lab.create("imported", members=5)
    stage.run("import", "imported", "-f", file)
    rows, session = Export(content).values(), stage.session_at("imported")
    keys = [key for key in rows if not key.startswith("brief")]
    found = read_values(session, keys)
    wrong = [key for key in keys if found.get(key) != rows[key]]
    stage.observe("import", f"which of {len(keys)} keys differ from the file", wrong[:5], [])
    stage.record.add("deadlines", of="import", got=deadlines(session), original=deadlines(stage.session()))
    stage.run("delete", "cluster", "imported", "--destroy-data", "imported")


def restore(stage):
    """Restores a cut that was taken amid a resize and faults, and deletes every pod meanwhile."""
    lab, original = stage.lab, deadlines(stage.session())
    latest = lambda: max((it["latest"] for it in lab.json("backup", "list", stage.store)), default="1970-01-01T00:00Z")
    # Another thread may run between two readings of the clocks.
    offset = max(time.time() - now() for _ in range(100))
    instant = lambda at: datetime.datetime.fromisoformat(at).timestamp() - offset
    logins = {name: password(stage, "add", "db", name, "--read-only") for name in ("kept", "dropped", "rotated")}
    stage.resize()
    with faults(stage, OF_DATA):
        struck = now()
        lab.until(lambda: instant(latest()) > struck, 4, 0.3)
    is_fresh = lab.until(lambda: instant(latest()) > struck, 60, 0.3)
    stage.observe("backup", "a cut follows the faults", is_fresh, True)
    at = latest()
    stage.settle()
    stage.run("user", "remove", "db", "dropped")
    rotated = password(stage, "rotate", "db", "rotated", "--overlap", "0s")
    changed = now()
    lab.until(lambda: instant(latest()) > changed + 5, 60, 0.3)
    spans = len(lab.json("backup", "list", stage.store))
    done = stage.run("restore", "restored", "--from", stage.store, "--at", at, "--members", 5, "--with-users")
    spec = lab.get("clusters")["restored"]["spec"]
    got = [spec["drainRate"], spec.get("backup"), "backup" in done.stdout + done.stderr]
    stage.observe("whole-restore", "the spec's rate and backup, and word of that", got, ["1MiB", None, True])
    time.sleep(stage.rng.random())
    stage.run("delete", "pods", "--all")
    deleted = now()
    stage.run("wait", "restored", "--timeout", "120s")
    got = [lab.until(lambda: instant(latest()) > deleted, 60, 0.3), len(lab.json("backup", "list", stage.store))]
    stage.observe("backup", "a cut follows the deletion of every pod, and the spans", got, [True, spans])
    cut_power(stage)
    stage.run("up")
    stage.run("wait", "restored", "--timeout", "120s")
    session = stage.session_at("restored")
    values, (port,) = read_all(stage, session), session.ports()
    got = [stage.logs_in(port, *it) for it in [*logins.items(), ("rotated", rotated), ("default", stage.password)]]
    stage.observe(
        "whole-restore", "kept, dropped, old, new and default passwords", got, [True, False, False, True, False]
    )
    (refusal,) = Connection(port, "kept", logins["kept"]).exchange([("SET", "key", "x")])
    stage.observe("whole-restore", "a read-only user's write", refusal["reply"].split()[0], "NOPERM")
    stage.record.add("restore", earliest=instant(at) - 0.001, latest=instant(at), values=values)
    stage.record.add("deadlines", of="restore", got=deadlines(session), original=original)
    tokens = [it for it in stage.record["append"][:] if it.way == "once" and it.outcome == "ok"]
    for first in [it for it in tokens if it.item in values.get(it.key, "")][-50:]:
        result = Worker(stage.record, session, None).send_once(first.key, first.item)
        stage.record.add("repeat", item=first.item, first=first.reply, **result)
    stage.run("delete", "cluster", "restored", "--destroy-data", "restored")
    stage.observe("backup", "verify's exit code", stage.run("backup", "verify", stage.store, check=False).returncode, 0)


def compare(stage):
    stage.resize()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        comparing = pool.submit(stage.run, "compare", "db", "-o", "json", check=False)
        strike(stage, OF_DATA)
    note_comparison(stage, comparing.result())


def note_comparison(stage, done):
    found = json.loads(done.stdout or "{}")
    got = [done.returncode, found.get("shardsLeft"), found.get("mismatches", done.stderr)]
    stage.observe("compare", "exit code, shards left and mismatches", got, [0, 0, []])


def last_reading(stage):
    """With the clients gone, reads everything, and again from a copy of the whole home."""
    lab, session = stage.lab, stage.session()
    last = stage.record.add("last", at=now(), values=read_all(stage, session))
    note_comparison(stage, stage.run("compare", "db", "-o", "json", check=False))
    keys = lab.until(lambda: session.scan("*"), 30)
    stage.record.add("count", scanned=len(keys), dbsize=session.insist([("DBSIZE",)])[0])
    for gateway in stage.gateways:
        gateway.kill()
    stage.run("down")
    lab.homes.append(copy := lab.root / "copy")
    subprocess.run(["cp", "-a", lab.home, copy], check=True)
    stage.observe("stamps", "exit code of `up` in a copy", stage.run("up", home=copy, check=False).returncode, 3)
    stage.run("up", "--from-copy", home=copy)
    stage.run("wait", "db", "--timeout", "120s", home=copy)
    found = read_all(stage, stage.session())
    wrong = [key for key in found | last.values if found.get(key) != last.values.get(key) and "brief" not in key]
    stage.observe("stamps", "keys that differ after `--from-copy`", wrong[:5], [])
