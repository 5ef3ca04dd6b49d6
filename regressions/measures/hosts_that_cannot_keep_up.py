#!/usr/bin/env python3
"""Clients leave a host that is short of processors within seconds, and nothing else moves an address more than once.

Each of ADDRESSES sends RATE writes a second on schedule, through a pool. After 10 s the trouble of CASE begins, and lasts SECONDS.
A cap leaves SHARE of what its processes used before. The script prints each address's p99 in each 5 s, and its moves.

| CASE | The trouble | Moves |
| gateway | The first address's gateway is capped | That address, once |
| host | So are its gateway and its member together | That address, once |
| crowded | Both share one processor with HOGS endless loops | That address, once at most |
| member | The member of a host with no clients is capped | None |
| everywhere | Each host is capped | One for an address at most |
| shared | All hosts share one cap | One for an address at most |
| hiccups | The first address's gateway stops for 1.5 s in each 5 | None |
| flood | The first address also sends pipelines as fast as it can | One at most |
"""

import itertools
import multiprocessing
import selectors

from addresses import LinkFrom, gateway_of
from harness import *
from processors import Processors, seconds_used

CASE, SHARE = os.environ.get("CASE", "host"), float(os.environ.get("SHARE", 0.4))
ADDRESSES, RATE, SECONDS, HOGS = (
    int(os.environ.get(*it)) for it in [("ADDRESSES", 4), ("RATE", 1500), ("SECONDS", 25), ("HOGS", 8)]
)
BEFORE, WINDOW, POOL = 10, 5, 150
SOURCES = [f"127.0.1.{n + 1}" for n in range(ADDRESSES)]


