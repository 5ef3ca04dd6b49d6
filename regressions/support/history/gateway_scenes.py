"""Scenes about local gateways and their tokens."""

import contextlib
import time

from .access_scenes import password
from .faults import OF_PODS, faults, heal, strike
from .gateways import LocalGateway
from .record import now
from .session import Connection
from .workers import Worker, new_item


def try_write(stage, gateway, login):
    """Whether a write at this gateway is acknowledged."""
    with contextlib.suppress(OSError):
        if (connection := Connection(gateway.port, *login)).login == "OK":
            key, item = f"list:{{{new_item()}}}", new_item()
            (result,) = connection.exchange([("APPEND", key, item)])
            return Worker(stage.record, None, None).note("plain", key, item, result).outcome == "ok"
    return False


def serves(stage, promise, what, gateway, login):
    stage.observe(promise, what, stage.lab.until(lambda: try_write(stage, gateway, login), 30), True)


def local_gateways(stage):
    """Each signal meets a resize and faults. Then a gateway starts without the orchestrator."""
    stage.resize()
    for how in stage.rng.sample(["kill", "stop", "upgrade", "freeze"], 4):
        with faults(stage, OF_PODS):
            stage.rng.choice(stage.gateways).disturb(how)
    stage.settle()
    stage.run("chaos", "kill", "orchestrator")
    (gateway := stage.rng.choice(stage.gateways)).disturb("kill")
    serves(stage, "local-gateway", "it serves with no orchestrator", gateway, login := ("default", stage.password))
    heal(stage)
    for gateway in stage.gateways:
        (shown,) = Connection(gateway.port, *login).exchange([("CLUSTER", "SLOTS")])
        ports = sorted({node[1] for row in shown["reply"] for node in row[2:]})
        stage.observe("local-gateway", "the ports in its map", ports, [gateway.port])


def gateway_tokens(stage):
    """A token opens only its users, and ends though its gateway never hears of that."""
    app = "shop", password(stage, "add", "db", "shop")
    reader = "books", password(stage, "add", "db", "books", "--read-only")
    writing, reading = LocalGateway(stage, 6381, "shop"), LocalGateway(stage, 6382, "books")
    serves(stage, "gateway-tokens", "its user writes", writing, app)
    for login in ("default", stage.password), ("proxy", stage.password), reader:
        stage.observe("gateway-tokens", f"{login[0]} logs in", stage.logs_in(writing.port, *login), False)
    results = Connection(reading.port, *reader).exchange([("EXISTS", "base:1"), ("DEL", "base:1")])
    got = [str(it["reply"]).split()[0] for it in results]
    stage.observe("gateway-tokens", "a read-only user's read and write", got, ["1", "NOPERM"])
    stage.run("user", "remove", "db", "books")
    again = "books", password(stage, "add", "db", "books")
    got = [stage.logs_in(reading.port, *it) for it in (reader, again)]
    stage.observe("gateway-tokens", "a user who was removed and added again logs in", got, [False, False])
    reading.kill()

    members = stage.members()
    stage.resize()
    writing.kill()
    stage.run("token", "revoke", writing.name)
    with stage.window("token ended", ports=[writing.port]):
        strike(stage, OF_PODS)
        stage.run("chaos", "kill", "orchestrator")
        writing.start()
        for _ in range(2):
            try_write(stage, writing, app)
            stage.run("chaos", "kill", *stage.rng.sample(members, 2), check=False)
        heal(stage)
        stage.observe("gateway-tokens", "exit code after a revocation", writing.exit_code(), 3)
    stage.settle()

    brief = LocalGateway(stage, 6383, "shop", "--ttl", "15s")
    stage.run("chaos", "kill", "orchestrator")
    serves(stage, "gateway-tokens", "it serves until its token ends", brief, app)
    time.sleep(max(0, brief.created + 16 - now()))
    with stage.window("token ended", ports=[brief.port]):
        for _ in range(2):
            try_write(stage, brief, app)
        heal(stage)
        stage.observe("gateway-tokens", "exit code after its lifetime", brief.exit_code(), 3)
