"""Scenes in which processes, disks and the power fail during a resize."""

import json
import shutil
import subprocess
import time

from outages import advised_hosts

from .faults import cut_power, heal, strike
from .stage import ZONES
from .workers import crowd, new_item


def ordinary(stage):
    stage.resize()
    strike(stage)
    strike(stage)


def bad_rollout(stage):
    """Every pod is deleted in mid-shrink. Once the leavers are gone, two zones lose their disks."""
    stage.grow()
    stage.resize()
    time.sleep(stage.rng.uniform(0.3, 2))
    stage.run("delete", "pods", "--all")
    stage.settle()
    before = stage.lab.get("clusters")["db"]
    done = stage.run("scale", "db", "--members", 8, "--zones", "a=2,b=2,c=2,d=2,e=0", check=False)
    got = [done.returncode, "zone" in done.stderr, stage.lab.get("clusters")["db"]]
    stage.observe("refused-whole", "five coordinators in four zones", got, [3, True, before])
    zones = stage.rng.sample(ZONES, 2)
    for step in "down", "wipe", "revive":
        stage.run("chaos", step, *zones)


def old_disk(stage):
    """In a resize, a member reboots on a snapshot of its disk's blocks from before that. Then every pod is deleted."""
    member = stage.rng.choice(stage.members())
    stage.run("chaos", "snapshot", member)
    time.sleep(2)
    stage.resize()
    time.sleep(stage.rng.random())
    with stage.window("old disk"):
        for step in "down", "restore", "drop-marks", "revive":
            # It may have left just now.
            stage.run("chaos", step, member, check=False)
    time.sleep(stage.rng.uniform(0, 3))
    stage.run("delete", "pods", "--all")


def three_zones_freeze(stage):
    """A crowd that waits only 1.8 s gets `UNCERTAIN`, and writes on through other gateways."""

    def write(worker, _):
        worker.append()
        worker.session.connection = None

    zones = stage.rng.sample(ZONES, 3)
    with crowd(stage, 60, write, is_patient=False):
        stage.run("chaos", "freeze", *(name for name, it in stage.lab.members().items() if it["zone"] in zones))
        with stage.window("three zones frozen"):
            time.sleep(stage.rng.uniform(2.2, 5))
        heal(stage)
        time.sleep(1)


def flickering_power(stage):
    stage.resize()
    for _ in range(3):
        # What a killed member had written but not synced is still there when it restarts, until the power fails.
        if stage.rng.random() < 0.5:
            time.sleep(2)
            stage.run("delete", "pods", "--all")
        time.sleep(stage.rng.uniform(0.3, 3))
        cut_power(stage)
        stage.run("up")


def power_cut(stage):
    """One machine stays off until every shard takes writes."""
    lab, dead = stage.lab, stage.rng.choice(sorted({it["host"] for it in stage.lab.members().values()}))
    # `ebb chaos` finds a host by this file, which an agent writes at each start and has no need to sync.
    subprocess.run(["sync", lab.home / "hosts" / dead / "agent.json"], check=True)
    stage.resize()
    time.sleep(stage.rng.uniform(0.3, 2))
    cut_power(stage)
    stage.run("chaos", "down", dead)
    stage.run("up", check=False)

    def takes_writes():
        shards = lab.status()["shards"]
        return bool(shards) and shards["writable"] == shards["total"] > 0

    lab.until(lambda: advised_hosts(lab) == {dead}, 30, 0.5)
    stage.observe("power-cut", "the hosts that `status` says to bring back or forget", [*advised_hosts(lab)], [dead])
    # The dead host's members now leave, perhaps in place of others.
    reply = json.loads(stage.run("forget", dead, "-o", "json").stdout)
    stage.leavers = [it["member"] for cluster in reply["clusters"] for it in cluster["leaving"]]
    got = [lab.until(takes_writes, 60, 0.5), lab.get("hosts").get(dead, {}).get("ready", False)]
    stage.observe("power-cut", "every shard takes writes, and the dead host is ready", got, [True, False])
    time.sleep(2)
    heal(stage)


def copied_volumes(stage):
    """Two zones reboot on copies of their volumes' files, which are some seconds old."""
    lab, zones = stage.lab, stage.rng.sample(ZONES, 2)
    paths = {name: it["path"] for name, it in lab.get("volumes").items() if it["zone"] in zones}
    stage.run("chaos", "down", *paths)
    for name, path in paths.items():
        subprocess.run(["cp", "-a", path, lab.root / name], check=True)
    heal(stage)
    stage.settle()
    time.sleep(1)
    with stage.window("copied volumes"):
        stage.run("chaos", "down", *ZONES)
        for name, path in paths.items():
            shutil.rmtree(path)
            subprocess.run(["mv", lab.root / name, path], check=True)
        # If the others rebooted too, the manual would ask for `ebb recover`.
        stage.run("chaos", "drop-marks", *paths)
        # The copies get a head start, with a third zone for a majority.
        stage.run("chaos", "revive", *zones, stage.rng.choice([it for it in ZONES if it not in zones]))
        time.sleep(3)
        heal(stage)


def overload(stage):
    """A crowd writes to one slot, through one gateway, while every disk is slow."""
    tag, port = new_item(), stage.ports[-1]

    def press(worker, number):
        worker.session.redirected, key = port, f"list:{{{tag}}}{number}"
        commands = [("APPEND", key, new_item()) for _ in range(3)]
        results = worker.session.exchange(("SET", f"padding:{{{tag}}}", bytes(200_000)), *commands)
        for (_, _, item), result in zip(commands, results[1:]):
            worker.note("pipeline", key, item, result, first=commands[0][2])

    stage.run("chaos", "slow", "all", "--disk", "300ms")
    time.sleep(2)
    with crowd(stage, 300, press):
        stage.lab.until(lambda: any("overloaded" in str(it.reply) for it in stage.record["append"][-3000:]), 30)
        stage.resize()
        time.sleep(2)
        heal(stage)
