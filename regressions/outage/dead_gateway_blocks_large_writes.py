#!/usr/bin/env python3
"""After one machine of five loses its power, clients of the other machines can write values of any size (H1, L27).

A batch job on that machine was using `MGET` and `MSET` on values of 1 MiB, over a link of 1 Gbit/s. Not every
moment is a bad one, so the machine is taken off the network up to 10 times, and stays off after the first bad one.
With --control the job ends 3 s before each cut. WATCH is for how many seconds the others are then tried.
"""

from harness import *
from machines import CONTROL_IP, Machines, run

HOSTS, WATCH = ["a-1", "b-1", "c-1", "d-1", "e-1"], int(os.environ.get("WATCH", 45))
JOB = """
from harness import *
address, password, keys = json.loads(sys.argv[1])
value = os.urandom(MIB)
def work():
    link = Link(tuple(address), password, 40)
    for _ in range(100):
        link.call(*random.choice([("MGET", *keys), ("MSET", *[word for key in keys[:13] for word in (key, value)])]))
for _ in range(12):
    threading.Thread(target=work, daemon=True).start()
time.sleep(10)
"""


def connect(timeout=8):
    link = Link(gateways[near], password, timeout)
    link.call("CLIENT", "SETINFO", "LIB-NAME", "mine")
    return link


def write(link, key, size):
    try:
        return link.call("SET", key, bytes(size))
    except OSError as error:
        return repr(error)


with Lab() as lab:
    signal.alarm(100 + WATCH)
    machines = Machines(lab)
    lab.ebb("up", "--hosts", "none", "--listen", f"{CONTROL_IP}:7400")
    token = lab.ebb("token", "create", "hosts", "--role", "join", check=False).stdout
    for host in HOSTS:
        (machines.add(host) / "token").write_text(token)
    machines.acquaint()
    for host in HOSTS:
        machines.agent(host)
    lab.until(lambda: len(lab.get("hosts")) == len(HOSTS), 20)
    lab.create(members=5, coordinators=3)
    lab.until(
        lambda: all(f"@10.9.0.{n}:" in lab.ebb("endpoint", "db", "--all").stdout for n in range(2, len(HOSTS) + 2)), 20
    )
    lab.until(lambda: len({shard["primary"] for shard in lab.json("shards", "db")}) == len(HOSTS), 20)
    time.sleep(2)
    urls = {url.hostname: url for url in map(urllib.parse.urlparse, lab.json("endpoint", "db", "--all")["urls"])}
    gateways = {host: (f"10.9.0.{n}", urls[f"10.9.0.{n}"].port) for n, host in enumerate(HOSTS, 2)}
    password, pods, shards = urls["10.9.0.2"].password, lab.get("pods"), lab.json("shards", "db")
    near, doomed = "a-1", next(host for host in HOSTS[::-1] if host != pods["ebb-operator"]["host"])
    primary = lambda tag: next(it["primary"] for it in shards if it["slots"][0] <= slot(tag) <= it["slots"][1])
    tag = next(tag for tag in map("{{t{}}}".format, range(999)) if pods[primary(tag)]["host"] == "b-1")
    keys, cable = [f"{tag}:{n}" for n in range(56)], f"to{HOSTS.index(doomed) + 2}"
    lab.expect(all(write(connect(), key, MIB) == "OK" for key in keys), "large values can be written at first")
    run(f"tc qdisc add dev {cable} root tbf rate 1gbit burst 200k latency 20ms")
    run(" ".join(machines.entries[doomed]) + " tc qdisc add dev own root tbf rate 1gbit burst 200k latency 20ms")

    for cuts in range(1, 4 if "--control" in sys.argv else 11):
        run(f"ip link set {cable} up")
        words = [sys.executable, "-c", JOB, json.dumps([gateways[doomed], password, keys])]
        lab.children.append(job := subprocess.Popen([*machines.entries[doomed], *words]))
        time.sleep(3 + random.random())
        if "--control" in sys.argv:
            job.kill()
            time.sleep(3)
        run(f"ip link set {cable} down")
        job.kill()
        lab.until(lambda: write(connect(), f"{tag}:probe", 10) == "OK", 10)
        time.sleep(0.5)
        if write(connect(4), f"{tag}:probe", 300_000) != "OK":
            break
    lab.ebb("down", home=lab.root / doomed)
    lab.say(f"{doomed} is off, at cut {cuts}")
    time.sleep(5)

    replies, end = {"large": [], "small": []}, time.monotonic() + WATCH

    def keep_writing(link, kind, size):
        while time.monotonic() < end and len(replies[kind]) < 5000:
            replies[kind].append(write(link, f"{tag}:{kind}", size)[:70])
            time.sleep(0.2)

    kinds = [("large", 300_000), *[("small", 10)] * 8]
    threads = [threading.Thread(target=keep_writing, args=(connect(), *kind)) for kind in kinds]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    lab.show()
    for kind, got in replies.items():
        lab.say(f"{kind}: {dict(collections.Counter(got))}")
        lab.expect(set(got[len(got) // 2 :]) == {"OK"}, f"the later half of the {kind} writes at {near} succeed")
    lab.figure = ", ".join(
        f"{len(got) - got.count('OK')} of {len(got)} {kind} writes failed" for kind, got in replies.items()
    )
