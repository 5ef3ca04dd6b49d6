#!/usr/bin/env python3
"""A host loses its link to the orchestrator, and to nothing else. A user is removed, and a viewer's token is revoked.

20 s later neither may work at that host. With --control no link is cut. With --down no right ends, but the orchestrator stops, and both
must still work.
"""

# Expected to fail: a host goes by the orchestrator's last word, since it can't tell a cut link from an orchestrator that is down.
import contextlib
import ssl
import urllib.error
import urllib.request

from harness import *
from machines import CONTROL_IP, Machines, run

FAR = "10.9.0.2"


def fetch(url):
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    with contextlib.suppress(urllib.error.HTTPError):
        return urllib.request.build_opener(urllib.request.ProxyHandler({}), trust).open(request, timeout=10).read()


def rights():
    link = Link(gateway, "none", 10)
    replies = [link.call("AUTH", "leaver", password), link.call("SET", "k", 1)]
    lab.say(replies)
    writes = replies == ["OK", "OK"]
    return writes, bool(fetch(f"https://{metrics}/metrics"))


with Lab() as lab:
    machines = Machines(lab)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", f"{CONTROL_IP}:7400")
    (machines.add("d-1") / "token").write_text(lab.ebb("token", "create", "hosts", "--role", "join").stdout)
    machines.agent("d-1")
    lab.until(lambda: len(lab.get("hosts")) == 4, 20)
    lab.create(members=4, coordinators=3)
    password = urllib.parse.urlparse(lab.json("user", "add", "db", "leaver")["url"]).password
    token = lab.json("token", "create", "vic", "--role", "viewer")["tokenFile"].split()[1]
    trust = urllib.request.HTTPSHandler(context=ssl.create_default_context(cadata=lab.ebb("ca").stdout))
    urls = lab.until(lambda: [it for it in lab.json("endpoint", "db", "--all")["urls"] if FAR in it], 20)
    gateway = (FAR, urllib.parse.urlparse(urls[0]).port)
    targets = lambda: [it["targets"][0] for it in json.loads(fetch(f"https://{CONTROL_IP}:7400/metrics/hosts") or "[]")]
    metrics = lab.until(lambda: [it for it in targets() if FAR in it], 20)[0]
    assert lab.until(lambda: all(rights()), 10)

    is_down = "--down" in sys.argv
    if is_down:
        lab.ebb("chaos", "kill", "orchestrator")
    else:
        if "--control" not in sys.argv:
            rule = f"type filter hook output priority 0; ip daddr {FAR} tcp sport 7400 drop"
            run(f"nft 'table ip cut {{ chain c {{ {rule}; }}; }}'")
        lab.say(lab.ebb("user", "remove", "db", "leaver").stderr + lab.ebb("token", "revoke", "vic").stderr)
    time.sleep(20)
    writes, reads = rights()
    lab.expect(writes == is_down, "the user writes only while the right lasts")
    lab.expect(reads == is_down, "the token reads metrics only while the right lasts")
    lab.figure = f"the user writes: {writes}, and the token reads metrics: {reads}"
