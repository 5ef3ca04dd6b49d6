"""Scenes in which hosts are retired, rebooted and upgraded."""

import collections
import json
import subprocess
import time

from harness import EBB
from rebuilds import rebuild

from .faults import KILLS, faults
from .record import now
from .stage import HOSTS
from .workers import Worker, new_item, stock_client

# It stands for a reboot, which the scene carries out while this waits.
PATCH = 'touch "$0/$EBB_HOST"; while [ -e "$0/$EBB_HOST" ]; do sleep 0.1; done'


def switch_off(stage, hosts, promise):
    """Tries a write at each of these hosts, which Ebb has just called safe to stop, and then stops them."""
    ports = [port for host in hosts if (port := stage.gateway_of(host))]
    with stage.window("sealed", ports=ports):
        for port in ports:
            if stage.logs_in(port, "proxy", stage.password):
                worker, key, item = Worker(stage.record, stage.session(), None), "list:sealed", new_item()
                worker.session.redirected = port
                worker.note("plain", key, item, *worker.session.exchange(("APPEND", key, item)))
        there = {name for name, pod in stage.lab.get("pods").items() if pod["host"] in hosts}
        shards = json.loads(
            stage.lab.until(lambda: stage.lab.ebb("shards", "db", "-o", "json", check=False).stdout, 30)
        )
        stage.observe(promise, f"shards led from {hosts}", [it["id"] for it in shards if it["primary"] in there], [])
        stranded = [it["id"] for it in shards if all(r["member"] in there for r in it["replicas"] if r["full"])]
        stage.observe(promise, f"shards with no full copy outside {hosts}", stranded, [])
        stage.record.add("switch-off", at=now(), ports=ports)
        stage.run("chaos", "down", *hosts)


def retire(stage):
    """A shrink retires hosts: those that it empties, or the one that stock clients use."""
    lab = stage.lab
    stage.grow()
    with stock_client(stage):
        (shown,) = stage.session(user="default").insist([("CLUSTER", "SLOTS")])
        busy = next(host for host in HOSTS if stage.gateway_of(host) == shown[0][2][1])
        choice = stage.rng.choice(["auto", busy, busy])
        reply = stage.resize(None, "--retire", choice)
        hosts = reply["freedHosts"] if choice == "auto" else [busy]
        with faults(stage, KILLS):
            stage.run("wait", "--hosts", *hosts, "--timeout", "120s")
            left = [it.name for host in hosts for it in (lab.home / "hosts" / host / "volumes").glob("db-*")]
            stage.observe("retire", f"folders of volumes on {hosts}", left, [])
            switch_off(stage, hosts, "retire")
            stage.settle()
            stage.observe("retire", "safety with those hosts off", lab.status()["safety"], "safe")
    stage.run("retire", *hosts, "--undo")


def rolling_maintenance(stage):
    """Every host is rebooted in its turn."""
    lab, taken = stage.lab, collections.Counter()
    (due := lab.root / "due").mkdir()
    words = ["maintenance", "--all", "--rolling", "--reboots", "--for", "2m", "--", "sh", "-c", PATCH, due]
    with stock_client(stage):
        lab.children.append(child := subprocess.Popen([EBB, "--home", lab.home, *words]))
        while child.poll() is None:
            if lab.until(lambda: any(due.iterdir()), 0.5):
                time.sleep(0.3)
                taken.update(hosts := sorted(it.name for it in due.iterdir()))
                stage.observe("rolling", f"zones in the batch {hosts}", len({it[0] for it in hosts}), 1)
                away = [name for name, it in lab.get("hosts").items() if not it["ready"]]
                stage.observe("rolling", "hosts that are still away as a batch begins", away, [])
                members = [name for name, it in lab.get("volumes").items() if it["host"] in hosts]
                switch_off(stage, hosts, "rolling")
                stage.run("chaos", "drop-marks", *members, check=False)
                stage.run("chaos", "revive", *hosts)
                for host in hosts:
                    (due / host).unlink()
    stage.observe("rolling", "exit code, and hosts taken", [child.returncode, sorted(taken.elements())], [0, HOSTS])


def upgrade(stage):
    """An upgrade to a rebuild meets a resize and faults, and is then rolled back or finalized."""
    lab, program = stage.lab, rebuild(stage.lab)

    def expect(program):
        version = subprocess.check_output([program, "--version"], text=True).split()[1]
        code = stage.run("wait", "--all", "--timeout", "150s", check=False).returncode
        runs = {row["version"] for kind in ("hosts", "pods", "controllers") for row in lab.json("get", kind)}
        stage.observe("upgrade", "wait's exit code, and the versions that run", [code, list(runs)], [0, [version]])

    time.sleep(1)
    with stage.window("upgrade"), stock_client(stage):
        stage.resize()
        stage.run("upgrade", "--to", program)
        time.sleep(stage.rng.uniform(0, 4))
        # While a lone controller restarts, no command is answered.
        lab.until(lambda: stage.run("delete", "pods", "--all", check=False).returncode == 0, 20)
        expect(program)
        stage.rng.choice(stage.gateways).disturb("upgrade")
        if stage.rng.random() < 0.5:
            stage.run("upgrade", "--rollback")
            expect(EBB)
        else:
            stage.run("upgrade", "--finalize")
            code = stage.run("upgrade", "--rollback", check=False).returncode
            stage.observe("upgrade", "exit code of a rollback after finalizing", code, 3)
