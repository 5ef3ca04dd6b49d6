#!/usr/bin/env python3
"""A seal closes an idle client's connection, which would hang once the machine is off (docs/client-details.md).

A maintenance moves an address, and an ioredis starts there while an earlier one is still being handed over. It is then
idle while its own gateway is sealed. With --control it starts 15 s after the move.
"""
# Expected to fail: the bug is open.

from harness import *

APP = """
const url = new URL(process.argv[1]);
const client = new (require('ioredis').Cluster)([{host: url.hostname, port: +url.port}], {redisOptions: {password: url.password}});
client.on('error', () => {});
client.incr('count').then(() => {
  console.log(client.slots[0][0]);
  client.nodes('master')[0].stream.on('close', () => process.exit());
});
"""


def start() -> tuple[subprocess.Popen, str]:
    """Returns once it has written, with its gateway's host."""
    lab.children.append(app := subprocess.Popen(["node", "-e", APP, url], stdout=subprocess.PIPE, text=True))
    node = app.stdout.readline().strip()
    served = {it.parts[-3]: json.loads(it.read_text()) for it in lab.home.glob("hosts/*/gateway/served.json")}
    return app, next(host for host, it in served.items() if node.endswith(f":{it['clusters']['db']['port']}"))


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2,d=2,e=2")
    lab.create(members=10)
    url = lab.json("endpoint", "db")["url"]
    time.sleep(8)
    _, first = start()
    lab.ebb("maintenance", first, "--for", "10m")
    time.sleep(15 if "--control" in sys.argv else 0)
    while (started := start())[1] == first:
        time.sleep(0.1)
    app, second = started
    time.sleep(8)
    lab.ebb("maintenance", first, "--for", "0s")
    lab.ebb("maintenance", second, "--for", "10m")
    lab.ebb("wait", "--hosts", second, "--timeout", "60s")
    lab.expect(lab.until(lambda: app.poll() is not None, 5), "the seal has closed the idle connection")
