"""Clients at loopback addresses of their own."""

import contextlib
import socket
import threading

from harness import Client, Link

Node = tuple[str, int]


class LinkFrom(Link):
    def __init__(self, source: str, node: Node, url: str, timeout: float = 10) -> None:
        self.socket = socket.create_connection(node, timeout, (source, 0))
        self.file = self.socket.makefile("rb")
        self.login = self.call("AUTH", Client(url).password)


def gateway_of(source: str, url: str, asked: Node | None = None) -> Node:
    """The one that the endpoint shows that address, or else the node that is asked."""
    link = LinkFrom(source, asked or Client(url).seed, url)
    with contextlib.closing(link.socket):
        ip, port = link.call("CLUSTER", "SLOTS")[0][2][:2]
    return ip.decode(), port


def all_gateways(url: str) -> list[Node]:
    seed = Client(url)
    listed = (it.decode().rpartition(":") for it in seed.link(seed.seed).call("CLUSTER", "GATEWAYS"))
    return [(ip, int(port)) for ip, _, port in listed]


@contextlib.contextmanager
def flood(source: str, node: Node, url: str, reads_each_10_ms: int):
    stop, link = threading.Event(), LinkFrom(source, node, url)

    def read() -> None:
        while not stop.wait(0.01):
            link.send([("GET", "flood")] * reads_each_10_ms)
            for _ in range(reads_each_10_ms):
                link.read()

    (thread := threading.Thread(target=read, daemon=True)).start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
        link.socket.close()
