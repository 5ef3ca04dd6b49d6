"""A throwaway installation, driven only through the `ebb` command and signals."""

import json
import os
import re
import signal
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Any

from record import CLUSTER, Event, Record, now
from workers import Workers

ZONES = "abcde"
HOSTS = ",".join(f"{zone}=2" for zone in ZONES)

# Lists of which the record keeps only the audited cluster's rows, and the key that names a row's cluster.
OF_EVERY_CLUSTER = {
    "get clusters": "name",
    "get pods": "cluster",
    "get volumes": "cluster",
}


class Home:
    def __init__(self, binary: Path, path: Path, record: Record) -> None:
        self.binary, self.path, self.record = binary, path, record
        self.environment = {
            k: v for k, v in os.environ.items() if not k.startswith("EBB_")
        } | {"EBB_HOME": str(path)}

    def execute(self, words: list[str], stdin: str = "") -> Event:
        start = now()
        try:
            done = subprocess.run(
                [self.binary, *words],
                input=stdin,
                env=self.environment,
                capture_output=True,
                text=True,
                timeout=150,
                check=False,
            )
        except subprocess.TimeoutExpired:
            return {"start": start, "code": None, "out": "", "err": "it hung"}
        return {
            "start": start,
            "code": done.returncode,
            "out": done.stdout,
            "err": done.stderr,
        }

    def run(self, line: str, stdin: str = "", expect: tuple[int, ...] = (0,)) -> Event:
        result = self.execute(line.split(), stdin)
        return self.record.add(
            "command", line=line, stdin=stdin, expect=expect, **result
        )

    def view(self, what: str) -> Any:
        """The JSON of a reading command, or None if it failed."""
        name = [] if what.startswith("get ") else [CLUSTER]
        result = self.execute([*what.split(), *name, "-o", "json"])
        try:
            result["out"] = json.loads(result["out"]) if result["code"] == 0 else None
        except ValueError:
            result |= {"code": None, "err": "its output is not JSON"}
        if result["code"] == 0 and what in OF_EVERY_CLUSTER:
            key = OF_EVERY_CLUSTER[what]
            result["out"] = [
                row
                for row in result["out"]
                if row[key] == CLUSTER or row.get("role") == "operator"
            ]
        self.record.add("view", what=what, **result)
        return result["out"] if result["code"] == 0 else None

    def read(self, line: str) -> Any:
        """For what lies beyond the audited cluster."""
        return json.loads(self.run(f"{line} -o json")["out"])

    def pods(self, role: str) -> list[Event]:
        return [
            p for p in self.view("get pods") or [] if p["role"] == role and p["pid"]
        ]

    def orchestrator(self) -> int:
        return int((self.path / "orchestrator.pid").read_text())

    def gateway_ports(self) -> dict[str, int]:
        """By host, which no command tells."""
        ports = {}
        for file in self.path.glob("hosts/*/gateway/served.json"):
            with suppress(OSError, KeyError):
                served = json.loads(file.read_text())
                ports[file.parts[-3]] = served["clusters"][CLUSTER]["port"]
        return ports

    def owns(self, pid: int) -> bool:
        try:
            line = Path(f"/proc/{pid}/cmdline").read_bytes().replace(b"\0", b"/")
            ours = os.path.samefile(f"/proc/{pid}/exe", self.binary)
        except OSError:
            return False
        return ours and os.fsencode(f"{self.path}/") in line

    def processes(self) -> list[int]:
        return [
            int(p) for p in os.listdir("/proc") if p.isdigit() and self.owns(int(p))
        ]

    def running_members(self) -> set[str]:
        """By their command lines, since a pid means nothing outside its own machine."""
        names = set()
        for pid in self.processes():
            with suppress(OSError):
                line = Path(f"/proc/{pid}/cmdline").read_text()
                names |= set(re.findall(r"member\0.*/pods/([^/]+)/", line))
        return names

    def signal(self, pids: list[int], which: signal.Signals) -> None:
        """A pid may be stale, so each is pinned, and signalled only if it is this home's."""
        sent = []
        for pid in pids:
            try:
                handle = os.pidfd_open(pid)
            except OSError:
                continue
            try:
                if self.owns(pid):
                    signal.pidfd_send_signal(handle, which)
                    sent.append(pid)
            except ProcessLookupError:
                pass
            finally:
                os.close(handle)
        self.record.add("signal", signal=which.name, asked=pids, sent=sent)


def is_stopped(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1][0] == "T"
    except OSError:
        return False


class Watcher(Workers):
    """Samples what the installation says of itself, and which volumes' folders exist."""

    def __init__(self, home: Home) -> None:
        self.home = home
        self.paths: dict[str, str] = {}
        jobs = [
            (0.1, lambda: home.view("shards")),
            (0.2, lambda: home.view("status")),
            (0.4, self.objects),
            (0.02, self.folders),
        ]
        super().__init__(self.repeat, jobs)
        self.gone: set[str] = set()

    def repeat(self, gap: float, job: Any) -> None:
        while not self.stopping.wait(gap):
            job()

    def objects(self) -> None:
        for what in ["ledger", "get pods", "get hosts", "get clusters"]:
            self.home.view(what)
        for volume in self.home.view("get volumes") or []:
            if os.path.isdir(volume["path"]):
                self.paths[volume["member"]] = volume["path"]

    def folders(self) -> None:
        gone = {m for m, path in list(self.paths.items()) if not os.path.isdir(path)}
        for member in gone ^ self.gone:
            self.home.record.add("folder", member=member, exists=member not in gone)
        self.gone = gone