def send_load(source, url, began):
    """Returns each window's p99 in ms, when it changed its gateway, and its count of errors. A write is timed from when it was due."""
    gateway, selector, idle, waiting = gateway_of(source, url), selectors.DefaultSelector(), [], collections.deque()
    times, moves, errors, issued, end = collections.defaultdict(list), [], 0, 0, began + BEFORE + SECONDS

    def open_pool():
        idle[:] = [LinkFrom(source, gateway, url).socket for _ in range(POOL)]

    open_pool()
    while (now := time.monotonic()) < end + 5 and (now < end or waiting or selector.get_map()):
        while (due := began + issued / RATE) <= min(now, end):
            waiting.append(due)
            issued += 1
        while waiting and idle:
            link, key = idle.pop(), b"%s:%06d" % (source.encode(), random.randrange(100_000))
            link.sendall(b"*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$1\r\nv\r\n" % (len(key), key))
            selector.register(link, selectors.EVENT_READ, (waiting.popleft(), gateway))
        for (link, _, _, (due, asked)), _ in selector.select(0.001):
            selector.unregister(link)
            reply = link.recv(1000)
            if reply.startswith(b"+OK"):
                times[int(due - began) // WINDOW].append(time.monotonic() - due)
            else:
                errors += not reply.startswith((b"-MOVED", b"-ASK"))
                waiting.appendleft(due)
                if asked == gateway and (latest := gateway_of(source, url)) != gateway:
                    gateway = latest
                    moves.append(round(time.monotonic() - began - BEFORE, 1))
                    open_pool()
            if asked == gateway:
                idle.append(link if reply else LinkFrom(source, gateway, url).socket)
    for due in waiting:
        times[int(due - began) // WINDOW].append(now - due)
    windows = (sorted(times[n]) for n in range((BEFORE + SECONDS) // WINDOW))
    return [round(1000 * it[len(it) * 99 // 100]) for it in windows], moves, errors


def flood(url):
    pings = b"*1\r\n$4\r\nPING\r\n" * 50_000
    while True:
        link = LinkFrom(SOURCES[0], gateway_of(SOURCES[0], url), url)
        while link.call("GET", "flood") is None:
            link.socket.sendall(pings)
            link.file.read(len(b"+PONG\r\n") * 50_000)


def cause_trouble(hosts):
    first, others = hosts[0], sorted({it["host"] for it in lab.members().values()} - set(hosts))
    capped = {
        "gateway": [processors.of_host(first, "gateway")],
        "host": [processors.of_host(first)],
        "member": [processors.of_host(others[-1], "member")],
        "everywhere": [processors.of_host(it) for it in hosts + others],
        "shared": [[pid for it in hosts + others for pid in processors.of_host(it)]],
    }.get(CASE, [])
    used, since = [seconds_used(it) for it in capped], time.monotonic()
    time.sleep(began + BEFORE - since)
    cores = [SHARE * (seconds_used(it) - before) / (began + BEFORE - since) for it, before in zip(capped, used)]
    for number, pids in enumerate(capped):
        processors.cap(str(number), pids, cores[number])
    lab.say(f"{CASE} at {first}, with caps of {[round(it, 2) for it in cores]} cores")
    if CASE == "crowded":
        lab.children += [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(HOGS)]
        pids = processors.of_host(first) + [it.pid for it in lab.children[-HOGS:]]
        core = random.choice([*os.sched_getaffinity(0)])
        processors.cap("crowded", pids, None)
        for thread in itertools.chain(*(os.listdir(f"/proc/{pid}/task") for pid in pids)):
            os.sched_setaffinity(int(thread), [core])
    elif CASE == "flood":
        pool.apply_async(flood, [lab.url])
    while CASE == "hiccups" and time.monotonic() < began + BEFORE + SECONDS:
        for sent, rest in (signal.SIGSTOP, 1.5), (signal.SIGCONT, 3.5):
            os.kill(*processors.of_host(first, "gateway"), sent)
            time.sleep(rest)


with Lab() as lab:
    processors = Processors(lab)
    with multiprocessing.get_context("fork").Pool(
        ADDRESSES + 1, signal.signal, (signal.SIGTERM, signal.SIG_DFL)
    ) as pool:
        lab.ebb("up", "--hosts", "none")
        for number, (zone, place) in enumerate(itertools.product("abcde", (1, 2))):
            lab.agent(f"machine{number}", f"{zone}-{place}", zone, f"127.0.2.{number + 1}")
        assert lab.until(
            lambda: sum(it["ready"] for it in lab.get("hosts").values() if it["zone"] in [*"abcde"]) == 10, 30
        )
        lab.create(members=10)
        lab.url = lab.json("endpoint", "db")["url"]
        time.sleep(3)
        began = time.monotonic() + 2
        loads = pool.starmap_async(send_load, [(it, lab.url, began) for it in SOURCES], 1)
        time.sleep(4)
        rows = {row["address"]: row for row in lab.json("clients", "db", "--by-address")}
        if "--control" not in sys.argv:
            cause_trouble([rows[it]["hosts"][0] for it in SOURCES])
        p99s, moves, errors = zip(*loads.get())
        lab.say("\n" + lab.ebb("status", "db").stdout)
        for name in (it.name for it in processors.top.iterdir() if it.is_dir()):
            processors.cap(name, [], None)
    for row in zip(SOURCES, p99s, moves, errors):
        lab.say("{}: p99 {} ms, moved at {} s, {} errors".format(*row))
    must_move = CASE in ("gateway", "host") and "--control" not in sys.argv
    lab.expect(not must_move or len(moves[0]) == 1, "the first address leaves its host")
    may_move = {"everywhere": ADDRESSES, "shared": ADDRESSES, "member": 0, "hiccups": 0}.get(CASE, 1)
    lab.expect(all(len(it) <= (n < may_move) for n, it in enumerate(moves)), "there is no other move")
    ratios = [round(max(it) / max(1, sorted(it)[(len(it) - 1) // 2]), 1) for it in zip(*p99s)]
    lab.figure = f"moves at {moves} s, and the worst address's p99 over the median one's in each 5 s: {ratios}"
