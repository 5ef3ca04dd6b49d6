#!/usr/bin/env python3
"""27,000 TLS handshakes at three gateways all succeed, and don't hold up a client that is connected to one.

COUNT may be set. With --control the crowd is plain, which shows what its logins cost by themselves.
"""

import multiprocessing
import resource
import ssl

from crowds import CONTROL, processes
from harness import *

COUNT, PROCESSES = int(os.environ.get("COUNT", 27000)), 3


def crowd(number, address, password, authority, start):
    """Connects first, and sends every hello at once."""
    context = ssl.create_default_context(cadata=authority)

    def prepare():
        link = socket.create_connection(address, 30, (f"127.0.1.{number + 1}", 0))
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        session = context.wrap_bio(incoming, outgoing, server_hostname=address[0])
        try:
            session.do_handshake()
        except ssl.SSLWantReadError:
            return link, session, incoming, outgoing

    def finish(step, link, incoming, outgoing):
        while True:
            try:
                return step()
            except ssl.SSLWantReadError:
                link.sendall(outgoing.read())
                incoming.write(link.recv(4096) or b"closed")

    login, links = f"AUTH {password}\r\n".encode(), [prepare() for _ in range(COUNT // PROCESSES)]
    start.wait()
    for link, _, _, outgoing in links:
        link.sendall(login if CONTROL else outgoing.read())
    for link, session, *buffers in links:
        if not CONTROL:
            finish(session.do_handshake, link, *buffers)
            session.write(login)
            link.sendall(buffers[1].read())
    replies = [link.recv(99) if CONTROL else finish(session.read, link, *buffers) for link, session, *buffers in links]
    sys.exit(replies != [b"+OK\r\n"] * len(links))


def seconds_by_thread(pid):
    spent = collections.Counter()
    for task in pathlib.Path(f"/proc/{pid}/task").iterdir():
        spent[(task / "comm").read_text().strip()] += int((task / "schedstat").read_text().split()[0]) / 1e9
    return spent


with Lab() as lab:
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    client = Client(lab.json("endpoint", "db")["url"], 30)
    endpoint = next(pid for pid, name in processes(lab).items() if name == "endpoint")
    start = multiprocessing.Barrier(PROCESSES + 1)
    gateways = [client.seed, *(Client(url).seed for url in lab.json("endpoint", "db", "--all")["urls"][1:])]
    arguments = client.password, lab.ebb("ca").stdout, start
    forks = multiprocessing.get_context("fork")
    crowds = [forks.Process(target=crowd, args=(n, gateways[n], *arguments), daemon=True) for n in range(PROCESSES)]
    for process in crowds:
        process.start()
    link, waits = client.link(client.seed), []
    start.wait()
    before, began = seconds_by_thread(endpoint), time.monotonic()
    while any(process.is_alive() for process in crowds):
        sent = time.monotonic()
        assert link.call("PING") == "PONG"
        waits.append(time.monotonic() - sent)
        time.sleep(0.002)
    spent = seconds_by_thread(endpoint) - before
    lab.expect(all(process.exitcode == 0 for process in crowds), "every one of the crowd logs in")
    lab.expect(max(waits) < 0.5, "no reply takes half a second")
    lab.figure = (
        f"{COUNT} logins in {time.monotonic() - began:.1f} s; waits p99 {sorted(waits)[len(waits) * 99 // 100] * 1e3:.0f} ms, "
        f"longest {max(waits) * 1e3:.0f}; us for each: { {name: round(it * PROCESSES / COUNT * 1e6) for name, it in spent.items()} }"
    )
