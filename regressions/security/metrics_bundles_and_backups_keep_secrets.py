#!/usr/bin/env python3
"""Hosts' metrics, a bug report and a restore with users give away no more than the manual says.

docs/monitoring.md: "A host takes any token that the orchestrator's `/metrics` takes", and a bundle "has no password, token,
value or key's name". docs/backups.md: "a removed user or a rotated password doesn't come back".
The installation runs under `ebb up --foreground`. There is no trigger, so --control changes nothing.
"""

import ssl
import urllib.error
import urllib.request

from harness import *
from tallies import Caller, local_gateway

CANARY = "canary"


def fetch(url, token):
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"} if token is not None else {})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
    try:
        return 200, opener.open(request, timeout=20).read().decode()
    except urllib.error.HTTPError as error:
        return error.code, ""


def admitted(address):
    return sorted(name for name, token in tokens.items() if fetch(f"https://{address}/metrics", token)[0] == 200)


def token(name, *flags):
    return lab.json("token", "create", name, *flags)["tokenFile"].splitlines()[0].removeprefix("ebb-token-v1 ")


def hammer():
    call = Caller(lab.url)
    while not stop.is_set():
        key = f"{{{CANARY}-tag}}{CANARY}-key"
        call(("HSET", key, f"{CANARY}-field", f"{CANARY}-value"), *[("HGETALL", key)] * 100)
        call(("EVAL", f"redis.log(3, '{CANARY}-log') error('{CANARY}-error')", 1, key))
        call(("EVAL", f"local {CANARY} = 1 while true do end", 1, key), (f"{CANARY}-command", key))


def logs_in(url, user):
    url, user = urllib.parse.urlparse(url), urllib.parse.urlparse(user)
    link = Link((url.hostname, url.port), "", 20)
    if link.call("AUTH", user.username or "default", user.password) != "OK":
        return None
    return "reads" if link.call("SET", "written", 1).startswith("NOPERM") else "writes"


with Lab() as lab:
    signal.alarm(280)
    lab.children.append(subprocess.Popen([EBB, "--home", lab.home, "up", "--foreground", "--hosts", "a=1,b=1,c=1"]))
    assert lab.until(lambda: lab.ebb("get", "hosts", check=False).stdout.count("-1") >= 3, 60)
    store, stop = f"file://{lab.root}/archive", threading.Event()
    lab.create(members=3, coordinators=3, shards=4, backup={"to": store})
    lab.load(1)
    users = {name: lab.json("user", "add", "db", name)["url"] for name in ["kept", "removed", "rotated"]}
    users |= {"reader": lab.json("user", "add", "db", "reader", "--read-only")["url"], "default": lab.url}
    local_gateway(lab, 6379)
    tokens = {role: token(f"{role}-token", "--role", role) for role in ["viewer", "operator", "join"]}
    tokens |= {"labelled": token("labelled", "--role", "admin", "-l", "tier=silver"), "none": None, "empty": ""}
    tokens |= {"gateway": token("app", "--role", "gateway", "--cluster", "db", "--user", "default")}
    tokens |= {
        "revoked": token("revoked", "--role", "viewer"),
        "brief": token("brief", "--role", "viewer", "--ttl", "5s"),
    }
    tokens["key"] = (lab.home / "viewer-key").read_text().strip()
    tls, control = ssl.create_default_context(cadata=lab.ebb("ca").stdout), lab.json("get", "controllers")[0]["address"]
    control = control.removeprefix("https://")
    listed = lambda: json.loads(fetch(f"https://{control}/metrics/hosts", tokens["key"])[1] or "[]")
    assert lab.until(lambda: len(listed()) == 3, 40)
    hosts = [it["targets"][0] for it in listed()]
    lab.expect("revoked" in admitted(hosts[0]), "a viewer's token opens a host's metrics")
    lab.ebb("token", "revoke", "revoked")
    threading.Thread(target=hammer, daemon=True).start()
    lab.ebb("chaos", "slow", "a", "b", "c", "--disk", "100ms")
    time.sleep(8)
    seen, wanted = [admitted(it) for it in [control, *hosts]], ["key", "operator", "viewer"]
    lab.expect(all(it == wanted for it in seen), f"hosts and the orchestrator take only {wanted}: {seen}")

    lab.ebb("delete", "pods", "--all")
    time.sleep(5)
    lab.say(lab.ebb("diagnose", "db", "--bundle", bundle := lab.root / "bundle.json").stdout)
    lab.expect(CANARY in lab.ebb("top", "db", "--by", "tag").stdout, "an admin sees the hot tag")
    shown = {"the bundle": bundle.read_text()}
    shown |= {it: fetch(f"https://{it}/metrics", tokens["key"])[1] for it in [control, *hosts]}
    shown["the page"] = fetch(f"https://{control}/ui/v1/clusters/db", tokens["key"])[1]
    (file := lab.root / "viewer.token").write_text(lab.json("token", "create", "ana", "--role", "viewer")["tokenFile"])
    lab.ebb("connect", f"https://{control}", "--token-file", file, home=lab.root / "ana")
    for line in "diagnose db", "top db --by tag", "top db --by key", "slowlog db", "status db", "clients db":
        shown[f"a viewer's {line}"] = lab.ebb(*line.split(), "-o", "json", home=lab.root / "ana", check=False).stdout
    secrets = [
        CANARY,
        "w0:",
        *filter(None, tokens.values()),
        *(urllib.parse.urlparse(it).password for it in users.values()),
    ]
    leaks = [
        (where, text[max(0, text.index(it) - 60) :][:120])
        for where, text in shown.items()
        for it in secrets
        if it in text
    ]
    lab.say(str({where: len(text) for where, text in shown.items()}))
    lab.expect(not leaks, f"no secret, key or value is shown {leaks or ''}")
    stop.set()
    lab.ebb("chaos", "heal")

    lab.ebb("chaos", "freeze", "orchestrator")
    lab.ebb("chaos", "kill", "a-1/gateway")
    time.sleep(6)
    seen = [admitted(it) for it in hosts]
    lab.expect(all(it == wanted for it in seen), f"so do they without the orchestrator: {seen}")
    lab.ebb("chaos", "kill", "all")
    answers = lambda: lab.ebb("wait", "db", "--timeout", "5s", check=False).returncode == 0
    lab.expect(lab.until(answers, 90), "`ebb up --foreground` starts everything again")

    lab.ebb("backup", "create", "db")
    time.sleep(3)
    at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(3)
    lab.ebb("user", "remove", "db", "removed")
    users["new password"] = lab.json("user", "rotate", "db", "rotated")["url"]
    time.sleep(8)
    lab.say(lab.ebb("restore", "restored", "--from", store, "--at", at, "--with-users").stdout)
    lab.ebb("wait", "restored", "--timeout", "90s")
    url = lab.json("endpoint", "restored")["url"]
    seen = {name: right for name, user in users.items() if (right := logs_in(url, user))}
    wanted = {"kept": "writes", "reader": "reads", "new password": "writes"}
    lab.expect(seen == wanted, f"a restore has the newest users, with their rights: {seen}")
    stored = b"".join(path.read_bytes() for path in (lab.root / "archive").rglob("*") if path.is_file())
    lab.expect(not any(it.encode() in stored for it in secrets[2:]), "the backup has no password or token")
    lab.figure = f"{len(tokens)} tokens at {len(hosts)} hosts, and {len(shown)} outputs"
