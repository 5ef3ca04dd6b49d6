#!/usr/bin/env python3
"""What expiry costs. Name the parts to run:

- `plain`: the processor time of requests on keys with no deadline, to compare between builds;
- `commands`: each command's median latency, on small and large values;
- `million`: the p99 of other requests while a million keys expire in one second, and when their room is back.
"""

import statistics

from harness import *

COMMANDS = (
    "GET K; SET K V; SET K V EX 900; SETEX K 900 V; SET K V KEEPTTL; GETEX K EX 900; EXPIRE K 900; PERSIST K; TTL K; TYPE K; "
    "WATCH K; GETSET K V; APPEND K 1; SETRANGE K 1 1; GETRANGE K 0 9; DELIFEQ K V; UNLINK K; INCRBYFLOAT K 0.1; MGET K a b"
)


def connect():
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    link = Link((url.hostname, url.port), url.password, 35)
    link.call("AUTH", "proxy", url.password)
    return link


def processor_seconds():
    pids = [pod["pid"] for pod in lab.get("pods").values()] + [host["pid"] for host in lab.get("hosts").values()]
    ticks = (pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13] for pid in pids)
    return sum(int(user) + int(system) for user, system in ticks) / os.sysconf("SC_CLK_TCK")


def plain():
    for mix in ["set=1", "get=1"]:
        before = processor_seconds()
        report = lab.json("bench", "db", "--clients", 32, "--pipeline", 32, "--duration", "5s", "--mix", mix)
        requests = report["counts"]["reads"] + report["counts"]["writes"]
        each = 1e6 * (processor_seconds() - before) / requests
        print(f"{mix}: {requests / report['seconds']:.0f} a second, {each:.2f} us each")


def commands():
    link = connect()

    def once(command, value):
        link.call("UNWATCH")
        link.call("SET", "k", value, "EX", 900)
        began = time.monotonic()
        reply = link.call(*({"K": "k", "V": value}.get(word, word) for word in command.split()))
        assert not isinstance(reply, Refusal) or "float" in reply, reply
        return 1000 * (time.monotonic() - began)

    print("ms on 100 B, 100 kB and 8 MB:")
    for command in COMMANDS.split("; "):
        sizes = [(b"1" * 100, 100), (os.urandom(100_000), 15), (os.urandom(8_000_000), 3)]
        print(command, *(f"{statistics.median(once(command, it) for _ in range(runs)):.2f}" for it, runs in sizes))


def million():
    link, start, stored = connect(), time.time(), lambda: sum(it["bytes"] for it in lab.members().values())
    for first in range(0, 1_000_000, 5000):
        ends = ((n, int(1000 * (start + 40)) + n % 1000) for n in range(first, first + 5000))
        link.send([("SET", f"brief:{n}", os.urandom(200), "PXAT", end) for n, end in ends])
        assert all(link.read() == "OK" for _ in range(5000))
    time.sleep(start + 25 - time.time())
    words = ["bench", "db", "--rate", "20000", "--duration", "45s", "--keys", "10000", "-o", "json"]
    lab.children.append(bench := subprocess.Popen([EBB, "--home", lab.home, *words], stdout=subprocess.PIPE))
    full = stored()
    lab.expect(lab.until(lambda: stored() < full / 4, 70, 1), "the room is given back")
    print(f"{full >> 20} MiB fell to {stored() >> 20} MiB in {time.time() - start - 40:.0f} s")
    windows = json.loads(bench.communicate()[0])["windows"]
    print("p99 in ms of each 5 s, with the expiry after the third:")
    for kind in ["reads", "writes"]:
        print(kind, *(f"{window[kind]['p99Ms']:.2f}" for window in windows))


with Lab() as lab:
    lab.ebb("up")
    lab.create(members=5)
    for part in sys.argv[1:] or ["plain", "commands", "million"]:
        globals()[part]()
    lab.figure = "see above"
