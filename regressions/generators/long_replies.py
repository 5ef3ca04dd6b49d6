#!/usr/bin/env python3
"""Long replies are exact to the byte, and writes that return them run once, through an upgrade, killed pods and a hand-over.

Slow readers pipeline GET and MGET across slots as `proxy`, half of them under TLS. Others swap values in one key with GETSET, SET GET and
GETDEL, so each value that was stored must come back exactly once. With --control nothing happens meanwhile.
"""

import random
import ssl

from harness import *
from rebuilds import folder_of, gateways, pid_of, rebuild

SIZES = [1, 1_000, 4_090, 20_000, *range(32_715, 32_775, 4), 100_000, 262_144, 1_000_000, 6_000_000]
VALUES = {f"v{size}": random.Random(size).randbytes(size) for size in SIZES}
seen, stored, doubtful, returned, wrong, stop = collections.Counter(), set(), set(), [], [], threading.Event()


def connect(number):
    link = Link.__new__(Link)
    link.socket = socket.create_connection(address, 60)
    if number % 2:
        link.socket = tls.wrap_socket(link.socket, server_hostname=address[0])
    link.file = link.socket.makefile("rb")
    link.call("AUTH", "proxy", Client(lab.url).password)
    link.call("CLIENT", "SETINFO", "LIB-NAME", "a-library")
    return link


def note(kind, reply):
    seen[f"{kind} {reply[:50] if isinstance(reply, Refusal) else 'answered'}"] += 1
    return not isinstance(reply, Refusal)


def read_slowly(link, dice):
    asked = [dice.sample(list(VALUES), dice.choice([1, 4])) for _ in range(12)]
    link.send([("GET" if len(keys) == 1 else "MGET", *keys) for keys in asked])
    for keys in asked:
        time.sleep(dice.random() / 5)
        if note("read", reply := link.read()) and (reply if keys[1:] else [reply]) != [VALUES[it] for it in keys]:
            wrong.append(keys)


def named(name):
    dice = random.Random(name)
    return name + dice.randbytes(dice.choice([10, 5_000, 32_730, 50_000, 200_000]))


def take(reply):
    if reply is not None:
        (returned if reply == named(reply[:8]) else wrong).append(reply[:8])


def swap(link, dice):
    names = [dice.randbytes(8) for _ in range(4)]
    asked = [
        dice.choice([("GETSET", "hot", it), ("SET", "hot", it, "GET"), ("GETDEL", "hot")]) for it in map(named, names)
    ]
    doubtful.update(names)
    link.send(asked)
    for name, command in zip(names, asked):
        if note("swap", reply := link.read()):
            stored.update([name] * (len(command) > 2))
            take(reply)
        if not isinstance(reply, Refusal) or "not run" in reply:
            doubtful.remove(name)
    time.sleep(-time.time() % 1)


def repeat(step, number):
    link, dice = None, random.Random(number)
    while not stop.is_set():
        try:
            step(link := link or connect(number), dice)
        except OSError:
            seen["closed"] += 1
            link = None
            time.sleep(0.5)


with Lab() as lab:
    signal.alarm(240)
    lab.ebb("up", "--hosts", "a=2,b=2,c=2")
    lab.create(members=3, coordinators=3)
    lab.url, tls = lab.json("endpoint", "db")["url"], ssl.create_default_context(cadata=lab.ebb("ca").stdout)
    lab.until(lambda: len(gateways(lab)) == 3, 20)
    address = own = gateways(lab)[0]
    assert all(connect(0).call("SET", *pair) == "OK" for pair in VALUES.items())
    steps = [read_slowly] * 4 + [swap] * 16
    threads = [threading.Thread(target=repeat, args=(it, n), daemon=True) for n, it in enumerate(steps)]
    [thread.start() for thread in threads]
    time.sleep(4)
    if "--control" not in sys.argv:
        predecessor = pid_of(lab, own)
        lab.ebb("upgrade", "--to", rebuild(lab), "--soak", "1s")
        lab.expect(lab.until(lambda: not os.path.exists(f"/proc/{predecessor}/exe"), 80), "the gateway is replaced")
        lab.ebb("wait", "--all", "--timeout", "60s")
        lab.ebb("delete", "pods", "--all")
        time.sleep(5)
        lab.expect(not seen["closed"], f"no connection has closed: {dict(seen)}")
        host = folder_of(lab, own).parent.name
        lab.ebb("retire", host)
        lab.ebb("wait", "--hosts", host, "--timeout", "90s")
        address = Client(lab.url).seed
        time.sleep(2)
    stop.set()
    [thread.join() for thread in threads]
    take(connect(0).call("GET", "hot"))
    lab.expect(not wrong and seen["read answered"] and stored, f"every reply is exact {wrong[:3] or ''}")
    lab.expect(len(returned) == len({*returned}), "no value came back twice")
    lab.expect({*returned} <= stored | doubtful, "no refused value was stored")
    missing = stored - {*returned}
    lab.expect(
        len(missing) <= len(doubtful), f"{len(missing)} values are missing, for {len(doubtful)} unknown outcomes"
    )
    panics = subprocess.run(["grep", "-rI", "--include=*log", "panicked", lab.home], capture_output=True).stdout
    lab.expect(not panics, f"nothing panicked {panics[:500] or ''}")
    lab.figure = str(dict(seen))
