"""Scenes about who may do what, and about requests that must outlast the orchestrator's store."""

import json
import shutil
import urllib.parse

from .faults import OF_PODS, strike
from .session import Connection, port_of
from .workers import new_item


def password(stage, *words):
    return urllib.parse.urlparse(json.loads(stage.run("user", *words, "-o", "json").stdout)["url"]).password


def desk(stage, name, role):
    """A home on a person's own machine, with a new token."""
    lab = stage.lab
    (file := lab.root / f"{name}.token").write_text(stage.run("token", "create", name, "--role", role).stdout)
    url = "https://" + (lab.home / "orchestrator/address").read_text().strip()
    stage.run("connect", url, "--token-file", file, home=lab.root / name)
    return lab.root / name


def try_login(stage, promise, what, login, expected, ports=None):
    for port in ports or stage.ports:
        stage.observe(promise, f"{what} logs in at {port}", stage.logs_in(port, *login), expected)


def closes(stage, connection):
    return stage.lab.until(lambda: connection.exchange([("PING",)])[0]["outcome"] == "unanswered", 5)


def users(stage):
    reader, gone = password(stage, "add", "db", "reports", "--read-only"), password(stage, "add", "db", "gone")
    first, second = password(stage, "add", "db", "app"), password(stage, "rotate", "db", "app")
    try_login(stage, "users", "a password in its overlap", ("app", first), True)
    held = [Connection(stage.ports[-1], *login) for login in (("gone", gone), ("app", first))]
    stage.run("user", "rotate", "db", "app", "--finish")
    stage.run("user", "remove", "db", "gone")
    stage.observe("users", "connections of ended passwords close", [closes(stage, it) for it in held], [True, True])
    stage.resize()
    strike(stage)
    stage.settle()
    try_login(stage, "users", "a removed user", ("gone", gone), False)
    try_login(stage, "users", "an ended password", ("app", first), False)
    try_login(stage, "users", "a new password", ("app", second), True)
    key = "base:1"
    writes = [("SET", key, "x"), ("GETDEL", key), ("GETEX", key, "PX", 1), ("ONCE", key, "t", "DEL", key)]
    for port in stage.ports:
        got = [str(it["reply"]).split()[0] for it in Connection(port, "reports", reader).exchange(writes)]
        stage.observe("users", f"a read-only user's writes at {port}", got, ["NOPERM"] * len(writes))


def tokens(stage):
    viewer, operator = desk(stage, "vera", "viewer"), desk(stage, "otto", "operator")
    stage.resize(home=operator)
    strike(stage)
    stage.settle()
    denied = [(viewer, "scale db --members 8"), (viewer, "endpoint db"), (viewer, "delete pods --all")]
    denied += [(operator, it) for it in ("export db", "delete cluster db", "token create more --role admin")]
    for home, line in denied:
        code = stage.run(*line.split(), home=home, check=False).returncode
        stage.observe("tokens", f"exit code of {home.name}'s `{line}`", code, 3)
    reads = lambda: stage.run("get", "hosts", home=viewer, check=False).returncode == 0
    stage.observe("tokens", "a viewer reads", reads(), True)
    stage.run("token", "revoke", "vera")
    stage.run("chaos", "kill", "orchestrator")
    stage.run("up")
    rows = stage.lab.json("audit")
    for who, outcome, count in ("vera", "denied", 3), ("otto", "denied", 3), ("otto", "ok", 1):
        got = sum((it["who"], it["outcome"]) == (who, outcome) for it in rows)
        stage.observe("audit-log", f"rows of {who} that say {outcome}", got, count)
    revocations = [it["who"] for it in rows if "revoke" in it["action"] and "vera" in it["detail"]]
    stage.observe("audit-log", "who revoked the token", revocations, ["control-machine"])
    stage.observe("tokens", "a revoked token reads", reads(), False)


def tls_required(stage):
    plain, secure = ("default", stage.password), ("default", stage.password, stage.tls)
    held = Connection(stage.ports[-1], *plain)
    with stage.window("TLS required"):
        stage.apply(tls={"clients": "required"})
        stage.resize()
        strike(stage)
        stage.settle()
        stage.observe("tls", "a plain connection closes", closes(stage, held), True)
        members = [port_of(pod["address"]) for pod in stage.lab.json("get", "pods") if pod["cluster"] == "db"]
        try_login(stage, "tls", "a plain client", plain, False, stage.ports + members)
        try_login(stage, "tls", "a client that verifies the certificate", secure, True, stage.ports + members)
        stage.apply()
        stage.settle()


def lost_store(stage):
    """Just after some requests have exited 0, the store is lost, or goes back to before them."""
    lab, name = stage.lab, f"u{new_item()[:-1]}"
    store, old = lab.home / "orchestrator/store.redb", lab.root / "old-store"
    ended, home = password(stage, "add", "db", f"{name}-old"), desk(stage, name, "operator")
    stage.run("chaos", "kill", "orchestrator")
    shutil.copy(store, old)
    stage.run("up")
    stage.settle()
    added = password(stage, "add", "db", name)
    stage.run("user", "remove", "db", f"{name}-old")
    stage.run("token", "revoke", name)
    stage.resize()
    stage.run("chaos", "kill", stage.rng.choice(["orchestrator", "all"]))
    store.unlink()
    if stage.rng.random() < 0.5:
        shutil.copy(old, store)
    # The ledger's history goes with the store.
    stage.leavers.clear()
    stage.run("up")
    code = stage.run("delete", "pods", "--all", home=home, check=False).returncode
    stage.observe("requests-stand", "a revoked token deletes pods", code == 0, False)
    lab.until(lambda: "db" in lab.get("clusters") and len(lab.get("pods")) > 1, 30)
    strike(stage, OF_PODS)
    stage.settle()
    stage.observe("requests-stand", "members in the spec", lab.get("clusters")["db"]["spec"]["members"], stage.size)
    try_login(stage, "requests-stand", "an added user", (name, added), True)
    try_login(stage, "requests-stand", "a removed user", (f"{name}-old", ended), False)
