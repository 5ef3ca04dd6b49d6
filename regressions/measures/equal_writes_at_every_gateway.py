#!/usr/bin/env python3
"""Counts the needless errors of clients that never resend, and raise one key through four gateways, while a fifth has faults.

The fifth has a client that raises the key too. First it measures the processor time that members and gateways spend on a write.
The figures are in journal/bugs/resend-after-a-gateway-dies.md.
"""

from streams import *

phase, seen = "start", collections.Counter()


def connect(host: str) -> Link:
    link = Link(("127.0.0.1", streams.ports[host]), Client(streams.url).password, 20)
    assert link.call("AUTH", "proxy", Client(streams.url).password) == "OK"
    return link


def count(host: str) -> None:
    link = None
    while True:
        try:
            link = link or connect(host)
            reply = link.call("INCR", "count")
            seen[phase, "ok" if isinstance(reply, int) else reply[:24]] += host != streams.host
        except (OSError, AssertionError):
            link = None
        time.sleep(0.005)


def micros_a_write(size: int, depth: int, rounds: int) -> str:
    def used() -> list[int]:
        threads = (
            [it for pid in pids for it in pathlib.Path(f"/proc/{pid}/task").glob("*/schedstat")] for pids in groups
        )
        return [sum(int(it.read_text().split()[0]) for it in group) for group in threads]

    groups = [[pod["pid"] for name, pod in lab.get("pods").items() if name in members], [streams.pid(streams.host)]]
    link, before = connect(streams.host), used()
    for _ in range(rounds):
        link.send([("SET", random.randrange(1000), bytes(size)) for _ in range(depth)])
        [link.read() for _ in range(depth)]
    return "+".join(f"{(new - old) / 1000 / depth / rounds:.1f}" for old, new in zip(before, used(), strict=True))


with Lab() as lab:
    streams = Streams(lab)
    members = lab.members()
    costs = [micros_a_write(8, 1, 1000), micros_a_write(8, 500, 200), micros_a_write(1 << 18, 1, 200)]
    lab.figure = f"microseconds at members+gateway for a lone, a pipelined and a large SET: {costs}"
    if "COST_ONLY" not in os.environ:
        for host in streams.ports:
            threading.Thread(target=count, args=(host,), daemon=True).start()
        primary = next(
            it["primary"] for it in lab.json("shards", "db") if it["slots"][0] <= slot("count") <= it["slots"][1]
        )
        member, gateway = lab.get("pods")[primary]["pid"], streams.pid(streams.host)
        faults = [
            ("no fault", 0, 10),
            ("gateway 1 s", gateway, 1),
            ("gateway 3 s", gateway, 3),
            ("primary 2 s", member, 2),
        ]
        for phase, pid, seconds in faults:
            pid and os.kill(pid, signal.SIGSTOP)
            time.sleep(seconds)
            pid and os.kill(pid, signal.SIGCONT)
            time.sleep(5)
        phase = "gateway killed"
        os.kill(gateway, signal.SIGKILL)
        time.sleep(10)
        lab.say({" ".join(kind): count for kind, count in seen.copy().items() if count})
