#!/usr/bin/env python3
"""A gateway is sealed within 5 s whatever its clients do, and stays so until the reason has ended (docs/clients.md).

One client is idle, one has a transaction open, one sends a pipeline a few bytes at a time, and one reads no replies. What is
left of their work gets UNCERTAIN not run, and never MOVED. --control asks for no maintenance.
"""

import re

from harness import *
from seals import LIMIT, expect_seal

IS_SEALING = "--control" not in sys.argv


def connect():
    return Link(gateway, url.password, 20)


def trickle(link, requests):
    for at in range(0, len(requests), 7):
        link.socket.sendall(requests[at : at + 7])
        time.sleep(0.03)


def answer():
    try:
        return str(connect().call("INCR", "probe"))
    except OSError:
        return ""


def gateway_pid():
    return int(re.search(r"pid=(\d+)", subprocess.getoutput(f"ss -Hltnp sport = {gateway[1]}"))[1])


with Lab() as lab:
    lab.ebb("up")
    lab.create(members=5)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    host, client = lab.members()["db-1"]["host"], Client(url.geturl())
    served = json.loads((lab.home / "hosts" / host / "gateway/served.json").read_text())
    gateway = ("127.0.0.1", served["clusters"]["db"]["port"])
    idle, in_a_transaction, slow, deaf = (connect() for _ in range(4))
    in_a_transaction.call("MULTI"), in_a_transaction.call("INCR", "transaction")
    deaf.call("SET", "{d}large", os.urandom(4 * MIB))
    deaf.send([("GET", "{d}large")] * 40 + [("INCR", "{d}count")])
    sender = threading.Thread(target=trickle, args=(slow, b"*2\r\n$4\r\nINCR\r\n$4\r\nslow\r\n" * 70))
    sender.start()
    time.sleep(0.3)
    if IS_SEALING:
        lab.ebb("maintenance", host, "--for", "6s")
        expect_seal(lab)
        lab.expect(idle.socket.recv(1) == b"", "the idle connection is closed")
    ran_by_then = int(client.call("GET", "slow"))
    sender.join()
    replies, executed = [slow.read() for _ in range(70)], in_a_transaction.call("EXEC")
    if not IS_SEALING:
        lab.expect(replies == list(range(1, 71)) and executed == [1], "everything runs")
    else:
        ran, rest = replies[:ran_by_then], [*replies[ran_by_then:], executed]
        lab.expect(ran == list(range(1, ran_by_then + 1)) and len(rest) > 1, "the pipeline's start ran")
        lab.expect(
            all(str(reply).startswith("UNCERTAIN not run") for reply in rest), f"the rest is refused: {rest[-2:]}"
        )
        lab.expect(client.call("GET", "transaction") is None, "the transaction did not run")

        os.kill(gateway_pid(), signal.SIGKILL)
        lab.expect(lab.until(answer, 10, 0.001).startswith("MOVED"), "it is sealed from its start")
        time.sleep(2)
        lab.expect(answer().startswith("MOVED"), "a maintenance that runs out lifts no seal")
        lab.ebb("chaos", "down", host)
        lab.ebb("chaos", "revive", host)
        lab.expect(lab.until(lambda: answer().isdigit(), 10), "it takes clients once its host has restarted")
        lab.converges(30)
        lab.ebb("maintenance", host, "--for", "10m")
        lab.expect(lab.until(lambda: answer().startswith("MOVED"), LIMIT), "it is sealed again")
        lab.ebb("maintenance", host, "--for", "0s")
        lab.expect(lab.until(lambda: answer().isdigit(), LIMIT), "it takes clients once a person ends the maintenance")
