#!/usr/bin/env python3
"""A sealed gateway with no clients sleeps. Each client that comes later must wake it, run nothing there, and be sent on."""

from harness import *

with Lab() as lab:
    lab.ebb("up")
    lab.create(members=5)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    host = lab.members()["db-1"]["host"]
    served = json.loads((lab.home / "hosts" / host / "gateway/served.json").read_text())
    gateway = ("127.0.0.1", served["clusters"]["db"]["port"])
    lab.ebb("maintenance", host, "--for", "10m")
    lab.ebb("wait", "--hosts", host, "--timeout", "40s")
    waits = []
    for number in range(1, 7):
        time.sleep(2)
        if number % 2:
            # As a health check does.
            socket.create_connection(gateway).close()
            time.sleep(0.2)
        began = time.monotonic()
        late = Link(gateway, url.password, 10)
        reply = str(late.call("INCR", "count"))
        if not lab.expect(reply.startswith("MOVED"), f"latecomer {number} is redirected: {reply}"):
            break
        ip, port = reply.split()[2].rsplit(":", 1)
        lab.expect(Link((ip, int(port)), url.password, 10).call("INCR", "count") == number, "it runs there, once")
        waits.append(time.monotonic() - began)
        lab.expect(lab.get("hosts")[host]["safeToStop"], "the host is still safe to stop")
        late.file.close(), late.socket.close()
    lab.figure = f"latecomers waited at most {max(waits, default=0):.2f} s"
