"""Scenes that take the data out, put it back, or compare its replicas."""

import concurrent.futures
import datetime
import io
import json
import subprocess
import time

from harness import EBB, Link

from .faults import OF_DATA, cut_power, faults, strike
from .record import now
from .session import text
from .stage import LASTING
from .workers import Worker


class Export(Link):
    def __init__(self, content):
        self.file, self.rows = io.BytesIO(content), []
        while self.file.tell() < len(content):
            self.rows.append(text(self.read()))
        first, *self.rows, last = self.rows
        assert first[0] == last[0] == "ECHO"


def read_all(stage, session):
    """Asks for every key that was ever sent, so as not to rely on a scan."""
    keys = {it.key for kind in ("append", "insert", "lease") for it in stage.record[kind][:]}
    keys = sorted(keys | {f"twin:{key}" for key in keys if key.startswith("pair")})
    return {key: it for key, it in zip(keys, session.insist([("GET", key) for key in keys])) if it is not None}


def deadlines(session):
    return session.insist([("PEXPIRETIME", key) for key in LASTING])


def export(stage):
    """Returns the file's content. An export may fail if a member restarts or leaves, and then promises nothing."""
    start = now()
    done = subprocess.run([EBB, "--home", stage.lab.home, "export", "db"], capture_output=True)
    end = now()
    stage.lab.say(f"ebb export db: exit {done.returncode}")
    if done.returncode == 0:
        values = {row[1]: row[2] for row in Export(done.stdout).rows}
        stage.record.add("export", earliest=start, latest=end, values=values)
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
    rows, session = {row[1]: row for row in Export(content).rows}, stage.session_at("imported")
    keys = [key for key in rows if not key.startswith("brief")]
    wrong = [key for key, it in zip(keys, session.insist([("GET", key) for key in keys])) if it != rows[key][2]]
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
    stage.resize()
    with faults(stage, OF_DATA):
        struck = now()
        lab.until(lambda: instant(latest()) > struck, 4, 0.3)
    is_fresh = lab.until(lambda: instant(latest()) > struck, 60, 0.3)
    stage.observe("backup", "a cut follows the faults", is_fresh, True)
    at = latest()
    stage.settle()
    spans = len(lab.json("backup", "list", stage.store))
    stage.run("restore", "restored", "--from", stage.store, "--at", at, "--members", 5)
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
    values = read_all(stage, session)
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
    stage.run("down")
    lab.homes.append(copy := lab.root / "copy")
    subprocess.run(["cp", "-a", lab.home, copy], check=True)
    stage.observe("stamps", "exit code of `up` in a copy", stage.run("up", home=copy, check=False).returncode, 3)
    stage.run("up", "--from-copy", home=copy)
    stage.run("wait", "db", "--timeout", "120s", home=copy)
    found = read_all(stage, stage.session())
    wrong = [key for key in found | last.values if found.get(key) != last.values.get(key) and "brief" not in key]
    stage.observe("stamps", "keys that differ after `--from-copy`", wrong[:5], [])
