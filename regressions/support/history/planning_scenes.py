"""Scenes about a change's limits, its undoing, and the room that it must leave."""

import datetime
import json
import re
import shlex
import time

import harness

from .faults import OF_PODS, cut_power, heal, strike
from .stage import HOSTS, ZONES

# These lose no disk, and so release no leaver from its limits.
RESTARTS = [*OF_PODS, "kill orchestrator", "kill all"]


def spec(stage, cluster="db"):
    return stage.lab.get("clusters")[cluster]["spec"]


def times(stage, members, step):
    """The Unix times at which the latest removals reached this stage."""
    rows = stage.lab.json("ledger", "db")
    latest = {it["member"]: it["operation"] for it in rows}
    rows = [it for it in rows if it["member"] in members and it["operation"] == latest[it["member"]]]
    return [datetime.datetime.fromisoformat(it["at"]).timestamp() for it in rows if it["stage"] == step]


def hold(stage):
    """A long hold meets faults and a power cut, and is cancelled. A short one runs out."""
    lab = stage.lab
    stage.grow()
    size, volumes = stage.size, lambda: sorted(it.name for it in lab.home.glob("hosts/*/volumes/db-*"))
    before, members = volumes(), stage.members()
    stage.resize(None, "--hold", "1h")
    lab.until(lambda: len(times(stage, stage.leavers, "drained")) >= len(stage.leavers), 120, 0.5)
    strike(stage, RESTARTS)
    cut_power(stage)
    stage.run("up")
    lab.until(lambda: lab.status()["safety"] == "safe", 60, 0.5)
    time.sleep(5)
    stage.observe("hold", "folders of volumes under a hold", volumes(), before)
    stage.run("cancel", "db")
    stage.size, stage.leavers = size, []
    strike(stage, RESTARTS)
    stage.settle()
    stage.observe("hold", "members after a cancel", stage.members(), members)

    stage.resize(None, "--hold", "15s")
    leavers = stage.leavers[:]
    lab.until(lambda: times(stage, leavers, "drained"), 120, 0.5)
    strike(stage, RESTARTS)
    stage.settle()
    drained, verified = times(stage, leavers, "drained"), times(stage, leavers, "verified")
    stage.record.add("wait", promise="hold", until=max(drained) + 15, went_on=min(verified))


def window(stage):
    """A shrink waits for its window through faults, and a lost disk is rebuilt meanwhile."""
    lab = stage.lab
    stage.grow()
    opens = (time.time() + 40) // 60 * 60 + 60
    hours = "-".join(time.strftime("%H:%M", time.gmtime(it)) for it in (opens, opens + 3600))
    stage.resize(None, "--window", hours)
    leavers = stage.leavers[:]
    strike(stage, RESTARTS)
    lab.until(lambda: lab.status()["safety"] == "safe", 60, 0.5)
    stage.run("chaos", "wipe", stage.rng.choice([it for it in stage.members() if it not in leavers]))
    time.sleep(2)
    is_rebuilt = lab.until(lambda: lab.status()["safety"] == "safe", opens - time.time(), 0.5)
    stage.observe("window", "a lost disk is rebuilt before the window opens", is_rebuilt, True)
    time.sleep(max(0, opens - time.time()))
    stage.settle()
    stage.record.add("wait", promise="window", until=opens, went_on=min(times(stage, leavers, "drained")))


def undo(stage):
    """A shrink that retires hosts is undone, and so is the undo."""
    lab = stage.lab
    stage.grow()
    retired = lambda: sorted(name for name, it in lab.get("hosts").items() if it["retiring"])
    specs, sizes = [spec(stage)], [stage.size]
    hosts = stage.resize(None, "--retire", "auto", "--hold", "1h")["freedHosts"]
    specs.append(spec(stage))
    sizes.append(stage.size)
    got = [stage.run("undo", "db", check=False).returncode, spec(stage), retired()]
    stage.observe("undo", "an undo of a running change, the spec and retired hosts", got, [3, specs[1], sorted(hosts)])
    stage.run("scale", "db", "--hold", "0s")
    strike(stage)
    stage.settle()
    for turn in 0, 1:
        count = len(lab.json("history", "db"))
        stage.follow(stage.run("undo", "db", "-o", "json"), sizes[turn])
        strike(stage)
        stage.settle()
        rows = lab.json("history", "db")
        got = [spec(stage), retired(), len(rows), "undo" in rows[-1]["what"]]
        stage.observe("undo", "the spec, retired hosts and history", got, [specs[turn], [], min(count + 1, 50), True])


def host_pool(stage):
    """A selector moves the members onto one host in each zone."""
    lab, pool = stage.lab, [stage.rng.choice([it for it in HOSTS if it[0] == zone]) for zone in ZONES]
    stage.run("label", *pool[1:], "pool=gold")
    before, code = spec(stage), stage.apply(check=False, hostSelector={"pool": "gold"}).returncode
    stage.observe("host-pools", "a selector that leaves a zone no host", [code, spec(stage)], [3, before])
    stage.run("label", pool[0], "pool=gold")
    stage.follow(stage.apply(hostSelector={"pool": "gold"}), stage.size)
    strike(stage)
    stage.settle()
    used = sorted({it["host"] for it in lab.get("volumes").values() if it["cluster"] == "db"})
    stage.observe("host-pools", "the hosts with volumes", used, pool)
    stage.apply()
    stage.settle()
    stage.run("label", *pool, "pool-")
    stage.follow(stage.run("rebalance", "db", "-o", "json"), stage.size)


def headroom(stage):
    """Another cluster shrinks as far as Ebb allows, and then loses its worst zone."""
    lab, keys = stage.lab, [f"k{number}" for number in range(6000)]
    lab.create("tight", members=10, volumeSize="38MiB")
    session, status = stage.session_at("tight"), lambda: lab.json("status", "tight")
    session.insist([("SET", key, harness.value_of(key, 8192)) for key in keys])
    lab.until(lambda: sum(it["bytes"] or 0 for it in status()["members"]) >= 3 * 8192 * len(keys), 30, 0.5)
    before, done = spec(stage, "tight"), stage.run("scale", "tight", "--members", 5, check=False)
    got = [done.returncode, "headroom" in done.stderr, spec(stage, "tight")]
    stage.observe("headroom", "a shrink that fits only while every zone is up", got, [3, True, before])
    stage.run(*shlex.split(re.search("`ebb (scale .*?)`", done.stderr)[1]))
    stage.run("delete", "pods", "--all")
    stage.run("wait", "tight", "--timeout", "120s")
    zone = status()["rebuild"]["zone"]
    stage.run("chaos", "down", *(it["name"] for it in status()["members"] if it["zone"] == zone))

    def is_rebuilt():
        shards = json.loads(lab.ebb("shards", "tight", "-o", "json", check=False).stdout or "[]")
        return {sum(it["full"] and it["zone"] != zone for it in shard["replicas"]) for shard in shards} == {3}

    stage.observe("headroom", f"zone {zone} is rebuilt elsewhere", lab.until(is_rebuilt, 120, 0.5), True)
    replies = session.insist([("SET", f"more{number}", "x") for number in range(500)] + [("GET", it) for it in keys])
    wrong = [key for key, it in zip(keys, replies[500:]) if it.encode("latin-1") != harness.value_of(key, 8192)]
    stage.observe("headroom", "keys that differ, after further writes", wrong[:5], [])
    heal(stage)
    stage.run("delete", "cluster", "tight", "--destroy-data", "tight")
