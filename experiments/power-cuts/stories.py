#!/usr/bin/env python3
"""Shrinks a cluster of 6 virtual machines under checked load while their power is cut. See README.md."""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from machine import NETWORK, Machine, cut_power, make_boot_files, make_network, run

ORCHESTRATOR = f"{NETWORK}.2:7400"
LEDGER = ["marked", "excluded", "drained", "verified", "destroyed"]
STEPS = [
    "marked",
    "excluded",
    "add-learner",
    "enter-joint",
    "leave-joint",
    "hand-over",
    "drained",
    "proved",
]
STEPS += ["verified", "proved-again", "destroyed"]
STORIES = [*STEPS, "copying", "recovering"]
PATIENCE = 600


def eventually(what, condition):
    deadline = time.monotonic() + PATIENCE
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)


def on_each(machines, action):
    with ThreadPoolExecutor(len(machines)) as pool:
        list(pool.map(action, machines))


class Site:
    """A control machine and 6 hosts. The load comes from this machine, which keeps its power."""

    def __init__(self, options, folder):
        self.options, self.folder = options, folder
        self.command = [options.ebb, "--home", folder / "home", "-o", "json"]
        self.control = Machine("control", 2, folder)
        names = [f"{zone}-{number}" for zone in "abc" for number in (1, 2)]
        self.hosts = [
            Machine(name, number, folder) for number, name in enumerate(names, 3)
        ]
        self.machines = [self.control, *self.hosts]
        self.notes, self.load = {}, None

    def ebb(self, *words, **options):
        return json.loads(run(*self.command, *words, **options))

    def status(self):
        try:
            return self.ebb("status", "demo")
        except subprocess.CalledProcessError:
            return {
                "shards": {"total": -1, "writable": 0},
                "drain": {"bytesMoved": 0, "bytesLeft": 0},
            }

    def apply(self, members, drain_rate="auto"):
        spec = {
            "members": members,
            "coordinators": 3,
            "shards": 16,
            "drainRate": drain_rate,
        }
        cluster = {
            "apiVersion": "ebb/v1",
            "kind": "Cluster",
            "metadata": {"name": "demo"},
            "spec": spec,
        }
        self.ebb("apply", "-f", "-", input=json.dumps(cluster))

    def wait(self):
        return self.ebb("wait", "demo", "--timeout", f"{PATIENCE}s")

    def start(self, machine):
        if machine is self.control:
            machine.sh(f"ebb up --hosts none --listen {ORCHESTRATOR} > /tmp/log 2>&1")
        else:
            join = f"--join https://{ORCHESTRATOR} --token-file /data/token"
            machine.sh(
                f"ebb agent {join} --zone {machine.zone} --name {machine.name} > /tmp/log 2>&1 &"
            )

    def install(self, host):
        host.sh(
            f"echo {self.token} | base64 -d > /data/token; chmod 600 /data/token; sync"
        )
        self.start(host)

    def create(self):
        on_each(self.machines, Machine.power_on)
        self.start(self.control)
        self.token = self.control.sh("base64 -w0 $EBB_HOME/token; echo")
        on_each(self.hosts, self.install)
        run("sh", "-c", "base64 -d > token", input=self.token, cwd=self.folder)
        self.ebb("connect", ORCHESTRATOR, "--token-file", self.folder / "token")
        eventually(
            "every host", lambda: len(self.ebb("get", "hosts")) == len(self.hosts)
        )
        self.apply(6)
        self.wait()
        self.ebb(
            "bench",
            "demo",
            "--data",
            "8MiB",
            "--value-size",
            "4KiB",
            "--duration",
            "1s",
            "--rate",
            "50",
        )

    def cut_and_restore(self):
        self.notes.setdefault("sectorsLost", []).append(cut_power(self.machines))
        on_each(self.machines, Machine.power_on)
        on_each(self.machines, self.start)

    def await_writable(self):
        eventually(
            "writable shards",
            lambda: (shards := self.status()["shards"])["writable"] == shards["total"],
        )

    def await_half_the_bytes(self):
        eventually(
            "copies",
            lambda: (
                (drain := self.status()["drain"])["bytesMoved"] > drain["bytesLeft"]
            ),
        )
        self.notes["bytesLeft"] = self.status()["drain"]["bytesLeft"]

    def start_load(self):
        # Writes rarely meet on a key, so a lost one can't hide behind a later one.
        load = f"bench demo --duration 1h --rate {self.options.rate} --keys 4000000 --skew 0".split()
        self.load = subprocess.Popen(
            self.command + load, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )
        time.sleep(5)

    def check_load(self):
        self.load.send_signal(signal.SIGINT)
        report = json.loads(self.load.communicate()[0])
        self.notes |= {key: report[key] for key in ("counts", "readBack", "violations")}
        assert self.load.returncode == 0 and report["counts"]["writes"] > 0, (
            "the load's check failed"
        )

    def shrink(self, drain_rate):
        """Retires the host of the coordinators' leader, so that they have to change."""
        status = self.status()
        leader = status["coordinatorHealth"]["leader"]
        self.retired = next(
            member["host"] for member in status["members"] if member["name"] == leader
        )
        self.ebb("pause", "demo")
        self.ebb("retire", self.retired)
        self.apply(3, drain_rate)
        self.ebb("resume", "demo")

    def check_end_state(self):
        status = self.wait()
        members = {member["name"]: member for member in status["members"]}
        assert (
            len(members) == 3
            and len({members[name]["zone"] for name in status["coordinators"]}) == 3
        )
        eventually(
            "the leavers' volumes to go", lambda: len(self.ebb("get", "volumes")) == 3
        )
        stages = defaultdict(list)
        for record in self.ebb("ledger", "demo"):
            stages[record["member"]].append(record["stage"])
        assert all(passed == LEDGER for passed in stages.values()), (
            f"a stage was skipped: {dict(stages)}"
        )

    def tell(self, story):
        self.notes = {"story": story}
        self.start_load()
        if story in STEPS:
            on_each(self.hosts, lambda host: host.arm(story))
            self.shrink("auto")
            eventually(story, lambda: any(host.stopped.is_set() for host in self.hosts))
            self.cut_and_restore()
        else:
            self.shrink("256KiB")
            self.await_half_the_bytes()
            getattr(self, story)()
        self.check_end_state()
        self.check_load()
        self.ebb("retire", "--undo", self.retired)
        self.apply(6)
        self.wait()

    def copying(self):
        self.cut_and_restore()

    def recovering(self):
        """Again as members replay their logs, and a third time as soon as the last shard takes writes."""
        self.cut_and_restore()
        started = "until ps | grep -q '[i]nternal member'; do usleep 20000; done"
        on_each(self.hosts[::2], lambda host: host.sh(f'timeout 20 sh -c "{started}"'))
        self.cut_and_restore()
        self.await_writable()
        self.cut_and_restore()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--ebb", type=Path, required=True, help="a build with breakpoints"
    )
    parser.add_argument(
        "--kernel", type=Path, required=True, help="an unpacked Debian kernel package"
    )
    parser.add_argument("--rate", type=int, default=200, help="requests a second")
    parser.add_argument(
        "stories", nargs="*", default=STORIES, help=f"of: {' '.join(STORIES)}"
    )
    options = parser.parse_args()
    if unknown := set(options.stories) - set(STORIES):
        parser.error(f"no such story: {unknown}")
    if len(json.loads(run("ip", "-json", "link"))) > 1:
        os.execvp(
            "unshare",
            ["unshare", "--net", "--map-root-user", sys.executable, *sys.argv],
        )
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    folder = Path(tempfile.mkdtemp(prefix="ebb-power-"))
    make_network()
    make_boot_files(options.kernel, options.ebb, folder)
    site = Site(options, folder)
    try:
        site.create()
        for story in options.stories:
            site.tell(story)
            print(json.dumps(site.notes), flush=True)
    except BaseException as error:
        said = [getattr(error, stream, "")[-2000:] for stream in ("stdout", "stderr")]
        print(
            json.dumps(site.notes), *said, f"the disks are kept in {folder}", sep="\n"
        )
        (folder / "status.json").write_text(json.dumps(site.status()))
        on_each(
            [machine for machine in site.machines if machine.qemu],
            lambda machine: machine.sh("sync"),
        )
        raise
    finally:
        if site.load:
            site.load.kill()
        cut_power(site.machines)
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
