#!/usr/bin/env python3
"""A write that lies in a frozen gateway doesn't run after a later one that its client sent elsewhere.

The client awaits neither. It keeps its old connections open, as one whose packets are held up would seem to.
With --brief the gateway wakes as soon as the later writes are answered. With --control nothing freezes, and the client stays.
"""

from streams import *

with Lab() as lab:
    streams, control = Streams(lab), "--control" in sys.argv
    url = urllib.parse.urlparse(streams.url)
    serving = lambda: streams.ask("SLOTS")[0][2][1]

    def connect(port):
        link = Link((url.hostname, port), url.password, 20)
        assert (
            link.call("CLIENT", "NO-TIMEOUT", "OFF") == link.call("CLIENT", "SETINFO", "LIB-NAME", "redis-rs") == "OK"
        )
        return link

    port, pid = serving(), streams.pid(streams.host)
    delays = {"late": 0.2, "much later": 10} if "--late" in sys.argv else {}
    links = {key: connect(port) for key in ["unread", *delays]}
    assert all(link.call("SET", key, 0) == "OK" for key, link in links.items())
    if control:
        for key, link in links.items():
            link.send([("SET", key, 1), ("SET", key, 2)])
            link.read()
    else:
        os.kill(pid, signal.SIGSTOP)
        links["unread"].send([("SET", "unread", 1)])
        assert lab.until(lambda: serving() != port, 30)
        time.sleep(0 if "--brief" in sys.argv else 6)
        assert all(lab.until(lambda key=key: connect(serving()).call("SET", key, 2) == "OK", 20) for key in links)
        os.kill(pid, signal.SIGCONT)
        for key, delay in delays.items():
            time.sleep(delay)
            links[key].send([("SET", key, 1)])

    def reply(link):
        try:
            return link.read()
        except ConnectionError:
            return "closed"

    replies = {key: reply(link) for key, link in links.items()}
    values = Client(streams.url).insist([("GET", key) for key in links], time.monotonic() + 20)
    lab.figure = f"the earlier writes got {replies}, and the keys are {values}"
    lab.expect(set(values) == {b"2"}, "each key has its later value")
