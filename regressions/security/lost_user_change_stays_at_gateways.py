#!/usr/bin/env python3
# Expected to fail
"""A user is removed while two zones of five are down. Those two then come up alone beside an old store, where somebody adds another
user, which exits 1 as not saved. Then every host is back, and the store adopts the removal.

The removal exited 0, so no gateway may take that user's password. With `--control` nobody adds the other user.
"""

from harness import *


def open_ports(url):
    """The gateways and the endpoint at which this URL's user can write."""
    user, client, opened = urllib.parse.urlparse(url), Client(lab.url), []
    gateways = [it.decode().rpartition(":") for it in client.link(client.seed).call("CLUSTER", "GATEWAYS")]
    for address in [client.seed, *((ip, int(port)) for ip, _, port in gateways)]:
        link = Link(address, client.password)
        opened += [address[1]] * (link.call("AUTH", user.username, user.password) == "OK")
    return opened, 1 + len(gateways)


with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5, shards=8)
    leaked = lab.json("user", "add", "db", "leaked")["url"]
    store = lab.home / "orchestrator" / "store.redb"
    lab.ebb("chaos", "freeze", "orchestrator")
    backup = store.read_bytes()
    lab.ebb("chaos", "thaw", "orchestrator")

    lab.ebb("chaos", "down", *"de")
    lab.ebb("user", "remove", "db", "leaked")
    lab.ebb("chaos", "down", *"abc")
    lab.ebb("chaos", "kill", "orchestrator")
    store.write_bytes(backup)
    lab.ebb("up")
    lab.ebb("chaos", "revive", *"de")
    time.sleep(7)
    if "--control" not in sys.argv:
        done = lab.ebb("user", "add", "db", "other", check=False)
        lab.say(f"`ebb user add` exited {done.returncode}: {done.stderr}")

    lab.ebb("chaos", "heal")
    users = lambda: [row["name"] for row in lab.json("user", "list", "db")]
    assert lab.until(lambda: "leaked" not in users(), 15)
    lab.ebb("resume", "db")
    lab.converges(40, 5)
    lab.until(lambda: not open_ports(leaked)[0], 20, 1)
    opened, count = open_ports(leaked)
    lab.say(f"`ebb user list`: {users()}")
    lab.say("removing it again: " + lab.ebb("user", "remove", "db", "leaked", check=False).stderr)
    lab.figure = f"the removed user logs in at {len(opened)} of {count} ports"
    lab.expect(not opened, "the removed user can log in nowhere")
