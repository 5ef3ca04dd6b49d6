#!/usr/bin/env python3
"""`WATCH` waits for the holders to save its note, and "if two of three haven't within 1.4 s, it gets `UNCERTAIN not run`"
(docs/client-details.md, Lost watches). Disks may fill, and processes crash or pause (docs/guarantees.md, The fault model).

The disk of one host's home is full. Default ioredis watches a key at that host's gateway while a second gateway is frozen, so only
the third saves the note. Another client changes the key. The first two gateways are then killed and restart, while the third is
frozen. The watcher sends its transaction.

The other client's acknowledged write must stand. With --control the disk has room.
"""

import contextlib

from addresses import gateway_of
from faults import processes
from harness import *
from own_gateways import WATCHER, small_cluster

HOSTS = ["a-1", "b-1", "c-1"]
# It connects first, and watches when it is told to.
PATIENT_WATCHER = WATCHER.replace(
    "await client.watch(key);",
    'await client.get(key); console.log("ready"); await once(process.stdin, "data"); await client.watch(key);',
)


def gateway_pid(host):
    [pid] = [
        it for it in processes(lab, "gateway") if f"/hosts/{host}" in pathlib.Path(f"/proc/{it}/cmdline").read_text()
    ]
    return pid


own_mounts()
with Lab() as lab:
    for host in HOSTS:
        lab.mount(lab.home / "hosts" / host, "-t", "tmpfs", "-o", "size=16m,mode=700", "tmpfs")
        lab.disk(host, 500)
    small_cluster(lab)
    time.sleep(4)
    port, other = gateway_of("127.0.0.1", lab.url)[1], Client(lab.url, 10)
    listener = subprocess.run(["ss", "-ltnp", f"sport = :{port}"], capture_output=True, text=True).stdout
    own, absent, holder = sorted(HOSTS, key=lambda host: f"pid={gateway_pid(host)}," not in listener)
    pids = {host: gateway_pid(host) for host in HOSTS}
    assert other.call("SET", "balance", 100) == "OK"
    command = ["node", "-e", PATIENT_WATCHER, "balance", lab.url]
    lab.children.append(node := subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    assert node.stdout.readline() == "ready\n"
    if "--control" not in sys.argv:
        with contextlib.suppress(OSError):
            (lab.home / "hosts" / own / "ballast").write_bytes(bytes(17 * MIB))

    os.kill(pids[absent], signal.SIGSTOP)
    print("watch", file=node.stdin, flush=True)
    watched = node.stdout.readline().split()
    assert other.call("INCRBY", "balance", 50) == 150
    try:
        os.kill(pids[holder], signal.SIGSTOP)
        for host in absent, own:
            os.kill(pids[host], signal.SIGKILL)
        time.sleep(0.5)
        outcome = node.communicate("go\n", timeout=60)[0].strip() if watched else "was never sent"
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pids[holder], signal.SIGCONT)
    [balance] = Client(lab.url).insist([("GET", "balance")], time.monotonic() + 20)
    lab.figure = f"EXEC {outcome}, leaving {balance}"
    lab.expect(balance == b"150", "the other client's write stands")
