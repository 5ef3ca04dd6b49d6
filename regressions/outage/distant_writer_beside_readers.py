#!/usr/bin/env python3
"""A gateway is a round trip of 2.5 s from the members, and raises a counter that clients of another gateway read all the time.
Its writes must get through, and no read may fail. With --control nobody reads. DELAY_MS sets another round trip.
"""

import queue

from links import *

DELAY = int(os.environ.get("DELAY_MS", "2500")) / 1000


def carry(source, sink):
    under_way = queue.Queue()

    def deliver():
        for due, data in iter(under_way.get, None):
            time.sleep(max(0, due - time.monotonic()))
            sink.sendall(data)

    threading.Thread(target=deliver, daemon=True).start()
    while data := source.recv(1 << 16):
        under_way.put((time.monotonic() + delay / 2, data))


def relay(server, port):
    while True:
        ends = server.accept()[0], socket.create_connection(("10.9.0.1", port))
        [end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1) for end in ends]
        [threading.Thread(target=carry, args=way, daemon=True).start() for way in (ends, ends[::-1])]


with Lab() as lab:
    far = FarHost(lab)
    lab.scale(5, "--zones", "a=2,b=1,c=1,d=1", "--coordinator-zones", 4)
    lab.converges(60)
    delay, rules = 0, ""
    for port in [int(pod["address"].split(":")[1]) for pod in lab.get("pods").values() if pod["address"]]:
        server = socket.create_server(("10.9.0.1", 0))
        threading.Thread(target=relay, args=(server, port), daemon=True).start()
        rules += f"ip saddr {FAR} tcp dport {port} redirect to :{server.getsockname()[1]}; "
    run("nft -f -", input=f"table ip far {{\n chain c {{ type nat hook prerouting priority -100; {rules}}}\n}}\n")
    near = urllib.parse.urlparse(next(u for u in lab.json("endpoint", "db", "--all")["urls"][1:] if FAR not in u))
    waits, errors, stop = [0], [], threading.Event()

    def read():
        link = Link((near.hostname, near.port), near.password, 30)
        link.call("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
        while not stop.wait(0.001):
            began, reply = time.monotonic(), link.call("GET", "hot")
            waits.append(time.monotonic() - began)
            errors.extend([reply] * isinstance(reply, Refusal))

    far.link.call("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
    far.link.socket.settimeout(40)
    far.link.call("INCR", "hot")
    [threading.Thread(target=read, daemon=True).start() for _ in range(0 if "--control" in sys.argv else 2)]
    delay = DELAY
    began, replies = time.monotonic(), []
    while time.monotonic() < began + 15:
        replies.append(far.link.call("INCR", "hot"))
    stop.set()
    lab.figure = (
        f"writes gave {replies[:9]} ({len(replies)}), and the slowest of {len(waits)} reads took {max(waits):.2f} s"
    )
    lab.expect(replies == list(range(2, 2 + len(replies))) and not errors, "every request is served")
