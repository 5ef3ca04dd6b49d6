#!/usr/bin/env python3
"""A token is revoked, and another is created with its name. The control machine reboots some time later, and hears from every keeper.
Its store is then put back from before the revocation, while the hosts are away.

"A revocation outlasts a lost or old store" (docs/security.md). With `--control` the new token has another name.
With `EARLY=1` the store is from before the first host, and the token must add no host either.
"""

from backups import *

UP, IS_EARLY = ["up", "--hosts", "none", "--listen", "127.0.0.1:7400"], bool(os.environ.get("EARLY"))


def start_agents():
    agents = [lab.agent(zone, f"{zone}-1", zone) for zone in "abc"]
    assert lab.until(lambda: {it.pid for it in agents} <= {it["pid"] for it in lab.get("hosts").values()}, 20)
    return agents


def copy_store():
    lab.ebb("down")
    copy = store.read_bytes()
    lab.ebb(*UP)
    return copy


with Lab() as lab:
    lab.ebb(*UP)
    store, laptop, token = lab.home / "orchestrator" / "store.redb", lab.root / "laptop", lab.root / "token"
    token.write_text(lab.ebb("token", "create", "deploy", "--role", "admin").stdout)
    lab.ebb("connect", f"https://{UP[-1]}", "--token-file", token, home=laptop)
    early_store = copy_store()
    agents = start_agents()
    lab.create(members=3, coordinators=3)
    old_store = copy_store()
    lab.ebb("token", "revoke", "deploy")
    lab.ebb("token", "create", "deploy-2" if "--control" in sys.argv else "deploy", "--role", "admin")
    lab.ebb("down")
    drop_marks(lab.home)
    lab.ebb(*UP)
    lab.ebb("user", "add", "db", "app")
    assert lab.ebb("get", "clusters", home=laptop, check=False).returncode != 0

    for agent in agents:
        agent.terminate()
    lab.ebb("down")
    store.write_bytes(early_store if IS_EARLY else old_store)
    lab.ebb(*UP)
    read = lab.ebb("get", "clusters", home=laptop, check=False)
    lab.expect(read.returncode == 3, f"the revoked token reads nothing\n{read.stdout}".strip())
    lab.homes.append(spare := lab.root / "spare")
    flags = ["--join", f"https://{UP[-1]}", "--token-file", token, "--name", "d-1", "--zone", "d"]
    lab.children.append(subprocess.Popen([EBB, "--home", spare, "agent", *flags], stderr=subprocess.DEVNULL))
    time.sleep(3)
    start_agents()
    time.sleep(10)
    has_joined = bool(lab.get("hosts").get("d-1", {}).get("ready"))
    has_key = any("byName" in it.read_text() for it in spare.rglob("records.json"))
    lab.expect(not has_joined, "it adds no host")
    lab.figure = f"its read exited {read.returncode}; it added a host: {has_joined}, with the secrets of db: {has_key}"
